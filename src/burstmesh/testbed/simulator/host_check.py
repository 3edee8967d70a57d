"""An exhaustive check of one host with two open steps: a segment of weights, and one of totals.

Each model drives the real class. Its states cannot be copied, so the search replays each schedule.
"""

from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import cache, partial
from typing import NamedTuple, Protocol, TypeAlias, cast

import numpy as np

from burstmesh.testbed.simulator.engine import build_layout
from burstmesh.testbed.simulator.machine import Machine, MachineFile, SimulatedFile, SimulatedMemory
from burstmesh.testbed.simulator.model_check import CheckResult
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.training.codec import pack, summarize_packed, unpack
from burstmesh.training.partial import Partial, StepId
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.host_total import (
    CorruptTotalError,
    HostTotal,
    LostClaimError,
    allocate_segment,
)
from burstmesh.transfer.messages import TotalSegmentSpec, TotalSpec
from burstmesh.transfer.shared_memory import Segment, SharedFile
from burstmesh.transfer.sums import SummarizedPartial, encode_term
from burstmesh.transfer.weight_segments import ALL_CHUNKS, WeightSegments

_Moves: TypeAlias = Iterator[tuple[str, Callable[[], None]]]
_GENERATION_COUNT = 3
_CHUNKS = build_layout(1, is_tied=False).gradient_chunks[:2]
_SEGMENT = TotalSegmentSpec("", 4096, 0)
_STEP_ID = StepId(1, b"")
_EARLIER_SHARD = 2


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


class _PendingCall(BaseException):
    """Has the name and the arguments of a program's next call of a SharedFile."""


class _ReplayedFile:
    """Answers a program's calls with their earlier results, and ends it at the first new one."""

    def __init__(self, results: tuple[object, ...]) -> None:
        self._results = list(reversed(results))
        self._pending: _PendingCall | None = None

    def map_words(self, word_count: int) -> None:
        pass

    def __getattr__(self, name: str) -> Callable[..., object]:
        def replay_call(*arguments: object) -> object:
            if self._results:
                return self._results.pop()
            self._pending = self._pending or _PendingCall(name, arguments)
            raise self._pending  # The calls of `finally` blocks come later.

        return replay_call


def _open_total(file: SharedFile, claim_number: int) -> HostTotal:
    return HostTotal(file, TotalSpec(0, _SEGMENT, 0, (claim_number,)), _STEP_ID, _CHUNKS)


def _add_shard(total: HostTotal, shard: int, chunk_count: int) -> None:
    addends = []
    for chunk in _CHUNKS[:chunk_count]:
        packed = pack((np.arange(chunk.size) == shard).astype(np.int64))
        term = encode_term(shard, *summarize_packed(packed, chunk.size))
        addend = Partial(_STEP_ID, chunk.index, ShardSet(1 << shard), packed)
        addends.append(SummarizedPartial(addend, term))
    if total.add_sums(addends) < chunk_count:
        raise ViolationError("progress", f"no extent is free for shard {shard}")


def _read_shards(total: HostTotal, gradient_index: int) -> list[int]:
    """Return the shards of a chunk, after comparing them with its values."""
    if not (held := total.read_sum(gradient_index)):
        return []
    counts = unpack(held.partial.packed, _CHUNKS[gradient_index].size)
    if (added := np.arange(counts.size).repeat(counts).tolist()) != list(held.partial.shards):
        raise ViolationError("P2", f"total {gradient_index} of {held.partial.shards} has {added}")
    return list(added)


class _Program(NamedTuple):
    """Adds `shard` to the first chunks of a total. Without one, it reads the first."""

    claim_number: int
    shard: int | None
    chunk_counts: tuple[int, ...]
    """Of each batch. A later one reuses what an earlier one has freed."""

    def find_next_call(self, results: tuple[object, ...]) -> _PendingCall | None:
        try:
            total = _open_total(cast(SharedFile, _ReplayedFile(results)), self.claim_number)
            if self.shard is None:
                _read_shards(total, 0)
            else:
                for chunk_count in self.chunk_counts:
                    _add_shard(total, self.shard, chunk_count)
        except _PendingCall as call:
            return call
        except LostClaimError:
            pass
        return None


_PROGRAM_PAIRS = (
    (_Program(1, 0, (1,)), _Program(1, 1, (1, 2))),
    (_Program(1, 0, (2,)), _Program(1, 0, (1,))),  # A retry beside the earlier attempt.
    (_Program(1, None, (1,)), _Program(1, 1, (1, 2))),
    (_Program(1, 0, (1,)), _Program(2, 1, (1,))),  # A worker of an earlier total.
)


class _TotalModel:
    """Two processes call the segment in any order. Its first chunk begins with another shard.

    A process that makes no further call stands for a paused or killed one.
    """

    def __init__(
        self,
        programs: Sequence[_Program],
        find_next_call: Callable[[_Program, tuple[object, ...]], _PendingCall | None],
    ) -> None:
        self._programs, self._find_next_call, self._file = programs, find_next_call, MachineFile()
        self._accesses = [SimulatedFile(self._file, lambda: True) for _ in programs]
        for access in self._accesses:
            allocate_segment(access, _SEGMENT, len(_CHUNKS))
        _add_shard(_open_total(self._accesses[0], 1), _EARLIER_SHARD, 1)
        self._results: list[tuple[object, ...]] = [() for _ in programs]

    def list_moves(self) -> _Moves:
        for index, program in enumerate(self._programs):
            if call := self._find_next_call(program, self._results[index]):
                yield (
                    f"process {index} calls {call.args[0]}",
                    partial(self._run_call, index, *call.args),
                )

    def get_state(self) -> Hashable:
        return self._programs, tuple(self._results), hash(bytes(self._file.data))

    def _run_call(self, index: int, name: str, arguments: tuple[object, ...]) -> None:
        self._results[index] += (getattr(self._accesses[index], name)(*arguments),)
        if any(self.list_moves()):
            return
        claim_number = max(program.claim_number for program in self._programs)
        total = _open_total(self._accesses[0], claim_number)
        for chunk_index in range(len(_CHUNKS)):
            programs = (p for p in self._programs if p.claim_number == claim_number)
            expected = {p.shard for p in programs if chunk_index < max(p.chunk_counts)} - {None}
            expected |= {_EARLIER_SHARD} if (claim_number, chunk_index) == (1, 0) else set()
            if set(shards := _read_shards(total, chunk_index)) != expected:
                raise ViolationError("P2", f"total {chunk_index} has {shards}, not {expected}")


def check_host() -> CheckResult:
    find_next_call = cache(_Program.find_next_call)
    models: list[Callable[[], _Model]] = [
        *(partial(_TotalModel, programs, find_next_call) for programs in _PROGRAM_PAIRS),
        _SegmentModel,
    ]
    states = set[Hashable]()
    counterexamples = (_search_model(create_model, states) for create_model in models)
    counterexample = next(filter(None, counterexamples), None)
    return CheckResult(len(states), counterexample, 0)


def _search_model(create_model: Callable[[], _Model], states: set[Hashable]) -> list[str] | None:
    schedules = [list[str]()]
    for labels in schedules:
        try:
            model = create_model()
            for label in labels:
                dict(model.list_moves())[label]()
            moves = [label for label, _ in model.list_moves()]
        except (ViolationError, CorruptTotalError) as error:
            return [*labels, f"{type(error).__name__}: {error}"]
        if (state := model.get_state()) not in states:
            states.add(state)
            schedules += [[*labels, label] for label in moves]
    return None
