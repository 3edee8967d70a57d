"""Pools whose workers are each alone on a core, in simulated time."""

import pytest

from tests.support.pool_simulation import SHARD_S, create_warm_pool


def create_outbound_pool(aggregator_count):
    profile = {"leaf_probability": 1.0, "aggregator_count": aggregator_count}
    return create_warm_pool(12, workers=16, profile=profile, shard_s=1.0, megabits_per_s=50_000)


def list_aggregators(simulated):
    return [worker for worker in simulated.launcher.workers.values() if worker.is_aggregator]


def list_node_holders(simulated):
    nodes = simulated.pool.step.groups.list_nodes()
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
    simulated.advance_time(0.25 * SHARD_S)
    simulated.get_computing_workers()[0].stop("killed")
    simulated.wait_until(lambda: simulated.counters["retry_part"] == 2)
    part = simulated.tasks[-1]
    simulated.wait_until(lambda: part.checkpoint_stage)
    assert part.is_part
    assert (
        part.role.work
        > simulated.pool.step.scheduler.estimate_work(part)
        > part.role.remaining_work
    )


def get_relayed_stripes(simulated):
    specs = {w: simulated.pool.step.relays.build_spec(w) for w in simulated.pool.manager.ready}
    return {w: spec.relayed_stripe for w, spec in specs.items() if spec.relayed_stripe is not None}


def test_a_lost_root_relay_is_succeeded_from_its_stripe_and_not_by_a_new_worker():
    simulated = create_warm_pool(12, workers=22)
    simulated.start_step()
    simulated.advance_time(0.1)
    stripes, find_source = get_relayed_stripes(simulated), simulated.pool.step.relays.find_source
    (root,) = (worker for worker in stripes if find_source(worker, 0) is None)
    simulated.get_worker(root).stop("killed")
    simulated.wait_until(lambda: simulated.pool.manager.ready.keys() - stripes.keys())
    simulated.advance_time(0.5)
    assert get_relayed_stripes(simulated).keys() == stripes.keys() - {root}
    (successor,) = (w for w in simulated.pool.manager.ready if find_source(w, 0) is None)
    assert stripes[successor] == 0
    simulated.finish_step()
    simulated.run_step()
    assert len(get_relayed_stripes(simulated)) == 22


def test_a_worker_that_misses_its_first_report_loses_its_attempt_and_its_stripe_for_the_step():
    simulated = create_warm_pool(8, workers=20)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.pool.step.scheduler.running)
    record = next(iter(simulated.pool.step.scheduler.running))
    simulated.get_worker(record).process.pause()
    simulated.advance_time(4 * simulated.pool.estimator.report_interval_s)
    assert [simulated.counters[name] for name in ("move", "retry", "retry_part")] == [1, 1, 1]
    assert record not in simulated.pool.step.scheduler.running
    simulated.get_worker(record).process.resume()
    simulated.advance_time(0.25 * SHARD_S)
    assert not simulated.pool.estimator.is_overdue(record)
    assert record not in get_relayed_stripes(simulated)
    assert simulated.finish_step() < 1.05 * SHARD_S


def test_a_late_retry_starts_on_a_reducer_and_waits_for_no_computing_worker():
    simulated = create_warm_pool(8, workers=11, checkpoint_interval_s=0.4)
    simulated.start_step()
    simulated.advance_time(0.9 * SHARD_S)
    assert len(set(list_node_holders(simulated))) == 3
    simulated.get_computing_workers()[0].stop("killed")
    simulated.advance_time(0.1)
    assert simulated.counters["retry"] == 1
    simulated.finish_step()


def test_extra_cpu_time_early_in_the_forward_pass_moves_no_attempt():
    simulated = create_warm_pool(8, workers=16)
    simulated.start_step()
    simulated.advance_time(0.05)
    machine = simulated.get_computing_workers()[0].machine
    machine.cost_factor = 2.5
    simulated.advance_time(0.3 * SHARD_S)
    machine.cost_factor = 1.0
    assert simulated.finish_step() > 1.1 * SHARD_S
    assert not simulated.counters["move"]


def test_reducers_share_a_retry_with_the_only_other_spare():
    simulated = create_warm_pool(8, workers=11, stripes=2)
    simulated.start_step()
    simulated.wait_until(lambda: list_node_holders(simulated))
    simulated.get_computing_workers()[0].stop("killed")
    simulated.finish_step()
    assert [simulated.counters[name] for name in ("retry", "retry_part")] == [1, 2]


def test_the_node_of_a_dead_reducer_moves_to_another_reducer_and_not_to_a_computing_worker():
    simulated = create_warm_pool(8, workers=11)
    simulated.start_step()
    simulated.wait_until(lambda: list_node_holders(simulated))
    victim, *others = list_node_holders(simulated)
    victim.stop("killed")
    simulated.advance_time(0.1)
    assert len(list_node_holders(simulated)) == 3
    assert set(list_node_holders(simulated)) == set(others)
    simulated.finish_step()


@pytest.mark.parametrize("seed", range(4))
def test_the_late_flows_of_a_throttled_worker_start_no_probe_with_a_payload(seed):
    """A stalled job can make a healthy worker's flow late too, which is rightly probed."""
    profile = {"leaf_probability": 1.0, "aggregator_count": 1}
    simulated = create_warm_pool(4, workers=8, profile=profile, megabits_per_s=10_000, seed=seed)
    simulated.start_step()
    pool, record = simulated.pool, simulated.pool.manager.list_computing()[-1]
    simulated.get_worker(record).process.slowdown = 100.0
    simulated.wait_until(lambda: pool.estimator.is_throttled(record) and pool.reconciler.flows.late)
    byte_counts, start_probe = [], pool.reconciler.probes._start_probe

    def record_probe(*arguments):
        probe = start_probe(*arguments)
        if all(transfer.client is record for transfer in pool.reconciler.flows.late):
            byte_counts.append(probe.spec.byte_count)
        return probe

    pool.reconciler.probes._start_probe = record_probe
    simulated.finish_step()
    assert byte_counts
    assert not any(byte_counts)


@pytest.mark.parametrize("seed", range(4))
def test_no_probe_has_a_payload_if_only_a_throttled_worker_is_late(seed):
    """A stalled job of the aggregator would really stop the flows of healthy workers."""
    profile = {"leaf_probability": 1.0, "aggregator_count": 1}
    simulated = create_warm_pool(4, workers=8, profile=profile, megabits_per_s=10_000, seed=seed)
    simulated.world.job_stall_probability = 0
    simulated.start_step()
    pool, record = simulated.pool, simulated.pool.manager.list_computing()[-1]
    simulated.get_worker(record).process.slowdown = 100.0
    simulated.wait_until(lambda: pool.estimator.is_throttled(record) and pool.reconciler.flows.late)
    byte_counts = []
    simulated.launcher.on_message = lambda _, __, message: byte_counts.extend(
        probe.byte_count for probe in getattr(message, "probes", ())
    )
    simulated.finish_step()
    assert byte_counts
    assert not any(byte_counts)


def test_a_spare_takes_the_task_of_a_worker_that_runs_a_canary():
    simulated = create_warm_pool(2, workers=4, audit_fraction=0.2)
    busy_workers = {w for w in simulated.pool.manager.ready if w.report.is_running_canary}
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    assert len(busy_workers) == 2
    assert busy_workers.isdisjoint(simulated.pool.step.scheduler.running)
    simulated.finish_step()
