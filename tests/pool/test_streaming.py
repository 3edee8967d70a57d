"""Totals leave a pool as they are completed, unless there is a doubt."""

import itertools

import pytest

from burstmesh.training.shards import ShardSet
from tests.support.faulty_hosts import PilotPool, scale_values
from tests.support.pool_simulation import SHARD_S


def create_streaming_pool(audit_fraction=0, has_earlier_norms=True):
    """Return a pool that has delivered the first totals of step 2."""
    simulated = PilotPool(
        3,
        [1] * 6,
        get_bits=lambda _: 12,
        audit_fraction=audit_fraction,
        has_earlier_norms=has_earlier_norms,
    )
    simulated.run_step()
    simulated.start_step()
    simulated.wait_until(lambda: len(simulated.sums) > 6, 0.8 * SHARD_S)
    return simulated


@pytest.mark.parametrize("audit_fraction", [0, 0.5, 1])
@pytest.mark.parametrize("has_earlier_norms", [False, True])
def test_totals_leave_while_the_attempts_compute(audit_fraction, has_earlier_norms):
    simulated = create_streaming_pool(audit_fraction, has_earlier_norms)
    assert len(simulated.get_computing_workers()) >= 3
    simulated.finish_step()
    assert not simulated.counters["hold"]


def test_one_outlying_chunk_stops_the_stream_until_the_whole_norms_decide():
    simulated, chunk_indices = create_streaming_pool(), itertools.count()

    def scale_next_chunk(values):
        values *= 1 if next(chunk_indices) else 30

    simulated.get_computing_workers()[0].compute.corrupt_values = scale_next_chunk
    simulated.wait_until(lambda: simulated.is_held)
    sum_count = len(simulated.sums)
    simulated.wait_until(lambda: len(simulated.totals) > sum_count + 5)
    assert len(simulated.sums) == sum_count
    simulated.wait_until(lambda: simulated.is_step_finished, SHARD_S)
    assert not simulated.counters["verification"]


def test_a_chunk_of_the_head_may_be_as_large_as_the_heads_other_chunks():
    simulated = PilotPool(3, [1] * 3, get_bits=lambda _: 12)
    compute_sum = simulated.scaled_model.compute_sum

    def compute_rare_tokens(run, step, chunk, gradients, noise):
        """Only shard 0 has the tokens of chunk 2."""
        terms = {s: compute_sum(run, step, chunk, {s: g}, noise) for s, g in gradients.items()}
        return sum(term // (100 if s and chunk.index == 2 else 1) for s, term in terms.items())

    simulated.scaled_model.compute_sum = compute_rare_tokens
    simulated.run_step()
    assert not simulated.counters["hold"]


@pytest.mark.parametrize("is_cancelled", [False, True])
def test_streamed_totals_of_an_outlier_are_retracted_before_the_hold_ends(is_cancelled):
    simulated, accusations = create_streaming_pool(), []
    simulated.handle_pool_accusation = lambda _, steps: accusations.append(
        (steps, simulated.is_held)
    )
    simulated.get_computing_workers()[0].compute.corrupt_values = scale_values(1000)
    simulated.wait_until(lambda: simulated.is_held)
    if is_cancelled:
        simulated.pool.cancel(simulated.step_id, ShardSet.from_range(0, 3))
    simulated.wait_until(lambda: not simulated.is_held)
    assert accusations == [([2] if is_cancelled else [1, 2], True)]
