"""How soon a plan avoids a link that has become slow or carries no payload. In simulated time."""

import pytest

from tests.mesh.test_progress import list_pairs
from tests.mesh.test_wan_plans import create_mesh
from tests.support.lab_model import GRADIENT_S, Lab, ModelMesh


@pytest.mark.parametrize("rate_share", [0.6, 0.3])
def test_a_moderately_slower_link_loses_its_chunks_within_three_steps(rate_share):
    mesh = create_mesh([Lab(link_share=0.3) for _ in range(4)])
    mesh.run_steps(4)
    assert len(mesh.plans[4].owners["p03"]) == 12
    mesh.peers[3].lab.link_share *= rate_share
    mesh.run_steps(4)
    assert len(mesh.plans[8].owners.get("p03", ())) < 6


@pytest.mark.parametrize(
    "pairs",
    [list_pairs("p01", "p02"), list_pairs("p00", "p01") | list_pairs("p00", "p02")],
    ids=["one link", "two links"],
)
def test_cut_payloads_delay_the_first_step_of_fast_pools_as_briefly_as_a_later_one(pairs):
    labs = [Lab(120, core_count=120, shard_s=0.02, transfer_s=0.0) for _ in range(3)]
    mesh = ModelMesh(labs, 4000)
    mesh.bytes_per_s *= 20
    mesh.network.payload_cuts = pairs
    (first_step_s,) = mesh.run_steps(1)
    assert mesh.world.counters["fault:payload_loss"]
    assert first_step_s < 45


def create_pipelined_mesh(lab_count):
    labs = [Lab(shard_s=6, transfer_s=1, peer_slowdown=25) for _ in range(lab_count)]
    mesh = ModelMesh(labs, 256 * lab_count, has_shared_links=True, gradient_delay=1)
    mesh.world.job_stall_probability = 0.0
    return mesh


def test_a_slowdown_of_all_links_drops_no_lab(caplog):
    mesh = create_pipelined_mesh(6)
    mesh.wan.rate_noise = 0.15
    mesh.run_steps(4)
    for peer in mesh.peers:
        peer.lab.link_share = 0.2
    durations_s = mesh.run_steps(5)
    assert "no delivery" not in caplog.text and max(durations_s) < 2 * GRADIENT_S / 0.2
    assert min(min(mesh.count_shards(step)) for step in mesh.plans) > 200
    for heartbeat in mesh.peers[0].node.get_peers().values():
        assert heartbeat.speed.uplink.bytes_per_s == pytest.approx(0.2 * mesh.bytes_per_s, rel=0.2)


def test_a_restarted_lab_has_shards_in_the_first_step_that_begins_after_its_replay():
    mesh = create_pipelined_mesh(5)
    mesh.run_steps(4)
    peer = next(peer for peer in mesh.peers if not peer.node.consensus.is_leader)
    peer.stop()
    mesh.run_steps(3)
    peer.start()
    assert mesh.world.run_until(lambda: peer.committed_step == mesh.step, 60)
    step = 1 + max(step for step, _, _ in mesh.started)
    mesh.run_steps(step - mesh.step)
    assert step <= 11 and mesh.plans[step].count_shards(peer.name) > 200
