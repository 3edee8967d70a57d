"""A pool with two open steps, in simulated time. `finish_step` checks every sum of both."""

import pytest

from burstmesh.testbed.simulator.pool_scenario import FIRST_OVERLAP_SEED
from burstmesh.testbed.simulator.runner import run_pool_seed
from burstmesh.transfer.checkpoint_store import CheckpointStore
from tests.pool.test_links import LINK_MEGABITS_PER_S, slow_down_link
from tests.support.pool_simulation import SHARD_S, create_warm_pool

REMOTE_HOSTS = {"workers_per_machine": 3, "core_count": 2, "has_host_aggregators": True}
PROFILES = {
    "local": {"workers_per_machine": 0, "core_count": 4},
    "remote": REMOTE_HOSTS | {"version_counts": (2,)},
    "mixed": REMOTE_HOSTS | {"version_counts": (2, 1)},
    "serial": REMOTE_HOSTS,
}
CORE_COUNT = 4


def create_pool(shard_count, profile="remote", **settings):
    settings = {"workers": 6, "get_bits": lambda _: 5.0} | settings
    return create_warm_pool(shard_count, profile=PROFILES[profile], **settings)


def start_two_steps(simulated):
    """Return them once both have a running attempt."""
    steps = simulated.start_step(), simulated.start_step(keeps_previous=True)
    simulated.wait_until(lambda: all(step.scheduler.running for step in simulated.pool.steps))
    return steps


@pytest.mark.parametrize("profile", ["local", "remote"])
def test_the_next_step_fills_a_nearly_empty_last_round(profile):
    simulated = create_pool(CORE_COUNT + 1, profile)
    step_count = 6
    serial_rate = simulated.pool.get_capacity().throughput.shards_per_s
    started_at = simulated.world.time
    duration_s = simulated.run_overlapped_steps(step_count)[-1] - started_at
    assert duration_s < 1.15 * step_count * (CORE_COUNT + 1) / CORE_COUNT * SHARD_S
    counters, capacity = simulated.pool.get_status().counters, simulated.pool.get_capacity()
    assert counters["step_switch"] and "retry" not in counters
    assert capacity.throughput.shards_per_s == pytest.approx(serial_rate, rel=0.05)


@pytest.mark.parametrize(
    ("profile", "cap_bytes", "expected_count"),
    [("mixed", 2 * 10**9, 2), ("serial", 2 * 10**9, 1), ("remote", 10**9, 1)],
)
def test_a_pool_without_the_memory_holds_one_step(profile, cap_bytes, expected_count):
    simulated = create_pool(CORE_COUNT + 1, profile, cap_bytes=cap_bytes)
    assert simulated.pool.get_capacity().max_open_steps == expected_count
    simulated.run_overlapped_steps(3)


def test_both_steps_together_have_fewer_shards_than_the_pool_has_cores():
    simulated = create_pool(1, "local")
    assert all(simulated.finish_step(step=s) < 1.1 * SHARD_S for s in start_two_steps(simulated))


@pytest.mark.parametrize("worker_count", [CORE_COUNT, CORE_COUNT + 2])
def test_a_retry_of_the_older_step_takes_the_cores_of_the_newer(monkeypatch, worker_count):
    simulated = create_pool(3, "local", workers=worker_count, plan={"max_threads": CORE_COUNT})
    older, newer = start_two_steps(simulated)
    simulated.launcher.refuses_launches = True
    monkeypatch.setattr(CheckpointStore, "_select_keys", lambda *_: [])  # It repeats the shard.
    simulated.get_worker(next(iter(simulated.pool.steps[0].scheduler.running))).stop("killed")
    simulated.advance_time(0.15 * SHARD_S)
    counts = [[a.thread_count for a in s.scheduler.running.values()] for s in simulated.pool.steps]
    assert counts == [[CORE_COUNT], [0]]
    assert simulated.finish_step(step=older) < 1.1 * SHARD_S
    simulated.finish_step(step=newer)
    assert simulated.counters["preemption"] == (worker_count == CORE_COUNT)


def test_a_retry_whose_checkpoint_is_gone_gets_threads(monkeypatch):
    hosts = PROFILES["remote"] | {"workers_per_machine": 10, "core_count": 8}
    settings = {"workers": 20, "get_bits": lambda _: 5.0, "plan": {"max_threads": 8}}
    simulated = create_warm_pool(16, profile=hosts, **settings)
    older, newer = simulated.start_step(), simulated.start_step(keeps_previous=True)
    simulated.advance_time(0.92 * SHARD_S)
    monkeypatch.setattr(CheckpointStore, "_select_keys", lambda *_: [])
    worker, attempt = next(iter(simulated.pool.steps[0].scheduler.running.items()))
    assert attempt.task.checkpoint_stage
    simulated.get_worker(worker).stop("killed")
    assert simulated.finish_step(step=older) < 1.25 * SHARD_S
    simulated.finish_step(step=newer)


def test_one_worker_finishes_the_older_step_while_its_buffers_are_full_of_the_newer(monkeypatch):
    simulated = create_pool(2, "local", workers=1, cap_bytes=2 * 10**9, get_bits=lambda _: 40.0)
    newer = simulated.start_step(3)
    reducer, offers = simulated.pool.step.collector.reducer, []
    with monkeypatch.context() as patch:
        patch.setattr(reducer, "handle_offer", lambda *offer: offers.append(offer))
        running = simulated.pool.step.scheduler.running
        simulated.wait_until(lambda: any(a.state == "blocked" for a in running.values()))
        older = simulated.start_step(2, keeps_previous=True)
        assert simulated.finish_step(step=older) < 3 * SHARD_S
    assert simulated.counters["preemption"] == 1 and not newer.sums
    for offer in offers:
        reducer.handle_offer(*offer)
    simulated.finish_step(step=newer)


@pytest.mark.parametrize("fault", ["killed", "paused", "slowed"])
@pytest.mark.parametrize("step_index", [0, 1])
def test_both_steps_outlast_a_fault_of_either_aggregator(fault, step_index):
    simulated = create_pool(2 * CORE_COUNT + 1)
    steps = start_two_steps(simulated)
    aggregator, _ = simulated.pool.steps[step_index].topology.aggregators.values()
    simulated.apply_fault(simulated.get_worker(aggregator), fault)
    for step in steps:
        simulated.finish_step(6 * SHARD_S, step)


def test_the_newer_step_yields_the_link_of_the_peer_to_the_older():
    simulated = create_pool(
        2, megabits_per_s=1000, peer_megabits_per_s=100, get_bits=lambda _: 20.0
    )
    older, newer = start_two_steps(simulated)
    simulated.finish_step(step=older)
    assert len(newer.sums) < len(older.sums) / 8
    simulated.finish_step(step=newer)
    assert not simulated.counters["group_dissolved"] + simulated.counters["group_divided"]


def test_a_slow_link_is_found_while_two_steps_are_open():
    simulated = create_pool(CORE_COUNT, workers=9, megabits_per_s=LINK_MEGABITS_PER_S)
    slow_down_link(simulated, simulated.launcher.machines[0], 100)
    started_at = simulated.world.time
    assert simulated.run_overlapped_steps(3)[-1] - started_at < 8 * SHARD_S
    assert simulated.counters["slow_link"]


def test_scenarios_with_two_open_steps():
    outcomes = [run_pool_seed(FIRST_OVERLAP_SEED + index) for index in range(4)]
    assert [outcome.failure for outcome in outcomes] == [None] * 4
