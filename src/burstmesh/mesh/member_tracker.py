"""Applies the log's changes of members to the consensus core and to the pinned certificates."""

from functools import partial

from burstmesh.mesh.consensus.lost_records import find_uncertain_step, list_member_changes
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.messages import Heartbeat, MembershipReport
from burstmesh.training.record import SlotId


class MemberTracker:
    def __init__(self, context: MeshContext) -> None:
        self.uncertain_step: int | None = None
        """A step whose lost record may have changed the members. Meanwhile it does not vote."""
        self._context = context
        self._membership = context.membership
        self._consensus = context.consensus
        self._neighbors = context.neighbors
        self._log = context.store.log

    @property
    def logged_membership_step(self) -> int:
        """The log can be ahead of the replica, which `Membership` follows."""
        return max(dict(self._log.member_changes), default=0)

    @property
    def has_latest_members(self) -> bool:
        """Whether `Membership` has every change that the log or a reachable peer holds."""
        steps = (heartbeat.membership.step for heartbeat in self._neighbors.reachable.values())
        return self._membership.step >= max([self.logged_membership_step, *steps])

    @property
    def head(self) -> SlotId:
        """The last logged slot of the replica's committed step."""
        head = self._context.replica.head
        slot_id = self._log.get_last_slot(head.step)
        return slot_id if slot_id.index else SlotId.from_hash(head.step, 0, head.record_hash)

    def advance_consensus(self) -> None:
        """Tell the consensus core the last committed slot, and who decides the next one."""
        replica, membership = self._context.replica, self._membership
        step, pinned_step = replica.head.step, membership.pinned_members_step
        changes = list_member_changes(self._log, membership.pinned_members, pinned_step)
        membership.advance(step, changes)
        membership.announced_step = self._consensus.state.announced_membership_step
        self.uncertain_step = find_uncertain_step(changes, self._log, pinned_step, step)
        if len(membership.members) == len(membership.pinned_members) == 1:
            self.uncertain_step = None  # A lone member pins a new one before it votes again.
        self.pin_members()
        self._consensus.advance(
            self.head,
            membership.names,
            membership.step,
            membership.is_member and not self.uncertain_step,
            membership.is_outdated,
            membership.departures,
        )

    def pin_members(self) -> None:
        context, membership = self._context, self._membership
        if change := membership.update_pinned_members(self._neighbors.received.values(), self._log):
            # Votes use the same queue, so none among the new members precedes this write.
            context.disk.submit(partial(context.ports.save_members, change))
        if membership.refuse_members(self._consensus.absent_names) or change:
            pin = partial(context.ports.pin_members, membership.pinned_members)
            context.runtime.call_later(0, pin)

    def merge_announcements(self, sender: str, heartbeat: Heartbeat) -> bool:
        """Return whether `heartbeat` shows a new change of members or a new incarnation.

        The incarnations of another history would make all members recover. A sender is reachable
        only once both logs have been compared.
        """
        step = max([heartbeat.membership.step, *heartbeat.membership.missed_changes])
        is_change_new = self._consensus.merge_membership_step(step)
        incarnations = heartbeat.vote.incarnations if sender in self._neighbors.reachable else {}
        return self._consensus.merge_incarnations(incarnations) or is_change_new

    def handle_tick(self) -> None:
        consensus = self._consensus
        self._membership.warn_of_present_members(consensus.absent_names)
        for name in self._membership.names:
            if name != consensus.name and name not in self._neighbors.received:
                consensus.discard_reply(name)
        if record_hash := self.build_report().missed_changes.get(consensus.step):
            consensus.mark_committed(record_hash)

    def build_report(self) -> MembershipReport:
        missed_changes = self._membership.list_missed_changes(self._neighbors.received.values())
        is_lone = len(self._membership.members) == 1
        return MembershipReport(self._membership.step, missed_changes, is_lone)
