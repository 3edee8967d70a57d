"""Fetches one snapshot, and the records before it, from several servers.

Chunks go straight to a partial snapshot file. A later download of the same step, in this process
or another, keeps every chunk there whose hash matches.
"""

import logging
from collections.abc import Callable
from functools import partial
from itertools import islice

import msgspec

from burstmesh.errors import ProtocolError
from burstmesh.mesh.messages import ItemKey
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.mesh.replication.fetcher import Fetcher
from burstmesh.mesh.replication.replica import Replica
from burstmesh.runtime import Buffer, Runtime
from burstmesh.storage.log_entries import LogEntry, StoredData, is_abbreviated
from burstmesh.storage.snapshots import PARTIAL_PREFIX, CorruptSnapshotError, SnapshotHeader
from burstmesh.storage.store import Store
from burstmesh.training.record import StepRecord, hash_bytes

MAX_UNWRITTEN_CHUNKS = 32

logger = logging.getLogger(__name__)


class SnapshotDownload:
    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        replica: Replica,
        disk: DiskQueue,
        fetcher: Fetcher,
        step: int,
        on_progress: Callable[[], None],
    ) -> None:
        self.step = step
        self.is_waiting_for_servers = True
        """False once every chunk has arrived; the download then is not abandoned."""
        self._runtime = runtime
        self._store = store
        self._replica = replica
        self._disk = disk
        self._fetcher = fetcher
        self._on_progress = on_progress
        self._record: StepRecord | None = None
        self._header: SnapshotHeader | None = None
        self._missing_chunks: dict[int, None] | None = None
        self._write_count = 0

    def request_items(self, servers: list[str]) -> None:
        if self._record is None:
            if not self._write_count:
                first_step = min(self._store.log.head.step + 1, self.step)
                self._fetcher.request_items([ItemKey("records", first_step)], servers)
        elif self._header is None:
            self._fetcher.request_items([ItemKey("snapshot_header", self.step)], servers)
        elif self._missing_chunks:
            indices = islice(self._missing_chunks, max(0, MAX_UNWRITTEN_CHUNKS - self._write_count))
            keys = (ItemKey("snapshot_chunk", self.step, chunk_index=index) for index in indices)
            self._fetcher.request_items(keys, servers)
        elif self._missing_chunks is not None and self.is_waiting_for_servers:
            self.is_waiting_for_servers = False
            self._finish_download(self._header, self._record)

    def handle_records(self, records: list[StepRecord], first_step: int = 0) -> None:
        """`records` are those from `first_step` on that their server has not lost."""
        if self._record or self._write_count or first_step > self._store.log.head.step + 1:
            return
        # The snapshot's own record is logged last, once the snapshot is durable.
        complete_records = (record for record in records if not is_abbreviated(record))
        self._record = next((r for r in complete_records if r.step == self.step), None)
        if earlier_records := [record for record in records if record.step < self.step]:
            self._write_count += 1
            self._replica.append_records(earlier_records, StoredData.NOTHING, self._finish_write)

    def handle_header(self, payload: Buffer) -> None:
        if self._header or self._record is None:
            return
        try:
            header = msgspec.msgpack.decode(payload, type=SnapshotHeader)
        except msgspec.DecodeError as error:
            raise ProtocolError(f"invalid snapshot header: {error}") from None
        if header.checksum != self._record.checksum:
            raise ProtocolError(f"the snapshot of step {self.step} does not match its record")
        self._header = header
        snapshots, invalid_chunks = self._store.snapshots, list[int]()

        def scan_partial_file() -> None:
            snapshots.remove_partials(except_step=self.step)
            snapshots.remove_unreadable_partial(self.step)
            invalid_chunks[:] = snapshots.find_invalid_chunks(header, PARTIAL_PREFIX)

        def start_chunks() -> None:
            self._missing_chunks = dict.fromkeys(invalid_chunks)
            self._on_progress()

        self._disk.submit(scan_partial_file, start_chunks)

    def handle_chunk(self, chunk_index: int, payload: Buffer) -> None:
        if not (self._header and self._missing_chunks and chunk_index in self._missing_chunks):
            return
        if hash_bytes(payload) != self._header.chunk_hashes[chunk_index]:
            raise ProtocolError(f"chunk {chunk_index} of snapshot {self.step} has a wrong hash")
        del self._missing_chunks[chunk_index]
        self._write_count += 1
        write = partial(self._store.snapshots.write_chunk, self.step, chunk_index, payload)
        self._disk.submit(write, self._finish_write)

    def _finish_download(self, header: SnapshotHeader, record: StepRecord) -> None:
        errors: list[CorruptSnapshotError] = []
        parent = self._store.log.read_entry(self.step - 1)
        entry = LogEntry(record, parent.committed_at if parent else 0.0, StoredData.SNAPSHOT)

        def finish_file() -> None:
            try:
                self._store.snapshots.finish(header, entry)
            except CorruptSnapshotError as error:
                errors.append(error)

        def install_or_repeat() -> None:
            if not errors:
                self._replica.install_snapshot(header, record)
                return
            logger.warning("fetching the corrupt chunks again: %s", errors[0])
            self._header, self._missing_chunks, self.is_waiting_for_servers = None, None, True
            self._on_progress()

        self._disk.submit(finish_file, install_or_repeat)

    def _finish_write(self) -> None:
        self._write_count -= 1
        self._runtime.record_event("catch_up", self.step)
        self._on_progress()
