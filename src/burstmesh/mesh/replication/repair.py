"""Replaces a peer's corrupt log records and permanent checkpoints with other members' copies.

Nothing is removed beforehand, so the rest stays usable for as long as no member has a copy.
"""

import logging
from collections.abc import Callable
from functools import partial

import msgspec

from burstmesh.errors import InputError, ProtocolError
from burstmesh.mesh.messages import Fetch, FetchReply, ItemKey
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.disk_queue import DiskQueue
from burstmesh.runtime import Buffer, Runtime
from burstmesh.storage.files import WriteError
from burstmesh.storage.log_entries import LogEntry
from burstmesh.storage.snapshots import PERMANENT_PREFIX, SnapshotHeader
from burstmesh.storage.store import Store
from burstmesh.training.record import StepRecord, hash_bytes

REPAIR_TAG = b"repair"
"""The `digest` of these requests, which separates their replies from those of a catch-up."""
MIN_RETRY_DELAY_S = 1.0
MAX_RETRY_DELAY_S = 10.0

logger = logging.getLogger(__name__)


def decode_records(payload: Buffer) -> list[StepRecord]:
    try:
        return msgspec.msgpack.decode(payload, type=list[StepRecord])
    except msgspec.DecodeError as error:
        raise ProtocolError(f"invalid step records: {error}") from None


class Requester:
    """Has one request at a time, and asks the next member after a delay without progress."""

    def __init__(self, runtime: Runtime, neighbors: Neighbors) -> None:
        self.key: ItemKey | None = None
        self._runtime = runtime
        self._neighbors = neighbors
        self._attempt_count = 0
        self._delay_s = MIN_RETRY_DELAY_S
        self._retry_at = 0.0

    @property
    def is_due(self) -> bool:
        return bool(self._neighbors.reachable) and self._runtime.get_time() >= self._retry_at

    def request_item(self, key: ItemKey, server: str | None = None) -> None:
        if server is None:
            names = sorted(self._neighbors.reachable)
            server = names[self._attempt_count % len(names)]
            self._attempt_count += 1
        self.key, self._retry_at = key, self._runtime.get_time() + self._delay_s
        self._delay_s = min(1.5 * self._delay_s, MAX_RETRY_DELAY_S)
        self._neighbors.send(server, Fetch(key))

    def record_progress(self) -> None:
        self._delay_s = MIN_RETRY_DELAY_S


class LogRepair:
    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        disk: DiskQueue,
        neighbors: Neighbors,
        on_repair: Callable[[], None],
    ) -> None:
        self._runtime = runtime
        self._log = store.log
        self._disk = disk
        self._on_repair = on_repair
        self._requester = Requester(runtime, neighbors)
        self._is_writing = False

    def handle_tick(self) -> None:
        if self._requester.is_due and not self._is_writing:
            self._request_after(0)

    def handle_reply(self, server: str, reply: FetchReply, payload: Buffer) -> None:
        if reply.key != self._requester.key or not reply.is_found or self._is_writing:
            return
        records, damaged_steps = decode_records(payload), set(self._log.list_damaged_steps())
        entries = [LogEntry(record, 0.0) for record in records if record.step in damaged_steps]
        self._requester.key = None

        def finish_write() -> None:
            self._is_writing = False
            if repaired_steps := damaged_steps.difference(self._log.list_damaged_steps()):
                count, first_step = len(repaired_steps), min(repaired_steps)
                logger.info("fetched %d lost log records again, from step %d", count, first_step)
                self._runtime.record_event("log_repair", first_step)
                self._requester.record_progress()
                self._on_repair()
            self._request_after(records[-1].step, server)

        if records:
            self._is_writing = True
            repair = partial(self._log.repair_entries, entries, is_committed=True)
            self._disk.submit(repair, finish_write)

    def _request_after(self, last_step: int, server: str | None = None) -> None:
        if step := next((s for s in self._log.list_damaged_steps() if s > last_step), None):
            self._requester.request_item(ItemKey("records", step, REPAIR_TAG), server)


class CheckpointRepair:
    """Writes only the header and the chunks that are corrupt, in place."""

    def __init__(self, runtime: Runtime, store: Store, neighbors: Neighbors) -> None:
        self._runtime = runtime
        self._store = store
        self._requester = Requester(runtime, neighbors)
        self._missing_keys: dict[int, list[ItemKey]] = {}
        self._last_step = 0
        self._is_busy = False

    def handle_tick(self) -> None:
        steps = sorted(self._store.corrupt_permanent_steps.copy())
        if not steps or self._is_busy or not self._requester.is_due:
            return
        # Each step has its turn, since no member may have some of them.
        step = self._last_step = next((s for s in steps if s > self._last_step), steps[0])
        if keys := self._missing_keys.get(step):
            self._requester.request_item(keys[0])
        else:
            self._submit_job(partial(self._list_missing_keys, step), partial(self._set_keys, step))

    def handle_reply(self, server: str, reply: FetchReply, payload: Buffer) -> None:
        key = reply.key
        keys = self._missing_keys.get(key.step)
        if not (reply.is_found and keys and key == keys[0]) or self._is_busy:
            return

        def write_item() -> list[ItemKey]:
            self._write_item(key, payload)
            return keys[1:]

        def request_next(remaining_keys: list[ItemKey]) -> None:
            self._missing_keys[key.step] = remaining_keys
            self._requester.record_progress()
            if remaining_keys:
                self._requester.request_item(remaining_keys[0], server)

        self._submit_job(write_item, request_next)

    def _set_keys(self, step: int, keys: list[ItemKey]) -> None:
        self._missing_keys[step] = keys
        if not keys:
            logger.info("the permanent checkpoint of step %d needs no further repair", step)
            self._store.corrupt_permanent_steps.discard(step)

    def _list_missing_keys(self, step: int) -> list[ItemKey]:
        snapshots = self._store.snapshots
        if step not in snapshots.list_steps(PERMANENT_PREFIX):
            return []
        if not (header := self._store.read_snapshot_header(step)):
            return [ItemKey("snapshot_header", step, REPAIR_TAG)]
        indices = snapshots.find_invalid_chunks(header)
        return [ItemKey("snapshot_chunk", step, REPAIR_TAG, index) for index in indices]

    def _write_item(self, key: ItemKey, payload: Buffer) -> None:
        """An item that does not match the step's record is dropped, and later requested again."""
        store = self._store
        if key.kind == "snapshot_chunk":
            header = store.read_snapshot_header(key.step)
            if header and hash_bytes(payload) == header.chunk_hashes[key.chunk_index]:
                store.snapshots.repair_chunk(header, key.chunk_index, payload)
            return
        try:
            header = msgspec.msgpack.decode(payload, type=SnapshotHeader)
        except msgspec.DecodeError:
            return
        if (record := store.log.read_record(key.step)) and record.checksum == header.checksum:
            store.snapshots.repair_header(header)

    def _submit_job(
        self, job: Callable[[], list[ItemKey]], on_done: Callable[[list[ItemKey]], None]
    ) -> None:
        def finish_job(keys: list[ItemKey]) -> None:
            self._is_busy = False
            on_done(keys)

        def handle_error(error: Exception) -> None:
            if not isinstance(error, WriteError | InputError):
                raise error
            logger.warning("not repairing a permanent checkpoint yet: %s", error)
            self._runtime.call_later(MAX_RETRY_DELAY_S, partial(setattr, self, "_is_busy", False))

        self._is_busy = True
        self._runtime.submit("scrub", job, finish_job, handle_error)
