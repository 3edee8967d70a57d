"""A paused job never keeps the compute thread from a later one."""

import time
from threading import Event

import pytest

from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer.budget import SumBudget
from burstmesh.transfer.weight_coding import compute_digest
from burstmesh.worker.compute import Job
from burstmesh.worker.compute_thread import ComputeThread, _JobRun
from burstmesh.worker.executor import Executor
from burstmesh.worker.meter import BusyMeter
from tests.support.meshes import wait_until
from tests.support.tasks import TaskRunner, create_run

_TIMEOUT_S = 30


class RecordingListener:
    def __init__(self):
        self.sums, self.errors, self.exited = [], [], Event()

    def handle_sums(self, sums):
        self.sums += sums

    def handle_job_exit(self, error):
        self.errors.append(error)
        self.exited.set()


@pytest.fixture
def runner():
    return TaskRunner(create_run())


@pytest.fixture
def compute(runner):
    meter = BusyMeter(lambda: (time.monotonic(), time.process_time()))
    executor = Executor(runner.run, runner.engine, runner.plan)
    return ComputeThread(executor, meter, lambda callback: callback())


def start_job(compute, runner, role_id, thread_count=1):
    chunks = ChunkSet.from_range(0, len(runner.layout.gradient_chunks))
    inputs = (runner.run.get_shard_settings(1), ShardSet(1), runner.tokens[0].tobytes(), chunks)
    job = Job(role_id, 1, *inputs, SumBudget(1 << 30), thread_count=thread_count)
    job.weights = dict(enumerate(runner.buffers))
    job.weight_digests = dict(enumerate(map(compute_digest, runner.buffers)))
    compute.start_job(job, listener := RecordingListener())
    return job, listener


def test_a_job_that_loses_its_thread_in_its_last_chunk_ends(compute, runner, monkeypatch):
    emit_gradient, last_index = _JobRun.emit_gradient, len(runner.layout.gradient_chunks) - 1

    def emit_and_pause(job_run, gradient_index, packed):
        emit_gradient(job_run, gradient_index, packed)
        job_run.job.thread_count = int(gradient_index < last_index)

    monkeypatch.setattr(_JobRun, "emit_gradient", emit_and_pause)
    job, listener = start_job(compute, runner, 1)
    assert listener.exited.wait(_TIMEOUT_S)
    assert (job.thread_count, listener.errors, len(listener.sums)) == (0, [None], last_index + 1)


def test_a_cancellation_reaches_a_paused_job_that_is_not_the_latest(compute, runner, monkeypatch):
    paused_job, paused_listener = start_job(compute, runner, 1, thread_count=0)
    wait_until(lambda: compute._latest.is_waiting)
    with monkeypatch.context() as patch:  # Its notification could arrive after the cancellation.
        patch.setattr(compute, "notify_job", lambda: None)
        _, listener = start_job(compute, runner, 2)
    paused_job.is_cancelled = True
    compute.notify_job()
    assert listener.exited.wait(_TIMEOUT_S)
    assert (paused_listener.sums, listener.errors) == ([], [None])
    assert len(listener.sums) == len(runner.layout.gradient_chunks)
