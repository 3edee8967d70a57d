"""Files that several `prepare` commands may write at once, on file systems without locks."""

import ctypes
import errno
import filecmp
import os
import re
import uuid
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from burstmesh.data.files import report_errors
from burstmesh.durable_files import remove_file, sync_path
from burstmesh.errors import InputError

_TEMPORARY_NAME = re.compile(r"\.+(.+?)(?:\.[0-9a-f]{32})+")
_NO_HARD_LINK_ERRORS = (errno.EPERM, errno.ENOSYS, errno.EOPNOTSUPP)
_AT_FDCWD = -100
_RENAME_NOREPLACE = 1


def get_staging_path(path: Path) -> Path:
    """Return a hidden path beside `path` that no other process uses."""
    return path.with_name(f".{path.name}.{uuid.uuid4().hex}")


def link_if_absent(staging_path: Path, path: Path) -> bool:
    """Give the staged file the name `path`, atomically. Return False if that name exists."""
    with report_errors(str(path), "link or rename"):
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
    """The rename is atomic on file systems that have RENAME_NOREPLACE, such as vfat and CIFS.

    Elsewhere, of two commands that have staged a file, at least one finds that of the other, under
    its staged name or else as `path`.
    """
    renameat2 = getattr(ctypes.CDLL(None), "renameat2", None)
    source, target = os.fsencode(staging_path), os.fsencode(path)
    if renameat2 and not renameat2(_AT_FDCWD, source, _AT_FDCWD, target, _RENAME_NOREPLACE):
        return True
    conflicting_paths = []
    for name in os.listdir(path.parent):
        if re.fullmatch(rf"\.{re.escape(path.name)}\.[0-9a-f]{{32}}", name):
            with suppress(FileNotFoundError):
                if not filecmp.cmp(other := path.with_name(name), staging_path, shallow=False):
                    conflicting_paths.append(other)
    if path.exists():
        return False
    if conflicting_paths:
        raise InputError(
            f"another prepare command has staged other content for {path}; give all inputs to one "
            f"command, or, if none is running, delete {conflicting_paths[0]}"
        )
    staging_path.replace(path)  # It also reports any other error of the call above.
    return True


def remove_staged_files(directory: Path, names: Collection[str]) -> None:
    """Remove the temporary files for `names`, including those of commands that still run."""
    for path in directory.glob(".*.*"):
        if (match := _TEMPORARY_NAME.fullmatch(path.name)) and match[1] in names:
            remove_file(path)
