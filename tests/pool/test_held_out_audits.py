"""Audit turns of hosts that compute held-out shards, in simulated time."""

import math

import pytest
from msgspec.structs import replace

from burstmesh.config.run import EvaluationConfig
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
    """Each host has one worker and one shard."""

    def __init__(self):
        profile = {"workers_per_machine": 1}
        super().__init__(
            SHARD_COUNT, workers=HOST_COUNT, profile=profile, audit_fraction=AUDIT_FRACTION
        )

    def run_steps(self, step_count, *, is_training):
        first_shard = 0 if is_training else SHARD_COUNT
        self.shards = ShardSet.from_range(first_shard, first_shard + SHARD_COUNT)
        for _ in range(step_count):
            self.start_step()
            self.wait_until(lambda: self.is_step_finished)


@pytest.mark.parametrize("faulty_index", range(HOST_COUNT))
def test_a_faulty_host_with_only_held_out_shards_is_excluded_within_the_bound(faulty_index):
    simulated = HeldOutPool()
    simulated.run_steps(1, is_training=False)
    worker = list(simulated.launcher.workers.values())[faulty_index]
    worker.compute.corrupt_values = flip_low_bit
    simulated.run_steps(TURN_STEPS + 1, is_training=False)
    assert list(simulated.pool.get_status().excluded_hosts) == [worker.machine.name]
