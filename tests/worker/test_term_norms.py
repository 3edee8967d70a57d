"""The norms that a worker reports show one wrong shard, whatever the size of its task."""

import math
import time
from queue import SimpleQueue
from types import SimpleNamespace

import numpy as np
import pytest

from burstmesh.training.codec import pack, summarize_packed
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer.budget import SumBudget
from burstmesh.transfer.sums import decode_terms
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.worker import compute, executor
from burstmesh.worker.compute import Job
from burstmesh.worker.compute_thread import ComputeThread
from burstmesh.worker.meter import BusyMeter
from tests.support.tasks import TaskRunner, create_run

SHARD_COUNT = 16


def compute_norms(shard_count, has_equal_shards=False):
    """Return the norm of each term of one task, by gradient index."""
    runner, callbacks, sums, errors = (
        TaskRunner(create_run(sequences=SHARD_COUNT)),
        SimpleQueue(),
        [],
        [],
    )
    job = Job(
        1,
        1,
        runner.run.get_shard_settings(1),
        ShardSet.from_range(0, shard_count),
        runner.tokens[[0] * shard_count if has_equal_shards else slice(shard_count)].tobytes(),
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
    return [decode_terms(stored.term)["norm"].item() for stored in sums]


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


def test_correlated_shards_do_not_raise_the_reported_norm():
    """The median of the reported norms sets the limit for one shard."""
    norms, pair_norms = (compute_norms(n, has_equal_shards=True) for n in (SHARD_COUNT, 2))
    assert norms == pytest.approx(pair_norms, rel=0.05)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a term has no median shard's norm")
def test_a_large_healthy_shard_does_not_raise_the_limit_for_the_others(monkeypatch):
    run_forward = executor._Task._run_forward

    def compute_loss_norm(factor):
        def scale_first_loss(task, stage, index, call):
            return run_forward(task, stage, index, call) * (1 if call.row else factor)

        monkeypatch.setattr(executor._Task, "_run_forward", scale_first_loss)
        return compute_norms(SHARD_COUNT)[0]

    assert compute_loss_norm(26) > 16 * compute_loss_norm(2)


def test_a_sum_that_its_shards_cannot_explain_is_not_averaged_away(monkeypatch):
    """A wrong rounding or addition leaves the shards' own norms unchanged."""
    healthy_norms, summarize = compute_norms(SHARD_COUNT), compute.summarize_packed

    def scale_sum(*arguments):
        checksum, square_sum = summarize(*arguments)
        return checksum, 30**2 * square_sum

    monkeypatch.setattr(compute, "summarize_packed", scale_sum)
    assert compute_norms(SHARD_COUNT)[-1] > 16 * healthy_norms[-1]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="correlated shards could explain it")
def test_a_wrong_sum_of_very_many_shards_is_an_outlier():
    job = SimpleNamespace(role_id=1, shards=range(1024), settings=SimpleNamespace(quantum_shift=0))
    chunk = SimpleNamespace(chunk=True, index=0, size=64)
    shard_norm = math.sqrt(summarize_packed(pack(np.full(64, 100, np.int64)), 64)[1])
    emitter = compute.SumEmitter(job, is_exact=True)
    emitter.add_shard_norm(0, shard_norm)
    # Uncorrelated shards add up to 32 times one.
    term = emitter.build_term(chunk, pack(np.full(64, 20 * 32 * 100, np.int64)), b"")
    assert decode_terms(term)["norm"].item() > 16 * shard_norm
