"""A pilot on the peer's machine has a ready worker while other connected pilots still start."""

from unittest.mock import Mock

import pytest

from burstmesh.peer import worker_access
from burstmesh.pool.workers import RESTART_TIMEOUT_S
from tests.support.faulty_hosts import PilotPool, flip_low_bit
from tests.support.pool_simulation import SHARD_S

LOCAL_WORKER_ID = "pilot-0000000a-0"
UNCOUNTED_PILOT = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a pilot's link does not identify its workers"
)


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


@pytest.mark.parametrize(
    "worker_ids",
    [
        [LOCAL_WORKER_ID],
        [LOCAL_WORKER_ID, "pilot-0000000a-1"],
        pytest.param(["standalone"], marks=UNCOUNTED_PILOT, id="worker_without_pilot"),
        pytest.param([LOCAL_WORKER_ID, "pilot-0000000b-0"], marks=UNCOUNTED_PILOT, id="new_pilot"),
    ],
)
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


@pytest.mark.parametrize(
    ("pilot_count", "worker_ids"),
    [
        (0, [LOCAL_WORKER_ID]),
        (1, [LOCAL_WORKER_ID]),
        (2, [LOCAL_WORKER_ID, "pilot-0000000b-0"]),
        (0, ["standalone"]),
        (1, ["standalone"]),
    ],
)
def test_pool_without_a_starting_pilot_does_not_wait(pilot_count, worker_ids):
    simulated, _ = create_pool(pilot_count)
    assert simulated.pool.manager.get_restart_deadline() is not None
    for worker_id in worker_ids:
        start_local_worker(simulated, worker_id)
    assert simulated.pool.manager.get_restart_deadline() is None
    assert simulated.run_step() < 3 * SHARD_S
    simulated.kill_workers(simulated.add_local_workers(0))
    simulated.wait_until(lambda: not simulated.pool.manager.ready)
    assert simulated.pool.manager.get_restart_deadline() is None


@pytest.mark.parametrize("event", ["local_worker", "remote_worker", "disconnect", "timeout"])
def test_wait_for_a_second_pilot_ends(event):
    simulated, server = create_pool(pilot_count=1)
    start_local_worker(simulated, LOCAL_WORKER_ID)
    server.handle_open(link := Mock())
    simulated.start_step()
    simulated.advance_time(2 * SHARD_S)
    assert "waits for a remote worker" in simulated.pool.get_status().waiting_for
    if event == "local_worker":
        start_local_worker(simulated, "pilot-0000000b-0")
    elif event == "remote_worker":
        simulated.add_machine(1)
    elif event == "disconnect":
        server.handle_close(link)
    simulated.advance_time(RESTART_TIMEOUT_S if event == "timeout" else 3 * SHARD_S)
    assert simulated.is_step_finished
    simulated.finish_step()
