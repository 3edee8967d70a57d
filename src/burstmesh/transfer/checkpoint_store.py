"""Holds other workers' boundary values, on the peer and on workers alike."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.transfer.digests import is_boundary_intact
from burstmesh.transfer.messages import (
    Boundary,
    BoundaryCredit,
    BoundaryKey,
    BoundaryOffer,
    CheckpointReply,
    CheckpointRequest,
)
from burstmesh.transfer.weight_verifier import WeightVerifier

_POLL_INTERVAL_S = 1.0
_MAX_SILENT_POLL_COUNT = 5
"""The timeout of a credit. A pause of this process counts as a single poll."""


class CheckpointStore:
    """Keeps the latest generation's values. Beyond `budget_bytes`, the oldest are dropped.

    A worker's budget also covers the values that it is receiving or sending, so a sender must wait
    for a credit. The peer has the memory for one boundary from each worker.

    `on_mismatch` receives the producer's id if values are corrupt on receipt. `on_corrupt` is
    called if they have changed in this store. Corrupt values are never sent, nor those from
    shared weights that `verifier` cannot verify.
    """

    def __init__(
        self,
        runtime: Runtime,
        budget_bytes: int,
        verifier: WeightVerifier,
        on_mismatch: Callable[[int], None],
        on_corrupt: Callable[[], None],
    ) -> None:
        self._runtime = runtime
        self._verifier = verifier
        self._on_mismatch = on_mismatch
        self._on_corrupt = on_corrupt
        self.received_bytes = 0
        self._budget_bytes = budget_bytes
        self._generation = self._stored_bytes = 0
        self._values: dict[tuple[int, BoundaryKey], tuple[Boundary, Buffer]] = {}
        """By lineage id and key."""
        self._offered_bytes: dict[tuple[Link, int, BoundaryKey], int] = {}
        """By link, producer id and key, oldest first."""
        self._reserved_bytes: dict[tuple[Link, int, BoundaryKey], int] = {}
        self._sending: dict[Link, list[Buffer]] = {}

    def start_generation(self, generation: int) -> None:
        if generation > self._generation:
            self._generation, self._stored_bytes, self._values = generation, 0, {}

    def handle_offer(self, link: Link, offer: BoundaryOffer) -> None:
        key = (link, offer.producer_id, offer.key)
        if not offer.byte_count:
            self._reserved_bytes.pop(key, None)
        elif key not in self._reserved_bytes and offer.byte_count <= self._budget_bytes:
            self._offered_bytes[key] = offer.byte_count
        self._grant_credits()

    def handle_boundary(self, link: Link, message: Boundary, values: Buffer) -> None:
        self._reserved_bytes.pop((link, message.producer_id, message.key), None)
        self._store_boundary(message, values)
        self._grant_credits()

    def handle_close(self, link: Link) -> None:
        self._offered_bytes = {k: n for k, n in self._offered_bytes.items() if k[0] is not link}
        self._reserved_bytes = {k: n for k, n in self._reserved_bytes.items() if k[0] is not link}
        self._sending.pop(link, None)
        self._grant_credits()

    def handle_request(self, link: Link, request: CheckpointRequest) -> None:
        """The verification skips the chunks that this process has hashed for the same attempt."""
        keys = self._select_keys(request) if request.generation == self._generation else []
        stored = [self._values[request.lineage_id, key] for key in keys]
        send = partial(self._send_boundaries, link, request, stored)
        unverified = [message for message, _ in stored if message.unverified_location]
        for message in unverified:  # Verifications end in order, and a failure drops later ones.
            on_intact = send if message is unverified[-1] else lambda: None
            self._verifier.verify_boundary(message.producer_id, message.stage_index, on_intact)
        if not unverified:
            send()

    def _grant_credits(self) -> None:
        """Several credits take at most half of the budget, so that stored values survive them."""
        for key, byte_count in list(self._offered_bytes.items()):
            reserved_bytes = sum(self._reserved_bytes.values()) + byte_count
            sending = {id(v): len(v) for buffers in self._sending.values() for v in buffers}
            free_bytes = self._budget_bytes - reserved_bytes - sum(sending.values())
            if free_bytes < 0 or (self._reserved_bytes and 2 * reserved_bytes > self._budget_bytes):
                return
            if self._stored_bytes > free_bytes:
                idle = {k: len(v) for k, (_, v) in self._values.items() if id(v) not in sending}
                excess_bytes = sum(idle.values()) - free_bytes
                for stored_key, stored_bytes in idle.items():
                    if excess_bytes > 0:
                        self._drop_boundary(*stored_key)
                        excess_bytes -= stored_bytes
            self._reserved_bytes[key] = self._offered_bytes.pop(key)
            key[0].send(BoundaryCredit(*key[1:]))
            self._watch_credit(key, -1, 0)

    def _watch_credit(
        self, key: tuple[Link, int, BoundaryKey], previous_bytes: int, poll_count: int
    ) -> None:
        """Close a silent sender's link. Otherwise its values could still exceed the budget."""
        if key not in self._reserved_bytes:
            return
        counts = key[0].get_statistics()  # The credit itself may be queued behind other data.
        total_bytes = counts.received_bytes + counts.arrived_bytes + counts.acknowledged_bytes
        poll_count = poll_count + 1 if total_bytes == previous_bytes else 0
        if poll_count == _MAX_SILENT_POLL_COUNT:
            key[0].close()
        else:
            watch = partial(self._watch_credit, key, total_bytes, poll_count)
            self._runtime.call_later(_POLL_INTERVAL_S, watch)

    def _store_boundary(self, message: Boundary, values: Buffer) -> None:
        self.received_bytes += len(values)
        if not is_boundary_intact(message, values):
            self._on_mismatch(message.producer_id)
            return
        self.start_generation(message.generation)
        if message.generation < self._generation:
            return
        self._drop_boundary(message.lineage_id, message.key)
        self._values[message.lineage_id, message.key] = (message, values)
        self._stored_bytes += len(values)
        while self._stored_bytes > self._budget_bytes:
            self._drop_boundary(*next(iter(self._values)))

    def _select_keys(self, request: CheckpointRequest) -> list[BoundaryKey]:
        """Return each shard's lowest usable gradient boundary, and the activations below it."""
        store = self._verifier.store
        location = store.get_shared_location() if store.generation == self._generation else ""
        keys = [
            key
            for (lineage_id, key), (message, _) in self._values.items()
            if lineage_id == request.lineage_id and message.shard in request.shards
            if message.producer_id < request.role_id  # The peer's `Attempt.lineage` has no others.
            if message.unverified_location in ("", location)
        ]
        gradient_stages: dict[int, int] = {}
        for shard, kind, stage_index in sorted(keys, reverse=True):
            if kind == "gradient" and stage_index > request.top_stage:
                gradient_stages[shard] = stage_index
        selected: list[BoundaryKey] = [
            (shard, "gradient", stage_index) for shard, stage_index in gradient_stages.items()
        ]
        selected += [
            (shard, kind, stage_index)
            for shard, kind, stage_index in sorted(keys, key=lambda key: -key[2])
            if kind == "activation"
            and request.lowest_stage <= stage_index < gradient_stages.get(shard, stage_index + 1)
        ]
        return selected

    def _send_boundaries(
        self, link: Link, request: CheckpointRequest, stored: list[tuple[Boundary, Buffer]]
    ) -> None:
        free_bytes, boundary_count = request.max_bytes, 0
        for message, values in stored:
            free_bytes -= len(values)
            if free_bytes < 0:
                break
            if not is_boundary_intact(message, values):
                self._drop_boundary(message.lineage_id, message.key)
                self._on_corrupt()
                break
            if link.close_reason is None:
                self._sending.setdefault(link, []).append(values)
            reply = replace(message, role_id=request.role_id, unverified_location="")
            link.send(reply, values, partial(self._finish_send, link, values))
            boundary_count += 1
        link.send(CheckpointReply(request.role_id, boundary_count))

    def _finish_send(self, link: Link, values: Buffer) -> None:
        if buffers := self._sending.pop(link, None):
            del buffers[next(i for i, buffer in enumerate(buffers) if buffer is values)]
            self._sending |= {link: buffers} if buffers else {}
            self._grant_credits()

    def _drop_boundary(self, lineage_id: int, key: BoundaryKey) -> None:
        if stored := self._values.pop((lineage_id, key), None):
            self._stored_bytes -= len(stored[1])
