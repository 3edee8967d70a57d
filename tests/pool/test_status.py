"""What a pool tells `status` and the metrics."""

from tests.support.pool_simulation import SimulatedPool


def test_an_aggregator_is_not_counted_as_an_idle_worker():
    simulated = SimulatedPool(1, workers=0, profile={"aggregator_count": 1})
    simulated.wait_until(lambda: simulated.pool.manager.ready)
    counts = simulated.pool.get_status().workers
    assert {state: count for state, count in counts.items() if count} == {"aggregator": 1}
