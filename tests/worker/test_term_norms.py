"""The norms that a worker reports show one wrong shard, whatever the size of its task."""

import math
import time
from queue import SimpleQueue
from types import SimpleNamespace

import numpy as np
import pytest

from burstmesh.data.shard_rows import NO_TARGET, encode_masked_row
from burstmesh.model.layout import LOSS_INDEX
from burstmesh.pool.audits.outliers import OUTLIER_FACTOR
from burstmesh.training.codec import pack, summarize_packed
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer.budget import SumBudget
from burstmesh.transfer.sums import decode_terms
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.worker import compute, executor
from burstmesh.worker.compute import Job
from burstmesh.worker.compute_thread import ComputeThread
from burstmesh.worker.meter import BusyMeter
from burstmesh.worker.planner import _MAX_TASK_SHARDS
from tests.support.tasks import TaskRunner, create_run

SHARD_COUNT = 16


def compute_norms(shard_count, has_equal_shards=False, field="norm", target_counts=()):
    """Return `field` of each term of one task, by gradient index."""
    runner, callbacks, sums, errors = (
        TaskRunner(create_run(sequences=SHARD_COUNT)),
        SimpleQueue(),
        [],
        [],
    )
    rows = runner.tokens[[0] * shard_count if has_equal_shards else slice(shard_count)]
    if target_counts:
        for row, target_count in zip(rows, target_counts, strict=True):
            row[:-target_count] |= NO_TARGET
        rows = np.array([encode_masked_row(row, 1.0) for row in rows])
    job = Job(
        1,
        1,
        runner.run.get_shard_settings(1),
        ShardSet.from_range(0, shard_count),
        rows.tobytes(),
        ChunkSet.from_range(0, len(runner.layout.gradient_chunks)),
        SumBudget(1 << 30),
        weights=dict(enumerate(runner.buffers)),
        weight_digests=dict(enumerate(map(compute_digest, runner.buffers))),
    )
    meter = BusyMeter(lambda: (time.monotonic(), time.process_time()))
    compute = ComputeThread(
        executor.Executor(runner.run, runner.engine, runner.plan), meter, callbacks.put
    )
    compute.start_job(job, SimpleNamespace(handle_sums=sums.extend, handle_job_exit=errors.append))
    while not errors:
        callbacks.get(timeout=60)()
    assert errors == [None]
    return [decode_terms(stored.term)[field].item() for stored in sums]


@pytest.mark.parametrize("shard_count", [1, SHARD_COUNT])
@pytest.mark.parametrize("factor", [17, 26])
def test_the_reported_loss_is_exactly_that_of_the_largest_shard(monkeypatch, shard_count, factor):
    healthy_loss, run_forward = compute_norms(1)[0], executor._Task._run_forward

    def scale_first_loss(task, stage, index, call):
        return run_forward(task, stage, index, call) * (1 if call.row else factor)

    monkeypatch.setattr(executor._Task, "_run_forward", scale_first_loss)
    assert compute_norms(shard_count)[0] == pytest.approx(factor * healthy_loss, rel=1e-5)


@pytest.mark.parametrize("other_counts", [[1], [1, 1, 13]], ids=str)
@pytest.mark.parametrize("counts", [[13], [13, 1, 1]], ids=str)
def test_a_loss_over_16_times_the_median_is_an_outlier_whatever_its_targets(
    monkeypatch, counts, other_counts
):
    """The first shard's loss is 26 times the median shard's, but only twice that per target."""
    median_loss = compute_norms(len(other_counts), False, "median_norm", other_counts)[0]
    run_forward = executor._Task._run_forward

    def double_first_loss(task, stage, index, call):
        return run_forward(task, stage, index, call) * (1 if call.row else 2)

    monkeypatch.setattr(executor._Task, "_run_forward", double_first_loss)
    assert compute_norms(len(counts), target_counts=counts)[0] > OUTLIER_FACTOR * median_loss


def test_the_other_shards_of_a_task_do_not_hide_a_large_gradient(monkeypatch):
    healthy_norms, run_backward = compute_norms(SHARD_COUNT), executor._Task._run_backward

    def scale_first_gradient(task, stage, index, call, *arguments):
        run_backward(task, stage, index, call, *arguments)
        if not call.row and index == len(task._stages) - 1:
            task._get_gradient_slot(call.row, index)[:] *= 40

    monkeypatch.setattr(executor._Task, "_run_backward", scale_first_gradient)
    assert compute_norms(SHARD_COUNT)[-1] > 16 * healthy_norms[-1]


def test_correlated_shards_do_not_raise_the_reported_norm():
    """The median of the terms' `median_norm` sets the limit for one shard."""
    norms, pair_norms = (compute_norms(n, True, "median_norm") for n in (SHARD_COUNT, 2))
    assert norms == pytest.approx(pair_norms, rel=0.05)


def test_a_large_healthy_shard_does_not_raise_the_limit_for_the_others(monkeypatch):
    run_forward = executor._Task._run_forward

    def compute_loss_norm(factor, field):
        def scale_first_loss(task, stage, index, call):
            return run_forward(task, stage, index, call) * (1 if call.row else factor)

        monkeypatch.setattr(executor._Task, "_run_forward", scale_first_loss)
        return compute_norms(SHARD_COUNT, field=field)[0]

    assert compute_loss_norm(26, "norm") > 16 * compute_loss_norm(10, "median_norm")


def test_a_sum_that_its_shards_cannot_explain_is_not_averaged_away(monkeypatch):
    """A wrong rounding or addition leaves the shards' own norms unchanged."""
    healthy_norms, summarize = compute_norms(SHARD_COUNT), compute.summarize_packed

    def scale_sum(*arguments):
        checksum, square_sum = summarize(*arguments)
        return checksum, 30**2 * square_sum

    monkeypatch.setattr(compute, "summarize_packed", scale_sum)
    assert compute_norms(SHARD_COUNT)[-1] > 16 * healthy_norms[-1]


def build_term(shard_factors, sum_factor):
    """Return a term's norm and median norm. All factors refer to the norm of one unit shard."""

    values = np.geomspace(100, 200, 64).repeat(64)  # One block's estimate is a power of two.

    def pack_values(factor):
        return pack((factor * values).astype(np.int64))

    settings, shards = SimpleNamespace(quantum_shift=0), range(len(shard_factors))
    job = SimpleNamespace(role_id=1, shards=shards, settings=settings)
    emitter = compute.SumEmitter(job, True)
    unit_norm = math.sqrt(summarize_packed(pack_values(1), values.size)[1])
    for shard, factor in enumerate(shard_factors):
        emitter.add_shard_norm(1, shard, factor * unit_norm)
    chunk = SimpleNamespace(chunk=True, index=1, size=values.size)
    (term,) = decode_terms(emitter.build_term(chunk, pack_values(sum_factor), b""))
    return term["norm"] / unit_norm, term["median_norm"] / unit_norm


def exceeds_limit(factors, other_factors):
    """Return whether a task is an outlier among tasks with `other_factors`."""
    norm, _ = build_term(factors, math.hypot(*factors))
    _, median_norm = build_term(other_factors, math.hypot(*other_factors))
    return norm > OUTLIER_FACTOR * median_norm


@pytest.mark.parametrize("shard_factors", [[1] * 1024, [1] * 63 + [8]], ids=["many", "unequal"])
def test_a_wrong_sum_of_very_many_or_unequal_shards_is_an_outlier(shard_factors):
    uncorrelated_factor = math.hypot(*shard_factors)
    assert build_term(shard_factors, 20 * uncorrelated_factor)[0] > 16
    assert build_term(shard_factors, uncorrelated_factor)[1] == pytest.approx(1)


@pytest.mark.parametrize("shard_factor", [1, 1e-4], ids=["equal shards", "rounding noise"])
def test_a_healthy_sum_of_the_largest_task_is_no_outlier(shard_factor):
    norm, median_norm = build_term([shard_factor] * _MAX_TASK_SHARDS, _MAX_TASK_SHARDS)
    assert norm <= OUTLIER_FACTOR / 2 * median_norm


def test_shards_without_targets_do_not_set_the_median():
    assert build_term([0, 0, 0, 1, 2, 4], 4)[1] == pytest.approx(2)


@pytest.mark.parametrize(("long_factor", "is_outlier"), [(15, False), (17, True), (25, True)])
def test_large_shards_do_not_change_the_limit_on_a_gradient(long_factor, is_outlier):
    factors = [1] * 29 + [long_factor] * 3
    norm, median_norm = build_term(factors, math.hypot(*factors))
    assert median_norm == pytest.approx(1) and (norm > 16 * median_norm) == is_outlier


def test_a_long_answer_that_is_miscomputed_sixfold_is_an_outlier():
    """Its healthy norm is 5 times the median shard's, so the wrong one is 30 times that."""
    assert exceeds_limit([1] * 29 + [5, 5, 30], [1] * 29 + [5] * 3)


def test_a_wrong_short_answer_is_an_outlier_if_only_other_tasks_have_long_ones():
    assert exceeds_limit([17] + [1] * 31, [1] * 29 + [5] * 3)


def test_the_long_answers_of_other_shards_do_not_hide_a_wrong_short_one():
    assert exceeds_limit([17] + [1] * 28 + [5] * 3, [1] * 29 + [5] * 3)


def test_a_short_answer_does_not_hide_a_wrong_long_one_in_its_task():
    assert exceeds_limit([1, 17 * 8], [8, 8])


@pytest.mark.parametrize("seed", range(20))
def test_the_largest_shard_is_between_the_median_and_the_norm(seed):
    generator = np.random.default_rng(seed)
    factors = generator.lognormal(1, 1, seed % 5 + 1).tolist()
    norm, median_norm = build_term(factors, math.hypot(*factors) / 2)
    assert median_norm / 1.001 <= max(factors) <= norm * 1.001


def build_loss_term(losses):
    """`losses` are the shards' sums over their targets."""
    job = SimpleNamespace(role_id=1, shards=range(len(losses)))
    emitter = compute.SumEmitter(job, True)
    for shard, loss in enumerate(losses):
        emitter.add_shard_norm(LOSS_INDEX, shard, loss)
    chunk = SimpleNamespace(chunk=None, index=LOSS_INDEX, size=64)
    packed = pack(np.array([sum(losses)] + [0] * 63, np.int64))
    return decode_terms(emitter.build_term(chunk, packed, b""))[0]


def test_a_low_loss_of_the_long_answers_does_not_make_a_task_an_outlier_among_its_copies():
    term = build_loss_term([28] * 11 + [2] * 5)
    assert term["norm"] <= OUTLIER_FACTOR * term["median_norm"]


@pytest.mark.parametrize("other_losses", [[1, 1], [1, 1, 400], [0, 0, 1]], ids=str)
@pytest.mark.parametrize("task_losses", [[], [1], [0, 0, 15]], ids=str)
@pytest.mark.parametrize("loss", [1, 15, 17])
def test_the_limit_on_a_loss_is_16_times_the_median_shards(loss, task_losses, other_losses):
    limit = OUTLIER_FACTOR * build_loss_term(other_losses)["median_norm"]
    assert (build_loss_term([loss, *task_losses])["norm"] > limit) == (loss > 16)


def test_a_wrong_loss_of_a_shard_without_targets_is_an_outlier():
    term = build_loss_term([170, 10, 10])
    assert term["norm"] > OUTLIER_FACTOR * term["median_norm"]
