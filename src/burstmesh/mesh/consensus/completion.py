"""Whether the run has ended, which no peer can tell from its own log.

An extension commits with its first step. Until then the other members may have approved it, voted
for that step, or logged it, and any majority includes a member that knows.
"""

from collections.abc import Mapping

from burstmesh.mesh.consensus.amendments import AmendmentSelector
from burstmesh.mesh.consensus.approvals import ApprovalLedger
from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import get_majority, is_superseded
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.replication.replica import Replica


class RunCompletion:
    """A confirmation outlasts the links, since the labs stop their peers one at a time."""

    def __init__(
        self,
        replica: Replica,
        consensus: Consensus,
        ledger: ApprovalLedger,
        amendments: AmendmentSelector,
    ) -> None:
        self._replica = replica
        self._consensus = consensus
        self._ledger = ledger
        self._amendments = amendments
        self._confirmed_key: tuple[object, ...] | None = None

    @property
    def is_confirmed(self) -> bool:
        """Whether a majority has confirmed the last step since this peer's state last changed."""
        return self._confirmed_key == self._build_key()

    def update_confirmation(self, peers: Mapping[str, Heartbeat]) -> None:
        """`peers` holds this peer and the members it reaches."""
        step, consensus = self._replica.head.step, self._consensus
        has_later_step = any(
            max(h.committed_step, h.fetch.logged_step, h.vote.accepted_step) > step
            for h in peers.values()
        )
        is_last = step >= self._replica.run.last_step and not has_later_step
        if not is_last or self._amendments.is_extension_approved:
            self._confirmed_key = None
        elif consensus.state.is_fenced and self._ledger.is_current:
            count = sum(self._can_confirm(name, heartbeat) for name, heartbeat in peers.items())
            if count >= get_majority(len(consensus.members)):
                self._confirmed_key = self._build_key()

    def _can_confirm(self, name: str, heartbeat: Heartbeat) -> bool:
        if is_superseded(self._consensus.state, name, heartbeat.vote.incarnations):
            return False
        # No record can hold a list that ends the run at once, so its approvals must be durable.
        is_saved = heartbeat.approvals.saved_sequences.includes(self._ledger.sequences)
        return heartbeat.is_ready and is_saved

    def _build_key(self) -> tuple[object, ...]:
        replica = self._replica
        return replica.head.step, replica.run.last_step, self._ledger.sequences.amendments
