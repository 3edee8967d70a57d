"""The scheduler and the launches in simulated time, where durations are exact."""

import math

import pytest

from tests.support.pool_simulation import SHARD_S, SimulatedPool, create_warm_pool


def start_step(simulated, delay_s=0.1):
    simulated.start_step()
    simulated.advance_time(delay_s)
    return simulated.get_computing_workers()


def test_workers_that_arrive_after_the_start_of_a_step_share_it():
    simulated = SimulatedPool(40, workers=0, profile={"launch_s": 0.3})
    simulated.start_step()
    for index in range(60):
        simulated.launcher.launch(f"pilot-{index}")
    assert simulated.finish_step() < 1.3 * SHARD_S
    assert (simulated.counters["attempt"], simulated.counters["attempt_cancelled"]) == (40, 0)


def test_a_spare_takes_over_from_a_worker_at_half_speed():
    simulated = create_warm_pool(20, workers=30)
    start_step(simulated)[0].process.slowdown = 2.2
    assert simulated.finish_step() < 1.5 * SHARD_S
    assert simulated.counters["move"] == 1


@pytest.mark.parametrize("topology", ["direct", "relayed"])
def test_the_attempts_of_slow_workers_move_early(topology):
    simulated = create_warm_pool(20, workers=30, topology=topology)
    for worker in start_step(simulated)[:3]:
        worker.process.slowdown = 10.0
    assert simulated.finish_step() < 1.15 * SHARD_S
    assert simulated.counters["move"] == 3


def test_an_attempt_that_moves_to_a_slow_worker_moves_again():
    simulated = create_warm_pool(2, workers=5)
    simulated.start_step()
    for move_count in (0, 1):
        simulated.wait_until(lambda n=move_count: simulated.counters["move"] == n)
        simulated.advance_time(0.1)
        simulated.get_computing_workers()[-1].process.slowdown = 10.0
    assert simulated.finish_step() < 1.3 * SHARD_S
    assert simulated.counters["move"] == 2


@pytest.mark.parametrize("fault", ["slowed", "killed"])
def test_without_spares_a_failed_task_is_split_over_the_others(fault):
    simulated = create_warm_pool(28, workers=7, shard_s=0.4, profile={"workers_per_machine": 0})
    simulated.launcher.refuses_launches = True
    simulated.apply_fault(start_step(simulated)[0], fault)
    assert simulated.finish_step() < 5.3 * 0.4
    assert simulated.counters["retry"] == 4


@pytest.mark.parametrize("topology", ["direct", "relayed"])
def test_a_slightly_slow_worker_delays_the_step_by_no_more_than_its_slowdown(topology):
    simulated = create_warm_pool(28, workers=7, topology=topology, checkpoint_interval_s=100.0)
    start_step(simulated)[0].process.slowdown = 1.4
    assert 1.1 * 4 * SHARD_S < simulated.finish_step() < 1.45 * 4 * SHARD_S


def test_equal_workers_share_the_shards_evenly():
    simulated = create_warm_pool(29, workers=7)
    start_step(simulated)
    assert sorted(len(task.indices) for task in simulated.tasks) == [4] * 6 + [5]


def test_hosts_get_attempts_according_to_their_cores_and_their_speed():
    profile = {"workers_per_machine": 12, "core_count": 4}
    simulated = SimulatedPool(18, workers=36, profile=profile)
    slow_machine = simulated.launcher.machines[0]
    slow_machine.cost_factor = 1.75
    simulated.run_step()
    assert simulated.run_step() < 1.1 * 1.75 * SHARD_S
    attempts = simulated.pool.step.scheduler.attempts.values()
    machines = [simulated.get_worker(attempt.worker).machine for attempt in attempts]
    assert [machines.count(machine) for machine in simulated.launcher.machines] == [4, 7, 7]


def test_one_straggler_does_not_lower_the_reported_speed_of_a_pool_of_two():
    simulated = create_warm_pool(4, workers=2)
    start_step(simulated)[0].process.slowdown = 10.0
    while simulated.tasks:
        simulated.advance_time(0.1)
        assert simulated.pool.get_status().shard_seconds < 1.1 * SHARD_S
    assert simulated.counters["move"]


def test_the_capacity_follows_a_slower_pool_before_any_attempt_ends():
    simulated = create_warm_pool(4, workers=4)
    for slowdown, delay_s in ((10.0, 1.5 * SHARD_S), (1.0, 0.5 * SHARD_S)):
        simulated.start_step()
        for worker in simulated.launcher.workers.values():
            worker.process.slowdown = slowdown
        simulated.advance_time(delay_s)
        capacity = simulated.pool.get_capacity()
        shard_s = simulated.pool.get_status().shard_seconds
        assert shard_s == pytest.approx(slowdown * SHARD_S, rel=0.35)
        assert capacity.remaining_s == pytest.approx(slowdown * SHARD_S - delay_s, rel=0.35)


def test_the_capacity_omits_a_host_with_a_slow_link():
    profile = {"workers_per_machine": 4, "has_host_aggregators": True}
    simulated = create_warm_pool(12, 3, workers=16, profile=profile, megabits_per_s=4000)
    full_rate = simulated.pool.get_capacity().throughput.shards_per_s
    for worker in simulated.launcher.workers.values():
        if worker.machine is simulated.launcher.machines[1]:
            worker.host.bytes_per_s /= 100
    for _ in range(2):
        simulated.run_step()
    assert simulated.counters["slow_link"] == 1
    rate = simulated.pool.get_capacity().throughput.shards_per_s
    assert rate == pytest.approx(0.75 * full_rate, rel=0.1)


def test_the_remaining_time_follows_the_loss_of_most_workers():
    simulated = create_warm_pool(20, workers=20)
    simulated.launcher.refuses_launches = True
    for worker in start_step(simulated)[1:]:
        worker.stop("killed")
    simulated.advance_time(1)
    assert simulated.pool.get_capacity().remaining_s == pytest.approx(20 * SHARD_S, rel=0.1)


def test_the_remaining_time_includes_the_link_of_the_peer():
    simulated = create_warm_pool(8, 2, workers=12, peer_megabits_per_s=25)
    duration_s = simulated.run_step()
    assert duration_s > 10 * SHARD_S
    start_step(simulated, 0.7 * duration_s)
    remaining_s = simulated.pool.get_capacity().remaining_s
    assert remaining_s == pytest.approx(simulated.finish_step() - 0.7 * duration_s, rel=0.5)


def test_without_spares_a_straggler_is_replaced_by_a_launch():
    simulated = create_warm_pool(20, workers=20)
    straggler = start_step(simulated)[0]
    straggler.process.slowdown = 10.0
    assert simulated.finish_step() < 1.5 * SHARD_S
    assert simulated.counters["move"] == 1
    assert not straggler.process.is_alive


@pytest.mark.parametrize("fault", ["hung", "paused"])
def test_a_frozen_worker_gets_no_further_task_and_is_replaced(fault):
    simulated = create_warm_pool(4, workers=4, profile={"launch_s": 100.0})
    victim = start_step(simulated)[0]
    victim.compute.is_hung = fault == "hung"
    if fault == "paused":
        victim.process.pause()
    while victim.process.is_alive:
        simulated.finish_step()
        assert victim not in start_step(simulated)
    assert simulated.counters["move"] == simulated.counters["stuck_worker"] == 1


@pytest.mark.parametrize("delay_s", [0.0, 0.5 * SHARD_S])
def test_the_only_worker_hangs_in_the_first_step(delay_s):
    simulated = SimulatedPool(1, workers=0)
    simulated.launcher.launch("pilot-0")
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    simulated.advance_time(delay_s)
    simulated.get_computing_workers()[0].compute.is_hung = True
    simulated.wait_until(lambda: simulated.counters["stuck_worker"])
    simulated.launcher.launch("pilot-1")
    simulated.finish_step()
    assert simulated.counters["attempt"] == 1


@pytest.mark.parametrize("topology", ["direct", "relayed"])
def test_resuming_a_killed_attempt_is_faster_than_restarting_it(topology):
    durations = []
    for interval_s in (0.4, math.inf):
        simulated = create_warm_pool(
            8, workers=16, topology=topology, checkpoint_interval_s=interval_s
        )
        start_step(simulated, 0.9 * SHARD_S)[0].stop("killed")
        durations.append(simulated.finish_step())
        assert simulated.counters["death"] == simulated.counters["retry"] == 1
        assert bool(simulated.counters["resumed_from_gradient"]) == (interval_s < math.inf)
    assert durations[0] < 1.25 * SHARD_S
    # A restart repeats the forward pass and the input gradients, two thirds of a shard.
    assert (0.9 + 2 / 3) * SHARD_S < durations[1] < 1.75 * SHARD_S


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


@pytest.mark.parametrize("max_threads", [1, 8])
def test_a_host_that_is_killed_whole_costs_under_half_a_step(max_threads):
    """With threads, the boundaries are lost with their host, and the retries start afresh."""
    profile = {"workers_per_machine": 8, "has_host_aggregators": True}
    plan = {"max_threads": max_threads}
    simulated = create_warm_pool(20, workers=32, profile=profile, plan=plan)
    step_s = SHARD_S if max_threads == 1 else simulated.run_step()
    simulated.launcher.remove_machine(start_step(simulated, 0.7 * step_s)[0].machine)
    assert simulated.finish_step() < 1.5 * step_s
    assert simulated.counters["death"] == 9
    retry_count = simulated.counters["retry"]
    assert retry_count >= 5
    assert simulated.counters["resumed_from_gradient"] == (retry_count if max_threads == 1 else 0)


def test_a_cancelled_assignment_can_be_assigned_again():
    simulated = SimulatedPool(6, workers=8)
    start_step(simulated, 0.7 * SHARD_S)
    simulated.pool.cancel(simulated.step_id, simulated.shards)
    simulated.sums.clear()
    simulated.advance_time(SHARD_S)
    assert not simulated.sums
    assert simulated.counters["attempt_cancelled"] == 6
    simulated.assign_shards()
    simulated.finish_step()


def test_an_overdue_launch_is_repeated_while_shards_wait():
    simulated = create_warm_pool(8, workers=8)
    start_step(simulated)[0].stop("killed")
    simulated.wait_until(lambda: len(simulated.launcher.workers) == 8)
    list(simulated.launcher.workers.values())[-1].process.pause()
    simulated.finish_step()
    assert simulated.counters["launch_repeated"]


def test_finished_tasks_do_not_clear_the_backoff_of_a_launcher_at_its_quota():
    simulated = create_warm_pool(10, workers=20, shard_s=0.1)
    simulated.launcher.refuses_launches = True
    for worker in list(simulated.launcher.workers.values())[:10]:
        worker.stop("killed")
    end_time = simulated.world.time + 30
    while simulated.world.time < end_time:
        simulated.run_step()
    assert simulated.step_id.step > 50
    assert 10 < simulated.pool.get_status().counters["refused"] < 25
    simulated.launcher.refuses_launches = False
    simulated.wait_until(lambda: len(simulated.pool.manager.ready) == 20, timeout_s=120)


def test_workers_are_replaced_before_their_credentials_expire():
    simulated = create_warm_pool(2, workers=2)
    original_ids = set(simulated.launcher.workers)
    simulated.advance_time(13 * 3600)
    for _ in range(3):
        simulated.run_step()
    assert not original_ids & set(simulated.launcher.workers)
    assert not simulated.counters["death"]


def test_unused_workers_are_released():
    simulated = create_warm_pool(3, 10, workers=30)
    assert len(simulated.launcher.workers) == 2 * 3 + 2
    simulated.pool.set_active(False)
    simulated.wait_until(lambda: not simulated.launcher.workers)
    assert not simulated.counters["death"]


def test_an_audit_that_finishes_before_the_total_is_not_repeated():
    simulated = create_warm_pool(4, workers=9, audit_fraction=1)
    audit_count = simulated.counters["audit"]
    simulated.start_step()
    simulated.advance_time(0.5 * SHARD_S)
    for worker in simulated.get_computing_workers()[:4]:
        worker.process.slowdown = 1.9
    simulated.finish_step()
    assert simulated.counters["audit"] - audit_count == 4


@pytest.mark.parametrize("topology", ["direct", "relayed"])
def test_spares_with_one_core_divide_a_shard_that_was_lost_in_its_forward_pass(topology):
    simulated = create_warm_pool(8, workers=20, topology=topology)
    fault_free_s = simulated.run_step()
    start_step(simulated, 0.25 * SHARD_S)[0].stop("killed")
    assert simulated.finish_step() < 1.02 * fault_free_s
    assert [simulated.counters[name] for name in ("death", "retry", "retry_part")] == [1, 1, 2]
