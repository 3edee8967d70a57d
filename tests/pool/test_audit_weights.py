"""Weights that change during an audit are found by their hashes, and accuse no other host."""

import pytest

from tests.pool.test_background_audits import (
    create_pool_with_slow_host,
    get_reserved_worker,
    run_until_event,
)
from tests.support.faulty_hosts import PilotPool
from tests.support.pool_simulation import SHARD_S

CHUNK_INDEX = 5


def check_only_exclusion(simulated, machine):
    status = simulated.pool.get_status()
    assert list(status.excluded_hosts) == [machine.name]
    assert f"weight chunk {CHUNK_INDEX}" in status.excluded_hosts[machine.name]
    assert not status.suspect_hosts and not simulated.counters["audit_mismatch"]


@pytest.mark.parametrize("fault_s", [0.01 * SHARD_S, 0.6 * SHARD_S])
def test_a_changed_weight_in_an_audit_excludes_only_its_host(fault_s):
    simulated = PilotPool(1, [1, 1], get_bits=lambda _: 12, audit_fraction=1)
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: simulated.counters["audit"] == 2)
    simulated.advance_time(fault_s)
    (task,) = simulated.pool.scheduler.assignments[0].audits
    auditor = simulated.get_worker(task.role.worker)
    auditor.session.worker.store.buffers[CHUNK_INDEX][0] ^= 1
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    check_only_exclusion(simulated, auditor.machine)
    simulated.finish_step()


def test_a_changed_weight_in_a_background_audit_excludes_only_its_host():
    simulated, slow_machine = create_pool_with_slow_host(50)
    run_until_event(simulated, "background_audit")
    store = get_reserved_worker(simulated).session.worker.store
    simulated.wait_until(lambda: CHUNK_INDEX in store.buffers)
    store.buffers[CHUNK_INDEX][0] ^= 1
    simulated.wait_until(lambda: not simulated.pool.estimator.reserved_worker)
    check_only_exclusion(simulated, slow_machine)
    simulated.finish_step()
