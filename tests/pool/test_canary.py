"""Canaries in simulated time. `finish_step` checks every sum."""

import itertools

import pytest

from burstmesh.testbed.simulator import workers
from burstmesh.testbed.simulator.engine import compute_canary
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S


def inject_fault(compute, is_canary_wrong=lambda _: True):
    compute.corrupt_values, compute.is_canary_wrong = flip_low_bit, is_canary_wrong


@pytest.mark.parametrize("faulty_core", range(3))
def test_a_host_with_one_faulty_core_is_quarantined_before_any_task(faulty_core):
    simulated = PilotPool(4, [1])
    simulated.launcher.on_load = lambda worker: inject_fault(
        worker.compute, lambda index: index % 3 == faulty_core
    )
    faulty = simulated.add_machine(3)
    assert simulated.get_quarantined_hosts() == [faulty.name]
    simulated.run_step()
    assert simulated.get_excluded_hosts() == [faulty.name] and not simulated.list_workers(faulty)


def test_a_later_fault_is_found_within_two_attempts_and_its_step_is_retracted():
    simulated = PilotPool(8, [1, 1], audit_fraction=0.01, plan={"max_shards": 1})
    simulated.run_step()
    inject_fault(simulated.list_workers(simulated.machines[0])[0].compute)
    simulated.run_step()
    assert simulated.counters["canary_mismatch"] == 1
    assert simulated.get_quarantined_hosts() == [simulated.machines[0].name]


@pytest.mark.parametrize("audit_fraction", [0, 0.005, 0.01])
def test_canaries_take_twice_the_audit_fraction_of_the_cpu_time(audit_fraction):
    simulated, step_count = PilotPool(4, [1], audit_fraction=audit_fraction), 5
    for _ in range(step_count):
        simulated.run_step()
        simulated.advance_time(SHARD_S / 4)
    simulated.pool.reset()
    simulated.advance_time(SHARD_S / 4)
    (worker,) = simulated.pool.manager.ready
    expected_s = 2 * audit_fraction * worker.report.cpu_s
    assert worker.report.canary_cpu_s == pytest.approx(expected_s, abs=SHARD_S / 20)
    assert simulated.pool.get_status().counters["canary"] == worker.report.canary_count > 0


def test_a_peer_that_contradicts_its_own_answer_quarantines_no_host(monkeypatch):
    call_indices = itertools.count()

    def compute_faulty_canary(seed, precision):
        return compute_canary(seed + (not next(call_indices)), precision)

    monkeypatch.setattr(workers, "compute_canary", compute_faulty_canary)
    simulated = PilotPool(2, [1, 1])
    assert simulated.failures == ["the peer has computed two answers for canary 0"]
    simulated.failures.clear()
    simulated.start_worker(simulated.machines[0])
    simulated.run_step()
    assert not simulated.counters["quarantine"]


def test_no_host_is_quarantined_while_other_labs_dispute_the_peers_answer():
    simulated = PilotPool(8, [1, 1], audit_fraction=0.01, plan={"max_shards": 1})
    simulated.is_canary_disputed = lambda: True
    inject_fault(simulated.list_workers(simulated.machines[0])[0].compute)
    simulated.run_unchecked_step()
    assert simulated.counters["canary_mismatch"] and not simulated.counters["quarantine"]
    assert not simulated.list_workers(simulated.machines[0])


def test_the_answer_of_a_repeated_step_is_computed_again(monkeypatch):
    call_indices, answers = itertools.count(), []
    monkeypatch.setattr(workers, "compute_canary", lambda *_: bytes([next(call_indices)]))
    simulated = PilotPool(8, [])
    simulated.handle_pool_canary = lambda step, answer, _: answers.append((step, *answer))
    for step in (1, 2, 2):
        simulated.start_step(step)
        simulated.advance_time(1)
    assert answers == [(1, 0), (2, 1), (2, 2)]


def test_a_hosts_second_failed_canary_excludes_it():
    simulated = PilotPool(8, [])
    simulated.launcher.on_load = lambda worker: inject_fault(worker.compute)
    machine = simulated.add_machine(1)
    assert simulated.get_quarantined_hosts() == [machine.name]
    simulated.start_worker(machine)
    simulated.start_step()
    assert simulated.get_excluded_hosts() == [machine.name]
    assert "excluded hosts: machine" in simulated.pool.get_status().waiting_for
