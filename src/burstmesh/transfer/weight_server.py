"""Answers requests for weights in the cheapest form that the requester can use."""

from collections import defaultdict
from dataclasses import dataclass

from burstmesh.runtime import Link, Runtime
from burstmesh.training.shards import ChunkSet, iterate_bits
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.messages import MissingDeltas, SharedWeights, WeightRequest, Weights
from burstmesh.transfer.shared_memory import Segment
from burstmesh.transfer.weight_store import WeightStore

_MIN_BATCH_DELAY_S = 0.005
_BATCH_DELAY_S_PER_BYTE = 4e-11
"""Chunks in shared memory are announced together, since the message is their only cost. This gives
about 50 messages for deltas that arrive at 1 Gbit/s."""


@dataclass
class _Requests:
    generation: int
    entry_count: int
    chunks: int = 0
    bases: int = 0
    beacon: str | None = None
    is_local: bool = False
    announced: int = 0
    resumed_visit: int = 0
    needs_deltas: bool = False


class WeightServer:
    def __init__(self, runtime: Runtime, store: WeightStore) -> None:
        self.sent_bytes = 0
        self._store = store
        self._batch_delay_s = max(_MIN_BATCH_DELAY_S, _BATCH_DELAY_S_PER_BYTE * sum(store.sizes))
        self._requests: dict[Link, _Requests] = {}
        self._serve_local = DeferredCall(runtime, lambda: self._serve_links(is_local=True))

    @property
    def has_local_requesters(self) -> bool:
        return any(requests.is_local for requests in self._requests.values())

    def list_resumed_visits(self) -> list[int]:
        """Return those of the requesters that wait for a chunk."""
        current = (r for r in self._requests.values() if r.generation == self._store.generation)
        return [requests.resumed_visit for requests in current if requests.chunks]

    def handle_request(self, link: Link, request: WeightRequest) -> None:
        requests = self._requests.get(link)
        if requests is None or requests.entry_count < request.entry_count:
            requests = self._requests[link] = _Requests(request.generation, request.entry_count)
        if requests.entry_count == request.entry_count:
            requests.resumed_visit = max(requests.resumed_visit, request.resumed_visit)
            requests.needs_deltas = request.needs_deltas
            requests.chunks |= request.chunks.mask
            requests.bases = requests.bases & ~request.chunks.mask | request.bases.mask
            if (beacon := request.beacon) != requests.beacon:
                requests.beacon = beacon
                requests.is_local = beacon is not None and self._store.memory.can_reach(beacon)
            if requests.is_local and requests.announced:
                self._serve_local.schedule(self._batch_delay_s)
            else:
                self._serve_link(link, requests)

    def handle_new_chunks(self) -> None:
        self._serve_links(is_local=False)
        if self.has_local_requesters:
            self._serve_local.schedule(self._batch_delay_s)

    def handle_close(self, link: Link) -> None:
        self._requests.pop(link, None)

    def _serve_links(self, is_local: bool) -> None:
        for link, requests in self._requests.items():
            if requests.is_local == is_local:
                self._serve_link(link, requests)

    def _serve_link(self, link: Link, requests: _Requests) -> None:
        store = self._store
        if requests.generation != store.generation:
            return
        undecoded = 0 if requests.is_local else requests.bases & store.delta_mask
        due = requests.chunks & (store.held_mask | undecoded)
        requests.chunks &= ~due
        # A requester that maps chunks hears of all of them, so its window does not limit the rate.
        shared = store.shareable_mask & (due | ~requests.announced) if requests.is_local else 0
        expected = iterate_bits(due & ~shared & requests.bases) if requests.needs_deltas else ()
        if declined := ChunkSet.from_indices(i for i in expected if i not in store.deltas):
            link.send(MissingDeltas(store.generation, declined))
        for index in iterate_bits(due & ~shared & ~declined.mask):
            is_delta = bool(requests.bases >> index & 1) and index in store.deltas
            payload, digest = (
                store.deltas[index] if is_delta else (store.buffers[index], store.digests[index])
            )
            self.sent_bytes += len(payload)
            link.send(Weights(store.generation, index, digest, is_delta), payload)
        requests.announced |= shared
        digests: defaultdict[Segment, dict[int, bytes]] = defaultdict(dict)
        for index in iterate_bits(shared):
            digests[store.mapped_segments[index]][index] = store.digests[index]
        for segment, chunk_digests in digests.items():
            claim_number = store.segments.get_claim_number(segment)
            assert claim_number
            link.send(
                SharedWeights(store.generation, segment.location, claim_number, chunk_digests)
            )
