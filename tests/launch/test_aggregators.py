"""Aggregator processes and whole pilots that are slowed, paused and killed during a run."""

import contextlib
import os
import re
import signal
import time
from functools import partial
from pathlib import Path

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.sizes import parse_size
from burstmesh.errors import InputError
from burstmesh.launch import cgroups
from burstmesh.launch.caps import select_enforcement
from burstmesh.local.processes import get_process_state
from tests.support.meshes import wait_until
from tests.support.pilots import WORKER_MEMORY, run_external_pool
from tests.support.runs import write_run

MODEL = {"width": 128, "heads": 4, "vocab_size": 2003, "context_length": 64}
FAULT_STEP_COUNT = 3
AGGREGATOR_PREFIX = "aggregator-"


@pytest.fixture(params=["cgroup", "rlimit"])
def pool(request, tmp_path):
    try:
        select_enforcement(LauncherConfig(enforcement=request.param))
    except InputError as error:
        pytest.skip(str(error))
    run_path = write_run(tmp_path, steps=100_000, model=MODEL)
    with run_external_pool(run_path, request.param) as pool:
        yield pool
    exits = [event for pilot in pool.pilots for event in pilot.read_events("exit")]
    assert any(event.worker_id.startswith(AGGREGATOR_PREFIX) for event in exits)
    assert [event for event in exits if event.reason not in ("exited", "killed")] == []
    assert 0 < max(event.peak_memory_bytes for event in exits) < parse_size(WORKER_MEMORY)


def send_signal(pids, number):
    for pid in pids:
        with contextlib.suppress(ProcessLookupError):
            os.kill(pid, number)


@contextlib.contextmanager
def pause_processes(pids):
    send_signal(pids, signal.SIGSTOP)
    try:
        wait_until(lambda: all(get_process_state(pid) == "T" for pid in pids))
        yield
    finally:
        send_signal(pids, signal.SIGCONT)


def slow_processes(pool, pids):
    """Let `pids` run for a twentieth of the time, while steps are committed."""
    last_step = pool.get_step() + FAULT_STEP_COUNT

    def run_duty_cycle():
        with pause_processes(pids):
            time.sleep(1)
        return pool.get_step() >= last_step

    wait_until(run_duty_cycle)


def pause_during_steps(pool, pids):
    with pause_processes(pids):
        pool.wait_for_steps(FAULT_STEP_COUNT)
        assert all(get_process_state(pid) == "T" for pid in pids)


def kill_processes(pool, pids):
    death_count = pool.get_status().counters.get("death", 0)
    send_signal(pids, signal.SIGKILL)
    wait_until(lambda: pool.get_status().counters.get("death", 0) > death_count)
    pool.wait_for_steps(FAULT_STEP_COUNT)


FAULTS = (slow_processes, pause_during_steps, kill_processes)


def list_segments(pid, permissions):
    maps = Path(f"/proc/{pid}/maps").read_text()
    return set(re.findall(rf" {permissions} .*memfd:(burstmesh-\w+)", maps))


def is_pilot_aggregated(pilot):
    """Return whether all four workers map weights that the aggregator process writes."""
    aggregators, workers = pilot.list_ready_pids(AGGREGATOR_PREFIX), pilot.list_ready_pids("pilot-")
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        if len(aggregators) == 1 and len(workers) == 4:
            written = list_segments(aggregators[0], "rw-s")
            return all(written & list_segments(pid, "r--s") for pid in workers)
    return False


def test_pilot_and_its_aggregator_survive_faults(pool):
    pilot = pool.start_pilot("worker", "--workers", 4)
    for inject_fault in FAULTS:
        wait_until(lambda: is_pilot_aggregated(pilot))
        inject_fault(pool, pilot.list_ready_pids(AGGREGATOR_PREFIX))
    wait_until(pool.start_pilot("worker").list_ready_pids)
    for inject_fault in FAULTS:
        wait_until(lambda: is_pilot_aggregated(pilot))
        inject_fault(pool, pilot.list_all_pids())
    assert pilot.process.wait() == -signal.SIGKILL


def test_standalone_aggregator_survives_faults(pool):
    def measure_sum_bytes_per_step():
        first_step, first_bytes = pool.get_step(), pool.get_status().counters["sum_bytes_received"]
        pool.wait_for_steps(5)
        byte_count = pool.get_status().counters["sum_bytes_received"] - first_bytes
        return byte_count / (pool.get_step() - first_step)

    workers = [pool.start_pilot("worker", ports="none") for _ in range(4)]
    wait_until(lambda: all(pilot.list_ready_pids() for pilot in workers))
    direct_bytes = measure_sum_bytes_per_step()
    assert pool.get_status().topology == "direct"
    aggregator = pool.start_pilot("aggregator")
    for inject_fault in FAULTS:
        wait_until(lambda: pool.get_status().topology == "relayed")
        wait_until(lambda: measure_sum_bytes_per_step() < direct_bytes / 2)
        inject_fault(pool, aggregator.list_ready_pids())
    wait_until(lambda: pool.get_status().topology == "relayed")
    kill_processes(pool, aggregator.list_all_pids())
    assert pool.get_status().topology == "direct"


def read_cgroup_value(pid, *names):
    """Return the first of the files `names` that the memory cgroup of process `pid` has."""
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(cgroups, "PROCESS_DIRECTORY", Path(f"/proc/{pid}"))
        directories = cgroups._find_own_directories()
    paths = [directories.get("memory", directories.get("")) / name for name in names]
    return int(next(path for path in paths if path.exists()).read_text())


@pytest.mark.parametrize("enforcement", ["cgroup", "rlimit", "address-space"])
def test_no_total_is_lost_with_its_aggregator(tmp_path, enforcement):
    try:
        select_enforcement(LauncherConfig(enforcement=enforcement))
    except InputError as error:
        pytest.skip(str(error))
    run_path = write_run(tmp_path, steps=100_000, batch={"sequences": 1024})
    with run_external_pool(run_path, enforcement) as pool:
        pilot = pool.start_pilot("worker", "--workers", 4)

        def get_count(name):
            return pool.get_status().counters.get(name, 0)

        def get_aggregator_pid():
            wait_until(lambda: pilot.list_ready_pids(AGGREGATOR_PREFIX))
            return pilot.list_ready_pids(AGGREGATOR_PREFIX)[0]

        def signal_sender(signal_number):
            """Return whether the aggregator was a flushed total's sender at the time."""
            pid, replaced_count = get_aggregator_pid(), get_count("sender_replaced")
            flush_count = get_count("totals_flushed")
            wait_until(lambda: get_count("totals_flushed") > flush_count)
            try:
                os.kill(pid, signal_number)
                pool.wait_for_steps(2)
            finally:
                send_signal([pid] * (signal_number == signal.SIGSTOP), signal.SIGCONT)
            return get_count("sender_replaced") > replaced_count

        for signal_number in (signal.SIGSTOP, signal.SIGKILL):
            wait_until(partial(signal_sender, signal_number))
        assert not get_count("total_lost")
        (path,) = [
            path
            for path in Path(f"/proc/{pilot.process.pid}/fd").iterdir()
            if "memfd:totals-" in str(path.resolve())
        ]
        segment_bytes = 512 * path.stat().st_blocks
        assert segment_bytes >= path.stat().st_size > 0
        if enforcement == "cgroup":
            names = ("memory.max", "memory.limit_in_bytes")
            cap_bytes = read_cgroup_value(get_aggregator_pid(), *names)
            assert cap_bytes + segment_bytes == parse_size(WORKER_MEMORY)
