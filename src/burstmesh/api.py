"""The public Python API (docs/commands.md). Every other module is internal, and may change.

Invalid input raises InputError, with the message that the command would print.
"""

import contextlib
import os
from collections.abc import Callable
from pathlib import Path
from typing import TypeAlias

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import adopt_numerics_version, adopt_pinned_commit, load_run_config
from burstmesh.config.locations import check_local_path, map_sources, resolve_source
from burstmesh.config.peer import StorageConfig, is_peer_directory
from burstmesh.config.run import RunConfig
from burstmesh.config.sizes import parse_size
from burstmesh.directory.amendments import load_amended_run
from burstmesh.directory.export import export_stored_run
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import (
    LocalMesh,
    MeshSettings,
    PeerFailedError,
    count_peer_directories,
    get_first_peer_path,
)
from burstmesh.model.reloads import detect_reloads
from burstmesh.storage.reader import (
    StepReader,
    StepSummary,
    StoredRun,
    check_log,
    open_data,
    read_steps,
)

__all__ = [
    "InputError",
    "PeerFailedError",
    "RunConfig",
    "StepSummary",
    "export_model",
    "fork_directory",
    "list_kept_steps",
    "load_config",
    "read_log",
    "run_local_mesh",
]

_PathLike: TypeAlias = str | os.PathLike[str]
_REPORT_INTERVAL_S = 0.5


def load_config(path: _PathLike) -> RunConfig:
    """Return the validated run config of a TOML file or of a peer's directory."""
    return load_amended_run(Path(path))


@detect_reloads()
def run_local_mesh(
    run: RunConfig,
    directory: _PathLike,
    *,
    peer_count: int | None = None,
    worker_count: int = 2,
    worker_memory: str = "2GiB",
    until_step: int | None = None,
    keep_interval_steps: int | None = None,
    on_step: Callable[[StepSummary], object] = lambda summary: None,
) -> list[StepSummary]:
    """Train or resume as `burstmesh local` does, and return the log once every peer has stopped.

    `on_step` receives each step that is committed during this call.
    """
    path = Path(directory)
    if peer_count is None:
        peer_count = count_peer_directories(path) or 3
    counts = {"peer_count": peer_count, "worker_count": worker_count}
    for name, count in (counts | {"keep_interval_steps": keep_interval_steps}).items():
        if count is not None and count < 1:
            raise InputError(f"{name} = {count} must be at least 1")
    parse_size(worker_memory)
    storage = StorageConfig(keep_interval_steps=keep_interval_steps)
    settings = MeshSettings(
        worker_counts=[worker_count] * peer_count,
        launcher=LauncherConfig(worker_memory=worker_memory),
        storage=storage if keep_interval_steps else None,
        until_step=until_step,
    )
    run = map_sources(run, lambda source: resolve_source(source, Path.cwd()))
    if count_peer_directories(path):
        stored_run = load_run_config(get_first_peer_path(path) / "run.toml")
        run = adopt_pinned_commit(adopt_numerics_version(run, stored_run), stored_run)
    mesh = LocalMesh(run, path, settings)
    reader, is_finished = StepReader(mesh.peers[0].directory), False
    reader.read_new_steps()
    failure: Exception | None = None
    with mesh:
        while not is_finished:
            try:
                with contextlib.suppress(TimeoutError):
                    mesh.wait_for_step(timeout_s=_REPORT_INTERVAL_S)
                    is_finished = True
            except (InputError, PeerFailedError) as error:
                failure = error
                break
            for summary in reader.read_new_steps():
                on_step(summary)
    if failure:  # The other peers can commit steps until they have stopped.
        summaries = []
        with contextlib.suppress(InputError, OSError):  # An unreadable log must not hide `failure`.
            summaries = reader.read_new_steps()
        for summary in summaries:
            on_step(summary)
        raise failure
    return read_log(path)


def read_log(directory: _PathLike) -> list[StepSummary]:
    """Return the committed steps, whether or not the run is in progress."""
    path = _get_run_directory(directory)
    if not is_peer_directory(path):
        open_data(path)
    check_log(path)
    return read_steps(path)


def list_kept_steps(directory: _PathLike) -> list[int]:
    """Return the steps that `export_model` and `fork_directory` accept."""
    return [step for step in StoredRun(_get_run_directory(directory)).list_kept_steps() if step]


@detect_reloads()
def export_model(
    directory: _PathLike,
    output_directory: _PathLike,
    *,
    step: int | None = None,
    tokenizer: _PathLike | None = None,
) -> int:
    """Write a kept step, by default the latest, in Hugging Face's format. Return that step."""
    check_local_path(os.fspath(output_directory), "output_directory")
    path, source = (
        _get_run_directory(directory),
        resolve_source(os.fspath(tokenizer), Path.cwd()) if tokenizer else None,
    )
    return export_stored_run(path, Path(output_directory), step, tokenizer=source).step


@detect_reloads()
def fork_directory(
    directory: _PathLike,
    new_directory: _PathLike,
    *,
    step: int,
    name: str = "",
    members: _PathLike | None = None,
) -> None:
    """Write a new run that continues from the kept `step`, as `burstmesh fork` does."""
    path, target = Path(directory), Path(new_directory)
    members_path = Path(members) if members else None
    fork_run(path, step, target, name, False, members_path)


def _get_run_directory(directory: _PathLike) -> Path:
    """A local mesh stands for its first peer."""
    path = Path(directory)
    is_mesh = count_peer_directories(path) and not is_peer_directory(path)
    return get_first_peer_path(path) if is_mesh else path
