"""No audit depends on a second host. `finish_step` checks every sum."""

import math

import pytest

from tests.support.faulty_hosts import PilotPool, flip_low_bit, scale_values
from tests.support.norm_history import disable_overdue_audits
from tests.support.pool_simulation import SHARD_S

HOST_FAULTS = ["killed", "frozen", "hung", "throttled", "slow_link"]


def create_pool_with_broken_host(fault, **settings):
    """The first machine is the only usable one."""
    simulated = PilotPool(1, [2, 2], get_bits=lambda _: 12, **settings)
    simulated.run_step()
    for worker in simulated.list_workers(simulated.machines[1]):
        if fault == "killed":
            worker.stop("killed")
        elif fault == "frozen":
            worker.process.pause()
        elif fault == "slow_link":
            worker.host.bytes_per_s /= 1e6
        worker.compute.is_hung = fault == "hung"
        worker.process.slowdown = 30.0 if fault == "throttled" else 1.0
    return simulated


@pytest.mark.parametrize("fault", HOST_FAULTS)
def test_complete_audits_do_not_wait_for_the_only_other_host(fault):
    simulated = create_pool_with_broken_host(fault, audit_fraction=1)
    assert max(simulated.run_step() for _ in range(4)) < 6 * SHARD_S
    assert simulated.counters["verification"] == 4 and not simulated.counters["faulty_worker"]


@pytest.mark.parametrize("fault", HOST_FAULTS)
@pytest.mark.parametrize(
    ("audit_fraction", "corrupt_values"), [(1, flip_low_bit), (0, scale_values(100))]
)
def test_a_faulty_host_does_not_confirm_itself(fault, audit_fraction, corrupt_values):
    simulated = create_pool_with_broken_host(fault, audit_fraction=audit_fraction)
    simulated.corruptions[simulated.machines[0]] = corrupt_values
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["faulty_worker"], 10 * SHARD_S)
    assert not simulated.sums


@pytest.mark.parametrize("fault", HOST_FAULTS)
def test_samples_keep_their_bound_without_another_host(fault):
    simulated = create_pool_with_broken_host(fault, audit_fraction=0.25)
    simulated.run_step()
    simulated.corruptions[simulated.machines[0]] = flip_low_bit
    for _ in range(math.ceil(1 / 0.25) + 1):
        simulated.start_step()
        simulated.wait_until(
            lambda: simulated.is_step_finished or simulated.counters["faulty_worker"]
        )
    assert simulated.counters["faulty_worker"]


@pytest.mark.parametrize("is_faulty", [False, True])
@pytest.mark.parametrize(("worker_count", "has_overdue_audits"), [(1, False), (1, True), (2, True)])
def test_a_sample_outlasts_the_steps_that_do_not_wait_for_it(
    worker_count, has_overdue_audits, is_faulty, caplog, monkeypatch
):
    """Only a pool without spares waits for the audits of overdue hosts, in a third of its steps."""
    if not has_overdue_audits:
        disable_overdue_audits(monkeypatch)
    simulated = PilotPool(
        2, [worker_count] * 2, get_bits=lambda _: 12, audit_fraction=0.5, has_earlier_norms=True
    )
    simulated.add_local_workers(0).cost_factor = 5
    for worker in simulated.list_workers(simulated.machines[0]):
        worker.compute.wrong_stage_index = 0 if is_faulty else None
    for step in range(1, 15):
        started_at = simulated.world.time
        is_overdue = has_overdue_audits and worker_count == 1 and step % 3 == 0
        simulated.run_unchecked_step()
        limit_s = (1.3 + is_overdue) * SHARD_S
        assert simulated.world.time - started_at < limit_s or simulated.counters["hold"]
    assert simulated.counters["verification"] >= 2
    assert simulated.get_excluded_hosts() == [simulated.machines[0].name] * is_faulty
    assert ("that two other attempts contradict" in caplog.text) == is_faulty


@pytest.mark.parametrize("fault", ["killed", "frozen", "hung", "raises"])
def test_a_failed_verifier_is_replaced(fault):
    simulated = PilotPool(1, [1], audit_fraction=1)
    simulated.run_step()
    (verifier,) = simulated.verifiers
    simulated.start_step()
    simulated.advance_time(SHARD_S / 2)
    if fault == "killed":
        verifier.stop("killed")
    elif fault == "frozen":
        verifier.process.pause()
    verifier.compute.is_hung = fault == "hung"
    verifier.compute.next_error = RuntimeError("an injected error") if fault == "raises" else None
    simulated.finish_step()
    assert simulated.pool.get_status().counters["verifier_launch"] == 2


@pytest.mark.parametrize("audit_fraction", [0.5, 1])
def test_a_paused_verifier_is_replaced_although_workers_finish_its_audits(audit_fraction):
    simulated = PilotPool(4, [1, 1], get_bits=lambda _: 12, audit_fraction=audit_fraction)
    simulated.add_local_workers(1)
    for _ in range(4):
        simulated.run_step()
    (verifier,) = simulated.verifiers
    verifier.process.pause()
    for _ in range(6):
        simulated.run_step()
    assert simulated.pool.get_status().counters["verifier_launch"] == 2


def test_the_status_names_a_verifier_that_cannot_start():
    simulated = PilotPool(1, [1], audit_fraction=1)
    simulated.launcher.verifier_launcher.refuses_launches = True
    simulated.start_step()
    simulated.advance_time(300)
    status = simulated.pool.get_status()
    assert "the verifier, which has failed: refused" in status.waiting_for
    assert status.counters["verifier_launch"] < 15 and not simulated.sums
    simulated.launcher.verifier_launcher.refuses_launches = False
    simulated.finish_step()


def test_an_idle_verifier_is_ended():
    simulated = PilotPool(1, [1], audit_fraction=1)
    simulated.run_step()
    assert simulated.verifiers
    simulated.wait_until(lambda: not simulated.verifiers)
    simulated.run_step()


def test_hosts_outvote_the_workers_on_a_faulty_peers_machine():
    simulated = PilotPool(4, [1, 1], audit_fraction=1)
    peer_machine = simulated.add_local_workers(2)
    simulated.corruptions[peer_machine] = flip_low_bit
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [peer_machine.name]


def test_a_verifier_that_two_hosts_contradict_is_a_fault_of_the_peer():
    simulated = PilotPool(
        1, [1, 1], get_bits=lambda step: 6 if step == 1 else 30, has_earlier_norms=True
    )
    simulated.set_verifier_launch_delay(0)
    simulated.corruptions[simulated.add_local_workers(0)] = flip_low_bit
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: simulated.failures)
    assert "the peer's verifier" in simulated.failures[0]
    assert not simulated.sums + simulated.get_excluded_hosts()


@pytest.mark.parametrize("healthy_step_count", [0, 3])
def test_the_samples_of_a_faulty_verifier_exclude_at_most_one_host(healthy_step_count):
    simulated = PilotPool(3, [1, 1, 1], get_bits=lambda _: 12, audit_fraction=0.5)
    for _ in range(healthy_step_count):
        simulated.run_step()
    simulated.corruptions[simulated.add_local_workers(0)] = flip_low_bit
    while not simulated.failures:
        assert simulated.step_id.step < 15
        simulated.start_step()
        simulated.wait_until(lambda: simulated.failures or simulated.is_step_finished)
    assert "the peer's verifier" in simulated.failures[0]
    assert len(simulated.get_excluded_hosts()) <= bool(healthy_step_count)


@pytest.mark.parametrize("seed", range(5))
def test_local_workers_audit_each_other_without_a_verifier(seed):
    """Of more than two workers, one can be left with only its own shard, whose audit is late."""
    simulated = PilotPool(2, [], audit_fraction=1, seed=seed)
    simulated.add_local_workers(2)
    simulated.run_step()
    assert simulated.counters["audit"] == 2 and not simulated.verifiers


@pytest.mark.parametrize("seed", range(5))
def test_four_local_workers_leave_at_most_one_audit_to_the_verifier(seed):
    simulated = PilotPool(4, [], audit_fraction=1, seed=seed)
    simulated.add_local_workers(4)
    simulated.run_step()
    assert simulated.counters["audit"] == 4 and simulated.counters["verification"] <= 1
