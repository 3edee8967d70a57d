"""Changes to local files that are atomic, and that survive a power loss once the call returns.

A name is durable only after an fsync of the directory that holds it. Failures raise InputError.
"""

import os
import uuid
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from functools import partial
from pathlib import Path
from typing import IO

from burstmesh.errors import InputError


@contextmanager
def write_atomically(path: Path, mode: int = 0o666) -> Iterator[IO[bytes]]:
    """Yield a stream whose content replaces `path` once it is complete. The umask masks `mode`."""
    temporary_path = path.with_name(f".{path.name}.{uuid.uuid4().hex}")
    create_directories(path.parent)
    with _report_os_errors(path, "write"):
        try:
            with open(temporary_path, "wb", opener=partial(os.open, mode=mode)) as stream:
                yield stream
                stream.flush()
                with _report_os_errors(path, "fsync"):
                    os.fsync(stream.fileno())
            with _report_os_errors(path, "rename"):
                temporary_path.replace(path)
        finally:
            temporary_path.unlink(missing_ok=True)
    sync_path(path.parent)


def replace_file(path: Path, content: bytes, mode: int = 0o666) -> None:
    with write_atomically(path, mode) as stream:
        stream.write(content)


def replace_shared_file(path: Path, content: bytes) -> None:
    """Make `path` readable for every user who can enter its directory, whatever the umask.

    Commands write their decisions with this, since the peer may run as another user.
    """
    with write_atomically(path) as stream:
        add_read_permissions(stream.fileno())
        stream.write(content)


def add_read_permissions(file: Path | int) -> None:
    with suppress(OSError):  # Some file systems store no modes.
        os.chmod(file, os.stat(file).st_mode & 0o777 | 0o444)


def remove_file(path: Path) -> None:
    """Remove `path` if it exists."""
    with _report_os_errors(path, "unlink"):
        path.unlink(missing_ok=True)
    sync_path(path.parent)


def create_directories(path: Path, mode: int = 0o777) -> None:
    """Create `path` with `mode` if it is missing, and its missing parents with the default mode."""
    with _report_os_errors(path, "mkdir"):
        if path.is_dir():
            return
        create_directories(path.parent)
        path.mkdir(mode, exist_ok=True)
    sync_path(path.parent)


def sync_path(path: Path) -> None:
    """Fsync a file's content, or a directory's entries."""
    with _report_os_errors(path, "fsync"):
        descriptor = os.open(path, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        finally:
            os.close(descriptor)


def copy_directory_permissions(descriptor: int, directory_status: os.stat_result) -> None:
    """Let every writer of the directory open the file, whichever user has created it."""
    with suppress(OSError):  # Only the file's owner and root may.
        os.fchmod(descriptor, directory_status.st_mode & 0o066 | 0o600)
        os.fchown(descriptor, -1, directory_status.st_gid)
    with suppress(OSError):  # Only root may.
        os.fchown(descriptor, directory_status.st_uid, -1)


@contextmanager
def _report_os_errors(path: Path, operation: str) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"{path}: {error.strerror or error} (in {operation})") from error
