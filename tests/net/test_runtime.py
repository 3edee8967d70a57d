import asyncio
import contextlib
import os
import signal
import subprocess
import sys
import threading
from functools import partial

import pytest
import uvloop

from burstmesh.errors import ProtocolError
from burstmesh.kernels.selected import kernels
from burstmesh.net.runtime import OPTIMIZER_NICENESS, AsyncioRuntime, run_process
from burstmesh.training.batches import batch_kernels, compute_hashes
from burstmesh.training.record import hash_bytes
from tests.support.links import wait_until

BLOCKED_PROCESS = """
import asyncio, sys, threading
from burstmesh.net.runtime import run_process

async def main(runtime):
    runtime.submit("blocked", threading.Event().wait, print)
    if sys.argv[1] == "raise":
        runtime.call_later(0, lambda: 1 / 0)
    try:
        print("running", flush=True)
        await asyncio.Event().wait()
    finally:
        await asyncio.sleep(0)
        print("cleaned up")

run_process(main)
"""
SIGNAL_BEFORE_LOOP_CLOSES = """
import asyncio, signal
from burstmesh.net.runtime import run_process

async def main(_):
    close = (loop := asyncio.get_running_loop()).close
    loop.close = lambda: (signal.raise_signal(signal.SIGTERM), close())
    return "program"

print(run_process(main))
"""


def test_queues_keep_their_order_and_do_not_block_each_other():
    async def run_jobs():
        runtime, results, release = AsyncioRuntime(), [], threading.Event()
        runtime.submit("first", release.wait, results.append)
        runtime.submit("first", partial(int, "x"), print, lambda error: results.append(type(error)))
        for index in range(100):
            runtime.submit("first", partial(int, index), results.append)
        runtime.submit("second", release.set, lambda _: None)
        await wait_until(lambda: len(results) == 102)
        runtime.close()
        return results

    assert uvloop.run(run_jobs()) == [True, ValueError, *range(100)]


def test_no_job_starts_after_a_fatal_error():
    async def run_jobs():
        runtime, results = AsyncioRuntime(), []
        runtime.submit("disk", lambda: 1 / 0, results.append)
        runtime.submit("disk", partial(results.append, "ran"), results.append)
        with pytest.raises(ZeroDivisionError):
            await asyncio.wait_for(runtime.wait_for_failure(), 60)
        runtime.close(timeout_s=60)
        return results

    assert uvloop.run(run_jobs()) == []


@pytest.mark.parametrize("ending", ["SIGTERM", "SIGINT", "raise"])
def test_process_cleans_up_and_ends_despite_a_blocked_job(ending):
    command = [sys.executable, "-c", BLOCKED_PROCESS, ending]
    process = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
    assert process.stdout.readline() == b"running\n"
    if ending != "raise":
        process.send_signal(signal.Signals[ending])
    output, errors = process.communicate(timeout=60)
    assert output == b"cleaned up\n"
    assert process.returncode == (ending == "raise")
    assert (b"ZeroDivisionError" in errors) if ending == "raise" else not errors


def test_worker_does_not_import_x509():
    code = "import sys, burstmesh.worker.__main__; sys.exit('cryptography.x509' in sys.modules)"
    assert subprocess.run([sys.executable, "-c", code]).returncode == 0


def test_signal_during_the_shutdown_discards_the_result():
    code = (
        "import os, signal; from burstmesh.net import runtime\n"
        "runtime.AsyncioRuntime.close = lambda *_, **__: os.kill(os.getpid(), signal.SIGTERM)\n"
        "async def main(_): return 'program'\n"
        "print(runtime.run_process(main))"
    )
    assert subprocess.check_output([sys.executable, "-c", code], text=True) == "None\n"


def test_sigterm_before_the_event_loop_closes_cancels_an_upgrade():
    command = [sys.executable, "-c", SIGNAL_BEFORE_LOOP_CLOSES]
    assert subprocess.check_output(command, text=True) == "None\n"


def list_thread_priorities():
    priorities = set()
    for thread_id in os.listdir("/proc/self/task"):
        with contextlib.suppress(ProcessLookupError):
            priorities.add(os.getpriority(os.PRIO_PROCESS, int(thread_id)))
    return priorities


def test_a_long_batch_of_the_optimizer_has_a_lower_priority_than_its_thread():
    data, is_seen, niceness = bytes(1 << 25), threading.Event(), os.nice(0)

    def hash_until_seen():
        while True:
            assert compute_hashes([[data]]) == [hash_bytes(data)]
            if is_seen.is_set():
                break
        with pytest.raises(ProtocolError), batch_kernels():
            kernels.check_packed(data, len(data), 64)
        assert threading.current_thread().background_ns[0] > 0
        return os.nice(0)

    async def observe_job(runtime):
        results = asyncio.Queue()
        runtime.submit("direction-3", hash_until_seen, results.put_nowait)
        await wait_until(lambda: min(19, niceness + OPTIMIZER_NICENESS) in list_thread_priorities())
        is_seen.set()
        return await results.get()

    assert run_process(observe_job) == niceness
