"""Requests the weights that a worker lacks, and verifies them by digest.

Each stripe has its own source and its own window of requests, and a relay requests its stripe
first. So a stripe flows down its tree whatever the other stripes do.
"""

import math
from collections.abc import Callable, Iterable, Sequence
from functools import partial
from itertools import filterfalse, islice, takewhile

from burstmesh.errors import ProtocolError
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.shards import ChunkSet
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.connections import Connections
from burstmesh.transfer.messages import (
    MissingDeltas,
    SharedWeights,
    WeightMismatch,
    WeightRequest,
    Weights,
    WeightSpec,
)
from burstmesh.transfer.shared_memory import Segment
from burstmesh.transfer.weight_coding import apply_delta, compute_digest
from burstmesh.transfer.weight_store import WeightStore

_SEQUENTIAL_WINDOW = 2
"""In chunks. A source answers each request in the order of the chunk indices."""
LOCK_TIMEOUT_S = 5.0
"""A reader that locks the own segment for longer is probably suspended, and loses its claim. A new
segment would not fit the memory cap, which the pages of the locked one still count against."""


class WeightFetcher:
    """Calls `on_chunks` whenever `store` has gained chunks."""

    def __init__(
        self,
        runtime: Runtime,
        store: WeightStore,
        plan: MemoryPlan,
        connections: Connections,
        on_chunks: Callable[[], None],
    ) -> None:
        self.is_sequential = False
        """For the rest of the generation, chunks arrive in order of urgency, at a lower rate."""
        self.resumed_visit = 0
        """For the requests of the rest of the generation."""
        self._runtime = runtime
        self._store = store
        self._keeps_weights = plan.keeps_weights
        self._only_maps = plan.only_verifies_weights
        self._is_aggregator = not plan.max_shards
        self._keeps_all_deltas = plan.relay_bytes >= plan.weight_bytes // 4
        self._requests_all_deltas = self._is_aggregator and plan.relay_bytes >= plan.weight_bytes
        """A round trip through the event loop of a large pool's peer can take a second."""
        self._window = plan.fetch_bytes // max(store.sizes)
        self._connections = connections
        self._on_chunks = on_chunks
        self._spec = WeightSpec()
        self._missing: list[dict[int, None]] = []
        """For each stripe, the chunks to fetch, most urgent first."""
        self._requested: dict[int, Link] = {}
        self._decoding: set[int] = set()
        self._forwarded: dict[int, int] = {}
        """The sizes of the deltas in `_decoding` that are relayed, and have left the window."""
        self._forwarded_bytes = 0
        self._max_forwarded_bytes = plan.relay_bytes * self._is_aggregator
        self._can_map = True
        self._awaits_own_segment = False
        self._lock_deadline = math.inf
        self._unusable_bases: set[int] = set()
        self._announced: dict[int, tuple[bytes, Segment]] = {}
        """With their digests, the chunks that can be mapped, even after their owner has died."""

    def get_missing(self) -> ChunkSet:
        indices = (index for stripe in self._missing if not self._only_maps for index in stripe)
        decoding = self._decoding - self._forwarded.keys()
        return ChunkSet.from_indices(index for index in indices if index not in decoding)

    def start_generation(self) -> None:
        self._spec, self._missing, self._requested = WeightSpec(), [], {}
        self._unusable_bases, self._announced = set(), {}
        self.is_sequential, self.resumed_visit = False, 0
        self._lock_deadline = math.inf

    def select_chunks(self, spec: WeightSpec, needed: Sequence[int]) -> None:
        """Hold the relayed stripe and `needed`, which is in order of urgency. Evict the rest."""
        store, stripe_count = self._store, len(spec.sources)
        for location in spec.base_locations:
            store.segments.open_segment(location)
        if spec.sources != self._spec.sources:
            self._can_map, self._awaits_own_segment = True, False
            self._requested = {
                index: link
                for index, link in self._requested.items()
                if stripe_count
                and link is self._connections.get_link(spec.sources[index % stripe_count])
            }
        self._spec = spec
        stripe = spec.relayed_stripe
        relayed = () if stripe is None else range(stripe, len(store.sizes), stripe_count)
        selected = dict.fromkeys([*needed, *relayed] if self.is_sequential else [*relayed, *needed])
        store.evict_chunks(store.buffers.keys() - selected.keys())
        self._requested = {i: link for i, link in self._requested.items() if i in selected}
        self._missing = [{} for _ in spec.sources]
        for index in selected if stripe_count else ():
            if index not in store.buffers:
                self._missing[index % stripe_count][index] = None
        self._map_chunks(selected)
        self.request_chunks()

    def request_chunks(self) -> None:
        """Call it periodically too, since no message announces a base or a released lock."""
        if self._awaits_own_segment and not self._claim_own_segment():
            return
        self._awaits_own_segment = False
        if len(self._requested) + len(self._forwarded) == sum(map(len, self._missing)):
            return
        total_window = min(self._window, _SEQUENTIAL_WINDOW) if self.is_sequential else self._window
        store = self._store
        window = max(1, total_window * store.chunk_indices.step // max(1, len(self._missing)))
        for address, missing in zip(self._spec.sources, self._missing, strict=True):
            unreceived = filterfalse(self._forwarded.__contains__, missing)
            next_chunks = list(islice(unreceived, window))
            due = [i for i in next_chunks if i not in self._requested and i not in self._decoding]
            if self._spec.awaits_bases:
                due = [index for index in due if store.find_base(index)]
            # Refilling half of the window at a time saves messages.
            if due and (2 * len(due) >= len(next_chunks) or due[0] == next_chunks[0]):
                if self._requests_all_deltas and not self.is_sequential:
                    pending = self._requested.keys() | self._decoding
                    due += takewhile(self._find_base, filterfalse(pending.__contains__, unreceived))
                self._send_request(address, due)

    def handle_missing_deltas(self, link: Link, message: MissingDeltas) -> None:
        if message.generation == self._store.generation:
            self._send_request(None, [i for i in message.chunks if self._requested.get(i) is link])

    def handle_weights(self, message: Weights, payload: Buffer) -> None:
        store, index = self._store, message.chunk_index
        if message.generation != store.generation or self._requested.pop(index, None) is None:
            return
        if not message.is_delta and len(payload) != store.sizes[index]:
            raise ProtocolError(f"weight chunk {index} has a size of {len(payload)} bytes")
        if (holder := self._claim_own_segment() if self._keeps_weights else payload) is None:
            self._awaits_own_segment = True
            return
        segments, base_segment = store.segments, self._find_base(index)
        base = segments.view_chunk(base_segment, index) if base_segment else None
        has_foreign_base = message.is_delta and base_segment is not holder

        def decode_chunk() -> bool:
            if not isinstance(holder, Segment):
                return compute_digest(payload) == message.digest
            output = segments.view_chunk(holder, index)
            if not message.is_delta:
                output[:] = payload
            elif base is not None:
                apply_delta(base, payload, output)
            is_intact = compute_digest(output) == message.digest
            if not is_intact and has_foreign_base and base is not None:
                output[:] = base  # Its owner, the previous aggregator, may have applied the delta.
                is_intact = compute_digest(output) == message.digest
            if has_foreign_base and base_segment:
                segments.unmap_chunk(base_segment, index)
            return is_intact

        self._decoding.add(index)
        fields = (store.entry_count, message, payload, holder, has_foreign_base)
        self._runtime.submit("weights", decode_chunk, partial(self._finish_chunk, *fields))
        # Decoding is slower than the links, and no other host should wait for it.
        used_bytes = store.delta_bytes + self._forwarded_bytes + len(payload)
        if message.is_delta and used_bytes <= self._max_forwarded_bytes:
            self._forwarded[index] = len(payload)
            self._forwarded_bytes += len(payload)
            store.add_delta(index, payload, message.digest)
            self._on_chunks()
            self.request_chunks()

    def handle_shared(self, link: Link, message: SharedWeights) -> None:
        """A source also announces chunks that this worker has not requested, even a former one."""
        store, sources = self._store, self._spec.sources
        stripes = [i for i, s in enumerate(sources) if self._connections.get_link(s) is link]
        if message.generation != store.generation or not stripes:
            return
        segment = store.segments.open_segment(message.location)
        self._can_map = segment is not None
        is_stale = segment and not store.segments.acquire_segment(segment, message.claim_number)
        indices = [index for index in message.digests if index % len(sources) in stripes]
        for index in indices:
            self._requested.pop(index, None)
            if segment and not is_stale:
                self._announced[index] = (message.digests[index], segment)
        if not is_stale:
            self._map_chunks(indices)
            self.request_chunks()

    def handle_close(self, link: Link) -> None:
        self._requested = {i: other for i, other in self._requested.items() if other is not link}

    def _claim_own_segment(self) -> Segment | None:
        now = self._runtime.get_time()
        self._lock_deadline = min(self._lock_deadline, now + LOCK_TIMEOUT_S)
        return self._store.claim_own_segment(ignores_locks=now >= self._lock_deadline)

    def _send_request(self, address: str | None, indices: list[int]) -> None:
        store = self._store
        if link := self._connections.get_link(address):
            self._requested.update(dict.fromkeys(indices, link))
            request = WeightRequest(
                store.generation,
                ChunkSet.from_indices(() if self._only_maps else indices),
                ChunkSet.from_indices(filter(self._find_base, indices)),
                store.memory.beacon if self._can_map else None,
                store.entry_count,
                self.resumed_visit,
                needs_deltas=self._is_aggregator and address is not None,
            )
            link.send(request)

    def _map_chunks(self, indices: Iterable[int]) -> None:
        """Add those of `indices` that are missing, and have been announced."""
        missing = self._missing
        announced = [i for i in indices if i in self._announced and i not in self._decoding]
        if due := [
            index for index in announced if missing and index in missing[index % len(missing)]
        ]:
            for index in due:
                self._add_chunk(index, *self._announced[index])
            self._on_chunks()

    def _find_base(self, index: int) -> Segment | None:
        is_usable = self._keeps_weights and index not in self._unusable_bases
        return self._store.find_base(index) if is_usable else None

    def _finish_chunk(
        self,
        entry_count: int,
        message: Weights,
        payload: Buffer,
        holder: Segment | Buffer,
        has_foreign_base: bool,
        is_intact: bool,
    ) -> None:
        """A chunk with another digest has lost its base, so it is requested again whole.

        That is no evidence of a fault if another process may have been writing the base.
        """
        store, index, stripe_count = self._store, message.chunk_index, len(self._missing)
        self._decoding.remove(index)
        self._forwarded_bytes -= self._forwarded.pop(index, 0)
        if isinstance(holder, Segment):
            store.segments.mark_chunk(index, is_written=False)
        is_current = entry_count == store.entry_count and stripe_count
        if is_current and not is_intact:
            self._unusable_bases.add(index)
            store.drop_delta(index)
        if is_current and not (is_intact or has_foreign_base):
            self._runtime.record_event("weight_mismatch", 0, chunk_index=index)
            for address in dict.fromkeys([self._spec.sources[index % stripe_count], None]):
                if link := self._connections.get_link(address):
                    link.send(WeightMismatch(message.generation, index))
        elif is_current and is_intact and index in self._missing[index % stripe_count]:
            self._add_chunk(index, message.digest, holder)
            stripe = self._spec.relayed_stripe
            is_kept = stripe is not None and self._keeps_all_deltas
            if message.is_delta and (is_kept or index % stripe_count == stripe):
                store.add_delta(index, payload, message.digest)
            self._on_chunks()
        self.request_chunks()

    def _add_chunk(self, index: int, digest: bytes, holder: Segment | Buffer) -> None:
        del self._missing[index % len(self._missing)][index]
        self._store.add_chunk(index, digest, holder)
