"""The norms that a worker reports show one wrong shard, whatever the size of its task."""

import math
import time
from queue import SimpleQueue
from types import SimpleNamespace

import numpy as np
import pytest

from burstmesh.data.shard_rows import NO_TARGET, ShardRow, encode_masked_row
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


def compute_norms(shard_count, field="norm", target_counts=()):
    """Return `field` of each term of one task, by gradient index."""
    runner, callbacks, sums, errors = (
        TaskRunner(create_run(sequences=SHARD_COUNT)),
        SimpleQueue(),
        [],
        [],
    )
    rows = runner.tokens[:shard_count]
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


def test_the_other_shards_of_a_task_do_not_hide_a_large_gradient(monkeypatch):
    healthy_norms, run_backward = compute_norms(SHARD_COUNT), executor._Task._run_backward

    def scale_first_gradient(task, stage, index, call, *arguments):
        run_backward(task, stage, index, call, *arguments)
        if not call.row and index == len(task._stages) - 1:
            task._get_gradient_slot(call.row, index)[:] *= 40

    monkeypatch.setattr(executor._Task, "_run_backward", scale_first_gradient)
    assert compute_norms(SHARD_COUNT)[-1] > 16 * healthy_norms[-1]


def test_a_sum_that_its_shards_cannot_explain_is_not_averaged_away(monkeypatch):
    """A wrong rounding or addition leaves the shards' own norms unchanged."""
    healthy_norms, summarize = compute_norms(SHARD_COUNT), compute.summarize_packed

    def scale_sum(*arguments):
        checksum, square_sum = summarize(*arguments)
        return checksum, 30**2 * square_sum

    monkeypatch.setattr(compute, "summarize_packed", scale_sum)
    assert compute_norms(SHARD_COUNT)[-1] > 16 * healthy_norms[-1]


def test_the_norms_of_masked_shards_do_not_depend_on_the_size_of_their_task():
    first_norms, pair_norms = (compute_norms(len(c), "log_sum", c) for c in ([13], [13, 1]))
    assert compute_norms(2, "weight", [13, 1])[-1] == 14
    assert first_norms[-1] / 13 == pytest.approx(pair_norms[-1] / 14, abs=0.3)


def build_term(shard_factors, sum_factor):
    """Return a term's norm and geometric mean. All factors refer to the norm of one unit shard."""

    values = np.geomspace(100, 200, 64).repeat(64)  # One block's estimate is a power of two.

    def pack_values(factor):
        return pack((factor * values).astype(np.int64))

    settings, shards = SimpleNamespace(quantum_shift=0), range(len(shard_factors))
    job = SimpleNamespace(role_id=1, shards=shards, settings=settings)
    emitter = compute.SumEmitter(job, [ShardRow(np.zeros(2, np.int32))] * len(shards))
    unit_norm = math.sqrt(summarize_packed(pack_values(1), values.size)[1])
    for shard, factor in enumerate(shard_factors):
        emitter.add_shard_norm(1, shard, factor * unit_norm)
    chunk = SimpleNamespace(chunk=True, index=1, size=values.size)
    (term,) = decode_terms(emitter.build_term(chunk, pack_values(sum_factor), bytes(64)))
    return term["norm"] / unit_norm, math.exp(term["log_sum"] / term["weight"]) / unit_norm


@pytest.mark.parametrize("shard_factors", [[1] * 16, [1] * 63 + [8]], ids=["equal", "unequal"])
def test_a_sum_of_five_times_its_shards_norms_is_an_outlier(shard_factors):
    norm, mean = build_term(shard_factors, 5 * sum(shard_factors))
    assert norm > 16 * mean


@pytest.mark.parametrize(("shard_factor", "sum_factor"), [(1, _MAX_TASK_SHARDS), (1e-6, 0.01)])
def test_neither_equal_shards_nor_rounding_noise_raise_the_norm(shard_factor, sum_factor):
    norms = build_term([shard_factor] * _MAX_TASK_SHARDS, sum_factor)
    assert norms == pytest.approx((shard_factor, shard_factor))


def test_shards_without_a_gradient_are_omitted_from_the_mean():
    assert build_term([0, 0, 0, 1, 2, 4], 4) == pytest.approx((4, 2))
