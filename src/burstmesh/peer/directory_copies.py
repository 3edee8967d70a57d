"""Keeps two copies of one member's directory from both being trusted.

A copy that recovers supersedes its original in every majority, but one that starts with
--trust-disk tells nobody. It may therefore start only if its original's vote digest is gone.
"""

import contextlib
import math
from pathlib import Path

from burstmesh.config.members import FOUNDERS_FILE_NAME
from burstmesh.data.files import report_errors
from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.peer.birth_time import read_birth_time_ns
from burstmesh.storage.files import FILE_MODE
from burstmesh.storage.identity import IDENTITY_NAMES
from burstmesh.storage.log import FILE_NAME as LOG_FILE_NAME
from burstmesh.storage.log_entries import scan_entries
from burstmesh.storage.reader import DATA_DIRECTORY_NAME, open_log_view
from burstmesh.storage.votes import VOTE_FILE_NAMES

LOCATION_FILE_NAME = "vote-location"
START_LOCATION_FILE_NAME = "start-location"
"""In `data/`, which no copy omits: the location of the last start, even of a refused one."""
_OTHER_LOCATION = b"elsewhere\n"


class VoteLocation:
    """The inode numbers of the directory that last voted, and the ctime of its founders.toml.

    Two new volumes can allocate the same inode numbers, but no copy of a file keeps its ctime.
    """

    def __init__(self, peer_directory: Path, inferred_content: bytes | None = None) -> None:
        """`inferred_content` is the result of `infer_missing_location`."""
        self._path = peer_directory / LOCATION_FILE_NAME
        with report_errors(str(peer_directory)):
            self._content = _identify_directory(peer_directory)
            self._start_content = _identify_start(peer_directory)
        saved_content = _read_location(self._path)
        self.is_copy = _is_copy(inferred_content or saved_content, self._content)
        self.is_saved = saved_content == self._content and not self.is_copy
        # If the write of an inferred location has failed, the next start must infer it again.
        is_unrecorded_copy = self.is_copy and saved_content in (None, self._content)
        try:
            self._save_start_location(
                _OTHER_LOCATION if is_unrecorded_copy else self._start_content
            )
        except InputError:
            self.is_saved = False  # `save_location` repeats the write.

    def check_not_copied(self) -> None:
        if self.is_copy:
            raise InputError(
                f"--trust-disk: {self._path.parent} is a copy, and its original could later vote "
                "without knowing this copy's votes; start it without --trust-disk, or delete the "
                f"original's {DATA_DIRECTORY_NAME}/ and then {self._path}. If it is no copy, and "
                f"only the owner, mode or links of {FOUNDERS_FILE_NAME} have changed, or "
                f"{LOCATION_FILE_NAME} is unreadable, delete only {LOCATION_FILE_NAME}"
            )

    def save_location(self) -> None:
        """A job for the DiskQueue."""
        with convert_write_errors(self._path.parent):
            self._save_start_location(self._start_content)
            replace_file(self._path, self._content)

    def _save_start_location(self, content: bytes) -> None:
        if _read_start_location(self._path.parent) != content:
            path = self._path.parent / DATA_DIRECTORY_NAME / START_LOCATION_FILE_NAME
            replace_file(path, content, mode=FILE_MODE)


def infer_missing_location(peer_directory: Path) -> bytes | None:
    """Save and return the location of a directory that lacks one, unless its operator deleted it.

    A copy may have omitted the file, or kept that of its target, and then has last started
    elsewhere. Earlier releases stored no location, so theirs is a copy if its founders.toml has a
    later ctime than its last commit. Call this before the start adds the copy of the identity,
    which they did not store either.
    """
    path, data_path = peer_directory / LOCATION_FILE_NAME, peer_directory / DATA_DIRECTORY_NAME
    content = None
    # The start itself reports a failing disk, or waits for it.
    with contextlib.suppress(InputError, OSError):
        location = _identify_directory(peer_directory)
        is_refetched = _is_refetched_data(peer_directory, location)
        if _read_location(path) not in (None, location) and not is_refetched:
            return None
        start_location = _read_start_location(peer_directory)
        if start_location not in (None, location, _identify_start(peer_directory)):
            content = _OTHER_LOCATION
        elif (path.exists() and not is_refetched) or (data_path / IDENTITY_NAMES[-1]).exists():
            return None
        else:
            is_copy = _is_newer_than_commits(peer_directory, FOUNDERS_FILE_NAME)
            content = _OTHER_LOCATION if is_copy else location
        replace_file(path, content)
    return content


def is_copied_directory(peer_directory: Path, inferred_content: bytes | None) -> bool:
    """Return `VoteLocation.is_copy`, without a write."""
    content = inferred_content or _read_location(peer_directory / LOCATION_FILE_NAME)
    return _is_copy(content, _identify_directory(peer_directory))


def _is_copy(saved_location: bytes | None, location: bytes) -> bool:
    return saved_location not in (None, location)


def is_data_of_earlier_release(peer_directory: Path) -> bool:
    """Return whether `data/` has votes, and none of the files that each start adds."""
    with contextlib.suppress(OSError):
        names = {path.name for path in (peer_directory / DATA_DIRECTORY_NAME).iterdir()}
        added_names = (IDENTITY_NAMES[-1], START_LOCATION_FILE_NAME)
        return not names.isdisjoint(VOTE_FILE_NAMES) and names.isdisjoint(added_names)
    return False


def has_start_location(peer_directory: Path) -> bool:
    """Return whether a start of this release has restored its state from `data/`."""
    return _read_start_location(peer_directory) is not None


def has_restored_votes(
    peer_directory: Path, last_vote_time: float = math.inf, tolerance_s: float = 0.0
) -> bool:
    """A restore sets a file's mtime, which a peer leaves equal to its ctime, or writes it later.

    The mtime and the ctime count as equal if they differ by at most `tolerance_s`.
    """
    for name in VOTE_FILE_NAMES:
        with contextlib.suppress(OSError):  # The start itself reports a failing disk.
            status = (peer_directory / DATA_DIRECTORY_NAME / name).stat()
            difference_s = abs(status.st_ctime_ns - status.st_mtime_ns) / 1e9
            if difference_s > tolerance_s or status.st_ctime > last_vote_time:
                return True
    return False


def _is_refetched_data(peer_directory: Path, location: bytes) -> bool:
    """Return whether an earlier release has replaced `data/` since the location was saved.

    Only the inode number of `data/` may differ from `location`.
    """
    saved = _read_location(peer_directory / LOCATION_FILE_NAME) or location
    return (
        saved != location
        and saved.split()[::2] == location.split()[::2]
        and is_data_of_earlier_release(peer_directory)
        and not has_restored_votes(peer_directory)
        and not _is_newer_than_commits(peer_directory, f"{DATA_DIRECTORY_NAME}/{IDENTITY_NAMES[0]}")
    )


def _is_newer_than_commits(peer_directory: Path, name: str) -> bool:
    entries = scan_entries(open_log_view(peer_directory), LOG_FILE_NAME)
    committed_at = max((s.entry.committed_at for s in entries), default=math.inf)
    return (peer_directory / name).stat().st_ctime > committed_at


def _read_start_location(peer_directory: Path) -> bytes | None:
    return _read_location(peer_directory / DATA_DIRECTORY_NAME / START_LOCATION_FILE_NAME)


def _read_location(path: Path) -> bytes | None:
    """Return None only if `path` is missing. An unreadable file may name any location."""
    try:
        return path.read_bytes()
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError:
        return _OTHER_LOCATION


def _identify_start(peer_directory: Path) -> bytes:
    """Use the birth time of `data/` if there is one, since a chmod or chown changes the ctime.

    Without it, such a change equals a copy that omits its location and has equal inode numbers.
    """
    data_path = peer_directory / DATA_DIRECTORY_NAME
    if not (birth_time_ns := read_birth_time_ns(data_path)):
        return _identify_directory(peer_directory)
    return b"%d %d %d\n" % (peer_directory.stat().st_ino, data_path.stat().st_ino, birth_time_ns)


def _identify_directory(peer_directory: Path) -> bytes:
    paths = (peer_directory, peer_directory / DATA_DIRECTORY_NAME)
    ctime_ns = (peer_directory / FOUNDERS_FILE_NAME).stat().st_ctime_ns
    return b"%d %d %d\n" % (*(path.stat().st_ino for path in paths), ctime_ns)
