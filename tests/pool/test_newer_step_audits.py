"""Audits of the newer open step, which only the peer's machine has the memory to compute."""

import pytest

from burstmesh.pool.audits.rotation import SampleRotation
from tests.support.faulty_hosts import PilotPool, flip_low_bit, scale_values
from tests.support.pool_simulation import SHARD_S


def start_two_steps(corrupt_values, audit_fraction, is_verifier_faulty):
    """Two remote hosts compute the older step slowly. Two local workers compute the newer one."""
    simulated = PilotPool(
        2, [1, 1], get_bits=lambda _: 12, audit_fraction=audit_fraction, has_earlier_norms=True
    )
    simulated.run_step()
    older = simulated.start_step()
    simulated.wait_until(lambda: len(simulated.pool.step.scheduler.running) == 2)
    simulated.advance_time(0.9 * SHARD_S)
    peer_machine = simulated.add_local_workers(2)
    if is_verifier_faulty:
        simulated.corruptions[peer_machine] = corrupt_values
    for worker in simulated.list_workers(peer_machine):
        worker.compute.corrupt_values = corrupt_values
    return simulated, older, simulated.start_step(keeps_previous=True)


@pytest.mark.parametrize("is_verifier_faulty", [False, True])
@pytest.mark.parametrize(
    ("audit_fraction", "corrupt_values"), [(1, flip_low_bit), (0, scale_values(100))]
)
def test_the_peers_machine_confirms_no_sum_while_another_host_is_connected(
    audit_fraction, corrupt_values, is_verifier_faulty
):
    simulated, older, newer = start_two_steps(corrupt_values, audit_fraction, is_verifier_faulty)
    simulated.world.run_until(lambda: simulated.failures, 20 * SHARD_S)
    attempts = simulated.pool.step.scheduler.attempts.values()
    assert any(simulated.pool.manager.is_on_peer_machine(a.worker) for a in attempts)
    assert not simulated.is_step_finished
    simulated.finish_step(step=older)
    simulated.pool.close_step(older.step_id)
    simulated.world.run_until(
        lambda: simulated.is_step_finished or simulated.failures, 50 * SHARD_S
    )
    assert simulated.counters["audit_mismatch"]
    assert {m.name for m in simulated.machines}.isdisjoint(simulated.get_excluded_hosts())
    if not (is_verifier_faulty and simulated.failures):
        simulated.finish_step(step=newer)  # Compares every sum with the expected one.


def test_healthy_results_of_the_newer_step_leave_once_the_older_one_closes():
    simulated, older, newer = start_two_steps(None, 1, False)
    simulated.advance_time(20 * SHARD_S)
    simulated.finish_step(step=older)
    simulated.pool.close_step(older.step_id)
    simulated.finish_step(step=newer)
    assert not simulated.counters["audit_mismatch"]


def test_the_peers_machine_confirms_no_overdue_audit_while_another_host_is_connected(monkeypatch):
    def count_unsampled_steps(rotation, worker, audit):
        return 100 * (audit.step_id.step == 3)

    monkeypatch.setattr(SampleRotation, "count_unsampled_steps", count_unsampled_steps)
    simulated, older, newer = start_two_steps(flip_low_bit, 0.1, False)
    simulated.advance_time(20 * SHARD_S)
    assert simulated.pool.step.scheduler.attempts and not newer.sums
    simulated.finish_step(step=older)
    simulated.pool.close_step(older.step_id)
    simulated.finish_step(step=newer)
    assert simulated.counters["audit_mismatch"]
