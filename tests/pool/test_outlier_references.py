"""Faulty hosts do not set the reference for outliers. `finish_step` checks every sum."""

import pytest

from burstmesh.transfer.messages import Host
from tests.support.faulty_hosts import PilotPool
from tests.support.pool_simulation import SHARD_S


def create_pool(shard_count, worker_counts):
    return PilotPool(shard_count, worker_counts, get_bits=lambda _: 12)


def scale_values(factor):
    def corrupt_values(values):
        values[:] = values * factor

    return corrupt_values


def test_two_faulty_hosts_of_three_do_not_set_the_median():
    simulated = create_pool(3, [1, 1, 1])
    simulated.run_step()
    first, second, _ = simulated.machines
    simulated.corruptions |= {first: scale_values(30), second: scale_values(40)}
    simulated.start_step()
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert not simulated.sums
    simulated.add_machine(1)
    simulated.finish_step()
    assert set(simulated.get_excluded_hosts()) == {first.name, second.name}


def test_a_faulty_host_that_runs_all_tasks_does_not_set_the_median():
    simulated = create_pool(2, [2])
    simulated.run_step()
    (faulty,) = simulated.machines
    simulated.corruptions[faulty] = scale_values(30)
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    simulated.add_machine(1)
    simulated.finish_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_two_containers_of_a_faulty_host_are_no_evidence_of_a_real_spike():
    simulated = create_pool(2, [])
    containers = [simulated.add_machine(1, Host(name, "boot-1")) for name in ("first", "second")]
    simulated.run_step()
    simulated.corruptions |= dict.fromkeys(containers, scale_values(30))
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    simulated.add_machine(1)
    simulated.add_machine(1)
    simulated.finish_step()
    assert simulated.counters["audit_mismatch"]


@pytest.mark.parametrize("healthy_step_count", [0, 1])
@pytest.mark.parametrize("worker_count", [1, 3])
def test_a_host_with_too_small_gradients_never_gets_the_other_excluded(
    worker_count, healthy_step_count
):
    simulated = create_pool(worker_count + 1, [worker_count, 1])
    for _ in range(healthy_step_count):
        simulated.run_step()
    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = scale_values(1 / 30)
    for _ in range(3):  # As if other labs computed the shards.
        simulated.start_step()
        simulated.advance_time(10 * SHARD_S)
        assert not simulated.sums + simulated.get_excluded_hosts()
    assert simulated.counters["audit_mismatch"]
    simulated.add_machine(1)
    simulated.finish_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


@pytest.mark.parametrize("shard_count", [1, 2])
def test_an_outlier_whose_step_ends_before_its_audit_is_no_reference(shard_count):
    simulated = create_pool(shard_count, [shard_count, 1])
    faulty, healthy = simulated.machines
    simulated.run_step()
    simulated.kill_workers(healthy)
    simulated.corruptions[faulty] = scale_values(1000)
    for _ in range(3):  # As if other labs computed the shards.
        simulated.start_step()
        simulated.advance_time(3 * SHARD_S)
        assert not simulated.sums
    simulated.start_worker(healthy)
    simulated.finish_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_a_confirmed_outlier_is_the_next_reference():
    simulated = PilotPool(1, [1, 1], get_bits=lambda step: 6 if step == 1 else 30)
    for _ in range(4):
        simulated.run_step()
    assert simulated.counters["audit"] == 1
