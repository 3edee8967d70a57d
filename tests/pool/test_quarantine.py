"""Quarantine, return and exclusion, in simulated time."""

import random

import pytest

from burstmesh.pool.quarantine import RETURN_MATCH_COUNT
from burstmesh.training.shards import ShardSet
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S


def run_steps_until(simulated, condition, max_step_count):
    """Return the number of steps that have committed a wrong sum."""
    wrong_count = 0
    for _ in range(max_step_count):
        if condition():
            break
        wrong_count += simulated.run_unchecked_step()
    assert condition()
    return wrong_count


def find_worker(simulated, machine):
    return next(w for w in simulated.pool.manager.ready if w.host == machine.host)


@pytest.mark.parametrize("seed", range(4))
def test_the_faulty_host_is_excluded_and_the_healthy_one_returns(seed):
    generator = random.Random(seed)
    host_count = generator.randint(3, 4)
    simulated = PilotPool(12, [4] * host_count, seed=seed, audit_fraction=1 / 12)
    simulated.run_step()
    faulty = generator.choice(simulated.machines)
    simulated.corruptions[faulty] = flip_low_bit
    assert run_steps_until(simulated, simulated.get_quarantined_hosts, 2 * host_count) <= host_count
    assert simulated.counters["quarantine"] == 2
    assert not run_steps_until(simulated, lambda: not simulated.get_quarantined_hosts(), 8)
    assert simulated.get_excluded_hosts() == [faulty.name]
    assert simulated.counters["quarantine_ended"] == 1
    assert simulated.pool.get_capacity().worker_count == 4 * (host_count - 1)


def test_a_quarantined_host_computes_only_duplicates_until_its_twentieth_match():
    simulated = PilotPool(4, [2, 2], plan={"max_shards": 1})
    machine, scheduler_attempts = simulated.machines[0], []
    simulated.pool.hosts.quarantine_hosts([find_worker(simulated, machine)], "may be faulty")
    while simulated.get_quarantined_hosts():
        assert simulated.counters["audit_match"] < RETURN_MATCH_COUNT > simulated.step_id.step
        assert all(a.task.is_audit for a in scheduler_attempts if a.worker.host == machine.host)
        simulated.run_unchecked_step()
        scheduler_attempts += simulated.pool.step.scheduler.attempts.values()
    assert simulated.counters["audit_match"] >= RETURN_MATCH_COUNT
    assert simulated.run_step() < 2.5 * SHARD_S


def test_a_quarantined_host_is_not_excluded_by_the_host_of_its_first_mismatch():
    simulated = PilotPool(2, [1, 1], audit_fraction=0.5)
    healthy, faulty = simulated.machines
    workers = [find_worker(simulated, machine) for machine in simulated.machines]
    simulated.pool.hosts.quarantine_hosts(workers, "had a mismatch")
    simulated.corruptions[faulty] = flip_low_bit
    simulated.pool.set_fault_records(
        simulated.pool.manager.ledger.records.readmit_host(faulty.name)
    )
    for _ in range(3):
        simulated.run_unchecked_step()
    assert simulated.get_quarantined_hosts() == [healthy.name]
    assert not simulated.get_excluded_hosts()


def test_a_lab_without_a_trusted_host_only_votes_until_a_readmission(caplog):
    simulated = PilotPool(2, [1, 1], audit_fraction=1)
    healthy, faulty = simulated.machines
    simulated.corruptions[faulty] = flip_low_bit
    simulated.start_step()
    simulated.advance_time(10 * SHARD_S)
    assert not (simulated.sums or simulated.pool.get_capacity().worker_count)
    assert "quarantined hosts: machine" in simulated.pool.get_status().waiting_for
    assert "this lab only votes" in caplog.text
    simulated.pool.set_fault_records(
        simulated.pool.manager.ledger.records.readmit_host(healthy.name)
    )
    simulated.finish_step()
    assert simulated.get_quarantined_hosts() == [faulty.name]


def test_a_quarantine_reports_the_delivered_steps_and_logs_the_last_match(caplog):
    simulated = PilotPool(2, [1, 1, 1], audit_fraction=0.5)
    simulated.run_unchecked_step()
    assert simulated.counters["audit_match"] == 1
    (audit_attempt,) = (
        a for a in simulated.pool.step.scheduler.attempts.values() if a.task.is_audit
    )
    simulated.pool.quarantine_producers(1, audit_attempt.task.shards, 1, False, "differs")
    assert simulated.retracted_steps == [1] and len(simulated.get_quarantined_hosts()) == 1
    assert "the steps after its last match in step 1" in caplog.text


def test_a_host_that_is_quarantined_in_mid_step_loses_its_sums():
    simulated = PilotPool(3, [1] * 3, get_bits=lambda _: 12)
    simulated.corruptions[faulty := simulated.machines[0]] = flip_low_bit
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.sums) > 3)
    simulated.pool.quarantine_producers(1, ShardSet.from_range(0, 3), 1, True, "has no repetition")
    assert not simulated.get_quarantined_hosts()
    simulated.pool.hosts.quarantine_hosts([find_worker(simulated, faulty)], "is faulty")
    simulated.finish_step()
    assert simulated.counters["late_audit"] == 1


def test_the_peers_machine_stays_quarantined_for_later_workers():
    simulated = PilotPool(2, [1])
    for _ in range(2):
        simulated.pool.quarantine_peer_machine("failed a canary")
    machine = simulated.add_local_workers(1)
    simulated.corruptions[machine] = flip_low_bit
    simulated.run_unchecked_step()
    simulated.run_step()
    assert simulated.counters["quarantine"] == 1
    assert simulated.get_excluded_hosts() == [machine.name]


def test_a_task_without_targets_verifies_no_host():
    """Its gradient is zero, so it matches even on a host that doubles every value."""
    simulated = PilotPool(1, [1, 1])
    model, workers = simulated.scaled_model, list(simulated.pool.manager.ready)
    simulated.pool.hosts.require_verification(workers)
    compute_sum = model.compute_sum
    model.compute_sum = lambda *arguments: 0 * compute_sum(*arguments)
    simulated.run_step()
    assert simulated.counters["audit_match"]
    assert len(simulated.pool.get_status().suspect_hosts) == 2
    del model.compute_sum
    simulated.run_step()
    assert not simulated.pool.get_status().suspect_hosts
