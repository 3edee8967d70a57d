"""Obtains the committed records and the gradients that a peer lacks.

A lagging peer replays gradients, or fetches a snapshot if that is cheaper or no server sends them.
It only ever pulls, so it costs the others bandwidth but never holds up a commit.
"""

import logging
from collections.abc import Callable

from burstmesh.errors import ProtocolError
from burstmesh.mesh.messages import FetchReply, ItemKey
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.mesh.replication.fetcher import Fetcher
from burstmesh.mesh.replication.log_exchange import COPY_TAG, LogExchange
from burstmesh.mesh.replication.repair import (
    REPAIR_TAG,
    CheckpointRepair,
    LogRepair,
    decode_records,
)
from burstmesh.mesh.replication.replica import Replica
from burstmesh.mesh.replication.retention import Retention
from burstmesh.mesh.replication.snapshot_download import SnapshotDownload
from burstmesh.runtime import Buffer, Runtime
from burstmesh.storage.log_entries import is_abbreviated
from burstmesh.storage.store import Store
from burstmesh.training.record import StepRecord, hash_bytes

SNAPSHOT_COST_STEPS = 12
"""Fetching a snapshot costs about as much as replaying this many gradients."""
PREFETCH_BYTES = 256 << 20
MAX_PREFETCH_STEPS = 8

logger = logging.getLogger(__name__)


class CatchUp:
    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        replica: Replica,
        retention: Retention,
        disk: DiskQueue,
        neighbors: Neighbors,
        until_step: int,
        on_progress: Callable[[], None],
        on_log_repair: Callable[[], None] = lambda: None,
    ) -> None:
        self.fetcher = Fetcher(runtime, neighbors)
        self.download: SnapshotDownload | None = None
        self.log_exchange = LogExchange(
            runtime, store.log, replica, neighbors, until_step, on_progress
        )
        self._runtime = runtime
        self._store = store
        self._replica = replica
        self._retention = retention
        self._disk = disk
        self._neighbors = neighbors
        self._until_step = until_step
        self._on_progress = on_progress
        self._records: dict[int, StepRecord] = {}
        self._log_repair = LogRepair(runtime, store, disk, neighbors, on_log_repair)
        self._checkpoint_repair = CheckpointRepair(runtime, store, neighbors)

    @property
    def known_step(self) -> int:
        """The highest step that this peer knows to be committed."""
        steps = (heartbeat.committed_step for heartbeat in self._neighbors.reachable.values())
        return max(self._store.log.head.step, max(steps, default=0))

    @property
    def is_step_unavailable(self) -> bool:
        """Whether the next step is logged here, but neither stored here nor held by a neighbor."""
        step, reachable = self._replica.step, self._neighbors.reachable
        if (
            self._replica.is_busy
            or step > self._store.log.head.step
            or any(heartbeat.committed_step >= step for heartbeat in reachable.values())
        ):
            return False
        record = self.get_record()
        return not record or bool(self._replica.find_missing(step, record.gradient_hashes))

    @property
    def member_lost_steps(self) -> dict[str, int]:
        """The `FaultReport.lost_step` of each reachable member, by name."""
        return {name: h.faults.lost_step for name, h in self._neighbors.reachable.items()}

    def get_record(self) -> StepRecord | None:
        """Return the committed record of the replica's next step, if it has been fetched."""
        return self._records.get(self._replica.step)

    def handle_commit(self) -> None:
        step = self._replica.step
        self._records = {s: record for s, record in self._records.items() if s >= step}
        self.download, self._retention.download_step = None, 0

    def handle_tick(self) -> None:
        self.fetcher.expire_requests()
        self._log_repair.handle_tick()
        self._checkpoint_repair.handle_tick()
        self.log_exchange.handle_tick(is_downloading=self.download is not None)

    def add_record(self, record: StepRecord) -> None:
        """Use `record`, whose hash is known to be committed, as if it had been fetched."""
        self._records[record.step] = record

    def request_records(self) -> None:
        """Fetch the first record that the replay window lacks, and those after it."""
        step = next((s for s in self._get_replay_window() if s not in self._records), None)
        if step is None:
            return
        if self._store.log.read_complete_record(step):
            self.fetcher.request_items([ItemKey("records", step)], [self._neighbors.name])
        reachable = self._neighbors.reachable
        servers = [
            name for name, heartbeat in reachable.items() if heartbeat.committed_step >= step
        ]
        # Only a peer that still has the gradient is certain to have the complete record.
        servers = self._list_gradient_servers(step) or servers
        self.fetcher.request_items([ItemKey("records", step)], servers)

    def request_gradient(self, record: StepRecord) -> None:
        """Fetch the missing chunks of `record`, preferably from peers that have logged it."""
        step, reachable = record.step, self._neighbors.reachable
        servers = self._list_gradient_servers(step) or [
            name for name, heartbeat in reachable.items() if heartbeat.committed_step == step - 1
        ]
        digests = self._replica.find_missing(step, record.gradient_hashes)
        self.fetcher.request_items((ItemKey("gradient_chunk", step, d) for d in digests), servers)

    def prefetch_steps(self) -> None:
        """Fetch later steps during the replay, which must be faster than training."""
        self.request_records()
        for step in self._get_replay_window():
            if record := self._records.get(step):
                self.request_gradient(record)

    def continue_download(self) -> bool:
        """Start, continue or abandon a snapshot download. Return whether one is running."""
        reachable, step = self._neighbors.reachable, self._replica.step
        if self.download is None:
            if self.known_step < step:
                return False
            # If no server of the gradient sends it, another member's snapshot is the only way on.
            holders = self._list_gradient_servers(step)
            silent = {name for name in holders if self.fetcher.has_expired_request(name, step)}
            offered = {
                s for n, h in reachable.items() if n not in silent for s in h.fetch.snapshot_steps
            }
            snapshot_step = max((s for s in offered if s <= self._until_step), default=0)
            first_useful_step = step + SNAPSHOT_COST_STEPS * (len(holders) > len(silent))
            is_busy = self._replica.is_busy or self._retention.is_writing
            if snapshot_step < first_useful_step or is_busy:
                return False
            logger.info("fetching the snapshot of step %d", snapshot_step)
            self._retention.download_step = snapshot_step
            self.download = SnapshotDownload(
                self._runtime,
                self._store,
                self._replica,
                self._disk,
                self.fetcher,
                snapshot_step,
                self._on_progress,
            )
        download = self.download
        servers = [name for name, h in reachable.items() if download.step in h.fetch.snapshot_steps]
        if download.is_waiting_for_servers and not servers:
            self.download, self._retention.download_step = None, 0
            return False
        download.request_items(servers)
        return True

    def handle_reply(self, server: str, reply: FetchReply, payload: Buffer) -> None:
        key, download = reply.key, self.download
        if key.digest == REPAIR_TAG:
            repair = self._log_repair if key.kind == "records" else self._checkpoint_repair
            repair.handle_reply(server, reply, payload)
            return
        if key.digest == COPY_TAG:
            self.log_exchange.handle_reply(server, reply, payload)
            return
        records = decode_records(payload) if reply.is_found and key.kind == "records" else []
        is_omitted = bool(records) and records[0].step != key.step
        self.fetcher.handle_reply(server, key, reply.is_found and not is_omitted)
        if not reply.is_found:
            return
        if key.kind == "records":
            self._handle_records(records, key.step)
        elif key.kind == "gradient_chunk":
            if hash_bytes(payload) != key.digest:
                raise ProtocolError(f"a gradient chunk of step {key.step} has a wrong hash")
            self._runtime.record_event("catch_up", key.step)
            self._replica.add_chunk(key.step, key.digest, payload)
        elif download and download.step == key.step:
            if key.kind == "snapshot_header":
                download.handle_header(payload)
            else:
                download.handle_chunk(key.chunk_index, payload)

    def _handle_records(self, records: list[StepRecord], first_step: int) -> None:
        if records and self.download:
            self.download.handle_records(records, first_step)
        else:
            self._store.log.check_records(records[:1])
            complete_records = (record for record in records if not is_abbreviated(record))
            self._records |= {r.step: r for r in complete_records if r.step >= self._replica.step}

    def _get_replay_window(self) -> range:
        gradient_bytes = 2 * self._replica.state.layout.size
        step_count = min(max(PREFETCH_BYTES // gradient_bytes, 2), MAX_PREFETCH_STEPS)
        return range(self._replica.step, min(self._replica.step + step_count, self._until_step + 1))

    def _list_gradient_servers(self, step: int) -> list[str]:
        return [
            name
            for name, heartbeat in self._neighbors.reachable.items()
            if heartbeat.fetch.first_gradient_step <= step <= heartbeat.committed_step
        ]
