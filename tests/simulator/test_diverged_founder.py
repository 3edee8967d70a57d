"""A restored founder has trained alone, but not up to the change of members, and then rejoins."""

from unittest.mock import Mock

import pytest

from burstmesh.config.run import Amendment
from burstmesh.errors import InputError
from burstmesh.mesh.replication.retention import Retention
from tests.simulator.test_restored_lone_member import create_backup, restore_backup
from tests.support.mesh_simulation import start_simulation


@pytest.fixture(params=[False, True], ids=["replay", "snapshot"])
def diverged_mesh(request, monkeypatch, allow_lone_changes):
    """Return a simulation whose peers are stopped, the founder with a second history, the rest."""
    if not request.param:
        monkeypatch.setattr(Retention, "is_snapshot_due", lambda *_: False)
    simulation, (founder,) = start_simulation(1, step_count=100)
    world, checker = simulation.world, simulation.checker
    backup = create_backup(founder)
    simulation.operators.approve_list([founder], (Amendment(from_step=4, skip_batches=1),))
    simulation.require_step("alone", 20 if request.param else 8, lambda: [founder])
    for _ in range(2):
        simulation.change_members("add")
        assert world.run_until(lambda: not simulation._peer_faults.pending_members, 100)
        peers = list(simulation.peers.values())
        simulation.require_step("after the change", len(checker.records) + 2, peers.copy)
    pinned = founder.pinned_members, founder.pinned_members_step, founder._pinned_record_hash
    for peer in peers:
        peer.stop()
    founder._checker = Mock()
    restore_backup(simulation, founder, backup)
    assert world.run_until(lambda: founder.committed_step >= 6, 100)
    assert (
        founder.node.replica.head.checksum != checker.records[founder.committed_step - 1].checksum
    )
    founder.stop()
    founder.pinned_members, founder.pinned_members_step, founder._pinned_record_hash = pinned
    return simulation, founder, peers[1:]


def test_member_without_data_fetches_nothing_from_the_founder(diverged_mesh):
    simulation, founder, (wiped, intact) = diverged_mesh
    wiped.disk.replace_contents({})
    simulation.checker.record_disk_damage(wiped)
    founder.start()
    wiped.start()
    simulation.world.run_until(lambda: False, 10)
    assert founder.name in wiped.node.neighbors.reachable and wiped.committed_step == 0
    founder.stop()
    intact.start()
    simulation.world.run_until(lambda: intact.node, 1)
    step = intact.committed_step
    assert simulation.world.run_until(lambda: wiped.committed_step >= step > 6, 100)


def test_founder_stops_with_instructions(diverged_mesh):
    simulation, founder, others = diverged_mesh
    for peer in (founder, *others):
        peer.start()
    with pytest.raises(InputError, match="has trained apart from the other members"):
        simulation.world.run_until(lambda: False, 30)
