"""The number of threads changes no bit, and helpers that are missing change only the speed."""

import os
import resource
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import torch

from burstmesh.kernels.isa import get_supported_isas
from burstmesh.kernels.selected import kernels
from burstmesh.kernels.threads import set_thread_count
from burstmesh.model import layout as layout_module
from burstmesh.model.native import stage as stage_module
from burstmesh.model.native.workspace import ReusedOperand
from tests.support.kernels import HELPER_BYTES, use_isa, use_threads
from tests.support.tasks import TaskRunner, create_run

pytestmark = pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")

MODEL = {"layers": 1, "width": 168, "ffn_width": 611, "vocab_size": 701, "context_length": 131}
"""Large enough that every loop has several items, and each layer several chunks."""
SHARDS = [1, 0]


def create_runner(family="gpt2", precision="mixed"):
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(layout_module, "CHUNK_SIZE", 1 << 15 | 1 << 14)
        return TaskRunner(create_run(precision, family=family, **MODEL))


def count_helpers():
    """Also returns the calling thread to one thread."""
    return kernels.set_threads(threading.get_ident(), 1, HELPER_BYTES)


def start_child(check):
    """Fork a process whose exit status is 0 if `check` returns true."""
    if (pid := os.fork()) == 0:
        try:
            os._exit(0 if check() else 1)
        finally:
            os._exit(2)
    return pid


@pytest.mark.parametrize("precision", ["mixed", "int8", "full"])
@pytest.mark.parametrize("family", ["gpt2", "llama"])
def test_sums_are_equal_for_every_thread_count_and_instruction_set(family, precision):
    runner = create_runner(family, precision)
    expected = runner.run_task(SHARDS).sums
    for isa in get_supported_isas():
        for thread_count in (4,) if isa == "scalar" else (2, 3, 8):
            with use_isa(isa), use_threads(thread_count):
                assert runner.run_task(SHARDS).sums == expected, (isa, thread_count)
                assert count_helpers() >= thread_count - 1


@pytest.mark.parametrize("precision", ["mixed", "int8"])
def test_cached_operands_do_not_change_sums(precision, monkeypatch):
    runner = create_runner(precision=precision)
    expected = runner.run_task(SHARDS).sums
    assert all(runner.run_task(SHARDS, [i]).sums[i] == expected[i] for i in list(expected)[::2])
    multiply = stage_module.multiply

    def multiply_without_cache(output, a, b, **options):
        multiply(output, a, b.matrix if isinstance(b, ReusedOperand) else b, **options)

    monkeypatch.setattr(stage_module, "multiply", multiply_without_cache)
    assert runner.run_task(SHARDS).sums == expected


@pytest.mark.parametrize("precision", ["mixed", "int8"])
def test_another_thread_may_change_the_count_at_any_time(precision):
    runner, caller = create_runner(precision=precision), threading.current_thread()
    expected, has_finished = runner.run_task(SHARDS).sums, threading.Event()

    def change_counts():
        thread_counts, change_count = [5, 1, 2, 16, 3], 0
        while not has_finished.wait(0.0001):
            set_thread_count(caller, thread_counts[change_count % 5], HELPER_BYTES)
            change_count += 1
        return change_count

    with use_threads(1), ThreadPoolExecutor(1) as threads:
        changes = threads.submit(change_counts)
        try:
            results = [runner.run_task(SHARDS).sums for _ in range(10)]
        finally:
            has_finished.set()
    assert results == [expected] * 10
    assert changes.result() > 5


def test_child_of_a_fork_starts_its_own_helpers_in_the_default_float_mode():
    runner = create_runner()
    inputs = np.full((4096, 64), 2.0**-140, np.float32)

    def check_child():
        has_no_helpers = count_helpers() == 0
        has_flushing_mode = torch.set_flush_denormal(True)  # New threads inherit it.
        sums = np.zeros(4096, np.float32)
        with use_threads(4):
            is_equal = runner.run_task(SHARDS).sums == expected
            for _ in range(100):
                kernels.sum_rows(sums, inputs.reshape(64, -1))
                is_equal &= sums.view(np.uint32).all()
        return has_no_helpers and has_flushing_mode and is_equal and count_helpers() == 3

    with use_threads(4):
        expected = runner.run_task(SHARDS).sums
        assert os.waitpid(start_child(check_child), 0)[1] == 0


@pytest.mark.parametrize(
    ("limit", "field"), [(resource.RLIMIT_AS, "VmSize:"), (resource.RLIMIT_DATA, "VmData:")]
)
def test_a_memory_limit_only_reduces_the_number_of_helpers(limit, field):
    inputs, sums = np.ones((64, 4096), np.float32), np.zeros(4096, np.float32)

    def check_child():
        with open("/proc/self/status") as status:
            used_bytes = next(int(line.split()[1]) << 10 for line in status if field in line)
        resource.setrlimit(limit, (used_bytes + HELPER_BYTES * 5 // 2,) * 2)
        with use_threads(8):
            kernels.sum_rows(sums, inputs)
        return (sums == 64).all() and count_helpers() == 2

    assert os.waitpid(start_child(check_child), 0)[1] == 0


def test_short_loops_finish_while_the_process_is_stopped_and_continued():
    inputs, sums = np.ones((4, 2048), np.float32), np.zeros(2048, np.float32)

    def check_child():
        continue_signals = []
        signal.signal(signal.SIGCONT, lambda number, _: continue_signals.append(number))
        with use_threads(16):
            while len(continue_signals) < 100:
                sums.fill(0)
                kernels.sum_rows(sums, inputs)
                if (sums != 4).any():
                    return False
        return count_helpers() == 15

    pid = start_child(check_child)
    while not (result := os.waitpid(pid, os.WNOHANG))[0]:
        for number in (signal.SIGSTOP, signal.SIGCONT):
            os.kill(pid, number)
            time.sleep(0.002)
    assert result[1] == 0
