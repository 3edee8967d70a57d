"""Every lab's outstanding approvals, as a peer directory has last received them."""

from collections.abc import Callable, Mapping
from pathlib import Path
from typing import NamedTuple

from burstmesh.config.approvals import (
    AmendmentHistory,
    AnyApproval,
    ApprovalT,
    get_approver_id,
)
from burstmesh.config.members import changes_lone_status
from burstmesh.directory.amendments import read_amendment_history
from burstmesh.directory.approval_files import load_all_approvals
from burstmesh.directory.members import read_membership
from burstmesh.mesh.consensus.membership import Members


class PendingChange(NamedTuple):
    digest: str
    approval: AnyApproval
    """That of the first approver."""
    approver_names: list[str]


class PendingChanges(NamedTuple):
    """The committed state, and the changes of it that at least one member approves."""

    history: AmendmentHistory
    members: Members
    changes: list[PendingChange]


def read_pending_changes(peer_directory: Path) -> PendingChanges:
    approvals, history = load_all_approvals(peer_directory), read_amendment_history(peer_directory)
    membership_step, members = read_membership(peer_directory)
    changes: dict[str, PendingChange] = {}

    def add_approvals(
        subject_approvals: Mapping[str, ApprovalT], is_outstanding: Callable[[ApprovalT], bool]
    ) -> None:
        for member in members:
            approval = subject_approvals.get(get_approver_id(member))
            if approval and is_outstanding(approval):
                change = PendingChange(approval.digest, approval, [])
                changes.setdefault(change.digest, change).approver_names.append(member.name)

    add_approvals(approvals.amendments, lambda approval: approval.is_outstanding(history))
    add_approvals(
        approvals.members,
        lambda a: a.is_outstanding(membership_step) and not changes_lone_status(members, a.members),
    )
    return PendingChanges(history, members, list(changes.values()))
