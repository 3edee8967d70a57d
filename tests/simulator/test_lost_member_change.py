"""The only peer that has logged a change of members loses its disk, and all others reboot."""

import pytest

from burstmesh.mesh.consensus.paxos import Accepted
from burstmesh.testbed.simulator.runtime import ViolationError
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


def restore_the_only_record_of_a_removal():
    """Return the simulation, and the removed peer, which its lab has stopped."""
    simulation, peers = start_simulation(3)
    world, checker = simulation.world, simulation.checker
    restored, removed, leader = sorted(peers, key=lambda peer: peer.node.consensus.is_leader)
    contents, members_file = restored.disk.copy_contents(), restored.members_file

    def cut_links_at_vote(message):
        checker.check_sent_message(restored, message)
        if isinstance(message, Accepted) and restored.node.consensus.state.accepted.record.members:
            simulation.network.cuts["test"] = {(restored.name, p.name) for p in (removed, leader)}

    def stop_at_proposal(event_name):
        if event_name == "new_proposal" and leader.node.consensus.proposal.record.members:
            removed.stop()

    restored.host.on_send, leader.on_event = cut_links_at_vote, stop_at_proposal
    simulation.change_members("remove", removed.name)
    assert world.run_until(lambda: removed.is_retired, 60)
    assert leader.committed_step < checker.membership_step == restored.pinned_members_step
    restored.stop(loses_power=True)
    leader.stop()
    del simulation.network.cuts["test"]
    checker.record_disk_damage(restored)
    restored.disk.replace_contents(contents)
    restored.members_file = members_file
    restored.start()
    leader.on_event = lambda event_name: None
    leader.start()
    return simulation, removed


@pytest.mark.xfail(
    strict=True, raises=ViolationError, reason="no remaining disk shows that the removal committed"
)
def test_remaining_members_resume_after_the_only_record_of_a_removal_is_lost():
    simulation, _ = restore_the_only_record_of_a_removal()
    simulation.finish_run()


def test_restart_of_the_removed_peer_recovers_the_lost_removal():
    simulation, removed = restore_the_only_record_of_a_removal()
    removed.is_retired = False
    removed.start()
    simulation.finish_run()
    assert removed.is_retired
