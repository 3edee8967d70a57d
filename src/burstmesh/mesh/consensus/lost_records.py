"""What a log with lost records still shows about the members."""

from collections.abc import Mapping

from burstmesh.config.members import Member
from burstmesh.storage.log import RecordLog


def list_member_changes(
    log: RecordLog, pinned_members: tuple[Member, ...], pinned_step: int
) -> dict[int, tuple[Member, ...]]:
    """Return the members by the step that named them. A lone member's pin replaces a lost one."""
    changes = dict(log.member_changes)  # The log's thread may add to the original.
    if len(pinned_members) == 1 and pinned_step in log.list_lost_steps():
        changes[pinned_step] = pinned_members
    return changes


def find_uncertain_step(
    changes: Mapping[int, object], log: RecordLog, pinned_step: int, last_step: int
) -> int | None:
    """Return the first lost step that may have named the members after `last_step`.

    A step before a known change cannot have, and `pinned_step` is that of a known change.
    """
    known_step = max(
        [log.founding_step, pinned_step - 1, *(step for step in changes if step <= last_step)]
    )
    return next((step for step in log.list_lost_steps() if known_step < step <= last_step), None)
