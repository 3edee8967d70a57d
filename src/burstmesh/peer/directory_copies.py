"""Keeps two copies of one member's directory from both being trusted.

A copy that recovers supersedes its original in every majority, but one that starts with
--trust-disk tells nobody. It may therefore start only if its original's vote digest is gone.
"""

import contextlib
from pathlib import Path

from burstmesh.config.members import FOUNDERS_FILE_NAME
from burstmesh.data.files import report_errors
from burstmesh.directory.queued_writes import convert_write_errors
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.storage.reader import DATA_DIRECTORY_NAME

LOCATION_FILE_NAME = "vote-location"


class VoteLocation:
    """The inode numbers of the directory that last voted, and the ctime of its founders.toml.

    Two new volumes can allocate the same inode numbers, but no copy of a file keeps its ctime.
    """

    def __init__(self, peer_directory: Path) -> None:
        self._path = peer_directory / LOCATION_FILE_NAME
        self._saved_content: bytes | None = None
        with report_errors(str(peer_directory)):
            paths = (peer_directory, peer_directory / DATA_DIRECTORY_NAME)
            ctime_ns = (peer_directory / FOUNDERS_FILE_NAME).stat().st_ctime_ns
            self._content = b"%d %d %d\n" % (*(path.stat().st_ino for path in paths), ctime_ns)
        with contextlib.suppress(OSError):
            self._saved_content = self._path.read_bytes()
        self.is_saved = self._saved_content == self._content

    def check_not_copied(self) -> None:
        if self._saved_content and not self.is_saved:
            raise InputError(
                f"--trust-disk: {self._path.parent} is a copy, and its original could later vote "
                "without knowing this copy's votes; start it without --trust-disk, or delete the "
                f"original's {DATA_DIRECTORY_NAME}/ and then {self._path}. If it is no copy, and "
                f"only the owner, mode or links of {FOUNDERS_FILE_NAME} have changed, delete only "
                f"{LOCATION_FILE_NAME}"
            )

    def save_location(self) -> None:
        """A job for the DiskQueue."""
        with convert_write_errors(self._path.parent):
            replace_file(self._path, self._content)
