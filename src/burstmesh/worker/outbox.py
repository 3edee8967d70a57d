"""The sending side of reduction: retains sums until the peer acknowledges them.

A source is an attempt or a reduction node. It has one stream for each of its routes. When a route
changes, the new node is offered everything that the source still retains.
"""

from dataclasses import dataclass, field

from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.worker.connections import Connections
from burstmesh.worker.messages import Credit, Offer, Route, StreamReport, Sum


@dataclass(eq=False)
class _Stream:
    route: Route
    admitted: ChunkSet
    ready_times: dict[int, float]
    """For each sum that the node has not received, in order of production: since when it waits."""
    link: Link | None = None
    sequence: int = 0
    window: int = 0
    sent_mask: int = 0
    received_mask: int = 0


@dataclass(eq=False)
class Source:
    source_id: int
    epoch: int
    step_id: StepId
    shards: ShardSet
    missing: ChunkSet
    sums: dict[int, Buffer] = field(default_factory=dict)
    retained_bytes: int = 0
    streams: dict[int, _Stream] = field(default_factory=dict)


class Outbox:
    def __init__(self, runtime: Runtime, connections: Connections) -> None:
        self.sources: dict[int, Source] = {}
        self._runtime = runtime
        self._connections = connections

    def update_source(self, source: Source, routes: list[Route]) -> None:
        """Add `source`, or release the known source's sums outside `source.missing`."""
        missing, now = source.missing, self._runtime.get_time()
        source = self.sources.setdefault(source.source_id, source)
        source.missing &= missing
        for index in [index for index in source.sums if index not in missing]:
            source.retained_bytes -= len(source.sums.pop(index))
            for stream in source.streams.values():
                stream.ready_times.pop(index, None)
        source.streams = {
            route.node_id: source.streams.get(route.node_id)
            or _Stream(route, route.chunks, {i: now for i in source.sums if i in route.chunks})
            for route in routes
        }

    def retain_sources(self, source_ids: list[int]) -> None:
        self.sources = {key: source for key, source in self.sources.items() if key in source_ids}

    def add_sum(self, source_id: int, gradient_index: int, packed: Buffer) -> None:
        source = self.sources.get(source_id)
        if source is None or gradient_index not in source.missing:
            return
        source.sums[gradient_index] = packed
        source.retained_bytes += len(packed)
        for stream in source.streams.values():
            if gradient_index in stream.route.chunks - ChunkSet(stream.received_mask):
                stream.ready_times[gradient_index] = self._runtime.get_time()
                self._send_sums(source, stream)

    def open_streams(self) -> None:
        for source in self.sources.values():
            for node_id, stream in source.streams.items():
                if stream.link is None:
                    stream.link = self._connections.get_link(stream.route.address)
                    if stream.link:
                        offer = Offer(source.epoch, node_id, source.source_id, source.shards)
                        stream.link.send(offer)

    def get_received_chunks(self, source_id: int) -> ChunkSet:
        source = self.sources.get(source_id)
        return ChunkSet(sum(s.received_mask for s in source.streams.values()) if source else 0)

    def build_reports(self, min_lag_s: float) -> list[StreamReport]:
        """Return the state of every stream. A lag below `min_lag_s` is reported as zero."""
        now = self._runtime.get_time()
        reports = []
        for source in self.sources.values():
            for node_id, stream in source.streams.items():
                times = (time for i, time in stream.ready_times.items() if i in stream.admitted)
                lag_s = now - min(times, default=now)
                lag_s *= lag_s >= min_lag_s
                received = ChunkSet(stream.received_mask)
                reports.append(StreamReport(source.source_id, node_id, received, lag_s))
        return reports

    def handle_credit(self, link: Link, credit: Credit) -> None:
        source = self.sources.get(credit.source_id)
        stream = source.streams.get(credit.node_id) if source else None
        if not source or not stream or stream.link is not link or credit.sequence < stream.sequence:
            return
        for index in credit.admitted - stream.admitted:
            if index in stream.ready_times:
                stream.ready_times[index] = self._runtime.get_time()
        for index in credit.received - ChunkSet(stream.received_mask):
            stream.ready_times.pop(index, None)
        stream.received_mask |= (credit.received & stream.route.chunks).mask
        stream.sequence, stream.window = credit.sequence, credit.window
        stream.admitted = credit.admitted
        self._send_sums(source, stream)

    def handle_close(self, link: Link) -> None:
        for source in self.sources.values():
            for stream in source.streams.values():
                if stream.link is link:
                    stream.link = None
                    stream.window = stream.sent_mask = 0

    def _send_sums(self, source: Source, stream: _Stream) -> None:
        for index in stream.ready_times:
            unconfirmed_count = (stream.sent_mask & ~stream.received_mask).bit_count()
            if stream.link is None or unconfirmed_count >= stream.window:
                return
            if index in stream.admitted and not stream.sent_mask >> index & 1:
                stream.sent_mask |= 1 << index
                node_id = stream.route.node_id
                message = Sum(node_id, source.source_id, source.step_id, index, source.shards)
                stream.link.send(message, source.sums[index])
