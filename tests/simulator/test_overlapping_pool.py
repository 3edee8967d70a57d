"""The mesh around pools that hold two steps at once. The checker sees every committed term."""

from collections import Counter
from dataclasses import replace

import pytest
from msgspec import structs

from burstmesh.mesh.overlap import StepOverlap
from burstmesh.pool.capacity import Throughput
from burstmesh.pool.membership import Membership
from burstmesh.pool.status import PoolCapacity
from burstmesh.testbed.simulator.engine import FakeModel, compute_gradients, read_shards
from burstmesh.testbed.simulator.peer import SimulatedPeer
from burstmesh.testbed.simulator.runner import run_scenario
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.training.codec import pack, summarize_packed
from burstmesh.training.partial import CheckedPartial
from burstmesh.transfer.weight_coding import combine_digests, compute_digest
from tests.simulator.test_planted_bugs import wrap_method

FAULT_NAMES = ("kill", "pause", "partition", "amendment", "bit_flip", "miscomputation", "fork")
TICK_S = 0.05


class OverlappingPool:
    """Implements WorkerPool, and asserts its contract. Each tick delivers one sum of a step."""

    def __init__(self, peer, scenario, reports_throughput):
        self._reports_throughput = reports_throughput
        self._peer, self._world, self._layout = peer, peer.host.network.world, scenario.layout
        self._max_open_steps = self._world.random.choice([1, 2, 2, 2])
        self._weights, self._assignments, self._used_ids = {}, {}, set()
        peer.process.call_later(TICK_S, self._deliver_sums)

    def publish_weights(self, step_id, chunk_index, buffer):
        if chunk_index == 0:
            assert step_id not in self._used_ids
            assert len(self._weights) < self._max_open_steps, "the weights of an open step are lost"
            self._used_ids.add(step_id)
            self._weights[step_id], self._assignments[step_id] = {}, {}
        self._weights[step_id][chunk_index] = bytearray(buffer)

    def assign(self, step_id, shards, tokens, indices):
        assert not any(other & shards for other in self._assignments[step_id])
        assert (tokens == read_shards(step_id.step, shards, self._run.amendments)).all()
        self._assignments[step_id][shards] = sorted(indices)

    def cancel(self, step_id, shards):
        self._assignments[step_id].pop(shards, None)

    def close_step(self, step_id):
        del self._weights[step_id], self._assignments[step_id]

    def set_run(self, run):
        self._run = run

    def set_active(self, is_active):
        pass

    def get_capacity(self):
        """The leader's timeout for a stalled link grows with the step time that this predicts."""
        throughput = Throughput(TICK_S * len(self._layout.gradient_chunks), 1 / TICK_S)
        throughput = throughput if self._reports_throughput else None
        return PoolCapacity(1, None, 1, throughput, self._max_open_steps)

    def get_weights_digest(self, step_id):
        buffers = self._weights[step_id].values()
        is_complete = len(buffers) == len(self._layout.chunks)
        return combine_digests(map(compute_digest, buffers)) if is_complete else None

    def _deliver_sums(self):
        """A straggler can hold up the oldest step, so either may finish first."""
        self._peer.process.call_later(TICK_S, self._deliver_sums)
        step_ids = [
            s for s, work in self._assignments.items() if work and self.get_weights_digest(s)
        ]
        if not step_ids:
            return
        self._world.counters["two_steps"] += len(step_ids) == 2
        step_id = self._world.random.choice(step_ids)
        shards, indices = next(iter(self._assignments[step_id].items()))
        chunk, step = self._layout.gradient_chunks[indices.pop(0)], step_id.step
        if not indices:
            self.cancel(step_id, shards)
        inputs = self._weights[step_id], self._run.amendments
        gradients = {
            shard: compute_gradients(self._layout, step, shard, *inputs)[chunk.stage_index]
            for shard in shards
        }
        packed = pack(
            FakeModel().compute_sum(self._run.get_settings(step), step, chunk, gradients, 0)
        )
        checksum = summarize_packed(packed, chunk.size)[0]
        self._peer.handle_pool_sum(CheckedPartial(step_id, chunk.index, shards, packed, checksum))
        if self._world.draw_boolean(0.1 / len(self._layout.gradient_chunks)):
            self._peer.node.driver.retract_sums([step], "a host is quarantined")


def run_with_delay(scenario):
    optimizer = structs.replace(scenario.run.optimizer, gradient_delay=1)
    run = structs.replace(scenario.run, optimizer=optimizer)
    return run_scenario(replace(scenario, run=run, varies_delay=True))


def run_seed(monkeypatch, seed, peer_count, reports_throughput=True):
    scenario = create_scenario(seed, peer_count, FAULT_NAMES)
    arguments = scenario, reports_throughput
    monkeypatch.setattr(SimulatedPeer, "_start_pool", lambda p: OverlappingPool(p, *arguments))
    return run_with_delay(scenario)


@pytest.mark.parametrize(("peer_count", "reports_throughput"), [(1, True), (3, True), (3, False)])
def test_promises_hold_while_pools_compute_two_steps(monkeypatch, peer_count, reports_throughput):
    outcomes = [run_seed(monkeypatch, seed, peer_count, reports_throughput) for seed in range(4)]
    assert [outcome.failure for outcome in outcomes] == [None] * 4
    counters = sum((outcome.counters for outcome in outcomes), Counter())
    assert all(counters[name] for name in ("two_steps", "retraction", "amendments", "fault:kill"))


@pytest.mark.parametrize("version_count", [1, 2])
def test_promises_hold_with_real_serial_and_overlapping_pools(monkeypatch, version_count):
    def assign_workers(original, membership, steps):
        step_counts.add(sum(bool(step.scheduler.running) for step in steps))
        original(membership, steps)

    step_counts, counters = set(), Counter()
    wrap_method(monkeypatch, Membership, "assign_workers", assign_workers)
    hosts = {"workers_per_machine": 4, "has_host_aggregators": True, "aggregator_count": 0}
    # Faults are drawn at random, so further seeds follow the first three until one has had a kill.
    for seed in range(12):
        if seed >= 3 and counters["fault:kill"]:
            break
        scenario = create_scenario(seed, 3, FAULT_NAMES)
        profile = replace(scenario.worker_profile, version_counts=(version_count,), **hosts)
        outcome = run_with_delay(replace(scenario, worker_profile=profile))
        assert outcome.failure is None
        counters += outcome.counters
        assert seed < 2 or (max(step_counts) == version_count and counters["amendments"])
    assert counters["fault:kill"]


def test_simulator_finds_weights_that_replace_those_of_an_open_step(monkeypatch):
    monkeypatch.setattr(StepOverlap, "_close_other_steps", lambda *_: None)
    assert "the weights of an open step are lost" in run_seed(monkeypatch, 0, 3).failure
