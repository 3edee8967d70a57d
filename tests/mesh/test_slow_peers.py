"""Plans count each peer's optimizer pass and bytes against its cores. The times are simulated."""

import random
from itertools import pairwise
from statistics import mean

import pytest

from burstmesh.mesh.messages import (
    Capacity,
    CpuReport,
    Heartbeat,
    Overruns,
    PoolReport,
    SpeedReport,
)
from burstmesh.mesh.planning.cpu_meter import CpuMeter
from burstmesh.mesh.planning.peer_estimate import estimate_labs, estimate_workload
from burstmesh.mesh.planning.solver import find_lagging_labs, solve_step, solve_with_hysteresis
from burstmesh.pool.capacity import Throughput
from tests.support.lab_model import Lab, ModelMesh

HOST_COUNTS = (25, 22, 18, 15, 12, 8, 4, 1, 25, 20, 15, 15, 12, 10, 6, 2)
RECORDED_PASSES = ((28, 2.3), (24, 2.7), (33, 2.3), (20, 2.6), (33, 2.4), (30, 2.5))
"""The seconds and cores of a contended peer's passes among those labs. The others' took 7 or 14."""
WORKLOAD = estimate_workload(2048, 340_000_000, majority=9, window=2)


def estimate_recorded_labs(pass_s, core_count, overrun=1.0):
    peers = {}
    for index, host_count in enumerate(HOST_COUNTS):
        cores, update_s = (core_count, pass_s) if index == 11 else ((6, 7), (3.2, 14))[index > 7]
        overruns = Overruns(tuple((step, overrun) for step in range(1, 5)), None, 15.0)
        throughput = Throughput(3.0, 8 * host_count / 11)
        peers[f"p{index:02}"] = Heartbeat(
            pool=PoolReport(
                capacity=Capacity(11 * host_count, 8 * host_count, throughput, overruns, None, 2)
            ),
            speed=SpeedReport(lan_bytes_per_s=125e6, cpu=CpuReport(cores, cores * update_s, 12e-9)),
        )
    return estimate_labs(peers, 5)


@pytest.mark.parametrize("overrun", [1.0, 2.0, 5.0])
@pytest.mark.parametrize(("pass_s", "core_count"), RECORDED_PASSES)
def test_the_recorded_slow_peer_gets_no_work_at_any_common_overrun(pass_s, core_count, overrun):
    labs = estimate_recorded_labs(pass_s, core_count, overrun)
    division = solve_step(labs, WORKLOAD, labs)
    assert "p11" not in division.shard_counts and len(division.shard_counts) >= 13
    assert not division.chunk_shares["p11"]
    shortfall = find_lagging_labs(labs, WORKLOAD, division)["p11"]
    assert shortfall.resource == "peer's cores"
    labs = estimate_recorded_labs(
        pass_s / shortfall.ratio / 1.1, core_count * shortfall.ratio * 1.1
    )
    assert "p11" in solve_with_hysteresis(labs, WORKLOAD, labs, division.shard_counts).shard_counts


@pytest.mark.parametrize("pass_s", range(14, 26))
def test_noise_of_a_tenth_in_a_peers_cores_changes_its_role_at_most_once(pass_s):
    generator, names, roles = random.Random(pass_s), ["p11"], []
    for _ in range(12):
        factor = generator.uniform(0.95, 1.05)
        labs = estimate_recorded_labs(pass_s * factor, 2.5 / factor)
        names = solve_with_hysteresis(labs, WORKLOAD, labs, names).shard_counts
        roles.append("p11" in names)
    assert sum(earlier != later for earlier, later in pairwise(roles)) <= 1


def add_step(meter, core_count, pass_bytes=0, stall_s=0.0):
    """A pass takes 8 CPU-s, and a byte 1e-8."""
    meter.add_sample(10.0, 2.0, 200_000_000, is_pass=False)
    meter.add_sample(stall_s, 0.0, 0, is_pass=True)
    cpu_s = 8.0 + pass_bytes * 1e-8
    for _ in range(20):
        meter.add_sample(cpu_s / core_count / 20, cpu_s / 20, pass_bytes // 20, is_pass=True)
    meter.finish_pass()
    return meter.report


def test_the_meter_separates_the_pass_from_its_bytes_and_ignores_a_stall():
    meter = CpuMeter()
    for _ in range(4):
        report = add_step(meter, 4.0, pass_bytes=300_000_000)
    assert (report.update_cpu_s, report.cpu_s_per_byte) == pytest.approx((8.0, 1e-8))
    assert add_step(meter, 4.0, stall_s=1.5).core_count == pytest.approx(4.0)
    assert add_step(meter, 1.0).core_count == pytest.approx(1.0)
    assert add_step(meter, 4.0).core_count == pytest.approx(4.0)


def create_mesh(labs, **options):
    shard_count = 128 * sum(bool(lab.worker_count) for lab in labs)
    mesh = ModelMesh(labs, shard_count, noise=0.03, has_shared_links=True, **options)
    mesh.world.job_stall_probability = 0.0
    return mesh


@pytest.mark.parametrize("is_leader", [False, True])
def test_a_peer_that_loses_its_cores_votes_without_work_until_it_has_them_again(is_leader):
    mesh = create_mesh([Lab(peer_core_count=8) for _ in range(4)], gradient_delay=1)
    step_s = mean(mesh.run_steps(6)[2:])
    peer = next(p for p in mesh.peers if p.node.consensus.is_leader == is_leader)
    peer.lab.peer_core_count = 1.5
    assert mean(mesh.run_steps(10)[4:]) < 1.1 * step_s * 4 / 3
    assert not any(mesh.plans[s].count_shards(peer.name) for s in range(11, 17))
    assert not any(peer.name in mesh.plans[s].owners for s in range(11, 17))
    node = next(p.node for p in mesh.peers if p.node.consensus.is_leader)
    assert node.get_peers()[peer.name].is_ready
    assert node.leadership.find_lagging_labs(node.get_peers())[peer.name].resource == "peer's cores"
    peer.lab.peer_core_count = 8
    mesh.run_steps(12)
    has_shards = [bool(mesh.plans[s].count_shards(peer.name)) for s in range(17, 29)]
    assert has_shards == sorted(has_shards) and all(has_shards[7:])
    assert mesh.plans[28].count_shards(peer.name) == pytest.approx(128, rel=0.2)


@pytest.mark.parametrize("gradient_delay", [0, 1])
@pytest.mark.parametrize("voter_count", [0, 1, 2])
def test_the_only_lab_with_workers_computes_however_slow_its_peer_is(voter_count, gradient_delay):
    labs = [Lab(peer_core_count=1.5), *(Lab(0, peer_core_count=8) for _ in range(voter_count))]
    mesh = create_mesh(labs, gradient_delay=gradient_delay)
    assert max(mesh.run_steps(5)) < 100
    assert {tuple(plan.list_contributors()) for plan in mesh.plans.values()} == {("p00",)}


@pytest.mark.parametrize("lab_count", [2, 3])
def test_unequal_peers_of_a_tiny_model_keep_their_shards(lab_count):
    """Fixed costs take most of a step."""
    labs = [Lab(4, 4, shard_s=0.2, transfer_s=0.0, peer_slowdown=1 + i) for i in range(lab_count)]
    mesh = ModelMesh(labs, 4 * lab_count)
    mesh.bytes_per_s *= 50
    mesh.world.job_stall_probability = 0.0
    mesh.run_steps(40)
    assert all(all(mesh.count_shards(step)) for step in range(3, 41))


def test_the_chunks_of_a_link_that_collapses_move_within_the_step(caplog):
    caplog.set_level("INFO")
    mesh = create_mesh([Lab() for _ in range(6)])
    step_s = mesh.run_steps(3)[-1]
    peer = next(peer for peer in mesh.peers if not peer.node.consensus.is_leader)
    assert mesh.world.run_until(lambda: (4, peer.name) in [row[:2] for row in mesh.started], 10)
    assert peer.name in peer.node.steps.get_plans()[4].owners
    peer.lab.link_share = 0.02
    assert mesh.run_steps(1)[0] < 2.5 * step_s
    assert f"step 4: moving the chunks of {peer.name}" in caplog.text
    # Its pool has computed its sum, which would take 175 s to leave.
    assert f"step 4: reassigning the shards of {peer.name}" in caplog.text
    assert peer.name not in mesh.plans[4].owners and "no delivery" not in caplog.text


@pytest.mark.parametrize(("direct_share", "max_gradients"), [(0.0, 7.0), (0.7, 3.2), (1.0, 2.0)])
def test_plans_use_direct_pairs_and_drop_no_busy_relay(direct_share, max_gradients, caplog):
    labs = [Lab(link_share=0.2, is_relayed=index > 1) for index in range(8)]
    mesh = create_mesh(labs, gradient_delay=1)
    mesh.wan.connect_pairs(direct_share, random.Random(0))
    durations_s = mesh.run_steps(4)
    assert "no delivery" not in caplog.text
    assert all(all(mesh.count_shards(step)) for step in mesh.plans)
    assert mean(durations_s[2:]) < max_gradients * 3.5 / 0.2
    assert (len(mesh.plans[4].owners) > 4) == (direct_share > 0)


@pytest.mark.parametrize("slowdown", [{"link_share": 0.1}, {"peer_core_count": 0.5}], ids=str)
def test_a_slow_lab_finishes_the_step_if_the_others_lose_their_workers(slowdown, caplog):
    caplog.set_level("INFO")
    mesh = create_mesh([Lab(peer_core_count=8) for _ in range(4)])
    mesh.run_steps(3)
    leader = next(peer for peer in mesh.peers if peer.node.consensus.is_leader)
    peer = next(peer for peer in mesh.peers if peer is not leader)
    assert mesh.world.run_until(lambda: (4, peer.name) in [row[:2] for row in mesh.started], 10)
    vars(peer.lab).update(slowdown)
    others = [other for other in mesh.peers if other is not peer]
    get_peers = leader.node.get_peers
    assert mesh.world.run_until(lambda: all(get_peers()[p.name].pool.computed for p in others), 100)
    for other in others:
        other.lab.worker_count = 0
    assert mesh.world.run_until(lambda: mesh.step == 4, 300)
    assert f"step 4: reassigning the shards of {peer.name}" in caplog.text
    assert mesh.plans[4].count_shards(peer.name) == 128
