"""Lets the pilots within one memory limit see what the others have planned, but not yet used.

A claim of N bytes is a shared lock on N bytes, at a random offset, of a file that represents the
limit. It needs no write permission, is visible across namespaces, and ends with its process.
"""

import asyncio
import contextlib
import fcntl
import os
import secrets
import time
from collections.abc import AsyncIterator
from pathlib import Path
from typing import NamedTuple

from burstmesh.launch.cgroups import list_memory_limits
from burstmesh.transfer.shared_memory import F_OFD_GETLK, F_OFD_SETLK, lock_range

_TIME_NAMESPACE_PATH = Path("/proc/self/ns/time")
MACHINE_PATH = (
    _TIME_NAMESPACE_PATH if os.path.exists(_TIME_NAMESPACE_PATH) else Path("/proc/meminfo")
)
"""Each mount of /proc has its own inodes, but containers usually share the time namespace's."""
LOCK_TIMEOUT_S = 0.5
"""The holder of a lock may be paused."""
_LOCK_RETRY_DELAY_S = 0.005
_MAX_CLAIM_BYTES = 1 << 42
_LOCK_SPACE_BYTES = 1 << 62


class _Limit(NamedTuple):
    descriptor: int | None
    limit_bytes: int
    initial_free_bytes: int
    initial_claimed_bytes: int


class MemoryClaim:
    """Create it before this pilot's own processes use any memory."""

    def __init__(self) -> None:
        self._offset = _MAX_CLAIM_BYTES * secrets.randbelow(_LOCK_SPACE_BYTES // _MAX_CLAIM_BYTES)
        self._limits: list[_Limit] = []
        physical_bytes = os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")
        # A group's directory is locked for as long as its owner lives.
        limits = [
            (directory / "memory.stat", limit_bytes, free_bytes)
            for directory, limit_bytes, free_bytes in list_memory_limits()
            if limit_bytes < physical_bytes
        ]
        descriptors: dict[Path, int] = {}  # A group can have two limits.
        limits.append((MACHINE_PATH, physical_bytes, physical_bytes))
        for path, limit_bytes, free_bytes in limits:
            with contextlib.suppress(OSError):
                descriptors[path] = descriptors.get(path) or os.open(path, os.O_RDONLY)
            descriptor = descriptors.get(path)
            self._limits.append(
                _Limit(descriptor, limit_bytes, free_bytes, _sum_claims(descriptor))
            )
        self._descriptors = list(descriptors.values())

    @contextlib.asynccontextmanager
    async def lock_limits(self) -> AsyncIterator[None]:
        """Exclude the other pilots between `read_available_bytes` and `set_claimed_bytes`."""
        deadline = time.monotonic() + LOCK_TIMEOUT_S
        try:
            for descriptor in self._descriptors:  # Innermost first, in every pilot.
                while not _try_lock(descriptor) and time.monotonic() < deadline:
                    await asyncio.sleep(_LOCK_RETRY_DELAY_S)
            yield
        finally:
            for descriptor in self._descriptors:
                with contextlib.suppress(OSError):
                    fcntl.flock(descriptor, fcntl.LOCK_UN)

    def read_available_bytes(self) -> int:
        """Return what the limits leave beside the other claims and the usage at the start.

        That usage may include the claims that existed then, so they are not subtracted from it.
        """
        available = []
        for limit in self._limits:
            claimed_bytes = _sum_claims(limit.descriptor)
            added_bytes = max(0, claimed_bytes - limit.initial_claimed_bytes)
            available += [limit.limit_bytes - claimed_bytes, limit.initial_free_bytes - added_bytes]
        return min(available)

    def set_claimed_bytes(self, byte_count: int) -> None:
        byte_count = min(byte_count, _MAX_CLAIM_BYTES)
        for descriptor in self._descriptors:
            with contextlib.suppress(OSError):  # A sandbox may lack these locks.
                if byte_count:
                    lock_range(descriptor, F_OFD_SETLK, fcntl.F_RDLCK, self._offset, byte_count)
                lock_range(descriptor, F_OFD_SETLK, fcntl.F_UNLCK, self._offset + byte_count, 0)

    def close(self) -> None:
        while self._descriptors:
            os.close(self._descriptors.pop())


def _try_lock(descriptor: int) -> bool:
    """Return False if another open file has the lock. `flock` needs no write permission."""
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
    except OSError as error:  # A sandbox may lack these locks.
        return not isinstance(error, BlockingIOError)
    return True


def _sum_claims(descriptor: int | None) -> int:
    """Return the bytes that other open files have locked. A query yields one lock of its range."""
    total_bytes, ranges = 0, [(0, _LOCK_SPACE_BYTES)]
    with contextlib.suppress(OSError):
        while descriptor is not None and ranges:
            start, stop = ranges.pop()
            if start < stop:
                lock = lock_range(descriptor, F_OFD_GETLK, fcntl.F_WRLCK, start, stop - start)
                lock_type, _, offset, length, _ = lock
                if lock_type != fcntl.F_UNLCK and length:
                    total_bytes += length
                    ranges += [(start, offset), (offset + length, stop)]
    return total_bytes
