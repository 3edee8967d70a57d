"""A pool's first step, which has no earlier medians and so audits its largest terms.

`finish_step` checks every sum. The same cases elsewhere inject medians, and time no audit.
"""

import asyncio
import signal

import pytest

from burstmesh.config.pool import PoolConfig
from burstmesh.testbed.simulator.pool_scenario import create_target_run, get_target_engine
from tests.pool.test_links import HOSTS, run_without_inbound_connections
from tests.pool.test_overlap import PROFILES, start_two_steps
from tests.pool.test_reduction import MAX_SHARD_BITS, get_smallest_cap
from tests.pool.test_worker_processes import MODEL, SHARD_COUNT, wait_for_signal_effect
from tests.support import pool_processes
from tests.support.faulty_hosts import PilotPool, flip_low_bit, scale_values
from tests.support.pool_simulation import SHARD_S, SimulatedPool
from tests.support.tasks import TaskRunner, create_run

AUDIT_COUNT = 2
"""The verifier repeats the tasks with the largest gradient and the largest loss, in turn."""


@pytest.mark.parametrize("profile", [HOSTS, {}, {"aggregator_count": 2}], ids=str)
def test_a_firewall_between_workers_adds_one_probe_to_the_audits(profile):
    expected_s = run_without_inbound_connections(12, profile, workers=16)[0]
    simulated = SimulatedPool(12, workers=16, profile=profile)
    simulated.set_verifier_launch_delay(0.0)
    simulated.cut_machines(simulated.launcher.machines, simulated.launcher.machines)
    assert simulated.run_step() < (1 + AUDIT_COUNT) * expected_s + SHARD_S / 2
    assert simulated.counters["path_failed"] and simulated.counters["verification"]
    simulated.run_step()
    assert simulated.run_step() < 1.1 * expected_s


def test_workers_that_arrive_after_its_start_share_it():
    simulated = SimulatedPool(40, workers=0, profile={"launch_s": 0.3})
    simulated.start_step()
    for index in range(60):
        simulated.launcher.launch(f"pilot-{index}")
    assert simulated.finish_step() < (1.3 + AUDIT_COUNT) * SHARD_S
    assert (simulated.counters["attempt"], simulated.counters["attempt_cancelled"]) == (40, 0)


@pytest.mark.parametrize("fan_in", [2, 16])
def test_the_widest_sums_and_their_audits_fit_the_smallest_cap(fan_in):
    cap_bytes = get_smallest_cap(create_target_run(12), get_target_engine("mixed"))
    simulated = SimulatedPool(
        12, workers=24, cap_bytes=cap_bytes, get_bits=lambda _: MAX_SHARD_BITS, fan_in=fan_in
    )
    assert simulated.run_step() < (1 + AUDIT_COUNT) * 2 * SHARD_S
    assert simulated.counters["group"] == 1 and simulated.counters["verification"]
    assert not simulated.counters["group_dissolved"] + simulated.counters["retry"]


def test_the_second_step_has_a_reference_although_it_is_computed_before_the_first():
    simulated = PilotPool(2, [2], get_bits=lambda _: 12)
    (faulty,) = simulated.machines
    simulated.corruptions[faulty] = scale_values(30)
    second = simulated.start_step(2)
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    simulated.add_machine(2)
    simulated.wait_until(lambda: len(simulated.pool.manager.ready) == 4)
    assert not second.sums
    first = simulated.start_step(1, keeps_previous=True)
    for step in (first, second):
        simulated.finish_step(step=step)
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_a_disputed_sample_of_a_closed_first_step_is_decided_while_the_other_is_open():
    simulated = SimulatedPool(1, workers=6, profile=PROFILES["remote"], audit_fraction=0.9)
    older, _ = start_two_steps(simulated)
    for worker in simulated.pool.steps[0].scheduler.running:
        simulated.get_worker(worker).compute.corrupt_values = flip_low_bit
    simulated.allows_wrong_sum = lambda step: step == older.step_id.step
    simulated.finish_step(step=older)
    simulated.pool.close_step(older.step_id)
    simulated.wait_until(lambda: simulated.counters["audit_mismatch"])
    simulated.wait_until(lambda: simulated.counters["verification"] == 2, 3 * SHARD_S)


@pytest.fixture(scope="module")
def runner():
    return TaskRunner(create_run(sequences=SHARD_COUNT, **MODEL))


@pytest.mark.parametrize(
    ("kind", "signal_number"),
    [("attempt", signal.SIGKILL), ("leaf", signal.SIGKILL), ("root", signal.SIGSTOP)],
)
def test_a_real_worker_fails_before_the_audits(runner, monkeypatch, kind, signal_number):
    monkeypatch.setattr(pool_processes, "add_earlier_norms", lambda pool: None)
    expected = runner.run_task(range(SHARD_COUNT)).sums

    async def check_pool():
        config = PoolConfig(workers=10, topology="relayed", fan_in=3, audit_fraction=0)
        with pool_processes.ProcessPool(runner, config) as harness:
            await harness.wait_for_workers(config.workers)
            worker_id = await harness.run_to_middle_of_step(kind, expected, min_sum_count=0)
            process = harness.processes[worker_id]
            process.send_signal(signal_number)
            await wait_for_signal_effect(harness, process, signal_number)
            assert await harness.wait_for_sums() == expected
            assert harness.counters["verification"] + harness.counters["audit"]
            assert not (harness.failures or harness.counters["audit_mismatch"])

    asyncio.run(check_pool())


def test_a_verifier_that_two_hosts_contradict_in_it_is_a_fault_of_the_peer():
    simulated = PilotPool(1, [1, 1], get_bits=lambda _: 6)
    simulated.set_verifier_launch_delay(0)
    simulated.corruptions[simulated.add_local_workers(0)] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: simulated.failures)
    assert "the peer's verifier" in simulated.failures[0]
    assert not simulated.sums + simulated.get_excluded_hosts()
