"""Steps that a lone member computes again after damage keep their amendments and members."""

import pytest
from msgspec.structs import replace

from burstmesh.config.run import Amendment
from burstmesh.mesh.decisions.commands import ApproveAmendments, ApproveMembers
from burstmesh.mesh.replication.retention import Retention
from burstmesh.storage.log_entries import scan_entries
from burstmesh.storage.lone_member import LostStepError
from burstmesh.testbed.simulator.vote_checker import read_vote_state
from tests.simulator.test_disk_repair import (
    change_members,
    corrupt_entries,
    corrupt_record,
    flip_byte,
    open_store,
    run_until,
    train_mesh,
)
from tests.simulator.test_faulty_peers import wait_for_step


@pytest.fixture(autouse=True)
def disable_snapshots(monkeypatch, allow_lone_changes):
    """Earlier releases wrote no snapshot at a change of members."""
    monkeypatch.setattr(Retention, "is_snapshot_due", lambda *_: False)


def approve_amendment(simulation, peers, from_step):
    amendments = (
        *simulation.checker.run.amendments,
        Amendment(from_step=from_step, skip_batches=1),
    )
    simulation.operators.approve_list(peers, amendments)
    return amendments


def commit_amendment(simulation, peers, distance):
    """Commit one from `distance` steps ahead, and return the step whose record committed it."""
    records = simulation.checker.records
    amendments = approve_amendment(simulation, peers, len(records) + distance)
    run_until(simulation, lambda: simulation.checker.run.amendments == amendments)
    return next(record.step for record in records if record.amendments == amendments)


def withdraw_new_approval(simulation, peers):
    approve_amendment(simulation, peers, 999)
    for peer in peers:
        simulation.operators.withdraw_approval([peer])


def stop_after_steps(simulation, peer):
    """Return the records that `peer` has reported."""
    wait_for_step(simulation, len(simulation.checker.records) + 6, [peer])
    for member in simulation.peers.values():
        member.stop()
    log = open_store(simulation, peer).log
    return [log.read_record(step) for step in range(1, log.head.step + 1)]


def check_records(simulation, peer, expected):
    peer.start()
    wait_for_step(simulation, len(expected) + 2, [peer])
    log = open_store(simulation, peer).log
    assert [log.read_record(record.step) for record in expected] == expected


def check_irreplaceable_record(simulation, peer, expected, step, has_copy):
    """No computation yields the record of `step`. A lone member's first start copies it."""
    if has_copy:
        peer.start()
        run_until(simulation, lambda: peer.node)
        peer.stop()
        corrupt_entries(simulation, peer, "log", step)
        assert open_store(simulation, peer).log.copied_steps == {step}
        check_records(simulation, peer, expected)
    else:
        corrupt_record(simulation, peer, step)
        with pytest.raises(LostStepError, match=f"fork PEER_DIR --step {step - 1} "):
            check_records(simulation, peer, expected)


def test_lapsed_approval_does_not_commit_in_a_step_that_is_trained_again():
    simulation, (peer,) = train_mesh(1, 4)
    expected = stop_after_steps(simulation, peer)
    approval = ApproveAmendments.from_list((3, 0), (Amendment(from_step=5, skip_batches=1),))
    peer.submit_decision(approval)
    flip_byte(simulation, peer, "gradient-4", 40)
    check_records(simulation, peer, expected)


def test_interrupted_recomputation_keeps_the_amendments():
    simulation, (peer,) = train_mesh(1, 8)
    for _ in range(2):
        commit_amendment(simulation, [peer], 4)
    expected = stop_after_steps(simulation, peer)
    withdraw_new_approval(simulation, [peer])
    flip_byte(simulation, peer, "gradient-4", 40)
    peer.start()
    wait_for_step(simulation, 5, [peer])
    assert peer.committed_step < 8
    peer.stop()
    flip_byte(simulation, peer, "gradient-2", 40)
    check_records(simulation, peer, expected)


def test_address_changes_only_after_the_recomputed_steps():
    simulation, (peer,) = train_mesh(1, 8)
    commit_amendment(simulation, [peer], 4)
    expected = stop_after_steps(simulation, peer)
    withdraw_new_approval(simulation, [peer])
    members = (replace(peer.member, address="moved:0"),)
    peer.submit_decision(ApproveMembers(base=(0, 0), members=members))
    flip_byte(simulation, peer, "gradient-2", 40)
    check_records(simulation, peer, expected)
    assert simulation.checker.membership_step > len(expected)


def test_lost_removal_keeps_the_amendments_that_were_committed_after_it():
    simulation, (peer, other) = train_mesh(2, 4)
    step = change_members(simulation, "remove", other.name)
    wait_for_step(simulation, step + 2, [peer])
    commit_amendment(simulation, [peer], 4)
    expected = stop_after_steps(simulation, peer)
    withdraw_new_approval(simulation, [peer])
    corrupt_record(simulation, peer, step)
    check_records(simulation, peer, expected)


def test_lost_record_whose_amendment_applies_to_its_own_step_is_computed_again():
    simulation, peers = train_mesh(2, 4)
    # The approval would lapse if its step were proposed before the leader has received it.
    workers = [worker for peer in peers for worker in peer.launcher.workers.values()]
    for worker in workers:
        worker.process.pause()
        simulation.world.call_later(2.0, worker.process.resume)
    simulation.world.run_until(lambda: False, 1.0)
    step = commit_amendment(simulation, peers, 1)
    assert simulation.checker.run.amendments[-1].from_step == step
    change_members(simulation, "remove", peers[1].name)
    expected = stop_after_steps(simulation, peers[0])
    corrupt_record(simulation, peers[0], step)
    check_records(simulation, peers[0], expected)


def test_lost_record_that_changes_amendments_and_members_is_computed_again():
    simulation, peers = train_mesh(2, 4)
    approve_amendment(simulation, peers, 900)
    step = change_members(simulation, "remove", peers[1].name)
    expected = stop_after_steps(simulation, peers[0])
    assert expected[step - 2].amendments != expected[step - 1].amendments
    corrupt_record(simulation, peers[0], step)
    check_records(simulation, peers[0], expected)


def test_lost_first_of_two_removals_is_computed_again():
    simulation, (peer, second, third) = train_mesh(3, 4)
    step = change_members(simulation, "remove", third.name)
    change_members(simulation, "remove", second.name)
    expected = stop_after_steps(simulation, peer)
    corrupt_record(simulation, peer, step)
    check_records(simulation, peer, expected)


def test_lost_removal_is_computed_again_after_a_local_edit_of_an_address():
    simulation, (peer, other) = train_mesh(2, 4)
    step = change_members(simulation, "remove", other.name)
    expected = stop_after_steps(simulation, peer)
    peer.pinned_members = (replace(peer.member, address="edited:0"),)
    corrupt_record(simulation, peer, step)
    check_records(simulation, peer, expected)


@pytest.mark.parametrize("has_copy", [False, True])
def test_lost_addition_of_a_member_that_has_left_needs_a_copy(has_copy):
    simulation, (peer,) = train_mesh(1, 4)
    step = change_members(simulation, "add")
    wait_for_step(simulation, step + 3, simulation.peers.values())
    simulation.checker.update_bad_disks()
    change_members(simulation, "remove", max(simulation.peers))
    expected = stop_after_steps(simulation, peer)
    check_irreplaceable_record(simulation, peer, expected, step, has_copy)


@pytest.mark.parametrize("last_event", ["vote", "restart", "lost_gradient"])
def test_lost_end_of_the_log_keeps_its_amendments(last_event):
    """No approval is outstanding, and the checker rejects any step with another result."""
    simulation, (peer,) = train_mesh(1, 4)
    step = commit_amendment(simulation, [peer], 2)
    if last_event != "lost_gradient":
        wait_for_step(simulation, step + 3, [peer])
    peer.stop()
    if last_event == "restart":  # Each one overwrites a vote file, and no step follows.
        pool_config, peer.pool_config = peer.pool_config, replace(peer.pool_config, workers=0)
        for _ in range(2):
            peer.start()
            simulation.world.run_until(lambda: False, 5.0)
            peer.stop()
        peer.pool_config = pool_config
        assert not read_vote_state(peer).accepted
    expected = list(simulation.checker.records)
    withdraw_new_approval(simulation, [peer])
    entries = scan_entries(peer.disk, "log")
    peer.disk.truncate("log", next(s.offset for s in entries if s.entry.record.step == step))
    if last_event == "lost_gradient":
        flip_byte(simulation, peer, f"gradient-{step}", 40)
    simulation.checker.record_disk_damage(peer)
    check_records(simulation, peer, expected)


@pytest.mark.parametrize("has_copy", [False, True])
def test_lost_record_whose_list_the_next_step_replaces_needs_a_copy(has_copy):
    simulation, peers = train_mesh(2, 4)
    step = commit_amendment(simulation, peers, 90)
    amendments = approve_amendment(simulation, peers, 99)
    run_until(simulation, lambda: simulation.checker.run.amendments == amendments)
    change_members(simulation, "remove", peers[1].name)
    expected = stop_after_steps(simulation, peers[0])
    assert expected[step].amendments == amendments
    check_irreplaceable_record(simulation, peers[0], expected, step, has_copy)
