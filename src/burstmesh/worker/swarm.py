"""Fetches a worker's weights from its neighbors, or from the peer, and announces them in turn.

A chunk is only requested from a neighbor that has announced it. A slow worker receives chunks
late, so it is rarely a source. An overdue request is repeated at another holder. Chunks that no
neighbor delivers are reported to the peer, which seeds them again.

A worker that cannot hold all weights is evicting: it relays its prefetch window, and the peer seeds
only the chunks that workers demand.
"""

from dataclasses import dataclass, field
from itertools import islice

from burstmesh.errors import ProtocolError
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.shards import ChunkSet
from burstmesh.worker.connections import Connections
from burstmesh.worker.messages import (
    Digests,
    Have,
    SeedReceipt,
    WeightCancel,
    WeightDemand,
    WeightRequest,
    Weights,
    compute_digest,
)
from burstmesh.worker.weight_cache import WeightCache
from burstmesh.worker.weight_coding import OddStreamCache, decompress_weights

_MAX_REQUESTS = 20
_MAX_NEIGHBOR_REQUESTS = 5
_LOOKAHEAD_CHUNKS = 128
"""A chunk spreads only once it is within this window, so the window has to cover its hops."""
_MIN_REQUEST_TIMEOUT_S = 0.2
_DEMAND_INTERVAL_S = 0.2


@dataclass(eq=False)
class _Neighbor:
    link: Link
    sequence: int = 0
    epoch: int = 0
    held_mask: int = 0
    """The chunks of `epoch` that the neighbor has announced."""
    announced_mask: int = 0
    requested_at: dict[int, float] = field(default_factory=dict)
    latency_s: float = 0.0


class Swarm:
    def __init__(
        self,
        runtime: Runtime,
        cache: WeightCache,
        odd_streams: OddStreamCache,
        connections: Connections,
        peer_link: Link,
        is_evicting: bool,
    ) -> None:
        self._runtime = runtime
        self._cache = cache
        self._odd_streams = odd_streams
        self._connections = connections
        self._peer_link = peer_link
        self._is_evicting = is_evicting
        self._epoch = 0
        self._addresses: list[str] | None = None
        self._neighbors: dict[Link, _Neighbor] = {}
        self._digests: dict[int, bytes] = {}
        self._peer_requests: set[int] = set()
        self._received_mask = self._sequence = 0
        self._latency_s = 0.0
        self._advanced_at = 0.0
        """When a neighbor last delivered the most urgent missing chunk."""
        self._demand = WeightDemand(0, 0, ChunkSet())
        self._is_enabled = self._is_exchange_scheduled = self._is_demand_scheduled = False

    @property
    def is_fetching(self) -> bool:
        return self._is_enabled and bool(self._cache.missing)

    @property
    def received_count(self) -> int:
        return self._received_mask.bit_count()

    def start_epoch(self, epoch: int) -> None:
        self._epoch = epoch
        self._is_enabled = False
        self._digests.clear()
        self._peer_requests.clear()
        self._received_mask = 0
        self._demand = WeightDemand(self._demand.sequence, epoch, ChunkSet())
        self._advanced_at = self._runtime.get_time()
        for neighbor in self._neighbors.values():
            neighbor.requested_at.clear()
            neighbor.announced_mask = 0
            neighbor.latency_s = 0.0

    def configure(self, addresses: list[str] | None, is_enabled: bool) -> None:
        self._addresses, self._is_enabled = addresses, is_enabled
        self.exchange_chunks()

    def exchange_chunks(self) -> None:
        """Dial missing neighbors, announce new chunks and request missing ones."""
        self._is_exchange_scheduled = False
        for address in self._addresses or ():
            link = self._connections.get_link(address)
            if link and link not in self._neighbors:
                self._neighbors[link] = _Neighbor(link)
                self._announce_chunks(self._neighbors[link])
        held_mask = self._cache.held_mask
        for neighbor in self._neighbors.values():
            if (held_mask ^ neighbor.announced_mask) & ~(held_mask & self._get_held_mask(neighbor)):
                self._announce_chunks(neighbor)
        if self._is_evicting:
            self._send_demand()
        if not self.is_fetching:
            return
        if self._addresses is not None:
            self._request_from_neighbors()
        elif chunks := [i for i in self._cache.missing if i not in self._peer_requests]:
            self._peer_requests.update(chunks)
            self._peer_link.send(WeightRequest(self._epoch, chunks))

    def get_stalled_chunks(self, timeout_s: float) -> ChunkSet:
        """Return the published chunks that no neighbor has delivered within `timeout_s`."""
        now = self._runtime.get_time()
        is_stalled = self.is_fetching and now - self._advanced_at >= timeout_s
        if not is_stalled or self._addresses is None or self._is_evicting:
            return ChunkSet()
        deadline = now - max(2 * timeout_s, 4 * self._get_request_timeout())
        return ChunkSet.from_indices(
            index
            for index in self._cache.missing
            if index in self._digests
            and all(n.requested_at.get(index, now) < deadline for n in self._get_holders(index))
        )

    def handle_digests(self, message: Digests) -> None:
        self._digests.update(message.digests)
        self._schedule_exchange()

    def handle_have(self, link: Link, message: Have) -> None:
        neighbor = self._neighbors.setdefault(link, _Neighbor(link))
        if message.sequence > neighbor.sequence:
            neighbor.sequence, neighbor.epoch = message.sequence, message.epoch
            neighbor.held_mask = message.chunks.mask
            for index in [i for i in neighbor.requested_at if i not in message.chunks]:
                del neighbor.requested_at[index]
            self._schedule_exchange()

    def handle_weights(self, link: Link, message: Weights, buffer: Buffer) -> None:
        index, now = message.chunk_index, self._runtime.get_time()
        if message.epoch != self._epoch:
            return
        if link is self._peer_link:
            self._peer_requests.discard(index)
            if message.is_seed:
                link.send(SeedReceipt(self._epoch, index))
        for neighbor in self._neighbors.values():
            if (requested_at := neighbor.requested_at.pop(index, None)) is not None:
                neighbor.latency_s += (now - requested_at - neighbor.latency_s) / 2
                if neighbor.link is link:
                    self._latency_s += (now - requested_at - self._latency_s) / 8
                else:
                    neighbor.link.send(WeightCancel(self._epoch, index))
        self._schedule_exchange()
        if index not in self._cache.missing:
            return
        if message.is_compressed:
            compressed, buffer = buffer, decompress_weights(buffer, self._cache.sizes[index])
        if link is not self._peer_link and compute_digest(buffer) != self._digests.get(index):
            raise ProtocolError(f"weight chunk {index} does not match its digest")
        if link is not self._peer_link and index == next(iter(self._cache.missing)):
            self._advanced_at = now
        self._cache.add_chunk(index, buffer)
        if message.is_compressed:
            self._odd_streams.add_chunk(index, compressed, len(buffer))
        self._received_mask |= 1 << index

    def handle_close(self, link: Link) -> None:
        if self._neighbors.pop(link, None):
            self._schedule_exchange()

    def _announce_chunks(self, neighbor: _Neighbor) -> None:
        self._sequence += 1
        neighbor.announced_mask = self._cache.held_mask
        neighbor.link.send(Have(self._sequence, self._epoch, ChunkSet(neighbor.announced_mask)))

    def _send_demand(self, is_due: bool = False) -> None:
        """Send new demand at once. Demand that persists or shrinks is sent periodically."""
        if self._addresses is None or not self._is_enabled:
            return
        mask, last_mask = self._cache.missing_mask, self._demand.chunks.mask
        deadline = self._runtime.get_time() - 2 * self._get_request_timeout()
        for neighbor in self._neighbors.values() if mask else ():
            if min(neighbor.requested_at.values(), default=deadline) >= deadline:
                mask &= ~self._get_held_mask(neighbor)
        if mask & ~last_mask or (is_due and (mask or last_mask)):
            self._demand = WeightDemand(self._demand.sequence + 1, self._epoch, ChunkSet(mask))
            self._peer_link.send(self._demand)
        if (self._cache.missing or self._demand.chunks) and not self._is_demand_scheduled:
            self._is_demand_scheduled = True
            self._runtime.call_later(_DEMAND_INTERVAL_S, self._repeat_demand)

    def _repeat_demand(self) -> None:
        self._is_demand_scheduled = False
        self._send_demand(is_due=True)

    def _schedule_exchange(self) -> None:
        if not self._is_exchange_scheduled:
            self._is_exchange_scheduled = True
            self._runtime.call_later(0, self.exchange_chunks)

    def _request_from_neighbors(self) -> None:
        now = self._runtime.get_time()
        deadline = now - self._get_request_timeout()
        pending = [
            index
            for neighbor in self._neighbors.values()
            for index, requested_at in neighbor.requested_at.items()
            if requested_at > deadline
        ]
        offered_mask = 0
        for neighbor in self._neighbors.values():
            if len(neighbor.requested_at) < _MAX_NEIGHBOR_REQUESTS:
                offered_mask |= self._get_held_mask(neighbor)
        for index in islice(self._cache.missing, _LOOKAHEAD_CHUNKS):
            if len(pending) >= _MAX_REQUESTS:
                return
            if not offered_mask >> index & 1 or index in pending or index not in self._digests:
                continue
            holders = [
                neighbor
                for neighbor in self._get_holders(index)
                if index not in neighbor.requested_at
                and len(neighbor.requested_at) < _MAX_NEIGHBOR_REQUESTS
            ]
            if holders:
                source = min(holders, key=lambda n: (len(n.requested_at), n.latency_s))
                source.requested_at[index] = now
                source.link.send(WeightRequest(self._epoch, [index]))
                pending.append(index)

    def _get_request_timeout(self) -> float:
        return max(_MIN_REQUEST_TIMEOUT_S, 3 * self._latency_s)

    def _get_held_mask(self, neighbor: _Neighbor) -> int:
        return neighbor.held_mask if neighbor.epoch == self._epoch else 0

    def _get_holders(self, index: int) -> list[_Neighbor]:
        return [n for n in self._neighbors.values() if self._get_held_mask(n) >> index & 1]
