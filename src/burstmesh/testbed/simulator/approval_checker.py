"""Checks that an operator's approval of amendments is used once, and that a withdrawal lasts."""

from collections.abc import Mapping

from burstmesh.config.approvals import AmendmentApproval, get_approver_id
from burstmesh.config.run import Amendments
from burstmesh.mesh.consensus.membership import Members
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.training.record import StepRecord


class ApprovalChecker:
    def __init__(self, peers: Mapping[str, SimulatedPeer], fork_step: int | None = None) -> None:
        self.fork_step = fork_step
        self._peers = peers
        self._approvals: list[tuple[str, AmendmentApproval]] = []
        """Those since the last change of the committed list that may still count, by approver."""
        self._proposals: set[tuple[int, Amendments]] = set()

    def record_decision(self, peer: SimulatedPeer, approval: AmendmentApproval) -> None:
        if not approval.is_withdrawn:
            self._approvals.append((get_approver_id(peer.member), approval))

    def update_withdrawals(self) -> None:
        """An approval never counts again once every peer has held a later decision of its lab."""
        copies = [
            p.approvals.sequences.amendments for p in self._peers.values() if not p.is_retired
        ]
        self._approvals = [
            (key, approval)
            for key, approval in self._approvals
            if any(sequences.get(key, 0) <= approval.sequence for sequences in copies)
        ]

    def check_proposal(self, record: StepRecord, committed: Amendments, members: Members) -> None:
        """P4: only a majority amends, or lets a fork begin."""
        if record.amendments == committed and record.step - 1 != self.fork_step:
            return
        self.update_withdrawals()
        keys = {key for key, a in self._approvals if a.amendments == record.amendments}
        approvers = [member.name for member in members if get_approver_id(member) in keys]
        if 2 * len(approvers) <= len(members):
            detail = f"only {approvers} approve the amendments proposed for step {record.step}"
            raise ViolationError("P4", detail)
        self._proposals.add((record.step, record.amendments))

    def check_change(self, record: StepRecord) -> None:
        """`record` changes the committed list, which voids every approval."""
        if (record.step, record.amendments) not in self._proposals:
            raise ViolationError("P4", f"no majority approved the amendments of step {record.step}")
        self._approvals, self._proposals = [], set()
