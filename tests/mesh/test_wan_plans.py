"""Estimates and plans on links that flows share. In simulated time, at the 355M model's ratios."""

import re

import pytest

from burstmesh.monitoring.monitor import _describe_shortfall
from tests.support.lab_model import Lab, ModelMesh


def create_mesh(labs):
    mesh = ModelMesh(labs, 128 * len(labs), has_shared_links=True, noise=0.05)
    mesh.world.job_stall_probability = 0.0
    return mesh


def check_plans(mesh):
    """Every step has had one plan, in which every lab computes."""
    for step, plan in mesh.plans.items():
        assert plan.version[1] == 1 and all(mesh.count_shards(step))


def check_estimates(mesh):
    for peer in mesh.peers:
        speed = peer.node.get_peers()[peer.name].speed
        for direction, rate in (("up", speed.uplink), ("down", speed.downlink)):
            assert rate.bytes_per_s == pytest.approx(
                mesh.wan.get_rate(peer.name, direction), rel=0.2
            )


@pytest.mark.parametrize("lab_count", [4, 16])
def test_equal_noisy_links_are_measured_before_the_first_plan(lab_count):
    mesh = create_mesh([Lab(link_share=0.2) for _ in range(lab_count)])
    mesh.wan.rate_noise = 0.2
    assert mesh.world.run_until(lambda: mesh.started, 30)
    check_estimates(mesh)
    mesh.run_steps(24 // lab_count)
    check_estimates(mesh)
    check_plans(mesh)


@pytest.mark.parametrize(
    "slow_lab", [Lab(link_share=0.2), Lab(link_share=0.5, uplink_share=0.2)], ids=["both", "uplink"]
)
def test_a_slower_link_that_can_keep_up_computes_and_owns_no_chunks(slow_lab):
    mesh = create_mesh([*(Lab(link_share=0.5) for _ in range(3)), slow_lab])
    mesh.run_steps(6)
    check_estimates(mesh)
    check_plans(mesh)
    assert not any("p03" in plan.owners for plan in mesh.plans.values())


def test_a_peer_with_a_quarter_of_the_cpu_loses_chunks_first():
    mesh = create_mesh([Lab(peer_slowdown=slowdown) for slowdown in (20, 20, 20, 80)])
    mesh.run_steps(6)
    assert all(all(mesh.count_shards(step)) for step in mesh.plans)
    *other_counts, slow_count = (len(mesh.plans[6].owners.get(p.name, ())) for p in mesh.peers)
    assert len(mesh.plans[1].owners["p03"]) == 12 and slow_count < 9 < min(other_counts)


def test_a_lab_that_cannot_keep_up_is_named_with_the_batch_that_it_needs():
    mesh = create_mesh([Lab(), Lab(), Lab(), Lab(link_share=0.05)])
    assert max(mesh.run_steps(3)[1:]) < 30
    node = mesh.peers[1].node
    ((name, shortfall),) = node.leadership.find_lagging_labs(node.get_peers()).items()
    assert name == "p03" and 2000 < shortfall.batch_sequences < 8000
    assert re.fullmatch(r"[2-5]\.\dx its uplink", _describe_shortfall(shortfall))


@pytest.mark.parametrize("is_leader", [False, True], ids=["relayed leader", "leading relay"])
def test_relays_own_the_chunks_and_a_killed_one_drops_no_other_lab(is_leader):
    labs = [Lab() if i < 2 else Lab(link_share=0.2, is_relayed=True) for i in range(7)]
    mesh = create_mesh(labs)
    mesh.run_steps(2)
    check_plans(mesh)
    check_estimates(mesh)
    assert mesh.plans[2].owners.keys() == {"p00", "p01"}
    leader = mesh.peers[0 if is_leader else 2]
    for peer in mesh.peers:
        peer.node.election.resign(0 if peer is leader else 10)
    assert mesh.world.run_until(lambda: leader.node.consensus.is_leader, 10)
    mesh.run_steps(1)
    mesh.peers[0].stop()
    mesh.run_steps(2)
    assert mesh.wan.failover_ends_at
    assert [mesh.count_shards(step).count(0) for step in (4, 5)] == [1, 1]


LATE_PROBE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="after step 1, the leader probes one lab a step"
)


@pytest.mark.parametrize(
    ("index", "step"), [(0, 3), pytest.param(2, 3, marks=LATE_PROBE), (2, 4), (3, 5)]
)
def test_the_only_fast_link_is_measured_up_to_the_sum_of_the_others(index, step):
    mesh = create_mesh([Lab(link_share=1.0 if i == index else 0.2) for i in range(4)])
    mesh.run_steps(step)
    peer = mesh.peers[index]
    speed = peer.node.get_peers()[peer.name].speed
    assert (speed.uplink.bytes_per_s or 0) > 0.5 * mesh.bytes_per_s
    assert len(mesh.plans[step].owners[peer.name]) > 20
    mesh.run_steps(6 - step)
    speed = peer.node.get_peers()[peer.name].speed
    assert (speed.uplink.bytes_per_s or 0) > 0.5 * mesh.bytes_per_s
    assert len(mesh.plans[6].owners[peer.name]) > 20


def test_a_killed_relay_costs_at_most_two_short_steps():
    labs = [Lab(4, 4, shard_s=0.5, transfer_s=0.0, is_relayed=index > 1) for index in range(5)]
    mesh = ModelMesh(labs, 20, has_shared_links=True)
    mesh.bytes_per_s *= 50
    mesh.wan.has_standby_links = True
    mesh.world.job_stall_probability = 0.0
    step_s = sum(mesh.run_steps(8)[4:]) / 4
    mesh.peers[0].stop()
    assert sum(mesh.run_steps(3)) < 5 * step_s
    assert mesh.wan.failover_ends_at
