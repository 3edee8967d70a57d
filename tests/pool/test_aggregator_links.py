"""Slow links in a pool with dedicated aggregators, in simulated time."""

from tests.pool.test_links import create_quiet_pool, slow_down_link
from tests.support.pool_simulation import SHARD_S


def test_the_only_computing_host_is_not_left_out_beside_aggregators():
    """Without its own aggregator, each of its workers would fetch all weights over the link."""
    profile = {"workers_per_machine": 3, "has_host_aggregators": True, "aggregator_count": 4}
    simulated, _ = create_quiet_pool(1, workers=3, profile=profile)
    machine = simulated.get_worker(simulated.pool.manager.list_computing()[0]).machine
    slow_down_link(simulated, machine, 100)
    assert simulated.run_step() > 3 * SHARD_S
    assert not simulated.counters["slow_link"]
