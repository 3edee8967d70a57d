"""The receiving side of reduction, on the peer and on workers alike.

A node sums each of its gradient chunks over exactly its shard set. It accepts any partial that is
disjoint from what it holds, and rejects every other one whole. Senders need credit: the window
bounds the sums in flight, and a reducer at its capacity admits only chunks that it has begun.
"""

from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from burstmesh.errors import ProtocolError
from burstmesh.model.layout import Layout
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.codec import check_packed
from burstmesh.training.partial import MergeError, Partial, StepId, merge_partials, merge_shards
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.worker.messages import Credit, Offer, Sum

_MAX_WINDOW = 8
_MAX_EARLY_OFFERS = 4096


class _Pressure(NamedTuple):
    is_full: bool = False
    """The held sums exceed the capacity."""
    is_congested: bool = False
    """The inputs of unfinished merges exceed the backlog."""


@dataclass(eq=False)
class _Accumulator:
    shards: ShardSet = field(default_factory=ShardSet)
    inputs: list[Partial] = field(default_factory=list)
    held_bytes: int = 0
    """The inputs, including those being merged; in the end the output."""
    is_merging: bool = False


@dataclass(eq=False)
class _Node:
    node_id: int
    step_id: StepId
    shards: ShardSet
    missing: ChunkSet
    suppressed: ChunkSet = field(default_factory=ChunkSet)
    accumulators: dict[int, _Accumulator] = field(default_factory=dict)
    begun_mask: int = 0
    streams: dict[int, tuple[Link, ShardSet]] = field(default_factory=dict)
    received_masks: dict[ShardSet, int] = field(default_factory=dict)


class Reducer:
    """Passes each complete sum to `on_complete`, and each accepted partial to `on_accept`.

    Inputs are merged in one pass when a chunk is complete, or earlier once more than
    `backlog_bytes` wait. A sum counts against `capacity_bytes` until `set_node` omits its chunk.
    """

    def __init__(
        self,
        runtime: Runtime,
        layout: Layout,
        backlog_bytes: int,
        capacity_bytes: float,
        on_complete: Callable[[int, Partial], None],
        on_accept: Callable[[Partial], None] | None = None,
    ) -> None:
        self.held_bytes = self.received_bytes = self.rejected_count = 0
        self._runtime = runtime
        self._layout = layout
        self._backlog_bytes = backlog_bytes
        self._capacity_bytes = capacity_bytes
        self._on_complete = on_complete
        self._on_accept = on_accept
        self._nodes: dict[int, _Node] = {}
        self._early_offers: list[tuple[Link, Offer]] = []
        self._unmerged_bytes: dict[tuple[_Node, int], int] = {}
        """For each accumulator with several inputs, the bytes that a merge would free."""
        self._merging_bytes = self._sequence = 0
        self._typical_sum_bytes = 2 * max(chunk.size for chunk in layout.chunks)
        self._largest_sum_bytes = self._typical_sum_bytes
        self._pressure = _Pressure()

    @property
    def needs_acknowledgements(self) -> bool:
        merged_bytes = self.held_bytes - sum(self._unmerged_bytes.values())
        return self._pressure.is_full or merged_bytes > self._capacity_bytes / 2

    def set_budgets(self, backlog_bytes: int, capacity_bytes: float) -> None:
        self._backlog_bytes, self._capacity_bytes = backlog_bytes, capacity_bytes
        self._update_pressure()

    def set_node(self, node_id: int, step_id: StepId, shards: ShardSet, missing: ChunkSet) -> None:
        """Add a node, or release its chunks outside `missing`."""
        if node := self._nodes.get(node_id):
            released = node.missing - missing
            node.missing &= missing
            for index in released:
                self._release_chunk(node, index)
            if self._pressure.is_full and released:
                self._send_credits(node)
        else:
            self._nodes[node_id] = _Node(node_id, step_id, shards, missing)
            offers, self._early_offers = self._early_offers, []
            for link, offer in offers:
                self.handle_offer(link, offer)
        self._update_pressure()

    def suppress_chunks(self, node_id: int, chunks: ChunkSet) -> None:
        """Stop admitting exactly `chunks`, which the node's parent already holds."""
        if node := self._nodes.get(node_id):
            # Senders have nothing to learn about a begun chunk, unless it is the only admitted one.
            ignored_mask = 0 if self._pressure.is_full else node.begun_mask
            changed_mask = (node.suppressed.mask ^ chunks.mask) & ~ignored_mask
            is_reopened = bool(node.suppressed - chunks)
            node.suppressed = chunks
            if is_reopened or changed_mask & node.missing.mask:
                self._send_credits(node)

    def retain_nodes(self, node_ids: list[int], epoch: int) -> None:
        """Drop all other nodes, and the offers from before `epoch`."""
        self._early_offers = [entry for entry in self._early_offers if entry[1].epoch >= epoch]
        for node in [node for node in self._nodes.values() if node.node_id not in node_ids]:
            for index in list(node.accumulators):
                self._release_chunk(node, index)
            del self._nodes[node.node_id]
        if not self._nodes:
            self._largest_sum_bytes = self._typical_sum_bytes
        self._update_pressure()

    def handle_offer(self, link: Link, offer: Offer) -> None:
        node = self._nodes.get(offer.node_id)
        if node is None:
            self._early_offers = [*self._early_offers[-_MAX_EARLY_OFFERS:], (link, offer)]
            return
        node.streams[offer.source_id] = (link, offer.shards)
        begun = [index for index, held in node.accumulators.items() if held.shards & offer.shards]
        node.received_masks[offer.shards] = ChunkSet.from_indices(begun).mask
        self._send_credit(node, offer.source_id)

    def handle_sum(self, link: Link, message: Sum, packed: Buffer) -> None:
        self.received_bytes += len(packed)
        node, index = self._nodes.get(message.node_id), message.gradient_index
        if node is None or message.step_id != node.step_id:
            return
        if index >= len(self._layout.gradient_chunks) or not message.shards <= node.shards:
            raise ProtocolError(f"gradient chunk {index} is not expected for {message.shards}")
        check_packed(packed, self._layout.gradient_chunks[index].size)
        self._largest_sum_bytes = max(self._largest_sum_bytes, len(packed))
        if index in node.missing and message.shards:
            self._add_partial(node, Partial(message.step_id, index, message.shards, packed))
        received_mask = node.received_masks.get(message.shards, 0)
        node.received_masks[message.shards] = received_mask | 1 << index
        node.streams[message.source_id] = (link, message.shards)
        self._update_pressure()
        self._send_credit(node, message.source_id)

    def handle_close(self, link: Link) -> None:
        # A stream keeps its closed link until a new offer replaces it; sending does nothing.
        self._early_offers = [entry for entry in self._early_offers if entry[0] is not link]

    def _add_partial(self, node: _Node, addend: Partial) -> None:
        index = addend.gradient_index
        accumulator = node.accumulators.setdefault(index, _Accumulator())
        try:
            accumulator.shards = merge_shards([accumulator.shards, addend.shards])
        except MergeError:
            self.rejected_count += 1
            return
        is_first = not node.begun_mask >> index & 1
        node.begun_mask |= 1 << index
        accumulator.inputs.append(addend)
        accumulator.held_bytes += len(addend.packed)
        self.held_bytes += len(addend.packed)
        if self._on_accept:
            self._on_accept(addend)
        self._advance_chunk(node, index)
        if is_first and self._pressure.is_full:
            self._send_credits(node)

    def _advance_chunk(self, node: _Node, index: int) -> None:
        accumulator = node.accumulators[index]
        inputs = accumulator.inputs
        if accumulator.is_merging:
            return
        if accumulator.shards == node.shards and len(inputs) == 1:
            self._on_complete(node.node_id, inputs.pop())
        elif accumulator.shards == node.shards:
            self._start_merge(node, index)
        elif len(inputs) > 1:
            self._unmerged_bytes[node, index] = accumulator.held_bytes - len(inputs[0].packed)
            while sum(self._unmerged_bytes.values()) > self._backlog_bytes:
                self._start_merge(*max(self._unmerged_bytes, key=self._unmerged_bytes.__getitem__))

    def _start_merge(self, node: _Node, index: int) -> None:
        accumulator = node.accumulators[index]
        inputs, accumulator.inputs = accumulator.inputs, []
        input_bytes = accumulator.held_bytes
        accumulator.is_merging = True
        self._merging_bytes += input_bytes
        self._unmerged_bytes.pop((node, index), None)

        def finish_merge(total: Partial) -> None:
            self._merging_bytes -= input_bytes
            if node.accumulators.get(index) is accumulator:
                accumulator.is_merging = False
                accumulator.inputs.insert(0, total)
                accumulator.held_bytes += len(total.packed) - input_bytes
                self.held_bytes += len(total.packed) - input_bytes
                self._advance_chunk(node, index)
            self._update_pressure()

        size = self._layout.gradient_chunks[index].size
        self._runtime.submit("reduce", partial(merge_partials, inputs, size), finish_merge)

    def _release_chunk(self, node: _Node, index: int) -> None:
        if accumulator := node.accumulators.pop(index, None):
            self.held_bytes -= accumulator.held_bytes
            self._unmerged_bytes.pop((node, index), None)

    def _update_pressure(self) -> None:
        pressure = _Pressure(
            is_full=self.held_bytes > self._capacity_bytes,
            is_congested=self._merging_bytes > self._backlog_bytes,
        )
        is_relieved = any(old > new for old, new in zip(self._pressure, pressure, strict=True))
        is_newly_full = pressure.is_full > self._pressure.is_full
        self._pressure = pressure
        if is_relieved or is_newly_full:
            for node in self._nodes.values():
                self._send_credits(node)

    def _send_credits(self, node: _Node) -> None:
        for source_id in node.streams:
            self._send_credit(node, source_id)

    def _send_credit(self, node: _Node, source_id: int) -> None:
        link, shards = node.streams[source_id]
        is_full, is_congested = self._pressure
        admitted = node.missing - node.suppressed
        if is_full and node.begun_mask & admitted.mask:
            admitted &= ChunkSet(node.begun_mask)
        stream_count = sum(len(node.streams) for node in self._nodes.values())
        window = max(1, self._backlog_bytes // (stream_count * self._largest_sum_bytes))
        window = 0 if is_congested else 1 if is_full else min(window, _MAX_WINDOW)
        received = ChunkSet(node.received_masks[shards])
        self._sequence += 1
        link.send(Credit(self._sequence, node.node_id, source_id, window, admitted, received))
