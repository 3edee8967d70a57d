"""Hosts add the sums of several rounds of attempts before they send any, in simulated time."""

import pytest
from msgspec.structs import replace

from burstmesh.testbed.simulator.network import Disorder
from burstmesh.testbed.simulator.pool_scenario import FIRST_TOTALS_SEED
from burstmesh.testbed.simulator.runner import run_pool_seed
from burstmesh.testbed.worker_faults import STANDARD_FAULTS
from tests.support.pool_simulation import AMPLE_CAP_BYTES, SHARD_S, SimulatedPool

HOST_COUNT, CORE_COUNT = 3, 2
ROUND_SHARDS = HOST_COUNT * CORE_COUNT
COUNTED_EVENTS = ("attempt", "retry", "group", "total_lost", "totals_flushed", "sender_replaced")


def create_pool(round_count, workers_per_host=3, bits=5.0, profile=None, **settings):
    hosts = {"workers_per_machine": workers_per_host, "core_count": CORE_COUNT}
    simulated = SimulatedPool(
        round_count * ROUND_SHARDS,
        workers=HOST_COUNT * workers_per_host,
        cap_bytes=2 * 10**9,
        get_bits=lambda _: bits,
        profile=hosts | {"has_host_aggregators": True} | (profile or {}),
        **settings,
    )
    simulated.run_step()
    simulated.counters.subtract({key: simulated.counters[key] for key in COUNTED_EVENTS})
    return simulated


def list_totals(simulated):
    return [t for t in simulated.pool.step.groups.list_totals() if t.finished_shard_count]


def wait_for_partly_added_task(simulated, is_open):
    """Return a running task of a total that has finished tasks and some of this one's sums."""

    def find_task():
        totals = (total for total in list_totals(simulated) if total.is_open == is_open)
        tasks = (task for total in totals for task in total.list_tasks() if task.role)
        return next(
            (t for t in tasks if t.needed != t.missing and 0.5 < t.role.fraction < 0.7), None
        )

    simulated.wait_until(find_task)
    return find_task()


@pytest.mark.parametrize("workers_per_host", [CORE_COUNT, CORE_COUNT + 1])
def test_the_peer_receives_one_gradient_for_several_rounds(workers_per_host):
    _, _, one_round_bytes = create_pool(1, workers_per_host).measure_step()
    simulated = create_pool(5, workers_per_host)
    duration_s, _, sum_bytes = simulated.measure_step()
    assert simulated.counters["group"] == 1
    assert sum_bytes < 1.3 * one_round_bytes
    assert duration_s < 5.3 * SHARD_S


def test_totals_stream_during_the_last_backward_pass():
    simulated = create_pool(3)
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.sums) > 10)
    assert len(simulated.get_computing_workers()) == ROUND_SHARDS


def test_a_total_is_flushed_after_eight_tasks_a_core():
    simulated = create_pool(11)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["totals_flushed"])
    assert max(len(total.shards) for total in list_totals(simulated)) <= 9 * CORE_COUNT
    simulated.finish_step()
    assert simulated.counters["group"] == 2


def test_tasks_of_many_shards_share_a_total_too():
    plan = {"max_shards": 20, "max_shards_without_recomputation": 20, "arena_bytes": 16 << 30}
    simulated = create_pool(40, plan=plan, shard_s=0.4)
    simulated.run_step()
    assert simulated.counters["totals_flushed"] == simulated.counters["group"] == 1


def test_sums_that_exceed_an_aggregator_are_sent_without_a_delay():
    simulated = create_pool(3, bits=14.7)
    assert simulated.run_step() < 3.4 * SHARD_S
    assert simulated.counters["totals_flushed"] == 1 < simulated.counters["group"]


def list_host_processes(simulated, total):
    records = simulated.pool.step.topology.list_workers(total.domain)
    return [simulated.get_worker(record) for record in records]


@pytest.mark.parametrize("cache_count", [0, 1])
@pytest.mark.parametrize("fault", ["killed", "paused", "slowed"])
@pytest.mark.parametrize("is_open", [True, False])
def test_a_failed_aggregator_costs_no_shard(is_open, fault, cache_count):
    simulated = create_pool(3, profile={"cache_count": cache_count})
    simulated.start_step()
    total = wait_for_partly_added_task(simulated, is_open).total
    assert total.role.worker.registration.is_aggregator
    simulated.apply_fault(simulated.get_worker(total.role.worker), fault)
    simulated.finish_step()
    assert (simulated.counters["total_lost"], simulated.counters["retry"]) == (0, 0)
    assert simulated.counters["attempt"] == 3 * ROUND_SHARDS


@pytest.mark.parametrize("is_open", [True, False])
def test_a_total_outlasts_its_aggregator_and_all_workers_that_have_added_to_it(is_open):
    simulated = create_pool(3, profile={"cache_count": 1})
    simulated.start_step()
    total = wait_for_partly_added_task(simulated, is_open).total
    finished = [task for task in total.list_tasks() if not task.needed]
    for process in list_host_processes(simulated, total):
        if not process.cached_stripe:
            process.stop("killed")
    simulated.finish_step()
    assert finished and not any(task.lost_workers for task in finished)
    assert (simulated.counters["total_lost"], simulated.counters["retry"]) == (0, CORE_COUNT)


@pytest.mark.parametrize("fault", ["killed", "paused"])
@pytest.mark.parametrize("is_open", [True, False])
def test_a_failed_host_costs_only_its_own_shards(is_open, fault):
    simulated = create_pool(3)
    simulated.start_step()
    total = wait_for_partly_added_task(simulated, is_open).total
    for process in list_host_processes(simulated, total):
        simulated.apply_fault(process, fault)
    simulated.finish_step()
    assert simulated.counters["total_lost"] == 1
    assert simulated.counters["attempt"] <= 3 * (ROUND_SHARDS + CORE_COUNT)


@pytest.mark.parametrize("kills_sender", [False, True])
def test_a_retry_on_another_host_adds_to_the_first_total(kills_sender):
    simulated = create_pool(3)
    simulated.start_step()
    task = wait_for_partly_added_task(simulated, is_open=False)
    for process in list_host_processes(simulated, task.total):
        if not process.is_aggregator:
            process.process.pause()
    simulated.wait_until(lambda: task.role and task.role.inlet)
    if kills_sender:
        simulated.wait_until(lambda: task.role.produced & ~task.needed)
        for process in list_host_processes(simulated, task.total):
            process.process.resume()
        simulated.get_worker(task.role.inlet.worker).stop("killed")
    simulated.finish_step()
    assert not simulated.counters["total_lost"]
    assert bool(simulated.counters["sender_replaced"]) == kills_sender


def test_no_total_is_lost_under_the_standard_faults():
    faults = replace(STANDARD_FAULTS, step_seconds=SHARD_S / 2)
    simulated = create_pool(3, faults=faults, profile={"cache_count": 1})
    while min(simulated.counters[f"fault:{name}"] for name in ("worker_kill", "slow_worker")) < 6:
        simulated.run_step()
    assert simulated.counters["totals_flushed"] and not simulated.counters["total_lost"]


def test_a_host_whose_workers_cannot_open_the_segment_sends_without_it():
    simulated = create_pool(3)
    for worker in simulated.launcher.workers.values():
        if not worker.is_aggregator:
            worker.memory.open_file = lambda location: None
    for _ in range(2):
        simulated.run_step()
        assert simulated.counters["total_lost"] == HOST_COUNT


@pytest.mark.parametrize("leaf_probability", [0, 1])
@pytest.mark.parametrize("is_open", [True, False])
def test_a_retry_adds_only_the_chunks_that_the_total_lacks(is_open, leaf_probability):
    simulated = create_pool(3, profile={"leaf_probability": leaf_probability})
    simulated.start_step()
    task = wait_for_partly_added_task(simulated, is_open)
    simulated.get_worker(task.role.worker).stop("killed")
    simulated.finish_step()
    assert (simulated.counters["retry"], simulated.counters["total_lost"]) == (1, 0)


def test_a_total_that_opens_with_partly_delivered_retries_sends_all_chunks_of_later_tasks():
    profile = {"workers_per_machine": 2, "core_count": 2, "has_host_aggregators": True}
    simulated = SimulatedPool(
        6, workers=2, cap_bytes=2 * 10**9, get_bits=lambda _: 5.0, profile=profile
    )
    simulated.run_step()
    (segment,) = simulated.pool.context.total_segments.values()
    segment.is_usable = False  # So the first round forms a group, which sends to the peer.
    simulated.start_step()

    def list_partly_delivered(tasks):
        return [task for task in tasks if task.missing != task.assignment.gradient_indices]

    simulated.wait_until(lambda: list_partly_delivered(simulated.tasks))
    segment.is_usable = True
    for worker in list(simulated.launcher.workers.values()):
        worker.stop("killed")
    groups = simulated.pool.step.groups
    simulated.wait_until(groups.list_totals)
    (total,) = groups.list_totals()
    assert list_partly_delivered(total.list_tasks()) == total.list_tasks()
    simulated.finish_step()
    assert len(total.shards) == 6


@pytest.mark.parametrize("kills_all_workers", [False, True])
def test_totals_leave_without_that_of_a_late_task(kills_all_workers):
    """The finished shards that wait for the late task outlast every worker of their host."""
    simulated = create_pool(3, profile={"cache_count": 1})
    _, _, gradient_bytes = simulated.measure_step()
    task = None

    def kill_attempt():
        if task.role and task.role.worker.name in simulated.launcher.workers:
            simulated.get_worker(task.role.worker).stop("killed")
        return all(other.total is task.total for other in simulated.tasks)

    def delay_task():
        nonlocal task
        task = wait_for_partly_added_task(simulated, is_open=False)
        simulated.wait_until(kill_attempt, 2 * SHARD_S)
        assert {other.indices for other in simulated.tasks if other.needed} == {task.indices}
        assert len(task.total.shards) == 3 * CORE_COUNT
        for process in list_host_processes(simulated, task.total) if kills_all_workers else ():
            if not process.cached_stripe:
                process.stop("killed")

    assert simulated.measure_step(delay_task)[2] < 2 * gradient_bytes
    assert (simulated.counters["group_divided"], simulated.counters["total_lost"]) == (1, 0)
    other_attempts = [a for a in task.assignment.attempts if a.task.indices != task.indices]
    assert len(other_attempts) == 3 * ROUND_SHARDS - 1


def test_the_shards_of_a_total_that_is_lost_after_the_flush_join_the_same_gradient():
    simulated = create_pool(2, plan={"max_threads": CORE_COUNT})
    _, _, expected_bytes = simulated.measure_step()

    def kill_host():
        simulated.wait_until(lambda: any(not total.is_open for total in list_totals(simulated)))
        for process in list_host_processes(simulated, list_totals(simulated)[0]):
            process.stop("killed")

    assert simulated.measure_step(kill_host)[2] < 1.1 * expected_bytes
    assert simulated.counters["total_lost"] == 1


def test_attempts_whose_sums_exceed_their_memory_still_form_one_gradient():
    simulated = create_pool(3, bits=22.0, profile={"cache_count": 1})
    simulated.run_step()
    plan, gradient_bytes = simulated.scaled_model.plan, simulated.scaled_model.layout.size * 22 / 8
    assert gradient_bytes > plan.sum_bytes + plan.arena_bytes
    assert simulated.counters["group"] == 1


@pytest.mark.parametrize(
    ("shard_count", "cap_bytes", "total_count"),
    [(24, AMPLE_CAP_BYTES, 4), (24, 2 * 10**9, 6), (36, 2 * 10**9, 6)],
)
def test_a_delay_of_all_hosts_costs_no_total_and_no_attempt(shard_count, cap_bytes, total_count):
    profile = {"workers_per_machine": 2, "core_count": 2, "has_host_aggregators": True}
    simulated = SimulatedPool(shard_count, workers=12, profile=profile, cap_bytes=cap_bytes)
    simulated.start_step()
    totals = simulated.pool.step.groups.list_totals
    simulated.wait_until(
        lambda: sum(bool(t.finished_shard_count or not t.is_open) for t in totals()) >= total_count
    )
    for index, machine in enumerate(simulated.launcher.machines):
        for worker in (w for w in simulated.launcher.workers.values() if w.machine is machine):
            worker.process.pause()
            simulated.world.call_later(5 + index / 2, worker.process.resume)
    simulated.finish_step()
    assert not (simulated.counters["total_lost"] or simulated.counters["retry"])


def test_scenarios_with_several_rounds():
    outcomes = [run_pool_seed(FIRST_TOTALS_SEED + index) for index in range(4)]
    assert [outcome.failure for outcome in outcomes] == [None] * 4
    assert any(outcome.counters["total_lost"] for outcome in outcomes)


@pytest.mark.parametrize("seed", range(4))
def test_totals_under_short_lifetimes_and_reordered_messages(seed):
    faults = replace(STANDARD_FAULTS, mean_lifetime_steps=1 + seed % 4, step_seconds=4 * SHARD_S)
    profile = {"leaf_probability": seed % 3 / 2}
    simulated = create_pool(4, 2 + seed % 2, profile=profile, faults=faults, seed=seed)
    simulated.network.disorder["pool"] = Disorder(duplication=0.1, reordering=0.2)
    for _ in range(2):
        simulated.run_step(max_stall_s=24 * SHARD_S)
    assert simulated.counters["totals_flushed"] and simulated.counters["fault:worker_kill"]
    assert not simulated.network.protocol_errors


def test_totals_are_flushed_sooner_only_while_hosts_die_young():
    simulated = create_pool(4)

    def count_flushes():
        count = simulated.counters["totals_flushed"]
        simulated.run_step()
        return simulated.counters["totals_flushed"] - count

    assert count_flushes() == 1
    for _ in range(4):
        simulated.start_step()
        simulated.wait_until(lambda: list_totals(simulated))
        sender = simulated.get_worker(list_totals(simulated)[0].role.worker)
        simulated.launcher.remove_machine(sender.machine)
        simulated.finish_step()
    assert simulated.counters["total_lost"] == 4
    assert count_flushes() > 1
    assert any(count_flushes() == 1 for _ in range(40))
