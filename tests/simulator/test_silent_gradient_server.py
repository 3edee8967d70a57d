"""The only member that still has a step's gradient sends heartbeats, but no payloads."""

from burstmesh.mesh.replication.catch_up import SNAPSHOT_COST_STEPS, CatchUp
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
