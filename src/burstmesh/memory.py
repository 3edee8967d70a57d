"""Allocates large arrays and buffers in memory within a budget, and in spill files beyond it.

A spill file is a shared mapping of an unlinked file. The kernel writes its pages to disk and reads
them again as passes reach them, so no caller knows where its bytes are, and a kill leaves nothing.
A page whose write has failed reads as zeros, so call `check_spill_files` before a result counts.
In a process without a `MemoryBudget`, everything is in memory. See journal/peer-memory.md.
"""

import asyncio
import contextlib
import ctypes
import errno
import fcntl
import logging
import math
import mmap
import os
import struct
import threading
import time
import weakref
from collections import defaultdict, deque
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import repeat
from pathlib import Path
from tempfile import mkstemp
from typing import Self, TypeAlias

import numpy as np
from numpy.typing import NDArray

from burstmesh.errors import InputError, InvariantError, ProtocolError
from burstmesh.runtime import Buffer, ResultT

Bytes: TypeAlias = NDArray[np.uint8]

MIN_SPILLED_BYTES = 1 << 15
MIN_MAPPED_BYTES = 1 << 20
SLAB_BYTES = 64 << 20
"""Buffers share spill files of this size."""
HOLE_BYTES = mmap.PAGESIZE**2 // 8
"""Freed buffers leave aligned holes of this size, that of a huge page and so of the largest folio.
A write fault allocates the blocks of its whole folio, and raises SIGBUS if the disk is full."""
RECLAIM_INTERVAL_S = 0.02
RETRY_DELAY_S = 0.25
REMOVAL_TIMEOUT_S = 60.0
"""A thread stops waiting for space if no removal of files starts, since it may be blocking that."""
_UNSUPPORTED_ERRNOS = (errno.ENODEV, errno.EOPNOTSUPP, errno.EINVAL, errno.EFBIG)
_TRIM_INTERVAL_COUNT = 50
_MAX_GROWTH_BYTES_PER_S = 4e9
"""The heap is measured only as often as it could fill the budget at this rate."""
_MFD_CLOEXEC = 1
_MS_SYNC = 4
_FS_IOC_GETFLAGS, _FS_IOC_SETFLAGS, _FS_NOCOW_FL = 0x80086601, 0x40086602, 0x800000
_MADV_POPULATE_WRITE = 23
_POPULATE_BYTES = 32 << 20
_POPULATE_THREAD_COUNT = 8

logger = logging.getLogger(__name__)
_libc = ctypes.CDLL(None, use_errno=True)
_budgets: list["MemoryBudget"] = []
os.register_at_fork(after_in_child=_budgets.clear)


class SpillError(InputError):
    """A disk has refused a spill file, or has failed a write of one."""


class _SpillFile:
    def __init__(self, mapping: mmap.mmap, directory: Path) -> None:
        self.mapping, self.directory = mapping, directory
        self.pages = np.frombuffer(mapping, np.uint8)
        self._unfreed_bytes = {
            start: min(HOLE_BYTES, len(mapping) - start)
            for start in range(0, len(mapping), HOLE_BYTES)
        }
        """By the offset of each block that is no hole yet."""

    def free_range(self, start: int, stop: int) -> bool:
        """Return whether the whole file is free."""
        holes = []
        for offset in range(start - start % HOLE_BYTES, stop, HOLE_BYTES):
            self._unfreed_bytes[offset] -= min(stop, offset + HOLE_BYTES) - max(start, offset)
            if not self._unfreed_bytes[offset]:
                del self._unfreed_bytes[offset]
                holes.append(offset)
        if holes:
            _advise_kernel(self.pages[holes[0] : holes[-1] + HOLE_BYTES], mmap.MADV_REMOVE)
        return not self._unfreed_bytes


class MemoryBudget:
    """A context in which this module's functions allocate within `limit_bytes` of memory.

    That covers the whole heap. Spill files add about `window_bytes` to the resident set.
    """

    def __init__(
        self,
        limit_bytes: int,
        window_bytes: int,
        get_spill_directory: Callable[[], Path],
        fallback_directory: Path | None = None,
    ) -> None:
        """A refused spill file goes to `fallback_directory`, and then raises SpillError.

        Without that directory, the allocating thread waits for the disk.
        """
        self.map_state_file: Callable[[int], mmap.mmap | None] = lambda byte_count: None
        """May supply the memory of each array of the state that is within the limit."""
        self._limit_bytes, self._window_bytes = limit_bytes, window_bytes
        self._get_spill_directory = get_spill_directory
        self._fallback_directory = fallback_directory
        self._lock = threading.RLock()
        self._resident = weakref.WeakSet[mmap.mmap]()
        """The shared mappings that count in full, although they may be untouched yet."""
        self._spilled: set[_SpillFile] = set()
        self._sync_lock = threading.Lock()
        """The kernel reports a write error once, so its receiver stores it under this lock."""
        self._write_error: SpillError | None = None
        self._state_lock = threading.Lock()
        self._spares = defaultdict[int, list[mmap.mmap]](list)
        """Unused mappings by size. Reusing one avoids a page fault for each 4 KiB."""
        self._slab: _SpillFile | None = None
        self._slab_offset = 0
        self._freed_ranges: deque[tuple[_SpillFile, int, int]] = deque()
        self._used_bytes, self._measured_at = 0, -math.inf
        self._refused_at: float | None = None
        """When a full disk first refused a spill file, since the last `take_disk_refusal`."""
        self._has_overflowed = False
        """An event loop has used memory in place of a refused spill file."""
        self._logged_messages: set[str] = set()
        self._closed = threading.Event()
        self._reclaimer = threading.Thread(target=self._reclaim_pages, name="spill", daemon=True)

    def __enter__(self) -> Self:
        _budgets.append(self)
        return self

    def __exit__(self, _: object, error: BaseException | None, __: object) -> None:
        try:
            if isinstance(error, InvariantError | ProtocolError):
                self.check_spill_files()  # Lost pages would explain `error`.
        finally:
            _budgets.remove(self)
            self._closed.set()
            with self._lock:
                self._slab = None
                self._spares.clear()
                self._spilled.clear()

    def reserve_bytes(self, byte_count: int, extra_bytes: int = 0) -> bool:
        """Return whether `byte_count` more fit, and count them until the next measurement."""
        spare_s = (self._limit_bytes - self._used_bytes - byte_count) / _MAX_GROWTH_BYTES_PER_S
        if (now := time.monotonic()) - self._measured_at >= max(spare_s, RECLAIM_INTERVAL_S):
            heap_bytes = read_resident_bytes("RssAnon")
            with self._lock:
                self._used_bytes, self._measured_at = heap_bytes + self._count_resident_bytes(), now
        with self._lock:
            if self._used_bytes + byte_count > self._limit_bytes + extra_bytes:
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
        refused_at, self._refused_at = self._refused_at, None
        return refused_at is not None

    def is_receiving_paused(self) -> bool:
        """Return whether the disk still refuses spill files after an event loop's overflow."""
        if self._has_overflowed and not self.reserve_bytes(0):
            try:
                self._allocate_in_slab(MIN_SPILLED_BYTES)
            except SpillError as error:
                return not self._record_refusal(error)
        self._has_overflowed = False
        return False

    def check_spill_files(self) -> None:
        """Raise SpillError if a write has failed since the last call. Any file may lack pages."""
        with self._lock:
            files = list(self._spilled)
        with self._sync_lock:
            for file in files:
                self._collect_write_error(file)
            error, self._write_error = self._write_error, None
        if error:
            raise error

    def add_resident(self, mapping: mmap.mmap) -> mmap.mmap:
        with self._lock:
            self._resident.add(mapping)
            self._measured_at = -math.inf
        return mapping

    def allocate_state(self, byte_count: int, is_recycled: bool) -> Bytes:
        with self._state_lock:
            spares = self._spares[byte_count] if is_recycled else []
            fits = spares or byte_count < MIN_MAPPED_BYTES or self.reserve_bytes(byte_count)
            mapping = spares.pop() if spares else self._map_resident(byte_count) if fits else None
        if not mapping and (file := self._wait_for_disk(self._map_spill_file, byte_count)):
            return self._view_spilled(file, 0, byte_count)  # A reuse would read old pages.
        mapping = mapping or self._map_resident(byte_count)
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
        """Return None if `byte_count` belongs in memory."""
        if byte_count < MIN_SPILLED_BYTES or self.reserve_bytes(byte_count):
            return None
        return self._wait_for_disk(self._allocate_in_slab, byte_count)

    def create_spill_file(self, name: str, byte_count: int) -> tuple[int, mmap.mmap] | None:
        """Return the descriptor and the mapping of a file that lasts as long as the budget."""
        result = self._wait_for_disk(partial(self._open_spill_file, name), byte_count)
        return result and (result[0], result[1].mapping)

    def has_overflowed(self) -> bool:
        return self._has_overflowed

    def has_spill_files(self) -> bool:
        return bool(self._spilled or self._write_error)

    def _count_resident_bytes(self) -> int:
        return sum(map(len, self._resident))

    def _map_resident(self, byte_count: int) -> mmap.mmap:
        return self.add_resident(self.map_state_file(byte_count) or mmap.mmap(-1, byte_count))

    def _wait_for_disk(self, allocate: Callable[[int], ResultT], byte_count: int) -> ResultT | None:
        """Repeat `allocate` while the disk refuses it. Return None if this thread cannot wait."""
        while True:
            try:
                return allocate(byte_count)
            except SpillError as error:
                error_number = getattr(error.__cause__, "errno", None)
                if self._fallback_directory or error_number in _UNSUPPORTED_ERRNOS:
                    # Without spill files, the window is unused.
                    if not self._spilled and self.reserve_bytes(byte_count, self._window_bytes):
                        return None
                    raise
                if self._record_refusal(error):
                    self._log_once(f"exceeding the memory budget: {error}")
                    return None
                self._log_once(f"waiting for the disk: {error}")
                if _is_event_thread():
                    self._has_overflowed = True
                    return None
                if self._closed.wait(RETRY_DELAY_S):
                    raise

    def _record_refusal(self, error: SpillError) -> bool:
        """Return whether the disk has been full for REMOVAL_TIMEOUT_S without a removal."""
        refused_at = now = time.monotonic()
        if getattr(error.__cause__, "errno", None) in (errno.ENOSPC, errno.EDQUOT):
            refused_at = self._refused_at = self._refused_at or now
        return now - refused_at > REMOVAL_TIMEOUT_S

    def _allocate_in_slab(self, byte_count: int) -> Bytes:
        size = byte_count + -byte_count % mmap.PAGESIZE
        with self._lock:
            if (slab := self._slab) and self._slab_offset + size > slab.pages.size:
                if self._slab_offset < slab.pages.size:
                    self._freed_ranges.append((slab, self._slab_offset, slab.pages.size))
                slab = self._slab = None
            if not slab:
                slab = self._slab = self._map_spill_file(SLAB_BYTES + -SLAB_BYTES % size)
                self._slab_offset = 0
            offset, self._slab_offset = self._slab_offset, self._slab_offset + size
        return self._view_spilled(slab, offset, size)[:byte_count]

    def _map_spill_file(self, byte_count: int) -> _SpillFile:
        descriptor, file = self._open_spill_file("spill-", byte_count)
        os.close(descriptor)
        return file

    def _open_spill_file(self, name: str, byte_count: int) -> tuple[int, _SpillFile]:
        candidates = (self._get_spill_directory(), self._fallback_directory)
        errors: dict[Path, OSError] = {}
        for directory in dict.fromkeys(filter(None, candidates)):
            try:
                descriptor, mapping = _map_unlinked_file(directory, name, byte_count)
            except OSError as error:
                errors[directory] = error
                continue
            self._log_once(f"the memory budget is full; further data is streamed from {directory}")
            with self._lock:
                self._spilled.add(file := _SpillFile(mapping, directory))
                if not self._reclaimer.ident:
                    self._reclaimer.start()
            return descriptor, file
        causes = " or ".join(f"in {path} ({error.strerror})" for path, error in errors.items())
        raise SpillError(
            f"cannot create a spill file {causes}; free space there, or allow more memory"
        ) from errors.popitem()[1]

    def _view_spilled(self, file: _SpillFile, offset: int, size: int) -> Bytes:
        """The reclaimer frees the range once no view of the result is left."""
        array = np.frombuffer(file.mapping, np.uint8, size, offset)
        freed_range = (file, offset, offset + size)
        weakref.finalize(array, self._freed_ranges.append, freed_range).atexit = False
        return array

    def _collect_write_error(self, file: _SpillFile) -> None:
        """The sync of any one page reports a failed write of any page of its file.

        No page is lost before that error is recorded, so the other pages need not be written.
        """
        if _libc.msync(file.pages.ctypes, ctypes.c_size_t(1), _MS_SYNC):
            cause = OSError(error_number := ctypes.get_errno(), os.strerror(error_number))
            self._write_error = SpillError(
                f"the disk of {file.directory} has failed a write of a spill file: "
                f"{cause.strerror}; repair that disk, or allow more memory"
            )
            self._write_error.__cause__ = cause

    def _reclaim_pages(self) -> None:
        """Unmap the spill files' pages, which keep their content, and release freed buffers."""
        library_bytes, tick_count = read_resident_bytes("RssFile"), 0
        while not self._closed.wait(0 if self._freed_ranges else RECLAIM_INTERVAL_S):
            if read_resident_bytes("RssFile") - library_bytes > self._window_bytes // 2:
                self._unmap_spilled_pages()
            deadline = time.monotonic() + RECLAIM_INTERVAL_S
            while self._freed_ranges and time.monotonic() < deadline:
                self._release_range(*self._freed_ranges.popleft())
            tick_count += 1
            if tick_count % _TRIM_INTERVAL_COUNT == 0 and not self.reserve_bytes(SLAB_BYTES):
                trim_heap()

    def _release_range(self, file: _SpillFile, start: int, stop: int) -> None:
        if file.free_range(start, stop):
            with self._sync_lock:  # Results that were read from it may be unchecked still.
                self._collect_write_error(file)
            with self._lock:
                self._spilled.discard(file)

    def _unmap_spilled_pages(self) -> None:
        with self._lock:
            files = list(self._spilled)
        for file in files:
            _advise_kernel(file.pages, mmap.MADV_DONTNEED)

    def _log_once(self, message: str) -> None:
        if message not in self._logged_messages:
            self._logged_messages.add(message)
            logger.warning("%s", message)


def has_spill_files() -> bool:
    """Return whether touching a buffer may wait for the disk, which must not hold the GIL."""
    return bool(_budgets) and _budgets[-1].has_spill_files()


def is_receiving_paused() -> bool:
    """Return whether links must read no bulk data, since event loops cannot wait for a disk."""
    return bool(_budgets) and _budgets[-1].is_receiving_paused()


def was_receiving_paused() -> bool:
    """Like `is_receiving_paused`, but it does not try the disk, so a clock can call it."""
    return bool(_budgets) and _budgets[-1].has_overflowed()


def check_spill_files() -> None:
    """Raise SpillError unless all that has been read from spill files was intact. It may block."""
    if _budgets:
        _budgets[-1].check_spill_files()


@contextlib.contextmanager
def explain_lost_pages() -> Iterator[None]:
    """Replace an error of the block with SpillError if a failed write may be its cause."""
    try:
        yield
    except Exception:
        check_spill_files()
        raise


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


def create_anonymous_file(name: str) -> int:
    """conda-forge's Python has no `os.memfd_create`."""
    descriptor: int = _libc.memfd_create(name.encode(), _MFD_CLOEXEC)
    if descriptor < 0:
        raise OSError(ctypes.get_errno(), f"memfd_create failed for {name}")
    return descriptor


def create_shared_file(name: str, byte_count: int) -> tuple[int, mmap.mmap]:
    """Return the descriptor and the mapping of an unlinked file, whose link contains `name`."""
    budget = _budgets[-1] if _budgets and byte_count >= MIN_MAPPED_BYTES else None
    is_spilled = budget and not budget.reserve_bytes(byte_count)
    if budget and is_spilled and (file := budget.create_spill_file(name, byte_count)):
        return file
    descriptor = create_anonymous_file(name)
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


def _map_unlinked_file(directory: Path, name: str, byte_count: int) -> tuple[int, mmap.mmap]:
    """Reserve all blocks, since a write fault on a full disk would raise SIGBUS."""
    with contextlib.ExitStack() as on_error:
        descriptor, path = mkstemp(prefix=f".{name}", dir=directory)
        on_error.callback(os.close, descriptor)
        os.unlink(path)
        # With copy-on-write, the reservation would cover only the first write of each page.
        with contextlib.suppress(OSError):  # Only btrfs has this flag.
            (flags,) = struct.unpack_from("I", fcntl.ioctl(descriptor, _FS_IOC_GETFLAGS, bytes(8)))
            fcntl.ioctl(descriptor, _FS_IOC_SETFLAGS, struct.pack("I4x", flags | _FS_NOCOW_FL))
        os.posix_fallocate(descriptor, 0, byte_count)
        mapping = mmap.mmap(descriptor, byte_count)
        on_error.pop_all()
    return descriptor, mapping


def _is_event_thread() -> bool:
    """An event loop cannot wait for the disk, since it removes files and handles signals."""
    try:
        return bool(asyncio.get_running_loop())
    except RuntimeError:
        return False


def _keep_spare(spares: list[mmap.mmap], mapping: mmap.mmap) -> None:
    if not spares:
        spares.append(mapping)


def _advise_kernel(array: Bytes, advice: int) -> bool:
    """`mmap.madvise` would hold the GIL. Return False if the kernel refuses `advice`."""
    return not _libc.madvise(array.ctypes, ctypes.c_size_t(array.size), advice)


def read_resident_bytes(key: str) -> int:
    """Return 0 in a sandbox that lacks the status file, or `key` in it."""
    with contextlib.suppress(OSError), open("/proc/self/status", "rb", buffering=0) as file:
        value = file.read(1 << 16).partition(f"{key}:".encode())[2]
        return 1024 * int(value.partition(b"kB")[0] or 0)
    return 0
