import asyncio
import os
import signal
import subprocess
import sys
import threading
from functools import partial

import pytest
import uvloop

from burstmesh.net.runtime import OPTIMIZER_NICENESS, AsyncioRuntime, run_process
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


def test_only_the_optimizer_threads_have_a_lower_priority():
    async def read_niceness(runtime):
        results = asyncio.Queue()
        for queue in ("state-0", "direction-3", "deltas-0"):
            runtime.submit(queue, lambda queue=queue: (queue, os.nice(0)), results.put_nowait)
        return dict([await results.get() for _ in range(3)])

    niceness = os.nice(0)
    lowered = min(19, niceness + OPTIMIZER_NICENESS)
    expected = {"state-0": lowered, "direction-3": lowered, "deltas-0": niceness}
    assert run_process(read_niceness) == expected
    assert os.nice(0) == niceness
