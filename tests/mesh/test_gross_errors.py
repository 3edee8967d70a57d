"""The leader's gate, around modelled pools with the times of the 355M model."""

import math

import pytest

from burstmesh.errors import ProtocolError
from burstmesh.mesh.consensus.paxos import Accepted
from burstmesh.mesh.messages import RepetitionKey, RepetitionRequest
from burstmesh.training.shards import ShardSet
from tests.support.norm_model import LARGE_NORM, has_wrong_step, start_mesh

DELAYS = pytest.mark.parametrize("gradient_delay", [0, 1])
ROLES = pytest.mark.parametrize("peer_index", [0, 1], ids=["leader", "follower"])
STREAMED_COUNT = 10


def wait_until(mesh, condition):
    assert mesh.world.run_until(condition, 600)


def list_repetitions(peer, step):
    return [shard for number, shard in peer.lab.repetitions if number == step]


def add_real_outlier(mesh, peer):
    """Return a step that no pool has begun, in which one shard of `peer` has a large norm."""
    step = mesh.step + 3

    def add_outlier(step_id, shards, *arguments):
        if step_id.step == step and not peer.lab.outlier_shards:
            peer.lab.outlier_shards.add((step, shards.get_bounds()[0] + 5))
        assign(step_id, shards, *arguments)

    pool = peer.node.contribution._pool
    assign, pool.assign = pool.assign, add_outlier
    return step


def interrupt_stream(mesh, peer, fault):
    """Apply `fault` to `peer` once the other labs have finished chunks with its first sums."""
    others, step = [other for other in mesh.peers if other is not peer], mesh.step + 1
    peer.lab.sum_limit = STREAMED_COUNT
    all_reduces = [p.node.steps.get_all_reduce(p.node.replica.next_step_id) for p in others]
    wait_until(mesh, lambda: all(len(a.digests) > 2 for a in all_reduces))
    assert mesh.step == step - 1
    if fault == "pause":
        peer.process.pause()
    elif fault == "partition":
        mesh.network.cuts["test"] = {(peer.name, other.name) for other in others}
    elif fault != "hung_pool":
        peer.stop()
    if fault == "restart":
        peer.lab.sum_limit, peer.lab.wrong_norm = math.inf, None
        peer.start()


@DELAYS
@pytest.mark.parametrize("lab_count", [1, 3])
def test_a_healthy_mesh_repeats_one_task_in_its_first_step(monkeypatch, lab_count, gradient_delay):
    mesh, peers = start_mesh(monkeypatch, lab_count, 6, gradient_delay)
    assert [step for peer in peers for step, _ in peer.lab.repetitions] == [1]
    assert not mesh.world.counters["retraction"]


@DELAYS
@pytest.mark.parametrize(("lab_count", "peer_index"), [(1, 0), (3, 0), (3, 1)])
def test_a_gross_error_is_computed_again(monkeypatch, lab_count, peer_index, gradient_delay):
    mesh, peers = start_mesh(monkeypatch, lab_count, gradient_delay=gradient_delay)
    faulty = peers[peer_index]
    faulty.lab.wrong_norm = LARGE_NORM
    mesh.run_steps(4)
    assert not has_wrong_step(mesh)
    assert [peer.lab.quarantines for peer in peers] == [["task"] * (p is faulty) for p in peers]
    assert any(step > 2 for step, _ in faulty.lab.repetitions) == (lab_count == 1)


def test_a_smaller_error_passes(monkeypatch):
    mesh, peers = start_mesh(monkeypatch)
    peers[1].lab.wrong_norm = 15.0
    mesh.run_steps(2)
    assert has_wrong_step(mesh)


@ROLES
@pytest.mark.parametrize("fault", ["kill", "restart", "pause", "partition", "hung_pool"])
@pytest.mark.parametrize("is_wrong", [False, True])
def test_the_first_sums_of_a_lost_lab_commit_only_if_they_are_right(
    monkeypatch, is_wrong, fault, peer_index
):
    mesh, peers = start_mesh(monkeypatch)
    peers[peer_index].lab.wrong_norm = LARGE_NORM if is_wrong else None
    interrupt_stream(mesh, peers[peer_index], fault)
    mesh.run_steps(1)
    assert not has_wrong_step(mesh)
    assert bool(mesh.world.counters["repetition_mismatch"]) == is_wrong
    assert bool(mesh.world.counters["retraction"]) == is_wrong


@DELAYS
@ROLES
def test_another_lab_confirms_a_real_outlier(monkeypatch, peer_index, gradient_delay):
    mesh, peers = start_mesh(monkeypatch, gradient_delay=gradient_delay)
    step = add_real_outlier(mesh, peers[peer_index])
    durations_s = mesh.run_steps(6)
    ((_, shard),) = peers[0].lab.outlier_shards
    assert [shard for peer in peers for shard in list_repetitions(peer, step)] == [shard]
    assert not list_repetitions(peers[peer_index], step)
    assert not (mesh.world.counters["retraction"] or any(p.lab.quarantines for p in peers))
    assert max(durations_s) < 2 * min(durations_s[:2]) + peers[0].lab.repetition_s


@DELAYS
@pytest.mark.parametrize("fault", ["kill", "restart", "pause", "no_workers", "hung_pool"])
def test_a_further_lab_replaces_one_that_does_not_repeat(monkeypatch, fault, gradient_delay):
    mesh, (leader, *others) = start_mesh(monkeypatch, 4, gradient_delay=gradient_delay)
    step = add_real_outlier(mesh, leader)
    for peer in others:
        peer.lab.repetition_s = math.inf
    wait_until(mesh, lambda: any(list_repetitions(peer, step) for peer in others))
    for peer in others:
        peer.lab.repetition_s = leader.lab.repetition_s
    (peer,) = (peer for peer in others if list_repetitions(peer, step))
    assert f"{peer.name} to repeat shards" in leader.describe_state()
    if fault == "pause":
        peer.process.pause()
    elif fault in ("kill", "restart"):
        peer.stop()
    elif fault == "no_workers":
        peer.lab.worker_count = 0
    if fault == "restart":
        peer.start()
    wait_until(mesh, lambda: mesh.step >= step)
    assert sum(len(list_repetitions(peer, step)) for peer in others) > 1
    assert not (list_repetitions(leader, step) or mesh.world.counters["retraction"])


def test_the_producers_lab_repeats_if_no_other_has_workers(monkeypatch):
    mesh, (leader, producer, other) = start_mesh(monkeypatch)
    leader.lab.worker_count = other.lab.worker_count = 0
    step = add_real_outlier(mesh, producer)
    wait_until(mesh, lambda: mesh.step >= step)
    assert len(list_repetitions(producer, step)) == 1


def test_a_pool_whose_workers_have_ended_gets_the_repetition(monkeypatch):
    """It launches workers only for work that it has."""
    mesh, (peer,) = start_mesh(monkeypatch, 1)
    step = add_real_outlier(mesh, peer)

    def end_workers(name):
        if name == "gradient_complete" and mesh.step == step - 1:
            peer.lab.worker_count = 0

    peer.on_event = end_workers
    wait_until(mesh, lambda: mesh.step >= step)
    assert list_repetitions(peer, step) and not peer.lab.worker_count


def test_a_gradient_that_no_lab_repeats_is_computed_again(monkeypatch):
    mesh, peers = start_mesh(monkeypatch)
    for peer in peers:
        peer.lab.repetition_s = math.inf
    peers[1].lab.wrong_norm = LARGE_NORM
    wait_until(mesh, lambda: mesh.world.counters["retraction"])
    assert mesh.step == 2 and all(list_repetitions(peer, 3) for peer in peers)
    peers[1].lab.wrong_norm = None
    mesh.run_steps(2)
    assert not has_wrong_step(mesh)


@DELAYS
@pytest.mark.parametrize("is_killed", [False, True])
def test_the_next_leader_checks_the_gradient_again(monkeypatch, is_killed, gradient_delay):
    mesh, (leader, faulty, _) = start_mesh(monkeypatch, gradient_delay=gradient_delay)
    faulty.lab.wrong_norm = LARGE_NORM
    wait_until(mesh, lambda: any(step > 2 for step, _ in leader.lab.repetitions))
    if is_killed:
        leader.stop()
    else:
        leader.node.leadership.yield_leadership()
    mesh.run_steps(3)
    assert not has_wrong_step(mesh)
    assert faulty.lab.quarantines == ["task"]


def test_an_inherited_proposal_is_not_checked_again(monkeypatch):
    mesh, (leader, producer, other) = start_mesh(monkeypatch)
    step = add_real_outlier(mesh, producer)
    wait_until(mesh, lambda: mesh.step == step - 1 and list_repetitions(leader, step))
    for peer in mesh.peers:

        def drop_votes(sender, message, payload, deliver=peer.node.handle_message):
            if not (leader.node and isinstance(message, Accepted)):
                deliver(sender, message, payload)

        peer.node.handle_message = drop_votes
    wait_until(mesh, lambda: other.node.consensus.accepted_step == step)
    leader.stop()
    assert mesh.step == step - 1
    mesh.run_steps(2)
    assert not (list_repetitions(producer, step) or list_repetitions(other, step))


@pytest.mark.parametrize(("repeated_norm", "task_count"), [(1000.0, 0), (LARGE_NORM, 1), (0.0, 2)])
def test_a_wrong_repetition_ends_in_the_quarantine_of_its_host(
    monkeypatch, repeated_norm, task_count
):
    """The healthy task's host is quarantined too, unless the repetition's norm is much larger."""
    mesh, (leader, producer, _) = start_mesh(monkeypatch)
    leader.lab.repeated_norm = repeated_norm
    step = add_real_outlier(mesh, producer)
    wait_until(mesh, lambda: mesh.step >= step)
    assert leader.lab.quarantines == ["repetition"]
    assert producer.lab.quarantines == ["task"] * task_count


@pytest.mark.parametrize("is_wrong", [False, True])
def test_the_torch_engine_compares_only_norms(monkeypatch, is_wrong):
    mesh, (leader, producer, _) = start_mesh(monkeypatch, engine="torch")
    if is_wrong:
        producer.lab.wrong_norm = LARGE_NORM
    else:
        leader.lab.repeated_norm = LARGE_NORM  # With another checksum, as on another CPU type.
    step = add_real_outlier(mesh, producer)
    wait_until(mesh, lambda: mesh.step >= step)
    assert list_repetitions(leader, step) and not has_wrong_step(mesh)
    assert producer.lab.quarantines == ["task"] * is_wrong


@DELAYS
@pytest.mark.parametrize("repetition_s", [1.0, math.inf])
def test_a_sample_in_another_lab_never_delays_a_step(monkeypatch, repetition_s, gradient_delay):
    def run_steps(is_sampling):
        mesh, (_, peer, _) = start_mesh(monkeypatch, gradient_delay=gradient_delay)
        for other in mesh.peers:
            other.lab.repetition_s = repetition_s
        for _ in range(4):
            mesh.world.run_until(lambda: False, 2.0)
            step_id = peer.node.contribution.step_id
            if is_sampling:
                assert peer.node.repetitions.request_repetition(step_id, ShardSet(1), False, False)
            mesh.run_steps(1)
        return mesh, peer

    (mesh, peer), (control, _) = run_steps(True), run_steps(False)
    assert mesh.commit_times[6] == pytest.approx(control.commit_times[6], rel=0.02)
    others = (other for other in mesh.peers if other is not peer)
    assert all(any(step > 1 for step, _ in other.lab.repetitions) for other in others)
    assert bool(peer.lab.samples) == (repetition_s < math.inf)


def test_a_request_for_shards_outside_the_step_is_refused(monkeypatch):
    _, (leader, peer, _) = start_mesh(monkeypatch)
    key = RepetitionKey(leader.node.replica.next_step_id, 0, (384, 385))
    with pytest.raises(ProtocolError, match="shard range"):
        leader.node.handle_message(peer.name, RepetitionRequest(key, True), b"")
