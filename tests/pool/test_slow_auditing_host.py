"""The only remote host of a pool with a local worker finishes no audit, in simulated time."""

import dataclasses

import pytest
from msgspec.structs import replace

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import BatchConfig
from burstmesh.mesh.step_driver import StepDriver
from burstmesh.testbed.simulator.engine import FakeModel
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import Simulation
from burstmesh.testbed.simulator.workers import WorkerProfile
from burstmesh.transfer.messages import CpuSet
from tests.simulator.test_planted_bugs import wrap_method
from tests.support.faulty_hosts import PilotPool


def create_two_lab_simulation(audit_fraction):
    """Each lab has one local worker, and computes 4 shards of 0.3 s in a step."""
    scenario = create_scenario(0, 2)
    model, batch = replace(scenario.run.model, engine="native"), BatchConfig(sequences=8)
    limits = {"max_shards": 1, "max_shards_without_recomputation": 1, "keeps_weights": True}
    return Simulation(
        dataclasses.replace(
            scenario,
            run=replace(scenario.run, steps=500, model=model, batch=batch, evaluation=None),
            memory_plan=replace(
                scenario.memory_plan, weight_bytes=1 << 24, sum_bytes=1 << 24, **limits
            ),
            pool_configs=(PoolConfig(workers=1, audit_fraction=audit_fraction),) * 2,
            worker_profile=WorkerProfile(
                model=FakeModel(0.3), launch_s=0.05, bytes_per_s=1e6, workers_per_machine=0
            ),
            latency_s=0.002,
            bytes_per_s=1e6,
            job_duration_s=0.0003,
        )
    )


AUDIT_TIMEOUTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="each audit waits for the slow host's timeout"
)


@pytest.mark.parametrize(
    ("audit_fraction", "slowdown"),
    [
        (0.01, 33),
        (1, 1),
        pytest.param(1, 33, marks=AUDIT_TIMEOUTS),
        pytest.param(0.25, 33, marks=AUDIT_TIMEOUTS),
    ],
)
def test_lab_with_a_local_worker_keeps_shards_after_a_remote_host_joins(
    monkeypatch, audit_fraction, slowdown
):
    def record_plan(original, driver, plan):
        plans[plan.step] = plan
        original(driver, plan)

    plans, simulation = {}, create_two_lab_simulation(audit_fraction)
    wrap_method(monkeypatch, StepDriver, "adopt_plan", record_plan)
    peer, _ = peers = list(simulation.peers.values())
    simulation.require_step("without a remote host", 11, lambda: peers)
    peer.launcher._launch_worker("pilot", peer.launcher._create_machine())
    peer.launcher.workers["pilot"].process.slowdown = slowdown
    simulation.require_step("with a remote host", 48, lambda: peers)
    if len(peer.pool.manager.ready) != 2 or not plans[11].count_shards(peer.name):
        pytest.fail("the remote worker is not ready, or the lab had no shard before it joined")
    assert all(plans[step].count_shards(peer.name) for step in range(32, 48))


def measure_audited_steps(lifetime_s):
    """Return 6 step durations. Each remote worker is replaced `lifetime_s` after it is ready."""

    def replace_remote_worker():
        simulated.kill_workers(machine)
        simulated.launcher._launch_worker(f"pilot-at-{simulated.world.time}", machine)

    def set_kill_timer(worker_id):
        handle_ready(worker_id)
        if lifetime_s:
            simulated.world.call_later(lifetime_s, replace_remote_worker)

    simulated = PilotPool(1, [], audit_fraction=1, has_earlier_norms=True, shard_s=1.0)
    simulated.set_verifier_launch_delay(0)
    simulated.add_local_workers(1)
    simulated.run_step()
    machine, launches = simulated.add_machine(0), simulated.pool.manager.launches
    machine.cost_factor, machine.cpu_set, machine.core_count = 12, CpuSet("slow", 1), 1
    handle_ready, launches.handle_ready = launches.handle_ready, set_kill_timer
    simulated.start_worker(machine)
    durations_s = [simulated.run_step() for _ in range(6)]
    if lifetime_s and simulated.counters["death"] < 2:
        pytest.fail(f"fewer than 2 remote workers were killed with lifetime_s={lifetime_s}")
    return durations_s


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="each exit resets the audit timeout")
def test_restarts_of_a_host_that_finishes_no_audit_do_not_delay_every_step():
    assert min(measure_audited_steps(lifetime_s=3)) < 2 * max(measure_audited_steps(None))
