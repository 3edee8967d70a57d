"""Files that several `prepare` commands may write at once, on file systems without locks."""

import ctypes
import errno
import os
import re
import uuid
from collections.abc import Collection
from pathlib import Path

from burstmesh.data.files import report_errors
from burstmesh.durable_files import remove_file, sync_path

_TEMPORARY_NAME = re.compile(r"\.+(.+?)(?:\.[0-9a-f]{32})+")
_NO_HARD_LINK_ERRORS = (errno.EPERM, errno.ENOSYS, errno.EOPNOTSUPP)
_AT_FDCWD = -100
_RENAME_NOREPLACE = 1


def get_staging_path(path: Path) -> Path:
    """Return a hidden path beside `path` that no other process uses."""
    return path.with_name(f".{path.name}.{uuid.uuid4().hex}")


def link_if_absent(staging_path: Path, path: Path) -> bool:
    """Give the staged file the name `path`, atomically. Return False if that name exists."""
    with report_errors(str(path)):
        try:
            os.link(staging_path, path)
        except FileExistsError:
            return False
        except OSError as error:
            if error.errno not in _NO_HARD_LINK_ERRORS:
                raise
            if not _rename_if_absent(staging_path, path):
                return False
    sync_path(path.parent)
    return True


def _rename_if_absent(staging_path: Path, path: Path) -> bool:
    """The rename is atomic on file systems that have RENAME_NOREPLACE, such as vfat and CIFS."""
    renameat2 = getattr(ctypes.CDLL(None), "renameat2", None)
    source, target = os.fsencode(staging_path), os.fsencode(path)
    if renameat2 and not renameat2(_AT_FDCWD, source, _AT_FDCWD, target, _RENAME_NOREPLACE):
        return True
    if path.exists():
        return False
    staging_path.replace(path)  # It also reports any other error of the call above.
    return True


def remove_staged_files(directory: Path, names: Collection[str]) -> None:
    """Remove the temporary files for `names`, including those of commands that still run."""
    for path in directory.glob(".*.*"):
        if (match := _TEMPORARY_NAME.fullmatch(path.name)) and match[1] in names:
            remove_file(path)
