"""An exhaustive check of one host with two open steps: a segment of weights, and a running total.

Each model drives the real class. Its states cannot be copied, so the search replays each schedule.
"""

from collections.abc import Callable, Hashable, Iterator
from dataclasses import dataclass, field
from functools import partial
from typing import Protocol, TypeAlias, cast

import numpy as np

from burstmesh.errors import ProtocolError
from burstmesh.runtime import Link
from burstmesh.testbed.simulator.engine import build_layout
from burstmesh.testbed.simulator.machine import Machine, SimulatedMemory
from burstmesh.testbed.simulator.model_check import CheckResult
from burstmesh.testbed.simulator.runtime import Process, ViolationError, World
from burstmesh.training.codec import pack, summarize_packed, unpack
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer.budget import SumBudget
from burstmesh.transfer.messages import Credit, InputSpec, Offer, Sum, SumMismatch
from burstmesh.transfer.reducer import Reducer
from burstmesh.transfer.shared_memory import Segment
from burstmesh.transfer.sums import SummarizedPartial, encode_term
from burstmesh.transfer.weight_segments import ALL_CHUNKS, WeightSegments

_Moves: TypeAlias = Iterator[tuple[str, Callable[[], None]]]
_GENERATION_COUNT = 3
_CHUNKS = build_layout(1, is_tied=False).gradient_chunks
_NODE_ID = 1


class _Model(Protocol):
    def list_moves(self) -> _Moves:
        """A move raises ViolationError if it breaks a promise."""

    def get_state(self) -> Hashable: ...


class _SegmentModel:
    """An owner and a reader enter the open generations in any order, and with any delay."""

    def __init__(self) -> None:
        machine = Machine("host", 1)
        self._owner, self._reader = (
            WeightSegments([1], SimulatedMemory(machine, lambda: True), ALL_CHUNKS)
            for _ in range(2)
        )
        self._open: frozenset[int] = frozenset()
        self._announced: frozenset[tuple[int, int]] = frozenset()
        """Generations with their claim numbers."""
        self._has_timed_out = False
        self._owner_view: tuple[int, frozenset[int]] = 0, frozenset()
        """Its generation, and the open ones as of its latest DesiredState."""
        self._latest_generation = self._reader_generation = 0
        self._mapped: Segment | None = None

    def list_moves(self) -> _Moves:
        if len(self._open) < 2 and self._latest_generation < _GENERATION_COUNT:
            yield "the peer opens a generation", self._open_generation
        for generation in sorted(self._open):
            yield f"the peer closes {generation}", partial(self._close_generation, generation)
            yield f"the owner enters {generation}", partial(self._move_owner, generation)
            yield f"the reader enters {generation}", partial(self._move_reader, generation)
        if self._owner_view[0]:
            yield "the owner claims its segment", self._claim_segment
            yield "the owner stops waiting for the lock", self._reclaim_segment
            if self._owner.own_generation == self._owner_view[0]:
                yield "the owner writes its weights", self._write_weights
            yield "the owner frees its segment", partial(self._owner.clear_own, self._owner_view[1])
        for generation, number in sorted(self._announced):
            if generation == self._reader_generation:
                yield f"the reader maps claim {number}", partial(self._map_segment, number)
        yield "the reader computes", self._read_weights

    def get_state(self) -> Hashable:
        """Claim numbers grow without a limit, so only their equality is part of the state."""
        own, has_lost_claim = self._owner.own, self._reader.has_lost_claim()
        number = own and self._owner.get_claim_number(own)
        announced = frozenset((generation, n == number) for generation, n in self._announced)
        content = own and (self._owner.own_generation, self._owner.view_chunk(own, 0)[0])
        reader = (self._reader_generation, bool(self._mapped), has_lost_claim, self._has_timed_out)
        return self._open, self._latest_generation, self._owner_view, announced, content, reader

    def _open_generation(self) -> None:
        self._latest_generation += 1
        self._open |= {self._latest_generation}

    def _close_generation(self, generation: int) -> None:
        self._open -= {generation}

    def _move_owner(self, generation: int) -> None:
        self._owner_view = generation, self._open

    def _move_reader(self, generation: int) -> None:
        self._reader.release_locks()
        self._reader_generation, self._mapped, self._has_timed_out = generation, None, False

    def _claim_segment(self) -> None:
        self._owner.claim_own(*self._owner_view)

    def _reclaim_segment(self) -> None:
        if not self._owner.claim_own(*self._owner_view):
            self._owner.reclaim_own(self._owner_view[0])
            self._has_timed_out = True

    def _write_weights(self) -> None:
        segment, generation = self._owner.own, self._owner_view[0]
        assert segment
        self._owner.view_chunk(segment, 0)[0] = generation
        self._announced |= {(generation, self._owner.get_claim_number(segment) or 0)}

    def _map_segment(self, claim_number: int) -> None:
        segment = self._owner.own and self._reader.open_segment(self._owner.own.location)
        if segment and self._reader.acquire_segment(segment, claim_number):
            self._mapped = segment

    def _read_weights(self) -> None:
        if self._has_timed_out and self._reader.has_lost_claim():
            return  # The result is discarded. Without a timeout, the lock must prevent that.
        if self._mapped and (generation := self._reader_generation) in self._open:
            written = self._reader.view_chunk(self._mapped, 0)[0]
            if written != generation:
                raise ViolationError("P2", f"generation {generation} maps the weights of {written}")


@dataclass(eq=False)
class _Attempt:
    """Also stands for its link to the aggregator."""

    role_id: int
    input_id: int
    shard: int
    has_offered: bool = False
    requested: ChunkSet = field(default_factory=ChunkSet)
    sent_count: int = 0

    def send(self, credit: Credit) -> None:
        self.requested |= credit.requested


class _TotalModel:
    """An open total adds two shards. The first is retried while its earlier attempt still sends."""

    def __init__(self) -> None:
        self._world, memory = World(0), SimulatedMemory(Machine("host", 1), lambda: True)
        self._reducer = Reducer(
            Process(self._world, "host"), _CHUNKS, SumBudget(1 << 20), self, memory
        )
        self._attempts = [_Attempt(10 + shard, shard, shard) for shard in (1, 0)]
        self._addends: list[tuple[int, int]] = []
        self._is_open = True
        self._update_node()

    def list_moves(self) -> _Moves:
        for attempt in self._attempts:
            name = f"attempt {attempt.role_id} at shard {attempt.shard}"
            if not attempt.has_offered:
                yield f"{name} connects", partial(self._send_offer, attempt)
            elif attempt.sent_count in attempt.requested:
                yield f"{name} sends chunk {attempt.sent_count}", partial(self._send_sum, attempt)
        if len(self._attempts) < 3:
            yield "shard 0 is retried", partial(self._retry_shard, is_divided=False)
            yield "shard 0 is retried as a new input", partial(self._retry_shard, is_divided=True)
        if self._is_open:
            yield "the total is flushed", self._flush_total

    def get_state(self) -> Hashable:
        attempts = [
            (a.input_id, a.has_offered, a.requested.mask, a.sent_count) for a in self._attempts
        ]
        return tuple(attempts), tuple(sorted(self._addends)), self._is_open

    def handle_addend(self, input_id: int, gradient_index: int, shards: ShardSet) -> None:
        self._addends.append((input_id, gradient_index))

    def handle_total(self, node_id: int, gradient_index: int, total: SummarizedPartial) -> None:
        counts = unpack(total.partial.packed, _CHUNKS[gradient_index].size)[:2].tolist()
        if counts != [1, 1]:
            raise ViolationError("P2", f"total {gradient_index} counts its shards {counts} times")

    def handle_mismatch(self, mismatch: SumMismatch) -> None:
        raise ViolationError("P2", f"total {mismatch.gradient_index} contradicts its checksum")

    def get_weight_location(self) -> str:
        return ""

    def _update_node(self) -> None:
        chunks, latest = ChunkSet.from_range(0, len(_CHUNKS)), {a.shard: a for a in self._attempts}
        specs = [InputSpec(a.input_id, ShardSet(1 << a.shard), chunks) for a in latest.values()]
        self._reducer.set_node(_NODE_ID, StepId(1, b""), chunks, specs, self._is_open)
        self._world.run_events(self._world.time + 1)

    def _retry_shard(self, is_divided: bool) -> None:
        role_id = 10 + len(self._attempts)
        input_id = role_id if is_divided else self._attempts[-1].input_id
        self._attempts.append(_Attempt(role_id, input_id, 0))
        self._update_node()

    def _flush_total(self) -> None:
        self._is_open = False
        self._update_node()

    def _send_offer(self, attempt: _Attempt) -> None:
        attempt.has_offered, offer = (
            True,
            Offer(1, _NODE_ID, attempt.input_id, (attempt.role_id, 1)),
        )
        self._reducer.handle_offer(cast(Link, attempt), offer)

    def _send_sum(self, attempt: _Attempt) -> None:
        chunk, shards = _CHUNKS[attempt.sent_count], ShardSet(1 << attempt.shard)
        packed = pack((np.arange(chunk.size) == attempt.shard).astype(np.int64))
        term = encode_term(attempt.role_id, *summarize_packed(packed, chunk.size))
        attempt.sent_count += 1
        message = Sum(_NODE_ID, attempt.input_id, chunk.index, shards, term)
        self._reducer.handle_sum(cast(Link, attempt), message, packed)
        self._world.run_events(self._world.time + 1)


def check_host() -> CheckResult:
    models: tuple[Callable[[], _Model], ...] = (_SegmentModel, _TotalModel)
    schedules, states = [(model, list[str]()) for model in models], set[Hashable]()
    for create_model, labels in schedules:
        model = create_model()
        try:
            for label in labels:
                dict(model.list_moves())[label]()
        except (ViolationError, ProtocolError) as error:
            return CheckResult(len(states), [*labels, str(error)], 0)
        if (state := model.get_state()) not in states:
            states.add(state)
            schedules += [(create_model, [*labels, label]) for label, _ in model.list_moves()]
    return CheckResult(len(states), None, 0)
