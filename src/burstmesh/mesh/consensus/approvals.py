"""Replicates every lab's latest approvals to every peer.

Invariants:
- A withdrawal is an approval with a higher sequence, so the others' copies supersede an approval
  that a lab restores from a backup.
- An approval counts only while its lab's peer is reachable. A withdrawal in the directory of a
  stopped peer therefore needs no message.
- A leader proposes a new record only if `is_current`, so it overlooks no decision that a majority
  holds.
"""

import math
from collections.abc import Callable, Mapping

from burstmesh.config.approvals import ApprovalSet, ApprovalT, get_approver_id
from burstmesh.mesh.consensus.membership import Members, Membership
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.messages import Approvals, Heartbeat
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.runtime import Runtime

RESEND_INTERVAL_S = 1.0


class ApprovalLedger:
    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        neighbors: Neighbors,
        save: Callable[[ApprovalSet], None],
    ) -> None:
        self.approvals = ApprovalSet()
        self.sequences = self.approvals.sequences
        self._runtime = runtime
        self._membership = membership
        self._neighbors = neighbors
        self._save = save
        self._sent_at: dict[str, float] = {}

    @property
    def is_current(self) -> bool:
        """Whether a majority is reachable, and none of it holds a decision that this peer lacks."""
        names, reachable = self._membership.names, self._neighbors.reachable
        heartbeats = [reachable[name] for name in names if name in reachable]
        return len(heartbeats) + 1 >= get_majority(len(names)) and all(
            self.sequences.includes(heartbeat.approval_sequences) for heartbeat in heartbeats
        )

    def add_approvals(self, approvals: ApprovalSet) -> None:
        if not self.sequences.includes(approvals.sequences):
            self.approvals = self.approvals.merge(approvals)
            self.sequences = self.approvals.sequences
            self._sent_at.clear()
            self._save(self.approvals)

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        known, now = heartbeat.approval_sequences, self._runtime.get_time()
        is_due = now - self._sent_at.get(sender, -math.inf) > RESEND_INTERVAL_S
        if is_due and not known.includes(self.sequences):
            self._sent_at[sender] = now
            self._neighbors.send(sender, Approvals(self.approvals.select_newer(known)))

    def list_counted(self, approvals: Mapping[str, ApprovalT]) -> list[ApprovalT]:
        """Return those of `approvals` that belong to this peer or to a reachable member."""
        membership, reachable = self._membership, self._neighbors.reachable
        keys = [
            get_approver_id(member)
            for member in (membership.members if approvals else ())
            if member.name in reachable
            or (member.name == self._neighbors.name and membership.is_member)
        ]
        return [approvals[key] for key in keys if key in approvals]

    def find_approved_members(self) -> Members | None:
        """Return the new members that a majority of the current ones approves, if any."""
        counted = self.list_counted(self.approvals.members)
        lists = [a.members for a in counted if a.is_outstanding(self._membership.step)]
        majority = get_majority(len(self._membership.members))
        return next((members for members in lists if lists.count(members) >= majority), None)
