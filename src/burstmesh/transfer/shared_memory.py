"""Memory that one process writes and others in its memory domain map read-only.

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
import weakref
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path
from typing import Literal, Protocol, TypeAlias

from burstmesh.memory import allocate_buffer, create_shared_file
from burstmesh.runtime import Buffer
from burstmesh.transfer.messages import Host

HOST_VARIABLE = "BURSTMESH_HOST"
_MADV_POPULATE_WRITE = 23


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

    def read_segment(self, location: str, start: int, sizes: Sequence[int]) -> list[Buffer] | None:
        """Return copies of consecutive ranges, or None if this process cannot read them."""

    def try_lock(self, segment: Segment, kind: LockKind) -> bool:
        """Return False if another process's lock conflicts. A lock ends with its process."""

    def release_lock(self, segment: Segment) -> None: ...

    def unmap_range(self, segment: Segment, start: int, stop: int) -> None:
        """Remove the range from this process's resident set. Its content stays."""

    def allocate_range(self, segment: Segment, start: int, stop: int) -> None:
        """Take the range's page faults now, if the kernel can. Its content stays."""

    def clear_segment(self, segment: Segment) -> None:
        """Free the pages of a segment that this process has created. Readers then find zeros."""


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

    def read_segment(self, location: str, start: int, sizes: Sequence[int]) -> list[Buffer] | None:
        """A mapping of every sender's segment would count against the reader's cap."""
        buffers = [allocate_buffer(size).data for size in sizes]
        try:
            with _open_location(location) as descriptor:
                os.lseek(descriptor, start, os.SEEK_SET)
                byte_count = os.readv(descriptor, buffers)
        except (OSError, ValueError):
            return None
        return list(buffers) if byte_count == sum(sizes) else None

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
def _open_location(location: str) -> Iterator[int]:
    pid, owner_descriptor, name = location.split()
    path = f"/proc/{int(pid)}/fd/{int(owner_descriptor)}"
    descriptor = os.open(path, os.O_RDONLY | os.O_NONBLOCK)
    try:
        if not _is_segment_link(os.readlink(f"/proc/self/fd/{descriptor}"), name):
            raise FileNotFoundError(path)  # The process id has been reused.
        yield descriptor
    finally:
        os.close(descriptor)


def _is_segment_link(link: str, name: str) -> bool:
    """A segment is an anonymous file, or an unlinked spill file."""
    return Path(link).name.startswith((f"memfd:{name}", f".{name}"))
