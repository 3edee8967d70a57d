"""The verifier miscomputes for a while, beside healthy hosts."""

import pytest

from tests.pool.test_faulty_peer_machine import attempt_step
from tests.support.faulty_hosts import PilotPool, flip_low_bit


def start_pool(host_count):
    simulated = PilotPool(
        2, [1] * host_count, get_bits=lambda _: 12, audit_fraction=0.5, has_earlier_norms=True
    )
    while not simulated.counters["verification"]:
        simulated.run_step()
    return simulated


def attempt_steps(simulated, step_count):
    """Return whether the last one finishes."""
    for _ in range(step_count):
        simulated.failures.clear()
        is_finished = attempt_step(simulated)
    return is_finished


@pytest.mark.parametrize("host_count", [1, 2])
def test_a_faulty_verifier_process_is_replaced_and_convicts_no_host(host_count):
    simulated = start_pool(host_count)
    (verifier,) = simulated.verifiers
    verifier.compute.corrupt_values = flip_low_bit
    assert attempt_steps(simulated, 12)
    assert simulated.counters["audit_mismatch"] and verifier not in simulated.verifiers
    assert not simulated.counters["faulty_worker"]


def test_a_fault_of_the_peer_ends_the_verifiers_process():
    simulated = start_pool(1)
    (verifier,) = simulated.verifiers
    simulated.pool._handle_peer_fault("a test's fault")
    simulated.advance_time(1)
    assert verifier not in simulated.verifiers


def test_a_machine_that_two_hosts_have_contradicted_convicts_neither_after_its_repair():
    simulated = start_pool(2)
    peer_machine = simulated.add_local_workers(0)
    simulated.corruptions[peer_machine] = flip_low_bit
    assert not attempt_steps(simulated, 8)
    assert len(simulated.pool.manager.ledger.list_opponents()) == 2
    simulated.corruptions[peer_machine] = None
    assert attempt_steps(simulated, 4)
    assert not simulated.counters["faulty_worker"]
