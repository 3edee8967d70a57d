"""Replicates every lab's latest approvals to every peer.

Invariants:
- A withdrawal is an approval with a higher sequence, so the others' copies supersede an approval
  that a lab restores from a backup.
- An approval counts only while its lab's peer is reachable. A withdrawal in the directory of a
  stopped peer therefore needs no message.
- A leader proposes a new record only if `is_current`, so it overlooks no decision that a majority
  holds. A disk that has not recovered may be a backup, so it is no part of that majority.
- A peer acknowledges only `saved_sequences`, and casts no vote while their write fails.
"""

import math
from collections.abc import Callable, Mapping
from functools import partial

from burstmesh.config.approvals import ApprovalSequences, ApprovalSet, ApprovalT, get_approver_id
from burstmesh.config.members import changes_lone_status
from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.membership import Members, Membership
from burstmesh.mesh.consensus.paxos import get_majority, has_new_majority
from burstmesh.mesh.messages import Approvals, Heartbeat
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.runtime import Runtime

RESEND_INTERVAL_S = 1.0


class ApprovalLedger:
    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        consensus: Consensus,
        neighbors: Neighbors,
        disk: DiskQueue,
        save: Callable[[ApprovalSet], None],
    ) -> None:
        self.approvals = ApprovalSet()
        self.sequences = self.saved_sequences = self.approvals.sequences
        self.on_heartbeat: Callable[[Heartbeat], None] = lambda heartbeat: None
        self.on_tick: Callable[[], None] = lambda: None
        self.get_time = runtime.get_time
        self._membership = membership
        self._consensus = consensus
        self._neighbors = neighbors
        self._disk = disk
        self._save = save
        self._sent_at: dict[str, float] = {}

    @property
    def is_current(self) -> bool:
        """Like `is_synchronized`, but only recovered members count.

        Recovery does not wait for this.
        """
        member_count = len(self._membership.names)
        needed_count = get_majority(member_count)
        if self._consensus.state.is_recovered:  # With this peer, they intersect every majority.
            needed_count = member_count - needed_count
        ready_count = sum(heartbeat.is_ready for heartbeat in self._list_heartbeats())
        return self.is_synchronized and ready_count >= needed_count

    @property
    def is_synchronized(self) -> bool:
        """Whether a majority is reachable, and none of it holds a decision that this peer lacks."""
        heartbeats = self._list_heartbeats()
        return len(heartbeats) + 1 >= get_majority(len(self._membership.names)) and all(
            self.sequences.includes(heartbeat.approvals.sequences) for heartbeat in heartbeats
        )

    def add_approvals(self, approvals: ApprovalSet) -> None:
        if not self.sequences.includes(approvals.sequences):
            self.approvals = self.approvals.merge(approvals)
            self.sequences = self.approvals.sequences
            self._sent_at.clear()
            finish_save = partial(self._finish_save, self.sequences)
            self._disk.submit(partial(self._save, self.approvals), finish_save)

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        self.on_heartbeat(heartbeat)
        known, now = heartbeat.approvals.sequences, self.get_time()
        is_due = now - self._sent_at.get(sender, -math.inf) > RESEND_INTERVAL_S
        if is_due and not known.includes(self.sequences):
            self._sent_at[sender] = now
            self._neighbors.send(sender, Approvals(self.approvals.select_newer(known).limit_size()))

    def list_counted(self, approvals: Mapping[str, ApprovalT]) -> list[ApprovalT]:
        """Return those of `approvals` that belong to this peer or to a reachable member."""
        return self._select_approvals(approvals, is_reachable=True)

    def list_unreachable(self, approvals: Mapping[str, ApprovalT]) -> list[ApprovalT]:
        """Return those of `approvals` that belong to the remaining members."""
        return self._select_approvals(approvals, is_reachable=False)

    def find_approved_members(self) -> Members | None:
        """Return the new members that a majority of the current ones approves, if any.

        Training continues without the change while too few of the new members could vote for it.
        """
        counted = self.list_counted(self.approvals.members)
        lists = [a.members for a in counted if a.is_outstanding(self._membership.step)]
        # Only an earlier release can have approved these.
        lists = [new for new in lists if not changes_lone_status(self._membership.members, new)]
        majority = get_majority(len(self._membership.members))
        members = next((members for members in lists if lists.count(members) >= majority), None)
        reachable = self._neighbors.reachable
        voters = [self._neighbors.name, *(name for name, h in reachable.items() if h.is_ready)]
        return members if has_new_majority(voters, self._membership.names, members) else None

    def _list_heartbeats(self) -> list[Heartbeat]:
        reachable = self._neighbors.reachable
        return [reachable[name] for name in self._membership.names if name in reachable]

    def _select_approvals(
        self, approvals: Mapping[str, ApprovalT], is_reachable: bool
    ) -> list[ApprovalT]:
        membership: Membership = self._membership
        neighbors: Neighbors = self._neighbors
        names = {*neighbors.reachable, *[neighbors.name] * membership.is_member}
        keys = [
            get_approver_id(member)
            for member in (membership.members if approvals else ())
            if (member.name in names) == is_reachable
        ]
        return [approvals[key] for key in keys if key in approvals]

    def _finish_save(self, sequences: ApprovalSequences) -> None:
        self.saved_sequences = sequences
