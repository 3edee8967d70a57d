"""The line in a fork's run.toml that stops `init` from approving its list of amendments.

It is a TOML comment, so it enters no fingerprint, and earlier releases still load the file.
"""

import logging
import re
from pathlib import Path

from burstmesh.config.file_reads import retry_read
from burstmesh.durable_files import replace_shared_file
from burstmesh.errors import InputError

UNCONFIRMED_MARK = (
    "# unconfirmed-amendments: `init` approves no list until `amend` has removed this line.\n"
)
_MARK_PATTERN = rb"# unconfirmed-amendments:.*\n?"

logger = logging.getLogger(__name__)


def has_unconfirmed_mark(run_path: Path) -> bool:
    """A pipe has no mark, since it cannot be read a second time."""
    try:
        content = retry_read(run_path.read_bytes) if run_path.is_file() else b""
    except OSError as error:
        raise InputError(f"{run_path}: {error.strerror}") from error
    return bool(re.search(_MARK_PATTERN, content))


def remove_unconfirmed_mark(run_path: Path) -> None:
    """A failure is only a warning, since the approval has been saved."""
    try:
        content, mark_count = re.subn(_MARK_PATTERN, b"", run_path.read_bytes())
        if mark_count:
            replace_shared_file(run_path.resolve(), content)
    except (OSError, InputError) as error:
        logger.warning("cannot remove the line `# unconfirmed-amendments`: %s", error)
