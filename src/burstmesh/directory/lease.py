"""Excludes other hosts from a directory, also on a mount that keeps `flock` local to each host.

A process creates an empty file and renews its modification time. A starting one watches the
others' files: it refuses if one changes, and otherwise removes them. A holder that finds its file
removed, as after a long pause, stops. No two hosts' clocks are compared.

Other hosts cannot see a holder that fails to create or renew its file. It writes nothing meanwhile,
but may remove files, which frees a full disk.
"""

import contextlib
import errno
import logging
import math
import os
import signal
import threading
import time
import uuid
from collections.abc import Iterator
from pathlib import Path

from burstmesh.directory.queued_writes import DISK_FULL_ERRNOS, is_data_on_same_device
from burstmesh.errors import InputError
from burstmesh.storage.files import FILE_MODE

PREFIX = "lease-"
RENEWAL_INTERVAL_S = 1.0
VALIDITY_S = 3.0
"""A holder writes without looking at its file for this long after a renewal."""
EXPIRY_S = 7.0

logger = logging.getLogger(__name__)

_held_leases: dict[Path, "Lease"] = {}


class Lease:
    """Its caller holds the `flock` of `directory`."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._path = directory / f"{_get_local_prefix(directory)}{uuid.uuid4().hex}"
        self._lock = threading.Lock()
        self._renewed_at = -math.inf
        self._renewal_error: OSError | None = None
        self._has_file = self._is_acquired = self._is_lost = False

    def acquire(self) -> None:
        """Raise InputError if a process on another host is using the directory."""
        self.renew()  # First, so that of two starting processes at least one sees the other.
        for path in self._directory.glob(f"{_get_local_prefix(self._directory)}*"):
            if path != self._path:  # Its process no longer has the `flock`.
                _remove_file(path)
        if times := _read_foreign_times(self._directory):
            logger.info("waiting to see whether another host still uses %s", self._directory)
            self._watch_others(times)
        self._is_acquired = True
        self.check()

    def check(self, is_write: bool = False) -> None:
        """Raise InputError if another host has taken over.

        With `is_write`, also raise the OSError that has let the lease expire.
        """
        if is_expired := _get_time() - self._renewed_at >= VALIDITY_S:
            self.renew()
        if self._is_lost:
            raise InputError(f"a process on another host has taken over {self._directory}")
        if is_write and is_expired and (error := self._renewal_error):
            error_number = error.errno
            if error_number in DISK_FULL_ERRNOS and not is_data_on_same_device(self._directory):
                error_number = errno.EIO  # Deleting checkpoints would free no space for the lease.
            raise OSError(error_number, f"{error.strerror}, for the lease {self._path}")

    def renew(self) -> bool:
        """Return whether the lease is still held. A full or read-only disk only delays it."""
        with self._lock:
            started_at = _get_time()
            try:
                self._renew_file()
            except OSError as error:  # The next `check` tries again.
                self._renewal_error = error
            else:
                self._renewal_error, self._renewed_at = None, started_at
        return not self._is_lost

    def release(self) -> None:
        _remove_file(self._path)

    def _renew_file(self) -> None:
        if self._has_file:
            try:
                os.utime(self._path)
            except FileNotFoundError:
                # Sooner than that, it was deleted by hand or by a host that is still waiting.
                self._is_lost |= _get_time() - self._renewed_at >= EXPIRY_S
                self._has_file = False
        if not (self._has_file or self._is_lost):
            try:
                self._path.touch(FILE_MODE)
            finally:
                self._is_lost = self._is_acquired and bool(_read_foreign_times(self._directory))
            self._has_file = True

    def _watch_others(self, times: dict[Path, int]) -> None:
        deadline = _get_time() + EXPIRY_S
        while _get_time() < deadline:
            time.sleep(RENEWAL_INTERVAL_S)
            self.renew()
            if not (latest_times := _read_foreign_times(self._directory)):
                return
            if latest_times.items() - times.items():
                raise InputError(f"{self._directory} is in use by a process on another host")
        for path in times:
            _remove_file(path)
        deadline = _get_time() + VALIDITY_S  # Its holder may have renewed it at the last moment.
        while _get_time() < deadline:
            time.sleep(RENEWAL_INTERVAL_S)
            self.renew()


@contextlib.contextmanager
def hold_lease(directory: Path) -> Iterator[None]:
    """If the lease is lost, this process gets SIGTERM, and leaving the block raises InputError."""
    lease, is_stopped = Lease(directory), threading.Event()

    def renew_periodically() -> None:
        while not is_stopped.wait(RENEWAL_INTERVAL_S):
            if not lease.renew():
                logger.error("stopping, since %s is no longer leased to this process", directory)
                os.kill(os.getpid(), signal.SIGTERM)
                return

    with contextlib.ExitStack() as cleanups:
        cleanups.callback(lease.release)
        try:
            lease.acquire()
        except OSError as error:
            raise InputError(f"cannot lease {directory}: {error}") from None
        _held_leases[directory] = lease
        cleanups.callback(_held_leases.pop, directory, None)
        thread = threading.Thread(target=renew_periodically, name="lease", daemon=True)
        thread.start()
        cleanups.callback(thread.join, RENEWAL_INTERVAL_S)
        cleanups.callback(is_stopped.set)
        yield
        lease.check()


def check_lease(directory: Path, is_write: bool) -> None:
    """Call `Lease.check`, if this process has acquired the lease of `directory`."""
    if lease := _held_leases.get(directory):
        lease.check(is_write)


def is_leased_elsewhere(directory: Path) -> bool:
    """Return whether another host is renewing a lease. It waits only if such a file exists."""
    with contextlib.suppress(OSError):
        times, deadline = _read_foreign_times(directory), _get_time() + VALIDITY_S
        while times and _get_time() < deadline:
            time.sleep(RENEWAL_INTERVAL_S / 4)
            if _read_foreign_times(directory).items() - times.items():
                return True
    return False


def _read_foreign_times(directory: Path) -> dict[Path, int]:
    times, local_prefix = {}, _get_local_prefix(directory)
    for path in directory.glob(f"{PREFIX}*"):
        if not path.name.startswith(local_prefix):
            # NFS asks its server at an `open`, and answers a plain `stat` from its cache.
            with contextlib.suppress(FileNotFoundError), path.open("rb") as file:
                times[path] = os.fstat(file.fileno()).st_mtime_ns
    return times


def _get_local_prefix(directory: Path) -> str:
    """Name this kernel and file system. Their processes see each other's `flock`."""
    boot_id = Path("/proc/sys/kernel/random/boot_id").read_text().strip().replace("-", "")
    return f"{PREFIX}{boot_id}.{directory.stat().st_dev}-"


def _get_time() -> float:
    return time.clock_gettime(time.CLOCK_BOOTTIME)  # It goes on while the machine is suspended.


def _remove_file(path: Path) -> None:
    with contextlib.suppress(OSError):
        path.unlink()
