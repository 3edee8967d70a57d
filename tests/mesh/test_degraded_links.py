"""How soon a plan avoids a link that has become slow or carries no payload. In simulated time."""

import pytest

from tests.mesh.test_progress import list_pairs
from tests.mesh.test_wan_plans import create_mesh
from tests.support.lab_model import Lab, ModelMesh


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
