"""Forks, outages and restores that overlap a change of members, or undo one."""

import pytest

from tests.simulator.test_disk_repair import change_members, run_until
from tests.support.mesh_simulation import start_simulation


@pytest.mark.parametrize("kind", ["add", "remove", "replace", "move"])
def test_fork_abandons_a_pending_change(kind):
    simulation, _ = start_simulation(3, step_count=8)
    founders = simulation.checker.members
    simulation.change_members(kind)
    assert simulation._fork_run()
    simulation.finish_run()
    assert simulation.world.counters["fork_during_member_change"]
    assert simulation.checker.members == founders


@pytest.mark.parametrize("kind", ["remove", "replace"])
def test_fork_from_before_a_change_removes_the_departed_member(kind, monkeypatch):
    simulation, peers = start_simulation(3, step_count=20)
    simulation.require_step("before the change", 4, lambda: peers)
    step = change_members(simulation, kind, peers[2].name)
    can_fork = simulation.operators._can_fork
    monkeypatch.setattr(
        simulation.operators, "_can_fork", lambda s, stores: s < step and can_fork(s, stores)
    )
    assert simulation._fork_run()
    simulation.finish_run()
    assert simulation.world.counters["fork_with_departed_member"]
    assert [member.name for member in simulation.checker.members] == ["p00", "p01"]


@pytest.mark.parametrize(
    ("peer_count", "kind", "expected_event"),
    [(3, "replace", "start_with_former_key"), (1, "add", "members_copy_used")],
)
@pytest.mark.usefixtures("allow_lone_changes")
def test_restored_members_file_is_replaced(peer_count, kind, expected_event):
    simulation, (peer, *_) = start_simulation(peer_count, step_count=20)
    faults, counters = simulation._peer_faults, simulation.world.counters
    backup = faults._back_up_members(peer)
    change_members(simulation, kind, peer.name)
    run_until(simulation, lambda: not faults.pending_members)
    peer.stop()
    faults._restore_members(peer, backup)
    peer.start()
    run_until(simulation, lambda: counters[expected_event])
    faults.end_all()
    simulation.finish_run()
    assert peer.pinned_members == simulation.checker.members


@pytest.mark.parametrize("removes_departed", [False, True])
def test_fork_from_before_two_departures(removes_departed, monkeypatch):
    simulation, peers = start_simulation(5, step_count=20, keep_interval_steps=1)
    simulation.require_step("before the changes", 4, lambda: peers)
    step = change_members(simulation, "remove", "p04")
    simulation._require_member_change()
    change_members(simulation, "replace", "p03")
    can_fork = simulation.operators._can_fork
    monkeypatch.setattr(
        simulation.operators, "_can_fork", lambda s, stores: s < step and can_fork(s, stores)
    )
    assert simulation._fork_run(removes_departed)
    simulation.finish_run()
    assert simulation.world.counters["fork_with_several_departed_members"]
    assert len(simulation.checker.members) == (3 if removes_departed else 5)


def test_restored_members_file_is_not_taken_for_a_committed_removal():
    simulation, (peer, *_) = start_simulation(3, step_count=20)
    backup = simulation._peer_faults._back_up_members(peer)
    change_members(simulation, "add", peer.name)
    simulation._require_member_change()
    peer.stop()
    simulation._peer_faults._restore_members(peer, backup)
    simulation.change_members("remove", "p03")
    assert simulation._peer_faults.pending_members == peer.pinned_members
    assert not simulation.peers["p03"].is_retired
    peer.start()
    simulation.finish_run()
    assert simulation.peers["p03"].is_retired
