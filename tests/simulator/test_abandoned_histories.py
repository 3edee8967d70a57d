"""One member restores a backup of a history that the mesh has abandoned."""

from unittest.mock import Mock

import pytest

from burstmesh.errors import InputError
from burstmesh.storage.log_entries import get_record_hash
from burstmesh.training.record import hash_record
from tests.simulator.test_disk_repair import open_store
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_retrained_steps import approve_amendment, commit_amendment
from tests.support.mesh_simulation import start_simulation


def restore_abandoned_history(has_member_change=False, has_lagging_member=False, is_longer=True):
    """Return a simulation and its three stopped peers, of which the last has another history."""
    abandoned, old_peers = start_simulation(3, step_count=1000)
    simulation, peers = start_simulation(3, step_count=1000)
    if has_lagging_member:
        peers[1].stop()
    running = [peer for peer in peers if peer.node]
    wait_for_step(simulation, commit_amendment(simulation, running, 3) + 3, running)
    wait_for_step(abandoned, len(simulation.checker.records) + 2, old_peers)
    if has_member_change:
        abandoned.change_members("move", old_peers[-1].name)
        assert abandoned.world.run_until(lambda: abandoned.checker.membership_step, 60)
    wait_for_step(abandoned, len(abandoned.checker.records) + 3, old_peers)
    if not is_longer:
        wait_for_step(simulation, len(abandoned.checker.records) + 3, running)
    for peer in (*peers, *old_peers):
        peer.stop()
        peer._checker = Mock()  # It would reject the second history at once.
    peers[-1].disk.replace_contents(old_peers[-1].disk.copy_contents())
    peers[-1].members_file = old_peers[-1].members_file
    return simulation, peers


def test_abandoned_change_of_members_ends_no_peer_of_the_majority():
    simulation, (healthy, _, stale) = restore_abandoned_history(has_member_change=True)
    healthy.start()
    stale.start()
    simulation.world.run_until(lambda: False, 10)
    assert stale.node.membership.step > healthy.committed_step
    assert stale.node.list_unresolved_contradictions() == [healthy.name]


def test_lagging_member_copies_no_abandoned_history():
    simulation, (_, lagging, stale) = restore_abandoned_history(has_lagging_member=True)
    lagging.start()
    stale.start()
    simulation.world.run_until(lambda: False, 10)
    for entry in open_store(simulation, lagging).log.scan_current_entries():
        simulation.checker._check_record(lagging, entry.record)


@pytest.mark.parametrize("delay_s", [0, 0.05, 0.3, 1, 10])
@pytest.mark.parametrize("is_longer", [True, False], ids=["longer", "shorter"])
@pytest.mark.parametrize("lagging_disk", ["current", "rebooted", "wiped"])
def test_only_the_member_with_the_abandoned_history_exits(lagging_disk, is_longer, delay_s):
    simulation, peers = restore_abandoned_history(has_lagging_member=True, is_longer=is_longer)
    (healthy, lagging, stale), world, exited = peers, simulation.world, []
    if lagging_disk != "current":
        lagging.stop(loses_power=True)
    if lagging_disk == "wiped":
        lagging.disk.replace_contents({})

    def start_peer(peer):
        def handle_error(error):
            assert isinstance(error, InputError) and "contradicts the log" in str(error)
            exited.append(peer)
            peer.stop()

        peer.start()
        peer.process.on_error = handle_error

    start_peer(lagging)
    start_peer(stale)
    world.run_until(lambda: False, delay_s)
    start_peer(healthy)
    world.run_until(lambda: False, 10)
    assert exited == [stale]
    expected = simulation.checker.records[-1]
    record = open_store(simulation, lagging).log.read_record(expected.step)
    assert get_record_hash(record) == hash_record(expected)


def test_restart_does_not_confirm_an_abandoned_history():
    simulation, (_, lagging, stale) = restore_abandoned_history(has_lagging_member=True)
    step = open_store(simulation, lagging).log.head.step
    lagging.start()
    for _ in range(2):
        stale.start()
        simulation.world.run_until(lambda: False, 5)
        assert stale.name in lagging.node.neighbors.reachable
        stale.stop()
    assert lagging.committed_step == step


def test_restored_member_serves_the_change_without_which_its_quorum_has_no_link():
    simulation, (founder, wiped) = start_simulation(2, step_count=1000)
    backup = founder.disk.copy_contents(), founder.members_file
    simulation.change_members("add")
    assert simulation.world.run_until(lambda: not simulation._peer_faults.pending_members, 100)
    peers = list(simulation.peers.values())
    wait_for_step(simulation, len(simulation.checker.records) + 2, peers)
    for peer in peers:
        peer.stop(loses_power=True)
        peer._checker = Mock()  # It tolerates only one bad disk.
    founder.disk.replace_contents(backup[0])
    founder.members_file = backup[1]
    wiped.disk.replace_contents({})
    assert len(founder.pinned_members) == 2 and len(wiped.pinned_members) == 3
    for peer in peers:
        peer.start()
    wait_for_step(simulation, len(simulation.checker.records) + 2, peers)


def test_contradicting_histories_with_equal_weights_blame_no_machine(caplog):
    meshes = [start_simulation(2, step_count=1000) for _ in range(2)]
    for from_step, (simulation, peers) in enumerate(meshes, 900):
        approve_amendment(simulation, peers, from_step)
        wait_for_step(simulation, 6, peers)
        for peer in peers:
            peer.stop()
            peer._checker = Mock()  # It would reject the second history at once.
    (_, old_peers), (simulation, peers) = meshes
    peers[-1].disk.replace_contents(old_peers[-1].disk.copy_contents())
    for peer in peers:
        peer.start()
    simulation.world.run_until(lambda: "is faulty" in caplog.text, 20)
    assert "is faulty" not in caplog.text
