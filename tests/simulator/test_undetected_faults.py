"""Faults of a peer's own machine that commit a wrong step. docs/known-issues.md lists them."""

from contextlib import contextmanager

import pytest

from burstmesh.mesh import all_reduce
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.training.transition import Transition
from tests.simulator.test_faulty_peers import change_one_value, start_simulation
from tests.support import mesh_simulation


class WrongStepError(Exception):
    """The checker has rejected a committed step, and not merely found a stall."""


def expect_wrong_step(reason):
    return pytest.mark.xfail(strict=True, raises=WrongStepError, reason=reason)


@contextmanager
def convert_violation():
    try:
        yield
    except ViolationError as error:
        if "is wrong for shards" in str(error) or "differs from the reference" in str(error):
            raise WrongStepError(error) from error
        raise


@expect_wrong_step("no proposal waits for the other labs' digests")
def test_equal_wrong_conversions_of_the_only_computing_lab_commits_nothing(monkeypatch):
    simulation, (peer, *others) = mesh_simulation.start_simulation(3, worker_counts=[1, 0, 0])
    publish_weights, wrong_steps = peer.pool.publish_weights, []

    def publish_wrong_weights(step_id, chunk_index, buffer):
        if chunk_index == 0 and not wrong_steps:
            buffer = bytes([buffer[0] ^ 1]) + bytes(buffer[1:])
            wrong_steps.append(step_id.step)
            simulation.checker.record_memory_fault(peer)
        publish_weights(step_id, chunk_index, buffer)

    peer.pool.publish_weights = publish_wrong_weights
    peer.node.replica.get_second_digest = lambda _: None  # As if that conversion were wrong too.
    for other in others:  # Their digests are later than the step.
        monkeypatch.setattr(other.node.pool_checks.cross_check, "list_results", tuple)
    with convert_violation():
        simulation.finish_run()


@expect_wrong_step("only its owner rounds a sum")
def test_equal_wrong_roundings_of_a_sum_commit_nothing(monkeypatch):
    simulation, finish_chunk, wrong_keys = start_simulation(3), all_reduce.finish_chunk, []

    def round_wrongly(run, step, chunk, packed, **options):
        finished = finish_chunk(run, step, chunk, packed, **options)
        if chunk.chunk is None or wrong_keys not in ([], [(step, chunk.index)]):
            return finished
        wrong_keys.append((step, chunk.index))
        return change_one_value(finished, chunk.size)

    monkeypatch.setattr(all_reduce, "finish_chunk", round_wrongly)
    with convert_violation():
        simulation.finish_run()


@expect_wrong_step("nothing contradicts equal results")
@pytest.mark.parametrize("member_count", [1, 3])
def test_equal_wrong_evaluations_of_every_voter_commit_nothing(member_count, monkeypatch):
    simulation, preview_chunk = start_simulation(member_count), Transition.preview_chunk

    def preview_wrongly(transition, chunk):
        weights = transition.state.get_arrays(chunk)[0]
        saved_weight = weights[0]
        weights[0] += 1
        try:
            return preview_chunk(transition, chunk)
        finally:
            weights[0] = saved_weight

    monkeypatch.setattr(Transition, "preview_chunk", preview_wrongly)
    with convert_violation():
        simulation.finish_run()
