"""Keeps a peer's training state in tmpfs files, so that a killed peer replays no step.

The files are the state's memory, not a copy. Nothing depends on their content: a start uses it only
if it has a logged checksum. A stopping peer deletes them, and a child process does after a kill.
"""

import contextlib
import fcntl
import logging
import mmap
import os
import secrets
import shutil
import subprocess
import threading
import time
import weakref
from collections.abc import Callable
from functools import partial
from itertools import accumulate, pairwise
from pathlib import Path
from typing import Self

import msgspec
import numpy as np

from burstmesh.config.run import RunConfig
from burstmesh.model.layout import Chunk, Layout
from burstmesh.model.stage import Floats
from burstmesh.model.weights import get_weight_bytes
from burstmesh.peer.vote_digest import find_digest_directory
from burstmesh.storage.recovery import VerifyState
from burstmesh.storage.store import RestoredState
from burstmesh.training.state import TrainingState, map_chunks
from burstmesh.training.versions import WeightVersion

MIN_PARAMETER_COUNT = 1 << 22
"""A smaller model is replayed within about a second."""
EXPIRY_S = 300
"""How long the files outlast a killed peer."""
PREFIX = "state-"
INDEX_FILE_NAME = "index.json"
ARRAY_NAMES = ("weights", "first_moment", "second_moment")
_MIN_FREE_SHARE = 0.125
"""Of the tmpfs, for the vote digest and for other programs."""

logger = logging.getLogger(__name__)


class _Index(msgspec.Struct, frozen=True):
    step: int
    clip_factor: float
    version_numbers: tuple[int, ...]


class StateCache:
    """Use it while holding the lock of `peer_directory`. Leaving the context deletes the files."""

    def __init__(self, peer_directory: Path) -> None:
        self.keeps_files = False
        """Set it before this process executes another peer program."""
        self._peer_directory = peer_directory
        self._path: Path | None = None
        self._cleanups = contextlib.ExitStack()
        self._state: TrainingState | None = None
        """The state whose arrays are the files."""
        self._version_numbers = weakref.WeakKeyDictionary[WeightVersion, int]()
        self._lock = threading.Lock()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        with self._lock:
            self._path = None
            if not self.keeps_files:
                self._cleanups.close()

    def load_state(
        self, run: RunConfig, layout: Layout, verify_state: VerifyState
    ) -> RestoredState | None:
        """Return what an earlier process has left. Free it if `verify_state` returns None."""
        state = self._map_state(run, layout)
        if restored := verify_state(state) if state else None:
            logger.info("resuming the state of step %d from shared memory", restored.head.step)
        else:
            self._remove_files()
        self._state = state if restored else None
        return restored

    def _map_state(self, run: RunConfig, layout: Layout) -> TrainingState | None:
        parent = find_digest_directory(self._peer_directory)
        if self._path or not (parent and (old_path := next(parent.glob(f"{PREFIX}*"), None))):
            return None
        try:
            path = self._claim_directory(parent, old_path.rename)
            index = msgspec.json.decode((path / INDEX_FILE_NAME).read_bytes(), type=_Index)
            state = TrainingState(run, layout, np.zeros(layout.size, np.float32))
            for name in ARRAY_NAMES:
                setattr(state, name, _map_array(path / name, getattr(state, name).nbytes))
            for number in index.version_numbers:
                version = WeightVersion(layout)
                buffers = _map_version(path / f"version-{number}", state)
                map_chunks(partial(_set_buffer, version, buffers), layout)
                state.versions, self._version_numbers[version] = (*state.versions, version), number
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.info("not using the state in shared memory: %s", error)
            return None
        state.step, state.clip_factor = index.step, index.clip_factor
        return state

    def move_state(self, state: TrainingState) -> None:
        """Move the arrays of `state` into files. No other thread may be using them."""
        parent = find_digest_directory(self._peer_directory)
        if state is not self._state:
            self._remove_files()
            if not parent or state.layout.size < MIN_PARAMETER_COUNT:
                return
            try:
                path = self._path or self._claim_directory(parent, Path.mkdir)
                _check_space(path, sum(getattr(state, name).nbytes for name in ARRAY_NAMES))
                for name in ARRAY_NAMES:
                    array = _copy_array(path / name, getattr(state, name), state.layout)
                    setattr(state, name, array)
                self._state = state
            except OSError as error:
                self._give_up(error)
        self.create_update(state)()

    def create_update(self, state: TrainingState) -> Callable[[], None]:
        """Return a job that records the present step of `state`. Jobs must run in order."""
        fields = state, state.step, state.clip_factor, state.versions

        def update_files() -> None:
            with self._lock:
                self._write_index(*fields)

        return update_files

    def _write_index(
        self,
        state: TrainingState,
        step: int,
        clip_factor: float,
        versions: tuple[WeightVersion, ...],
    ) -> None:
        if not (self._path and self._state):
            return
        if state is not self._state:
            self._give_up("the state has been read from disk again")
            return
        try:
            kept_names = [f"version-{self._version_numbers.get(version)}" for version in versions]
            for path in self._path.glob("version-*"):
                if path.name not in kept_names:
                    path.unlink()
            numbers = tuple(self._move_version(self._path, state, version) for version in versions)
            index = msgspec.json.encode(_Index(step, clip_factor, numbers))
            (self._path / INDEX_FILE_NAME).write_bytes(index)
            os.utime(self._path)  # For `_remove_expired`.
        except OSError as error:
            self._give_up(error)

    def _move_version(self, directory: Path, state: TrainingState, version: WeightVersion) -> int:
        if version not in self._version_numbers:
            number = secrets.randbits(62)
            path = directory / f"version-{number}"
            _create_file(path, _list_version_offsets(state)[-1])
            for chunk, buffer in zip(state.layout.chunks, _map_version(path, state), strict=True):
                version.move_buffer(chunk, buffer)
            self._version_numbers[version] = number
        return self._version_numbers[version]

    def _claim_directory(self, parent: Path, create: Callable[[Path], object]) -> Path:
        """The new name hides the directory from the child of an earlier process."""
        path = parent / f"{PREFIX}{secrets.token_hex(8)}"
        remover = subprocess.Popen(
            ["/bin/sh", "-c", f'read _; sleep {EXPIRY_S}; rm -rf -- "$0"', path],
            stdin=subprocess.PIPE,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
            cwd="/",
            env={"PATH": os.defpath},
            start_new_session=True,
        )
        self._cleanups.enter_context(remover)
        self._cleanups.callback(remover.kill)
        self._cleanups.callback(shutil.rmtree, path, ignore_errors=True)
        create(path)
        self._cleanups.callback(os.close, _lock_directory(path))
        self._path = path
        _remove_expired(parent.parent)
        return path

    def _give_up(self, cause: object) -> None:
        logger.warning(
            "the next start replays steps, since shared memory lacks the state: %s", cause
        )
        self._state = None
        self._remove_files()

    def _remove_files(self) -> None:
        """Their mappings stay valid."""
        with contextlib.suppress(OSError):
            for path in self._path.iterdir() if self._path else ():
                path.unlink()


def _lock_directory(path: Path) -> int:
    descriptor = os.open(path, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError:
        os.close(descriptor)
        raise
    return descriptor


def _remove_expired(root: Path) -> None:
    """Remove the files of other peers that were killed together with their child processes."""
    for path in root.glob(f"*/{PREFIX}*"):
        with contextlib.suppress(OSError):
            if time.time() - path.stat().st_ctime > EXPIRY_S:
                os.close(_lock_directory(path))
                shutil.rmtree(path)


def _check_space(directory: Path, byte_count: int) -> None:
    usage = shutil.disk_usage(directory)
    if usage.free - byte_count < _MIN_FREE_SHARE * usage.total:
        raise OSError(f"{directory} has no room for {byte_count} bytes")


def _create_file(path: Path, byte_count: int) -> None:
    """Allocate every page now, since a page fault in a full tmpfs raises SIGBUS."""
    _check_space(path.parent, byte_count)
    with path.open("xb") as file:
        os.posix_fallocate(file.fileno(), 0, byte_count)


def _map_file(path: Path, byte_count: int) -> memoryview:
    """Raise ValueError if the file is shorter."""
    with path.open("r+b") as file:
        return memoryview(mmap.mmap(file.fileno(), byte_count))


def _map_array(path: Path, byte_count: int) -> Floats:
    return np.frombuffer(_map_file(path, byte_count), np.float32)


def _copy_array(path: Path, array: Floats, layout: Layout) -> Floats:
    _create_file(path, array.nbytes)
    copy = _map_array(path, array.nbytes)
    targets, sources = (np.array_split(values, len(layout.chunks)) for values in (copy, array))
    map_chunks(lambda chunk: np.copyto(targets[chunk.index], sources[chunk.index]), layout)
    return copy


def _set_buffer(version: WeightVersion, buffers: list[memoryview], chunk: Chunk) -> None:
    version.set_buffer(chunk, buffers[chunk.index])


def _list_version_offsets(state: TrainingState) -> list[int]:
    sizes = (get_weight_bytes(chunk, state.run.precision) for chunk in state.layout.chunks)
    return list(accumulate(sizes, initial=0))


def _map_version(path: Path, state: TrainingState) -> list[memoryview]:
    offsets = _list_version_offsets(state)
    memory = _map_file(path, offsets[-1])
    return [memory[start:stop] for start, stop in pairwise(offsets)]
