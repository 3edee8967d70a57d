"""Allocates large arrays and buffers in memory within a budget, and in spill files beyond it.

A spill file is a shared mapping of an unlinked file. The kernel writes its pages to disk and reads
them again as passes reach them, so no caller knows where its bytes are, and a kill leaves nothing.
In a process without a `MemoryBudget`, everything is in memory. See journal/peer-memory.md.
"""

import contextlib
import ctypes
import errno
import logging
import math
import mmap
import os
import threading
import time
import weakref
from collections import defaultdict, deque
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from itertools import repeat
from pathlib import Path
from tempfile import mkstemp
from typing import Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from burstmesh.runtime import Buffer

Bytes: TypeAlias = NDArray[np.uint8]

MIN_SPILLED_BYTES = 1 << 15
MIN_MAPPED_BYTES = 1 << 20
SLAB_BYTES = 64 << 20
"""Buffers share spill files of this size. A freed buffer leaves a hole in its file."""
RECLAIM_INTERVAL_S = 0.02
_TRIM_INTERVAL_COUNT = 50
_MAX_GROWTH_BYTES_PER_S = 4e9
"""The heap is measured only as often as it could fill the budget at this rate."""
_MFD_CLOEXEC = 1
_MADV_POPULATE_WRITE = 23
_POPULATE_BYTES = 32 << 20
_POPULATE_THREAD_COUNT = 8

logger = logging.getLogger(__name__)
_libc = ctypes.CDLL(None, use_errno=True)
_budgets: list["MemoryBudget"] = []
os.register_at_fork(after_in_child=_budgets.clear)


class MemoryBudget:
    """A context in which this module's functions allocate within `limit_bytes` of memory.

    That covers the whole heap. Spill files add about `window_bytes` to the resident set.
    """

    def __init__(
        self, limit_bytes: int, window_bytes: int, get_spill_directory: Callable[[], Path]
    ) -> None:
        self.map_state_file: Callable[[int], mmap.mmap | None] = lambda byte_count: None
        """May supply the memory of each array of the state that is within the limit."""
        self._limit_bytes, self._window_bytes = limit_bytes, window_bytes
        self._get_spill_directory = get_spill_directory
        self._lock = threading.RLock()
        self._resident = weakref.WeakSet[mmap.mmap]()
        """The shared mappings that count in full, although they may be untouched yet."""
        self._spilled = weakref.WeakSet[mmap.mmap]()
        self._state_lock = threading.Lock()
        self._spares = defaultdict[int, list[mmap.mmap]](list)
        """Unused mappings by size. Reusing one avoids a page fault for each 4 KiB."""
        self._slab: mmap.mmap | None = None
        self._slab_offset = 0
        self._freed_ranges: deque[Bytes] = deque()
        self._used_bytes, self._measured_at = 0, -math.inf
        self._has_disk_refused = False
        self._logged_messages: set[str] = set()
        self._closed = threading.Event()
        self._reclaimer = threading.Thread(target=self._reclaim_pages, name="spill", daemon=True)

    def __enter__(self) -> Self:
        _budgets.append(self)
        return self

    def __exit__(self, *_: object) -> None:
        _budgets.remove(self)
        self._closed.set()
        self._spares.clear()

    def reserve_bytes(self, byte_count: int) -> bool:
        """Return whether `byte_count` more fit, and count them until the next measurement."""
        spare_s = (self._limit_bytes - self._used_bytes - byte_count) / _MAX_GROWTH_BYTES_PER_S
        if (now := time.monotonic()) - self._measured_at >= max(spare_s, RECLAIM_INTERVAL_S):
            heap_bytes = _read_resident_bytes("RssAnon")
            with self._lock:
                self._used_bytes, self._measured_at = heap_bytes + self._count_resident_bytes(), now
        with self._lock:
            if self._used_bytes + byte_count > self._limit_bytes:
                return False
            self._used_bytes += byte_count
        return True

    def lower_limit(self, limit_bytes: int) -> bool:
        """Return False, and keep the limit, if the state in memory exceeds `limit_bytes`.

        Buffers give way within about a step, but an array of the state cannot move.
        """
        if limit_bytes >= self._limit_bytes:
            return True
        with self._state_lock, self._lock:
            for spares in self._spares.values():
                spares.clear()
            if self._count_resident_bytes() > limit_bytes:
                return False
            self._limit_bytes, self._measured_at = limit_bytes, -math.inf
        return True

    def take_disk_refusal(self) -> bool:
        """Return whether a full disk has refused a spill file since the last call."""
        has_refused, self._has_disk_refused = self._has_disk_refused, False
        return has_refused

    def add_resident(self, mapping: mmap.mmap) -> mmap.mmap:
        with self._lock:
            self._resident.add(mapping)
            self._measured_at = -math.inf
        return mapping

    def allocate_state(self, byte_count: int, is_recycled: bool) -> Bytes:
        with self._state_lock:
            spares = self._spares[byte_count] if is_recycled else []
            fits = spares or byte_count < MIN_MAPPED_BYTES or self.reserve_bytes(byte_count)
            if not fits and (spilled := self._map_spill_file(byte_count)):
                return self._view_spilled(spilled, 0, byte_count)  # A reuse would read old pages.
            mapping = spares.pop() if spares else self._map_resident(byte_count)
        array = np.frombuffer(mapping, np.uint8)
        if is_recycled:  # Every view of `array` refers to it.
            weakref.finalize(array, _keep_spare, spares, mapping)
        return array

    def prepare_versions(self, byte_count: int, count: int) -> None:
        """Touch the memory of up to `count` later calls of `allocate_version`."""
        with self._state_lock:
            while len(self._spares[byte_count]) < count and self.reserve_bytes(byte_count):
                self._spares[byte_count].append(mapping := self._map_resident(byte_count))
                np.frombuffer(mapping, np.uint8)[:: mmap.PAGESIZE] = 0

    def allocate_spilled(self, byte_count: int) -> Bytes | None:
        """Return None if `byte_count` fits in memory, or if the disk refuses it."""
        if byte_count < MIN_SPILLED_BYTES or self.reserve_bytes(byte_count):
            return None
        size = byte_count + -byte_count % mmap.PAGESIZE
        with self._lock:
            if not self._slab or self._slab_offset + size > len(self._slab):
                self._slab = self._map_spill_file(SLAB_BYTES + -SLAB_BYTES % size)
                self._slab_offset = 0
            if not (slab := self._slab):
                return None
            offset, self._slab_offset = self._slab_offset, self._slab_offset + size
        return self._view_spilled(slab, offset, size)[:byte_count]

    def create_spill_file(self, name: str, byte_count: int) -> tuple[int, mmap.mmap] | None:
        """Return the descriptor and the mapping, or None if the disk refuses the file."""
        try:
            with contextlib.ExitStack() as on_error:
                directory = self._get_spill_directory()
                descriptor, path = mkstemp(prefix=f".{name}", dir=directory)
                on_error.callback(os.close, descriptor)
                os.unlink(path)
                os.posix_fallocate(descriptor, 0, byte_count)  # A full disk would raise SIGBUS.
                mapping = mmap.mmap(descriptor, byte_count)
                on_error.pop_all()
        except OSError as error:
            self._has_disk_refused |= error.errno in (errno.ENOSPC, errno.EDQUOT)
            self._log_once(f"exceeding the memory budget: no spill file: {error.strerror}")
            return None
        self._log_once(f"the memory budget is full; further data is streamed from {directory}")
        with self._lock:
            self._spilled.add(mapping)
            if not self._reclaimer.ident:
                self._reclaimer.start()
        return descriptor, mapping

    def has_spill_files(self) -> bool:
        return bool(self._spilled)

    def _count_resident_bytes(self) -> int:
        return sum(map(len, self._resident))

    def _map_resident(self, byte_count: int) -> mmap.mmap:
        return self.add_resident(self.map_state_file(byte_count) or mmap.mmap(-1, byte_count))

    def _map_spill_file(self, byte_count: int) -> mmap.mmap | None:
        if not (file := self.create_spill_file("spill-", byte_count)):
            return None
        os.close(file[0])
        return file[1]

    def _view_spilled(self, mapping: mmap.mmap, offset: int, size: int) -> Bytes:
        """The reclaimer frees the range once no view of the result is left."""
        array, pages = (np.frombuffer(mapping, np.uint8, size, offset) for _ in range(2))
        weakref.finalize(array, self._freed_ranges.append, pages).atexit = False
        return array

    def _reclaim_pages(self) -> None:
        """Unmap the spill files' pages, which keep their content, and release freed buffers."""
        library_bytes, tick_count = _read_resident_bytes("RssFile"), 0
        while not self._closed.wait(0 if self._freed_ranges else RECLAIM_INTERVAL_S):
            if _read_resident_bytes("RssFile") - library_bytes > self._window_bytes // 2:
                self._unmap_spilled_pages()
            deadline = time.monotonic() + RECLAIM_INTERVAL_S
            while self._freed_ranges and time.monotonic() < deadline:
                _advise_kernel(self._freed_ranges.popleft(), mmap.MADV_REMOVE)
            tick_count += 1
            if tick_count % _TRIM_INTERVAL_COUNT == 0 and not self.reserve_bytes(SLAB_BYTES):
                trim_heap()

    def _unmap_spilled_pages(self) -> None:
        with self._lock:
            arrays = [np.frombuffer(mapping, np.uint8) for mapping in self._spilled]
        for array in arrays:
            _advise_kernel(array, mmap.MADV_DONTNEED)

    def _log_once(self, message: str) -> None:
        if message not in self._logged_messages:
            self._logged_messages.add(message)
            logger.warning("%s", message)


def has_spill_files() -> bool:
    """Return whether touching a buffer may wait for the disk, which must not hold the GIL."""
    return bool(_budgets) and _budgets[-1].has_spill_files()


def allocate_state_array(count: int) -> NDArray[np.float32]:
    """Return `count` zeros, for weights or a moment."""
    if not _budgets:
        return np.zeros(count, np.float32)
    return _budgets[-1].allocate_state(4 * count, is_recycled=False).view(np.float32)


def allocate_version(byte_count: int) -> Bytes:
    """Return uninitialized memory for a part of the state that each step replaces."""
    if not _budgets:
        return np.empty(byte_count, np.uint8)
    return _budgets[-1].allocate_state(byte_count, is_recycled=True)


def allocate_buffer(byte_count: int) -> Bytes:
    """Return uninitialized memory for data that is kept for about a step."""
    array = _budgets[-1].allocate_spilled(byte_count) if _budgets else None
    return np.empty(byte_count, np.uint8) if array is None else array


def retain_buffer(buffer: Buffer) -> Buffer:
    """Return `buffer`, or a copy in a spill file, for data that is kept for about a step."""
    if not _budgets or (array := _budgets[-1].allocate_spilled(len(buffer))) is None:
        return buffer
    np.copyto(array, np.frombuffer(buffer, np.uint8))
    return array.data


def create_shared_file(name: str, byte_count: int) -> tuple[int, mmap.mmap]:
    """Return the descriptor and the mapping of an unlinked file, whose link contains `name`."""
    budget = _budgets[-1] if _budgets and byte_count >= MIN_MAPPED_BYTES else None
    is_spilled = budget and not budget.reserve_bytes(byte_count)
    if budget and is_spilled and (file := budget.create_spill_file(name, byte_count)):
        return file
    # conda-forge's Python has no `os.memfd_create`.
    if (descriptor := _libc.memfd_create(name.encode(), _MFD_CLOEXEC)) < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create failed for {name}")
    os.ftruncate(descriptor, byte_count)
    mapping = mmap.mmap(descriptor, byte_count)
    return descriptor, budget.add_resident(mapping) if budget else mapping


def populate_pages(mapping: mmap.mmap) -> bool:
    """Allocate and map all pages. Return False if one is refused, and before Linux 5.14.

    A virtual machine's first touch of a page is slow, so several threads do it.
    """
    array = np.frombuffer(mapping, np.uint8)
    parts = np.split(array, range(_POPULATE_BYTES, array.size, _POPULATE_BYTES))
    with ThreadPoolExecutor(_POPULATE_THREAD_COUNT) as threads:
        return all(threads.map(_advise_kernel, parts, repeat(_MADV_POPULATE_WRITE)))


def trim_heap() -> None:
    """Return the heap's free pages to the kernel."""
    if malloc_trim := getattr(_libc, "malloc_trim", None):
        malloc_trim(0)


def _keep_spare(spares: list[mmap.mmap], mapping: mmap.mmap) -> None:
    if not spares:
        spares.append(mapping)


def _advise_kernel(array: Bytes, advice: int) -> bool:
    """`mmap.madvise` would hold the GIL. Return False if the kernel refuses `advice`."""
    return not _libc.madvise(array.ctypes, ctypes.c_size_t(array.size), advice)


def _read_resident_bytes(key: str) -> int:
    """Return 0 in a sandbox that lacks the status file, or `key` in it."""
    with contextlib.suppress(OSError), open("/proc/self/status", "rb", buffering=0) as file:
        value = file.read(1 << 16).partition(f"{key}:".encode())[2]
        return 1024 * int(value.partition(b"kB")[0] or 0)
    return 0
