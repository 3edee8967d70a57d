"""Finds members whose committed head contradicts this peer's log, as after a partial restore.

A catch-up compares only the records that it fetches, so it misses a history of equal length, and
would end the peers of the shorter one even if they are the majority.

A restored disk may hold an abandoned history. So a peer that distrusts its disk serves no records
until a recovery quorum shares its history, and it does not recover from a contradicting member.
"""

import logging

from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.consensus.recovery import has_recovery_quorum
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.messages import Heartbeat
from burstmesh.storage.log_entries import get_record_hash

HEAD_HASH_BYTES = 8

logger = logging.getLogger(__name__)


class HeadComparison:
    def __init__(self, context: MeshContext) -> None:
        self._context = context
        self._contradictions: dict[str, bool] = {}
        """By member. Except during a recovery, it is computed once for each link, since that may
        read the log."""
        self._compared_steps: dict[str, int] = {}
        if not context.store.log.head.step:
            context.consensus.confirm_log()

    @property
    def is_log_withheld(self) -> bool:
        """A peer that lacks a change of members is served, since the quorum may need its links."""
        context, membership = self._context, self._context.membership
        if not (context.consensus.state.is_log_unconfirmed and membership.is_member):
            return False
        steps = (heartbeat.membership.step for heartbeat in context.neighbors.received.values())
        return any(self._contradictions.values()) or all(s >= membership.step for s in steps)

    def is_contradicted_by(self, name: str) -> bool:
        return self._contradictions.get(name, False)

    def build_report(self) -> dict[str, bool]:
        """See `FetchReport.head_contradictions`."""
        received = self._context.neighbors.received
        names = (n for n in self._compared_steps if n in received and not received[n].is_ready)
        return {name: self._contradictions[name] for name in names}

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        """Raise InputError if a majority of the members contradicts this peer's log."""
        context, is_known = self._context, self.is_contradicted_by(sender)
        if not is_known:
            self._compare_heads(sender, heartbeat)
        if context.consensus.state.is_log_unconfirmed and self._has_matching_quorum():
            context.consensus.confirm_log()
        if is_known or not self.is_contradicted_by(sender):
            return
        log, names = context.store.log, context.membership.names
        step = min(heartbeat.committed_step, log.head.step)
        logger.warning("%s has another record of step %d than this peer's log", sender, step)
        context.consensus.discard_reply(sender)
        if sum(map(self.is_contradicted_by, names)) >= get_majority(len(names)):
            raise InputError(log.describe_contradiction(step))

    def handle_link_close(self, name: str) -> None:
        self._contradictions.pop(name, None)
        self._compared_steps.pop(name, None)

    def list_unresolved_contradictions(self) -> list[str]:
        """Return the members that contradict this peer's log, unless a majority does not."""
        context, names = self._context, self._context.membership.names
        opponents = [name for name in names if self._contradictions.get(name)]
        supporters = {context.settings.name, *context.neighbors.reachable}.difference(opponents)
        return opponents if len(supporters.intersection(names)) < get_majority(len(names)) else []

    def is_fetch_refused(self, requester: str) -> bool:
        """Return whether a reply would end `requester`, although it may belong to a majority."""
        if not self._contradictions.get(requester):
            return False
        membership, neighbors = self._context.membership, self._context.neighbors
        heartbeat = neighbors.received.get(requester)
        # A former lone member that has trained apart learns that only from a fetched record.
        if (
            heartbeat
            and heartbeat.membership.is_lone
            and heartbeat.membership.step < membership.step
        ):
            return False
        if self.is_log_withheld:
            return True
        names, reachable = membership.names, neighbors.reachable
        other_count = sum(
            self._contradictions.get(name) or name not in reachable
            for name in names
            if name != self._context.settings.name
        )
        return other_count >= get_majority(len(names))

    def _compare_heads(self, sender: str, heartbeat: Heartbeat) -> None:
        """Only the peer with the longer log can compare, so the other one adopts its result."""
        context, step = self._context, heartbeat.committed_step
        log, compared_step = context.store.log, self._compared_steps.get(sender, 0)
        head = log.head
        if step > head.step:
            is_different = heartbeat.fetch.head_contradictions.get(context.settings.name)
            if is_different is not None:
                self._contradictions[sender] = is_different
        elif step > compared_step and not (compared_step and context.consensus.state.is_recovered):
            own_hash = head.record_hash
            if step < head.step:
                own_hash = get_record_hash(record) if (record := log.read_record(step)) else b""
            is_different = bool(own_hash) and not own_hash.startswith(heartbeat.fetch.head_hash)
            self._contradictions[sender], self._compared_steps[sender] = is_different, step

    def _has_matching_quorum(self) -> bool:
        context, names = self._context, self._context.membership.names
        recovered_flags = [
            heartbeat.is_ready
            for name, heartbeat in context.neighbors.received.items()
            if name in names
            and name not in context.consensus.absent_names
            and (self._contradictions.get(name) is False or not heartbeat.committed_step)
        ]
        return has_recovery_quorum(recovered_flags, len(names), len(context.consensus.absent_names))
