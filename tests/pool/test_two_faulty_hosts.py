"""A pool whose only two hosts are faulty in different ways."""

from tests.pool.test_doubt import wait_for_mismatch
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
