"""A pilot on the peer's machine has a ready worker while other connected pilots still start."""

from unittest.mock import Mock

import pytest

from burstmesh.peer import worker_access
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S

LOCAL_WORKER_ID = "pilot-0000000a-0"


@pytest.fixture(autouse=True)
def replace_host_plan(monkeypatch):
    monkeypatch.setattr(worker_access, "create_host_plan", Mock())


def create_pool(pilot_count):
    """Return a pool without workers, and the server at which `pilot_count` links are open."""
    simulated = PilotPool(1, [], audit_fraction=1, has_earlier_norms=True)
    simulated.set_verifier_launch_delay(0)
    transport = Mock()
    access = worker_access.WorkerAccess(Mock(), Mock(), transport, "127.0.0.1:1")
    access.admit_earlier_credentials()
    transport.is_worker_deferred(Mock(subject={"commonName": "pilot"}))
    for _ in range(pilot_count):
        access.pilots.handle_open(Mock())
    access.update_pilots(Mock(**{"completion.is_confirmed": False}), simulated.pool)
    return simulated, access.pilots


def start_local_worker(simulated, worker_id):
    simulated.launcher._launch_worker(worker_id, simulated.add_local_workers(0))
    simulated.wait_until(lambda: worker_id in {w.name for w in simulated.pool.manager.ready})


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a local worker ends the wait")
@pytest.mark.parametrize("worker_ids", [[LOCAL_WORKER_ID], [LOCAL_WORKER_ID, "pilot-0000000a-1"]])
def test_peer_machine_waits_for_a_starting_remote_pilot(worker_ids):
    simulated, _ = create_pool(pilot_count=2)
    simulated.corruptions[simulated.add_local_workers(0)] = flip_low_bit
    for worker_id in worker_ids:
        start_local_worker(simulated, worker_id)
    simulated.start_step()
    simulated.advance_time(2.5 * SHARD_S)
    simulated.add_machine(1)
    simulated.wait_until(lambda: simulated.sums or simulated.counters["audit_mismatch"])
    assert simulated.counters["audit_mismatch"] and not simulated.sums
