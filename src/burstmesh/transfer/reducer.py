"""The receiving side of reduction, on the peer and on workers alike.

A node adds one sum of each chunk from each of its inputs. It requests every sum, and first acquires
memory for a size limit, which follows the input's earlier sums. A source answers with the size of a
larger sum, and the node requests that one again. So no sum's size can exceed a budget.

Reduction cannot deadlock. Take one reduction group, and the earliest chunk C that the peer lacks
from it. Once the peer's acknowledgements have arrived, no member holds an earlier chunk.

1. An attempt emits its chunks in the global order. If it has not emitted C, it holds no sum, and
   an attempt that holds no sum has reserved memory for one. So every attempt produces C.
2. C is the earliest chunk of each node that sums it, and a node has reserved memory for that
   chunk's total and for one addend. So it can request C from one input after another.
3. A source retains a sum until the peer has it, and sends requested sums in order. So C moves on
   every edge of the tree. The peer has memory for a whole gradient.

None of this depends on a timer, on other groups, or on the state of the shared budget. It requires
that each input has a live source. `pool.reduction.groups` regroups the others if one has none.

A node that lacks memory releases the totals that its parent has received, and its reserve passes to
its next chunk. If that parent is lost, the peer replaces the node too.
"""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from enum import Enum
from functools import reduce
from operator import or_
from typing import Protocol

from burstmesh.errors import ProtocolError
from burstmesh.model.layout import GradientChunk
from burstmesh.runtime import Buffer, Link, Runtime
from burstmesh.training.codec import check_packed, get_max_packed_bytes
from burstmesh.training.partial import MergeError, Partial, StepId, merge_shards
from burstmesh.training.shards import ChunkSet, ShardSet, get_lowest_bit, iterate_bits
from burstmesh.transfer.budget import Priority, SumBudget
from burstmesh.transfer.deferred import JobBatcher
from burstmesh.transfer.messages import Credit, InputSpec, Offer, Sum, SumMismatch, SumSize
from burstmesh.transfer.sums import SummarizedPartial, check_terms, merge_sums

_MAX_WINDOW = 8
"""The most outstanding requests of one input."""
_MERGE_BATCH_SIZE = 16
_CONFIRMATION_INTERVAL = 4
"""In sums. A source that lacks memory releases the confirmed ones."""
_SIZE_MARGIN = 1.25
"""An input's size limit, relative to its largest sum. The largest possible sum has ten times the
usual size, so requests for that would take most of a worker's budget."""
_MAX_BACKLOG_BYTES = 256 << 20
"""Addends wait for one merge of all of them, which is cheapest, up to this size."""
_MAX_EARLY_OFFERS = 4096
"""An offer may precede its node by a round trip. The oldest ones are for nodes that have ended."""


class RequestMode(Enum):
    """How far a reducer's requests run ahead of the sums that it has received over sockets."""

    PAUSED = 0
    WINDOWED = _MAX_WINDOW
    UNLIMITED = 1 << 20
    """Only the budget limits them, so no source waits for a round trip."""


class ReducerListener(Protocol):
    def handle_addend(self, input_id: int, gradient_index: int, shards: ShardSet) -> None: ...

    def handle_total(self, node_id: int, gradient_index: int, total: SummarizedPartial) -> None:
        """Take over `total`, and the part of the budget that its size occupies."""

    def handle_mismatch(self, mismatch: SumMismatch) -> None:
        """The node cannot complete that chunk. It names itself if its own work is corrupt."""

    def get_weight_location(self) -> str:
        """Return the segment of weights that this process verifies for its totals, if any."""


@dataclass(eq=False)
class _Input:
    shards: ShardSet
    pending: int
    """The chunks that the node still needs from this input, as a bit mask like the next two."""
    received: int = 0
    requested: int = 0
    unconfirmed_count: int = 0
    """The sums that have arrived since the latest credit."""
    size_limit: int = 0
    """That of the next requests. It only grows."""
    acquired_bytes: dict[int, int] = field(default_factory=dict)
    """For each requested chunk."""
    link: Link | None = None
    version: tuple[int, int] = (0, 0)
    is_limited: bool = False


@dataclass(eq=False)
class _Accumulator:
    shards: ShardSet = field(default_factory=ShardSet)
    addends: list[tuple[int, SummarizedPartial]] = field(default_factory=list)
    """Each with the id of the role that produced it."""
    is_merging: bool = False


@dataclass(eq=False)
class _Node:
    node_id: int
    step_id: StepId
    missing: int
    inputs: dict[int, _Input] = field(default_factory=dict)
    accumulators: dict[int, _Accumulator] = field(default_factory=dict)
    completed: int = 0

    def __post_init__(self) -> None:
        """A stripe has few of the chunks. Full windows would take the memory of its host's sums."""
        span = max(1, self.missing.bit_length() - get_lowest_bit(self.missing))
        self.chunk_share = self.missing.bit_count() / span


class Reducer:
    """The owner of `budget` calls `request_sums` after any release."""

    def __init__(
        self,
        runtime: Runtime,
        chunks: Sequence[GradientChunk],
        budget: SumBudget,
        listener: ReducerListener,
    ) -> None:
        self.received_bytes = self.accepted_bytes = self.rejected_count = 0
        self._merges = JobBatcher(runtime, "reduce", _MERGE_BATCH_SIZE)
        self.request_mode = RequestMode.WINDOWED
        """A change takes effect with the next `set_node`."""
        self._chunks = chunks
        self._max_sizes = [get_max_packed_bytes(chunk.size) for chunk in chunks]
        self._budget = budget
        self._listener = listener
        self._nodes: dict[int, _Node] = {}
        self._early_offers: dict[tuple[int, int], tuple[Link, Offer]] = {}
        self._limited: dict[_Input, _Node] = {}
        self._unmerged_bytes: dict[tuple[_Node, int], int] = {}
        """For each accumulator with several addends, the bytes that a merge would free."""
        self._max_size = max(self._max_sizes)
        self._sequence = self._share_bytes = self._backlog_bytes = self._merge_count = 0

    @property
    def is_limited(self) -> bool:
        return bool(self._limited)

    def set_node(
        self, node_id: int, step_id: StepId, missing: ChunkSet, specs: Iterable[InputSpec]
    ) -> None:
        """Add or update a node.

        Its `missing` can only shrink. So can the chunks of each input, unless its shards grow.
        """
        node = self._nodes.setdefault(node_id, _Node(node_id, step_id, missing.mask))
        node.missing &= missing.mask
        for gradient_index in [p for p in node.accumulators if not node.missing >> p & 1]:
            self._drop_accumulator(node, gradient_index)
        previous, node.inputs = node.inputs, {}
        for spec in specs:
            source = previous.pop(spec.input_id, None) or self._create_input(node, spec)
            if source.shards != spec.shards:
                # The input is an open total with a new task, and has sent nothing. An accumulator
                # that contains all its earlier shards may lack the new ones.
                grown = self._create_input(node, spec)
                source.shards = grown.shards
                source.pending, source.received = grown.pending, grown.received
            source.pending &= spec.chunks.mask & node.missing
            self._cancel_requests(source, source.requested & ~source.pending)
            node.inputs[spec.input_id] = source
        for source in previous.values():
            self._unbind_input(source)
        pending = reduce(or_, (source.pending for source in node.inputs.values()), 0)
        for gradient_index in [p for p in node.accumulators if not pending >> p & 1]:
            self._advance_chunk(node, gradient_index)
        input_count = sum(
            bool(source.pending)
            for other in self._nodes.values()
            for source in other.inputs.values()
        )
        self._share_bytes = self._budget.capacity_bytes // max(1, input_count)
        # The peer has memory for a gradient of the largest size, so it never receives a SumSize.
        is_ample = self._budget.capacity_bytes >= sum(self._max_sizes)
        size_limit = self._max_size if is_ample else self._share_bytes // (8 * _MAX_WINDOW)
        for input_id, source in node.inputs.items():
            source.size_limit = max(source.size_limit, size_limit)
            if early_offer := self._early_offers.pop((node_id, input_id), None):
                self.handle_offer(*early_offer)
            self._request_from(node, source)

    def retain_nodes(self, node_ids: Sequence[int]) -> None:
        """Drop all other nodes."""
        for node in [node for node in self._nodes.values() if node.node_id not in node_ids]:
            self.set_node(node.node_id, node.step_id, ChunkSet(), ())
            del self._nodes[node.node_id]

    def release_totals(self, node_id: int, mask: int) -> None:
        """Note that the listener no longer retains the node's totals in `mask`."""
        self._nodes[node_id].missing &= ~mask

    def renew_credits(self) -> None:
        """Tell the senders that `get_weight_location` has changed."""
        for node in self._nodes.values():
            for source in node.inputs.values():
                self._request_from(node, source, is_credit_due=True)

    def request_sums(self) -> None:
        """Give free memory to the inputs that lacked it, earliest chunk first."""
        for source in sorted(self._limited, key=lambda s: get_lowest_bit(s.pending & ~s.requested)):
            self._request_from(self._limited[source], source)

    def handle_offer(self, link: Link, offer: Offer) -> None:
        node = self._nodes.get(offer.node_id)
        source = node.inputs.get(offer.input_id) if node else None
        if node is None or source is None:
            known = self._early_offers.get((offer.node_id, offer.input_id))
            if not known or known[1].version < offer.version:
                self._early_offers[offer.node_id, offer.input_id] = (link, offer)
            if len(self._early_offers) > _MAX_EARLY_OFFERS:
                del self._early_offers[next(iter(self._early_offers))]
        elif source.version < offer.version:
            self._unbind_input(source)
            source.link, source.version = link, offer.version
            self._request_from(node, source, is_credit_due=True)

    def handle_size(self, link: Link, message: SumSize) -> None:
        node = self._nodes.get(message.node_id)
        source = node.inputs.get(message.input_id) if node else None
        if not (node and source and source.link is link and source.version[0] == message.role_id):
            return
        if source.acquired_bytes.get(message.gradient_index, math.inf) < message.byte_count:
            if message.byte_count > self._max_sizes[message.gradient_index]:
                raise ProtocolError(f"sum {message.gradient_index} has {message.byte_count} bytes")
            source.size_limit = max(source.size_limit, int(_SIZE_MARGIN * message.byte_count))
            self._cancel_requests(source, 1 << message.gradient_index)
            self._request_from(node, source)

    def handle_sum(self, link: Link, message: Sum, packed: Buffer) -> None:
        self.received_bytes += len(packed)
        node, gradient_index = self._nodes.get(message.node_id), message.gradient_index
        source = node.inputs.get(message.input_id) if node else None
        if not (node and source and source.link is link and source.requested >> gradient_index & 1):
            self.rejected_count += 1
            return
        if not message.shards or not message.shards <= source.shards:
            raise ProtocolError(f"input {message.input_id} does not hold {message.shards}")
        chunk = self._chunks[gradient_index]
        check_terms(message.terms)
        try:
            check_packed(packed, chunk.size)
        except ProtocolError:
            self._listener.handle_mismatch(
                SumMismatch(node.node_id, gradient_index, source.version[:1])
            )
            raise
        if not (accumulator := node.accumulators.get(gradient_index)):
            accumulator = node.accumulators[gradient_index] = _Accumulator()
        try:
            accumulator.shards = merge_shards([accumulator.shards, message.shards])
        except MergeError as error:
            raise ProtocolError(str(error)) from None
        addend = Partial(node.step_id, chunk.index, message.shards, packed)
        summarized = SummarizedPartial(addend, message.terms, message.is_unverified)
        accumulator.addends.append((source.version[0], summarized))
        self.accepted_bytes += len(packed)
        source.requested ^= 1 << gradient_index
        source.pending ^= 1 << gradient_index
        source.received |= 1 << gradient_index
        source.unconfirmed_count += 1
        source.size_limit = max(source.size_limit, int(_SIZE_MARGIN * len(packed)))
        self._budget.release(source.acquired_bytes.pop(gradient_index) - len(packed))
        self._listener.handle_addend(message.input_id, gradient_index, message.shards)
        self._advance_chunk(node, gradient_index)
        is_due = not source.pending or source.unconfirmed_count >= _CONFIRMATION_INTERVAL
        self._request_from(node, source, is_due)

    def handle_close(self, link: Link) -> None:
        self._early_offers = {k: e for k, e in self._early_offers.items() if e[0] is not link}
        for node in self._nodes.values():
            for source in node.inputs.values():
                if source.link is link:
                    self._unbind_input(source)

    def _create_input(self, node: _Node, spec: InputSpec) -> _Input:
        """The input may be a part of an earlier one, which has delivered some chunks."""
        held = (
            p for p, accumulator in node.accumulators.items() if spec.shards <= accumulator.shards
        )
        received = node.completed | ChunkSet.from_indices(held).mask
        return _Input(spec.shards, spec.chunks.mask & ~received, received)

    def _unbind_input(self, source: _Input) -> None:
        source.link, source.is_limited = None, False
        self._limited.pop(source, None)
        self._cancel_requests(source, source.requested)

    def _cancel_requests(self, source: _Input, mask: int) -> None:
        if mask:
            source.requested &= ~mask
            self._budget.release(sum(map(source.acquired_bytes.pop, iterate_bits(mask))))

    def _request_from(self, node: _Node, source: _Input, is_credit_due: bool = False) -> None:
        if source.link is None:
            return
        previous, is_limited = source.requested, False
        for _ in range(self._count_due_requests(node, source)):
            if (gradient_index := get_lowest_bit(source.pending & ~source.requested)) < 0:
                break
            size_limit = min(source.size_limit, self._max_sizes[gradient_index])
            priority = self._get_priority(node, gradient_index)
            if not self._budget.try_acquire(size_limit, priority):
                is_limited = True
                # An input that is far ahead is not worth a merge for each addend.
                while self._unmerged_bytes and priority > Priority.NEXT:
                    self._merge_largest()
                if priority is Priority.NEXT and not self._merge_count:
                    self._merge_largest()  # Its end releases memory, which repeats this request.
                break
            source.acquired_bytes[gradient_index] = size_limit
            source.requested |= 1 << gradient_index
        if is_limited:
            self._limited[source] = node
        else:
            self._limited.pop(source, None)
        if is_credit_due or source.requested != previous or is_limited > source.is_limited:
            source.is_limited, source.unconfirmed_count = is_limited, 0
            self._sequence += 1
            credit = Credit(
                self._sequence,
                node.node_id,
                source.version[0],
                ChunkSet(source.requested),
                tuple(size for _, size in sorted(source.acquired_bytes.items())),
                ChunkSet(source.received),
                is_limited,
                self._listener.get_weight_location(),
            )
            source.link.send(credit)

    def _count_due_requests(self, node: _Node, source: _Input) -> int:
        """Refilling half of the window at a time saves messages, but no earlier sum may wait."""
        # Requests take a third of an input's share, unless those of the largest size would fit.
        slot_bytes = min(self._max_size, 3 * source.size_limit + 1)
        max_window = self.request_mode.value
        max_window = max_window and max(2, round(max_window * node.chunk_share))
        window = min(max_window, max(1, self._share_bytes // slot_bytes))
        free_count = window - source.requested.bit_count()
        skipped = source.pending & ~source.requested & ((1 << source.requested.bit_length()) - 1)
        return max(skipped.bit_count(), free_count if 2 * free_count >= window else 0)

    def _get_priority(self, node: _Node, gradient_index: int) -> Priority:
        earlier = node.missing & ((1 << gradient_index) - 1)
        if earlier.bit_count() >= _MAX_WINDOW:
            is_next = (earlier & ~node.completed).bit_count() < _MAX_WINDOW
            return Priority.NEXT if is_next else Priority.NORMAL
        if earlier:
            return Priority.URGENT
        held = node.accumulators.get(gradient_index)
        is_in_use = (held and (held.is_merging or len(held.addends) > 1)) or any(
            source.requested >> gradient_index & 1 for source in node.inputs.values()
        )
        return Priority.URGENT if is_in_use else Priority.RESERVED

    def _advance_chunk(self, node: _Node, gradient_index: int) -> None:
        accumulator = node.accumulators[gradient_index]
        addends = accumulator.addends
        if accumulator.is_merging or not addends:
            return
        if not self._is_pending(node, gradient_index):
            self._start_merge(node, gradient_index)
        elif len(addends) > 1:
            key, byte_count = (node, gradient_index), _count_bytes(addends[1:])
            self._backlog_bytes += byte_count - self._unmerged_bytes.get(key, 0)
            self._unmerged_bytes[key] = byte_count
            limit = min(_MAX_BACKLOG_BYTES, self._budget.capacity_bytes // 4)
            while self._backlog_bytes > limit:
                self._merge_largest()

    def _merge_largest(self) -> None:
        """Start one batch of the merges that free the most memory."""
        keys = sorted(self._unmerged_bytes, key=self._unmerged_bytes.__getitem__, reverse=True)
        for key in keys[:_MERGE_BATCH_SIZE]:
            self._start_merge(*key)

    def _is_pending(self, node: _Node, gradient_index: int) -> bool:
        bit = 1 << gradient_index
        return any(source.pending & bit for source in node.inputs.values())

    def _start_merge(self, node: _Node, gradient_index: int) -> None:
        accumulator, size = node.accumulators[gradient_index], self._chunks[gradient_index].size
        addends, accumulator.addends, accumulator.is_merging = accumulator.addends, [], True
        self._backlog_bytes -= self._unmerged_bytes.pop((node, gradient_index), 0)
        addend_bytes = _count_bytes(addends)

        def merge_addends() -> SummarizedPartial | SumMismatch:
            if total := merge_sums([addend for _, addend in addends], size):
                addends.clear()  # No budget covers the results of a batch beside its addends.
                return total
            role_ids = tuple(role_id for role_id, addend in addends if not addend.is_intact(size))
            return SumMismatch(node.node_id, gradient_index, role_ids or (node.node_id,))

        def finish_merge(result: SummarizedPartial | SumMismatch) -> None:
            self._merge_count -= 1
            is_dropped = node.accumulators.get(gradient_index) is not accumulator
            if is_dropped or isinstance(result, SumMismatch):
                self._budget.release(addend_bytes)
                if isinstance(result, SumMismatch):
                    self._listener.handle_mismatch(result)
                return
            accumulator.is_merging = False
            self._budget.release(addend_bytes - len(result.partial.packed))
            if accumulator.addends or self._is_pending(node, gradient_index):
                accumulator.addends.insert(0, (node.node_id, result))
                self._advance_chunk(node, gradient_index)
            else:
                del node.accumulators[gradient_index]
                node.completed |= 1 << gradient_index
                self._listener.handle_total(node.node_id, gradient_index, result)

        self._merge_count += 1
        self._merges.submit(merge_addends, finish_merge)

    def _drop_accumulator(self, node: _Node, gradient_index: int) -> None:
        self._backlog_bytes -= self._unmerged_bytes.pop((node, gradient_index), 0)
        self._budget.release(_count_bytes(node.accumulators.pop(gradient_index).addends))


def _count_bytes(addends: Iterable[tuple[int, SummarizedPartial]]) -> int:
    return sum(len(addend.partial.packed) for _, addend in addends)
