"""A pool with two hosts that are faulty in different ways."""

import pytest

from burstmesh.pool.presence import ABSENCE_TIMEOUT_S
from burstmesh.transfer.messages import Host
from tests.pool.test_doubt import wait_for_mismatch
from tests.pool.test_outlier_references import scale_values
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S


def test_a_contradicted_host_does_not_confirm_itself_after_an_unrelated_verdict():
    simulated = PilotPool(1, [1, 1], audit_fraction=1)
    faulty, other = simulated.machines
    simulated.corruptions[faulty] = flip_low_bit
    wait_for_mismatch(simulated)
    manager = simulated.pool.manager
    worker = next(worker for worker in manager.ready if worker.host == other.host)
    manager.exclude_host(worker, "holds a sum that contradicts its checksum")
    simulated.advance_time(10 * SHARD_S)
    assert not simulated.sums
    simulated.add_machine(1)
    simulated.add_machine(1)
    simulated.finish_step()
    assert set(simulated.get_excluded_hosts()) == {faulty.name, other.name}


@pytest.mark.parametrize("host", [None, Host("clone", "boot-1")], ids=["hosts", "clones"])
def test_a_verdict_on_one_of_three_results_leaves_the_other_two_in_dispute(host):
    simulated = PilotPool(1, [], get_bits=lambda _: 12, audit_fraction=1)
    machines = [simulated.add_machine(1, host) for _ in range(3)]
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.get_computing_workers()) == 2)
    outlying = simulated.get_worker(simulated.tasks[0].role.worker).machine
    faulty, healthy = (machine for machine in machines if machine is not outlying)
    simulated.corruptions |= {outlying: scale_values(1000), faulty: scale_values(4)}
    simulated.wait_until(lambda: simulated.counters["faulty_worker"])
    simulated.kill_workers(healthy)
    simulated.advance_time(3 * ABSENCE_TIMEOUT_S)
    assert not simulated.sums
