"""Weights that change during an audit are found by their hashes, and accuse no other host."""

import pytest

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
    (task,) = simulated.pool.step.scheduler.assignments[0].audits
    auditor = simulated.get_worker(task.role.worker)
    auditor.session.worker.store.buffers[CHUNK_INDEX][0] ^= 1
    simulated.wait_until(lambda: simulated.is_step_finished or simulated.counters["audit_mismatch"])
    check_only_exclusion(simulated, auditor.machine)
    simulated.finish_step()
