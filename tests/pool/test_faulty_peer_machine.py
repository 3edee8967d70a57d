"""The verifier and the workers on the peer's machine share a fault that no canary shows."""

import pytest

from burstmesh.transfer.messages import Host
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
