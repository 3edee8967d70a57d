"""The mesh, the model and the mix of faults that a seed stands for."""

import math
import random
from collections.abc import Sequence
from dataclasses import dataclass

from msgspec.structs import replace

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import (
    BatchConfig,
    DataConfig,
    EvaluationConfig,
    ModelConfig,
    OptimizerConfig,
    RunConfig,
)
from burstmesh.model.layout import BLOCK_SIZE, Layout
from burstmesh.model.weights import get_largest_stage_bytes, get_weight_bytes
from burstmesh.storage.store import MAX_RECENT_LOG_BYTES
from burstmesh.testbed.simulator.engine import MAX_SHARDS, FakeModel, build_layout
from burstmesh.testbed.simulator.workers import WorkerProfile
from burstmesh.training.codec import get_max_ordinary_bytes
from burstmesh.transfer.budget import MemoryPlan

PEER_COUNT_WEIGHTS = (10, 10, 30, 10, 16, 4, 5, 2, 2, 1, 1, 1, 1, 1, 1, 3)
"""For 1 to 16 peers. Small meshes cost less, and reach the limits of a quorum more often."""

FAULT_FREE_STEP_COUNT = 5
"""The faults end this many steps before the last."""

RESOLUTIONS = (2, 8, 16, 64)

# The fake engine reads only context_length.
_UNUSED_MODEL = ModelConfig(
    family="gpt2",
    layers=1,
    width=8,
    heads=1,
    kv_heads=1,
    ffn_width=8,
    vocab_size=8,
    context_length=1,
    tie_embeddings=False,
)


@dataclass(frozen=True, kw_only=True)
class Scenario:
    seed: int
    run: RunConfig
    layout: Layout
    memory_plan: MemoryPlan
    pool_configs: tuple[PoolConfig, ...]
    """One for each founder."""
    worker_profile: WorkerProfile
    snapshot_interval_steps: int
    latency_s: float
    bytes_per_s: float
    job_duration_s: float
    fault_count: int
    fault_gap_s: float
    fault_names: tuple[str, ...]
    """The faults to draw from. If it is empty, the seed selects some."""
    keep_interval_steps: int | None = None
    max_recent_log_bytes: int = MAX_RECENT_LOG_BYTES
    varies_delay: bool = False
    """Whether the run and its amendments draw the gradient's delay and resolution."""


def create_scenario(
    seed: int, peer_count: int | None = None, fault_names: Sequence[str] = ()
) -> Scenario:
    generator = random.Random(f"scenario {seed}")
    choose = generator.choice
    peer_count = peer_count or generator.choices(range(1, 17), PEER_COUNT_WEIGHTS)[0]
    layout = build_layout(
        choose([2, 2, 3, 3, 5, 16 if peer_count <= 4 else 2]), is_tied=generator.random() < 0.5
    )
    worker_limit = max(2, choose([6, 6, 12, 12, 24, 24, 64]) // peer_count)
    pool_configs = tuple(
        PoolConfig(
            workers=generator.randint(int(index == 0 or generator.random() < 0.9), worker_limit),
            topology=choose(["auto", "direct", "relayed", "relayed"]),
            fan_in=choose([2, 2, 3, 12]),
            stripes=choose([None, None, 1, 3]),
            checkpoint_interval_s=choose([0.0, 0.1, math.inf]),
            audit_fraction=choose([0.01, 0.01, 0.3, 1.0]),
        )
        for index in range(peer_count)
    )
    worker_count = sum(config.workers for config in pool_configs)
    sequence_count = generator.randint(1, min(MAX_SHARDS - 3, 2 * worker_count + 1))
    evaluation = EvaluationConfig(files=("held-out",), interval_steps=3, sequences=choose([1, 3]))
    is_noisy = generator.random() < 0.6  # Only PyTorch's bits differ among attempts.
    varies_delay, optimizer = seed % 4 >= 2, OptimizerConfig()
    if varies_delay:
        draw = random.Random(f"optimizer {seed}").choice
        optimizer = OptimizerConfig(
            gradient_delay=draw([0, 1, 1, 1, 1]),
            gradient_resolution=draw(RESOLUTIONS),
            name="muon" if seed % 4 == 3 else "adamw",
            muon_precision="int8" if seed % 8 == 7 else "bf16",
        )
    run = RunConfig(
        seed=seed,
        steps=FAULT_FREE_STEP_COUNT + generator.randint(4, 14),
        model=replace(_UNUSED_MODEL, engine="torch" if is_noisy else "native"),
        data=DataConfig(files=("training",)),
        batch=BatchConfig(sequences=sequence_count),
        optimizer=optimizer,
        evaluation=choose([None, evaluation]),
    )
    return Scenario(
        seed=seed,
        run=run,
        layout=layout,
        memory_plan=_create_memory_plan(generator, run, layout),
        pool_configs=pool_configs,
        worker_profile=WorkerProfile(
            model=FakeModel(choose([0.05, 0.2, 0.6]), is_noisy),
            launch_s=choose([0.05, 0.5]),
            bytes_per_s=choose([1e4, 1e5, 1e6]),
            leaf_probability=choose([0.0, 0.0, 0.3, 1.0]),
            workers_per_machine=choose([0, 1, 1, 2, 4]),
            has_host_aggregators=generator.random() < (0.7 if varies_delay else 0.3),
            version_counts=(2, 2, 1) if varies_delay else (1,),
            aggregator_count=choose([0, 0, 0, 2]),
            can_map_memory=generator.random() < 0.8,
        ),
        snapshot_interval_steps=choose([1, 2, 3, 16]),
        latency_s=choose([0.0005, 0.01, 0.05]),
        bytes_per_s=choose([5e3, 1e5, 1e6]),
        job_duration_s=choose([0.0003, 0.003, 0.015]),
        fault_names=tuple(fault_names),
        fault_count=generator.randint(3, 50),
        fault_gap_s=choose([0.1, 0.3, 0.6, 1.5]),
        keep_interval_steps=choose([None, None, 1, 5]),
        max_recent_log_bytes=choose([0, 0, 2000, MAX_RECENT_LOG_BYTES]),
        varies_delay=varies_delay,
    )


def _create_memory_plan(generator: random.Random, run: RunConfig, layout: Layout) -> MemoryPlan:
    """Each budget is the least that the real planner grants, or ample."""
    sizes = [get_weight_bytes(chunk, run.precision) for chunk in layout.chunks]
    stage_bytes = get_largest_stage_bytes(layout, run.precision)
    weight_bytes = min(sum(sizes), generator.choice([stage_bytes + 2 * max(sizes), sum(sizes)]))
    sum_bytes = get_max_ordinary_bytes(BLOCK_SIZE)
    max_nodes = generator.choice([1, 2, 4])
    max_shards = generator.choice([1, 2, 8])
    return MemoryPlan(
        max_shards=max_shards,
        max_shards_without_recomputation=generator.randint(0, max_shards),
        keeps_weights=weight_bytes == sum(sizes),
        weight_bytes=weight_bytes,
        max_nodes=max_nodes,
        relay_bytes=generator.choice([0, max(sizes), sum(sizes)]),
        fetch_bytes=generator.choice([2, 16]) * max(sizes),
        checkpoint_bytes=8 << 20,
        sum_bytes=generator.choice([2, 2, 8, 99]) * sum_bytes,
        reserved_bytes=(2 * max_nodes + 1) * sum_bytes,
        arena_bytes=0,
        accumulation_bytes=0,
        overhead_bytes=4 * sum_bytes,
    )
