"""No term of a doubted host leaves the pool unconfirmed. `finish_step` checks every sum."""

import math

import pytest

from burstmesh.config.pool import PoolConfig
from burstmesh.pool.audits.outliers import NormReference
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.transfer.messages import Host
from tests.support.faulty_hosts import PilotPool, flip_low_bit, scale_values
from tests.support.pool_simulation import SHARD_S, create_warm_pool

CONSTANT_BITS = {"get_bits": lambda _: 8}


def multiply_values(values):
    values *= 20


def list_attempts(simulated, machine, is_audit):
    return [
        attempt
        for worker, attempt in simulated.pool.step.scheduler.running.items()
        if worker.host == machine.host and attempt.task.is_audit == is_audit
    ]


def drop_undecided_mismatch(simulated):
    """End a step as if other labs had computed it."""
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["audit_mismatch"])
    simulated.pool.reset()
    simulated.advance_time(1)
    assert simulated.pool.get_status().suspect_hosts
    assert not simulated.sums + simulated.get_excluded_hosts()


@pytest.mark.parametrize("host_count", [2, 3])
def test_no_chunk_of_a_gradient_with_20_times_the_median_norm_is_delivered(host_count):
    simulated = PilotPool(host_count, [1] * host_count, **CONSTANT_BITS)
    simulated.run_step()
    simulated.corruptions[simulated.machines[0]] = multiply_values
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [simulated.machines[0].name]


def test_a_faulty_host_that_runs_most_tasks_does_not_set_the_median():
    simulated = PilotPool(5, [3, 1, 1], **CONSTANT_BITS)
    simulated.corruptions[simulated.machines[0]] = multiply_values
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [simulated.machines[0].name]


def test_a_task_without_a_gradient_does_not_hide_the_outlier_of_the_only_other():
    norms = NormReference({1: 1.0})
    norms.add_chunk(1, [("machine", 17.0), ("machine", 0.0)])
    assert norms.get_limit([1]) == 16
    assert norms.get_whole_limits(1 << 1) == (0, 16)


def test_a_host_whose_gradients_are_20_times_too_small_does_not_get_the_other_excluded():
    simulated = PilotPool(2, [1, 1], **CONSTANT_BITS)
    simulated.run_step()
    simulated.corruptions[simulated.machines[0]] = lambda values: values.__ifloordiv__(20)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [simulated.machines[0].name]


@pytest.mark.parametrize("fault_s", [0.1 * SHARD_S, 0.8 * SHARD_S])
def test_a_host_that_is_excluded_for_a_range_error_loses_its_other_sums(fault_s):
    simulated = PilotPool(4, [2, 1, 1], topology="direct")
    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = flip_low_bit
    simulated.start_step()
    simulated.advance_time(fault_s)
    assert len(list_attempts(simulated, faulty, is_audit=False)) == 2
    simulated.list_workers(faulty)[0].compute.next_error = GradientRangeError(0)
    simulated.finish_step()
    assert simulated.counters["range_error"] == 1
    assert simulated.get_excluded_hosts() == [faulty.name]


@pytest.mark.parametrize("topology", ["direct", "auto"])
@pytest.mark.parametrize("has_range_error", [False, True])
def test_a_host_that_is_excluded_as_an_auditor_loses_its_own_sums(has_range_error, topology):
    simulated = PilotPool(3, [1, 1, 1], topology=topology, audit_fraction=1)
    _, slow, faulty = simulated.machines
    simulated.start_worker(faulty)
    simulated.corruptions[faulty] = flip_low_bit
    simulated.list_workers(slow)[0].process.slowdown = 1.4
    simulated.start_step()
    simulated.wait_until(lambda: list_attempts(simulated, faulty, is_audit=True), SHARD_S / 4)
    assert list_attempts(simulated, faulty, is_audit=False)
    if has_range_error:
        (audit,) = list_attempts(simulated, faulty, is_audit=True)
        simulated.get_worker(audit.worker).compute.next_error = GradientRangeError(0)
    simulated.finish_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("worker_count", [1, 2])
def test_a_suspect_host_never_confirms_itself(worker_count, is_replaced):
    simulated = PilotPool(1, [worker_count, 1], audit_fraction=1)
    faulty, healthy = simulated.machines
    simulated.corruptions[faulty] = flip_low_bit
    drop_undecided_mismatch(simulated)
    assert set(simulated.pool.get_status().suspect_hosts) == {faulty.name, healthy.name}
    simulated.pool.context.config = PoolConfig(workers=0, audit_fraction=0)
    simulated.kill_workers(healthy)
    if is_replaced:
        simulated.kill_workers(faulty)
        simulated.start_worker(faulty)
    simulated.start_step()
    simulated.advance_time(40 * SHARD_S)
    assert simulated.counters["faulty_worker"] and not simulated.sums
    simulated.start_worker(healthy)
    simulated.finish_step()
    assert healthy.name not in simulated.pool.get_status().suspect_hosts


@pytest.mark.parametrize("killed_index", [0, 1], ids=["faulty", "healthy"])
def test_a_worker_restart_does_not_decide_the_mismatch_of_an_open_step(killed_index):
    simulated = PilotPool(1, [1, 1], audit_fraction=1)
    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["audit_mismatch"])
    assert not simulated.get_excluded_hosts()
    simulated.kill_workers(simulated.machines[killed_index])
    simulated.advance_time(SHARD_S)
    simulated.start_worker(simulated.machines[killed_index])
    simulated.finish_step()
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_a_suspect_host_with_a_new_worker_commits_no_wrong_sum_at_the_default_audit_fraction():
    simulated = PilotPool(4, [1, 1], audit_fraction=1)
    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = flip_low_bit
    drop_undecided_mismatch(simulated)
    simulated.pool.context.config = PoolConfig(workers=0)
    simulated.kill_workers(faulty)
    simulated.start_worker(faulty)
    assert faulty.name in simulated.pool.get_status().suspect_hosts
    for _ in range(6):
        simulated.run_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_the_last_worker_does_not_wait_for_the_earlier_workers_of_an_excluded_host():
    simulated = PilotPool(2, [1, 1], audit_fraction=1, **CONSTANT_BITS)
    faulty = simulated.machines[0]
    simulated.run_step()
    simulated.kill_workers(faulty)
    simulated.start_worker(faulty)
    simulated.corruptions[faulty] = multiply_values
    assert simulated.run_step() < 60
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_one_host_does_not_confirm_its_range_error_while_the_other_restarts():
    simulated = PilotPool(1, [2, 1])
    faulty, healthy = simulated.machines
    simulated.run_step()
    simulated.kill_workers(healthy)
    for worker in simulated.list_workers(faulty):
        worker.compute.next_error = GradientRangeError(0)
    simulated.start_step()
    simulated.advance_time(4 * SHARD_S)
    assert simulated.counters["range_error"] and not simulated.failures
    simulated.start_worker(healthy)
    simulated.finish_step()
    assert simulated.get_excluded_hosts() == [faulty.name]


def test_a_host_does_not_confirm_the_error_that_a_retry_has_inherited_from_it():
    simulated = PilotPool(1, [1], audit_fraction=1, topology="direct")
    simulated.start_step()
    (faulty,) = simulated.machines
    (worker,) = simulated.list_workers(faulty)
    stage_index = worker.compute.wrong_stage_index = simulated.scaled_model.layout.stage_count - 1
    worker.session.worker.outbox.handle_credit = lambda *_: None
    simulated.wait_until(lambda: simulated.tasks[0].checkpoint_stage)
    simulated.add_machine(1)
    worker.stop("killed")
    simulated.start_worker(faulty)
    simulated.list_workers(faulty)[0].compute.wrong_stage_index = stage_index
    simulated.finish_step()
    assert simulated.counters["verification"] and not simulated.counters["audit"]


def test_a_second_faulty_host_is_not_cleared_by_the_verdict_against_the_first():
    simulated = PilotPool(1, [1] * 4, audit_fraction=1)
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2, SHARD_S / 4)
    first, second = (worker.machine for worker in simulated.get_computing_workers())
    simulated.corruptions |= {first: flip_low_bit, second: multiply_values}
    simulated.finish_step()
    assert set(simulated.get_excluded_hosts()) == {first.name, second.name}


@pytest.mark.parametrize("host_count", [2, 3])
def test_a_range_error_after_another_hosts_checkpoint_convicts_nobody(host_count):
    simulated = PilotPool(1, [1] * host_count, topology="direct")
    simulated.start_step()
    simulated.wait_until(lambda: simulated.tasks[0].checkpoint_stage)
    (first_worker,) = simulated.get_computing_workers()
    first_worker.stop("killed")
    simulated.wait_until(lambda: simulated.counters["resumed_from_gradient"])
    simulated.get_computing_workers()[0].compute.next_error = GradientRangeError(0)
    simulated.start_worker(first_worker.machine)
    simulated.finish_step()
    assert simulated.counters["range_error"] == 1
    assert not simulated.get_excluded_hosts()


@pytest.mark.parametrize("workers_per_machine", [0, 2])
def test_range_errors_from_changed_weights_are_no_divergence(workers_per_machine):
    simulated = create_warm_pool(1, workers=2, profile={"workers_per_machine": workers_per_machine})
    simulated.start_step()
    simulated.advance_time(0.1 * SHARD_S)
    workers = list(simulated.launcher.workers.values())
    stores = [simulated.pool.step.weights.store] * (not workers_per_machine)
    stores += [worker.session.worker.store for worker in workers]
    next(store for store in stores if store.is_own_chunk(5)).buffers[5][0] ^= 1
    for worker in workers:
        worker.compute.next_error = GradientRangeError(0)
    simulated.wait_until(lambda: simulated.failures or simulated.sums)
    assert not simulated.counters["range_error"]
    if workers_per_machine:
        simulated.finish_step()
    else:
        assert simulated.failures == ["weight chunk 5 has changed in the pool's copy"]


def test_samples_that_end_before_a_hosts_wrong_stage_do_not_count_as_its_audit():
    fraction, host_count = 0.99, 3
    simulated = PilotPool(1, [1], audit_fraction=fraction)
    simulated.list_workers(simulated.machines[0])[0].compute.wrong_stage_index = 0
    for _ in range(host_count - 1):
        simulated.add_machine(1).cost_factor = 1.4
    for _ in range(math.ceil(host_count / fraction) + 1):
        simulated.run_unchecked_step()
    assert simulated.get_excluded_hosts() == [simulated.machines[0].name]


def test_a_mismatch_is_logged_before_it_is_decided(caplog):
    simulated = PilotPool(1, [1, 1, 1], audit_fraction=1)
    simulated.corruptions = dict.fromkeys(simulated.machines[:1], flip_low_bit)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["audit_mismatch"], SHARD_S)
    assert "step 1: the results of worker" in caplog.text


@pytest.mark.parametrize("is_replaced", [False, True])
@pytest.mark.parametrize("naming", ["distinct", "cloned"])
def test_a_pool_without_idle_workers_keeps_the_bound_of_its_audits(naming, is_replaced):
    fraction, shard_count, host_count = 0.2, 6, 3
    profile = {"naming": naming}
    simulated = PilotPool(shard_count, [1] * host_count, audit_fraction=fraction, profile=profile)
    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = flip_low_bit
    for _ in range(math.ceil(host_count / (fraction * shard_count))):
        simulated.run_unchecked_step()
        if is_replaced and not simulated.get_excluded_hosts():
            simulated.kill_workers(faulty)
            simulated.start_worker(faulty)
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [faulty.host.name]
    assert not simulated.list_workers(faulty)


@pytest.mark.parametrize("worker_counts", [[3], [1, 1], [1, 1, 1]], ids=str)
def test_complete_audits_finish_if_no_worker_lives_as_long_as_a_shard_takes(worker_counts):
    simulated, kill_count = PilotPool(1, worker_counts, audit_fraction=1), 0
    simulated.start_step()
    while not simulated.is_step_finished:
        assert kill_count < 100
        simulated.advance_time(SHARD_S / 40)
        for record, attempt in list(simulated.pool.step.scheduler.running.items()):
            worker = simulated.launcher.workers.get(record.name)
            if worker and simulated.pool.context.get_time() > attempt.started_at + SHARD_S / 4:
                worker.stop("killed")
                simulated.launcher._launch_worker(f"replacement-{kill_count}", worker.machine)
                kill_count += 1
    simulated.finish_step()
    assert kill_count > 4
    assert simulated.counters["verification"] and not simulated.counters["audit_mismatch"]


def test_a_contradicted_host_does_not_confirm_itself_after_an_unrelated_verdict():
    simulated = PilotPool(1, [1, 1], audit_fraction=1)
    faulty, other = simulated.machines
    simulated.corruptions[faulty] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["audit_mismatch"])
    manager = simulated.pool.manager
    worker = next(worker for worker in manager.ready if worker.host == other.host)
    manager.exclude_host(worker, "holds a sum that contradicts its checksum")
    simulated.advance_time(10 * SHARD_S)
    assert simulated.counters["faulty_worker"] == 2 and not simulated.sums


@pytest.mark.parametrize("host", [None, Host("clone", "boot-1")], ids=["hosts", "clones"])
def test_two_faulty_hosts_of_three_are_both_excluded(host):
    simulated = PilotPool(3, [], get_bits=lambda _: 12, audit_fraction=1)
    outlying, faulty, healthy = (simulated.add_machine(1, host) for _ in range(3))
    simulated.run_step()
    simulated.corruptions |= {outlying: scale_values(1000), faulty: scale_values(4)}
    simulated.run_step()
    assert {worker.machine for worker in simulated.launcher.workers.values()} == {healthy}
