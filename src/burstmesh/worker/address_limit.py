"""Holds all writable mappings of a worker, shared ones included, to its memory cap.

RLIMIT_AS counts libraries and other read-only files, which the memory plan omits because the kernel
can reclaim their pages. So where it is the cap, its soft limit is kept at the cap plus the size of
those. Python's audit events announce their mappings.

RLIMIT_DATA omits them, but also shared mappings. RLIMIT_AS cannot add those, since it would refuse
the read-only mappings of native code, which nothing announces. So they are measured instead,
like the memory that lies outside the address space.

This module imports only the standard library, so that the limit can be adjusted before any other.
"""

import errno
import mmap
import os
import resource
import sys
import threading
import time
from typing import Any, NamedTuple

from burstmesh.worker.held_memory import HeldMemory, kill_descendants

RLIMIT_VARIABLE = "BURSTMESH_RLIMIT"
"""The name of the rlimit that enforces BURSTMESH_MEMORY_CAP, if any does."""
_POLL_INTERVAL_S = 0.1


class AddressLimit:
    """Takes effect when it is created, and lasts as long as the process."""

    def __init__(self) -> None:
        self._cap_bytes = int(os.environ["BURSTMESH_MEMORY_CAP"])
        _, self._hard_limit = resource.getrlimit(resource.RLIMIT_AS)
        self._loading_thread_ids: set[int] = set()
        self._lock = threading.RLock()
        self._update_limit()
        sys.addaudithook(self._handle_audit_event)

    def _handle_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "ctypes.dlopen" or (event == "import" and arguments[1]):
            # The size of a library's dependencies is unknown until the thread's next event.
            self._loading_thread_ids.add(threading.get_ident())
            self._update_limit()
        elif event == "mmap.__new__":
            descriptor, byte_count, access, _ = arguments
            self._loading_thread_ids.discard(threading.get_ident())
            is_exempt = descriptor != -1 and access == mmap.ACCESS_READ
            self._update_limit((byte_count or os.fstat(descriptor).st_size) if is_exempt else 0)
        elif threading.get_ident() in self._loading_thread_ids and event != "resource.setrlimit":
            self._loading_thread_ids.remove(threading.get_ident())
            self._update_limit()

    def _update_limit(self, announced_bytes: int = 0) -> None:
        with self._lock:
            limit = self._hard_limit
            if not self._loading_thread_ids:
                own_limit = (
                    self._cap_bytes + _measure_mappings().read_only_file_bytes + announced_bytes
                )
                limit = own_limit if limit == resource.RLIM_INFINITY else min(limit, own_limit)
            resource.setrlimit(resource.RLIMIT_AS, (limit, self._hard_limit))


class SharedMappingLimit:
    """Complements either rlimit from its creation on, for as long as the process lasts.

    Python's `mmap` fails if it would exceed the cap. Any other excess ends the process and its
    descendants.
    """

    def __init__(self) -> None:
        self._cap_bytes = int(os.environ["BURSTMESH_MEMORY_CAP"])
        self._held_memory = HeldMemory()
        sys.addaudithook(self._handle_audit_event)
        threading.Thread(target=self._poll_mappings, name="mapping-limit", daemon=True).start()

    def _handle_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "mmap.__new__" and arguments[2] != mmap.ACCESS_READ:
            descriptor, byte_count, _, offset = arguments
            if descriptor != -1 and not byte_count:
                byte_count = os.fstat(descriptor).st_size - offset
            if _measure_mappings().writable_bytes + byte_count > self._cap_bytes:
                raise OSError(errno.ENOMEM, os.strerror(errno.ENOMEM))

    def _poll_mappings(self) -> None:
        checked_page_count = b""
        while True:
            time.sleep(_POLL_INTERVAL_S)
            try:
                with open("/proc/self/statm", "rb") as file:
                    page_count = file.read().split()[0]
                if page_count != checked_page_count:
                    self._check_mappings()
                checked_page_count = page_count
                self._check_held_memory()
            except (MemoryError, OSError):
                continue  # The process may be at RLIMIT_DATA or RLIMIT_NOFILE only briefly.

    def _check_mappings(self) -> None:
        # A mapping that moves while the list is read may appear twice, so an excess is reread.
        if all(_measure_mappings().writable_bytes > self._cap_bytes for _ in range(2)):
            self._exit_process("writable mappings")

    def _check_held_memory(self) -> None:
        if all(self._held_memory.measure_bytes() > self._cap_bytes for _ in range(2)):
            self._exit_process("processes, tmpfs files and socket buffers")

    def _exit_process(self, subject: str) -> None:
        try:
            message = f"MemoryError: {subject} exceed the cap of {self._cap_bytes} bytes\n"
            os.write(2, message.encode())
            kill_descendants()
        finally:
            os._exit(1)


class _MappingSizes(NamedTuple):
    writable_bytes: int
    read_only_file_bytes: int


def _measure_mappings() -> _MappingSizes:
    writable_bytes = read_only_file_bytes = 0
    with open("/proc/self/maps", "rb") as lines:
        for line in lines:
            addresses, permissions, _, _, inode = line.split(maxsplit=5)[:5]
            start, stop = addresses.split(b"-")
            if b"w" in permissions:
                writable_bytes += int(stop, 16) - int(start, 16)
            elif inode != b"0":
                read_only_file_bytes += int(stop, 16) - int(start, 16)
    return _MappingSizes(writable_bytes, read_only_file_bytes)
