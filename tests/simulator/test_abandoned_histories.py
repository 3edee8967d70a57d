"""One member restores a backup of a history that the mesh has abandoned."""

from unittest.mock import Mock

import pytest

from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import Accepted
from burstmesh.storage.log_entries import get_record_hash
from burstmesh.training.record import hash_record
from tests.simulator.test_disk_repair import open_store
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_retrained_steps import approve_amendment, commit_amendment
from tests.support.mesh_simulation import is_fenced, start_simulation


def start_restored_mesh(peer_count):
    """Return the abandoned simulation and its peers, and a mesh that has returned to its step 1."""
    abandoned, old_peers = start_simulation(peer_count, step_count=1000)
    simulation, peers = start_simulation(peer_count, step_count=1000)
    assert simulation.checker.records == abandoned.checker.records
    for peer in peers:
        peer.stop(loses_power=True)  # Like a restore, it leaves no vote digest.
        peer.start()
    assert simulation.world.run_until(lambda: all(map(is_fenced, peers)), 30)
    return abandoned, old_peers, simulation, peers


def restore_abandoned_history(has_member_change=False, has_lagging_member=False, is_removal=False):
    """Return a simulation and its three stopped peers, of which the last has a longer history."""
    abandoned, old_peers, simulation, peers = start_restored_mesh(3)
    if has_lagging_member:
        peers[1].stop()
    running = [peer for peer in peers if peer.node]
    wait_for_step(simulation, commit_amendment(simulation, running, 3) + 3, running)
    wait_for_step(abandoned, len(simulation.checker.records) + 2, old_peers)
    if has_member_change:
        kind, peer = ("remove", old_peers[0]) if is_removal else ("move", old_peers[-1])
        abandoned.change_members(kind, peer.name)
        assert abandoned.world.run_until(lambda: abandoned.checker.membership_step, 60)
    remaining = old_peers[1:] if is_removal else old_peers
    wait_for_step(abandoned, len(abandoned.checker.records) + 3, remaining)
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


def test_lagging_member_follows_a_rebooted_member_that_starts_before_the_stale_one():
    simulation, (healthy, lagging, stale) = restore_abandoned_history(has_lagging_member=True)
    healthy.stop(loses_power=True)
    healthy.start()
    lagging.start()
    step = len(simulation.checker.records)
    assert simulation.world.run_until(lambda: lagging.committed_step == step, 10)
    assert healthy.node.consensus.is_recovering
    stale.start()
    with pytest.raises(InputError, match="contradicts the log"):
        simulation.world.run_until(lambda: False, 10)
    assert simulation.world.current_process is stale.process


@pytest.mark.parametrize("is_removal", [False, True])
def test_lagging_member_copies_no_abandoned_history(is_removal):
    simulation, (_, lagging, stale) = restore_abandoned_history(
        has_member_change=is_removal, has_lagging_member=True, is_removal=is_removal
    )
    lagging.start()
    stale.start()
    simulation.world.run_until(lambda: False, 10)
    for entry in open_store(simulation, lagging).log.scan_current_entries():
        simulation.checker._check_record(lagging, entry.record)


def restore_history_after_reported_step(is_abandoned):
    """The leader stops between its vote and its commit, and the other voter restores a backup.

    Return the record that this voter has reported, and the leader's record of that step at the end.
    """
    abandoned, old_peers, simulation, peers = start_restored_mesh(3)
    world, checker = simulation.world, simulation.checker
    lagging, follower, leader = sorted(peers, key=lambda peer: peer.node.consensus.is_leader)
    lagging.stop()
    contents = follower.disk.copy_contents()

    def cut_link_at_vote(message):
        checker.check_sent_message(follower, message)
        record = leader.node.decision.get_record()
        if isinstance(message, Accepted) and record and record.amendments:
            simulation.network.cuts["test"] = {(follower.name, leader.name)}

    follower.host.on_send = cut_link_at_vote
    step = commit_amendment(simulation, [follower, leader], 900)
    wait_for_step(simulation, step, [follower])
    reported = checker.records[step - 1]
    if (leader.committed_step, leader.node.consensus.accepted_step) != (step - 1, step):
        pytest.fail(f"the leader has logged step {step}, or has not voted for it")
    wait_for_step(abandoned, step + 4, old_peers)
    for peer in (*peers, *old_peers):
        peer.stop()
        peer._checker = Mock()  # It would reject the second history at once.
    del simulation.network.cuts["test"]
    if is_abandoned:
        contents = abandoned.peers[follower.name].disk.copy_contents()
    follower.disk.replace_contents(contents)
    lagging.start()
    follower.start()
    world.run_until(lambda: False, 10)
    leader.start()
    errors = []
    follower.process.on_error = lambda error: (errors.append(error), follower.stop())
    wait_for_step(simulation, step + 6, [leader, lagging])
    assert ["contradicts the log" in str(error) for error in errors] == [True] * is_abandoned
    return hash_record(reported), get_record_hash(leader.node.context.store.log.read_record(step))


def test_vote_preserves_a_reported_step_beside_a_backup_of_the_same_history():
    reported_hash, logged_hash = restore_history_after_reported_step(is_abandoned=False)
    assert logged_hash == reported_hash


def test_vote_preserves_a_reported_step_beside_an_abandoned_history():
    reported_hash, logged_hash = restore_history_after_reported_step(is_abandoned=True)
    assert logged_hash == reported_hash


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
