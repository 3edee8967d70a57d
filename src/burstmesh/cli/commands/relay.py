"""The `relay` command."""

from pathlib import Path
from typing import Annotated

import typer

from burstmesh.cli.process import configure_logging

app = typer.Typer()


@app.command("relay")
def run_relay(
    directory: Annotated[
        Path,
        typer.Argument(
            metavar="RELAY_DIR", help="Holds copies of a member's founders.toml and members.toml."
        ),
    ],
    listen: Annotated[str, typer.Option(metavar="HOST:PORT", help="The address to bind.")],
) -> None:
    """Forward the streams between members without an address, on a host that is no member."""
    from burstmesh.net.runtime import run_process
    from burstmesh.net.standalone_relay import StandaloneRelay

    relay = StandaloneRelay(directory)
    configure_logging()
    run_process(lambda runtime: relay.serve(runtime, listen))
