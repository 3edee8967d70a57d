"""The pool's policies in simulated time, where durations are exact."""

import math
from collections import Counter

import pytest

from burstmesh.pool.speed import SpeedModel
from burstmesh.testbed.simulator.network import Disorder
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.training.shards import ShardSet
from burstmesh.worker.messages import Sum
from tests.support.pool_simulation import SHARD_S, SimulatedPool

PASS_NAMES = ["forward", "backward"]
"""The forward pass takes the first third of a shard's time."""
EVICTING_PLAN = {"keeps_weights": False, "weight_bytes": 800}
"""A worker holds 6 of the 17 weight chunks."""


def create_warm_pool(shard_count, **settings):
    simulated = SimulatedPool(shard_count, **settings)
    simulated.run_step()
    return simulated


def measure_traffic(simulated):
    before = simulated.pool.get_status().counters
    simulated.run_step()
    after = simulated.pool.get_status().counters
    return [after[key] - before[key] for key in ("weight_bytes_sent", "sum_bytes_received")]


def test_the_traffic_of_the_peer_does_not_grow_with_the_pool():
    single = measure_traffic(create_warm_pool(1, workers=1))
    large = measure_traffic(create_warm_pool(50, workers=80))
    assert large[0] == single[0]
    assert large[1] <= 1.1 * single[1]


def count_weight_copies(simulated, inject_fault=lambda: None):
    """Run a step, and return the peer's outbound weight bytes over the size of the weights."""
    before = simulated.pool.get_status().counters["weight_bytes_sent"]
    simulated.start_step()
    inject_fault()
    duration_s = simulated.finish_step()
    sent_bytes = simulated.pool.get_status().counters["weight_bytes_sent"] - before
    return sent_bytes / simulated.weight_bytes, duration_s


@pytest.mark.parametrize(("shard_count", "worker_count"), [(20, 20), (20, 32), (50, 80)])
def test_weights_that_exceed_the_cap_are_relayed(shard_count, worker_count):
    simulated = create_warm_pool(shard_count, workers=worker_count, plan=EVICTING_PLAN)
    copy_count, duration_s = count_weight_copies(simulated)
    assert copy_count < 4
    assert duration_s < 1.05 * SHARD_S


def test_late_attempts_read_evicted_weights_from_idle_workers():
    simulated = create_warm_pool(24, workers=48, plan=EVICTING_PLAN, checkpoint_interval_s=math.inf)

    def inject_faults():
        for index in range(8):
            simulated.advance_time(0.1 * SHARD_S)
            worker = simulated.get_computing_workers()[index]
            if index % 2:
                worker.stop("killed")
            else:
                worker.process.slowdown = 10.0

    copy_count, duration_s = count_weight_copies(simulated, inject_faults)
    assert simulated.counters["retry"] + simulated.counters["hedge"] >= 8
    assert copy_count < 4
    assert duration_s < 1.9 * SHARD_S


def test_without_spares_late_attempts_read_evicted_weights_from_computing_workers():
    simulated = create_warm_pool(40, workers=40, plan=EVICTING_PLAN, checkpoint_interval_s=math.inf)

    def kill_workers():
        for _ in range(6):
            simulated.advance_time(0.15 * SHARD_S)
            simulated.get_computing_workers()[0].stop("killed")

    copy_count, _ = count_weight_copies(simulated, kill_workers)
    assert simulated.counters["retry"] == 6
    assert copy_count < 4


@pytest.mark.parametrize("fault", ["killed", "paused", "cut"])
def test_a_late_attempt_finishes_when_the_holders_of_the_slices_fail(fault):
    simulated = create_warm_pool(8, workers=24, plan=EVICTING_PLAN, checkpoint_interval_s=math.inf)
    simulated.start_step()
    simulated.advance_time(0.5 * SHARD_S)
    simulated.get_computing_workers()[0].stop("killed")
    simulated.wait_until(lambda: simulated.counters["retry"])
    (late,) = [w for w in simulated.state.workers if w.running and w.slice_sources]
    assert len(late.slice_sources) == 3
    for worker in map(simulated.get_worker, late.slice_sources):
        if fault == "killed":
            worker.stop("killed")
        elif fault == "paused":
            worker.process.pause()
        else:
            pair = (worker.process.name, simulated.get_worker(late).process.name)
            simulated.network.cuts[pair] = {pair}
    assert simulated.finish_step() < 2 * SHARD_S


@pytest.mark.parametrize(
    ("worker_count", "peer_rate", "expected"),
    [(6, 1e6, "direct"), (6, 300, "relayed"), (17, 1e6, "relayed")],
)
def test_the_peer_chooses_the_topology(worker_count, peer_rate, expected):
    simulated = SimulatedPool(worker_count, workers=worker_count, peer_rate=peer_rate)
    for _ in range(3):
        simulated.run_step()
    assert simulated.pool.get_status().topology == expected


def test_a_slow_link_changes_the_topology_within_the_first_step():
    simulated = SimulatedPool(12, workers=12, peer_rate=100)
    simulated.run_step()
    assert simulated.counters["step_restart"] == 1
    assert simulated.pool.get_status().topology == "relayed"


def test_workers_that_arrive_after_the_start_of_a_step_share_it():
    simulated = SimulatedPool(40, workers=0, profile={"launch_s": 0.3})
    simulated.start_step()
    for index in range(60):
        simulated.launcher.launch(f"pilot-{index}")
    assert simulated.finish_step() < 2.5 * SHARD_S
    assert simulated.counters["step_restart"] >= 1
    assert simulated.pool.get_status().topology == "relayed"


def test_the_oldest_workers_do_not_relay_to_most_others():
    simulated = SimulatedPool(8, workers=0, topology="relayed", profile={"launch_s": 0.01})
    simulated.start_step()
    for index in range(60):
        simulated.launcher.launch(f"pilot-{index}")
        simulated.advance_time(0.1)
    simulated.finish_step()
    simulated.run_step()
    degrees = Counter(other for worker in simulated.state.workers for other in worker.neighbors)
    assert len(degrees) == 60
    assert max(degrees.values()) <= 5


def test_a_spare_takes_over_from_a_worker_at_half_speed():
    simulated = create_warm_pool(20, workers=30)
    simulated.start_step()
    simulated.advance_time(0.1)
    simulated.get_computing_workers()[0].process.slowdown = 2.2
    assert simulated.finish_step() < 1.5 * SHARD_S
    assert simulated.counters["hedge"] == 1


@pytest.mark.parametrize("topology", ["direct", "relayed"])
def test_slow_workers_are_hedged_early(topology):
    simulated = create_warm_pool(20, workers=30, topology=topology)
    simulated.start_step()
    simulated.advance_time(0.1)
    for worker in simulated.get_computing_workers()[:3]:
        worker.process.slowdown = 10.0
    assert simulated.finish_step() < 1.15 * SHARD_S
    assert simulated.counters["hedge"] == 3


def test_a_slow_hedge_is_hedged_again():
    simulated = create_warm_pool(2, workers=5)
    simulated.start_step()
    for hedge_count in (0, 1):
        simulated.wait_until(lambda n=hedge_count: simulated.counters["hedge"] == n)
        simulated.advance_time(0.1)
        simulated.get_computing_workers()[-1].process.slowdown = 10.0
    assert simulated.finish_step() < 1.3 * SHARD_S
    assert simulated.counters["hedge"] == 2


@pytest.mark.parametrize("fault", ["slow", "killed"])
def test_without_spares_a_failed_task_is_split_over_the_others(fault):
    simulated = create_warm_pool(28, workers=7, profile={"shard_s": 0.4})
    simulated.start_step()
    simulated.advance_time(0.1)
    simulated.launcher.refuses_launches = True
    worker = simulated.get_computing_workers()[0]
    if fault == "slow":
        worker.process.slowdown = 10.0
    else:
        worker.stop("killed")
    assert simulated.finish_step() < 5.3 * 0.4
    assert simulated.counters["hedge"] + simulated.counters["retry"] == 4


@pytest.mark.parametrize("topology", ["direct", "relayed"])
def test_a_slightly_slow_worker_delays_the_step_by_no_more_than_its_slowdown(topology):
    simulated = create_warm_pool(28, workers=7, topology=topology, checkpoint_interval_s=100.0)
    simulated.start_step()
    simulated.advance_time(0.1)
    simulated.get_computing_workers()[0].process.slowdown = 1.4
    assert 1.1 * 4 * SHARD_S < simulated.finish_step() < 1.45 * 4 * SHARD_S


def test_equal_workers_share_the_shards_evenly():
    simulated = create_warm_pool(29, workers=7)
    simulated.start_step()
    simulated.advance_time(0.1)
    assert sorted(len(task.shards) for task in simulated.state.tasks) == [4] * 6 + [5]


def test_one_straggler_does_not_lower_the_reported_speed_of_a_pool_of_two():
    simulated = create_warm_pool(4, workers=2)
    simulated.start_step()
    simulated.advance_time(0.1)
    simulated.get_computing_workers()[0].process.slowdown = 10.0
    while simulated.state.tasks:
        simulated.advance_time(0.1)
        assert simulated.pool.get_capacity().shard_seconds < 1.1 * SHARD_S
    assert simulated.counters["slow_worker"]


def test_without_spares_a_straggler_is_replaced_by_a_launch():
    simulated = create_warm_pool(20, workers=20)
    simulated.start_step()
    simulated.advance_time(0.1)
    simulated.get_computing_workers()[0].process.slowdown = 10.0
    assert simulated.finish_step() < 1.5 * SHARD_S
    assert simulated.counters["worker_replaced"] == 1


@pytest.mark.parametrize("topology", ["direct", "relayed"])
def test_resuming_a_killed_attempt_is_faster_than_restarting_it(topology):
    durations = []
    for interval_s in (0.4, math.inf):
        simulated = create_warm_pool(
            8, workers=16, topology=topology, checkpoint_interval_s=interval_s
        )
        simulated.start_step()
        simulated.advance_time(0.9 * SHARD_S)
        simulated.get_computing_workers()[0].stop("killed")
        durations.append(simulated.finish_step())
        assert simulated.counters["death"] == simulated.counters["retry"] == 1
        assert bool(simulated.counters["resumed_from_gradient"]) == (interval_s < math.inf)
    assert durations[0] < 1.25 * SHARD_S
    # A restart repeats the forward pass and the input gradients, two thirds of a shard.
    assert (0.9 + 2 / 3) * SHARD_S < durations[1] < 1.7 * SHARD_S


@pytest.mark.parametrize("victim_index", [None, 0, -1])
def test_spares_divide_the_chunks_of_a_killed_attempt(victim_index):
    simulated = create_warm_pool(8, workers=20)
    simulated.start_step()
    simulated.advance_time(0.55 * SHARD_S)
    task = next(iter(simulated.state.tasks))
    simulated.get_worker(task.attempts[0].worker).stop("killed")
    simulated.wait_until(lambda: simulated.counters["assistant"])
    assert len(task.attempts) > 1
    has_victim = victim_index is not None
    if has_victim:
        simulated.get_worker(task.attempts[victim_index].worker).stop("killed")
    assert simulated.finish_step() < (2.2 if has_victim else 1.2) * SHARD_S
    assert simulated.counters["death"] == 1 + has_victim
    assert simulated.counters["retry"] == 1 + (victim_index == 0)


@pytest.mark.parametrize("victim_index", [0, 1, 2])
@pytest.mark.parametrize("fault", ["killed", "paused", "cut"])
def test_a_retry_or_either_assistant_fails_early_in_the_backward_pass(fault, victim_index):
    simulated = create_warm_pool(8, workers=20)
    simulated.start_step()
    simulated.advance_time(0.4 * SHARD_S)
    task = next(iter(simulated.state.tasks))
    simulated.get_worker(task.attempts[0].worker).stop("killed")
    simulated.wait_until(lambda: simulated.counters["assistant"])
    assert len(task.attempts) == 3
    worker = simulated.get_worker(task.attempts[victim_index].worker)
    if fault == "killed":
        worker.stop("killed")
    elif fault == "paused":
        worker.process.pause()
    else:
        names = [other.process.name for other in simulated.launcher.workers.values()]
        simulated.network.cuts["test"] = {(worker.process.name, name) for name in names}
    assert simulated.finish_step() < (1.5 if victim_index else 1.8) * SHARD_S
    event = {"killed": "death", "paused": "silent_worker", "cut": "lagging_worker"}[fault]
    assert simulated.counters[event] == 1 + (fault == "killed")


def test_spares_make_up_for_a_death_in_the_forward_pass():
    simulated = create_warm_pool(8, workers=20, checkpoint_interval_s=math.inf)
    fault_free_s = simulated.run_step()
    simulated.start_step()
    simulated.advance_time(0.2 * SHARD_S)
    simulated.get_computing_workers()[0].stop("killed")
    assert simulated.finish_step() < 1.02 * fault_free_s
    assert simulated.counters["retry"] == 1
    assert simulated.counters["assistant"]


def test_without_spares_the_first_idle_workers_divide_the_shard_of_a_straggler():
    simulated = create_warm_pool(20, workers=20, profile={"launch_s": SHARD_S})
    simulated.start_step()
    simulated.advance_time(0.1)
    simulated.get_computing_workers()[0].process.slowdown = 10.0
    assert simulated.finish_step() < 1.85 * SHARD_S
    assert simulated.counters["assistant"] == 2
    assert not simulated.counters["worker_replaced"]


def test_a_probe_keeps_slow_idle_workers_out_of_the_trees():
    simulated = create_warm_pool(16, workers=30, fan_in=4)
    slow = simulated.state.workers[-3:]
    for record in slow:
        simulated.get_worker(record).process.slowdown = 10.0
    simulated.start_step()
    simulated.wait_until(lambda: simulated.state.waves)
    assert [record for record in simulated.state.workers if not record.is_healthy] == slow
    assert not any(record.nodes for record in slow)
    assert simulated.finish_step() < 1.05 * SHARD_S


@pytest.mark.parametrize("topology", ["direct", "relayed"])
@pytest.mark.parametrize("is_graceful", [False, True])
def test_steps_finish_when_every_lifetime_is_shorter_than_a_shard(topology, is_graceful):
    simulated = SimulatedPool(4, workers=6, topology=topology, profile={"launch_s": 0.1})

    def end_all_workers():
        for worker in list(simulated.launcher.workers.values()):
            worker.terminate() if is_graceful else worker.stop("killed")
        simulated.world.call_later(SHARD_S / 4, end_all_workers)

    simulated.world.call_later(SHARD_S / 4, end_all_workers)
    for _ in range(2):
        assert simulated.run_step() < 10 * SHARD_S
    assert simulated.counters["death"] >= 6 * 8


@pytest.mark.parametrize("fault", ["killed", "paused", "cut"])
@pytest.mark.parametrize("is_root", [False, True])
def test_a_failed_reducer_is_replaced_without_recomputation(fault, is_root):
    simulated = create_warm_pool(16, workers=40, fan_in=4)
    simulated.start_step()
    simulated.advance_time(0.6 * SHARD_S)
    node = next(n for n in simulated.state.waves[0].nodes if (n.parent is None) == is_root)
    worker = simulated.get_worker(node.holder)
    if fault == "killed":
        worker.stop("killed")
    elif fault == "paused":
        worker.process.pause()
    else:
        names = [other.process.name for other in simulated.launcher.workers.values()]
        simulated.network.cuts["test"] = {(name, worker.process.name) for name in names}
    assert simulated.finish_step() < 1.2 * SHARD_S
    assert simulated.counters["reducer_replaced"]
    assert simulated.counters["retry"] == simulated.counters["hedge"] == 0


def test_computing_workers_reduce_too_when_they_have_waited_for_weights():
    simulated = SimulatedPool(24, workers=29, profile={"bytes_per_s": 50})
    simulated.start_step()
    simulated.wait_until(lambda: simulated.state.waves)
    assert sum(not node.parent for node in simulated.state.waves[0].nodes) == 8
    simulated.finish_step()


def test_computing_workers_reduce_too_when_the_idle_ones_cannot_keep_up(monkeypatch):
    monkeypatch.setattr(SpeedModel, "waits_for_weights", False)
    simulated = SimulatedPool(24, workers=29, profile={"bytes_per_s": 50})
    stripe_counts = []
    for _ in range(4):
        simulated.start_step()
        simulated.wait_until(lambda: simulated.state.waves)
        stripe_counts.append(sum(not node.parent for node in simulated.state.waves[0].nodes))
        simulated.finish_step()
    assert stripe_counts[0] == 1
    assert stripe_counts[-1] > 4


@pytest.mark.parametrize("first_kill_s", [0.27 * SHARD_S, 0.4 * SHARD_S], ids=PASS_NAMES)
def test_sums_that_died_with_a_leaf_and_its_parent_are_recomputed(first_kill_s):
    simulated = create_warm_pool(8, workers=20, fan_in=4, stripes=1)
    simulated.start_step()
    simulated.advance_time(first_kill_s)
    _, delayed, task, *_ = simulated.state.tasks
    simulated.get_worker(delayed.attempts[0].worker).stop("killed")
    simulated.advance_time(0.3 * SHARD_S)
    simulated.get_worker(task.attempts[0].worker).stop("killed")
    simulated.advance_time(0.1)
    assert len(task.attempts[0].chunks) < len(task.missing)
    simulated.get_worker(task.parents[0].holder).stop("killed")
    simulated.finish_step()
    assert simulated.counters["retry"] == 3


@pytest.mark.parametrize("kill_s", [0.27 * SHARD_S, 0.4 * SHARD_S], ids=PASS_NAMES)
def test_a_wave_is_split_when_full_workers_wait_for_a_task_that_has_no_worker(kill_s):
    simulated = create_warm_pool(
        8,
        workers=8,
        topology="relayed",
        plan={"retention_bytes": 1} | {"keeps_weights": False, "weight_bytes": 400},
    )
    simulated.start_step()
    simulated.advance_time(kill_s)
    simulated.launcher.refuses_launches = True
    simulated.get_computing_workers()[0].stop("killed")
    simulated.finish_step()
    assert simulated.counters["wave_split"] == 1


def test_workers_that_cannot_reach_each_other_fall_back_to_the_peer():
    simulated = SimulatedPool(6, workers=8, topology="relayed")
    names = [worker.process.name for worker in simulated.launcher.workers.values()]
    simulated.network.cuts["test"] = {(sender, other) for sender in names for other in names}
    durations = [simulated.run_step() for _ in range(12)]
    assert durations[-1] < 1.1 * SHARD_S


@pytest.mark.parametrize("seed", range(6))
def test_reordered_and_repeated_messages_with_kills(seed):
    plan = {"retention_bytes": 1000, "reduction_bytes": 2000, "max_shards": 1 + seed % 3}
    simulated = SimulatedPool(23, seed=seed, workers=12, topology="relayed", fan_in=3, plan=plan)
    simulated.network.disorder["pool"] = Disorder(duplication=0.1, reordering=0.2)

    def kill_worker():
        simulated.world.random.choice(list(simulated.launcher.workers.values())).stop("killed")
        simulated.world.call_later(SHARD_S / 2, kill_worker)

    kill_worker()
    for _ in range(2):
        simulated.run_step()
    assert simulated.counters["fault:message_reordering"] and simulated.counters["retry"]


def test_a_range_error_that_another_worker_does_not_confirm_is_ignored():
    simulated = SimulatedPool(2, workers=3)
    simulated.get_worker(simulated.state.workers[0]).compute.next_error = GradientRangeError(0)
    simulated.run_step()
    assert simulated.counters["range_error"] == 1
    assert not simulated.failures


def test_a_cancelled_assignment_can_be_assigned_again():
    simulated = SimulatedPool(6, workers=8, topology="relayed")
    simulated.start_step()
    simulated.advance_time(0.7 * SHARD_S)
    simulated.pool.cancel(simulated.step_id, simulated.shards)
    simulated.sums.clear()
    simulated.advance_time(SHARD_S)
    assert not simulated.sums
    assert simulated.counters["attempt_cancelled"] == 6
    simulated.assign_shards()
    simulated.finish_step()


@pytest.mark.parametrize(
    ("gradient_index", "shard", "packed"), [(10**6, 0, b""), (1, 99, b""), (1, 0, b"\x07")]
)
def test_an_invalid_sum_closes_only_its_own_link(gradient_index, shard, packed):
    simulated = SimulatedPool(3, workers=3)
    simulated.start_step()
    simulated.advance_time(0.1)
    node_id, shards = simulated.state.assignments[0].node_id, ShardSet.from_indices([shard])
    link = simulated.get_computing_workers()[0].session.peer_link
    link.send(Sum(node_id, 0, simulated.step_id, gradient_index, shards), packed)
    simulated.finish_step()
    assert simulated.counters["protocol_error"] == simulated.counters["death"] == 1


def test_an_overdue_launch_is_repeated_while_shards_wait():
    simulated = create_warm_pool(8, workers=8)
    simulated.start_step()
    simulated.advance_time(0.1)
    simulated.get_computing_workers()[0].stop("killed")
    simulated.wait_until(lambda: len(simulated.launcher.workers) == 8)
    list(simulated.launcher.workers.values())[-1].process.pause()
    simulated.finish_step()
    assert simulated.counters["launch_repeated"]


def test_workers_are_replaced_before_their_credentials_expire():
    simulated = create_warm_pool(2, workers=2)
    original_ids = set(simulated.launcher.workers)
    simulated.advance_time(13 * 3600)
    for _ in range(3):
        simulated.run_step()
    assert not original_ids & set(simulated.launcher.workers)
    assert not simulated.counters["death"]


def test_unused_workers_are_released():
    simulated = SimulatedPool(3, workers=30)
    for _ in range(10):
        simulated.run_step()
    assert len(simulated.launcher.workers) == 2 * 3 + 2
    simulated.pool.set_active(False)
    simulated.wait_until(lambda: not simulated.launcher.workers)
    assert not simulated.counters["death"]


def test_the_capacity_follows_a_slower_pool_before_any_attempt_ends():
    simulated = create_warm_pool(4, workers=4)
    for slowdown in (10.0, 1.0):
        for worker in simulated.launcher.workers.values():
            worker.process.slowdown = slowdown
        simulated.start_step()
        simulated.advance_time(1.5 * SHARD_S)
        assert simulated.pool.get_capacity().shard_seconds == pytest.approx(
            slowdown * SHARD_S, rel=0.35
        )
