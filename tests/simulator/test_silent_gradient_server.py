"""The only member that still has a step's gradient sends heartbeats, but no payloads."""

import pytest

from burstmesh.errors import InputError
from burstmesh.mesh.replication.catch_up import SNAPSHOT_COST_STEPS, CatchUp
from tests.simulator import test_faulty_peers
from tests.support.mesh_simulation import start_simulation


def test_lagging_peer_fetches_another_members_snapshot(monkeypatch):
    simulation, (late, holder, other) = start_simulation(3, step_count=SNAPSHOT_COST_STEPS - 2)
    late.stop()
    last_step = SNAPSHOT_COST_STEPS - 2
    simulation.require_step("without the late peer", last_step, lambda: [holder, other])
    monkeypatch.setattr(CatchUp, "_list_gradient_servers", lambda *_: [holder.name])
    simulation.network.payload_cuts = {(holder.name, late.name)}
    late.start()
    simulation.require_step("during the cut", last_step, lambda: [late])
    assert simulation.world.counters["fault:payload_loss"]


@pytest.mark.parametrize(("prefix", "step_count"), [("gradient-", 8), ("snapshot-", 20)])
def test_lagging_peer_catches_up_although_a_server_cannot_open_its_files(prefix, step_count):
    """Such an error, like EACCES, is no damage. The third member is down."""
    simulation = test_faulty_peers.start_simulation(3, steps=step_count, snapshot_interval_steps=16)
    late, holder, other = peers = list(simulation.peers.values())
    simulation.require_step("at the start", 1, lambda: peers)
    late.stop()
    simulation.require_step("without the late peer", step_count, lambda: [holder, other])
    simulation.world.run_until(lambda: False, 5.0)
    other.stop()
    denied_names = {name for name in holder.disk.list_files() if name.startswith(prefix)}
    failed_names, read, rename = [], holder.disk.read, holder.disk.rename

    def read_unless_denied(name, offset, size):
        if name in denied_names:
            failed_names.append(name)
            raise InputError(f"cannot read {name}: Permission denied")
        return read(name, offset, size)

    def rename_file(source, target):
        denied_names.discard(target)
        rename(source, target)

    holder.disk.read, holder.disk.rename = read_unless_denied, rename_file
    late.start()
    simulation.require_step("with denied reads", step_count, lambda: [late])
    assert failed_names
