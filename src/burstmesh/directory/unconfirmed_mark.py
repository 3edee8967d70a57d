"""The line in a fork's run.toml that stops `init` from approving its list of amendments.

It is a TOML comment, so it enters no fingerprint, and earlier releases still load the file.
"""

import logging
import os
import re
import shutil
from pathlib import Path

from burstmesh.config.file_reads import retry_read
from burstmesh.durable_files import write_atomically
from burstmesh.errors import InputError

UNCONFIRMED_MARK = (
    "# unconfirmed-amendments: `init` approves no list until `amend` has removed this line.\n"
)
_MARK_PATTERN = rb"# unconfirmed-amendments:.*\n?"

logger = logging.getLogger(__name__)


def has_unconfirmed_mark(run_path: Path) -> bool:
    return bool(re.search(_MARK_PATTERN, read_regular_file(run_path)))


def read_regular_file(path: Path) -> bytes:
    """A pipe counts as empty, since it cannot be read a second time."""
    try:
        return retry_read(path.read_bytes) if path.is_file() else b""
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def remove_unconfirmed_mark(run_path: Path) -> None:
    remove_comments(run_path, _MARK_PATTERN, "# unconfirmed-amendments")


def remove_comments(run_path: Path, pattern: bytes, label: str) -> None:
    """A failure is only a warning, since the approval has been saved."""
    try:
        content, mark_count = re.subn(pattern, b"", run_path.read_bytes())
        if mark_count:
            _replace_content(run_path.resolve(), content)
    except (OSError, InputError) as error:
        logger.warning("cannot remove the line `%s`: %s", label, error)


def _replace_content(path: Path, content: bytes) -> None:
    """Keep the owner, group, mode and ACL of `path`, or raise InputError and leave it unchanged."""
    status = path.stat()
    with write_atomically(path, mode=0o600) as stream:
        os.fchown(stream.fileno(), status.st_uid, status.st_gid)
        shutil.copystat(path, stream.name)
        stream.write(content)
