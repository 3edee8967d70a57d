"""Audit turns of hosts that compute held-out shards, in simulated time."""

import math

import pytest
from msgspec.structs import replace

from burstmesh.config.run import EvaluationConfig
from burstmesh.testbed.simulator.engine import read_shards
from burstmesh.testbed.simulator.pool_scenario import create_target_run
from burstmesh.training.shards import ShardSet
from tests.support import pool_simulation
from tests.support.faulty_hosts import flip_low_bit

HOST_COUNT = SHARD_COUNT = 3
AUDIT_FRACTION = 0.25
TURN_STEPS = math.ceil(HOST_COUNT / (AUDIT_FRACTION * SHARD_COUNT))


@pytest.fixture(autouse=True)
def enable_evaluation(monkeypatch):
    def create_run(shard_count):
        evaluation = EvaluationConfig(files=("held-out",), interval_steps=1, sequences=shard_count)
        return replace(create_target_run(shard_count), evaluation=evaluation)

    monkeypatch.setattr(pool_simulation, "create_target_run", create_run)


class HeldOutPool(pool_simulation.SimulatedPool):
    """Each host has one worker and one shard, so no worker is idle for an optional sample."""

    def __init__(self):
        profile = {"workers_per_machine": 1}
        super().__init__(
            SHARD_COUNT, workers=HOST_COUNT, profile=profile, audit_fraction=AUDIT_FRACTION
        )
        self.first_shard = 0

    def assign_shards(self):
        shards = ShardSet.from_range(self.first_shard, self.first_shard + SHARD_COUNT)
        indices = range(len(self.scaled_model.layout.gradient_chunks))
        self.pool.assign(self.step_id, shards, read_shards(self.step_id.step, shards), indices)

    def run_steps(self, step_count, *, is_training):
        self.first_shard = 0 if is_training else SHARD_COUNT
        for _ in range(step_count):
            self.start_step()
            self.wait_until(lambda: self.sums)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="held-out tasks are never overdue")
@pytest.mark.parametrize("faulty_index", range(HOST_COUNT))
def test_a_faulty_host_with_only_held_out_shards_is_excluded_within_the_bound(faulty_index):
    simulated = HeldOutPool()
    simulated.run_steps(1, is_training=False)
    worker = list(simulated.launcher.workers.values())[faulty_index]
    worker.compute.corrupt_values = flip_low_bit
    simulated.run_steps(TURN_STEPS + 1, is_training=False)
    assert list(simulated.pool.get_status().excluded_hosts) == [worker.machine.name]
