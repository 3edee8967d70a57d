"""One member restores a backup of a history that the mesh has abandoned."""

from functools import partial
from unittest.mock import Mock

import msgspec
import pytest
from msgspec.structs import replace

from burstmesh.config.approvals import get_approver_id
from burstmesh.config.run import Amendment
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import Accepted
from burstmesh.mesh.consensus.voter import decode_vote_state
from burstmesh.mesh.stall import describe_wait
from burstmesh.storage.log_entries import get_record_hash
from burstmesh.storage.votes import VoteFile
from burstmesh.testbed.simulator.network import SimulatedLink
from burstmesh.training.record import hash_record
from tests.simulator.test_disk_repair import open_store
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_retrained_steps import approve_amendment, commit_amendment
from tests.support.mesh_simulation import start_simulation


def restore_abandoned_history(has_member_change=False, has_lagging_member=False, is_removal=False):
    """Return a simulation and its three stopped peers, of which the last has a longer history."""
    abandoned, old_peers = start_simulation(3, step_count=1000)
    simulation, peers = start_simulation(3, step_count=1000)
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


def test_lagging_member_copies_no_abandoned_history():
    simulation, (_, lagging, stale) = restore_abandoned_history(has_lagging_member=True)
    lagging.start()
    stale.start()
    simulation.world.run_until(lambda: False, 10)
    for entry in open_store(simulation, lagging).log.scan_current_entries():
        simulation.checker._check_record(lagging, entry.record)


@pytest.mark.parametrize("has_member_change", [False, True])
@pytest.mark.parametrize("loses_power", [False, True], ids=["restart", "reboot"])
def test_restored_log_stays_withheld_until_the_majority_ends_its_peer(
    has_member_change, loses_power
):
    simulation, (healthy, lagging, stale) = restore_abandoned_history(has_member_change, True)
    lagging_step = open_store(simulation, lagging).log.head.step
    committed_step = len(simulation.checker.records)
    lagging.start()
    stale.start()
    simulation.world.run_until(lambda: False, 3)
    stale.stop(loses_power)
    stale.start()
    simulation.world.run_until(lambda: False, 7)
    assert lagging.committed_step == lagging_step
    assert describe_wait(lagging.node, "").endswith(f"confirm the restored log of {stale.name}")

    healthy.start()
    with pytest.raises(InputError, match="contradicts the log"):
        simulation.world.run_until(lambda: False, 10)
    assert simulation.world.current_process is stale.process
    stale.stop()
    wait_for_step(simulation, committed_step + 2, [healthy, lagging])
    for entry in list(open_store(simulation, lagging).log.scan_current_entries())[:committed_step]:
        simulation.checker._check_record(lagging, entry.record)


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


def restore_history_after_reported_step(is_abandoned, has_leader_rebooted=False):
    """The leader stops between its vote and its commit, and the other voter restores a backup.

    Return the record that this voter has reported, and the leader's record of that step at the end.
    """
    abandoned, old_peers = start_simulation(3, step_count=1000)
    simulation, peers = start_simulation(3, step_count=1000)
    world, checker = simulation.world, simulation.checker
    lagging, follower, leader = sorted(peers, key=lambda peer: peer.node.consensus.is_leader)
    lagging.stop()
    contents = follower.disk.copy_contents()

    def cut_link_at_vote(message):
        checker.check_sent_message(follower, message)
        if isinstance(message, Accepted) and leader.node.consensus.proposal.record.amendments:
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
    if has_leader_rebooted:
        leader.stop(loses_power=True)
    lagging.start()
    follower.start()
    errors = []

    def handle_exit(error):
        errors.append(error)
        follower.stop()

    follower.process.on_error = handle_exit
    world.run_until(lambda: False, 10)
    leader.start()
    wait_for_step(simulation, step + 6, [leader, lagging])
    assert all("contradicts the log" in str(error) for error in errors)
    assert is_abandoned or not errors
    return hash_record(reported), get_record_hash(leader.node.context.store.log.read_record(step))


def test_vote_preserves_a_reported_step_beside_a_backup_of_the_same_history():
    reported_hash, logged_hash = restore_history_after_reported_step(is_abandoned=False)
    assert logged_hash == reported_hash


def test_vote_preserves_a_reported_step_beside_an_abandoned_history():
    reported_hash, logged_hash = restore_history_after_reported_step(is_abandoned=True)
    assert logged_hash == reported_hash


def test_lagging_member_copies_no_abandoned_history_that_is_shorter_than_the_committed_one():
    simulation, (stale, lagging, healthy) = restore_abandoned_history(has_lagging_member=True)
    stale.disk.replace_contents(stale.disk.copy_contents())
    stale.vote_digest_disk.replace_contents({})
    healthy.disk.copy_count = 0  # The longer history is the committed one, after a reboot.
    head = open_store(simulation, healthy).log.head
    simulation.network.cuts["test"] = {(healthy.name, lagging.name), (lagging.name, healthy.name)}
    for peer in stale, lagging, healthy:
        peer.start()
    simulation.world.run_until(lambda: False, 10)
    assert stale.node.neighbors.reachable.keys() == {lagging.name, healthy.name}
    assert lagging.committed_step == 1 < stale.committed_step < head.step


def create_lost_vote(monkeypatch, is_logged_once=False):
    """Return a simulation and its stopped peers. The first has a vote that the others outvoted.

    With `is_logged_once`, the second has logged that step, and the third has only voted for it.
    """
    simulation, peers = start_simulation(3, step_count=1000)
    world, send = simulation.world, SimulatedLink.send
    approver, other, leader = sorted(peers, key=lambda peer: peer.node.consensus.is_leader)
    amendments = (Amendment(from_step=900, skip_batches=1),)
    simulation.operators.approve_list([leader, approver], amendments)

    def send_until_proposal(link, *arguments, **options):
        proposal = leader.node.consensus.proposal
        if proposal and proposal.record.amendments:
            simulation.network.cuts["test"] = {(leader.name, p.name) for p in (approver, other)}
        send(link, *arguments, **options)

    with monkeypatch.context() as patches:
        patches.setattr(SimulatedLink, "send", send_until_proposal)
        world.run_until(lambda: "test" in simulation.network.cuts, 30)
    world.run_until(lambda: False, 0.3)
    lost_record = leader.node.consensus.state.accepted.record
    leader.stop()
    approval = approver.approvals.amendments[get_approver_id(approver.member)]
    simulation.operators._save_approval(approver, replace(approval, is_withdrawn=True))

    def cut_link_at_vote(sender, recipient, message):
        simulation.checker.check_sent_message(sender, message)
        if isinstance(message, Accepted) and not sender.node.consensus.is_leader:
            simulation.network.cuts["test"] = {(sender.name, recipient.name)}

    if is_logged_once:
        approver.host.on_send = partial(cut_link_at_vote, approver, other)
        other.host.on_send = partial(cut_link_at_vote, other, approver)
        step = lost_record.step
        assert world.run_until(lambda: step in (approver.committed_step, other.committed_step), 30)
        other, approver = sorted([approver, other], key=lambda peer: peer.committed_step)
        assert (other.committed_step, other.node.consensus.accepted_step) == (step - 1, step)
        for peer in approver, other:
            peer.host.on_send = partial(simulation.checker.check_sent_message, peer)
    else:
        wait_for_step(simulation, lost_record.step + 2, [approver, other])
    assert hash_record(simulation.checker.records[lost_record.step - 1]) != hash_record(lost_record)
    approver.stop()
    other.stop()
    del simulation.network.cuts["test"]
    return simulation, (leader, approver, other)


@pytest.mark.parametrize("is_mesh_restored", [False, True], ids=["cut_link", "restored_mesh"])
def test_lost_vote_does_not_contradict_a_restored_log(monkeypatch, is_mesh_restored):
    simulation, peers = create_lost_vote(monkeypatch)
    voter, holder, restored = peers
    if not is_mesh_restored:
        simulation.network.cuts["test"] = {(voter.name, holder.name), (holder.name, voter.name)}
    for peer in peers if is_mesh_restored else [restored]:
        simulation.checker.record_disk_damage(peer)
        peer.disk.replace_contents(peer.disk.copy_contents())
        peer.vote_digest_disk.replace_contents({})
    for peer in peers:
        peer.start()
    assert simulation.world.run_until(lambda: restored.node, 10)
    assert restored.node.consensus.is_restored
    wait_for_step(simulation, len(simulation.checker.records) + 2, peers)


def remove_data_id_from_votes(peer):
    """Rewrite the vote state as an earlier release wrote it, and remove its digest."""
    vote_file = VoteFile(peer.disk, None)
    vote_file.write(
        msgspec.msgpack.encode(msgspec.structs.astuple(decode_vote_state(vote_file))[:-1])
    )
    peer.vote_digest_disk.replace_contents({})


@pytest.mark.parametrize("is_logged_once", [False, True], ids=["logged_twice", "logged_once"])
@pytest.mark.parametrize("case", ["move", "reboot", "wipe", "upgrade"])
def test_lost_vote_stalls_no_majority_that_needs_recovery(monkeypatch, case, is_logged_once):
    simulation, peers = create_lost_vote(monkeypatch, is_logged_once)
    _, holder, other = peers
    for peer in holder, other:
        simulation.checker.record_disk_damage(peer)
        peer.vote_digest_disk.replace_contents({})
        if case == "upgrade":
            remove_data_id_from_votes(peer)
        elif case == "move" or peer is holder:
            peer.disk.replace_contents(peer.disk.copy_contents())
        elif case == "wipe":
            peer.disk.replace_contents({})
    for peer in peers:
        peer.start()
    assert simulation.world.run_until(lambda: holder.node, 10)
    assert holder.node.consensus.is_recovering
    assert holder.node.consensus.is_restored == (case != "upgrade")
    wait_for_step(simulation, len(simulation.checker.records) + 2, peers)


def test_lost_vote_is_not_reported_as_a_contradiction_while_a_member_is_down(monkeypatch):
    simulation, (voter, holder, _) = create_lost_vote(monkeypatch)
    holder.disk.replace_contents(holder.disk.copy_contents())
    holder.vote_digest_disk.replace_contents({})
    voter.start()
    holder.start()
    simulation.world.run_until(lambda: False, 5)
    assert holder.node.consensus.is_restored
    assert voter.name in holder.node.neighbors.reachable
    assert holder.node.list_unresolved_contradictions() == []


def test_both_of_two_restored_histories_report_their_contradiction():
    simulation, (shorter, lagging, longer) = restore_abandoned_history(has_lagging_member=True)
    shorter.disk.replace_contents(shorter.disk.copy_contents())
    shorter.vote_digest_disk.replace_contents({})
    for peer in shorter, lagging, longer:
        peer.start()
    simulation.world.run_until(lambda: False, 10)
    assert lagging.committed_step == 1
    assert longer.node.list_unresolved_contradictions() == [shorter.name]
    assert shorter.node.list_unresolved_contradictions() == [longer.name]
