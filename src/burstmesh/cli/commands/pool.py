"""The `pool` command."""

import contextlib
import time
from typing import Annotated, Literal

import typer
from msgspec.structs import replace

from burstmesh.cli.arguments import PeerDirectory
from burstmesh.config.peer import load_peer_config
from burstmesh.errors import InputError

app = typer.Typer()

CONFIRMATION_TIMEOUT_S = 30.0


@app.command("pool")
def change_pool(
    peer_directory: PeerDirectory,
    action: Annotated[
        Literal["pause", "resume", "resize"], typer.Argument(metavar="pause|resume|resize")
    ],
    workers: Annotated[
        int | None,
        typer.Argument(metavar="[N]", min=0, max=100_000, help="For resize: the most workers."),
    ] = None,
) -> None:
    """Change a lab's pool, also across restarts. Its peer keeps voting."""
    from burstmesh.directory.pool_request import PoolRequest, load_pool_request, save_pool_request
    from burstmesh.directory.sockets import PeerNotRunningError
    from burstmesh.monitoring.status import PeerStartingError, fetch_status

    if (action == "resize") != (workers is not None):
        raise InputError("expected `pause`, `resume` or `resize N`")
    config, request = load_peer_config(peer_directory), PoolRequest()
    with contextlib.suppress(InputError):  # A damaged file is replaced.
        request = load_pool_request(peer_directory)
    if workers is None:
        request = replace(request, is_paused=action == "pause")
    else:
        request = replace(request, workers=workers, replaced_workers=config.pool.workers)
    save_pool_request(peer_directory, request)
    deadline = time.monotonic() + CONFIRMATION_TIMEOUT_S
    try:
        while not (limit := fetch_status(peer_directory).pool_limit) or limit.request != request:
            if time.monotonic() > deadline:
                raise InputError(f"the request is saved, but {config.name} has not applied it")
            time.sleep(0.1)
    except (PeerNotRunningError, PeerStartingError):
        print(f"saved; {config.name} applies it once it has started")
        return
    if limit.suspension:
        print(f"the pool of {config.name} admits no workers: {limit.suspension}")
    else:
        verb = "asks an autoscaler for" if config.launcher.kind == "external" else "launches"
        print(f"the pool of {config.name} {verb} up to {limit.max_workers} workers")
    if workers is not None and workers != limit.max_workers:
        raise InputError(
            f"the pool has a size of {limit.max_workers}, not {workers}: for more local workers, "
            "raise pool.workers or --workers; restart the peer after any change of those"
        )
