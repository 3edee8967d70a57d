"""The log of a lone member that has missed a change of members, as after a restored backup.

It may have committed steps of its own since. Only a member's next record can tell.
"""

from collections.abc import Iterable

from burstmesh.errors import InputError
from burstmesh.mesh.consensus.membership import Membership
from burstmesh.storage.log import RecordLog
from burstmesh.training.record import StepRecord


def is_log_in_doubt(membership: Membership) -> bool:
    """Such a peer serves no step, since its recipient could not tell a second history."""
    return len(membership.members) == 1 and membership.is_member and membership.is_outdated


def check_fetched_records(log: RecordLog, records: Iterable[StepRecord]) -> None:
    """Raise InputError if the members' `records` do not continue `log`."""
    head = log.head
    if any(record.step == head.step + 1 and not head.is_parent_of(record) for record in records):
        raise InputError(
            f"step {head.step} in this peer's log is not the members' step {head.step}, so this "
            "directory has trained apart from the other members; delete its data/ directory, and "
            "start the peer again"
        )
