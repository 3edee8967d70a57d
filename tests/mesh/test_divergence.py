"""The lifetime of a lab's report of a gradient that is not finite, and the halt that follows."""

from unittest.mock import Mock

import pytest

from burstmesh.errors import UnavailableError
from burstmesh.mesh.consensus.paxos import VoteState
from burstmesh.mesh.contribution import CORPUS_OUTAGE_TIMEOUT_S
from burstmesh.mesh.divergence import Divergence
from burstmesh.mesh.messages import Failure, FaultReport, Heartbeat
from burstmesh.pool.status import PoolCapacity
from burstmesh.testbed.simulator.runtime import Process, World
from burstmesh.training.partial import StepId
from tests.mesh.test_loss_halt import create_heartbeat
from tests.mesh.test_progress import require_steps, start_mesh


def start_failed_mesh():
    """Only `p00` has workers, and every peer knows its failure."""
    mesh = start_mesh((4, 0, 0))
    mesh.peers[0].lab.is_miscomputing = True
    mesh.world.run_until(lambda: False, 20)
    assert all(peer.node.faults.divergence.failures for peer in mesh.peers) and not mesh.halts
    return mesh


def test_a_restarted_lab_withdraws_its_failure_from_every_peer():
    mesh = start_failed_mesh()
    mesh.peers[0].stop()
    mesh.peers[0].lab.is_miscomputing, mesh.peers[0].lab.worker_count = False, 0
    mesh.peers[0].start()
    step = mesh.step
    mesh.world.run_until(lambda: False, 20)
    assert mesh.step == step
    assert not any(peer.node.faults.divergence.failures for peer in mesh.peers)


@pytest.mark.parametrize("is_repaired", [True, False])
def test_an_accusation_in_the_pool_repeats_the_failed_shards(is_repaired):
    mesh = start_failed_mesh()
    failures = mesh.peers[1].node.faults.divergence.failures
    mesh.peers[0].lab.is_miscomputing = not is_repaired
    mesh.peers[0].node.driver.repeat_failed_shards()
    if is_repaired:
        require_steps(mesh, 2, 30)
    else:
        mesh.world.run_until(lambda: False, 20)
        repeated = mesh.peers[1].node.faults.divergence.failures
        assert repeated and set(repeated).isdisjoint(failures)


def test_a_lab_that_cannot_read_the_corpus_is_not_awaited_for_a_confirmation(monkeypatch):
    mesh = start_failed_mesh()
    mesh.peers[1].node.is_vote_only = True
    contribution = mesh.peers[2].node.contribution
    error = UnavailableError("no file matches")
    monkeypatch.setattr(contribution.tokens, "_list_servers", lambda now: [])
    monkeypatch.setattr(mesh.peers[2].corpus, "read_rows", Mock(side_effect=error))
    contribution.tokens._probe = (mesh.step + 1, (0, 1))
    mesh.world.run_until(lambda: False, CORPUS_OUTAGE_TIMEOUT_S - 1)
    assert contribution.corpus_error and not mesh.halts
    mesh.world.run_until(lambda: False, 10)
    assert len(mesh.halts) == 3


def test_a_lab_whose_workers_cannot_hold_the_model_is_not_awaited(monkeypatch):
    mesh = start_failed_mesh()
    mesh.peers[1].node.is_vote_only = True
    capacity = PoolCapacity(0, has_plan_error=True)
    monkeypatch.setattr(mesh.peers[2].node.contribution._pool, "get_capacity", lambda: capacity)
    mesh.world.run_until(lambda: False, 10)
    assert len(mesh.halts) == 3


def create_diverged_peer():
    world, halts, step_id = World(0), [], StepId(21, b"")
    consensus = Mock(state=VoteState(), absent_names=())
    divergence = Divergence(Process(world, "a"), consensus, halts.append)
    divergence.start_step(step_id)
    divergence.add_failures(Failure(name, step_id, (0, 1), "not finite") for name in "ab")
    return world, divergence, halts


def test_the_halt_waits_for_a_member_that_is_catching_up():
    world, divergence, halts = create_diverged_peer()
    while not halts and world.time < 1000:
        lagging = create_heartbeat(5 if world.time < 500 else 20, world.time // 100)
        divergence.check_step("abc", {"a": create_heartbeat(20), "c": lagging})
        world.run_until(lambda: False, 1.0)
    assert world.time == pytest.approx(500, abs=5)


def test_a_withdrawal_ends_the_verdict_also_if_a_member_still_relays_it():
    world, divergence, halts = create_diverged_peer()
    divergence.check_step("ab", {})
    faults = FaultReport(failures=divergence.failures, divergence_verdict=divergence.verdict)
    assert divergence.verdict
    divergence.withdraw_failures(divergence.failures[:1])
    for _ in range(5):
        divergence.add_failures(faults.failures)
        divergence.check_step("ab", {"b": Heartbeat(committed_step=20, faults=faults)})
        world.run_until(lambda: False, 1.0)
    assert not halts


def test_a_lab_with_a_failure_takes_the_late_shards_of_another_lab():
    mesh = start_mesh((4, 4, 0))
    failing, late = mesh.peers[:2]
    failing.lab.is_streaming = False  # An interrupted stream would repeat the failed shards.
    mesh.run_steps(2)

    def list_computing_steps(peer):
        """One stalled job can leave a lab only a probe, whose failure is not reported."""
        return [
            work.step.number
            for work in peer.node.contribution.open_steps
            if work.is_computing and not any(map(work.is_probe, work.list_planned()))
        ]

    assert mesh.world.run_until(
        lambda: list_computing_steps(failing) == list_computing_steps(late) != [], 5
    )
    failing.lab.is_miscomputing, late.lab.worker_count = True, 0
    assert mesh.world.run_until(lambda: failing.node.faults.divergence.failures, 5)
    failing.lab.is_miscomputing = False
    (failure,) = failing.node.faults.divergence.failures
    mesh.world.run_until(lambda: False, 60)
    computed = failing.node.contribution.computed
    assert computed and failure.shards not in computed
