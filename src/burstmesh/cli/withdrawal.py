"""Tells the operator whether the withdrawal of an approval came in time."""

import time
from pathlib import Path

from burstmesh.config.approvals import (
    AmendmentApproval,
    MemberApproval,
    get_amendments_digest,
    get_members_digest,
)
from burstmesh.directory import approval_files
from burstmesh.directory.amendments import read_committed_amendments
from burstmesh.errors import InputError
from burstmesh.monitoring.status import PeerNotRunningError, PeerStatus, fetch_status
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reader import find_data, open_log_view

CONFIRMATION_TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.1


def confirm_withdrawal(
    peer_directory: Path, approval: AmendmentApproval | MemberApproval, is_replaced: bool = False
) -> None:
    """Raise InputError if the change that the withdrawn `approval` names commits all the same.

    With `is_replaced`, the command approves another change, and does not wait for a majority.
    """
    digest, own_approvals = approval.digest, _load_own_approvals(peer_directory)
    status = _wait_for_replication(peer_directory, is_replaced)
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


def _wait_for_replication(peer_directory: Path, is_optional: bool) -> PeerStatus | None:
    """Wait until a majority is reachable and holds this lab's decisions, and the peer their steps.

    Return the peer's status at that time, or None if the peer is not running or, with
    `is_optional`, reaches no majority.
    """
    sequences = approval_files.load_all_approvals(peer_directory).sequences
    deadline, required_step = time.monotonic() + CONFIRMATION_TIMEOUT_S, None
    while True:
        try:
            status = fetch_status(peer_directory)
        except PeerNotRunningError:
            return None
        approvals, members = status.approvals, status.members
        if is_optional and not status.reaches_majority:
            return None
        is_replicated = (
            status.reaches_majority
            and approvals.sequences.includes(sequences)
            and not approvals.outdated_members
        )
        if is_replicated and required_step is None:
            required_step = approvals.known_step
        if required_step is not None and status.step >= required_step:
            return status
        if time.monotonic() > deadline:
            reachable_count = sum(member.is_reachable for member in members)
            suffix = "" if approvals.has_latest_members else " of an outdated list"
            raise InputError(
                f"the decision is saved, but the peer in {peer_directory}, which reaches "
                f"{reachable_count} of {len(members)} members{suffix}, has not confirmed within "
                f"{CONFIRMATION_TIMEOUT_S:.0f} s that it came in time; see `burstmesh status`"
            )
        time.sleep(POLL_INTERVAL_S)
