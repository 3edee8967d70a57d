"""A step that waits for one lab's link names that lab. In simulated time."""

from types import SimpleNamespace

import pytest

from burstmesh.mesh.transfer_wait import find_transfer_wait
from burstmesh.monitoring.link_delays import LinkDelays
from burstmesh.monitoring.step_metrics import LastPool, find_last_pools
from tests.mesh.test_progress import start_mesh


@pytest.mark.parametrize(
    ("cause", "expected_text"), [("uplink", "from p02"), ("downlink", "on the links to p02")]
)
@pytest.mark.parametrize("step_count", [1, 4])
def test_every_peer_names_the_lab_whose_link_delays_the_step(step_count, cause, expected_text):
    mesh = start_mesh((4,) * 5)
    for peer in mesh.peers:
        peer.lab.shard_s = 3.0
    mesh.run_steps(step_count)
    assert mesh.world.run_until(
        lambda: mesh.peers[0].node.steps.get_step(mesh.step + 1).is_complete, 20
    )
    mesh.world.run_until(lambda: False, 0.2)
    pairs = [("p02", peer.name) for peer in mesh.peers]
    mesh.network.payload_cuts = {pair if cause == "uplink" else pair[::-1] for pair in pairs}
    assert mesh.world.run_until(lambda: "gradient chunks" in mesh.peers[0].describe_state(), 20)
    mesh.world.run_until(lambda: False, 2)
    assert mesh.world.counters["fault:payload_loss"]
    for peer in mesh.peers:
        assert peer.describe_state().endswith(f"gradient chunks {expected_text}")
        delays = LinkDelays(0.0)
        delays.add_sample(find_transfer_wait(peer.node), 2.0)
        pools = [*delays.close_step(1, 2.0, 2.0), LastPool(1, 3.0, "p00", "host", "audit", 0.1)]
        last_pool = find_last_pools([SimpleNamespace(step=1, last_pools=pools)])[1]
        assert (last_pool.lab, last_pool.cause, last_pool.delay_s) == ("p02", cause, 2.0)
