"""The `peer` command."""

import gc
import os
import sys
from typing import Annotated

import typer

from burstmesh.cli.arguments import (
    PeerDirectory,
    PeerMemoryOption,
    UntilStepOption,
    parse_size_option,
)
from burstmesh.cli.process import configure_logging, exit_on_signal
from burstmesh.errors import InputError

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
    peer_memory: PeerMemoryOption = None,
) -> None:
    """Run one lab's peer. After the last step it serves the others until SIGTERM."""
    with exit_on_signal(0):
        from burstmesh.config.peer import LISTEN_ADVICE, load_peer_config
        from burstmesh.directory.copied_files import check_empty_files
        from burstmesh.peer.opened_peer import PeerOptions
        from burstmesh.peer.process import run_peer
        from burstmesh.worker.allocator import use_single_heap

        use_single_heap()  # Sums are received, added and finished on three different threads.
        gc.freeze()  # Later collections skip the imported modules.
        gc.set_threshold(_COLLECTION_THRESHOLD)
        configure_logging()
        peer_options = PeerOptions(
            workers, until_step, parse_size_option("--peer-memory", peer_memory)
        )
        check_empty_files(peer_directory)
        config = load_peer_config(peer_directory)
        if config.needs_listen and not config.listen:
            raise InputError(f'launcher.kind is "{config.launcher.kind}", but {LISTEN_ADVICE}')
        program = run_peer(peer_directory, peer_options)
    if program:
        os.execv(program, [program, *sys.argv[1:]])
