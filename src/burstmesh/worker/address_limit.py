"""Holds all writable mappings of a worker, shared ones included, to its memory cap.

RLIMIT_AS counts libraries and other read-only files, which the memory plan omits because the kernel
can reclaim their pages. So where it is the cap, its soft limit is kept at the cap plus the size of
those. Python's audit events announce their mappings.

This module imports only the standard library, so that the limit can be adjusted before any other.
"""

import mmap
import os
import resource
import sys
import threading
from typing import Any

RLIMIT_VARIABLE = "BURSTMESH_RLIMIT"
"""The name of the rlimit that enforces BURSTMESH_MEMORY_CAP, if any does."""
LACKS_CGROUP_VARIABLE = "BURSTMESH_LACKS_CGROUP"
"""Set if no cgroup enforces that cap as well. An rlimit misses child processes and tmpfs files."""
CGROUP_REQUIREMENT = (
    "a custom model's workers need a cgroup, since an rlimit does not count all of their memory: "
    'use enforcement = "auto" in a delegated cgroup, or run each `burstmesh worker --workers 1` '
    "in a job or container whose memory limit equals --worker-memory"
)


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
                own_limit = self._cap_bytes + _measure_read_only_file_bytes() + announced_bytes
                limit = own_limit if limit == resource.RLIM_INFINITY else min(limit, own_limit)
            resource.setrlimit(resource.RLIMIT_AS, (limit, self._hard_limit))


def _measure_read_only_file_bytes() -> int:
    byte_count = 0
    with open("/proc/self/maps", "rb") as lines:
        for line in lines:
            addresses, permissions, _, _, inode = line.split(maxsplit=5)[:5]
            if b"w" not in permissions and inode != b"0":
                start, stop = addresses.split(b"-")
                byte_count += int(stop, 16) - int(start, 16)
    return byte_count
