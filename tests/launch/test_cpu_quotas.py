"""CPU quotas of workers with several threads, and of their CPU set."""

import os
import subprocess
import sys

import pytest

from burstmesh.launch import cgroups
from burstmesh.launch.cgroups import get_own_cgroup
from burstmesh.launch.local_launcher import create_cpu_set
from burstmesh.testbed.worker_events import count_faults, read_events
from burstmesh.testbed.worker_faults import WorkerFaults
from tests.launch.test_launcher import list_cgroup_directories, run_scenario
from tests.support.custom_models import requires_cgroups
from tests.support.links import wait_until


def read_quota_file(cgroup):
    """Return the group's own quota in microseconds for each period, or None."""
    name = "cpu.max" if cgroup.version == 2 else "cpu.cfs_quota_us"
    quota = (cgroup.directories["cpu"] / name).read_text().split()[0]
    return None if quota in ("max", "-1") else int(quota)


def get_supervisor_cgroup(harness):
    directories = list_cgroup_directories(harness.get_events("supervisor")[0].pid)
    return get_own_cgroup().get_child(directories[0].name)


@pytest.mark.parametrize("enforcement", [pytest.param("cgroup", marks=requires_cgroups), "rlimit"])
def test_slow_worker_gets_a_tenth_of_its_quota_with_four_threads(tmp_path, enforcement):
    async def check_launcher(harness):
        assert (await harness.run_workers("threads"))[0].kind == "exited"
        (start,), (end,) = harness.get_events("start"), harness.get_events("exit")
        assert count_faults(read_events(harness.log_path)).permanent_slowdowns == 1
        assert end.cpu_seconds >= 0.3
        assert end.cpu_seconds / (end.time - start.time) < 0.2

    faults = WorkerFaults(permanently_slow_fraction=1)
    run_scenario(check_launcher, tmp_path, enforcement=enforcement, faults=faults)


@requires_cgroups
@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 2, reason="the affinity implies the quota")
def test_cpu_set_has_one_quota_and_the_aggregator_another(tmp_path):
    async def check_launcher(harness):
        for worker_id in ("a", "aggregator"):
            harness.launcher.launch(worker_id)
        await wait_until(lambda: len(harness.get_events("ready")) == 2)
        parent = get_supervisor_cgroup(harness)
        names = ("cpu-set", "cpu-set/worker-a", "worker-aggregator")
        quotas = [read_quota_file(parent.get_child(name)) for name in names]
        assert quotas == [cgroups.CFS_PERIOD_US, None, cgroups.CFS_PERIOD_US]

    run_scenario(check_launcher, tmp_path, enforcement="cgroup")


@requires_cgroups
def test_separate_machine_keeps_its_own_quota(tmp_path):
    async def check_launcher(harness):
        harness.launcher.launch("a")
        await wait_until(lambda: harness.get_events("ready"))
        worker_cgroup = get_supervisor_cgroup(harness).get_child("worker-a")
        assert read_quota_file(worker_cgroup) == cgroups.CFS_PERIOD_US
        with open(f"/proc/{harness.get_events('ready')[0].pid}/environ") as file:
            assert "BURSTMESH_CPU_SET" not in file.read()

    run_scenario(check_launcher, tmp_path, enforcement="cgroup", has_separate_machines=True)


def test_workers_that_become_ready_during_step_1_are_slowed(tmp_path):
    async def check_launcher(harness):
        for count in (1, 2):
            harness.launcher.launch(f"first-step-{count}")
            await wait_until(lambda count=count: len(harness.get_events("slow")) == count)
        assert [event.step for event in harness.get_events("slow")] == [1, 1]

    run_scenario(check_launcher, tmp_path, faults=WorkerFaults(slow_fraction=1, slow_factor=2))


@requires_cgroups
def test_cpu_set_is_within_the_quota_of_an_ancestor():
    parent = get_own_cgroup().create_owned_child()
    try:
        parent.set_cpu_quota(1.5)
        child = parent.create_child("child")
        child.set_cpu_quota(0.5)
        child.set_cpu_quota(4)
        assert read_quota_file(child) != cgroups.CFS_PERIOD_US // 2
        program = f"from {create_cpu_set.__module__} import *; print(create_cpu_set(8, 1))"
        output = subprocess.check_output([sys.executable, "-c", program], preexec_fn=child.enter)
        assert b"core_count=1," in output
    finally:
        parent.remove()


def test_version_2_quotas_of_all_ancestors_are_read(tmp_path, monkeypatch):
    (tmp_path / "pod/container").mkdir(parents=True)
    (tmp_path / "pod/cpu.max").write_text("250000 100000\n")
    (tmp_path / "pod/container/cpu.max").write_text("max 100000\n")
    monkeypatch.setattr(cgroups, "_find_own_directories", lambda: {"": tmp_path / "pod/container"})
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(64))
    assert create_cpu_set(13, 1).core_count == 2
