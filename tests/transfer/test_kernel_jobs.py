import asyncio
from functools import partial

from burstmesh.net.runtime import run_process
from burstmesh.testbed.simulator.runtime import Process, World
from burstmesh.training.batches import request_hash
from burstmesh.training.record import hash_bytes
from burstmesh.transfer.kernel_jobs import MAX_BATCH_JOBS, KernelJobs


def request_digest(data):
    return partial(bytes, request_hash([data]))


def test_jobs_of_an_older_step_overtake_queued_ones_and_keep_their_order():
    world, results = World(0), []
    jobs = KernelJobs(Process(world, "peer"), ["coding"])
    for step, name in [(8, "c"), (8, "d"), (7, "a"), (7, "b")]:
        jobs.submit_job((step,), lambda name=name: name.upper, results.append)
    assert world.run_until(lambda: len(results) == 4, 10)
    assert results == ["A", "B", "C", "D"]


def test_waiting_jobs_share_batches():
    world, events, job_count = World(0), [], 2 * MAX_BATCH_JOBS + 1
    jobs = KernelJobs(Process(world, "peer"), ["coding"])

    def start_job():
        events.append("start")
        return partial(events.append, "finish")

    for _ in range(job_count):
        jobs.submit_job((), start_job, lambda _: None)
    assert world.run_until(lambda: len(events) == 2 * job_count, 10)
    batch = ["start"] * MAX_BATCH_JOBS + ["finish"] * MAX_BATCH_JOBS
    assert events == [*batch, *batch, "start", "finish"]


def test_every_job_runs_once_while_threads_take_batches():
    inputs = [b"%d" % index * (1 + index % 7 * 5000) for index in range(2000)]

    async def hash_inputs(runtime):
        jobs, results = KernelJobs(runtime, ["a", "b", "c"]), asyncio.Queue()
        for index, data in enumerate(inputs):
            jobs.submit_job((index % 3,), partial(request_digest, data), results.put_nowait)
            if index % 23 == 0:
                await asyncio.sleep(0)
        return [await asyncio.wait_for(results.get(), 60) for _ in inputs]

    assert sorted(run_process(hash_inputs)) == sorted(map(hash_bytes, inputs))
