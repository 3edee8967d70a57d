"""A scaled-down model, with the real ratios of sums to memory and of transfer to compute.

Every tensor, memory budget and link rate is divided by one scale factor, so transfers take their
real time. The budgets come from the real planner. Chunks are fewer and relatively larger, which
makes windows smaller and each hop slower than they really are.
"""

from collections.abc import Callable, Mapping
from functools import cache

import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from burstmesh.config.run import RunConfig
from burstmesh.model.layout import BLOCK_SIZE, GradientChunk, Layout, TensorSpec
from burstmesh.model.stage import Engine
from burstmesh.model.weights import get_largest_stage_bytes, get_weight_bytes
from burstmesh.runtime import Buffer
from burstmesh.testbed.simulator.engine import FakeModel
from burstmesh.testbed.simulator.workers import WorkerProfile
from burstmesh.training.codec import get_max_ordinary_bytes
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.arena import ArenaSizes

CHUNK_SIZE = 512
MAX_SHARD_BITS = 52
"""The widest values of one shard whose sums stay within 64 bits."""
_USED_EMBEDDING_SHARE = 0.06
_COMMON_SHARE = 0.2
"""The part of a gradient that all shards have in common, which makes sums wider."""
_LOCAL_BYTES_PER_S = 1.5e9
_NOISE = np.random.default_rng(0).normal(_COMMON_SHARE, 1, (1 << 16) + (CHUNK_SIZE << 1))


def get_typical_bits(precision: str, step: int) -> float:
    """Return the bits a value of one shard's packed gradient, as measured at 355M parameters."""
    return {1: 14.7, 2: 7.7}.get(step, 5.6) + (14 if precision == "full" else 0)


class ScaledModel(FakeModel):
    """`get_bits` returns the bits a value of one shard's gradient in a step."""

    def __init__(
        self,
        run: RunConfig,
        engine: Engine,
        plan: MemoryPlan,
        shard_s: float,
        chunk_count: int = 56,
        get_bits: Callable[[int], float] | None = None,
    ) -> None:
        super().__init__(shard_s)
        layout = engine.layout
        self.scale = layout.size / (chunk_count * CHUNK_SIZE)
        self.run = replace(run, evaluation=None, model=replace(run.model, context_length=1))
        self.layout = _shrink_layout(layout, self.scale)
        self.plan = self._shrink_plan(plan, layout)
        self._get_bits = get_bits or (lambda step: get_typical_bits(run.precision, step))
        # The first stage only looks up rows. It takes some time, as an attempt may have no other.
        sizes = [sum(chunk.size for chunk in chunks) for chunks in layout.stage_chunks]
        sizes[0] //= 100
        self._pass_times_s = [shard_s / 3 * size / sum(sizes) for size in sizes]
        self._arena_sizes = ArenaSizes([stage.memory for stage in engine.stages])
        self._get_partition = cache(
            lambda n: self._arena_sizes.choose_partition(plan.arena_bytes, n)
        )

    def create_profile(self, megabits_per_s: float, cpus: float = 1.0) -> WorkerProfile:
        return WorkerProfile(
            model=self,
            launch_s=1.3,
            bytes_per_s=self.scale_rate(megabits_per_s),
            cpu_bytes_per_s=_LOCAL_BYTES_PER_S * cpus / self.scale,
            job_duration_s=self.scale * CHUNK_SIZE * 1e-9 / cpus,
            has_shared_interface=True,
        )

    def scale_rate(self, megabits_per_s: float) -> float:
        return megabits_per_s * 1e6 / 8 / self.scale

    def get_pass_seconds(self, layout: Layout, stage_index: int) -> float:
        return self._pass_times_s[stage_index]

    def get_saved_bytes(self, stage_index: int, shard_count: int) -> int | None:
        later_bytes = [stage.saved_bytes for stage in self._arena_sizes.stages[stage_index:-1]]
        if sum(later_bytes) > self._get_partition(shard_count).saved_bytes:
            return None
        return round(sum(later_bytes[:1]) * shard_count / self.scale)

    def compute_sum(
        self,
        run: RunConfig,
        step: int,
        chunk: GradientChunk,
        gradients: Mapping[int, Buffer],
        noise: int,
    ) -> NDArray[np.int64]:
        """Each shard adds the part of a table that its gradient's hash selects."""
        # A block's width is that of its largest value, about 2.2 deviations, plus a sign bit.
        deviation = 2 ** (self._get_bits(step) - 1.75) / 2.2
        values = np.zeros(chunk.size, np.int64)
        count = chunk.size if chunk.stage_index else int(_USED_EMBEDDING_SHARE * chunk.size)
        for gradient in gradients.values():
            start = (int.from_bytes(gradient[:2], "little") + 977 * chunk.index) % (1 << 16)
            values[:count] += (deviation * _NOISE[start : start + count]).astype(np.int64)
        return values

    def _shrink_plan(self, plan: MemoryPlan, real_layout: Layout) -> MemoryPlan:
        """The budgets that the planner counts in chunks keep their number of chunks."""
        precision = self.run.precision
        sizes = [get_weight_bytes(chunk, precision) for chunk in self.layout.chunks]
        real_size = max(get_weight_bytes(chunk, precision) for chunk in real_layout.chunks)
        sum_bytes = get_max_ordinary_bytes(max(chunk.size for chunk in self.layout.chunks))
        window_bytes = get_largest_stage_bytes(self.layout, precision) + 2 * max(sizes)
        window_bytes = max(window_bytes, round(plan.weight_bytes / self.scale))
        return replace(
            plan,
            weight_bytes=sum(sizes) if plan.keeps_weights else window_bytes,
            relay_bytes=round(plan.relay_bytes / self.scale),
            fetch_bytes=plan.fetch_bytes // real_size * max(sizes),
            sum_bytes=max(sum_bytes, round(plan.sum_bytes / self.scale)),
            reserved_bytes=(2 * plan.max_nodes + 1) * sum_bytes,
            arena_bytes=round(plan.arena_bytes / self.scale),
            accumulation_bytes=round(plan.accumulation_bytes / self.scale),
        )


def _shrink_layout(layout: Layout, scale: float) -> Layout:
    """Return a layout with one matrix for each run of chunks that the same stages use."""
    users: dict[int, tuple[int, ...]] = {}
    for stage_index, chunks in enumerate(layout.stage_chunks):
        for chunk in chunks:
            users[chunk.index] = (*users.get(chunk.index, ()), stage_index)
    stages: list[list[TensorSpec]] = [[] for _ in layout.stage_chunks]
    for group in dict.fromkeys(users.values()):
        size = sum(chunk.size for chunk in layout.chunks if users[chunk.index] == group)
        tensor = TensorSpec(str(group), (max(1, round(size / scale / BLOCK_SIZE)), BLOCK_SIZE))
        for stage_index in group:
            stages[stage_index].append(tensor)
    return Layout(stages, CHUNK_SIZE)
