"""A fault at a multiple of `keep_interval_steps` delays its snapshot, but does not lose it."""

import pytest

from burstmesh.mesh.replication import retention
from burstmesh.testbed.simulator.peer import restore_state
from tests.simulator.test_faulty_peers import (
    flip_at_event,
    run_at_event,
    start_simulation,
    wait_for_step,
)

PERMANENT_STEP = 5


def fill_disk(simulation, peer):

    def limit_capacity():
        peer.disk.capacity_bytes = 0
        simulation.world.call_later(3.0, lambda: setattr(peer.disk, "capacity_bytes", None))
        return True

    run_at_event(peer, "apply", limit_capacity)


def flip_before_apply(simulation, peer):
    def flip_significant_bit():
        peer.node.replica.state.weights.view("u4")[0] ^= 1 << 26
        simulation.checker.record_memory_fault(peer)
        return True

    run_at_event(peer, "commit", flip_significant_bit)


FAULTS = {
    "flip before the apply": flip_before_apply,
    "flip after the apply": lambda s, peer: flip_at_event(s, peer, "weights", "apply"),
    "full disk": fill_disk,
}


@pytest.mark.parametrize("member_count", [1, 3])
@pytest.mark.parametrize("step_count", [PERMANENT_STEP, 9])
@pytest.mark.parametrize("fault_name", FAULTS)
def test_permanent_step_is_stored_despite_a_fault(caplog, member_count, step_count, fault_name):
    simulation = start_simulation(member_count, step_count, 100, PERMANENT_STEP)
    world, peer = simulation.world, next(iter(simulation.peers.values()))
    assert peer.committed_step < PERMANENT_STEP - 1
    assert world.run_until(
        lambda: peer.committed_step == PERMANENT_STEP - 1 and not peer.node.replica.is_busy, 60
    )
    FAULTS[fault_name](simulation, peer)
    world.run_events(world.time + 10)
    simulation.finish_run()
    assert "No space left" in caplog.text or peer.node.replica.fault_count == 1
    store, _ = restore_state(simulation.scenario, peer.disk.copy_synced())
    assert store.is_snapshot_intact(PERMANENT_STEP)


def test_permanent_checkpoint_is_read_again_after_the_scrub_interval(monkeypatch):
    simulation = start_simulation(1, 30, 2, PERMANENT_STEP)
    (peer,) = peers = list(simulation.peers.values())
    wait_for_step(simulation, 14, peers)
    store, read_steps = peer.node.retention._store, []
    assert PERMANENT_STEP not in store.unverified_steps
    is_intact = store.is_snapshot_intact
    monkeypatch.setattr(store, "is_snapshot_intact", lambda s: read_steps.append(s) or is_intact(s))
    wait_for_step(simulation, 20, peers)
    assert PERMANENT_STEP not in read_steps
    monkeypatch.setattr(retention, "SCRUB_INTERVAL_S", 0.001, raising=False)
    wait_for_step(simulation, 28, peers)
    assert PERMANENT_STEP in read_steps
