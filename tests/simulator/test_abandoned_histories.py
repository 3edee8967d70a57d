"""One member restores a backup of a history that the mesh has abandoned."""

from unittest.mock import Mock

import pytest

from burstmesh.errors import InputError
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_retrained_steps import commit_amendment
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
