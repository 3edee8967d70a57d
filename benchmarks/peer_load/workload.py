"""The fixed plan and the synthetic sums, which have the widths of a real run's."""

from functools import cache

import numpy as np
from msgspec.structs import replace

from burstmesh.config.run import RunConfig
from burstmesh.mesh.messages import Plan, ShardAssignment
from burstmesh.model.engines import get_layout
from burstmesh.model.layout import BLOCK_SIZE, CHUNK_SIZE, GradientChunk
from burstmesh.runtime import Buffer
from burstmesh.storage.reader import create_initial_state
from burstmesh.storage.snapshots import compute_header
from burstmesh.training.codec import add_packed, pack
from burstmesh.training.fixed_point import LOSS_QUANTUM, finish_chunk
from burstmesh.training.shards import ChunkSet
from burstmesh.training.transition import Transition

NAMES = [f"peer-{index:02}" for index in range(16)]
"""Lab `index` computes shard `index`. The first one is the real peer."""
_DEVIATION = 50
"""Gives 8.5 bits a value, as in a pool's sum or a finished chunk of the recipe."""
_OFFSET_COUNT = 1 << 20
_SUMMED_LOSS = 10_000


@cache
def _get_noise() -> np.ndarray:
    values = np.random.default_rng(0).normal(0, _DEVIATION, _OFFSET_COUNT + 2 * CHUNK_SIZE)
    return np.rint(values).astype(np.int64)


def create_sum(chunk: GradientChunk, lab_index: int) -> Buffer:
    """Return the same sum in every step. No two chunks or labs have equal ones."""
    if chunk.chunk is None:
        return pack(np.array([_SUMMED_LOSS / LOSS_QUANTUM] + [0] * (BLOCK_SIZE - 1), np.int64))
    start = (chunk.index * len(NAMES) + lab_index) * 89 % _OFFSET_COUNT
    return pack(_get_noise()[start : start + chunk.size])


def get_owner_index(gradient_index: int) -> int:
    return (gradient_index + 1) % len(NAMES)


def fix_plan(plan: Plan, chunk_count: int) -> Plan:
    """Return equal shares for the step of `plan`, with a version that no leader's exceeds."""
    indices = range(chunk_count)
    return replace(
        plan,
        version=(replace(plan.version[0], round=1 << 30), 0),
        assignments=tuple(ShardAssignment(name, (i, i + 1)) for i, name in enumerate(NAMES)),
        owners={
            name: ChunkSet.from_indices(i for i in indices if get_owner_index(i) == index)
            for index, name in enumerate(NAMES)
        },
    )


def compute_reference_checksum(run: RunConfig, last_step: int) -> str:
    """Apply the gradients that the peer should have finished or received."""

    def create_finished_chunk(step: int, chunk: GradientChunk) -> Buffer:
        if owner_index := get_owner_index(chunk.index):
            return create_sum(chunk, owner_index)
        total = add_packed([create_sum(chunk, index) for index in range(len(NAMES))], chunk.size)
        return finish_chunk(run, step, chunk, total)

    state = create_initial_state(run, layout := get_layout(run))
    for step in range(1, last_step + 1):
        Transition(state, [create_finished_chunk(step, c) for c in layout.gradient_chunks]).apply()
    return compute_header(state).checksum.hex()
