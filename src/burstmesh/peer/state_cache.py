"""Keeps a peer's training state in tmpfs files, so that a killed peer replays no step.

The files are the state's memory, not a copy. Nothing depends on their content: a start uses it only
if it has a logged checksum. A stopping peer deletes them, and a child process does after a kill.
That child would die with a killed cgroup, whose memory the files would then hold. So a peer in a
cgroup with a memory limit has no files.
"""

import contextlib
import fcntl
import logging
import mmap
import os
import secrets
import shutil
import subprocess
import time
import weakref
from collections.abc import Callable, Collection
from functools import partial
from pathlib import Path
from typing import Any, Self

import msgspec
import numpy as np
from numpy.typing import NDArray

from burstmesh.config.run import RunConfig
from burstmesh.directory.memory_budget import get_machine_memory_bytes, get_memory_limit_bytes
from burstmesh.directory.volatile_files import get_vote_digest_path
from burstmesh.memory import MemoryBudget, populate_pages
from burstmesh.model.layout import Layout
from burstmesh.peer.vote_digest import create_digest_directory
from burstmesh.storage.recovery import VerifyState
from burstmesh.storage.store import RestoredState
from burstmesh.training.state import TrainingState, list_array_sizes, map_chunks
from burstmesh.training.versions import WeightVersion, list_version_offsets

MIN_PARAMETER_COUNT = 1 << 22
"""A smaller model is replayed within about a second."""
EXPIRY_S = 300
"""How long the files outlast a killed peer."""
PREFIX = "state-"
INDEX_FILE_NAME = "index.json"
_MIN_FREE_SHARE = 0.125
"""Of the tmpfs, for the vote digest and for other programs."""
_MIN_MACHINE_SHARE = 0.9
"""A cgroup whose limit is this share of the memory has the machine to itself."""

logger = logging.getLogger(__name__)


class _Index(msgspec.Struct, frozen=True):
    step: int
    clip_factor: float
    file_numbers: tuple[int, ...]
    """Of the weights, both moments and the stored versions."""


def is_memory_limited() -> bool:
    return get_memory_limit_bytes() < _MIN_MACHINE_SHARE * get_machine_memory_bytes()


class StateCache:
    """Use it while holding the lock of `peer_directory`. Leaving the context deletes the files."""

    def __init__(self, peer_directory: Path, layout: Layout, budget: MemoryBudget) -> None:
        self.keeps_files = False
        """Set it before this process executes another peer program."""
        self._peer_directory = peer_directory
        self._layout = layout
        self._budget = budget
        self._path: Path | None = None
        self._cleanups = contextlib.ExitStack()
        self._file_numbers: dict[int, int] = {}
        """By the address of each mapping."""

    def __enter__(self) -> Self:
        """Make the budget allocate the state in files from now on."""
        if self._layout.size < MIN_PARAMETER_COUNT:
            return self
        owner = self._peer_directory.resolve()
        with contextlib.suppress(OSError):  # The vote digest reports the cause.
            parent = create_digest_directory(get_vote_digest_path(owner), owner)
            old_path = next(parent.glob(f"{PREFIX}*"), None)
            if not is_memory_limited():
                self._claim_directory(parent, old_path.rename if old_path else Path.mkdir)
                self._budget.map_state_file = self._create_file
            elif old_path:
                shutil.rmtree(old_path)
        return self

    def __exit__(self, *_: object) -> None:
        self._path = None
        if not self.keeps_files:
            self._cleanups.close()

    def load_state(self, run: RunConfig, verify_state: VerifyState) -> RestoredState | None:
        """Return what an earlier process has left. Free it if `verify_state` returns None."""
        if not (directory := self._path):
            return None
        state = self._map_state(directory, run)
        if restored := verify_state(state) if state else None:
            logger.info("resuming the state of step %d from shared memory", restored.head.step)
        used_names = {INDEX_FILE_NAME, *map(str, self._file_numbers.copy().values())}
        _remove_files(directory, used_names)
        return restored

    def record_step(self, state: TrainingState) -> None:
        """Write the index of `state`, or remove the old one if an array of `state` has no file."""
        arrays = [state.weights, state.first_moment, state.second_moment]
        numbers = tuple(
            self._file_numbers.get(array.ctypes.data, 0)
            for array in (*arrays, *(version.memory for version in state.versions))
            if array is not None
        )
        with contextlib.suppress(OSError):
            if self._path and all(numbers):
                index = msgspec.json.encode(_Index(state.step, state.clip_factor, numbers))
                (self._path / INDEX_FILE_NAME).write_bytes(index)
            elif self._path:
                (self._path / INDEX_FILE_NAME).unlink()

    def renew_expiry(self) -> None:
        """Call it regularly, since `_remove_expired` must count from this process's death."""
        with contextlib.suppress(OSError):
            if self._path:
                os.utime(self._path)

    def _map_state(self, directory: Path, run: RunConfig) -> TrainingState | None:
        def map_array(number: int, byte_count: int) -> NDArray[Any]:
            if not self._budget.reserve_bytes(byte_count):
                raise ValueError("it exceeds the memory budget")
            mapping = self._map_file(directory, number, byte_count)
            return np.frombuffer(self._budget.add_resident(mapping), np.uint8)

        layout, index_path = self._layout, directory / INDEX_FILE_NAME
        if not os.path.exists(index_path):
            return None
        version_bytes = list_version_offsets(layout, run.precision)[-1]
        try:
            index = msgspec.json.decode(index_path.read_bytes(), type=_Index)
            files = zip(index.file_numbers[:3], list_array_sizes(run, layout), strict=True)
            weights, *moments = (map_array(n, 4 * size).view(np.float32) for n, size in files)
            memories = [map_array(number, version_bytes) for number in index.file_numbers[3:]]
        except (OSError, ValueError, msgspec.DecodeError) as error:
            logger.info("not using the state in shared memory: %s", error)
            return None
        state = TrainingState(run, layout, weights, moments)
        state.step, state.clip_factor = index.step, index.clip_factor
        state.versions = tuple(WeightVersion(layout, run.precision) for _ in memories)
        for version, memory in zip(state.versions, memories, strict=True):
            map_chunks(partial(version.adopt_buffer, memory), layout)
        return state

    def _create_file(self, byte_count: int) -> mmap.mmap | None:
        if not (directory := self._path):
            return None
        number = 1 + secrets.randbits(62)
        try:
            _check_space(directory, byte_count)
            with (directory / str(number)).open("xb") as file:
                file.truncate(byte_count)
                mapping = self._map_file(directory, number, byte_count)
                if not populate_pages(mapping):  # A full tmpfs would raise SIGBUS.
                    os.posix_fallocate(file.fileno(), 0, byte_count)
            return mapping
        except OSError as error:
            logger.warning(
                "the next start replays steps, since shared memory lacks the state: %s", error
            )
            self._path = None
            _remove_files(directory)
            return None

    def _map_file(self, directory: Path, number: int, byte_count: int) -> mmap.mmap:
        """The file is deleted with its mapping. Raise ValueError if it is too short."""

        def remove_file() -> None:
            if self._file_numbers.get(address) == number:  # Another mapping may have it by now.
                del self._file_numbers[address]
            with contextlib.suppress(OSError):
                if self._path:
                    (directory / str(number)).unlink()

        with (directory / str(number)).open("r+b") as file:
            mapping = mmap.mmap(file.fileno(), byte_count)
        address = np.frombuffer(mapping, np.uint8).ctypes.data
        self._file_numbers[address] = number
        weakref.finalize(mapping, remove_file)
        return mapping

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


def _remove_files(directory: Path, kept_names: Collection[str] = ()) -> None:
    """Their mappings stay valid."""
    with contextlib.suppress(OSError):
        for path in directory.iterdir():
            if path.name not in kept_names:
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
