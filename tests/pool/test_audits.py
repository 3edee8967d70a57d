"""Faulty workers in simulated time. `finish_step` compares every sum with the expected one."""

import math

import pytest

from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.training.fixed_point import GradientRangeError
from tests.support.pool_simulation import SHARD_S, SimulatedPool, create_warm_pool


def flip_high_bit(values):
    values[0] ^= 1 << 40


def flip_low_bit(values):
    values[0] ^= 1


def get_excluded_hosts(simulated):
    return list(simulated.pool.get_status().excluded_hosts)


@pytest.mark.parametrize("step_count", [0, 1])
@pytest.mark.parametrize("fault_s", [0.1, 0.7 * SHARD_S])
@pytest.mark.parametrize("workers_per_machine", [1, 3, 0])
def test_an_outlier_never_reaches_a_sum(step_count, fault_s, workers_per_machine, caplog):
    profile = {"workers_per_machine": workers_per_machine}
    simulated = create_warm_pool(4, step_count, workers=6, profile=profile)
    simulated.start_step()
    simulated.advance_time(fault_s)
    victim = simulated.get_computing_workers()[0]
    victim.compute.corrupt_values = flip_high_bit
    simulated.finish_step()
    assert simulated.counters["faulty_worker"] == simulated.counters["assignment_restart"] == 1
    assert f"worker {victim.worker_id} on host {victim.machine.name}" in caplog.text
    assert get_excluded_hosts(simulated) == [victim.machine.name] * bool(workers_per_machine)


def test_a_loss_spike_needs_one_audit():
    simulated = create_warm_pool(
        4, 3, workers=6, get_bits=lambda step: 30 if step == 2 else 6
    )
    assert simulated.counters["verification"] + simulated.counters["audit"] == 1


def test_a_confirmed_outlier_is_delivered():
    simulated = create_warm_pool(
        1, 2, workers=3, get_bits=lambda step: 30 if step == 2 else 6
    )
    assert simulated.counters["verification"] == 1
    assert not simulated.counters["faulty_worker"]


@pytest.mark.parametrize("worker_count", [4, 8])
@pytest.mark.parametrize("victim_index", [0, -1], ids=["attempt", "audit"])
def test_with_complete_audits_no_error_reaches_a_sum(worker_count, victim_index):
    simulated = create_warm_pool(4, workers=worker_count, audit_fraction=1)
    simulated.start_step()
    simulated.advance_time(0.5 * SHARD_S)
    victim = simulated.get_computing_workers()[victim_index]
    victim.compute.corrupt_values = flip_low_bit
    simulated.finish_step()
    assert get_excluded_hosts(simulated) == [victim.machine.name]


@pytest.mark.parametrize("victim_index", range(4))
def test_a_host_that_always_miscomputes_slightly_is_excluded_within_the_bound(victim_index):
    fraction, shard_count, host_count = 0.05, 8, 4
    profile = {"workers_per_machine": 3}
    simulated = SimulatedPool(shard_count, workers=12, profile=profile, audit_fraction=fraction)
    machine = simulated.launcher.machines[victim_index]
    for worker in simulated.launcher.workers.values():
        worker.compute.corrupt_values = flip_low_bit if worker.machine is machine else None
    while not get_excluded_hosts(simulated):
        assert simulated.step_id.step < math.ceil(host_count / (fraction * shard_count))
        try:
            simulated.run_step()
        except ViolationError as error:
            assert error.promise == "P2"
    assert get_excluded_hosts(simulated) == [machine.name]
    simulated.run_step()


@pytest.mark.parametrize("victim_kind", ["attempt", "node", "root"])
def test_a_flipped_bit_in_a_retained_sum_is_caught_and_redone(victim_kind):
    simulated = create_warm_pool(8, workers=20, fan_in=4, stripes=1)
    simulated.start_step()
    simulated.advance_time(0.5 * SHARD_S)
    nodes = simulated.pool.step.groups.list_nodes()
    source = {"attempt": simulated.tasks[0], "node": nodes[0], "root": nodes[-1]}[victim_kind]
    victim = simulated.get_worker(source.role.worker)
    outbox = victim.session.worker.outbox
    add_sum = outbox.add_sum

    def add_flipped_sum(role_id, gradient_index, retained):
        retained.packed = bytearray(retained.packed)
        retained.packed[-1] ^= 4
        add_sum(role_id, gradient_index, retained)

    outbox.add_sum = add_flipped_sum
    simulated.finish_step()
    assert get_excluded_hosts(simulated) == [victim.machine.name]


def test_a_range_error_that_another_host_does_not_confirm_excludes_the_first():
    simulated = SimulatedPool(2, workers=6, profile={"workers_per_machine": 3})
    machine = simulated.launcher.machines[0]
    for worker in simulated.launcher.workers.values():
        worker.compute.next_error = GradientRangeError(0) if worker.machine is machine else None
    simulated.run_step()
    assert simulated.counters["range_error"] == 1
    assert get_excluded_hosts(simulated) == [machine.name]


def test_a_range_error_that_another_host_confirms_drops_the_assignment():
    simulated = SimulatedPool(1, workers=6, profile={"workers_per_machine": 3})
    for worker in simulated.launcher.workers.values():
        worker.compute.next_error = GradientRangeError(0)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.failures)
    assert all(machine.name in simulated.failures[0] for machine in simulated.launcher.machines)
    assert not simulated.tasks


@pytest.mark.parametrize("corrupt_values", [flip_low_bit, lambda values: values.fill(0)])
@pytest.mark.parametrize("is_audit_faulty", [False, True])
def test_the_verifier_decides_a_mismatch_between_two_hosts(is_audit_faulty, corrupt_values):
    simulated = create_warm_pool(1, workers=2, profile={"workers_per_machine": 1}, audit_fraction=1)
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    running = simulated.pool.step.scheduler.running
    victim = simulated.get_worker(
        next(w for w in running if running[w].task.is_audit == is_audit_faulty)
    )
    victim.compute.corrupt_values = corrupt_values
    simulated.finish_step()
    assert get_excluded_hosts(simulated) == [victim.machine.name]
    assert simulated.counters["verification"] and not simulated.pool.get_status().suspect_hosts


def test_the_audit_of_a_lost_attempt_is_not_repeated():
    simulated = create_warm_pool(1, workers=6, profile={"workers_per_machine": 1}, audit_fraction=1)
    audit_count = simulated.counters["audit"]
    simulated.start_step()
    simulated.wait_until(lambda: simulated.totals)
    (task,) = simulated.pool.step.scheduler.assignments[0].tasks
    simulated.get_worker(task.role.worker).stop("killed")
    simulated.finish_step()
    assert simulated.counters["retry"] == 1
    assert simulated.counters["audit"] - audit_count == 1


def test_an_audit_that_reaches_a_true_range_error_first_excludes_no_host():
    simulated = create_warm_pool(1, workers=4, profile={"workers_per_machine": 1}, audit_fraction=1)
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    (audit,) = simulated.pool.step.scheduler.assignments[0].audits
    simulated.get_worker(audit.role.worker).compute.next_error = GradientRangeError(0)
    simulated.wait_until(lambda: simulated.counters["range_error"])
    assert not get_excluded_hosts(simulated)
    for worker in simulated.launcher.workers.values():
        worker.compute.next_error = GradientRangeError(0)
    simulated.wait_until(lambda: simulated.failures)
    assert not get_excluded_hosts(simulated)


@pytest.mark.parametrize("audit_fraction", [0, 1])
def test_of_two_hosts_the_one_with_outliers_is_excluded(audit_fraction):
    profile = {"workers_per_machine": 1}
    simulated = create_warm_pool(2, workers=2, profile=profile, audit_fraction=audit_fraction)
    victim = next(iter(simulated.launcher.workers.values()))
    victim.compute.corrupt_values = flip_high_bit
    simulated.run_step()
    assert get_excluded_hosts(simulated) == [victim.machine.name]
