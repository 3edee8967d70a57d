"""The `status` command."""

from pathlib import Path
from typing import Annotated

import msgspec
import typer

from burstmesh.peer.status import fetch_status

app = typer.Typer()


@app.command("status")
def print_status(
    peer_directory: Annotated[Path, typer.Argument(metavar="PEER_DIR")],
    as_json: Annotated[bool, typer.Option("--json", help="Print one JSON object.")] = False,
) -> None:
    """Show a running peer's step, role, members and pool, and what the step is waiting for."""
    encoded = msgspec.json.encode(fetch_status(peer_directory))
    print((encoded if as_json else msgspec.json.format(encoded)).decode())
