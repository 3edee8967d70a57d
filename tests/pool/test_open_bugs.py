"""Open bugs of a pool's checks, in simulated time. docs/known-issues.md has a row for each."""

import pytest

from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.transfer.messages import CpuSet, Host
from burstmesh.worker.compute import SumEmitter
from tests.pool.test_canary import inject_fault
from tests.pool.test_evidence import FAULTY_HOST, start_pool
from tests.pool.test_faulty_peer_machine import attempt_step, create_pool_with_faulty_peer
from tests.pool.test_outlier_references import run_steps_of_other_labs
from tests.pool.test_torch_audits import CHUNKS, create_audit, create_term, do_results_agree
from tests.simulator.test_planted_bugs import wrap_method
from tests.support.faulty_hosts import PilotPool, flip_low_bit


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only the worker is refused")
def test_only_host_is_excluded_after_its_first_miscomputation():
    simulated = PilotPool(8, [2], audit_fraction=0.01, plan={"max_shards": 1})
    inject_fault(simulated.list_workers(simulated.machines[0])[0].compute)
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["faulty_worker"])
    assert simulated.get_excluded_hosts()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither party can be confirmed")
def test_healthy_local_worker_computes_beside_one_faulty_remote_host(tmp_path):
    simulated = start_pool(tmp_path, [FAULTY_HOST], audit_fraction=1)
    simulated.add_local_workers(1)
    assert attempt_step(simulated)


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="the verifier shares the fault")
def test_peer_machine_without_another_host_delivers_no_repeatable_wrong_sum():
    simulated = create_pool_with_faulty_peer([], 1, flip_low_bit)
    if attempt_step(simulated):
        simulated.finish_step()


@pytest.mark.xfail(strict=True, raises=ViolationError, reason="a new host's first task is trusted")
def test_host_that_a_restored_backup_does_not_list_delivers_no_wrong_sum(tmp_path):
    simulated = start_pool(tmp_path, [Host("healthy", "boot-8")], audit_fraction=0.01)
    simulated.run_step()
    simulated.corruptions[simulated.add_machine(1, FAULTY_HOST)] = flip_low_bit
    simulated.run_step()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a host has one sample in a turn")
def test_last_sampled_worker_of_a_host_is_found_within_one_turn():
    step_counts = []
    for faulty_index in range(3):
        simulated = PilotPool(3, [3], audit_fraction=1 / 6)
        simulated.run_step()
        faulty = simulated.list_workers(simulated.machines[0])[faulty_index]
        faulty.compute.corrupt_values = flip_low_bit
        while not simulated.counters["audit_mismatch"]:
            simulated.run_unchecked_step()
        step_counts.append(simulated.step_id.step - 1)
    assert max(step_counts) <= 2 + 2  # A turn, and the time for the verdict.


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the model may be irreproducible")
def test_three_differing_results_of_a_custom_model_confirm_nothing():
    audit = create_audit(1.1 * CHUNKS, CHUNKS, cpu_types=("a", "a"))
    audit.is_custom = True
    for gradient_index, values in enumerate(1.11 * CHUNKS):
        audit.add_repeated_term(2, None, gradient_index, create_term(values), "a")
    assert not audit.find_verdict()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it is within the tolerance")
def test_torch_gradient_that_is_a_tenth_too_large_is_a_mismatch_on_another_cpu_type():
    assert not do_results_agree(CHUNKS, 1.1 * CHUNKS, cpu_types=("a", "b"))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="every outlier needs an audit")
def test_healthy_tasks_with_one_very_long_answer_are_only_sampled(monkeypatch):
    def add_unequal_norms(original, emitter, gradient_index, _, norm):
        for index, shard in enumerate(emitter._job.shards):
            original(emitter, gradient_index, shard, norm * (1 if index else 25))

    wrap_method(monkeypatch, SumEmitter, "add_shard_norm", add_unequal_norms)
    simulated = PilotPool(12, [1, 1, 1], audit_fraction=0.01, get_bits=lambda _: 12)
    simulated.run_step()
    simulated.counters.clear()
    for _ in range(3):
        simulated.run_step()
    assert simulated.counters["verification"] + simulated.counters["audit"] <= 3


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the verifier ends the turn")
def test_peer_machine_delivers_one_turn_of_wrong_steps_if_other_labs_overtake_its_audits():
    simulated = PilotPool(1, [], audit_fraction=0.5)
    simulated.set_verifier_launch_delay(0)
    peer_machine = simulated.add_local_workers(1)
    simulated.run_step()
    slow_machine = simulated.add_machine(0)
    slow_machine.cost_factor, slow_machine.core_count = 12, 1
    slow_machine.cpu_set = CpuSet("slow", 1)
    simulated.start_worker(slow_machine)
    last_size, simulated.allows_wrong_sum = simulated.pool.context.chunks[-1].size, lambda _: True
    simulated.corruptions[peer_machine] = lambda v: len(v) == last_size and flip_low_bit(v)
    assert sum(run_steps_of_other_labs(simulated, 16)) <= 4  # A turn of two machines.
