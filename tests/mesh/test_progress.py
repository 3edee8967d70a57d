"""A majority with workers commits, whatever the other labs' heartbeats say. In simulated time."""

from itertools import product

import pytest

from burstmesh.mesh.planning import solver
from burstmesh.mesh.planning.delivery import EXCLUSION_S, MIN_STALL_S
from burstmesh.training.partial import StepId
from burstmesh.training.record import hash_bytes
from tests.support.lab_model import Lab, ModelMesh

SHARD_COUNT = 12


def create_lab(worker_count=4):
    return Lab(worker_count, core_count=4, shard_s=0.2, transfer_s=0.0)


def start_mesh(worker_counts):
    """Return a mesh that `p00` leads."""
    mesh = ModelMesh([create_lab(count) for count in worker_counts], SHARD_COUNT)
    mesh.bytes_per_s *= 20
    mesh.run_steps(2)
    consensus = mesh.peers[0].node.consensus
    consensus.campaign(consensus.state.promised)
    mesh.peers[0].node.context.schedule_update()  # An election announces its ballot at once too.
    mesh.run_steps(5)
    assert mesh.peers[0].node.consensus.is_leader
    return mesh


def list_pairs(first, second):
    return {(first, second), (second, first)}


def require_steps(mesh, step_count, timeout_s):
    step = mesh.step + step_count
    is_reached = mesh.world.run_until(lambda: mesh.step >= step, timeout_s)
    assert is_reached, [peer.describe_state() for peer in mesh.peers]


@pytest.mark.parametrize("worker_counts", [(0, 0, 4), (4, 4, 4), (0, 0, 0, 0, 4)])
def test_a_lab_that_is_cut_from_the_leader_keeps_computing(worker_counts):
    mesh = start_mesh(worker_counts)
    name = mesh.peers[-1].name
    mesh.network.cuts["cut"] = list_pairs("p00", name)
    mesh.world.run_until(lambda: False, 20)
    mesh.world.job_stall_probability = 0.0  # A leader whose jobs stall for 3 s must resign.
    require_steps(mesh, 5, 20)
    assert mesh.count_shards()[-1] > 0
    assert mesh.peers[0].node.neighbors.reachable.keys().isdisjoint([name])
    ballots = [peer.node.consensus.ballot for peer in mesh.peers]
    require_steps(mesh, 15, 30)
    assert [peer.node.consensus.ballot for peer in mesh.peers] == ballots


@pytest.mark.parametrize(
    ("worker_counts", "pairs"),
    [
        ((4, 4, 4), list_pairs("p01", "p02")),
        ((4, 4, 4), {("p02", "p01")}),
        ((4, 4, 4), list_pairs("p00", "p02")),
        ((4, 4, 4), list_pairs("p00", "p01") | list_pairs("p00", "p02")),
        ((0, 0, 4), list_pairs("p00", "p02")),
        ((0, 0, 4), list_pairs("p01", "p02")),
        ((4,) * 5, list_pairs("p01", "p02") | list_pairs("p03", "p00")),
    ],
)
def test_steps_commit_although_links_carry_only_heartbeats(worker_counts, pairs):
    mesh = start_mesh(worker_counts)
    mesh.network.payload_cuts = pairs
    require_steps(mesh, 15, 45)
    assert mesh.world.counters["fault:payload_loss"]


@pytest.mark.parametrize("index", [0, 2], ids=["leader", "follower"])
def test_a_link_that_becomes_slow_holds_a_step_for_a_bounded_time(index):
    mesh = start_mesh((4, 4, 4))
    lab = mesh.peers[index].lab
    lab.link_share = 0.0005
    assert MIN_STALL_S < max(mesh.run_steps(10)) < 30
    assert mesh.count_shards()[index] == 0


def test_the_next_leader_needs_no_gradient_that_only_the_late_leader_has_accepted(monkeypatch):
    mesh = start_mesh((4, 4, 4))
    monkeypatch.setattr(solver, "divide_chunks", lambda *_: {"p00": 1.0})
    mesh.peers[1].lab.worker_count = mesh.peers[2].lab.worker_count = 0
    mesh.run_steps(3)
    mesh.network.payload_cuts = {("p00", "p01"), ("p00", "p02")}
    assert mesh.world.run_until(lambda: mesh.peers[0].node.consensus.accepted_step > mesh.step, 10)
    monkeypatch.undo()
    for link in mesh.peers[1].host.links:  # The late leader's promise would arrive first.
        if link.remote.name == "p02":
            link._latency_s = link.other_end._latency_s = 0.08
    # The model's gradient depends on the number of assignments, as PyTorch's may on the attempt.
    mesh.peers[1].lab.worker_count = mesh.peers[2].lab.worker_count = 4
    require_steps(mesh, 3, 30)


def test_a_lab_computes_again_after_its_link_has_recovered():
    mesh = start_mesh((4, 4, 4))
    mesh.network.payload_cuts = list_pairs("p01", "p02")
    require_steps(mesh, 5, 30)
    assert 0 in mesh.count_shards()
    mesh.network.payload_cuts = set()
    timeout_s = 2 * EXCLUSION_S
    assert mesh.world.run_until(lambda: 0 not in mesh.count_shards(), timeout_s)


def test_the_only_lab_with_workers_is_awaited_however_slow_its_link_is():
    mesh = start_mesh((0, 0, 4))
    mesh.peers[2].lab.link_share = 0.0025
    assert max(mesh.run_steps(3)) > 5 * MIN_STALL_S
    assert mesh.count_shards() == [0, 0, SHARD_COUNT]


@pytest.mark.parametrize("is_intermittent", [False, True])
def test_the_stall_after_an_outage_of_all_pools_does_not_grow_with_the_outage(is_intermittent):
    mesh = start_mesh((4, 4, 4))
    for peer in mesh.peers:
        peer.lab.shard_s = 1.0
    mesh.run_steps(3)
    assert mesh.world.run_until(
        lambda: all(p.node.contribution.is_computing for p in mesh.peers), 1
    )
    for peer in mesh.peers:
        peer.lab.worker_count = 0
    mesh.world.run_until(lambda: False, 200)
    step, lab = mesh.step, mesh.peers[1].lab
    for _ in range(4):
        lab.worker_count = 4
        mesh.world.run_until(lambda: False, 4)
        lab.worker_count = 0 if is_intermittent else 4
        mesh.world.run_until(lambda: False, 1)
    assert mesh.step > step


@pytest.mark.parametrize("index", [0, 2], ids=["leader", "follower"])
def test_a_lab_whose_latency_only_delays_the_steps_gets_no_work_until_that_ends(index):
    mesh = start_mesh((4, 4, 4))
    peer = mesh.peers[index]

    def set_latency(latency_s):
        for link in peer.host.links:
            link._latency_s = link.other_end._latency_s = latency_s
        mesh.world.run_until(lambda: False, 20)

    latency_s = 2 * peer.host.latency_s
    mesh.bytes_per_s *= 50
    set_latency(0.7)
    for _ in range(10):
        mesh.run_steps(1)
        assert mesh.count_shards()[index] == 0 and peer.name not in mesh.plans[mesh.step].owners
    assert peer.name in mesh.peers[1].node.neighbors.reachable
    set_latency(latency_s)
    # The simulator stalls jobs at random, which can cost any lab its shards of one step.
    assert [mesh.count_shards(mesh.step - age)[index] for age in range(5)].count(0) <= 1


@pytest.mark.parametrize("is_vote_only", [True, False])
def test_one_labs_failure_halts_the_run_only_if_no_other_lab_is_meant_to_compute(is_vote_only):
    mesh = start_mesh((4, 0, 0))
    mesh.peers[1].node.is_vote_only = True
    mesh.peers[2].node.is_vote_only = is_vote_only
    mesh.peers[0].lab.is_miscomputing = True
    mesh.world.run_until(lambda: False, 100)
    assert len(mesh.halts) == (3 if is_vote_only else 0)
    if not is_vote_only:
        assert "another lab to repeat the shards of p00" in mesh.peers[1].describe_state()
        mesh.peers[2].lab.worker_count = 4
        require_steps(mesh, 2, 30)


@pytest.mark.parametrize("link_share", [0.4, 1.0])
def test_a_leader_does_not_yield_to_a_bottleneck_that_reaches_one_more_pool(link_share):
    mesh = start_mesh((4,) * 5)
    *others, bottleneck, isolated = mesh.peers
    bottleneck.lab.link_share = link_share
    mesh.run_steps(3)
    mesh.network.cuts["cut"] = {p for o in others for p in list_pairs(o.name, isolated.name)}
    assert not mesh.world.run_until(lambda: bottleneck.node.consensus.is_leader, 30)
    assert set(isolated.node.neighbors.reachable) == {bottleneck.name}
    require_steps(mesh, 2, 60)


def test_a_member_that_has_resigned_as_late_does_not_displace_its_successor():
    mesh = start_mesh((4,) * 5)
    consensus = mesh.peers[0].node.consensus
    mesh.network.cuts["cut"] = list_pairs("p01", "p02") | list_pairs("p03", "p04")
    mesh.network.payload_cuts = {p for o in mesh.peers[1:] for p in list_pairs("p00", o.name)}
    assert mesh.world.run_until(lambda: not consensus.is_leader, 60)
    assert mesh.world.counters["fault:payload_loss"]
    assert not mesh.world.run_until(lambda: consensus.is_leader, 45)
    require_steps(mesh, 2, 60)


def test_the_only_pool_computes_although_it_reaches_only_one_slow_member():
    mesh = start_mesh((0, 0, 0, 0, 4))
    *others, bottleneck, isolated = mesh.peers
    bottleneck.lab.link_share = 0.2
    mesh.run_steps(5)
    mesh.network.cuts["cut"] = {p for o in others for p in list_pairs(o.name, isolated.name)}
    require_steps(mesh, 10, 90)
    assert bottleneck.node.consensus.is_leader


def test_a_restarted_only_computing_lab_halts_while_a_voter_is_down():
    mesh = start_mesh((4, 0, 0))
    computing, *voters = mesh.peers
    for peer in voters:
        peer.node.is_vote_only = True
    mesh.run_steps(3)
    computing.stop()
    voters[1].stop()
    computing.lab.is_miscomputing = True
    computing.start()
    mesh.world.run_until(lambda: False, 60)
    assert set(mesh.halts) == {"p00", "p01"}


@pytest.mark.parametrize("loses_data", [False, True])
def test_all_running_peers_halt_after_a_restart_without_one_voter(loses_data):
    mesh = start_mesh((4, 0, 0, 0, 0))
    computing, *voters = mesh.peers
    for peer in voters:
        peer.node.is_vote_only = True
    mesh.run_steps(3)
    for peer in mesh.peers:
        peer.stop()
    if loses_data:
        computing.disk.replace_contents({})
    computing.lab.is_miscomputing = True
    for peer in mesh.peers[:-1]:
        peer.start()
    mesh.world.run_until(lambda: False, 0.01)
    for peer in voters[:-1]:
        peer.node.is_vote_only = True
    mesh.world.run_until(lambda: False, 100)
    assert set(mesh.halts) == {"p00", "p01", "p02", "p03"}


def test_a_former_voter_that_now_has_workers_is_awaited_after_a_restart():
    mesh = start_mesh((4, 0, 0))
    computing, *voters = mesh.peers
    for peer in voters:
        peer.node.is_vote_only = True
    mesh.run_steps(3)
    voters[1].node.is_vote_only = False
    mesh.run_steps(3)
    computing.stop()
    voters[1].stop()
    computing.lab.is_miscomputing = True
    computing.start()
    mesh.world.run_until(lambda: False, 60)
    assert voters[0].node.faults.divergence.failures and not mesh.halts


@pytest.mark.parametrize("delay_s", [2, 10, 25])
def test_a_long_transfer_on_equal_links_does_not_time_out_when_a_member_returns(delay_s, caplog):
    mesh = start_mesh((4, 4, 4))
    mesh.peers[1].stop()
    mesh.run_steps(3)
    mesh.bytes_per_s /= 200
    assert min(mesh.run_steps(2)[1:]) > 5 * MIN_STALL_S
    mesh.world.run_until(lambda: False, delay_s)
    mesh.peers[1].start()
    mesh.run_steps(2)
    assert "no delivery" not in caplog.text


def test_the_delivery_timeout_does_not_grow_with_an_earlier_lack_of_a_majority():
    mesh = start_mesh((4, 4, 4))
    mesh.network.payload_cuts = list_pairs("p00", "p02") | list_pairs("p01", "p02")
    mesh.world.run_until(lambda: False, 2)
    mesh.network.cuts["cut"] = list_pairs("p00", "p01")
    mesh.world.run_until(lambda: False, 50)
    assert mesh.world.counters["fault:payload_loss"]
    del mesh.network.cuts["cut"]
    require_steps(mesh, 3, 45)


def test_the_delivery_timeout_does_not_grow_with_an_earlier_stall():
    mesh = start_mesh((4, 4, 4))
    mesh.peers[1].stop()
    mesh.run_steps(3)
    mesh.network.payload_cuts = list_pairs("p00", "p02") | list_pairs("p01", "p02")
    mesh.world.run_until(lambda: False, 50)
    mesh.peers[1].start()
    require_steps(mesh, 3, 45)


def test_two_late_members_do_not_take_turns_as_the_leader():
    mesh = start_mesh((4,) * 5)
    mesh.network.payload_cuts = set(product(["p02", "p03", "p04"], ["p00", "p01"]))
    require_steps(mesh, 3, 60)
    assert mesh.world.counters["fault:payload_loss"]
    assert not any(peer.node.consensus.is_leader for peer in mesh.peers[:2])


def test_a_complete_gradient_of_another_parent_hides_no_lost_link():
    mesh = start_mesh((4, 4, 4))
    for peer in mesh.peers:
        peer.lab.shard_s = 2.0
    step_id = StepId(mesh.step + 2, bytes(32))
    for peer in mesh.peers:
        for index, packed in enumerate(mesh.sums):
            peer.node.steps.get_all_reduce(step_id).add_finished(index, hash_bytes(packed), packed)
    mesh.run_steps(1)
    mesh.network.payload_cuts = list_pairs("p00", "p02") | list_pairs("p01", "p02")
    require_steps(mesh, 3, 30)
    assert mesh.plans[step_id.step].count_shards("p02") == 0
