"""Answers requests for weights in the cheapest form that the requester can use."""

from dataclasses import dataclass

from burstmesh.runtime import Link, Runtime
from burstmesh.training.shards import iterate_bits
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.messages import SharedWeights, WeightRequest, Weights
from burstmesh.transfer.weight_store import WeightStore

_BATCH_DELAY_S = 0.005
"""Chunks in shared memory are announced together, since the message is their only cost."""


@dataclass
class _Requests:
    generation: int
    chunks: int = 0
    bases: int = 0
    beacon: str | None = None
    is_local: bool = False


class WeightServer:
    def __init__(self, runtime: Runtime, store: WeightStore) -> None:
        self.sent_bytes = 0
        self._store = store
        self._requests: dict[Link, _Requests] = {}
        self._serve_local = DeferredCall(runtime, lambda: self._serve_links(is_local=True))

    def handle_request(self, link: Link, request: WeightRequest) -> None:
        requests = self._requests.get(link)
        if requests is None or requests.generation < request.generation:
            requests = self._requests[link] = _Requests(request.generation)
        if requests.generation == request.generation:
            requests.chunks |= request.chunks.mask
            requests.bases = requests.bases & ~request.chunks.mask | request.bases.mask
            if (beacon := request.beacon) != requests.beacon:
                requests.beacon = beacon
                requests.is_local = beacon is not None and self._store.memory.can_reach(beacon)
            self._serve_link(link, requests)

    def handle_new_chunks(self) -> None:
        self._serve_links(is_local=False)
        if any(requests.is_local for requests in self._requests.values()):
            self._serve_local.schedule(_BATCH_DELAY_S)

    def handle_close(self, link: Link) -> None:
        self._requests.pop(link, None)

    def _serve_links(self, is_local: bool) -> None:
        for link, requests in self._requests.items():
            if requests.is_local == is_local:
                self._serve_link(link, requests)

    def _serve_link(self, link: Link, requests: _Requests) -> None:
        store = self._store
        due = requests.chunks & store.held_mask
        if not due or requests.generation != store.generation:
            return
        requests.chunks &= ~due
        shared_digests = {}
        for index in iterate_bits(due):
            if requests.is_local and store.get_own_location(index):
                shared_digests[index] = store.digests[index]
                continue
            is_delta = bool(requests.bases >> index & 1) and index in store.deltas
            payload = (store.deltas if is_delta else store.buffers)[index]
            self.sent_bytes += len(payload)
            link.send(Weights(store.generation, index, store.digests[index], is_delta), payload)
        if shared_digests:
            location = store.get_own_segment().location
            link.send(SharedWeights(store.generation, location, shared_digests))
