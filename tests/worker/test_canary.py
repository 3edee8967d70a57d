"""The canary's answer depends on its seed and on every stage, and on nothing else."""

import os

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh.model.engines import create_engine
from burstmesh.testbed.simulator.pool_scenario import create_target_run
from burstmesh.worker import executor
from burstmesh.worker.arena import allocate_arena
from burstmesh.worker.canary import Canary, pin_thread
from burstmesh.worker.planner import get_smallest_cap, plan_memory


def create_run(family="gpt2", precision="mixed"):
    run = create_target_run(4, precision)
    sizes = {"layers": 6, "width": 72, "heads": 2, "kv_heads": 2, "ffn_width": 200}
    model = replace(run.model, family=family, vocab_size=1000, context_length=40, **sizes)
    return replace(run, model=model)


def create_plan(run, cap_bytes=None):
    engine = create_engine(run)
    return plan_memory(run, engine, cap_bytes or get_smallest_cap(run, engine))


@pytest.mark.parametrize("family", ["gpt2", "llama"])
@pytest.mark.parametrize("precision", ["mixed", "int8", "full"])
@pytest.mark.parametrize("cap_bytes", [None, 1 << 30], ids=["smallest", "ample"])
def test_a_worker_gets_the_peers_answer_in_every_region(family, precision, cap_bytes):
    run = create_run(family, precision)
    plan, cores = create_plan(run, cap_bytes), os.sched_getaffinity(0)
    expected, other = (Canary(run, plan).compute_answer(seed, precision) for seed in (1, 2))
    assert expected and expected != other
    arena = allocate_arena(plan.arena_bytes)
    canary = Canary(run, plan, arena)
    for index in range(5):
        arena[:] = 0xFF
        with pin_thread(index):
            assert canary.compute_answer(1, precision, index) == expected
    assert os.sched_getaffinity(0) == cores


def test_a_small_error_in_any_chunk_changes_the_answer(monkeypatch):
    run, quantize_gradient = create_run(), executor.quantize_gradient
    canary, gradient_indices = Canary(run, create_plan(run)), set()

    def compute_answer(wrong_index):
        def quantize_wrong_gradient(run, step, shard, chunk, gradient, *arguments):
            gradient_indices.add(chunk.index)
            if chunk.index == wrong_index:
                gradient[np.flatnonzero(gradient)[0]] *= 1.01
            return quantize_gradient(run, step, shard, chunk, gradient, *arguments)

        monkeypatch.setattr(executor, "quantize_gradient", quantize_wrong_gradient)
        return canary.compute_answer(1, run.precision)

    expected = compute_answer(None)
    assert len(gradient_indices) > 2
    assert expected not in map(compute_answer, sorted(gradient_indices))
