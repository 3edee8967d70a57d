"""The `peer` command."""

from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory, UntilStepOption
from burstmesh.cli.process import configure_logging, exit_on_signal

app = typer.Typer()


@app.command("peer")
def start_peer(
    peer_directory: PeerDirectory,
    workers: Annotated[
        int | None, typer.Option(min=0, help="The most workers to launch. Overrides peer.toml.")
    ] = None,
    until_step: UntilStepOption = None,
    trust_disk: Annotated[
        bool,
        typer.Option(
            "--trust-disk",
            help="Vote without recovering from the others. Unsafe if the disk has lost writes.",
        ),
    ] = False,
) -> None:
    """Run one lab's peer. After the last step it serves the others until SIGTERM."""
    with exit_on_signal(0):
        from burstmesh.peer.process import PeerOptions, run_peer

        configure_logging()
        run_peer(peer_directory, PeerOptions(workers, until_step, trust_disk))
