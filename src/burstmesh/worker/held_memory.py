"""Measures a worker's memory including what no rlimit covers: children, tmpfs files and sockets.

A sandbox may omit parts of /proc, which then count as 0.
"""

import contextlib
import ctypes
import os
import signal
import socket
import stat
import sys
from typing import Any

_SO_MEMINFO = 55
"""From Linux's asm-generic/socket.h. The indices below are from sock_diag.h."""
_RMEM_ALLOC, _WMEM_ALLOC, _WMEM_QUEUED, _MEMINFO_COUNT = 0, 2, 5, 9
_libc = ctypes.CDLL(None)


class HeldMemory:
    """Notes the tmpfs files that Python creates from now on, since they outlast their closing."""

    def __init__(self) -> None:
        self._tmpfs_devices = _list_tmpfs_devices()
        self._created_paths: set[str] = set()
        self._absent_paths: set[str] = set()
        sys.addaudithook(self._handle_audit_event)

    def measure_bytes(self) -> int:
        """Return the resident bytes of this process and its descendants, without read-only ones."""
        own_pid = os.getpid()
        parent_pids = _list_descendants(own_pid)
        files, socket_bytes = self._stat_created_files(), {}
        for pid in (own_pid, *parent_pids):
            for name in _list_directory(f"/proc/{pid}/fd"):
                with contextlib.suppress(OSError):
                    status = os.stat(path := f"/proc/{pid}/fd/{name}")
                    if stat.S_ISSOCK(status.st_mode) and pid == own_pid:
                        socket_bytes[status.st_ino] = _measure_socket_bytes(int(name))
                    # The link has the descriptor's mode. A file counts only for its writers.
                    elif self._is_tmpfs_file(status) and os.lstat(path).st_mode & stat.S_IWUSR:
                        files.append(status)
        file_bytes = {(status.st_dev, status.st_ino): 512 * status.st_blocks for status in files}
        private_bytes = _measure_private_bytes(own_pid, parent_pids)
        return private_bytes + sum(file_bytes.values()) + sum(socket_bytes.values())

    def _handle_audit_event(self, event: str, arguments: tuple[Any, ...]) -> None:
        if event == "open" and arguments[2] & os.O_CREAT and not isinstance(arguments[0], int):
            with contextlib.suppress(OSError, ValueError):
                path = os.path.abspath(os.fsdecode(arguments[0]))
                is_on_tmpfs = os.stat(os.path.dirname(path)).st_dev in self._tmpfs_devices
                if is_on_tmpfs and not os.path.exists(path):
                    self._created_paths.add(path)
        elif event == "os.rename" and self._created_paths:
            source, target = (os.path.abspath(os.fsdecode(path)) for path in arguments[:2])
            if source in self._created_paths:
                self._created_paths.add(target)

    def _is_tmpfs_file(self, status: os.stat_result) -> bool:
        return stat.S_ISREG(status.st_mode) and status.st_dev in self._tmpfs_devices

    def _stat_created_files(self) -> list[os.stat_result]:
        """Forget a path only after two failures, since its audit event precedes its creation."""
        files, absent_paths = [], set()
        for path in self._created_paths.copy():
            try:
                files.append(os.stat(path))
            except OSError:
                absent_paths.add(path)
        self._created_paths -= absent_paths & self._absent_paths
        self._absent_paths = absent_paths - self._absent_paths
        return list(filter(self._is_tmpfs_file, files))


def kill_descendants() -> None:
    for pid in _list_descendants(os.getpid()):
        with contextlib.suppress(OSError):
            os.kill(pid, signal.SIGKILL)


def _list_tmpfs_devices() -> set[int]:
    devices = set()
    for line in _read_file("/proc/self/mountinfo").splitlines():
        if line.partition(b" - ")[2].startswith((b"tmpfs ", b"ramfs ")):
            devices.add(os.makedev(*map(int, line.split()[2].split(b":"))))
    descriptor = _libc.memfd_create(b"probe", 0)  # Anonymous files have a mount of their own.
    if descriptor >= 0:
        devices.add(os.fstat(descriptor).st_dev)
        os.close(descriptor)
    return devices


def _list_descendants(pid: int) -> dict[int, int]:
    """Return the process id of the parent of each descendant, by the descendant's."""
    parent_pids: dict[int, int] = {}
    for thread_id in _list_directory(f"/proc/{pid}/task"):
        for child_pid in map(int, _read_file(f"/proc/{pid}/task/{thread_id}/children").split()):
            parent_pids |= {child_pid: pid} | _list_descendants(child_pid)
    return parent_pids


def _measure_private_bytes(own_pid: int, parent_pids: dict[int, int]) -> int:
    """Pages that a fork shares count once."""
    if not parent_pids:  # This reads counters, where smaps_rollup walks the page tables.
        return _sum_fields(f"/proc/{own_pid}/status", (b"RssAnon:", b"VmSwap:"))
    pids = [own_pid, *(pid for pid in parent_pids if not _is_vfork_child(pid, parent_pids[pid]))]
    return sum(_sum_fields(f"/proc/{p}/smaps_rollup", (b"Pss_Anon:", b"SwapPss:")) for p in pids)


def _is_vfork_child(pid: int, parent_pid: int) -> bool:
    """Until its exec, such a child shows its parent's memory. A fork copies no file pages."""

    def identify_memory(pid: int) -> tuple[bytes, int]:
        return _read_file(f"/proc/{pid}/auxv"), _sum_fields(f"/proc/{pid}/status", (b"RssFile:",))

    return identify_memory(pid) == identify_memory(parent_pid)


def _measure_socket_bytes(descriptor: int) -> int:
    """A `socket` object would need a duplicate, and another thread may close `descriptor`."""
    values = (ctypes.c_uint32 * _MEMINFO_COUNT)()
    size = ctypes.c_uint32(ctypes.sizeof(values))
    _libc.getsockopt(descriptor, socket.SOL_SOCKET, _SO_MEMINFO, values, ctypes.byref(size))
    return int(values[_RMEM_ALLOC] + max(values[_WMEM_ALLOC], values[_WMEM_QUEUED]))


def _sum_fields(path: str, names: tuple[bytes, ...]) -> int:
    lines = _read_file(path).splitlines()
    return sum(1024 * int(line.split()[1]) for line in lines if line.startswith(names))


def _read_file(path: str) -> bytes:
    with contextlib.suppress(OSError), open(path, "rb") as file:
        return file.read()
    return b""


def _list_directory(path: str) -> list[str]:
    with contextlib.suppress(OSError):
        return os.listdir(path)
    return []
