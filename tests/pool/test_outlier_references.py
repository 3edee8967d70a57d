"""Faulty hosts do not set the reference for outliers. `finish_step` checks every sum."""

import itertools
from functools import cache

import pytest
from msgspec.structs import replace

from burstmesh.config.run import Amendment, BatchConfig
from burstmesh.pool.audits.outliers import NormHistory
from burstmesh.testbed.simulator.engine import read_shards
from burstmesh.transfer.messages import Host
from burstmesh.worker.compute import SumEmitter
from tests.simulator.test_planted_bugs import wrap_method
from tests.support.faulty_hosts import PilotPool, flip_low_bit, scale_values
from tests.support.pool_simulation import SHARD_S, SimulatedPool


def create_pool(shard_count, worker_counts):
    return PilotPool(shard_count, worker_counts, get_bits=lambda _: 12)


def test_two_faulty_hosts_of_three_do_not_set_the_median():
    simulated = create_pool(3, [1, 1, 1])
    simulated.run_step()
    first, second, _ = simulated.machines
    simulated.corruptions |= {first: scale_values(30), second: scale_values(40)}
    simulated.start_step()
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert not simulated.sums
    simulated.add_machine(1)
    simulated.finish_step()
    assert set(simulated.get_excluded_hosts()) == {first.name, second.name}


def test_a_faulty_host_that_runs_all_tasks_does_not_set_the_median():
    simulated = create_pool(2, [2])
    simulated.run_step()
    (faulty,) = simulated.machines
    simulated.corruptions[faulty] = scale_values(30)
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    simulated.add_machine(1)
    simulated.finish_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


@pytest.mark.parametrize("is_second_earlier", [False, True])
def test_the_first_of_two_open_steps_is_the_reference_of_the_second(is_second_earlier):
    profile = {"workers_per_machine": 2, "has_host_aggregators": True, "version_counts": (2,)}
    simulated = SimulatedPool(1, workers=6, profile=profile, get_bits=lambda _: 12)
    steps = simulated.start_step(), simulated.start_step(keeps_previous=True)
    simulated.wait_until(lambda: all(step.scheduler.running for step in simulated.pool.steps))
    first, second = (simulated.get_worker(*s.scheduler.running) for s in simulated.pool.steps)
    (first if is_second_earlier else second).process.slowdown = 1.4
    second.compute.corrupt_values = scale_values(30)
    for step in steps:
        simulated.finish_step(step=step)
    assert simulated.counters["faulty_worker"]


def test_a_faulty_host_does_not_set_the_median_of_a_pool_that_begins_late():
    simulated = create_pool(2, [2])
    simulated.pool.cancel(simulated.start_step().step_id, simulated.shards)
    (faulty,) = simulated.machines
    simulated.corruptions[faulty] = scale_values(30)
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    simulated.add_machine(1)
    simulated.finish_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


def deliver_chunks(simulated, gradient_indices):
    """Replace the assignment of the latest step with one of only `gradient_indices`."""
    step_id, shards = simulated.step_id, simulated.shards
    simulated.pool.cancel(step_id, shards)
    simulated.pool.assign(step_id, shards, read_shards(step_id.step, shards), gradient_indices)
    simulated.wait_until(lambda: len(simulated.sums) == len(gradient_indices))
    simulated.sums.clear()


@pytest.mark.parametrize("first_chunk_count", [1, 2])
@pytest.mark.parametrize("has_same_step_norms", [False, True])
def test_a_first_assignment_of_few_chunks_is_no_reference_for_the_others(
    first_chunk_count, has_same_step_norms
):
    """With one chunk it has only a loss, as an assignment of held-out shards has."""
    simulated = create_pool(2, [2])
    simulated.start_step()
    deliver_chunks(simulated, range(first_chunk_count))
    simulated.start_step()
    if has_same_step_norms:
        deliver_chunks(simulated, range(len(simulated.pool.context.chunks)))
        simulated.assign_shards()
    (faulty,) = simulated.machines
    loss_size, corrupt_values = simulated.pool.context.chunks[0].size, scale_values(30)
    simulated.corruptions[faulty] = lambda v: len(v) > loss_size and corrupt_values(v)
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    simulated.add_machine(1)
    simulated.finish_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


@pytest.mark.parametrize(("host_count", "healthy_step_count"), [(1, 1), (3, 1), (3, 0)])
def test_the_only_term_of_an_unused_chunk_does_not_set_its_own_limit(
    host_count, healthy_step_count
):
    simulated = create_pool(host_count, [1] * host_count)
    model, unused_chunk = simulated.scaled_model, simulated.pool.context.chunks[-1]
    compute_sum = model.compute_sum
    model.compute_sum = lambda run, step, chunk, *arguments: (
        compute_sum(run, step, chunk, *arguments) * (chunk.index != unused_chunk.index)
    )
    for _ in range(healthy_step_count):
        simulated.run_step()

    def corrupt_values(values):
        values[0] ^= 0 if values.any() else 1 << 30

    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = corrupt_values
    simulated.start_step()
    simulated.wait_until(lambda: simulated.is_step_finished or simulated.counters["audit_mismatch"])
    assert simulated.counters["audit_mismatch"]


def test_the_largest_shards_of_tasks_do_not_raise_the_limit(monkeypatch):
    """Each task has one shard with 4 times the norm of its others."""

    def add_unequal_norms(original, emitter, gradient_index, large_shard, norm):
        for shard in emitter._job.shards:
            original(emitter, gradient_index, shard, norm * (4 if shard == large_shard else 1))

    wrap_method(monkeypatch, SumEmitter, "add_shard_norm", add_unequal_norms)
    simulated = create_pool(12, [1, 1, 1])
    simulated.run_step()
    simulated.run_step()
    assert not simulated.counters["hold"]
    simulated.corruptions[simulated.machines[0]] = scale_values(6)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [simulated.machines[0].name]


def test_two_containers_of_a_faulty_host_are_no_evidence_of_a_real_spike():
    simulated = create_pool(2, [])
    containers = [simulated.add_machine(1, Host(name, "boot-1")) for name in ("first", "second")]
    simulated.run_step()
    simulated.corruptions |= dict.fromkeys(containers, scale_values(30))
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    simulated.add_machine(1)
    simulated.add_machine(1)
    simulated.finish_step()
    assert simulated.counters["audit_mismatch"]


@pytest.mark.parametrize("healthy_step_count", [0, 1])
@pytest.mark.parametrize("worker_count", [1, 3])
def test_a_host_with_too_small_gradients_never_gets_the_other_excluded(
    worker_count, healthy_step_count
):
    simulated = create_pool(worker_count + 1, [worker_count, 1])
    for _ in range(healthy_step_count):
        simulated.run_step()
    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = scale_values(1 / 30)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


@pytest.mark.parametrize("shard_count", [1, 2])
def test_an_outlier_whose_step_ends_before_its_audit_is_no_reference(shard_count):
    simulated = create_pool(shard_count, [shard_count, 1])
    faulty, healthy = simulated.machines
    simulated.run_step()
    simulated.kill_workers(healthy)
    simulated.corruptions[faulty] = scale_values(1000)
    for _ in range(3):  # As if other labs computed the shards.
        simulated.start_step()
        simulated.advance_time(1.5 * SHARD_S)
        assert not simulated.sums
    simulated.start_worker(healthy)
    simulated.finish_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_a_confirmed_outlier_is_the_next_reference():
    simulated = PilotPool(
        1, [1, 1], get_bits=lambda step: 6 if step == 1 else 30, has_earlier_norms=True
    )
    simulated.set_verifier_launch_delay(0)
    for _ in range(4):
        simulated.run_step()
    assert simulated.counters["verification"] == 1


def test_a_worker_confirms_an_outlier_before_a_slow_and_faulty_verifier_has_started():
    simulated = PilotPool(1, [1, 1], get_bits=lambda step: 6 if step == 1 else 30)
    simulated.set_verifier_launch_delay(20 * SHARD_S)
    simulated.corruptions[simulated.add_local_workers(0)] = flip_low_bit
    _, audited_s, *later_s = [simulated.run_step() for _ in range(4)]
    assert 2 * SHARD_S < audited_s < 6 * SHARD_S and max(later_s) < 1.5 * SHARD_S
    assert not simulated.counters["verification"] and not simulated.get_excluded_hosts()


def start_faulty_step(simulated):
    simulated.start_step()
    simulated.advance_time(12 * SHARD_S)
    assert simulated.counters["audit_mismatch"]


def test_a_host_that_only_audited_the_previous_step_loses_with_an_outlier():
    simulated = PilotPool(1, [1, 1], get_bits=lambda _: 12, audit_fraction=1)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["audit"])
    (audit_task,) = simulated.pool.step.scheduler.assignments[0].audits
    faulty = simulated.get_worker(audit_task.role.worker).machine
    simulated.finish_step()
    simulated.corruptions[faulty] = scale_values(1000)
    start_faulty_step(simulated)
    assert simulated.get_excluded_hosts() == [faulty.name]
    simulated.finish_step()


@pytest.mark.parametrize("faulty_index", [0, 1])
@pytest.mark.parametrize("factor", [1000, 1 / 1000])
def test_a_host_that_contradicts_itself_loses(factor, faulty_index):
    simulated = create_pool(2, [1, 1])
    faulty, offsets = simulated.machines[faulty_index], itertools.count()

    def corrupt_values(values):
        scale_values(factor)(values)
        values[0] += next(offsets) % 7

    simulated.corruptions[faulty] = corrupt_values
    start_faulty_step(simulated)
    assert simulated.get_excluded_hosts() == [faulty.name]
    simulated.finish_step()


def test_of_two_hosts_the_one_with_reproducible_outliers_from_its_first_task_is_excluded():
    simulated = create_pool(2, [1, 1])
    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = scale_values(64)
    start_faulty_step(simulated)
    assert simulated.get_excluded_hosts() == [faulty.name]


@pytest.mark.parametrize("fraction", [0.4, 0.9])
@pytest.mark.parametrize("shard_count", [1, 2])
def test_a_host_that_completes_an_outlier_is_no_evidence_of_a_real_spike(shard_count, fraction):
    simulated = create_pool(shard_count, [shard_count])
    simulated.run_step()
    (faulty,) = simulated.machines
    simulated.corruptions[faulty] = scale_values(1000)
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == shard_count)
    for _ in range(3):
        simulated.add_machine(1)
    simulated.advance_time(fraction * SHARD_S)
    assert len(simulated.totals) > 1
    simulated.kill_workers(faulty)
    simulated.finish_step()
    assert simulated.counters["audit_mismatch"]


def test_norms_from_before_steps_with_zero_gradients_convict_no_host():
    """Those steps change the weights, so a healthy host's norms may grow."""
    simulated = PilotPool(1, [1], get_bits=lambda step: 12 if step < 3 else 22)
    simulated.run_step()
    (healthy,) = simulated.machines
    simulated.kill_workers(healthy)
    faulty = simulated.add_machine(1)
    simulated.corruptions[faulty] = scale_values(0)
    simulated.run_unchecked_step()
    simulated.kill_workers(faulty)
    simulated.start_worker(healthy)
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    simulated.start_worker(faulty)
    simulated.finish_step()
    assert simulated.counters["verification"] and not simulated.get_excluded_hosts()


def test_two_faulty_hosts_of_three_do_not_set_the_median_of_the_first_step():
    simulated = create_pool(3, [1, 1, 1])
    first, second, _ = simulated.machines
    simulated.corruptions |= {first: scale_values(30), second: scale_values(40)}
    simulated.run_step()
    assert set(simulated.get_excluded_hosts()) == {first.name, second.name}


@pytest.mark.parametrize(
    ("step", "amendments"),
    [
        pytest.param(150, (), id="idle"),
        pytest.param(2, (Amendment(from_step=2, batch=BatchConfig(sequences=64)),), id="amended"),
    ],
)
def test_medians_of_an_old_step_or_of_other_settings_are_no_reference(step, amendments):
    simulated = PilotPool(1, [1], get_bits=lambda step: 20 if step == 1 else 12)
    simulated.run_step()
    simulated.pool.set_run(replace(simulated.scaled_model.run, amendments=amendments))
    simulated.corruptions[simulated.machines[0]] = scale_values(200)
    simulated.start_step(step)
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert not simulated.sums


def test_a_retry_does_not_end_the_doubt_in_the_chunks_of_a_killed_worker():
    simulated, chunk_indices = create_pool(1, [1, 1, 1]), itertools.count()
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.sums) > 6)
    (faulty,) = simulated.get_computing_workers()
    faulty.compute.corrupt_values = lambda v: scale_values(1 if next(chunk_indices) else 30)(v)
    simulated.wait_until(lambda: simulated.is_held)
    faulty.stop("killed")
    simulated.finish_step()
    assert simulated.counters["retry"] and simulated.get_excluded_hosts() == [faulty.machine.name]


def test_medians_of_a_withdrawn_amendment_are_no_reference():
    run, history = create_pool(1, []).scaled_model.run, NormHistory()
    amendment = Amendment(from_step=1, batch=BatchConfig(sequences=64))
    history.add_medians(replace(run, amendments=(amendment,)), 1, {0: 1.0, 1: 1.0})
    assert history.has_reference(replace(run, amendments=(amendment,)), 2)
    assert not history.has_reference(run, 1) and not history.has_reference(run, 2)


@pytest.mark.parametrize("idle_step_count", [0, 60])
@pytest.mark.parametrize("worker_count", [1, 2])
def test_overdue_hosts_with_one_fault_do_not_confirm_each_others_outlier(
    worker_count, idle_step_count
):
    """With a spare worker, the repetition is complete as early as the original."""
    simulated = PilotPool(2, [worker_count] * 2, get_bits=lambda _: 12, audit_fraction=0.5)
    simulated.set_verifier_launch_delay(0)
    simulated.run_step()
    simulated.run_step()
    simulated.pool._audits.rotation.count_unsampled_steps = lambda *_: 100
    simulated.corruptions |= dict.fromkeys(simulated.machines, scale_values(200))
    simulated.start_step(3 + idle_step_count)
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert not simulated.sums


@cache
def compute_healthy_report():
    simulated = create_pool(1, [1])
    simulated.run_step()
    return simulated.pool.norms.reports[0]


def report_remote_medians(simulated, step, **changes):
    """Another lab has delivered `step` with norms of 12 bits. Step 0 has no medians."""
    reports = [replace(compute_healthy_report(), step=step, **changes)] * bool(step)
    simulated.pool.norms.list_remote_reports = lambda: reports


def run_probe(simulated, step):
    """Return whether an assignment is delivered before other labs end its step, or the 7 next."""
    report_remote_medians(simulated, step - 1)
    simulated.start_step(step)
    simulated.advance_time(1.5 * SHARD_S)
    is_delivered = simulated.is_step_finished
    if is_delivered:
        simulated.finish_step()
    simulated.pool.close_step(simulated.step_id)
    simulated.advance_time(7 * SHARD_S)
    return is_delivered


def create_slow_verifier_pool(verifier_slowdown, get_bits=lambda _: 12, audit_fraction=0.01):
    simulated = PilotPool(1, [1], get_bits=get_bits, audit_fraction=audit_fraction)
    simulated.set_verifier_launch_delay(0)
    simulated.add_local_workers(0).cost_factor = verifier_slowdown
    return simulated


@pytest.mark.parametrize("verifier_slowdown", [5, 12, 20])
def test_a_pool_whose_first_audit_is_cancelled_delivers_later_steps_in_time(verifier_slowdown):
    simulated = create_slow_verifier_pool(verifier_slowdown)
    assert not run_probe(simulated, 1) and run_probe(simulated, 9)
    assert max(simulated.run_step() for _ in range(4)) < 1.5 * SHARD_S
    simulated.advance_time(verifier_slowdown * SHARD_S)
    assert simulated.counters["verification"] == 1 and not simulated.counters["hold"]


@pytest.mark.parametrize(("verifier_slowdown", "late_count"), [(5, 1), (12, 2)])
def test_a_cancelled_audit_of_an_overdue_host_still_confirms_it(verifier_slowdown, late_count):
    simulated = create_slow_verifier_pool(verifier_slowdown)
    simulated.run_step()
    simulated.pool._audits.norms.has_reference = lambda *_: True
    outcomes = [run_probe(simulated, 200 + 8 * index) for index in range(late_count + 1)]
    assert outcomes == [False] * late_count + [True]


def test_a_lone_host_with_a_short_turn_and_a_slow_verifier_delivers_a_probe_in_time():
    simulated = create_slow_verifier_pool(5, audit_fraction=0.25)
    assert any(run_probe(simulated, 1 + 8 * index) for index in range(4))


def run_steps_of_other_labs(simulated, step_count):
    """Return for each step whether the pool has delivered before other labs ended it."""
    outcomes = []
    for _ in range(step_count):
        report_remote_medians(simulated, simulated.step_id.step)
        simulated.start_step()
        simulated.advance_time(1.5 * SHARD_S)
        outcomes.append(simulated.is_step_finished)
        simulated.steps[-1].is_committed = simulated.is_step_finished
    return outcomes


@pytest.mark.parametrize("audit_fraction", [0.25, 0.9])
def test_a_lone_host_with_a_slow_verifier_keeps_its_shards_and_is_sampled(audit_fraction):
    simulated = create_slow_verifier_pool(5, audit_fraction=audit_fraction)
    assert not run_probe(simulated, 1) and run_probe(simulated, 9)
    assert all(run_steps_of_other_labs(simulated, 40))
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    simulated.allows_wrong_sum = lambda _: True
    run_steps_of_other_labs(simulated, 10)
    assert simulated.counters["audit_mismatch"]


def test_a_lone_host_is_overdue_again_once_its_slow_verifier_gives_no_verdict():
    simulated = create_slow_verifier_pool(5, audit_fraction=0.25)
    assert not run_probe(simulated, 1) and run_probe(simulated, 9)
    simulated.verifiers[0].compute.is_hung = True
    simulated.set_verifier_launch_delay(1000 * SHARD_S)
    assert run_steps_of_other_labs(simulated, 24)[20:] == [False] * 4


@pytest.mark.parametrize(
    ("step", "factor", "has_remote_medians"),
    [
        (9, 5, False),  # Other labs' medians show that a factor of 5 is no outlier.
        (9, 20, False),
        (9, 20, True),
        (9, 256, False),
        (9, 256, True),
        (30, 256, False),
        (30, 256, True),
    ],
)
def test_a_cancelled_steps_audit_confirms_no_later_outlier(step, factor, has_remote_medians):
    """With a factor of 256, the wrong norms equal those of the audit."""
    simulated = create_slow_verifier_pool(5, lambda step: 20 if step == 1 else 12)
    assert not run_probe(simulated, 1) and simulated.counters["verification"] == 1
    report_remote_medians(simulated, step - 1 if has_remote_medians else 0)
    assert_outlier_is_audited(simulated, step, factor)


def assert_outlier_is_audited(simulated, step, factor):
    simulated.corruptions[simulated.machines[0]] = scale_values(factor)
    simulated.start_step(step)
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert not simulated.sums


@pytest.mark.parametrize(
    ("report_step", "changes"),
    [
        pytest.param(6, {}, id="old step"),
        pytest.param(10, {}, id="later step"),
        pytest.param(8, {"scale_hash": 0}, id="other settings"),
        pytest.param(8, {"loss_norm": 1e-9}, id="lower loss"),
        pytest.param(8, {"gradient_norm": 1e-9}, id="lower gradient norm"),
    ],
)
def test_only_comparable_medians_of_other_labs_replace_an_audit(report_step, changes):
    simulated = create_slow_verifier_pool(5)
    report_remote_medians(simulated, report_step, **changes)
    assert_outlier_is_audited(simulated, 9, 5)


@pytest.mark.parametrize("factor", [1, 100])
def test_a_restart_tests_the_whole_norm_of_the_delivered_chunks(factor):
    """Each chunk of the head passes its own test, since the head's largest median is its limit."""
    simulated = create_pool(3, [1, 1, 1])
    model, chunks = simulated.scaled_model, simulated.pool.context.chunks
    head = [c.index for c in chunks if c.chunk and c.stage_index == chunks[1].stage_index]
    compute_sum = model.compute_sum
    model.compute_sum = lambda run, step, chunk, *arguments: (
        compute_sum(run, step, chunk, *arguments) * (100 if chunk.index == head[-1] else 1)
    )
    simulated.run_step()
    simulated.corruptions[simulated.machines[0]] = lambda values: (
        len(values) > chunks[0].size and scale_values(factor)(values)
    )
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.sums) > 1)
    assert len(simulated.totals) <= head[-1] and not simulated.counters["hold"]
    del simulated.corruptions[simulated.machines[0]]
    for worker in simulated.list_workers(simulated.machines[0]):
        worker.compute.corrupt_values = None
    simulated.pool.step._restart_assignment(*simulated.pool.step.scheduler.assignments)
    assert simulated.counters["late_audit"] == (factor > 1)
    simulated.finish_step()
