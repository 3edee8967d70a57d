"""A restarted peer withdraws the sums of its earlier processes. Only those cost an epoch."""

import itertools

import pytest

from burstmesh.mesh.holds import UNKNOWN_CONTRIBUTOR, StepHolds
from tests.support.lab_model import Lab, ModelMesh

UPTIME_S = 3.0


def create_holds():
    return StepHolds(zip(itertools.repeat("a"), itertools.count()))


@pytest.mark.parametrize("cause", ["new_container", "saved_retraction", "accusation"])
@pytest.mark.parametrize("worker_count", [0, 200])
@pytest.mark.parametrize("gradient_delay", [0, 1])
def test_a_crash_loop_does_not_stop_the_majority(gradient_delay, worker_count, cause):
    labs = [Lab(), Lab(), Lab(worker_count=worker_count)]
    mesh = ModelMesh(labs, 384, noise=0.0, gradient_delay=gradient_delay)
    step_s = max(mesh.run_steps(4)[2:])
    assert step_s > 2 * UPTIME_S
    peer, first_step, withdrawal_count = mesh.peers[2], mesh.step, 0
    deadline = mesh.world.time + 8 * step_s
    while mesh.world.time < deadline:
        peer.stop()
        if cause == "new_container":
            peer.vote_digest_disk.replace_contents({})
        peer.start()
        assert mesh.world.run_until(lambda: peer.node, UPTIME_S)
        if cause == "saved_retraction":
            peer.node.driver.repeat_retractions([mesh.step + 1])
        elif cause == "accusation":
            peer.node.driver.retract_sums("host", ())
        mesh.world.run_until(lambda: False, UPTIME_S)
        withdrawal_count += any(step._fresh_epoch for step in peer.node.steps)
    assert withdrawal_count > 8
    assert mesh.step - first_step >= 3


@pytest.mark.parametrize(
    "must_recover",
    [False, pytest.param(True, marks=pytest.mark.xfail(strict=True, raises=TimeoutError))],
)
def test_a_crash_loop_that_delivers_sums_does_not_stop_the_majority(must_recover):
    """Each process of the lab gets shards of the step, and the next one withdraws their sums."""
    labs = [Lab(link_share=0.3, shard_s=2, transfer_s=0.5) for _ in range(3)]
    mesh = ModelMesh(labs, 384, noise=0.0)
    step_s = max(mesh.run_steps(4)[2:])
    peer, first_step = mesh.peers[2], mesh.step
    for _ in range(12):
        peer.stop()
        if must_recover:
            peer.vote_digest_disk.replace_contents({})
        peer.start()
        mesh.world.run_until(lambda: False, step_s)
    assert mesh.world.counters["retraction"] or not must_recover
    if mesh.step - first_step < 3:
        raise TimeoutError(f"only {mesh.step - first_step} steps have committed")


def test_a_withdrawal_covers_only_the_earlier_sums_of_its_member():
    holds = create_holds()
    holds.add_contributor("b")
    holds.merge_withdrawals(frozenset([("c", 10)]))
    holds.add_contributor("c")
    assert not holds.list_due_withdrawals(includes_unknown=True)
    for epoch in (20, 10):
        holds.merge_withdrawals(frozenset([("c", epoch)]))
        assert holds.list_due_withdrawals(includes_unknown=False) == [("c", 20)]
    assert holds.known.withdrawals == {("c", 20)}


@pytest.mark.parametrize("is_leader", [False, True])
def test_only_a_leader_without_a_record_replaces_an_epoch_of_unknown_contributors(is_leader):
    mesh = ModelMesh([Lab() for _ in range(3)], 384, noise=0.0)
    mesh.run_steps(2)
    node = next(peer.node for peer in mesh.peers if peer.node.consensus.is_leader == is_leader)
    step = node.steps.get_step(mesh.step + 2)
    step.holds.add_contributor(UNKNOWN_CONTRIBUTOR)
    step.holds.merge_withdrawals(frozenset([("absent", 10)]))
    node.driver.decide_step()
    assert step.epoch == (10 if is_leader else 0)
