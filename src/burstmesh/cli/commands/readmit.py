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
            "--unlisted", help="Instead of HOST, all that an unreadable hosts.json may have listed."
        ),
    ] = False,
) -> None:
    """Let an excluded or quarantined host compute for this peer's pool again."""
    from burstmesh.config.peer import load_peer_config
    from burstmesh.peer.control.client import submit_request
    from burstmesh.peer.control.requests import ReadmitHost

    if readmits_unlisted == (host_name is not None):
        raise InputError("give either HOST or --unlisted")
    name = load_peer_config(peer_directory).name
    submit_request(peer_directory, ReadmitHost(host_name))
    subject = "every unlisted host" if host_name is None else f"host {host_name}"
    print(f"{subject} is readmitted to the pool of {name}")
