"""Holds other workers' boundary values, on the peer and on workers alike."""

from collections.abc import Callable
from functools import partial

from msgspec.structs import replace

from burstmesh.runtime import Buffer, Link
from burstmesh.transfer.digests import is_boundary_intact
from burstmesh.transfer.messages import Boundary, BoundaryKey, CheckpointReply, CheckpointRequest
from burstmesh.transfer.weight_verifier import WeightVerifier


class CheckpointStore:
    """Keeps the latest generation's values. Beyond `budget_bytes`, the oldest are dropped.

    `on_mismatch` receives the producer's id if values are corrupt on receipt. `on_corrupt` is
    called if they have changed in this store. Corrupt values are never sent, nor those from
    shared weights that `verifier` cannot verify.
    """

    def __init__(
        self,
        budget_bytes: int,
        verifier: WeightVerifier,
        on_mismatch: Callable[[int], None],
        on_corrupt: Callable[[], None],
    ) -> None:
        self._verifier = verifier
        self._on_mismatch = on_mismatch
        self._on_corrupt = on_corrupt
        self.received_bytes = 0
        self._budget_bytes = budget_bytes
        self._generation = self._stored_bytes = 0
        self._values: dict[tuple[int, BoundaryKey], tuple[Boundary, Buffer]] = {}
        """By lineage id and key."""

    def start_generation(self, generation: int) -> None:
        if generation > self._generation:
            self._generation, self._stored_bytes, self._values = generation, 0, {}

    def handle_boundary(self, message: Boundary, values: Buffer) -> None:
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
            link.send(replace(message, role_id=request.role_id, unverified_location=""), values)
            boundary_count += 1
        link.send(CheckpointReply(request.role_id, boundary_count))

    def _drop_boundary(self, lineage_id: int, key: BoundaryKey) -> None:
        if stored := self._values.pop((lineage_id, key), None):
            self._stored_bytes -= len(stored[1])
