"""The only peer that has logged a change of members loses its disk, and all others reboot."""

import pytest

from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import Simulation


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
        steps = [p.node._store.log.head.step for p in founders if p is not victim]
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
