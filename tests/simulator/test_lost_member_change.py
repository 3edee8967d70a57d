"""The only peer that has logged a change of members loses its disk, and all others reboot."""

import pytest

from burstmesh.mesh.consensus.paxos import Accepted, Chosen
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import Simulation
from tests.support.mesh_simulation import start_simulation


def lose_the_only_logged_change(simulation, kind):
    """Return whether the first peer to pin the new members was alone in having logged them."""
    world, checker = simulation.world, simulation.checker
    founders, victims = list(simulation.peers.values()), []

    def watch_peer(peer):
        save_pinned_members = peer._save_pinned_members

        def save_and_fail(*arguments):
            save_pinned_members(*arguments)
            if not victims:
                victims.append(peer)
                world.call_later(0, lambda: fail_all_peers(peer))

        peer._save_pinned_members = save_and_fail

    def fail_all_peers(victim):
        steps = [p.node.context.store.log.head.step for p in founders if p is not victim]
        if max(steps) >= checker.membership_step:
            return
        world.record_event("fault:lost_member_change")
        for peer in simulation.peers.values():
            peer.stop(loses_power=True)
            world.call_later(0.1, peer.start)
        checker.record_disk_damage(victim)
        victim.disk.replace_contents({})

    for peer in founders:
        watch_peer(peer)
    simulation.require_step("at the start", 1, lambda: founders)
    simulation.change_members(kind)
    simulation.finish_run()
    return world.counters["fault:lost_member_change"]


@pytest.mark.parametrize(
    ("peer_count", "kind"), [(2, "add"), (3, "add"), (3, "remove"), (3, "move"), (4, "replace")]
)
def test_mesh_resumes_without_trusting_a_disk(peer_count, kind):
    simulations = (Simulation(create_scenario(seed, peer_count)) for seed in range(20))
    assert any(lose_the_only_logged_change(simulation, kind) for simulation in simulations)


def start_removal():
    """The removed lab stops its peer when the leader proposes the removal."""
    simulation, peers = start_simulation(3)
    follower, removed, leader = sorted(peers, key=lambda peer: peer.node.consensus.is_leader)

    def stop_at_proposal(event_name):
        if event_name == "new_proposal" and leader.node.consensus.proposal.record.members:
            removed.stop()
            leader.on_event = lambda event_name: None

    leader.on_event = stop_at_proposal
    backup = follower.disk.copy_contents(), follower.members_file
    simulation.change_members("remove", removed.name)
    return simulation, follower, removed, leader, backup


def test_removal_is_not_logged_while_only_one_remaining_member_knows_that_it_is_chosen():
    simulation, follower, removed, leader, _ = start_removal()

    def cut_links(message):
        simulation.checker.check_sent_message(follower, message)
        if isinstance(message, Accepted) and not removed.node:
            simulation.network.cuts["test"] = {(follower.name, leader.name)}

    follower.host.on_send = cut_links
    assert simulation.world.run_until(lambda: follower.node.consensus.state.chosen_change_step, 60)
    assert not simulation.world.run_until(lambda: simulation.checker.membership_step, 30)
    assert not leader.node.consensus.state.chosen_change_step
    follower.stop()
    del simulation.network.cuts["test"]
    follower.start()
    simulation.finish_run()


@pytest.mark.parametrize("reboots_leader", [False, True])
def test_remaining_members_resume_after_the_only_record_of_a_removal_is_lost(reboots_leader):
    simulation, restored, removed, leader, (contents, members_file) = start_removal()
    handle_message = leader.node.consensus.handle_message

    def drop_report(sender, message):
        if not (isinstance(message, Chosen) and sender == restored.name):
            handle_message(sender, message)

    leader.node.consensus.handle_message = drop_report
    assert simulation.world.run_until(lambda: restored.pinned_members_step, 60)
    assert leader.node.context.store.log.head.step < restored.pinned_members_step
    leader.stop(loses_power=reboots_leader)
    assert simulation.world.run_until(lambda: removed.is_retired, 60)
    restored.stop(loses_power=True)
    simulation.checker.record_disk_damage(restored)
    restored.disk.replace_contents(contents)
    restored.members_file = members_file
    restored.start()
    leader.start()
    simulation.finish_run()
    assert not removed.node
