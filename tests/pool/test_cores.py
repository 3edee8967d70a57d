"""CPU sets with several cores, threads and a queue, in simulated time."""

import pytest

from burstmesh.pool.scheduling.threads import divide_cores
from tests.support.pool_simulation import SHARD_S, create_warm_pool

CORE_COUNT = 4
HOST_COUNT = 3
PLAN = {"max_threads": 8, "max_shards_without_recomputation": 1}
"""As for the 355M model at 2 GB."""


def create_hosts(shard_count, workers_per_host=6, **settings):
    profile = {
        "workers_per_machine": workers_per_host,
        "core_count": CORE_COUNT,
        "has_host_aggregators": True,
    }
    workers = HOST_COUNT * workers_per_host
    simulated = create_warm_pool(
        shard_count, workers=workers, profile=profile, plan=PLAN, **settings
    )
    simulated.world.job_stall_probability = 0
    return simulated


def get_roofline_s(shard_count):
    return shard_count * SHARD_S / (HOST_COUNT * CORE_COUNT)


@pytest.mark.parametrize("workers_per_host", [4, 6, 8])
@pytest.mark.parametrize("shard_count", [3, 6, 12, 15, 21, 48])
def test_any_number_of_shards_keeps_the_cores_busy(shard_count, workers_per_host):
    simulated = create_hosts(shard_count, workers_per_host)
    assert simulated.run_step() < 1.1 * get_roofline_s(shard_count) + 0.1 * SHARD_S
    assert not simulated.counters["attempt_cancelled"]
    # In a measured pool, the shards of a partial last round that lack a worker join other tasks.
    is_partial = shard_count % (HOST_COUNT * CORE_COUNT)
    task_count = min(shard_count, HOST_COUNT * workers_per_host) if is_partial else shard_count
    assert simulated.counters["attempt"] == shard_count + task_count


def test_the_peer_receives_one_gradient_for_each_round():
    _, _, round_bytes = create_hosts(12).measure_step()
    _, _, sum_bytes = create_hosts(48).measure_step()
    assert sum_bytes < 4.1 * round_bytes


@pytest.mark.parametrize("fault", ["killed", "slowed"])
@pytest.mark.parametrize("fault_s", [0.1, 0.3 * SHARD_S, 0.6 * SHARD_S, 0.9 * SHARD_S])
def test_threads_make_up_for_a_lost_attempt(fault, fault_s):
    simulated = create_hosts(12)
    simulated.start_step()
    simulated.advance_time(fault_s)
    simulated.apply_fault(simulated.get_computing_workers()[0], fault)
    assert simulated.finish_step() < 1.25 * SHARD_S
    assert simulated.counters["retry"] == 1


@pytest.mark.parametrize("shard_count", [2, 9, 30])
def test_a_pilot_with_a_worker_for_each_core_runs_no_more_threads(shard_count):
    simulated = create_hosts(shard_count, CORE_COUNT)
    simulated.start_step()
    demands = []
    while simulated.tasks:
        simulated.advance_time(0.1)
        demands += [machine.get_demand() for machine in simulated.launcher.machines]
    assert max(demands) == CORE_COUNT


def test_a_worker_that_stays_slow_is_replaced():
    simulated = create_hosts(18)
    simulated.start_step()
    simulated.advance_time(0.1)
    straggler = simulated.get_computing_workers()[0]
    for _ in range(4):
        straggler.process.slowdown = 10.0
        simulated.finish_step()
        simulated.start_step()
    assert not straggler.process.is_alive
    assert simulated.counters["move"] <= 2


@pytest.mark.parametrize(
    ("works", "core_count", "expected"),
    [
        ([0.5] * 4, 4, [1] * 4),
        ([0.6, 0.5, 0.5, 0.5], 4, [1] * 4),
        ([0.06, 0.01, 0.01, 0.01], 4, [1] * 4),
        ([0.7, 0.5, 0.4, 0.5], 4, [2, 1, 0, 1]),
        ([0.7, 0.5, 0.4, 0.45, 0.5], 4, [2, 1, 0, 0, 1]),
        ([0.95] + [0.4] * 7, 8, [4] + [1] * 4 + [0] * 3),
        ([1.0, 0.1, 0.1, 0.2], 4, [2, 1, 1, 0]),
        ([0.6, 0.5], 7, [4, 3]),
        ([1.0, 0.5], 64, [8, 8]),
        ([], 8, []),
    ],
)
def test_cores_go_to_the_least_advanced_attempts(works, core_count, expected):
    assert divide_cores(works, core_count, max_threads=8, max_lag=0.15) == expected


def test_a_retry_has_threads_before_its_first_report():
    simulated = create_hosts(12)
    simulated.start_step()
    simulated.advance_time(0.5 * SHARD_S)
    simulated.apply_fault(simulated.get_computing_workers()[0], "killed")
    simulated.wait_until(lambda: simulated.counters["retry"])
    (retry,) = (task.role for task in simulated.tasks if task.lost_workers)
    assert retry.report is None
    assert retry.thread_count > 1
    simulated.finish_step()


def test_a_host_that_is_slow_as_a_whole_still_adds_its_own_sums():
    simulated = create_hosts(12)
    simulated.start_step()
    simulated.wait_until(simulated.pool.step.groups.list_nodes)
    machine = simulated.launcher.machines[0]
    machine.core_count = 0.8  # Other jobs take most of its cores, and its pilot does not know.
    simulated.wait_until(
        lambda: any(map(simulated.pool.estimator.is_slow, simulated.pool.manager.ready))
    )
    simulated.advance_time(0.5)
    nodes = [
        node for node in simulated.pool.step.groups.list_nodes() if node.role and node.is_local
    ]
    assert machine in {simulated.get_worker(node.role.worker).machine for node in nodes}
    simulated.finish_step()


def test_a_host_that_gets_less_cpu_time_than_its_cores_gets_fewer_shards():
    simulated = create_hosts(17)
    machine = simulated.launcher.machines[0]
    machine.core_count = 2.4
    simulated.run_step()
    simulated.start_step()
    simulated.advance_time(0.1)
    machines = [worker.machine for worker in simulated.get_computing_workers()]
    assert machines.count(machine) <= 4
    simulated.finish_step()
