"""Passes a lab's approvals to its running peer, and tells the operator when others hold them."""

import logging
import time
from collections.abc import Callable
from pathlib import Path

from burstmesh.config.amendments import is_equivalent
from burstmesh.config.approvals import (
    ApprovalSet,
    get_amendments_digest,
    get_approver_id,
    get_members_digest,
)
from burstmesh.config.members import Member
from burstmesh.errors import InputError
from burstmesh.mesh.node import MeshNode
from burstmesh.peer import approval_files
from burstmesh.peer.status import ApprovalStatus, PeerNotRunningError, fetch_status

CONFIRMATION_TIMEOUT_S = 120.0
POLL_INTERVAL_S = 0.1

logger = logging.getLogger(__name__)


class ApprovalLoader:
    def __init__(
        self,
        directory: Path,
        own_member: Member,
        node: MeshNode,
        warn_once: Callable[[str, Exception], None],
    ) -> None:
        self._directory = directory
        self._own_member = own_member
        self._node = node
        self._warn_once = warn_once
        self._outstanding_sequence: int | None = None
        node.ledger.add_approvals(approval_files.load_ledger(directory))

    def reload_approvals(self) -> None:
        for file_name, read_file in approval_files.OWN_APPROVAL_READERS.items():
            try:
                own = ApprovalSet.from_member(self._own_member, read_file(self._directory))
                self._node.ledger.add_approvals(own)
            except InputError as error:
                self._warn_once(file_name, error)
        self._report_lapse()

    def _report_lapse(self) -> None:
        approvals, history = self._node.ledger.approvals, self._node.amendments.history
        if not (approval := approvals.amendments.get(get_approver_id(self._own_member))):
            return
        if approval.is_outstanding(history):
            self._outstanding_sequence = approval.sequence
        elif self._outstanding_sequence == approval.sequence:
            self._outstanding_sequence = None
            if not is_equivalent(approval.amendments, history.amendments):
                logger.warning("this lab's approval of amendments has lapsed without a majority")


def get_approval_status(node: MeshNode) -> ApprovalStatus:
    record, digests = node.decision.get_record(), []
    if record and record.amendments != node.replica.committed_amendments:
        digests.append(get_amendments_digest(record.amendments))
    if record and record.members:
        digests.append(get_members_digest(record.members))
    return ApprovalStatus(
        sequences=node.ledger.sequences,
        outdated_members=[
            name
            for name, heartbeat in node.neighbors.reachable.items()
            if not heartbeat.approval_sequences.includes(node.ledger.sequences)
        ],
        known_step=node.catch_up.known_step,
        proposed_digests=digests,
    )


def confirm_withdrawal(
    peer_directory: Path, digest: str, read_committed_digest: Callable[[], str]
) -> None:
    """Raise InputError if the withdrawn change with `digest` commits all the same."""
    proposed_digests = _wait_for_replication(peer_directory)
    if digest in (*(proposed_digests or ()), read_committed_digest()):
        raise InputError(
            f"too late to withdraw: change {digest} is committed, or proposed for the next step; "
            "once it is committed, a majority can approve its reversal"
        )
    if proposed_digests is None:
        print(
            f"Withdrew the approval of change {digest}. The peer is not running, so it cannot "
            "tell whether the others have committed that change since it stopped."
        )
    else:
        print(f"Withdrew the approval of change {digest}. Other labs' approvals still count.")


def _wait_for_replication(peer_directory: Path) -> list[str] | None:
    """Wait until the reachable members hold this lab's decisions, and the peer their steps.

    Return the digests of the changes that were proposed before that and are not committed yet,
    or None if the peer is not running.
    """
    sequences = approval_files.load_all_approvals(peer_directory).sequences
    deadline, required_step = time.monotonic() + CONFIRMATION_TIMEOUT_S, None
    while time.monotonic() < deadline:
        try:
            status = fetch_status(peer_directory)
        except PeerNotRunningError:
            return None
        approvals = status.approvals
        is_replicated = approvals.sequences.includes(sequences) and not approvals.outdated_members
        if is_replicated and required_step is None:
            required_step = approvals.known_step
        if required_step is not None and status.step >= required_step:
            return approvals.proposed_digests
        time.sleep(POLL_INTERVAL_S)
    raise InputError(
        f"the decision is saved, but the peer in {peer_directory} has not confirmed within "
        f"{CONFIRMATION_TIMEOUT_S:.0f} s that it came in time; see `burstmesh status`"
    )
