"""Overdue samples that only a host with a slow link may run, in simulated time."""

import pytest

from burstmesh.pool.audits.background import MAX_UNAUDITED_TURNS
from burstmesh.training.fixed_point import GradientRangeError
from tests.pool.test_links import list_workers, slow_down_link
from tests.support.faulty_hosts import flip_low_bit
from tests.support.pool_simulation import SHARD_S, create_warm_pool

SETTINGS = {"profile": {"workers_per_machine": 3}, "megabits_per_s": 4000, "audit_fraction": 0.5}
TURN_STEPS = 2


def create_pool_with_slow_host(factor, **settings):
    """Return a pool of two hosts with turns of `TURN_STEPS`, and the host with the slow link."""
    simulated = create_warm_pool(2, **SETTINGS | {"workers": 6} | settings)
    slow_down_link(simulated, simulated.launcher.machines[0], factor)
    return simulated, simulated.launcher.machines[0]


def run_until_event(simulated, name, count=1, timeout_s=1000.0):
    """Start steps until `count` events `name` have occurred. Return the finished steps' times."""
    deadline, durations_s = simulated.world.time + timeout_s, []
    while simulated.counters[name] < count:
        started_at = simulated.world.time
        assert started_at < deadline, simulated.pool.get_status()
        simulated.start_step()
        simulated.wait_until(lambda: simulated.sums or simulated.counters[name] >= count, timeout_s)
        durations_s.append(simulated.world.time - started_at)
    return durations_s


def get_reserved_worker(simulated):
    simulated.wait_until(lambda: simulated.pool.estimator.reserved_worker.report.generation < 0)
    return simulated.get_worker(simulated.pool.estimator.reserved_worker)


def corrupt_results(simulated, machine):
    for worker in list_workers(simulated, machine):
        worker.compute.corrupt_values = flip_low_bit


def test_no_step_within_the_bound_waits_for_a_sample_behind_a_1000_times_slower_link():
    simulated, _ = create_pool_with_slow_host(1000)
    while simulated.step_id.step < MAX_UNAUDITED_TURNS * TURN_STEPS:
        simulated.start_step()
        is_delivered = simulated.world.run_until(lambda: simulated.sums, 40 * SHARD_S)
        assert is_delivered, simulated.pool.get_status().waiting_for


@pytest.mark.parametrize("plan", [{}, {"keeps_weights": False}], ids=str)
def test_steps_continue_during_each_background_audit(plan):
    """Turns have 8 steps, so two transfers fit into `MAX_UNAUDITED_TURNS`."""
    turn_steps, durations_s = 8, []
    simulated, slow_machine = create_pool_with_slow_host(
        50, plan=plan, audit_fraction=1 / turn_steps
    )
    for count in range(1, 4):
        gap_durations_s = run_until_event(simulated, "background_audit", count)
        assert len(gap_durations_s) <= turn_steps + 2
        assert get_reserved_worker(simulated).machine is slow_machine
        durations_s += [*gap_durations_s, simulated.finish_step()]
        audit_durations_s = run_until_event(simulated, "background_audit_done", count)
        assert len(audit_durations_s) >= turn_steps
        durations_s += [*audit_durations_s, simulated.finish_step()]
    assert max(durations_s) < 2 * SHARD_S
    assert not simulated.counters["audit_mismatch"] + simulated.counters["weight_mismatch"]
    assert not simulated.counters["death"] + simulated.counters["stuck_worker"]


@pytest.mark.parametrize("fault_step", [3, 9, 17, 21, 30])
def test_a_fault_that_spares_earlier_inputs_changes_at_most_the_steps_of_the_bound(fault_step):
    simulated, _ = create_pool_with_slow_host(50)
    while simulated.step_id.step < fault_step - 1:
        simulated.run_step()
    for worker in list_workers(simulated, simulated.launcher.machines[1]):

        def corrupt_later_steps(values, worker=worker):
            if worker.session.worker._state.step_id.step >= fault_step:
                flip_low_bit(values)

        worker.compute.corrupt_values = corrupt_later_steps
    while not simulated.counters["audit_mismatch"]:
        assert simulated.step_id.step < fault_step + MAX_UNAUDITED_TURNS * TURN_STEPS
        simulated.start_step()
        simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"], 1000)
    assert simulated.counters["slow_link"] and simulated.counters["background_audit"]
    assert len(simulated.pool.get_status().suspect_hosts) == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the slow host can audit")
def test_no_step_waits_for_a_sample_if_all_other_hosts_have_slow_links():
    simulated, _ = create_pool_with_slow_host(1000)
    for _ in range(2 * MAX_UNAUDITED_TURNS * TURN_STEPS):
        simulated.start_step()
        is_delivered = simulated.world.run_until(lambda: simulated.sums, 40 * SHARD_S)
        assert is_delivered, simulated.pool.get_status().waiting_for


def test_a_step_waits_for_a_sample_behind_a_slow_link_exactly_while_the_bound_requires_it():
    simulated, slow_machine = create_pool_with_slow_host(1000)
    sampler, ready = simulated.pool._auditor.sampler, simulated.pool.manager.ready
    worker = next(w for w in ready if simulated.get_worker(w).machine is not slow_machine)

    def is_within_bound():
        return sampler.count_unaudited_turns(worker) <= MAX_UNAUDITED_TURNS

    wait_count = 0
    for _ in range(2 * MAX_UNAUDITED_TURNS * TURN_STEPS):
        simulated.start_step()
        wait_count += not is_within_bound()
        simulated.wait_until(lambda: simulated.sums or is_within_bound(), 5000)
        assert is_within_bound()
        is_delivered = simulated.world.run_until(lambda: simulated.sums, 40 * SHARD_S)
        assert is_delivered, simulated.pool.get_status().waiting_for
    assert wait_count == 2


def test_an_audit_behind_a_1000_times_slower_link_is_awaited_and_named_after_the_last_turn():
    simulated, slow_machine = create_pool_with_slow_host(1000)
    corrupt_results(simulated, simulated.launcher.machines[1])
    while not simulated.counters["audit_mismatch"] and simulated.sums:
        assert simulated.step_id.step <= 1 + MAX_UNAUDITED_TURNS * TURN_STEPS
        simulated.start_step()
        simulated.world.run_until(lambda: simulated.sums, 10 * SHARD_S)
    description = simulated.pool.get_status().waiting_for
    assert "overdue" in description and f"{slow_machine.name}), waiting for weights" in description
    simulated.wait_until(lambda: simulated.counters["audit_mismatch"], 3000)
    simulated.advance_time(5 * SHARD_S)
    assert not simulated.sums
    assert "suspect" in simulated.pool.get_status().waiting_for


def test_a_gradient_out_of_range_in_the_background_makes_both_hosts_suspect():
    simulated, slow_machine = create_pool_with_slow_host(50)
    run_until_event(simulated, "background_audit")
    for worker in list_workers(simulated, slow_machine):
        worker.compute.next_error = GradientRangeError(0)
    run_until_event(simulated, "audit_mismatch")
    assert simulated.counters["background_audit"] == 1
    assert len(simulated.pool.get_status().suspect_hosts) == 2


def test_a_step_waits_for_the_audit_if_the_background_audits_keep_losing_their_worker():
    simulated, slow_machine = create_pool_with_slow_host(50)

    def slow_down_new_worker(worker):
        worker.host.bytes_per_s /= 50 if worker.machine is slow_machine else 1

    simulated.launcher.on_start = slow_down_new_worker
    while simulated.sums:
        assert simulated.step_id.step <= 1 + MAX_UNAUDITED_TURNS * TURN_STEPS
        simulated.start_step()
        if simulated.pool.estimator.reserved_worker:
            get_reserved_worker(simulated).stop("killed")
        simulated.world.run_until(lambda: simulated.sums, 5 * SHARD_S)
    assert simulated.counters["background_audit"] > 3
    description = simulated.pool.get_status().waiting_for
    assert "overdue" in description and slow_machine.name in description
    simulated.finish_step()
    assert not simulated.counters["background_audit_done"]


def test_the_reserved_worker_computes_current_steps_again_after_its_link_has_recovered():
    simulated, slow_machine = create_pool_with_slow_host(50)
    run_until_event(simulated, "background_audit")
    worker = get_reserved_worker(simulated)
    slow_down_link(simulated, slow_machine, 1 / 50)
    run_until_event(simulated, "background_audit_done")
    for _ in range(4):
        simulated.run_step()
    assert worker.session.worker.store.generation == simulated.pool.context.generation
    assert not simulated.pool.get_status().workers["slow"]
    assert not simulated.counters["weight_mismatch"] + simulated.counters["audit_mismatch"]
