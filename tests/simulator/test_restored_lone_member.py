"""A whole directory is restored, and its member has been the only one at some step."""

import pytest

from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import VoteState
from burstmesh.mesh.decisions.commands import ApproveMembers
from burstmesh.mesh.replication.retention import Retention
from burstmesh.storage import identity
from burstmesh.testbed.simulator.runner import run_scenario
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.training.record import SlotId
from tests.support.mesh_simulation import start_simulation

pytestmark = pytest.mark.usefixtures("allow_lone_changes")


def commit_members(simulation, members):
    checker, peers = simulation.checker, [simulation.peers[member.name] for member in members]
    approval = ApproveMembers(base=(checker.membership_step, 0), members=members)
    for peer in simulation.peers.values():
        peer.submit_decision(approval)
    assert simulation.world.run_until(lambda: checker.members == members, 60)
    simulation.require_step("after the change", len(checker.records) + 2, lambda: peers)


def create_backup(peer):
    return peer.disk.copy_contents(), peer.pinned_members, peer.request_file


def restore_backup(simulation, peer, backup):
    """`backup` is from before the first change of members. The machine reboots."""
    peer.stop(loses_power=True)
    simulation.checker.record_disk_damage(peer)
    contents, peer.pinned_members, peer.request_file = backup
    peer.disk.replace_contents(contents)
    peer.pinned_members_step, peer._pinned_record_hash = 0, b""
    peer.start()


@pytest.mark.parametrize("is_interrupted", [False, True])
def test_replay_of_lone_steps_is_no_recovery(is_interrupted, monkeypatch):
    monkeypatch.setattr(Retention, "is_snapshot_due", lambda *_: False)  # It would skip the steps.
    simulation, (restored, other) = start_simulation(2, step_count=100)
    world, checker = simulation.world, simulation.checker
    backup, founders = create_backup(restored), checker.members
    commit_members(simulation, founders[:1])
    lone_step = checker.membership_step
    commit_members(simulation, founders)
    restore_backup(simulation, restored, backup)
    assert world.run_until(lambda: restored.committed_step >= lone_step, 60)
    assert restored.committed_step < checker.membership_step
    assert not restored.node.is_ready

    if is_interrupted:
        other.stop()
        restored.stop(loses_power=True)
        restored.start()
        assert not world.run_until(lambda: restored.node and restored.node.is_ready, 20)
        assert lone_step <= restored.committed_step < checker.membership_step
        other.start()
    simulation.finish_run()


def test_lone_member_that_fetches_a_change_of_members_recovers_again():
    voter = Consensus("a", VoteState(), is_trusted=False, nonce=1)
    voter.advance(SlotId(5), ["a"], 0, is_member=True)
    assert voter.state.is_recovered
    voter.advance(SlotId(6), ["a", "b"], 6, is_member=True)
    assert voter.is_recovering


def test_restored_founder_that_no_member_reaches_does_not_vote(monkeypatch):
    with monkeypatch.context() as patch:  # The last format whose releases could grow a run.
        patch.setattr(identity, "FORMAT_VERSION", 3)
        simulation, (founder,) = start_simulation(1, step_count=100)
    backup = create_backup(founder)
    simulation.change_members("add")
    simulation.require_step("with two members", 12, lambda: list(simulation.peers.values()))
    for peer in simulation.peers.values():
        peer.stop()
    restore_backup(simulation, founder, backup)
    assert not simulation.world.run_until(lambda: founder.node and founder.node.is_ready, 20)
    assert simulation.world.counters["earlier_lone_directory_refused"] == 1


def test_promises_hold_until_a_lone_members_backup_has_been_restored():
    for seed in range(200):
        outcome = run_scenario(create_scenario(seed, 1, ("membership_change", "disk_rollback")))
        assert outcome.failure is None, f"seed {seed}: {outcome.failure}"
        if outcome.counters["lone_members_rollback"]:
            return
    pytest.fail("no seed has restored a lone member's backup")
