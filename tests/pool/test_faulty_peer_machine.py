"""The verifier and the workers on the peer's machine share a fault that no canary shows."""

from unittest.mock import Mock

import pytest

from burstmesh.peer import worker_access
from burstmesh.pool.workers import RESTART_TIMEOUT_S
from burstmesh.training.fixed_point import GradientRangeError
from burstmesh.transfer.messages import CpuSet, Host
from tests.pool.test_doubt import drop_undecided_mismatch, list_attempts
from tests.pool.test_evidence import FAULTY_HOST, HEALTHY_HOSTS, start_pool
from tests.support.faulty_hosts import PilotPool, flip_low_bit, scale_values
from tests.support.pool_simulation import SHARD_S


def create_pool_with_faulty_peer(remote_worker_counts, audit_fraction, corrupt_values, seed=0):
    """The peer's machine has one worker, and is faulty from step 2."""
    simulated = PilotPool(
        4, remote_worker_counts, get_bits=lambda _: 12, audit_fraction=audit_fraction, seed=seed
    )
    peer_machine = simulated.add_local_workers(1)
    simulated.run_step()
    simulated.corruptions[peer_machine] = corrupt_values
    return simulated


def attempt_step(simulated):
    """Return whether the next step finishes. A pool may also stall, or report a peer fault."""
    simulated.start_step()
    simulated.world.run_until(
        lambda: simulated.is_step_finished or simulated.failures, 50 * SHARD_S
    )
    return simulated.is_step_finished and not simulated.failures


@pytest.mark.parametrize(
    "remote_worker_counts",
    [pytest.param([2], id="one_host"), pytest.param([1, 1], id="two_hosts")],
)
@pytest.mark.parametrize(
    ("audit_fraction", "corrupt_values"), [(1, flip_low_bit), (0.01, scale_values(100))]
)
def test_a_faulty_peer_machine_does_not_confirm_its_own_sums(
    remote_worker_counts, audit_fraction, corrupt_values
):
    simulated = create_pool_with_faulty_peer(remote_worker_counts, audit_fraction, corrupt_values)
    is_finished = attempt_step(simulated)
    assert simulated.counters["audit_mismatch"]
    if is_finished:
        simulated.finish_step()  # Compares every sum with the expected one.


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("remote_worker_counts", [[2], [1, 1], [1, 2, 1]], ids=str)
def test_no_wrong_sum_follows_a_sample_that_contradicts_the_peers_machine(
    remote_worker_counts, seed
):
    simulated = create_pool_with_faulty_peer(remote_worker_counts, 0.25, flip_low_bit, seed)
    for _ in range(8):
        simulated.failures.clear()
        if attempt_step(simulated) and simulated.counters["audit_mismatch"]:
            simulated.finish_step()
    assert simulated.counters["audit_mismatch"]
    healthy_names = {machine.name for machine in simulated.machines}
    assert len(healthy_names) == 1 or healthy_names.isdisjoint(simulated.get_excluded_hosts())


def start_tied_pool(directory):
    """Return a new pool after a tie, and its peer's machine. That has the only worker."""
    simulated = start_pool(directory, [FAULTY_HOST], audit_fraction=1)
    simulated.add_local_workers(1)
    assert not attempt_step(simulated) and simulated.counters["audit_mismatch"]
    simulated = start_pool(directory, [])
    peer_machine = simulated.add_local_workers(1)
    assert not attempt_step(simulated) and not simulated.counters["attempt"]
    assert not simulated.pool.get_capacity().worker_count
    assert "disagrees with faulty" in simulated.pool.get_status().waiting_for
    return simulated, peer_machine


@pytest.mark.parametrize("remedy", ["third_host", "readmission"])
def test_a_tie_outlasts_a_restart_until_a_third_party_decides(tmp_path, remedy):
    simulated, peer_machine = start_tied_pool(tmp_path)
    if remedy == "third_host":
        simulated.add_machine(1, HEALTHY_HOSTS[0])
    else:
        simulated.pool.readmit_host(peer_machine.name)
    simulated.finish_step()
    assert peer_machine.name not in simulated.pool.get_status().suspect_hosts
    assert simulated.pool.get_capacity().worker_count == len(simulated.launcher.workers)


def test_the_verifier_does_not_clear_its_machine_after_an_undecided_mismatch():
    simulated = create_pool_with_faulty_peer([1], 1, flip_low_bit)
    drop_undecided_mismatch(simulated)
    simulated.kill_workers(simulated.machines[0])
    assert not attempt_step(simulated) and not simulated.sums


def test_the_terms_of_a_killed_repetition_contradict_the_peers_machine():
    simulated = PilotPool(1, [], audit_fraction=1)
    simulated.corruptions[simulated.add_local_workers(1)] = flip_low_bit
    remote = simulated.add_machine(1)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["audit_mismatch"])
    assert list_attempts(simulated, remote, is_audit=True)
    simulated.kill_workers(remote)
    simulated.advance_time(20 * SHARD_S)
    assert simulated.counters["verification"] and not simulated.sums


def test_a_named_pilot_on_the_peers_machine_is_no_second_party():
    simulated = PilotPool(2, [1], audit_fraction=1)
    peer_machine = simulated.add_local_workers(0)
    pilot = simulated.add_machine(1, Host("named", peer_machine.host.boot_id, is_named=True))
    simulated.corruptions |= dict.fromkeys([peer_machine, pilot], flip_low_bit)
    assert not attempt_step(simulated)
    assert simulated.counters["audit_mismatch"] and not simulated.sums


def test_one_transient_error_of_the_only_other_host_stops_neither_machine():
    simulated = PilotPool(3, [2], audit_fraction=1)
    simulated.add_local_workers(1)
    simulated.run_step()
    simulated.list_workers(simulated.machines[0])[0].compute.corrupt_values = flip_low_bit
    simulated.run_step()
    status = simulated.pool.get_status()
    assert simulated.counters["faulty_worker"] == 1
    assert not (status.excluded_hosts or status.suspect_hosts)


def test_a_host_with_one_wrong_sample_is_excluded_once_a_third_agrees_with_the_verifier():
    simulated = PilotPool(
        2, [1, 1], get_bits=lambda _: 12, audit_fraction=0.5, has_earlier_norms=True
    )
    simulated.add_local_workers(0).cost_factor = 3
    faulty = simulated.machines[0]
    simulated.corruptions[faulty] = flip_low_bit
    simulated.run_unchecked_step()
    simulated.corruptions[faulty] = None
    for _ in range(5):
        simulated.run_step()
    assert simulated.counters["audit_mismatch"] == 1
    assert simulated.get_excluded_hosts() == [faulty.name]


REQUIRED_AUDITS = pytest.mark.parametrize(
    ("audit_fraction", "corrupt_values"), [(1, flip_low_bit), (0.01, scale_values(100))]
)


def assert_mismatch_precedes_sums(simulated):
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert not simulated.sums


@REQUIRED_AUDITS
@pytest.mark.parametrize("is_local_worker_killed", [False, True])
def test_the_peers_machine_does_not_confirm_itself_while_remote_workers_restart(
    audit_fraction, corrupt_values, is_local_worker_killed
):
    simulated = PilotPool(1, [1], get_bits=lambda _: 12, audit_fraction=audit_fraction)
    simulated.set_verifier_launch_delay(0)
    peer_machine, (remote,) = simulated.add_local_workers(1), simulated.machines
    simulated.run_step()
    simulated.corruptions[peer_machine] = corrupt_values
    simulated.kill_workers(remote)
    simulated.start_step()
    simulated.advance_time(3 * SHARD_S)
    assert simulated.totals and not simulated.sums
    if is_local_worker_killed:
        simulated.kill_workers(peer_machine)
    simulated.start_worker(remote)
    assert_mismatch_precedes_sums(simulated)


@REQUIRED_AUDITS
def test_a_suspect_host_audits_the_peers_machine_if_there_is_no_other(
    audit_fraction, corrupt_values
):
    simulated = PilotPool(1, [], get_bits=lambda _: 12, audit_fraction=audit_fraction)
    peer_machine = simulated.add_local_workers(1)
    simulated.run_step()
    simulated.corruptions[peer_machine] = corrupt_values
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    simulated.add_machine(1)
    manager = simulated.pool.manager
    manager.add_suspects([list(manager.ready)[-1]], "failed a disputed canary")
    assert_mismatch_precedes_sums(simulated)


def test_the_peers_machine_continues_alone_if_the_remote_workers_do_not_return():
    simulated = PilotPool(1, [1], audit_fraction=1)
    simulated.set_verifier_launch_delay(0)
    simulated.add_local_workers(1)
    simulated.run_step()
    simulated.kill_workers(simulated.machines[0])
    assert simulated.run_step() < RESTART_TIMEOUT_S + 2 * SHARD_S
    assert simulated.run_step() < 3 * SHARD_S


@pytest.mark.parametrize("is_pilot_remote", [False, True])
def test_the_peers_machine_waits_for_the_first_worker_of_a_connected_pilot(is_pilot_remote):
    simulated = PilotPool(1, [], audit_fraction=1)
    simulated.set_verifier_launch_delay(0)
    simulated.add_local_workers(1)
    manager = simulated.pool.manager
    manager._start_deadline = None  # As if the peer had launched that worker.
    manager.expect_external_worker()
    simulated.start_step()
    simulated.advance_time(2 * SHARD_S)
    assert "waits for a remote worker" in simulated.pool.get_status().waiting_for
    (simulated.add_machine if is_pilot_remote else simulated.add_local_workers)(1)
    assert manager.get_restart_deadline() is None
    simulated.finish_step()


@pytest.mark.parametrize(("name", "call_count"), [("pilot", 1), ("launched-1", 0)])
def test_a_deferred_handshake_of_a_pilot_announces_a_worker(monkeypatch, name, call_count):
    monkeypatch.setattr(worker_access, "create_host_plan", Mock())
    transport, pool = Mock(), Mock()
    access = worker_access.WorkerAccess(Mock(), Mock(), transport, "127.0.0.1:1")
    assert transport.is_worker_deferred(Mock(subject={"commonName": name}))
    access.update_pilots(Mock(), pool)
    assert pool.manager.expect_external_worker.call_count == call_count


@REQUIRED_AUDITS
@pytest.mark.parametrize("fraction", [0.1, 0.6])
def test_the_only_remote_host_audits_a_local_retry_of_its_own_task(
    audit_fraction, corrupt_values, fraction
):
    simulated = PilotPool(1, [1], get_bits=lambda _: 12, audit_fraction=audit_fraction)
    simulated.set_verifier_launch_delay(0)
    simulated.start_step()
    simulated.wait_until(simulated.get_computing_workers)
    simulated.advance_time(fraction * SHARD_S)
    simulated.corruptions[simulated.add_local_workers(0)] = corrupt_values
    (remote,) = simulated.machines
    simulated.kill_workers(remote)
    simulated.add_local_workers(1)
    simulated.wait_until(lambda: simulated.counters["retry"])
    simulated.start_worker(remote)
    delivered_count = len(simulated.sums)
    simulated.wait_until(lambda: simulated.is_step_finished or simulated.counters["audit_mismatch"])
    assert len(simulated.sums) <= delivered_count


@pytest.mark.parametrize("is_faulty", [False, True])
def test_an_earlier_result_of_the_verifier_does_not_confirm_a_local_retry(is_faulty):
    simulated = PilotPool(1, [1], audit_fraction=1, has_earlier_norms=True)
    simulated.set_verifier_launch_delay(0)
    (remote,) = simulated.machines
    simulated.list_workers(remote)[0].process.slowdown = 6
    if is_faulty:
        simulated.corruptions[simulated.add_local_workers(0)] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["verification"])
    assert not simulated.totals
    simulated.kill_workers(remote)
    simulated.add_local_workers(1)
    simulated.wait_until(lambda: simulated.counters["retry"])
    simulated.start_worker(remote)
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert bool(simulated.sums) != is_faulty
    if not is_faulty:
        simulated.finish_step()


def test_a_slow_remote_host_gets_the_time_to_sample_the_peers_machine():
    simulated = PilotPool(1, [], audit_fraction=0.5, has_earlier_norms=True)
    simulated.set_verifier_launch_delay(0)
    peer_machine = simulated.add_local_workers(1)
    simulated.run_step()
    simulated.add_machine(0).cost_factor = 12
    simulated.machines[0].cpu_set, simulated.machines[0].core_count = CpuSet("slow", 1), 1
    simulated.start_worker(simulated.machines[0])
    last_size, simulated.allows_wrong_sum = simulated.pool.context.chunks[-1].size, lambda _: True
    simulated.corruptions[peer_machine] = lambda v: len(v) == last_size and flip_low_bit(v)
    for _ in range(8):
        if not simulated.counters["audit_mismatch"]:
            attempt_step(simulated)
    assert simulated.counters["audit_mismatch"] and simulated.counters["attempt_cancelled"]


@pytest.mark.parametrize("shard_count", [1, 2])
@pytest.mark.parametrize("is_diverged", [False, True])
def test_a_failure_on_the_peers_machine_waits_for_the_result_of_a_slow_host(
    is_diverged, shard_count
):
    def add_failure(worker, *_):
        if worker.compute and (is_diverged or worker.machine is peer_machine):
            worker.compute.next_error = GradientRangeError(0)

    simulated = PilotPool(shard_count, [], has_earlier_norms=True)
    simulated.set_verifier_launch_delay(0)
    peer_machine = simulated.add_local_workers(shard_count)
    simulated.run_step()
    simulated.add_machine(0).cost_factor = 12
    simulated.machines[0].cpu_set, simulated.machines[0].core_count = CpuSet("slow", 1), 1
    simulated.start_worker(simulated.machines[0])
    simulated.launcher.on_message = simulated.launcher.verifier_launcher.on_message = add_failure
    simulated.start_step()
    simulated.wait_until(lambda: simulated.failures or simulated.pool.get_status().suspect_hosts)
    assert simulated.counters["range_error"] > 1 and bool(simulated.failures) == is_diverged


def test_a_sample_that_waited_for_a_remote_worker_ends_after_its_step_is_cancelled():
    simulated = PilotPool(1, [1], get_bits=lambda step: 20 if step == 2 else 12, audit_fraction=0.9)
    simulated.set_verifier_launch_delay(0)
    simulated.run_step()
    simulated.add_local_workers(1)
    simulated.kill_workers(simulated.machines[0])
    simulated.start_step()
    simulated.advance_time(1.5 * SHARD_S)
    audits = simulated.pool._audits
    assert audits.sample.awaits_host and audits.sample.is_outlier
    simulated.pool.cancel(simulated.step_id, simulated.shards)
    simulated.advance_time(10 * SHARD_S)
    assert not audits.sample


def start_failure_beside_slow_host():
    """Return the pool and that host's machine, once the verifier has failed too."""

    def add_failure(worker, *_):
        if worker.compute and worker.machine is peer_machine:
            worker.compute.next_error = GradientRangeError(0)

    simulated = PilotPool(1, [], has_earlier_norms=True)
    simulated.set_verifier_launch_delay(0)
    peer_machine = simulated.add_local_workers(1)
    simulated.run_step()
    machine = simulated.add_machine(0)
    machine.cost_factor, machine.cpu_set, machine.core_count = 12, CpuSet("slow", 1), 1
    simulated.start_worker(machine)
    simulated.launcher.on_message = simulated.launcher.verifier_launcher.on_message = add_failure
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["range_error"] > 1)
    return simulated, machine


SILENT_WORKER = pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is not usable")


@pytest.mark.parametrize("fault", ["restart", "exit", pytest.param("pause", marks=SILENT_WORKER)])
def test_a_failure_on_the_peers_machine_waits_for_a_remote_worker_to_return(fault):
    simulated, machine = start_failure_beside_slow_host()
    (worker,) = simulated.list_workers(machine)
    simulated.advance_time(0.1)
    if fault == "pause":
        worker.process.pause()
    else:
        simulated.kill_workers(machine)
    simulated.advance_time(RESTART_TIMEOUT_S / 2)
    assert not simulated.failures
    if fault == "pause":
        worker.process.resume()
    elif fault == "restart":
        simulated.start_worker(machine)
    simulated.wait_until(lambda: simulated.failures or simulated.pool.get_status().suspect_hosts)
    assert bool(simulated.failures) == (fault == "exit")


def test_a_divergence_is_reported_although_remote_workers_never_finish_its_audit():
    simulated, machine = start_failure_beside_slow_host()
    for _ in range(200):
        if simulated.failures:
            break
        oldest_worker = simulated.list_workers(machine)[0]
        simulated.start_worker(machine)
        oldest_worker.stop("killed")
        simulated.advance_time(SHARD_S)
    assert simulated.counters["death"] > 3 and simulated.failures


@pytest.mark.parametrize("deferral_s", [1, RESTART_TIMEOUT_S + 1])
def test_peer_machine_waits_for_the_first_worker_of_a_deferred_pilot(monkeypatch, deferral_s):
    monkeypatch.setattr(worker_access, "create_host_plan", Mock())
    simulated = PilotPool(1, [], audit_fraction=1, has_earlier_norms=True)
    simulated.set_verifier_launch_delay(0)
    simulated.corruptions[simulated.add_local_workers(1)] = flip_low_bit
    simulated.pool.manager._start_deadline = None  # As if the peer had launched that worker.
    transport, node = Mock(), Mock(**{"completion.is_confirmed": False})
    access = worker_access.WorkerAccess(Mock(), Mock(), transport, "127.0.0.1:1")
    certificate = Mock(subject={"commonName": "pilot"})
    transport.is_worker_deferred(certificate)
    access.update_pilots(node, simulated.pool)
    simulated.advance_time(deferral_s)
    access.admit_earlier_credentials()
    transport.is_worker_deferred(certificate)
    access.update_pilots(node, simulated.pool)
    simulated.start_step()
    simulated.advance_time(SHARD_S)
    simulated.add_machine(1)
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert not simulated.sums


def test_the_end_of_a_deferral_restarts_the_wait_only_once(monkeypatch):
    monkeypatch.setattr(worker_access, "create_host_plan", Mock())
    transport, pool = Mock(), Mock()
    access = worker_access.WorkerAccess(Mock(), Mock(), transport, "127.0.0.1:1")
    transport.is_worker_deferred(Mock(subject={"commonName": "pilot"}))
    for _ in range(3):
        access.update_pilots(Mock(), pool)
        access.admit_earlier_credentials()
    calls = pool.manager.expect_external_worker.call_args_list
    assert [call.kwargs["was_deferred"] for call in calls] == [False, True, False]
