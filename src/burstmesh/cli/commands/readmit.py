"""The `readmit` command."""

from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory

app = typer.Typer()


@app.command("readmit")
def readmit_repaired_host(
    peer_directory: PeerDirectory,
    host_name: Annotated[
        str, typer.Argument(metavar="HOST", help="As `burstmesh status --json` shows it.")
    ],
) -> None:
    """Let an excluded or suspect host compute for this peer's pool again. Stop the peer first."""
    from burstmesh.config.peer import load_peer_config
    from burstmesh.directory.host_evidence import readmit_host
    from burstmesh.directory.startup import lock_directory

    name = load_peer_config(peer_directory).name
    with lock_directory(peer_directory):
        readmit_host(peer_directory, host_name)
    print(f"host {host_name} is readmitted to the pool of {name}")
