"""Exchanges the records of steps that a peer has logged, but whose state no member holds.

After a whole mesh is restored from live backups, its logs can end at different steps. Only
committed records are logged, so each member copies the longest log that continues its own, and no
leader decides those steps again. The mesh then recomputes them against their records, or exits.

A member that lags also copies the records before a fence, which then need not wait for its state.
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

COPY_TAG = b"copy"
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

    def handle_tick(self, is_downloading: bool) -> None:
        if not self._requester.is_due or self._is_writing:
            return
        step, servers = self._log.head.step + 1, self._list_fencing_holders()
        if not (servers or is_downloading or self._list_state_holders() or step > self._until_step):
            servers = self.list_holders()
        for name in servers:
            self._requester.request_item(ItemKey("records", step, COPY_TAG), name)

    def handle_link_close(self, name: str) -> None:
        self._unusable_steps.pop(name, None)

    def handle_reply(self, server: str, reply: FetchReply, payload: Buffer) -> None:
        records, step = decode_records(payload) if reply.is_found else [], reply.key.step
        self._requester.record_progress()
        is_for_fence = server in self._list_fencing_holders()
        is_needed = is_for_fence or not self._list_state_holders()
        if step != self._log.head.step + 1 or self._is_writing or not is_needed:
            return
        if not (records and self._log.head.is_parent_of(records[0])):
            self._unusable_steps[server] = step
            self._on_progress()
            return
        pairs = enumerate(records if is_for_fence else records[: self._until_step - step + 1], step)
        records = [record for _, record in takewhile(lambda p: p[0] == p[1].step, pairs)]

        if not records:
            return

        def finish_write() -> None:
            self._is_writing = False
            self._on_progress()

        logger.info(
            "copying the records of steps %d to %d from the log of %s, ahead of their state",
            *(step, records[-1].step, server),
        )
        self._is_writing = True
        self._replica.append_records(records, StoredData.NOTHING, finish_write)

    def _list_fencing_holders(self) -> list[str]:
        """Return the members that may wait for this peer to log an entry after a later step."""
        return [
            name
            for name, h in self._neighbors.reachable.items()
            if h.log.is_fencing and h.log.head.index and h.log.head.step > self._log.head.step
        ]

    def _list_state_holders(self) -> list[str]:
        """Return the reachable members from which an ordinary catch-up obtains the next step."""
        step = self._replica.step
        return [name for name, h in self._neighbors.reachable.items() if h.committed_step >= step]
