"""A peer's vote digest, on a file system that a reboot clears.

Beside it is the latest members.toml, which a restored backup lacks.
"""

import contextlib
import logging
import os
import shutil
from collections.abc import Callable
from pathlib import Path

from burstmesh.config.members import FOUNDERS_FILE_NAME, MEMBERS_FILE_NAME, load_membership_step
from burstmesh.data.files import report_errors
from burstmesh.directory.creation import CREATION_ID_FILE_NAME
from burstmesh.directory.volatile_files import find_digest_directory, get_vote_digest_path
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.net.identity import CERTIFICATE_FILE_NAME
from burstmesh.runtime import Buffer
from burstmesh.storage.files import FILE_MODE, DiskDirectory, WriteError
from burstmesh.storage.reader import DATA_DIRECTORY_NAME
from burstmesh.storage.votes import VOTE_DIGEST_FILE_NAME
from burstmesh.training.record import hash_bytes

OWNER_LINK_NAME = "peer-directory"
MEMBER_ID_LINK_NAME = "member-id"
ANCESTORS_FILE_NAME = "ancestors"
DATA_ID_FILE_NAME = "data-id"
"""In `data/` an empty file that never changes, and beside the digest its inode and ctime."""

logger = logging.getLogger(__name__)


def create_private_directory(path: Path) -> None:
    path.mkdir(mode=0o700, exist_ok=True)
    if path.lstat().st_uid != os.geteuid():
        raise PermissionError(f"{path} belongs to another user")


def create_digest_directory(path: Path, peer_directory: Path) -> Path:
    create_private_directory(path.parent)
    path.mkdir(exist_ok=True)
    with contextlib.suppress(FileExistsError):
        (path / OWNER_LINK_NAME).symlink_to(peer_directory)
    return path


class MemberDigests:
    """The digest directories of a peer directory, and of its copies on this machine."""

    def __init__(self, peer_directory: Path, run_key: bytes) -> None:
        """`run_key` tells apart the runs and forks of one member's key."""
        self._peer_directory = peer_directory.resolve()
        self._members_path = peer_directory / MEMBERS_FILE_NAME
        self._data_id_path = self._peer_directory / DATA_DIRECTORY_NAME / DATA_ID_FILE_NAME
        self._path = get_vote_digest_path(peer_directory)
        with report_errors(str(peer_directory)):
            self._key_id = _read_key_id(peer_directory)
        with report_errors(str(peer_directory / CREATION_ID_FILE_NAME)):
            self._creation_id = _read_creation_id(peer_directory)
        self._failed_copies: dict[str, Callable[[], None]] = {}
        self._member_id = f"{self._key_id}-{run_key.hex()}"

    def open_directory(self) -> DiskDirectory | None:
        """Return this copy's, or None if no private one can be had; every start then recovers."""
        try:
            return _VoteDigestDirectory(self._create_directory)
        except OSError as error:
            logger.warning("every restart of this peer needs recovery, since %s", error)
            if path := find_digest_directory(self._peer_directory):
                with report_errors(str(path)):  # It would match a backup from before this start.
                    (path / VOTE_DIGEST_FILE_NAME).unlink(missing_ok=True)
            return None

    def remove_replaced_digest(self) -> None:
        """Remove this path's digest if `data/` has been restored since then."""
        # `open_directory` refuses a parent of another user.
        if self._list_paths() and not self._has_saved_data_id():
            with report_errors(str(self._path)):
                (self._path / VOTE_DIGEST_FILE_NAME).unlink(missing_ok=True)

    def remove_other_digests(self) -> None:
        """Make the other copies recover at their next start, since this one is about to vote."""
        for path in set(self._list_paths()) - {self._path}:
            with report_errors(str(path)):
                (path / VOTE_DIGEST_FILE_NAME).unlink(missing_ok=True)

    def find_latest_members(self) -> Path:
        """Return the directory's members.toml, or a later one that the member has had here."""
        steps = {self._members_path: load_membership_step(self._members_path)}
        for path in filter(self._has_creation_id, self._list_paths()):
            with contextlib.suppress(InputError):
                steps[path / MEMBERS_FILE_NAME] = load_membership_step(path / MEMBERS_FILE_NAME)
        return max(steps, key=steps.__getitem__)

    def copy_latest_members(self) -> None:
        """Update the copies of members.toml. Like the digest, they may be missing."""

        def write_members() -> None:
            if load_membership_step(latest_path := self.find_latest_members()):
                content = latest_path.read_bytes()
                for path in filter(self._has_creation_id, self._list_paths()):
                    replace_file(path / MEMBERS_FILE_NAME, content)

        self.write_copy(MEMBERS_FILE_NAME, write_members)

    def write_copy(self, name: str, write: Callable[[], None]) -> None:
        """Call `write`, which copies the file `name`. If it fails, keep it for a repeat."""
        self._failed_copies.pop(name, None)
        try:
            write()
        except (InputError, OSError):
            self._failed_copies[name] = write

    def repeat_failed_copies(self) -> None:
        """No vote waits for the copies, so the peer calls this periodically."""
        for name, write in list(self._failed_copies.items()):
            self.write_copy(name, write)

    def _has_creation_id(self, path: Path) -> bool:
        """Return False if the members in `path` are of an earlier mesh with the same keys."""
        return self._creation_id in (b"", _read_creation_id(path))

    def _has_saved_data_id(self) -> bool:
        """Commit 123f9b9 saved further fields after the inode number and the ctime."""
        with contextlib.suppress(OSError):
            saved_fields = (self._path / DATA_ID_FILE_NAME).read_text().split()
            return saved_fields[:2] == _identify_data(self._data_id_path).split()
        return False

    def _save_data_id(self) -> None:
        """Write in place, which needs no free page. A failed write leaves an empty, void id."""
        with contextlib.suppress(FileExistsError):
            self._data_id_path.touch(FILE_MODE, exist_ok=False)
        if not self._has_saved_data_id():
            (self._path / DATA_ID_FILE_NAME).write_text(_identify_data(self._data_id_path))

    def _list_paths(self) -> list[Path]:
        with contextlib.suppress(OSError):
            if self._path.parent.lstat().st_uid == os.geteuid():
                return sorted(filter(self._is_members_path, self._path.parent.iterdir()))
        return []

    def _is_members_path(self, path: Path) -> bool:
        """Earlier releases wrote no member id."""
        with contextlib.suppress(OSError):
            if (link := path / MEMBER_ID_LINK_NAME).is_symlink():
                return os.readlink(link) == self._member_id
            return _read_key_id(path / OWNER_LINK_NAME) == self._key_id
        return False

    def _create_directory(self) -> Path:
        path = create_digest_directory(self._path, self._peer_directory)
        if not self._is_members_path(path):  # Another member or run has used this path.
            for name in (MEMBERS_FILE_NAME, MEMBER_ID_LINK_NAME):
                (path / name).unlink(missing_ok=True)
        if not self._has_creation_id(path):
            (path / MEMBERS_FILE_NAME).unlink(missing_ok=True)
            (path / CREATION_ID_FILE_NAME).write_bytes(self._creation_id)
        with contextlib.suppress(FileExistsError):
            (path / MEMBER_ID_LINK_NAME).symlink_to(self._member_id)
        with contextlib.suppress(OSError):
            (path / ANCESTORS_FILE_NAME).write_text(
                " ".join(_identify_ancestors(self._peer_directory))
            )
        self.write_copy(DATA_ID_FILE_NAME, self._save_data_id)
        self.copy_latest_members()
        _remove_orphans(path.parent)
        return path


class _VoteDigestDirectory(DiskDirectory):
    """Is created again after it was deleted, as systemd does when the user's last session ends."""

    def __init__(self, create_directory: Callable[[], Path]) -> None:
        self._create_directory = create_directory
        super().__init__(create_directory())

    def write(self, name: str, offset: int, data: Buffer) -> None:
        try:
            super().write(name, offset, data)
        except (InputError, WriteError):
            with report_errors(str(self.path)):
                self._create_directory()
                self.reopen()
            super().write(name, offset, data)


def _identify_data(data_id_path: Path) -> str:
    """No copy of a file keeps its ctime."""
    status = data_id_path.stat()
    return f"{status.st_ino} {status.st_ctime_ns}"


def _read_key_id(peer_directory: Path) -> str:
    names = (CERTIFICATE_FILE_NAME, FOUNDERS_FILE_NAME)
    return hash_bytes(b"".join((peer_directory / name).read_bytes() for name in names)).hex()


def _read_creation_id(directory: Path) -> bytes:
    with contextlib.suppress(FileNotFoundError):
        return (directory / CREATION_ID_FILE_NAME).read_bytes()
    return b""


def _identify_ancestors(peer_directory: Path) -> list[str]:
    """Return the device and inode of each part of the path that exists, from the root on."""
    ids = []
    for path in (*reversed(peer_directory.parents), peer_directory):
        try:
            status = path.stat()
        except FileNotFoundError:
            break
        ids.append(f"{status.st_dev}:{status.st_ino}")
    return ids


def _remove_orphans(parent: Path) -> None:
    """Remove the vote digests of peer directories that have been deleted.

    One that is only unmounted, or hidden from this mount namespace, has other ancestors.
    """
    for path in parent.iterdir():
        with contextlib.suppress(OSError):
            saved_ids = (path / ANCESTORS_FILE_NAME).read_text().split()
            ids = _identify_ancestors((path / OWNER_LINK_NAME).readlink())
            if len(ids) < len(saved_ids) and ids == saved_ids[: len(ids)]:
                shutil.rmtree(path)
