"""A consistent, read-only view of a data directory that a running process may be changing.

The view holds every file open, so pruning removes nothing from it. Apart from the vote files
and the log's tail, which it copies, a writer only appends to a file or replaces it whole. Those are
read first, then the sizes of the log's copy and of the log are fixed, then the other files are
opened. That is the reverse of the writer's order, so whatever a vote or an entry promises is in the
view.
"""

import os
from collections.abc import Callable
from pathlib import Path
from typing import NoReturn

from burstmesh.errors import InputError, InvariantError
from burstmesh.net.sockets import raise_descriptor_limit
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.log import COPY_NAME
from burstmesh.storage.log import FILE_NAME as LOG_FILE_NAME
from burstmesh.storage.log_tail import TAIL_NAMES
from burstmesh.storage.reads import ReadError
from burstmesh.storage.snapshots import VERIFIED_PREFIX
from burstmesh.storage.votes import VOTE_FILE_NAMES

MAX_ATTEMPTS = 1000


class DirectoryView:
    """Implements the reading methods of Directory, for the files whose names `is_included`."""

    def __init__(self, path: Path, is_included: Callable[[str], bool] = lambda name: True) -> None:
        self.path = path
        self._files: dict[str, tuple[int | None, int]] = {}
        """The descriptor and the size of each file. One whose inode is unreadable has neither."""
        self._directory = DiskDirectory(path)
        self._is_included = is_included
        raise_descriptor_limit()
        for _ in range(MAX_ATTEMPTS):
            if self._open_files():
                return
        raise InputError(f"{path}: its files were removed faster than they could be opened")

    def __str__(self) -> str:
        return str(self.path)

    def __del__(self) -> None:
        self.close_files()

    def close_files(self, is_closed: Callable[[str], bool] = lambda name: True) -> None:
        """Remove files from the view, so that pruning frees their space."""
        for name in list(filter(is_closed, self._files)):
            if (descriptor := self._files.pop(name)[0]) is not None:
                os.close(descriptor)

    def list_files(self) -> list[str]:
        return [*self._copies, *self._files]

    def get_size(self, name: str) -> int:
        return self._files[name][1] if name in self._files else len(self._copies.get(name, b""))

    def read(self, name: str, offset: int, size: int) -> bytes:
        if name not in self._files:
            return self._copies.get(name, b"")[offset : offset + size]
        descriptor, file_size = self._files[name]
        if descriptor is None:
            raise ReadError(f"cannot open {self.path / name}")
        size = min(size, file_size - offset)
        return self._directory.read_descriptor(name, descriptor, offset, size)

    def _refuse_change(self, *_: object, **__: object) -> NoReturn:
        raise InvariantError(f"the view of {self.path} is read-only")

    write = truncate = sync = rename = remove = _refuse_change

    def _open_files(self) -> bool:
        """Return False if a file was removed or renamed meanwhile."""
        self.close_files()
        directory = self._directory
        self._copies = {name: self._copy_file(name) for name in (*VOTE_FILE_NAMES, *TAIL_NAMES)}
        earlier_names = directory.list_files()
        log_names = (COPY_NAME, LOG_FILE_NAME)
        if not all(self._open_file(name) for name in log_names if name in earlier_names):
            return False
        # A marker is created after its snapshot, which only a later listing is certain to have.
        later_names = (n for n in directory.list_files() if not n.startswith(VERIFIED_PREFIX))
        names = {*earlier_names, *later_names} - {*log_names, *self._copies}
        return all(
            self._open_file(name)
            for name in names
            if self._is_included(name) and not name.startswith((".", "partial-"))
        )

    def _copy_file(self, name: str) -> bytes:
        try:
            return self._directory.read(name, 0, self._directory.get_size(name))
        except ReadError:
            return b""

    def _open_file(self, name: str) -> bool:
        try:
            self._files[name] = self._directory.open_for_reading(name)
        except FileNotFoundError:
            return False
        except ReadError:
            if name.startswith(LOG_FILE_NAME):  # Without a size it would read as empty.
                raise
            self._files[name] = None, 0
        return True
