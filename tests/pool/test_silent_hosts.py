"""Half of a pool's hosts stop at once. `finish_step` checks every sum."""

import pytest

from burstmesh.pool.scheduling import estimates
from burstmesh.pool.scheduling.dispatcher import Dispatcher
from burstmesh.pool.scheduling.estimates import Estimator
from tests.support.pool_simulation import SHARD_S, SimulatedPool, create_warm_pool

WORKER_COUNT = 80


@pytest.mark.parametrize("workers_per_machine", [1, 10])
def test_a_dispatch_estimates_each_attempt_a_few_times(workers_per_machine, monkeypatch):
    call_counts = [0]
    dispatch_tasks, estimate_remaining_s = Dispatcher.dispatch_tasks, Estimator.estimate_remaining_s

    def start_count(*arguments):
        call_counts.append(0)
        dispatch_tasks(*arguments)

    def count_call(*arguments):
        call_counts[-1] += 1
        return estimate_remaining_s(*arguments)

    monkeypatch.setattr(Dispatcher, "dispatch_tasks", start_count)
    monkeypatch.setattr(Estimator, "estimate_remaining_s", count_call)
    profile = {"workers_per_machine": workers_per_machine}
    simulated = SimulatedPool(WORKER_COUNT * 3 // 4, workers=WORKER_COUNT, profile=profile)
    simulated.start_step()
    simulated.advance_time(0.6 * SHARD_S)
    for worker in simulated.launcher.workers.values():
        if worker.machine in simulated.launcher.machines[::2]:
            worker.process.pause()
    simulated.finish_step()
    assert simulated.counters["move"] > WORKER_COUNT / 4
    assert max(call_counts) < 8 * WORKER_COUNT


@pytest.mark.parametrize("pause_s", [0.05, 0.1, 0.11])
def test_an_outage_of_busy_and_idle_workers_costs_one_round(monkeypatch, pause_s):
    """The report interval is that of 1,000 workers. Each further round would take another one."""
    monkeypatch.setattr(estimates, "_MAX_REPORTS_PER_S", 64)
    profile = {"workers_per_machine": 1}
    simulated = create_warm_pool(48, 2, workers=64, shard_s=0.1, profile=profile)
    assert simulated.pool.estimator.report_interval_s == 1
    simulated.start_step()
    simulated.world.run_events(simulated.world.time + pause_s)  # `advance_time` rounds up.
    paused = list(simulated.launcher.workers.values())[::2]
    assert 0 < len(set(simulated.get_computing_workers()).intersection(paused)) < len(paused)
    for worker in paused:
        worker.process.pause()
    assert 1 < simulated.finish_step() < 3
