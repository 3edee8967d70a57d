"""Checks that only a majority's standing approvals change a run, and that all peers agree on it."""

from burstmesh.config.amendments import hash_amendments, is_equivalent
from burstmesh.config.members import get_approver_id, hash_members
from burstmesh.mesh.decisions.commands import (
    ApproveAmendments,
    ApproveMembers,
    Fence,
    Withdraw,
    decode_command,
    format_digest,
)
from burstmesh.mesh.decisions.state import DecisionState, apply_entry, apply_step
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.training.record import ControlEntry, StepRecord


class DecisionChecker:
    """Applies every slot in turn, and tallies the approvals a second time."""

    def __init__(self, state: DecisionState) -> None:
        self.state = state
        self._states = {state.position: state}
        self._approvals: set[tuple[str, str, str]] = set()
        """The subject, digest and approver id of each that is neither used nor withdrawn."""
        self._replaced_requests: set[tuple[str, int]] = set()

    def add_entry(self, entry: ControlEntry) -> None:
        """P4: only a majority amends, or lets a fork begin."""
        command = decode_command(entry.command)
        if not (
            isinstance(command, Fence)
            or (entry.member, entry.request_id) in self._replaced_requests
        ):
            self._replaced_requests.update((entry.member, i) for i in command.replaced_ids)
            if isinstance(command, ApproveAmendments | ApproveMembers):
                self._approvals.add((command.subject, command.digest, command.approver_id))
        self.state = state = self._states[entry.step, entry.index] = apply_entry(self.state, entry)
        if isinstance(command, Withdraw) and not state.results[entry.member, entry.request_id]:
            self._approvals.discard((command.subject, command.digest, command.approver_id))
        if state.amended_at == state.position:
            self._use_approvals("amendments", hash_amendments(state.amendments))

    def add_record(self, record: StepRecord) -> None:
        """P4: a record has the committed list, and only members that a majority approves."""
        state = self.state
        is_first = state.fork_step == record.step - 1 and state.amended_at <= (record.step - 1, 0)
        if is_first or not is_equivalent(record.amendments, state.amendments):
            raise ViolationError("P4", f"no majority approved the amendments of step {record.step}")
        if record.members:
            self._use_approvals("members", hash_members(record.members))
        state = apply_step(state, record.step, record.amendments, record.members)
        self.state = self._states[record.step, 0] = state

    def check_peer(self, peer: SimulatedPeer) -> None:
        """P1: every peer with a complete log derives the same decisions from it."""
        if peer.node and not peer.node.decisions.has_lost_steps:
            state = peer.node.decisions.state
            expected = self._states.get(state.position, state)
            fields = ("members", "amendments", "approvals", "upgrades", "labs", "results")
            if any(getattr(state, name) != getattr(expected, name) for name in fields):
                raise ViolationError("P1", f"{peer.name} has other decisions at {state.position}")

    def _use_approvals(self, subject: str, change_hash: bytes) -> None:
        members, digest = self.state.members, format_digest(change_hash)
        names = [
            m.name for m in members if (subject, digest, get_approver_id(m)) in self._approvals
        ]
        if 2 * len(names) <= len(members):
            detail = f"only {names} approve the {subject} after slot {self.state.position}"
            raise ViolationError("P4", detail)
        self._approvals = {approval for approval in self._approvals if approval[0] != subject}
