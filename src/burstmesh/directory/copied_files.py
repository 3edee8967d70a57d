"""A directory that was copied or restored is in the page cache only, until something syncs it.

A power loss before that leaves its files empty or filled with zeros. So a start syncs all of them
before it votes. The recovery of the store does the same for data/.
"""

import errno
import os
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from burstmesh.config.members import FOUNDERS_FILE_NAME, JOIN_FILE_NAME, MEMBERS_FILE_NAME
from burstmesh.data.parallel import map_in_threads
from burstmesh.directory.migration import ANCESTORS_FILE_NAME
from burstmesh.directory.upgrades import UPGRADE_FILE_NAME
from burstmesh.durable_files import sync_path
from burstmesh.errors import InputError
from burstmesh.net.identity import CERTIFICATE_FILE_NAME, KEY_FILE_NAME
from burstmesh.storage.files import PAGE_BYTES, DiskDirectory, WriteError, rewrite_file
from burstmesh.storage.reader import DATA_DIRECTORY_NAME

_SYNC_THREAD_COUNT = 8
"""Concurrent calls of fsync share a commit of the file system's journal."""
_IGNORED_ERRNOS = (errno.ENOENT, errno.EACCES, errno.EINVAL, errno.EROFS)
"""The file is gone, this user cannot read it, or its file system has no fsync."""
_COPY_REMEDY = "copy it from another member"
_REMEDIES = {
    "run.toml": _COPY_REMEDY,
    MEMBERS_FILE_NAME: _COPY_REMEDY,
    FOUNDERS_FILE_NAME: _COPY_REMEDY,
    ANCESTORS_FILE_NAME: _COPY_REMEDY,
    "manifest.bin": f"{_COPY_REMEDY}, or delete it to have the corpus hashed again",
    "peer.toml": "write this lab's `name`, `listen` and other settings into it",
    CERTIFICATE_FILE_NAME: f"copy this lab's certificate into it from {MEMBERS_FILE_NAME}",
    KEY_FILE_NAME: "make a new key with `burstmesh keygen`, and use `burstmesh members replace`",
    JOIN_FILE_NAME: "delete it, and repeat `burstmesh join`",
    UPGRADE_FILE_NAME: "delete it, and start the members' version",
}
"""For the files that a peer can neither fetch nor derive."""


def check_empty_files(directory: Path) -> None:
    """Raise InputError with a line for each file that has lost its content and is needed."""
    lines = [
        f"{path} is empty, as after a power loss during a copy; restore it again, or {remedy}"
        for name, remedy in _REMEDIES.items()
        if os.path.isfile(path := directory / name) and _is_empty(path)
    ]
    if lines:
        raise InputError("\n".join(lines))


def sync_copied_files(directory: Path, failed_paths: set[Path]) -> None:
    """Sync all beneath `directory` except data/, and the names that lead to either.

    Repeat the call after WriteError with the same `failed_paths`, which are then written again.
    """

    def sync_file(path: Path) -> InputError | None:
        if path in failed_paths and path.is_file():
            rewrite_file(DiskDirectory(path.parent), path.name)
        try:
            sync_path(path)
        except InputError as error:
            if getattr(error.__cause__, "errno", None) not in _IGNORED_ERRNOS:
                failed_paths.add(path)
                return error
        return None

    paths = {directory.resolve(), (directory / DATA_DIRECTORY_NAME).resolve()}
    paths.update(_list_tree(directory.resolve(), DATA_DIRECTORY_NAME))
    paths.update([parent for path in paths for parent in path.parents])
    for error in filter(None, list(map_in_threads(sync_file, sorted(paths), _SYNC_THREAD_COUNT))):
        raise WriteError(f"cannot write {error}") from error


def _list_tree(directory: Path, skipped_name: str = "") -> Iterator[Path]:
    """Yield files and directories. A linked directory, such as a corpus, is not entered."""
    try:
        with os.scandir(directory) as entries:
            for entry in entries:
                if entry.is_file():
                    yield Path(entry.path).resolve()
                elif entry.is_dir(follow_symlinks=False) and entry.name != skipped_name:
                    yield from (Path(entry.path), *_list_tree(Path(entry.path)))
    except OSError as error:
        if error.errno not in _IGNORED_ERRNOS:
            raise InputError(f"cannot list {directory}: {error.strerror}") from error


def _is_empty(path: Path) -> bool:
    with suppress(OSError), path.open("rb") as stream:  # The file's reader reports an error.
        return not any(stream.read(PAGE_BYTES))
    return False
