"""Sums leave a pool before its assignment has ended, and their lab may fail or restart."""

import pytest

from tests.mesh.test_gross_errors import ROLES, STREAMED_COUNT
from tests.support.lab_model import Lab, ModelMesh
from tests.support.norm_model import has_wrong_step, start_mesh

UPTIME_S = 3.0
SMALL_NORM = 2.0
"""The gate passes it."""


def test_streaming_shortens_a_step_and_repeats_none():
    streaming, buffering = (
        ModelMesh([Lab(is_streaming=is_streaming) for _ in range(3)], 384, noise=0.0)
        for is_streaming in (True, False)
    )
    assert max(streaming.run_steps(5)[2:]) < min(buffering.run_steps(5)[2:])
    assert not streaming.world.counters["retraction"]


@ROLES
@pytest.mark.parametrize("fault", ["quarantine", "failure", "pool_fault", "replica_fault"])
def test_a_fault_after_the_first_sums_retracts_them(monkeypatch, peer_index, fault):
    mesh, peers = start_mesh(monkeypatch)
    lab, node = peers[peer_index].lab, peers[peer_index].node
    lab.wrong_norm, lab.sum_limit = SMALL_NORM, 1000
    assert mesh.world.run_until(lambda: lab.sum_limit < 1000 - STREAMED_COUNT, 300)
    lab.wrong_norm = None
    ((step_id, shards),) = node.contribution._pool._work
    if fault == "quarantine":
        node.pool_checks.handle_pool_quarantine("host", [step_id.step])
    elif fault == "failure":
        node.contribution._pool.cancel(step_id, shards)
        node.driver.handle_pool_failure(step_id, shards, "not finite")
    elif fault == "pool_fault":
        node.pool_checks.handle_pool_fault("two canary answers differ")
    else:
        node.replica.report_fault("a chunk has changed")
    mesh.run_steps(2)
    assert not has_wrong_step(mesh)


@ROLES
def test_a_quarantine_drops_the_sums_that_have_not_left_without_a_new_epoch(
    monkeypatch, peer_index
):
    mesh, peers = start_mesh(monkeypatch)
    lab, node = peers[peer_index].lab, peers[peer_index].node
    monkeypatch.setattr("burstmesh.mesh.step.STREAMING_EPOCH_COUNT", 0)
    lab.wrong_norm = SMALL_NORM
    (work,) = node.contribution.open_steps
    assert mesh.world.run_until(lambda: any(len(s) > 1 for s in work.buffered_sums.values()), 300)
    lab.wrong_norm = None
    node.pool_checks.handle_pool_quarantine("host", [work.step.number])
    mesh.run_steps(2)
    assert not (has_wrong_step(mesh) or mesh.world.counters["retraction"])


@ROLES
def test_no_sum_leaves_if_the_tokens_have_changed(monkeypatch, peer_index):
    """The lab could die before its last sum."""
    mesh, peers = start_mesh(monkeypatch)
    node = peers[peer_index].node
    assert mesh.world.run_until(lambda: node.contribution.is_computing, 10)
    (work,) = node.contribution.open_steps
    node.driver.tokens.get_tokens(work.step.number, work.list_planned()[0])[0, 0] ^= 1
    assert mesh.world.run_until(lambda: node.replica.fault_count or work.step.has_own_sums, 300)
    assert not work.step.has_own_sums


@pytest.mark.parametrize("worker_count", [0, 200])
@pytest.mark.parametrize("gradient_delay", [0, 1])
def test_a_crash_loop_does_not_stop_the_majority(gradient_delay, worker_count):
    labs = [Lab(), Lab(), Lab(worker_count=worker_count)]
    mesh = ModelMesh(labs, 384, noise=0.0, gradient_delay=gradient_delay)
    step_s = max(mesh.run_steps(4)[2:])
    assert step_s > 2 * UPTIME_S
    peer, first_step = mesh.peers[2], mesh.step
    deadline = mesh.world.time + 8 * step_s
    while mesh.world.time < deadline:
        peer.stop()
        peer.vote_digest_disk.replace_contents({})
        peer.start()
        assert mesh.world.run_until(lambda: peer.node, UPTIME_S)
        mesh.world.run_until(lambda: False, UPTIME_S)
    assert mesh.step - first_step >= 3
    assert not mesh.world.counters["retraction"]


@pytest.mark.parametrize("must_recover", [False, True])
@pytest.mark.parametrize("peer_index", [0, 2])
def test_a_lab_that_restarts_once_a_step_does_not_stop_the_majority(peer_index, must_recover):
    """The first new process delivers sums. Later ones may never catch up within their uptime."""
    labs = [Lab(link_share=0.3, shard_s=2, transfer_s=0.5) for _ in range(3)]
    mesh = ModelMesh(labs, 384, noise=0.0)
    step_s = max(mesh.run_steps(4)[2:])
    peer = mesh.peers[peer_index]

    def restart_peer():
        peer.stop()
        if must_recover:
            peer.vote_digest_disk.replace_contents({})
        peer.start()

    restart_peer()
    assert mesh.world.run_until(
        lambda: peer.node and any(step.has_own_sums for step in peer.node.steps), 12 * step_s
    )
    first_step = mesh.step
    for _ in range(12):
        restart_peer()
        mesh.world.run_until(lambda: False, step_s)
    assert not mesh.world.counters["retraction"]
    assert mesh.step - first_step >= 3
