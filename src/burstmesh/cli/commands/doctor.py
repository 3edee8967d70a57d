"""The `doctor` command."""

import logging
from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.cli.process import exit_on_signal

app = typer.Typer()


@app.command("doctor")
@exit_on_signal(130)
def diagnose_peer(
    peer_directory: PeerDirectory,
    workers: Annotated[
        int | None, typer.Option(min=0, help="As for `peer`. Overrides peer.toml.")
    ] = None,
    wait_s: Annotated[
        int | None,
        typer.Option(
            min=1,
            help="With the peer stopped: answer other labs' checks for this long, and expect "
            "every link.",
        ),
    ] = None,
) -> None:
    """Check the corpus, disk, memory, caps and each link, and say what to change."""
    from burstmesh.doctor.checks import check_peer

    logging.getLogger("burstmesh.net").setLevel(logging.ERROR)  # The findings have its refusals.
    has_error = False
    for level, subject, text in check_peer(peer_directory, workers, wait_s):
        # A link's error can hold a relay's text, which is not authenticated.
        text = "".join(c if c.isprintable() else " " for c in text)
        print(f"{level:7}  {subject}: {text}", flush=True)
        has_error |= level == "error"
    raise typer.Exit(int(has_error))
