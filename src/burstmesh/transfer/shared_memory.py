"""Memory that the processes of one memory domain share.

One process writes a `Segment`, and the others map it read-only. All write a `SharedFile`.

Each process has a beacon: a Unix socket with a random name. Two processes are in one memory domain
if they have the same user, host name and process namespace, and one can connect to the other's.
"""

import contextlib
import fcntl
import hashlib
import mmap
import os
import resource
import secrets
import socket
import struct
import weakref
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Literal, Protocol, TypeAlias

from burstmesh.kernels.selected import kernels
from burstmesh.memory import create_anonymous_file, create_shared_file
from burstmesh.runtime import Buffer
from burstmesh.transfer.messages import Host

HOST_VARIABLE = "BURSTMESH_HOST"
_MADV_POPULATE_WRITE = 23
F_OFD_GETLK, F_OFD_SETLK = 36, 37  # From Linux's fcntl.h. Some Python builds lack them.
_FLOCK = struct.Struct("hhqqi4x")


LockKind: TypeAlias = Literal["shared", "exclusive"]


def get_segment_name(location: str) -> str:
    """Return the part of `location` that is equal in all processes."""
    return location.rpartition(" ")[2]


def get_descriptor(location: str) -> int:
    return int(location.split()[1])


@dataclass(frozen=True, eq=False)
class Segment:
    location: str
    """Where others can open it while this process has it open. Empty if they cannot."""
    memory: memoryview

    @cached_property
    def name(self) -> str:
        return get_segment_name(self.location)


class SharedFile(Protocol):
    """One process's access. Its locks end with the process."""

    def get_size(self) -> int: ...

    def allocate_pages(self, byte_count: int) -> bool:
        """Count them against this process's cap while it has the file. Return False on failure."""

    def map_words(self, word_count: int) -> None:
        """Map the start of the file."""

    def copy_words(self) -> bytes:
        """Return the mapped words. One that changes meanwhile may have any value."""

    def compare_exchange(self, word_index: int, expected: int, desired: int) -> int:
        """Atomically replace a mapped word if it is `expected`, and return its previous value."""

    def read_bytes(self, offset: int, byte_count: int) -> Buffer: ...

    def write_parts(self, offset: int, parts: Sequence[Buffer]) -> None: ...

    def try_lock_range(self, offset: int, byte_count: int) -> bool: ...

    def unlock_range(self, offset: int, byte_count: int) -> None: ...


class SharedMemory(Protocol):
    @property
    def host(self) -> Host: ...

    @property
    def beacon(self) -> str: ...

    def can_reach(self, beacon: str) -> bool:
        """Return whether the live process with `beacon` is in this one's memory domain."""

    def create_segment(self, byte_count: int, prefix: str = "") -> Segment:
        """Return writable memory. A page is allocated when it is first written.

        `prefix` distinguishes its name from those of the weights.
        """

    def open_segment(self, location: str, byte_count: int) -> Segment | None:
        """Return None unless `location` names a segment of that size that this process can map."""

    def open_file(self, location: str) -> SharedFile | None:
        """Return None unless this process can write and lock the file at `location`."""

    def try_lock(self, segment: Segment, kind: LockKind) -> bool:
        """Return False if another process's lock conflicts. A lock ends with its process."""

    def release_lock(self, segment: Segment) -> None: ...

    def unmap_range(self, segment: Segment, start: int, stop: int) -> None:
        """Remove the range from this process's resident set. Its content stays."""

    def allocate_range(self, segment: Segment, start: int, stop: int) -> None:
        """Take the range's page faults now, if the kernel can. Its content stays."""

    def clear_segment(self, segment: Segment) -> None:
        """Free the pages of a segment that this process has created. Readers then find zeros."""


class LinuxSharedFile:
    """Implements SharedFile, and owns `descriptor`."""

    def __init__(self, descriptor: int, location: str = "") -> None:
        self.location = location
        self._descriptor = descriptor
        weakref.finalize(self, os.close, descriptor)

    @classmethod
    def create_empty(cls, prefix: str) -> "LinuxSharedFile":
        """Others can open it at `location` while the result exists."""
        name = f"{prefix}burstmesh-{secrets.token_hex(8)}"
        descriptor = create_anonymous_file(name)
        return cls(descriptor, f"{os.getpid()} {descriptor} {name}")

    def get_size(self) -> int:
        return os.fstat(self._descriptor).st_size

    def allocate_pages(self, byte_count: int) -> bool:
        try:
            os.posix_fallocate(self._descriptor, 0, byte_count)
            self._reservation = mmap.mmap(self._descriptor, byte_count)  # For RLIMIT_AS.
        except OSError:  # RLIMIT_FSIZE applies to anonymous files too.
            return False
        return True

    def map_words(self, word_count: int) -> None:
        self._words = memoryview(mmap.mmap(self._descriptor, 8 * word_count))

    def copy_words(self) -> bytes:
        return bytes(self._words)

    def compare_exchange(self, word_index: int, expected: int, desired: int) -> int:
        return kernels.compare_exchange(self._words, word_index, expected, desired)

    def read_bytes(self, offset: int, byte_count: int) -> Buffer:
        return os.pread(self._descriptor, byte_count, offset)

    def write_parts(self, offset: int, parts: Sequence[Buffer]) -> None:
        if (written := os.pwritev(self._descriptor, parts, offset)) < sum(map(len, parts)):
            raise OSError(
                f"a write to shared memory at offset {offset} ended after {written} bytes"
            )

    def try_lock_range(self, offset: int, byte_count: int) -> bool:
        try:
            lock_range(self._descriptor, F_OFD_SETLK, fcntl.F_WRLCK, offset, byte_count)
        except BlockingIOError:
            return False
        return True

    def unlock_range(self, offset: int, byte_count: int) -> None:
        lock_range(self._descriptor, F_OFD_SETLK, fcntl.F_UNLCK, offset, byte_count)


class LinuxSharedMemory:
    """Implements SharedMemory with anonymous files, which vanish with their last user."""

    def __init__(self) -> None:
        boot_id, namespace = "", 0
        with contextlib.suppress(OSError):  # Sandboxes may omit these files.
            boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip()
            namespace = os.stat("/proc/self/ns/pid").st_ino
        given_name = os.environ.get(HOST_VARIABLE)
        self.host = Host(given_name or socket.gethostname(), boot_id, bool(given_name))
        identity = f"{os.getuid()} {namespace} {self.host.name}".encode()
        self._prefix = f"burstmesh-{hashlib.sha256(identity).hexdigest()[:16]}-"
        self.beacon = self._prefix + secrets.token_hex(8)
        self._socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
        self._socket.bind(f"\0{self.beacon}")
        weakref.finalize(self, self._socket.close)
        self._has_address_limit = (
            resource.getrlimit(resource.RLIMIT_AS)[0] != resource.RLIM_INFINITY
        )
        """The limit that a worker sets later, beside RLIMIT_DATA, exempts read-only mappings."""

    def can_reach(self, beacon: str) -> bool:
        if len(beacon) != len(self.beacon) or not beacon.startswith(self._prefix):
            return False
        with socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM) as probe:
            return probe.connect_ex(f"\0{beacon}") == 0

    def create_segment(self, byte_count: int, prefix: str = "") -> Segment:
        if 0 <= resource.getrlimit(resource.RLIMIT_FSIZE)[0] < byte_count:
            # That limit applies to anonymous files too. Readers then get copies over their links.
            return Segment("", memoryview(mmap.mmap(-1, byte_count)))
        name = f"{prefix}burstmesh-{secrets.token_hex(8)}"
        descriptor, mapping = create_shared_file(name, byte_count)
        location = f"{os.getpid()} {descriptor} {name}"
        return Segment(location, memoryview(mapping))

    def open_segment(self, location: str, byte_count: int) -> Segment | None:
        if self._has_address_limit:
            return None  # The cap would count this mapping in addition to the process's own.
        try:
            with _open_location(location) as descriptor:
                memory = mmap.mmap(descriptor, byte_count, prot=mmap.PROT_READ)
                descriptor = os.dup(descriptor)
        except (OSError, ValueError):
            return None
        weakref.finalize(memory, os.close, descriptor)
        own_location = f"{os.getpid()} {descriptor} {get_segment_name(location)}"
        return Segment(own_location, memoryview(memory))

    def open_file(self, location: str) -> SharedFile | None:
        try:
            with _open_location(location, os.O_RDWR) as descriptor:
                lock_range(descriptor, F_OFD_GETLK, fcntl.F_WRLCK, 0, 1)  # A sandbox may lack it.
                return LinuxSharedFile(os.dup(descriptor))
        except (OSError, ValueError):
            return None

    def try_lock(self, segment: Segment, kind: LockKind) -> bool:
        return _apply_lock(segment, fcntl.LOCK_SH if kind == "shared" else fcntl.LOCK_EX)

    def release_lock(self, segment: Segment) -> None:
        _apply_lock(segment, fcntl.LOCK_UN)

    def unmap_range(self, segment: Segment, start: int, stop: int) -> None:
        _advise_kernel(segment, mmap.MADV_DONTNEED, start, stop)

    def allocate_range(self, segment: Segment, start: int, stop: int) -> None:
        with contextlib.suppress(OSError):  # It needs Linux 5.14.
            _advise_kernel(segment, _MADV_POPULATE_WRITE, start, stop)

    def clear_segment(self, segment: Segment) -> None:
        if isinstance(memory := segment.memory.obj, mmap.mmap):
            with contextlib.suppress(OSError):  # Sandboxes may lack MADV_REMOVE.
                memory.madvise(mmap.MADV_REMOVE)


def measure_allocated_bytes(location: str) -> int:
    """Return 0 if no segment is at `location`."""
    with contextlib.suppress(OSError, ValueError), _open_location(location) as descriptor:
        return 512 * os.fstat(descriptor).st_blocks
    return 0


def lock_range(
    descriptor: int, command: int, lock_type: int, offset: int, length: int
) -> tuple[int, ...]:
    """A `length` of 0 extends to the end of the file's offsets."""
    request = _FLOCK.pack(lock_type, os.SEEK_SET, offset, length, 0)
    return _FLOCK.unpack(fcntl.fcntl(descriptor, command, request))


def _advise_kernel(segment: Segment, advice: int, start: int, stop: int) -> None:
    if isinstance(memory := segment.memory.obj, mmap.mmap):
        start -= start % mmap.PAGESIZE
        memory.madvise(advice, start, stop - start)


def _apply_lock(segment: Segment, operation: int) -> bool:
    """On a file system without locks, only the hash after each use protects the readers."""
    try:
        if segment.location:
            fcntl.flock(get_descriptor(segment.location), operation | fcntl.LOCK_NB)
    except OSError as error:
        return not isinstance(error, BlockingIOError)
    return True


@contextlib.contextmanager
def _open_location(location: str, mode: int = os.O_RDONLY) -> Iterator[int]:
    pid, owner_descriptor, name = location.split()
    path = f"/proc/{int(pid)}/fd/{int(owner_descriptor)}"
    descriptor = os.open(path, mode | os.O_NONBLOCK)
    try:
        if not _is_segment_link(os.readlink(f"/proc/self/fd/{descriptor}"), name):
            raise FileNotFoundError(path)  # The process id has been reused.
        yield descriptor
    finally:
        os.close(descriptor)


def _is_segment_link(link: str, name: str) -> bool:
    """A segment is an anonymous file, or an unlinked spill file."""
    return Path(link).name.startswith((f"memfd:{name}", f".{name}"))
