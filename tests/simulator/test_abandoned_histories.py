"""One member restores a backup of a history that the mesh has abandoned."""

from unittest.mock import Mock

import pytest

from burstmesh.errors import InputError
from burstmesh.mesh.stall import describe_wait
from tests.simulator.test_disk_repair import open_store
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_retrained_steps import approve_amendment, commit_amendment
from tests.support.mesh_simulation import start_simulation


def restore_abandoned_history(has_member_change=False, has_lagging_member=False):
    """Return a simulation and its three stopped peers, of which the last has a longer history."""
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
