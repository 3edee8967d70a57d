"""What a directory knows of its commits when no other member can supply them.

Each vote of a lone member is a commit. It never drops a committed record, so it never decides a
step twice: it recomputes a lost gradient against the record's hashes, or refuses to go on.
"""

from burstmesh.errors import InputError
from burstmesh.storage.files import Directory
from burstmesh.storage.identity import read_format_version
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import LogEntry
from burstmesh.storage.votes import VoteFile, read_stored_vote_state

_FIXED_LONE_STATUS_FORMAT_VERSION = 4
"""Releases with earlier formats could change a run from one member to several."""


class LostStepError(InputError):
    def __init__(self, cause: str, restored_step: int, has_pinned_change: bool = False) -> None:
        """`restored_step` is the last step whose state the directory still reconstructs."""
        remedy = "delete PEER_DIR/data to train again from step 1"
        if has_pinned_change:  # Its members.toml outlives data/.
            remedy = "run `burstmesh init PEER_DIR/run.toml --peer NAME --dir NEW_DIR`"
        if restored_step:
            remedy = f"run `burstmesh fork PEER_DIR --step {restored_step} --dir NEW_DIR`"
        super().__init__(
            f"{cause}, and no other member has a copy; restore a backup of the directory, or "
            f"{remedy}, which gives up the committed steps after step {restored_step}"
        )


def has_other_members(log: RecordLog, member_count: int) -> bool:
    """`member_count` is that of members.toml, which may be older than the log."""
    step = max(log.member_changes, default=0)
    is_latest = step > max(log.list_lost_steps(), default=0)
    return member_count > 1 or (is_latest and len(log.member_changes[step]) > 1)


def may_have_grown(directory: Directory, digest_directory: Directory | None) -> bool:
    """Return whether a lone member's `directory` may be a backup from before others joined."""
    version = read_format_version(directory)
    if version is None or version >= _FIXED_LONE_STATUS_FORMAT_VERSION:
        return False
    return not VoteFile(directory, digest_directory).is_current


def find_voted_entry(directory: Directory, log: RecordLog) -> LogEntry | None:
    """Return the accepted record that continues `log`, with the time of its parent."""
    accepted = read_stored_vote_state(directory).accepted_record
    if not (accepted and log.head.is_parent_of(accepted)):
        return None
    parent = log.read_entry(log.head.step)
    return LogEntry(accepted, parent.committed_at if parent else 0.0)
