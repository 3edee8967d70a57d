"""The `peer` command."""

import gc
import sys
from typing import Annotated

import typer

from burstmesh.cli.arguments import PeerDirectory, UntilStepOption
from burstmesh.cli.process import configure_logging, exit_on_signal

_COLLECTION_THRESHOLD = 10_000
"""With the default of 700, a scheduler pass over 200 workers promotes its own temporaries."""

app = typer.Typer()


@app.command("peer")
def start_peer(
    peer_directory: PeerDirectory,
    workers: Annotated[
        int | None, typer.Option(min=0, help="The most workers to launch. Overrides peer.toml.")
    ] = None,
    until_step: UntilStepOption = None,
) -> None:
    """Run one lab's peer. After the last step it serves the others until SIGTERM."""
    with exit_on_signal(0):
        from burstmesh.peer.original_command import create_command, take_original_command
        from burstmesh.peer.process import PeerOptions, run_peer
        from burstmesh.peer.upgrade import WithdrawnUpgradeError, find_applied_upgrade
        from burstmesh.worker.allocator import use_single_heap

        use_single_heap()  # Sums are received, added and finished on three different threads.
        gc.freeze()  # Later collections skip the imported modules.
        gc.set_threshold(_COLLECTION_THRESHOLD)
        configure_logging()
        original = take_original_command()
        peer_options = PeerOptions(workers, until_step)
        successor = find_applied_upgrade(peer_directory)
        try:
            program = successor or run_peer(peer_directory, peer_options)
        except WithdrawnUpgradeError:
            if original:
                original.execute()
            raise
    if program:
        options = {"--workers": workers, "--until-step": until_step}
        arguments = [f"{name}={value}" for name, value in options.items() if value is not None]
        command = create_command(program, "peer", *arguments, "--", str(peer_directory))
        command.execute(original or create_command(sys.executable, *sys.orig_argv[1:]))
