"""What a change of members needs before it commits, and what is durable before later votes."""

import pytest

from burstmesh.mesh.decisions.commands import ApproveMembers
from burstmesh.storage.files import WriteError
from tests.support.mesh_simulation import start_simulation


def test_removal_waits_for_a_majority_of_the_remaining_members():
    simulation, (first, second, third) = start_simulation(3)
    third.stop()
    simulation.change_members("remove", second.name)
    simulation.require_step("without the third", 8, lambda: [first, second])
    assert simulation.checker.membership_step == 0

    third.start()
    simulation.finish_run()
    assert [member.name for member in simulation.checker.members] == [first.name, third.name]


def test_proposed_removal_is_not_chosen_without_the_remaining_members():
    simulation, peers = start_simulation(3)
    world = simulation.world
    first, second, third = sorted(peers, key=lambda peer: not peer.node.consensus.is_leader)

    def stop_third(event_name):
        if event_name == "new_proposal" and first.node.consensus.proposal.record.members:
            third.stop()

    assert first.node.consensus.is_leader
    first.on_event = stop_third
    simulation.change_members("remove", second.name)
    assert world.run_until(lambda: third.node is None, 60)
    assert not world.run_until(lambda: simulation.checker.membership_step, 20)

    third.start()
    simulation.finish_run()
    assert simulation.checker.membership_step


@pytest.mark.parametrize("file_name", ["members.toml", "requests.json"])
@pytest.mark.usefixtures("allow_lone_changes")
def test_failed_write_is_repeated_before_any_vote(file_name):
    simulation, (founder,) = start_simulation(1)
    world, failed_steps = simulation.world, []

    def get_write_error(name):
        if name != file_name:
            return None
        failed_steps.append(founder.committed_step)
        return WriteError(f"cannot write {name}")

    founder.get_write_error = get_write_error
    simulation.change_members("add")
    assert world.run_until(lambda: len(failed_steps) >= 10, 60)
    assert len(set(failed_steps)) == 1
    assert not founder.node.is_ready

    founder.get_write_error = lambda name: None
    simulation.finish_run()
    assert len(founder.pinned_members) == 2


@pytest.mark.usefixtures("allow_lone_changes")
def test_old_copy_with_a_matching_vote_digest_obeys_later_pinned_members():
    """The lab has moved to another machine, and returns to the directory that it left behind."""
    simulation, (founder,) = start_simulation(1)
    founder.stop()
    copies = [(disk, disk.copy_contents()) for disk in (founder.disk, founder.vote_digest_disk)]
    founder.start()
    simulation.change_members("add")
    simulation.require_step("with two members", 12, lambda: list(simulation.peers.values()))

    for peer in simulation.peers.values():
        peer.stop()
    simulation.checker.record_disk_damage(founder)
    for disk, contents in copies:
        disk.replace_contents(contents)
    founder.start()
    assert not simulation.world.run_until(lambda: founder.node and founder.node.is_ready, 20)

    for peer in simulation.peers.values():
        peer.start()
    simulation.finish_run()


def test_removal_survives_the_loss_of_both_other_disks():
    """The removed member and one that remains lose their disks once the change is logged."""
    simulation, (first, second, third) = start_simulation(3)
    world, checker = simulation.world, simulation.checker
    third.process.pause()
    simulation.change_members("remove", second.name)
    world.run_until(lambda: checker.membership_step, 3)
    third.stop()
    third.start()
    assert world.run_until(lambda: checker.membership_step, 60)
    for peer in (first, second, third):
        peer.stop(loses_power=True)
    for peer in (first, second):
        checker.record_disk_damage(peer)
        peer.disk.replace_contents({})
    for peer in (first, second, third):
        peer.start()
    simulation.finish_run()


def test_old_copy_learns_that_it_is_superseded_from_a_removed_member():
    """Only the removed member and one that is down know of the copy on the second machine."""
    simulation, (moved, absent, witness, removed) = start_simulation(4, step_count=100)
    world, checker = simulation.world, simulation.checker
    absent.stop()
    moved.stop()
    copies = [(disk, disk.copy_contents()) for disk in (moved.disk, moved.vote_digest_disk)]
    moved.vote_digest_disk.replace_contents({})
    moved.start()
    simulation.require_step("after the move", 4, lambda: [moved, witness, removed])
    members = tuple(member for member in checker.members if member.name != removed.name)
    for peer in (moved, witness, removed):
        peer.submit_decision(ApproveMembers(base=(0, 0), members=members))
    assert world.run_until(lambda: removed.node.membership.step, 60)
    simulation.require_step("after the removal", len(checker.records) + 3, lambda: [moved, witness])

    moved.stop()
    witness.stop()
    checker.record_disk_damage(moved)
    for disk, contents in copies:
        disk.replace_contents(contents)
    moved.pinned_members, moved.pinned_members_step = removed.pinned_members, 0
    moved.start()
    absent.start()
    assert not world.run_until(lambda: absent.committed_step > checker.membership_step, 30)
    assert moved.committed_step == checker.membership_step
    assert not moved.node.is_ready
