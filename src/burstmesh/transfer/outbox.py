"""The sending side of reduction: retains sums until the peer has them.

A source is an attempt, a reduction node or a host's total. It has one stream for each of its
routes. When a route changes, the new node is offered everything that the source still retains. A
sum whose weights are unverified is sent as it is only to a node that can verify them.

`transfer.total_roles` serves the routes into a total, and loads a total's sums.
"""

from collections.abc import Callable, Collection
from dataclasses import dataclass, field
from functools import partial

from burstmesh.net.sockets import LOCAL_PREFIX
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.shards import ChunkSet, ShardSet, iterate_bits
from burstmesh.transfer.connections import Connections
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.messages import (
    Credit,
    Offer,
    Route,
    SourceReport,
    SourceSpec,
    StreamReport,
    Sum,
    SumSize,
)
from burstmesh.transfer.weight_verifier import WeightVerifier

_MAX_QUEUED_SUMS = 8
"""For each link. A queued sum cannot be withdrawn if its route changes."""


@dataclass(eq=False)
class RetainedSum:
    shards: ShardSet
    packed: Buffer
    terms: bytes
    free_memory: Callable[[], None]
    """Called once neither the source nor a link references `packed`."""
    is_unverified: bool = False
    """The sum comes from this process's resident weights, which have not been hashed since."""
    reference_count: int = 1

    def drop_reference(self) -> None:
        self.reference_count -= 1
        if not self.reference_count:
            self.free_memory()


@dataclass(eq=False)
class _Stream:
    """The chunk sets are bit masks."""

    route: Route
    link: Link | None = None
    credit_sequence: int = 0
    is_limited: bool = False
    weight_location: str = ""
    requested: int = 0
    sent: int = 0
    received: int = 0
    oversized: int = 0
    """The sums whose SumSize has been sent."""
    size_limits: dict[int, int] = field(default_factory=dict)


@dataclass(eq=False)
class OutboxSource:
    spec: SourceSpec
    generation: int
    sums: dict[int, RetainedSum] = field(default_factory=dict)
    produced: int = 0
    released: int = 0
    """See `SourceReport.released`."""
    verifying: int = 0
    """The sums that wait for the verification of their weights, and not for a link."""
    streams: dict[int, _Stream] = field(default_factory=dict)
    offer_count: int = 0
    is_total: bool = False
    unloaded: int = 0
    """The produced sums that are only in the total's segment."""

    def get_requested(self) -> int:
        """Return the chunks that a node waits for."""
        mask = 0
        for stream in self.streams.values():
            mask |= stream.requested & ~(stream.sent | stream.received)
        return mask & self.spec.missing.mask

    def unload_sum(self, gradient_index: int) -> None:
        self.unloaded |= 1 << gradient_index
        self.sums.pop(gradient_index).drop_reference()


class Outbox:
    def __init__(
        self,
        runtime: Runtime,
        connections: Connections,
        verifier: WeightVerifier,
        on_change: Callable[[], None],
    ) -> None:
        """`on_change` follows each new sum, verification and credit."""
        self._on_change = on_change
        self._sending = DeferredCall(runtime, self._send_all_sums)
        self._verifier = verifier
        self.sources: dict[int, OutboxSource] = {}
        self._connections = connections
        self._queued: dict[Link, list[RetainedSum]] = {}
        self._full_links: set[Link] = set()
        """Those for which further sums are due."""

    def update_source(self, spec: SourceSpec, generation: int, is_total: bool = False) -> None:
        """Add a source, or release the known source's sums outside `spec.missing`."""
        source = self.sources.setdefault(spec.role_id, OutboxSource(spec, generation))
        # A lost total needs chunks again that have left the source.
        source.released |= spec.missing.mask & ~source.spec.missing.mask
        source.spec, source.is_total = spec, is_total
        for gradient_index in [
            gradient_index for gradient_index in source.sums if gradient_index not in spec.missing
        ]:
            source.sums.pop(gradient_index).drop_reference()
        source.streams = {
            route.node_id: source.streams.get(route.node_id) or _Stream(route)
            for route in spec.routes
        }

    def retain_sources(self, role_ids: Collection[int]) -> None:
        for role_id in [role_id for role_id in self.sources if role_id not in role_ids]:
            source = self.sources.pop(role_id)
            for gradient_index in list(source.sums):
                source.sums.pop(gradient_index).drop_reference()

    def add_sum(self, role_id: int, gradient_index: int, retained: RetainedSum) -> None:
        source = self.sources.get(role_id)
        if source is None or gradient_index not in source.spec.missing:
            retained.drop_reference()
            return
        source.sums[gradient_index] = retained
        source.produced |= 1 << gradient_index
        source.unloaded &= ~(1 << gradient_index)
        self._sending.schedule()  # The sums of one event form a batch.

    def release_received(self, role_id: int) -> int:
        """Release the source's sums that a node has received, and return their bit mask."""
        source, mask = self.sources[role_id], 0
        for stream in source.streams.values():
            mask |= stream.received
        mask &= source.produced & source.spec.missing.mask & ~source.released
        source.released |= mask
        for gradient_index in iterate_bits(mask):
            source.sums.pop(gradient_index).drop_reference()
        return mask

    def open_streams(self) -> None:
        for role_id, source in self.sources.items():
            for node_id, stream in source.streams.items():
                if stream.link or stream.route.total:
                    continue
                if link := self._connections.get_link(stream.route.address):
                    stream.link = link
                    source.offer_count += 1
                    version = (role_id, source.offer_count)
                    link.send(Offer(source.generation, node_id, source.spec.input_id, version))

    def build_reports(self) -> tuple[SourceReport, ...]:
        return tuple(
            SourceReport(
                role_id,
                ChunkSet(source.produced),
                tuple(_report_streams(source)),
                ChunkSet(source.released),
            )
            for role_id, source in self.sources.items()
        )

    def handle_credit(self, link: Link, credit: Credit) -> None:
        source = self.sources.get(credit.role_id)
        stream = source.streams.get(credit.node_id) if source else None
        if source and stream and stream.link is link:
            if credit.sequence > stream.credit_sequence:
                stream.credit_sequence, stream.is_limited = credit.sequence, credit.is_limited
                stream.weight_location = credit.weight_location
            for gradient_index, size_limit in zip(
                credit.requested, credit.size_limits, strict=False
            ):
                stream.requested |= 1 << gradient_index
                stream.size_limits[gradient_index] = max(
                    size_limit, stream.size_limits.get(gradient_index, 0)
                )
            stream.received |= credit.received.mask
            self._send_sums(source, stream)
            self._on_change()

    def handle_close(self, link: Link) -> None:
        self._full_links.discard(link)
        for retained in self._queued.pop(link, ()):
            retained.drop_reference()
        for source in self.sources.values():
            for node_id, stream in source.streams.items():
                if stream.link is link:
                    source.streams[node_id] = _Stream(stream.route, received=stream.received)

    def verify_weights(self, source: OutboxSource, mask: int) -> None:
        if not mask:
            return
        sums = {index: source.sums[index] for index in iterate_bits(mask)}

        def send_verified() -> None:
            for retained in sums.values():
                retained.is_unverified = False
            source.verifying &= ~mask
            self._send_all_sums()

        source.verifying |= mask
        self._verifier.verify_sums(
            {i: retained.terms for i, retained in sums.items()}, send_verified
        )

    def _send_all_sums(self) -> None:
        for source in self.sources.values():
            for stream in source.streams.values():
                self._send_sums(source, stream)
        self._on_change()

    def _send_sums(self, source: OutboxSource, stream: _Stream) -> None:
        link, spec = stream.link, source.spec
        due = stream.requested & source.produced & spec.missing.mask
        due &= ~(stream.sent | source.released | source.verifying | source.unloaded)
        if not (due and link) or link.close_reason is not None:
            return
        location = stream.weight_location
        can_delegate = location and location == self._verifier.store.get_shared_location()
        # A source with a route to another host verifies all chunks, which a node would repeat.
        can_delegate = can_delegate and all(
            route.address is None or route.address.startswith(LOCAL_PREFIX) for route in spec.routes
        )
        unverified = 0
        for gradient_index in iterate_bits(due):
            retained = source.sums[gradient_index]
            if (byte_count := len(retained.packed)) > stream.size_limits[gradient_index]:
                if not stream.oversized >> gradient_index & 1:
                    ids = (stream.route.node_id, spec.input_id, spec.role_id)
                    link.send(SumSize(*ids, gradient_index, byte_count))
                stream.oversized |= 1 << gradient_index
            elif retained.is_unverified and not can_delegate:
                unverified |= 1 << gradient_index
            elif len(self._queued.get(link, ())) < _MAX_QUEUED_SUMS:
                stream.sent |= 1 << gradient_index
                retained.reference_count += 1
                self._queued.setdefault(link, []).append(retained)
                fields = (stream.route.node_id, spec.input_id, gradient_index, retained.shards)
                message = Sum(*fields, retained.terms, retained.is_unverified)
                link.send(message, retained.packed, partial(self._finish_send, link, retained))
                if source.is_total:
                    source.unload_sum(gradient_index)
            else:
                self._full_links.add(link)
        self.verify_weights(source, unverified)

    def _finish_send(self, link: Link, retained: RetainedSum) -> None:
        if link in self._queued:
            self._queued[link].remove(retained)
            retained.drop_reference()
            if link in self._full_links and 2 * len(self._queued[link]) <= _MAX_QUEUED_SUMS:
                self._full_links.remove(link)
                self._sending.schedule()


def _report_streams(source: OutboxSource) -> list[StreamReport]:
    reports = []
    for node_id, stream in source.streams.items():
        backlog = source.produced & source.spec.missing.mask & stream.route.chunks.mask
        # A node confirms several sums at a time, so a sum that has left is in no backlog unless
        # others wait behind it.
        backlog &= ~(stream.received | source.verifying | source.released)
        if stream.is_limited or not backlog & ~stream.sent:
            backlog &= stream.sent if stream.link and stream.link.queued_bytes else 0
        reports.append(StreamReport(node_id, ChunkSet(stream.received), ChunkSet(backlog)))
    return reports
