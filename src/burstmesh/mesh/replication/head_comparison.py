"""Finds members whose committed head contradicts this peer's log, as after a partial restore.

A catch-up compares only the records that it fetches, so it misses a history of equal length, and
would end the peers of the shorter one even if they are the majority.
"""

import logging

from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.messages import Heartbeat
from burstmesh.storage.log_entries import get_record_hash

HEAD_HASH_BYTES = 8

logger = logging.getLogger(__name__)


class HeadComparison:
    def __init__(self, context: MeshContext) -> None:
        self._context = context
        self._contradictions: dict[str, bool] = {}
        """By member. It may read the log, so only a restored peer repeats it on one link."""

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        """Raise InputError if a majority of the members contradicts this peer's log."""
        log, step = self._context.store.log, heartbeat.committed_step
        head, names = log.head, self._context.membership.names
        is_repeated = self._context.consensus.is_restored and not self._contradictions.get(sender)
        if (sender in self._contradictions and not is_repeated) or not 0 < step <= head.step:
            return
        own_hash = head.record_hash
        if step < head.step:
            own_hash = get_record_hash(record) if (record := log.read_record(step)) else b""
        is_different = bool(own_hash) and not own_hash.startswith(heartbeat.fetch.head_hash)
        self._contradictions[sender] = is_different
        if not is_different:
            return
        logger.warning("%s has another record of step %d than this peer's log", sender, step)
        opponents = [name for name in names if self._contradictions.get(name)]
        if len(opponents) >= get_majority(len(names)):
            raise InputError(log.describe_contradiction(step))

    def handle_link_close(self, name: str) -> None:
        self._contradictions.pop(name, None)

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
        names, reachable = membership.names, neighbors.reachable
        other_count = sum(
            self._contradictions.get(name) or name not in reachable
            for name in names
            if name != self._context.settings.name
        )
        return other_count >= get_majority(len(names))
