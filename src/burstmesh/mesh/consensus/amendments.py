"""Which amendments a peer expects the next step's record to hold.

Every record holds the whole list, which is part of the value that Paxos decides. A peer works with
the list that it expects, and all work is labelled with its step's settings. A wrong expectation
therefore costs time only, and an amendment can take effect in the very step that commits it.

A leader proposes a list other than the committed one only while a majority approves it. The first
step of a fork needs a majority for any list, since the committed one may have ruined its parent.

A list that ends the run with the committed step never commits, since no record follows. The
ledger alone keeps it in force, so its approvals count also while their peers are unreachable.
"""

from collections import Counter
from collections.abc import Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from burstmesh.config.amendments import find_past_change, get_settings_id, hash_amendments
from burstmesh.config.approvals import AmendmentHistory, find_ending_list
from burstmesh.config.run import Amendments
from burstmesh.mesh.consensus.approvals import ApprovalLedger
from burstmesh.mesh.consensus.membership import Membership
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.replication.replica import Replica
from burstmesh.storage.log import RecordLog

READOPTION_DELAY_S = 5.0
"""The delay after a leader's second drop of a list in one step. Each further drop doubles it."""


@dataclass
class _Adoption:
    """A leader's use of a list that changes the settings of the open `step`."""

    step: int
    drop_count: int = 0
    approved_at: float | None = None
    """The time since which a reachable majority has approved it without interruption."""
    is_adopted: bool = False


class AmendmentSelector:
    def __init__(
        self, log: RecordLog, replica: Replica, membership: Membership, ledger: ApprovalLedger
    ) -> None:
        self._adoption = _Adoption(0)
        self._log = log
        self._replica = replica
        self._membership = membership
        self._ledger = ledger
        self._history = AmendmentHistory(-1, (), {})

    @property
    def history(self) -> AmendmentHistory:
        step = self._replica.head.step
        if self._history.step != step:
            changes = self._log.list_amendment_changes(step)
            committed, fork_point = self._replica.committed_amendments, self._membership.fork_point
            fork_step = fork_point.step if fork_point else None
            self._history = AmendmentHistory(step, committed, changes, fork_step)
        return self._history

    @property
    def expected_change(self) -> Amendments | None:
        """The expected list, unless it is the committed one."""
        expected = self._replica.run.amendments
        return None if expected == self._replica.committed_amendments else expected

    @property
    def lacks_fork_step(self) -> bool:
        """Whether the next step is the parent's, which only another member can supply."""
        fork_step = self.history.fork_step or 0
        return self._log.head.step < fork_step and len(self._membership.pinned_members) > 1

    @property
    def _is_step_discarded(self) -> bool:
        """Whether an earlier release has reported the next step, and then discarded it."""
        is_lone = len(self._membership.pinned_members) == 1
        return is_lone and self._log.head.step < self._replica.step <= self._log.last_reported_step

    @property
    def is_fork_undecided(self) -> bool:
        """Whether the next step is a fork's first and no list has a majority, or is earlier."""
        history = self.history
        is_first_step = history.step == history.fork_step
        return self.lacks_fork_step or (is_first_step and self._find_next_list() is None)

    @property
    def is_extension_approved(self) -> bool:
        """Whether a majority, reachable or not, approves a list that has a next step."""
        amendments = self._find_approved_list(counts_unreachable=True)
        return amendments is not None and not self._ends_run(amendments)

    def select_amendments(
        self, leader: str | None, reachable: Mapping[str, Heartbeat]
    ) -> Amendments:
        """Return the list to expect while no record of the next step is known.

        A finished mesh has no leader, so without one every peer counts the approvals.
        """
        replica = self._replica
        if leader and leader in reachable:
            if reachable[leader].committed_step != replica.head.step:
                return replica.run.amendments
            change = reachable[leader].approvals.expected_amendments
        else:
            change = self._find_next_list()
            if leader and self._is_adoption_delayed(change):
                change = None
        return replica.committed_amendments if change is None else change

    def list_possible_lists(self) -> list[Amendments]:
        """Return the expected and the committed list, and each that any lab approves instead."""
        approvals = self._ledger.approvals.amendments.values()
        approved = (a.amendments for a in approvals if a.is_outstanding(self.history))
        return [self._replica.run.amendments, self._replica.committed_amendments, *approved]

    def _is_adoption_delayed(self, change: Amendments | None) -> bool:
        """Each adoption and drop discards the step's work, so a restarting approver could stall it.

        The delay ends, since the step may be impossible without the list.
        """
        replica, now = self._replica, self._ledger.get_time()
        step, committed = replica.step, replica.committed_amendments
        if self._adoption.step != step:
            self._adoption = _Adoption(step)
        adoption = self._adoption
        if change is None or get_settings_id(change, step) == get_settings_id(committed, step):
            if adoption.is_adopted and self.is_extension_approved:  # No lab has withdrawn it.
                adoption.drop_count += 1
            adoption.approved_at, adoption.is_adopted = None, False
            return False
        if adoption.approved_at is None:
            adoption.approved_at = now
        is_first_step = self.history.step == self.history.fork_step
        is_needed = is_first_step or self._ends_run(committed) or self._ends_run(change)
        delay_s = READOPTION_DELAY_S * 2 ** (adoption.drop_count - 2)
        is_due = adoption.drop_count < 2 or now - adoption.approved_at >= delay_s
        adoption.is_adopted = is_needed or is_due
        return not adoption.is_adopted

    def _find_approved_list(self, counts_unreachable: bool = False) -> Amendments | None:
        known = self._ledger.approvals.amendments
        approvals = self._ledger.list_counted(known)
        if counts_unreachable:
            approvals += self._ledger.list_unreachable(known)
        lists = [a.amendments for a in approvals if a.is_outstanding(self.history)]
        counts = Counter(map(hash_amendments, lists))
        majority = get_majority(len(self._membership.members))
        # Equivalent lists can differ in their locations, so those in use are preferred.
        candidates = [self._replica.committed_amendments, self._replica.run.amendments, *lists]
        return next((c for c in candidates if counts[hash_amendments(c)] >= majority), None)

    def _find_next_list(self) -> Amendments | None:
        """A step that is computed again keeps its list, whatever is approved by now."""
        replica = self._replica
        if replica.step <= self._log.head.step or self._is_step_discarded:
            amendments = self._log.find_reported_amendments(replica.step)
            committed, step = replica.committed_amendments, replica.head.step
            if amendments is not None and not find_past_change(committed, amendments, step):
                return amendments
        if (approved := self._find_approved_list()) is not None:
            return approved
        members = self._membership.members
        return find_ending_list(replica.run, self.history, self._ledger.approvals, members)

    def _ends_run(self, amendments: Amendments) -> bool:
        return (
            replace(self._replica.run, amendments=amendments).last_step <= self._replica.head.step
        )
