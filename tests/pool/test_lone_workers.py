"""Pools whose workers are each alone on a core, in simulated time."""

import pytest

from tests.support.pool_simulation import SHARD_S, create_warm_pool


def create_outbound_pool(aggregator_count):
    profile = {"leaf_probability": 1.0, "aggregator_count": aggregator_count}
    return create_warm_pool(12, workers=16, profile=profile, shard_s=1.0, megabits_per_s=50_000)


def list_aggregators(simulated):
    return [worker for worker in simulated.launcher.workers.values() if worker.is_aggregator]


def list_node_holders(simulated):
    nodes = simulated.pool.groups.list_nodes()
    return [simulated.get_worker(node.role.worker) for node in nodes if node.role]


@pytest.mark.parametrize(
    ("slowdowns", "allowed_indices"),
    [([10], []), ([2], [0]), ([1, 10, 1], [0, 2]), ([4, 4, 4], [0, 1, 2])],
    ids=str,
)
def test_an_aggregator_loses_its_roles_only_to_faster_ones_or_to_the_peer(
    slowdowns, allowed_indices
):
    """The workers have an eighth of a core, so no aggregator is much slower than they are."""
    simulated = create_outbound_pool(len(slowdowns))
    aggregators = list_aggregators(simulated)
    for _ in range(2):
        simulated.start_step()
        for worker in simulated.launcher.workers.values():
            worker.process.slowdown = 8.0
        for aggregator, slowdown in zip(aggregators, slowdowns, strict=True):
            aggregator.process.slowdown = slowdown
        simulated.wait_until(lambda: any(t.parents or t.is_direct for t in simulated.tasks))
        holders = set(list_node_holders(simulated))
        simulated.finish_step()
    assert holders <= {aggregators[index] for index in allowed_indices}
    assert bool(holders) == bool(allowed_indices)


def test_the_only_relay_keeps_its_role_through_a_short_pause():
    simulated = create_outbound_pool(1)
    expected_bytes = simulated.measure_step()[1]
    (aggregator,) = list_aggregators(simulated)
    pause_s = 0.75 * simulated.pool.estimator.timeout_s
    assert pause_s > 4 * simulated.pool.estimator.report_interval_s

    def pause_aggregator():
        aggregator.process.pause()
        simulated.world.call_later(pause_s, aggregator.process.resume)

    duration_s, weight_bytes, _ = simulated.measure_step(pause_aggregator)
    assert duration_s > pause_s
    assert weight_bytes < 1.1 * expected_bytes


@pytest.mark.parametrize("fault", ["slowed", "killed"])
def test_only_repeated_deaths_send_boundaries_to_the_peer(fault):
    simulated = create_warm_pool(8, workers=24)
    simulated.start_step()
    for loss_count in range(2):
        simulated.advance_time(0.1)
        task = min(simulated.tasks, key=lambda task: task.indices.start)
        simulated.apply_fault(simulated.get_worker(task.role.worker), fault)
        simulated.wait_until(lambda n=loss_count, task=task: len(task.lost_workers) > n)
    simulated.finish_step()
    received_bytes = simulated.pool.get_status().counters["checkpoint_bytes_received"]
    assert bool(received_bytes) == (fault == "killed")


def test_a_retry_never_looks_shorter_than_the_rest_of_a_running_part():
    """The last part's first boundary is far above its chunks, so it saves a retry little."""
    simulated = create_warm_pool(8, workers=24, checkpoint_interval_s=0.4)
    simulated.start_step()
    simulated.advance_time(0.1 * SHARD_S)
    simulated.get_computing_workers()[0].stop("killed")
    simulated.wait_until(lambda: simulated.counters["retry_part"] == 2)
    part = simulated.tasks[-1]
    simulated.wait_until(lambda: part.checkpoint_stage)
    assert part.is_part
    assert part.role.work > simulated.pool.scheduler.estimate_work(part) > part.role.remaining_work
