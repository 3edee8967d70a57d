"""A mesh resumes although only a member that must recover has the latest steps."""

import pytest

from burstmesh.mesh.consensus.decision import LOST_STEP_TIMEOUT_S
from burstmesh.storage.lone_member import LostStepError
from tests.simulator.test_disk_repair import open_store
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_log_copy import create_profile
from tests.simulator.test_unreproducible_steps import wait_for_exits
from tests.support.mesh_simulation import start_simulation


@pytest.mark.parametrize("is_wiped", [False, True], ids=["restored", "wiped"])
def test_majority_recovers_while_one_link_of_the_member_with_the_longest_log_is_cut(is_wiped):
    simulation, peers = start_simulation(3 if is_wiped else 4, step_count=1000)
    holder, *connected, distant = peers
    backups = {peer: peer.disk.copy_contents() for peer in peers[1:]}
    if is_wiped:
        distant.stop()
    wait_for_step(simulation, 6, [holder, *connected])
    for peer in peers:
        peer.stop(loses_power=not (is_wiped and peer is distant))
    for peer in connected if is_wiped else backups:
        simulation.checker.record_disk_damage(peer)
        peer.disk.replace_contents({} if is_wiped else backups[peer])
    steps = [open_store(simulation, peer).log.head.step for peer in peers]
    assert steps[0] > max(steps[1:])

    simulation.network.cuts["test"] = {(holder.name, distant.name), (distant.name, holder.name)}
    for peer in peers:
        peer.start()
    wait_for_step(simulation, steps[0] + 3, [*connected, distant])
    assert distant.name not in holder.node.neighbors.reachable


def restore_live_backup(has_member_change, is_noisy=False, worker_counts=None):
    """Start three restored peers. Only the first has logged later steps, without their state."""
    simulation, peers = start_simulation(
        3, 1000, worker_counts, snapshot_interval_steps=64, worker_profile=create_profile(is_noisy)
    )
    holder = peers[0]
    wait_for_step(simulation, 3, peers)
    for peer in peers:
        peer.stop()
    backups = {peer: (peer.disk.copy_contents(), peer.members_file) for peer in peers}
    for peer in peers:
        peer.start()
    if has_member_change:  # The backups can have the gradient of the next step.
        wait_for_step(simulation, len(simulation.checker.records) + 1, peers)
        simulation.change_members("move", peers[-1].name)
        simulation.world.run_until(lambda: holder.pinned_members_step, 100)
    wait_for_step(simulation, len(simulation.checker.records) + 2, peers)

    def has_holder_every_step():
        """A step that no backup has is given up, and the fence then takes its slot."""
        has_votes = any(peer.node and peer.node.consensus.state.accepted for peer in peers)
        return holder.committed_step == len(simulation.checker.records) and not has_votes

    assert simulation.world.run_until(has_holder_every_step, 30)
    for peer in peers:
        peer.stop(loses_power=True)
    contents = backups[holder][0] | {"log": holder.disk.copy_contents()["log"]}
    backups[holder] = contents, holder.members_file
    for peer, (contents, members_file) in backups.items():
        simulation.checker.record_disk_damage(peer)
        peer.disk.replace_contents(contents)
        peer.members_file = members_file
        peer.start()
    simulation.world.run_until(lambda: holder.node, 10)
    is_outdated, logged_step = holder.node.membership.is_outdated, holder.node.catch_up.known_step
    if is_outdated != has_member_change or logged_step <= holder.committed_step:
        pytest.fail(f"is_outdated is {is_outdated}, and logged_step is {logged_step}")
    return simulation, peers


def test_mesh_recomputes_the_logged_steps_of_a_live_backup():
    """The checker rejects a second record of any step."""
    simulation, peers = restore_live_backup(has_member_change=False, worker_counts=[0, 1, 1])
    wait_for_step(simulation, len(simulation.checker.records) + 2, peers)


@pytest.mark.parametrize(
    ("worker_counts", "is_noisy"), [([1, 0, 0], False), ([0, 1, 1], False), (None, True)]
)
def test_mesh_names_a_fork_if_a_live_backup_has_logged_a_change_of_members(worker_counts, is_noisy):
    """The member that has pinned the change must not vote, so no leader can plan the step."""
    simulation, peers = restore_live_backup(True, is_noisy, worker_counts)
    simulation.world.run_until(lambda: False, 5)
    holder, step = peers[0], peers[0].committed_step

    def check_peers():
        assert not (holder.node.consensus.is_member or holder.node.is_ready)
        assert max(peer.committed_step for peer in peers) == step

    simulation.world.run_until(check_peers, LOST_STEP_TIMEOUT_S - 10)
    for error in wait_for_exits(simulation, peers):
        assert isinstance(error, LostStepError)
        assert f"fork PEER_DIR --step {step} " in str(error)
