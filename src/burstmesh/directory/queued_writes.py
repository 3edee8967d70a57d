"""Makes the write of a file beside data/ a job that a running peer's DiskQueue repeats."""

import errno
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from burstmesh.errors import InputError
from burstmesh.storage.files import DiskFullError, WriteError
from burstmesh.storage.reader import DATA_DIRECTORY_NAME

DISK_FULL_ERRNOS = (errno.ENOSPC, errno.EDQUOT)


@contextmanager
def convert_write_errors(peer_directory: Path) -> Iterator[None]:
    """Raise WriteError for the InputError of a function of `durable_files`.

    DiskFullError makes the peer delete files in data/, which helps only on the same file system.
    """
    try:
        yield
    except InputError as error:
        is_full = getattr(error.__cause__, "errno", None) in DISK_FULL_ERRNOS
        if is_full and is_data_on_same_device(peer_directory):
            raise DiskFullError(f"cannot write {error}") from error
        raise WriteError(f"cannot write {error}") from error


def is_data_on_same_device(peer_directory: Path) -> bool:
    with suppress(OSError):
        return (peer_directory / DATA_DIRECTORY_NAME).stat().st_dev == peer_directory.stat().st_dev
    return False
