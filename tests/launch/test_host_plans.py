"""Pilots with two weight versions or weight caches. Every step is compared with the reference."""

import contextlib
import os
import signal
import subprocess
import time
from functools import partial
from pathlib import Path

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.launch import cgroups, memory_claims
from burstmesh.launch.host_plan import create_host_plan
from burstmesh.launch.pilot import POLL_INTERVAL_S
from burstmesh.model.engines import create_engine
from burstmesh.testbed.worker_events import count_faults
from burstmesh.transfer.messages import TotalSegmentSpec
from burstmesh.worker.planner import MIB, get_smallest_cap, plan_memory
from tests.support.custom_models import requires_cgroups
from tests.support.meshes import wait_until
from tests.support.pilots import run_external_pool
from tests.support.runs import write_run

DELAY = {"gradient_delay": 1, "learning_rate": 1e-4}
MODEL = {"layers": 8, "width": 384, "heads": 6, "vocab_size": 4099, "context_length": 256}
"""16M parameters. A second copy of the weights would exceed the slack of the smallest caps."""


def kill_process(pool, pilot, id_prefix, count, killed_pids):
    """Kill one of `count` processes after workers have switched between the open steps."""
    wait_until(lambda: len({*pilot.list_ready_pids(id_prefix)} - killed_pids) == count)
    switch_count = pool.get_status().counters.get("step_switch", 0)
    wait_until(lambda: pool.get_status().counters.get("step_switch", 0) > switch_count)
    killed_pids.add(pid := pilot.list_ready_pids(id_prefix)[0])
    os.kill(pid, signal.SIGKILL)
    pool.wait_for_steps(2)


def find_smallest_cap(run, condition):
    engine = create_engine(run)
    caps = range(get_smallest_cap(run, engine) // MIB + 1, 1024)
    return next(cap for cap in caps if condition(engine, plan_memory(run, engine, cap * MIB)))


def test_an_amended_delay_starts_two_aggregators(tmp_path):
    amendments = [{"from_step": 8, "optimizer": {"gradient_delay": 1}}]
    with run_external_pool(write_run(tmp_path, steps=100_000, amendments=amendments)) as pool:
        kill_process(pool, pool.start_pilot("worker", "--workers", 2), "aggregator", 2, set())
        assert not pool.get_status().suspect_hosts


@pytest.mark.parametrize("keeps_weights", [True, False])
def test_no_process_exceeds_the_smallest_cap_while_owners_die(tmp_path, keeps_weights):
    def is_sufficient(engine, plan):
        options = create_host_plan(run, 1, engine.layout, plan).options
        return plan.keeps_weights or (not keeps_weights and options and len(options[0].roles) <= 6)

    path = write_run(tmp_path, steps=100_000, model=MODEL, optimizer=DELAY, batch={"sequences": 3})
    run = load_run_config(path)
    cap_mib = find_smallest_cap(run, is_sufficient)
    with run_external_pool(path, worker_memory=f"{cap_mib}MiB") as pool:
        pilot, killed_pids = pool.start_pilot("worker", "--workers", 2), set()
        for id_prefix in ("cache-0", "cache-0", "aggregator", "aggregator"):
            kill_process(pool, pilot, id_prefix, 2, killed_pids)
        for pid in pilot.list_ready_pids():
            with contextlib.suppress(OSError, IndexError):  # The process has exited.
                peak_kib = Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]
                assert int(peak_kib) <= cap_mib << 10
        counts = count_faults(pilot.read_events("exit"))
        assert (counts.out_of_memory, counts.errors) == (0, 0)
        assert not pool.get_status().suspect_hosts


@requires_cgroups
def test_a_pilot_yields_its_extra_processes_to_another_pilots_claim(tmp_path, monkeypatch):
    path = write_run(tmp_path, steps=100_000, optimizer=DELAY)
    job_cgroup = cgroups.get_own_cgroup().create_owned_child()
    job_cgroup.set_memory_cap(limit_bytes := 4 << 30)
    with contextlib.ExitStack() as cleanups:
        cleanups.callback(job_cgroup.remove)
        pool = cleanups.enter_context(run_external_pool(path))
        with monkeypatch.context() as patch:
            patch.setattr(
                subprocess, "Popen", partial(subprocess.Popen, preexec_fn=job_cgroup.enter)
            )
            patch.setattr(cgroups, "_find_own_directories", lambda: job_cgroup.directories)
            patch.setattr(memory_claims, "MACHINE_PATH", path)
            claim = cleanups.enter_context(contextlib.closing(memory_claims.MemoryClaim()))
            pilot = pool.start_pilot("worker", "--workers", 2)
        available_sizes = []
        for claimed_bytes, aggregator_count in ((0, 2), (limit_bytes, 0), (0, 0)):
            claim.set_claimed_bytes(claimed_bytes)
            wait_until(lambda n=aggregator_count: len(pilot.list_ready_pids("aggregator")) == n)
            time.sleep(2 * POLL_INTERVAL_S)  # A pilot that took its memory back would do so now.
            pool.wait_for_steps(2)
            available_sizes.append(claim.read_available_bytes())
        assert available_sizes[0] < available_sizes[1] == available_sizes[2] < limit_bytes


def test_a_pilot_runs_the_fastest_option_that_fits(tmp_path):
    run = load_run_config(write_run(tmp_path, model=MODEL, optimizer=DELAY))
    engine = create_engine(run)
    cap_mib = find_smallest_cap(run, lambda _, plan: plan.keeps_weights) - 1
    plan = create_host_plan(run, 1, engine.layout, plan_memory(run, engine, cap_mib * MIB))
    overlapped, serial = plan.options
    assert plan.choose_roles(4, overlapped.get_needed_bytes(4)) == 2 * serial.roles
    assert plan.choose_roles(4, overlapped.get_needed_bytes(4) - 1) == serial.roles
    assert plan.choose_roles(4, serial.get_needed_bytes(4) - 1) == ()


def test_a_host_gets_a_cache_if_the_reserves_leave_its_totals_too_little(tmp_path):
    """A total that overflows costs the peer a gradient for each round of attempts."""
    run = load_run_config(write_run(tmp_path, model=MODEL))
    engine, cache_counts = create_engine(run), set()
    smallest_mib = find_smallest_cap(run, lambda _, plan: plan.keeps_weights)
    for cap_mib in range(smallest_mib, 2 * smallest_mib, 4):
        plan = plan_memory(run, engine, cap_mib * MIB)
        options = create_host_plan(run, 1, engine.layout, plan).options
        cache_counts.add(len(options))
        aggregator_plan = plan.convert_for_aggregator().add_totals(engine.layout.size)
        segment = TotalSegmentSpec.from_plan("", aggregator_plan)
        assert options or segment.shared_bytes >= 3 * engine.layout.size
    assert cache_counts == {0, 1}
