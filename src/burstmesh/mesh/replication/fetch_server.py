"""Answers other peers' requests for records, gradients, snapshots and manifests."""

from collections import defaultdict
from functools import partial
from itertools import islice

import msgspec

from burstmesh.data.added_manifests import AddedManifests
from burstmesh.errors import InputError
from burstmesh.mesh.messages import FetchReply, ItemKey
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.replication.fetcher import REQUESTS_PER_SERVER
from burstmesh.mesh.replication.repair import REPAIR_TAG
from burstmesh.mesh.replication.replica import Replica
from burstmesh.mesh.replication.retention import Retention
from burstmesh.mesh.replication.verified_state import CHANGED_CHUNK_FAULT
from burstmesh.runtime import Buffer, Runtime
from burstmesh.storage.store import Store
from burstmesh.training.record import StepRecord, hash_bytes

RECORD_BYTES_PER_REPLY = 1 << 18
"""A reply exceeds this by at most one record."""
MAX_RECORDS_PER_REPLY = 256
MAX_PENDING_REQUESTS = 2 * REQUESTS_PER_SERVER
"""For each requester. Further requests are refused, and a repeat of a pending one is ignored."""


class FetchServer:
    def __init__(
        self,
        runtime: Runtime,
        store: Store,
        replica: Replica,
        retention: Retention,
        neighbors: Neighbors,
        manifests: AddedManifests | None,
    ) -> None:
        self._manifests = manifests
        self._runtime = runtime
        self._store = store
        self._replica = replica
        self._retention = retention
        self._neighbors = neighbors
        self._reading: defaultdict[str, set[ItemKey]] = defaultdict(set)
        self._sending: defaultdict[str, set[ItemKey]] = defaultdict(set)

    def list_recipients(self) -> tuple[str, ...]:
        """Return the requesters whose links are carrying a reply."""
        return tuple(name for name, keys in self._sending.items() if keys)

    def handle_link_close(self, requester: str) -> None:
        self._sending.pop(requester, None)

    def handle_fetch(self, requester: str, key: ItemKey) -> None:
        pending_keys = self._reading[requester] | self._sending[requester]
        if key in pending_keys:
            return
        if len(pending_keys) >= MAX_PENDING_REQUESTS:
            self._neighbors.send(requester, FetchReply(key, is_found=False))
            return
        self._reading[requester].add(key)
        if key.kind == "gradient_chunk" and key.step >= self._replica.step:
            self._serve_held_chunk(requester, key)
            return
        if key.kind not in ("records", "manifest") and key.digest != REPAIR_TAG:
            self._retention.pin_step(requester, key.step - (key.kind == "gradient_chunk"))
        finish = partial(self._finish_read, requester, key)

        def handle_error(error: Exception) -> None:
            if not isinstance(error, InputError):
                raise error
            if key.kind not in ("records", "manifest") and key.digest != REPAIR_TAG:
                self._retention.suspend_offer(key.step, key.kind == "gradient_chunk", error)
            self._send_reply(requester, key, None)

        self._runtime.submit("fetch", partial(self._read_item, key), finish, handle_error)

    def _serve_held_chunk(self, requester: str, key: ItemKey) -> None:
        """This does not wait for the disk, which may be why the requester needs the chunk."""
        packed = self._replica.get_chunk(key.step, key.digest)

        def finish_check(is_corrupt: bool) -> None:
            if is_corrupt and packed is self._replica.get_chunk(key.step, key.digest):
                self._replica.report_fault(CHANGED_CHUNK_FAULT)
            self._send_reply(requester, key, None if is_corrupt else packed)

        def is_corrupt() -> bool:
            return packed is not None and hash_bytes(packed) != key.digest

        self._runtime.submit("all_reduce-0", is_corrupt, finish_check)

    def _read_item(self, key: ItemKey) -> tuple[bytes | None, bool]:
        """Return the item, and whether its absence would mean that the disk is corrupt."""
        store, manifests = self._store, self._manifests
        if key.kind == "manifest":
            return manifests.read_piece(
                key.digest.hex(), key.chunk_index
            ) if manifests else None, False
        if key.kind == "records":
            records, size_bytes = [], 0
            # A lost record is omitted, since no member may have it.
            steps = range(key.step, store.log.head.step + 1)
            for record in islice(
                filter(None, map(self._read_record, steps)), MAX_RECORDS_PER_REPLY
            ):
                if size_bytes > RECORD_BYTES_PER_REPLY:
                    break
                records.append(msgspec.Raw(msgspec.msgpack.encode(record)))
                size_bytes += len(records[-1])
            return msgspec.msgpack.encode(records) if records else None, False
        if key.kind == "gradient_chunk":
            packed = store.gradients.read_chunk(key.step, key.digest)
            logged = store.log.read_record(key.step) if packed is None else None
            return packed, bool(logged and key.digest in logged.gradient_hashes)
        header = store.snapshots.read_header(key.step)
        if header is None or key.chunk_index >= len(header.chunk_hashes):
            return None, header is None
        if key.kind == "snapshot_header":
            return msgspec.msgpack.encode(header), True
        return store.snapshots.read_chunk(header, key.chunk_index), True

    def _read_record(self, step: int) -> StepRecord | None:
        """Return the complete record of an offered snapshot, or else the logged or a recent one."""
        store, is_verified = self._store, step in self._retention.snapshot_steps
        record = store.read_snapshot_record(step) if is_verified else None
        return record or store.log.read_record(step) or self._replica.recent_records.get(step)

    def _finish_read(self, requester: str, key: ItemKey, result: tuple[bytes | None, bool]) -> None:
        item, is_expected = result
        if key.kind == "records":
            self._retention.handle_corrupt_records()
        elif item is None and is_expected:
            if key.kind == "gradient_chunk":
                self._retention.discard_gradient(key.step)
            else:
                self._retention.discard_snapshot(key.step)
        self._send_reply(requester, key, item)

    def _send_reply(self, requester: str, key: ItemKey, item: Buffer | None) -> None:
        self._reading[requester].remove(key)
        reply, link = FetchReply(key, item is not None), self._neighbors.get_link(requester)
        if item and link:
            self._sending[requester].add(key)
            link.send(reply, item, partial(self._sending[requester].discard, key))
        else:
            self._neighbors.send(requester, reply, item or b"")
