"""The `readmit` command."""

from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.errors import InputError

app = typer.Typer()


@app.command("readmit")
def readmit_repaired_host(
    peer_directory: PeerDirectory,
    host_name: Annotated[
        str | None, typer.Argument(metavar="[HOST]", help="As `burstmesh status --json` shows it.")
    ] = None,
    readmits_unlisted: Annotated[
        bool,
        typer.Option(
            "--unlisted", help="Instead of HOST, all that unreadable records may have listed."
        ),
    ] = False,
) -> None:
    """Let an excluded or quarantined host compute for this peer's pool again."""
    from burstmesh.cli.decisions import log_request
    from burstmesh.config.peer import load_peer_config
    from burstmesh.directory.decisions import draw_request_id
    from burstmesh.peer.control.requests import Readmit

    if readmits_unlisted == (host_name is not None):
        raise InputError("give either HOST or --unlisted")
    name = load_peer_config(peer_directory).name
    log_request(peer_directory, Readmit(request_id=draw_request_id(), host_name=host_name))
    subject = "every unlisted host" if host_name is None else f"host {host_name}"
    print(f"{subject} is readmitted to the pool of {name}")
