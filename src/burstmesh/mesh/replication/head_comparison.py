"""Finds the members whose logs contradict this peer's, as after a restore of another history.

Only the peer with the longer log can compare the two, so its heartbeats tell the other. Both then
treat each other as unreachable, so neither fetches from the other, or counts its votes or replies.
"""

import logging

from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import get_majority
from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.messages import Heartbeat
from burstmesh.mesh.replication.lone_history import is_log_in_doubt

logger = logging.getLogger(__name__)


class HeadComparison:
    def __init__(self, context: MeshContext) -> None:
        self.contradicted_names: set[str] = set()
        """The members whose heads this peer's log contradicts."""
        self.contradicting_names: set[str] = set()
        """Those, and the members that report the same of this peer."""
        self._context = context

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        """Raise InputError if a majority of the members contradicts this peer's log."""
        context, log = self._context, self._context.store.log
        if log.is_contradicted(heartbeat.log.head):
            self.contradicted_names.add(sender)
        elif context.settings.name not in heartbeat.log.contradicted_names:
            return
        context.neighbors.reachable.pop(sender, None)
        step = min(log.head.step, heartbeat.log.head.step)
        if sender not in self.contradicting_names:
            self.contradicting_names.add(sender)
            logger.warning("%s has another history at step %d than this peer's log", sender, step)
        if is_log_in_doubt(context.membership):
            raise InputError(
                f"step {step} in this peer's log is not the members' step {step}, so this "
                "directory has trained apart from the other members; delete its data/ directory, "
                "and start the peer again"
            )
        names = context.membership.names
        if len(self.contradicting_names.intersection(names)) >= get_majority(len(names)):
            raise InputError(log.describe_contradiction(step))

    def handle_link_close(self, name: str) -> None:
        if name not in self._context.neighbors.received:  # Otherwise the link is being replaced.
            self.contradicted_names.discard(name)
            self.contradicting_names.discard(name)

    def list_unresolved_contradictions(self) -> list[str]:
        """Return the members that contradict this peer's log, unless a majority does not."""
        context, names = self._context, self._context.membership.names
        reachable_names = {context.settings.name, *context.neighbors.reachable}.intersection(names)
        if len(reachable_names) >= get_majority(len(names)):
            return []
        return [name for name in names if name in self.contradicting_names]
