"""Execution of one task, stage by stage, inside the planned arena.

Each shard is computed by itself and quantized before it is added to anything, so the emitted bytes
depend on neither the memory plan, the other shards of the task nor the checkpoint.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from typing import Protocol, TypeAlias

import numpy as np
from numpy.typing import NDArray

from burstmesh.config.run import RunConfig, ShardSettings
from burstmesh.data.shard_rows import decode_row
from burstmesh.model.layout import LOSS_INDEX, Chunk
from burstmesh.model.stage import Engine, Floats, Memory, OpenStage
from burstmesh.model.weights import ChunkWeights, view_weights
from burstmesh.runtime import Buffer
from burstmesh.training.fixed_point import (
    LOSS_QUANTUM,
    GradientRangeError,
    quantize_gradient,
    quantize_loss,
)
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import BoundaryKind
from burstmesh.worker.arena import ArenaSizes, align_bytes, allocate_arena
from burstmesh.worker.schedule import Call, ShardState, Visit, build_schedule, get_boundary_slot

Checkpoint: TypeAlias = Mapping[tuple[int, BoundaryKind, int], Floats]
"""Maps (shard, kind, stage_index) to values that `TaskIO.save_boundary` received."""


class TaskIO(Protocol):
    """A task's inputs and outputs. Any method may block, or raise to cancel the task."""

    def get_weights(self, chunk: Chunk) -> Buffer:
        """Return the chunk's weight buffer. The executor drops it when it closes the stage."""

    def emit_gradient(self, gradient_index: int, packed: Buffer) -> None:
        """Take ownership of the sum over the task's shards. Sums come in the global order."""

    def report_progress(self, fraction: float) -> None: ...

    def save_boundary(
        self, shard: int, kind: BoundaryKind, stage_index: int, values: Floats
    ) -> None:
        """Optionally copy the input of `stage_index`, or its gradient, before returning."""


class Executor:
    """Runs one task at a time. The arena is allocated once and reused by all of them."""

    def __init__(
        self, run: RunConfig, engine: Engine, plan: MemoryPlan, arena: Memory | None = None
    ) -> None:
        self.run = run
        self.engine = engine
        self.plan = plan
        self.sizes = ArenaSizes([stage.memory for stage in engine.stages])
        if arena is None:
            arena = allocate_arena(plan.arena_bytes, self.sizes.shared_bytes)
        self.arena = arena

    def run_task(
        self,
        step: int,
        shards: Sequence[int],
        tokens: NDArray[np.int32],
        gradient_indices: Collection[int],
        io: TaskIO,
        checkpoint: Checkpoint | None = None,
        lend_memory: Callable[[memoryview], None] = lambda _: None,
        shard_settings: ShardSettings | None = None,
        verify_weights: Callable[[int, Buffer], None] = lambda *_: None,
        add_shard_norm: Callable[[int, int, float], None] | None = None,
    ) -> None:
        """Emit one packed sum over `shards` for each of `gradient_indices`.

        Row i of `tokens` belongs to `shards[i]`. `lend_memory` receives the parts of the arena
        and of its budgets that this task will not use again. `shard_settings` replace those that
        `run` has for `step`. Raises GradientRangeError.

        `verify_weights` receives the index and buffer of a chunk after each use that
        `WeightVerifier` does not expect, and before any sum or boundary that depends on it.

        `add_shard_norm` receives a gradient index, a shard and its norm there, before the sum: for
        the loss, and for the gradient unless the native engine computes one shard without a mask.
        """
        if gradient_indices:
            shard_settings = shard_settings or self.run.get_shard_settings(step)
            settings = self.run.apply_shard_settings(shard_settings)
            task = _Task(
                self,
                settings,
                shard_settings.quantum_shift,
                step,
                shards,
                tokens,
                gradient_indices,
                io,
                checkpoint or {},
                verify_weights,
                add_shard_norm,
            )
            task.run_visits(lend_memory)


def _compute_norm(values: Floats) -> float:
    """Unlike `np.dot`, `np.einsum` uses no BLAS threads. A square that overflows gives infinity."""
    return math.sqrt(np.einsum("i,i->", values, values))


class _Task:
    def __init__(
        self,
        executor: Executor,
        settings: RunConfig,
        quantum_shift: int,
        step: int,
        shards: Sequence[int],
        tokens: NDArray[np.int32],
        gradient_indices: Collection[int],
        io: TaskIO,
        checkpoint: Checkpoint,
        verify_weights: Callable[[int, Buffer], None],
        add_shard_norm: Callable[[int, int, float], None] | None,
    ) -> None:
        self._run = settings
        self._quantum_shift = quantum_shift
        self._stages = executor.engine.stages
        self._layout = executor.engine.layout
        self._sizes = executor.sizes
        self._arena = executor.arena
        self._accumulation_bytes = executor.plan.accumulation_bytes
        self._step = step
        self._shards = shards
        self._tokens = tokens
        self._io = io
        self._checkpoint = checkpoint
        self._pending = dict.fromkeys(sorted(gradient_indices))
        self._partition = self._sizes.choose_partition(self._arena.size, len(shards))
        self._slot_count = self._sizes.get_slot_count(self._partition.boundary_stride)
        self._weights: dict[int, ChunkWeights] = {}
        self._buffers: dict[int, Buffer] = {}
        self._verify_weights = verify_weights
        self._add_shard_norm = add_shard_norm
        is_plain = (
            settings.model.engine == "native" and tokens.size == settings.model.context_length + 1
        )
        self._needs_gradient_norms = not is_plain
        """The estimate from a plain shard's packed sum suffices, and saves a pass over it."""
        self._keeps_weights = executor.plan.keeps_weights
        self._verifies_forward = not self._keeps_weights
        """`WeightVerifier` covers resident weights in one forward pass, and then in each stage's
        backward calls: its check after the last call also follows the earlier ones."""
        stage_indices = [self._layout.gradient_chunks[index].stage_index for index in self._pending]
        self._highest_stage = max(stage_indices)
        self._visits = self._build_visits(min(stage_indices))
        self._completed_cost = 0.0
        self._total_cost = sum(
            self._estimate_forward_cost(visit.stage_index) * call.runs_forward
            + self._estimate_backward_cost(visit.stage_index) * call.runs_backward
            for visit in self._visits
            for call in visit.calls
        )

    def run_visits(self, lend_memory: Callable[[memoryview], None]) -> None:
        last_saving_visit = max(
            (
                index
                for index, visit in enumerate(self._visits)
                if any(call.runs_forward and call.saved_offset is not None for call in visit.calls)
            ),
            default=0,
        )
        if len(self._shards) == 1 and self._run.model.engine == "native":
            # One shard's sums come in order, and accumulate nothing.
            lend_memory(np.empty(self._accumulation_bytes, np.uint8).data)
        for index, visit in enumerate(self._visits):
            try:
                self._run_visit(visit)
            except GradientRangeError:
                self._verify_chunks(self._layout.stage_chunks[visit.stage_index])
                raise
            self._weights.clear()
            self._buffers.clear()
            for call in visit.calls if index > last_saving_visit else ():
                if call.runs_backward and call.saved_offset is not None:
                    lend_memory(self._get_saved(visit.stage_index, call).data)
        # Only a task of held-out shards has indices left, and its gradient is zero.
        for gradient_index in self._pending:
            self._io.emit_gradient(gradient_index, b"")

    def _build_visits(self, lowest_stage: int) -> list[Visit]:
        stage_count = self._layout.stage_count
        states = []
        for shard in self._shards:
            needs_gradient = shard < self._run.batch.sequences and self._pending.keys() != {
                LOSS_INDEX
            }
            resumable_stages = (
                index - 1
                for index in range(self._highest_stage + 1, stage_count)
                if (shard, "gradient", index) in self._checkpoint
            )
            needs_stages = needs_gradient or LOSS_INDEX in self._pending
            top_stage = next(resumable_stages, stage_count - 1) if needs_stages else -1
            boundaries = {key[2] for key in self._checkpoint if key[:2] == (shard, "activation")}
            states.append(ShardState(needs_gradient, top_stage, boundaries))
        return build_schedule(self._sizes, self._partition, states, lowest_stage)

    def _run_visit(self, visit: Visit) -> None:
        index = visit.stage_index
        scratch = self._arena[self._sizes.boundary_bytes :][
            : self._sizes.stages[index].scratch_bytes
        ]
        stage = self._stages[index].open(self._get_weights, scratch, self._run)
        indices = {
            self._layout.get_gradient_index(index, chunk.index)
            for chunk in self._layout.stage_chunks[index]
        }
        calls = visit.calls
        if self._run.model.engine == "torch" and self._verifies_forward:
            self._verify_chunks(self._layout.stage_chunks[index])  # The stage has copied them.
        self._run_calls(stage, index, calls, self._pending.keys() & indices, is_repeated=False)
        while calls[-1].runs_backward and self._pending.keys() & indices:
            # Some sums were dropped to stay within accumulation_bytes. Compute them again.
            calls = [Call(call.row, True, True) for call in calls if call.runs_backward]
            self._run_calls(stage, index, calls, self._pending.keys() & indices, is_repeated=True)

    def _run_calls(
        self,
        stage: OpenStage,
        index: int,
        calls: list[Call],
        gradient_indices: set[int],
        is_repeated: bool,
    ) -> None:
        is_last_stage = index == self._layout.stage_count - 1
        sums: dict[int, Buffer] = dict.fromkeys(gradient_indices, b"")
        packed_loss: Buffer = b""
        for call in calls:
            shard = self._shards[call.row]
            if call.runs_forward:
                loss = self._run_forward(stage, index, call)
                if is_last_stage and LOSS_INDEX in self._pending:
                    row = decode_row(self._tokens[call.row], self._run.model.context_length)
                    packed_loss = quantize_loss(
                        self._run, self._step, shard, loss, packed_loss, row
                    )
                    if self._add_shard_norm:
                        loss_norm = abs(loss * row.loss_weight) / LOSS_QUANTUM
                        self._add_shard_norm(LOSS_INDEX, shard, loss_norm)
                    if call is calls[-1]:
                        self._emit_sum(LOSS_INDEX, packed_loss)
            if call.runs_backward:
                self._verifies_forward = True
                self._run_backward(stage, index, call, sums, call is calls[-1], is_repeated)

    def _run_forward(self, stage: OpenStage, index: int, call: Call) -> float:
        output_size = self._sizes.stages[index].output_size
        is_recomputation = call.runs_backward or not output_size
        outputs = (
            self._arena[: 4 * output_size].view(np.float32)
            if is_recomputation
            else self._get_activation_slot(call.row, index + 1)
        )
        inputs = self._get_inputs(call.row, index)
        loss = stage.forward(self._tokens[call.row], inputs, outputs, self._get_saved(index, call))
        if self._verifies_forward:
            self._verify_chunks(self._layout.stage_chunks[index])
        if not is_recomputation:
            self._io.save_boundary(self._shards[call.row], "activation", index + 1, outputs)
        self._add_progress(self._estimate_forward_cost(index))
        return loss

    def _run_backward(
        self,
        stage: OpenStage,
        index: int,
        call: Call,
        sums: dict[int, Buffer],
        is_last_call: bool,
        is_repeated: bool,
    ) -> None:
        shard = self._shards[call.row]
        cost_per_value = self._estimate_backward_cost(index) / self._get_value_count(index)

        verifies_each_chunk = is_last_call and (is_repeated or not self._keeps_weights)
        vectors = self._layout.stage_chunks[index][-1:]
        complete: set[int] = set()
        earliest = next((i for i in self._pending if i in sums), None)

        def accumulate_gradient(chunk: Chunk, compute_gradient: Callable[[], Floats]) -> None:
            gradient_index = self._layout.get_gradient_index(index, chunk.index)
            if gradient_index in sums:
                gradient = compute_gradient()
                if self._add_shard_norm and self._needs_gradient_norms:
                    self._add_shard_norm(gradient_index, shard, _compute_norm(gradient))
                sums[gradient_index] = quantize_gradient(
                    self._run,
                    self._step,
                    shard,
                    self._layout.gradient_chunks[gradient_index],
                    gradient,
                    self._get_weights(chunk).exponents - np.int8(self._quantum_shift),
                    sums.pop(gradient_index),
                )
            if verifies_each_chunk:
                self._verify_chunks([chunk, *vectors])
            if gradient_index in sums:
                if is_last_call:
                    complete.add(gradient_index)
                while (next_index := next(iter(self._pending), -1)) in complete:
                    self._emit_sum(next_index, sums.pop(next_index))
                # The earliest sum is always kept, so every pass emits at least one.
                is_full = sum(map(len, sums.values())) > self._accumulation_bytes
                if is_full and gradient_index in sums and gradient_index != earliest:
                    del sums[gradient_index]
                    complete.discard(gradient_index)
            self._add_progress(cost_per_value * chunk.size)

        input_gradient = self._get_gradient_slot(call.row, index)
        stage.backward(
            self._tokens[call.row],
            self._get_inputs(call.row, index),
            self._get_saved(index, call),
            self._restore_boundary(call.row, "gradient", index + 1, self._get_gradient_slot),
            input_gradient,
            accumulate_gradient,
        )
        if not (is_last_call or self._keeps_weights):
            self._verify_chunks(self._layout.stage_chunks[index])
        if index:
            self._io.save_boundary(shard, "gradient", index, input_gradient)

    def _emit_sum(self, gradient_index: int, packed: Buffer) -> None:
        del self._pending[gradient_index]
        self._io.emit_gradient(gradient_index, packed)

    def _get_weights(self, chunk: Chunk) -> ChunkWeights:
        if chunk.index not in self._weights:
            buffer = self._buffers[chunk.index] = self._io.get_weights(chunk)
            self._weights[chunk.index] = view_weights(buffer, chunk, self._run.precision)
        return self._weights[chunk.index]

    def _verify_chunks(self, chunks: Sequence[Chunk]) -> None:
        for index in sorted({chunk.index for chunk in chunks} & self._buffers.keys()):
            self._verify_weights(index, self._buffers[index])

    def _get_inputs(self, row: int, index: int) -> Floats:
        return self._restore_boundary(row, "activation", index, self._get_activation_slot)

    def _restore_boundary(
        self, row: int, kind: BoundaryKind, index: int, get_slot: Callable[[int, int], Floats]
    ) -> Floats:
        """Return the boundary's slot, filled from the checkpoint if that holds the boundary."""
        slot = get_slot(row, index)
        values = self._checkpoint.get((self._shards[row], kind, index))
        if values is not None:
            slot[:] = values
        return slot

    def _get_activation_slot(self, row: int, index: int) -> Floats:
        return self._get_slot(row, get_boundary_slot(index, self._partition.boundary_stride), index)

    def _get_gradient_slot(self, row: int, index: int) -> Floats:
        return self._get_slot(row, self._slot_count + index % 2, index)

    def _get_slot(self, row: int, slot: int, index: int) -> Floats:
        size = self._sizes.stages[index - 1].output_size if index else 0
        start = (
            self._sizes.get_arena_bytes(row, self._partition) + slot * self._sizes.boundary_bytes
        )
        return self._arena[start : start + 4 * size].view(np.float32)

    def _get_saved(self, index: int, call: Call) -> Memory:
        memory = self._sizes.stages[index]
        if call.saved_offset is None:
            start = self._sizes.boundary_bytes + align_bytes(memory.scratch_bytes)
        else:
            shard_end = self._sizes.get_arena_bytes(call.row + 1, self._partition)
            start = shard_end - self._partition.saved_bytes + call.saved_offset
        return self._arena[start : start + memory.saved_bytes]

    def _get_value_count(self, index: int) -> int:
        return sum(chunk.size for chunk in self._layout.stage_chunks[index]) or 1

    def _estimate_forward_cost(self, index: int) -> float:
        """Return multiplications per token. The first stage only looks up rows."""
        return self._get_value_count(index) * (1.0 if index else 0.01)

    def _estimate_backward_cost(self, index: int) -> float:
        """A stage above the requested ones computes only the gradient of its input."""
        return (1 + (index <= self._highest_stage)) * self._estimate_forward_cost(index)

    def _add_progress(self, cost: float) -> None:
        self._completed_cost += cost
        self._io.report_progress(min(1.0, self._completed_cost / self._total_cost))
