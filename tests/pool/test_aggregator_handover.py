"""Short-lived workers behind a slow link, in simulated time."""

from tests.pool.test_links import LINK_MEGABITS_PER_S, list_workers, slow_down_link
from tests.support.pool_simulation import SimulatedPool

SLOW_FACTOR = 100


def test_a_host_keeps_its_fetched_weights_if_each_aggregator_dies_during_the_transfer():
    profile = {"workers_per_machine": 3, "has_host_aggregators": True}
    simulated = SimulatedPool(1, workers=3, profile=profile, megabits_per_s=LINK_MEGABITS_PER_S)
    pool, machine = simulated.pool, simulated.launcher.machines[0]
    simulated.wait_until(lambda: len(pool.manager.ready) == 4)
    slow_down_link(simulated, machine, SLOW_FACTOR)
    rate = list_workers(simulated, machine)[0].host.bytes_per_s
    simulated.launcher.on_start = lambda worker: setattr(worker.host, "bytes_per_s", rate)

    def count_held_chunks():
        return max(len(worker.report.held_weights) for worker in pool.manager.ready)

    def get_aggregator():
        (aggregator,) = pool.step.topology.aggregators.values()
        return aggregator

    simulated.start_step()
    for chunk_count in (8, 16, 24):
        simulated.wait_until(lambda count=chunk_count: count_held_chunks() >= count)
        simulated.get_worker(get_aggregator()).stop("killed")
        simulated.advance_time(5)
        assert len(get_aggregator().report.held_weights) >= chunk_count
        simulated.wait_until(lambda: len(pool.manager.ready) == 4, 60)
        assert len(get_aggregator().report.held_weights) >= chunk_count
    simulated.finish_step()
    simulated.run_step()
    assert get_aggregator().registration.is_aggregator
