"""Exchanges the records of steps that a peer has logged, but whose state no member holds.

After a whole mesh is restored from live backups, its logs can end at different steps. Only
committed records are logged, so each member copies the longest log that continues its own, and no
leader decides those steps again. The mesh then recomputes them against their records, or exits.
"""

import logging
from collections.abc import Callable
from itertools import takewhile

from burstmesh.mesh.messages import FetchReply, ItemKey
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.repair import Requester, decode_records
from burstmesh.mesh.replication.replica import Replica
from burstmesh.runtime import Buffer, Runtime
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import StoredData

COPY_TAG, COMPARISON_TAG = b"copy", b"comparison"
"""The `digest` of these requests, which separates their replies from those of a catch-up."""

logger = logging.getLogger(__name__)


class LogExchange:
    def __init__(
        self,
        runtime: Runtime,
        log: RecordLog,
        replica: Replica,
        neighbors: Neighbors,
        until_step: int,
        on_progress: Callable[[], None],
    ) -> None:
        self._log = log
        self._replica = replica
        self._neighbors = neighbors
        self._until_step = until_step
        self._on_progress = on_progress
        self._requester = Requester(runtime, neighbors)
        self._unusable_steps: dict[str, int] = {}
        """By member, the latest step whose record it has lost, or has from another history."""
        self._is_writing = False

    @property
    def logged_step(self) -> int:
        """See `FetchReport.logged_step`."""
        step, replica = self._log.head.step, self._replica
        return step if step > replica.head.step + replica.is_committing else 0

    def list_holders(self) -> list[str]:
        """Return the reachable members that may supply the record after this peer's log."""
        step = self._log.head.step + 1
        return [
            name
            for name, heartbeat in self._neighbors.reachable.items()
            if heartbeat.fetch.logged_step >= step and self._unusable_steps.get(name) != step
        ]

    def handle_tick(self) -> None:
        if not self._requester.is_due or self._is_writing:
            return
        step, log_step = self._replica.step, self._log.head.step
        if servers := self._list_state_holders():
            # This peer's own record names the gradient, which another history does not have.
            if self.logged_step:
                self._requester.request_item(ItemKey("records", step, COMPARISON_TAG), servers[0])
        elif log_step < self._until_step:
            for name in self.list_holders():
                self._requester.request_item(ItemKey("records", log_step + 1, COPY_TAG), name)

    def handle_link_close(self, name: str) -> None:
        self._unusable_steps.pop(name, None)

    def handle_reply(self, server: str, reply: FetchReply, payload: Buffer) -> None:
        """Raise InputError if the server has committed another record than this peer's log."""
        records, step = decode_records(payload) if reply.is_found else [], reply.key.step
        if reply.key.digest == COMPARISON_TAG:
            self._log.check_records(records[:1])
            return
        self._requester.record_progress()
        if step != self._log.head.step + 1 or self._is_writing or self._list_state_holders():
            return
        if not (records and self._log.head.is_parent_of(records[0])):
            self._unusable_steps[server] = step
            self._on_progress()
            return
        pairs = enumerate(records[: self._until_step - step + 1], step)
        records = [record for _, record in takewhile(lambda p: p[0] == p[1].step, pairs)]

        def finish_write() -> None:
            self._is_writing = False
            self._on_progress()

        logger.warning(
            "copying the records of steps %d to %d from the log of %s, since no reachable member "
            "holds their state",
            *(step, records[-1].step, server),
        )
        self._is_writing = True
        self._replica.append_records(records, StoredData.NOTHING, finish_write)

    def _list_state_holders(self) -> list[str]:
        """Return the reachable members from which an ordinary catch-up obtains the next step."""
        step = self._replica.step
        return [name for name, h in self._neighbors.reachable.items() if h.committed_step >= step]
