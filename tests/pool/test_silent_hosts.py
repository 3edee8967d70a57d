"""Half of a pool's hosts stop at once. `finish_step` checks every sum."""

import pytest

from burstmesh.pool.scheduling.dispatcher import Dispatcher
from burstmesh.pool.scheduling.estimates import Estimator
from tests.support.pool_simulation import SHARD_S, SimulatedPool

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
