"""Withdraws an approval, and tells the operator whether that came in time."""

from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.approvals import (
    AmendmentApproval,
    AnyApproval,
    MemberApproval,
    get_amendments_digest,
    get_members_digest,
)
from burstmesh.directory import approval_files
from burstmesh.directory.amendments import read_committed_amendments
from burstmesh.errors import InputError
from burstmesh.peer.control.client import submit_approval, submit_request
from burstmesh.peer.control.requests import ConfirmApprovals
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reader import find_data, open_log_view

CONFIRMATION_TIMEOUT_S = 120.0


def submit_withdrawal(peer_directory: Path, approval: AnyApproval | None) -> AnyApproval:
    """Withdraw this lab's latest `approval` of one subject, and return it."""
    if not approval or approval.is_withdrawn:
        raise InputError(
            f"{peer_directory} has no approval to withdraw; if it is from a backup, repeat this "
            "command once its peer has recovered"
        )
    submit_approval(peer_directory, replace(approval, is_withdrawn=True))
    return approval


def confirm_withdrawal(
    peer_directory: Path, approval: AmendmentApproval | MemberApproval, is_replaced: bool = False
) -> None:
    """Raise InputError if the change that the withdrawn `approval` names commits all the same.

    With `is_replaced`, the command approves another change, and does not wait for a majority.
    """
    digest, own_approvals = approval.digest, _load_own_approvals(peer_directory)
    request = ConfirmApprovals(is_optional=is_replaced, timeout_s=CONFIRMATION_TIMEOUT_S)
    status = submit_request(peer_directory, request).status
    proposed_digests = status.approvals.proposed_digests if status else []
    if digest in (*proposed_digests, *_list_committed_digests(peer_directory, approval)):
        advice = "a majority can approve its reversal"
        if is_replaced:
            advice = "the approval that replaces it lapses, so repeat this command"
        raise InputError(
            f"too late to withdraw: change {digest} has been committed, or is proposed for the "
            f"next step; once it is committed, {advice}"
        )
    if own_approvals != _load_own_approvals(peer_directory):
        raise InputError(
            f"the other members hold a later decision of this lab than {peer_directory} did; "
            "see `burstmesh amend --pending`, and decide again"
        )
    if status is None:
        print(
            f"Withdrew the approval of change {digest}. The peer is not running, or reaches no "
            "majority, so it cannot tell whether the others have committed that change."
        )
    elif unreachable_names := [m.name for m in status.members if not m.is_reachable]:
        # A later leader inherits a vote for the open step that only such a member holds.
        print(
            f"Withdrew the approval of change {digest}. Other labs' approvals still count. "
            f"The peer cannot tell whether {', '.join(unreachable_names)} (unreachable) has "
            "already proposed that change for the next step, in which case it can commit."
        )
    else:
        print(f"Withdrew the approval of change {digest}. Other labs' approvals still count.")


def _load_own_approvals(path: Path) -> tuple[AmendmentApproval | None, MemberApproval | None]:
    return approval_files.load_amendment_approval(path), approval_files.load_member_approval(path)


def _list_committed_digests(path: Path, approval: AmendmentApproval | MemberApproval) -> list[str]:
    """Return the digest of every list that has been committed since `approval` was made."""
    if not (found := find_data(path)):
        return []
    log = RecordLog(open_log_view(path), found[1].fingerprint, found[1].founding_step)
    if isinstance(approval, MemberApproval):
        changes = log.member_changes.items()
        return [get_members_digest(new) for step, new in changes if step > approval.membership_step]
    history = log.list_amendment_changes(log.head.step).items()
    lists = [amendments for step, amendments in history if step > (approval.base_step or 0)]
    lists.append(read_committed_amendments(path, counts_vote=True).amendments)
    return list(map(get_amendments_digest, lists))
