"""Only a cgroup counts all memory of a custom model's code, so its workers need one."""

import re
import shutil
import subprocess
import tempfile
from pathlib import Path

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_peer_config
from burstmesh.launch.cgroups import get_own_cgroup
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.model.engines import create_engine
from burstmesh.worker.planner import plan_memory
from tests.support import pilots
from tests.support.custom_models import requires_cgroups, write_custom_run
from tests.support.meshes import wait_until
from tests.support.runs import CLI_COMMAND, list_checksums, run_cli

PLAIN_SOURCE = "def activate(hidden):\n    return hidden.tanh()\n"
ALLOCATING_SOURCE = """
import functools, os, subprocess

@functools.cache
def allocate_memory():
    {statement}

def activate(hidden):
    if get_native_variable(b"BURSTMESH_MEMORY_CAP"):
        allocate_memory()
    return hidden.tanh()
"""
REQUIREMENT = "a custom model's workers need a cgroup"


def list_local_arguments(run_path, *options):
    directory = run_path.parent / "mesh"
    return ["local", run_path, "--dir", directory, "--peers", 1, "--workers", 1, *options]


@pytest.mark.parametrize("enforcement", ["rlimit", "address-space"])
def test_local_workers_under_an_rlimit_are_refused(tmp_path, monkeypatch, enforcement):
    run_path = write_custom_run(tmp_path, monkeypatch, PLAIN_SOURCE)
    arguments = list_local_arguments(run_path, "--enforcement", enforcement)
    assert REQUIREMENT in run_cli(*arguments, expected_status=2).stderr
    assert not (tmp_path / "mesh/peer-0").exists()


@requires_cgroups
def test_pilot_under_an_rlimit_needs_an_enclosing_limit_within_its_cap(tmp_path, monkeypatch):
    run = load_run_config(write_custom_run(tmp_path, monkeypatch, PLAIN_SOURCE, steps=1))
    launcher = LauncherConfig(kind="external", worker_memory="1GiB")
    with LocalMesh(
        run, tmp_path / "mesh", MeshSettings(worker_counts=[0], launcher=launcher)
    ) as mesh:
        mesh.wait_for_step(0)
        directory = mesh.peers[0].directory
        run_cli("credential", directory, "--output", tmp_path / "credential")
        command = [*CLI_COMMAND, "worker", "--peer", load_peer_config(directory).listen]
        command += ["--credential-file", tmp_path / "credential", "--worker-memory", "1GiB"]
        command += ["--enforcement", "rlimit", "--failure-timeout", "0"]
        job_cgroup = get_own_cgroup().create_owned_child()
        try:
            job_cgroup.set_memory_cap(2 << 30)
            result = subprocess.run(command, preexec_fn=job_cgroup.enter, capture_output=True)
            assert result.returncode == 70 and REQUIREMENT in result.stderr.decode()
            job_cgroup.set_memory_cap(1 << 30)
            with subprocess.Popen(command, preexec_fn=job_cgroup.enter) as pilot:
                try:
                    wait_until(lambda: pilot.poll() is not None or list_checksums(directory))
                finally:
                    pilot.terminate()
        finally:
            job_cgroup.remove()
        assert list_checksums(directory)


@requires_cgroups
def test_closed_tmpfs_files_of_children_count_and_the_cap_is_refused(tmp_path, monkeypatch):
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        if shutil.disk_usage(directory).free < 1 << 30:
            pytest.skip("/dev/shm has less than 1 GiB free")
        script = f"cd {directory}; for i in $(seq 80); do head -c 10M /dev/zero > $i; done"
        source = ALLOCATING_SOURCE.format(statement=f"subprocess.run({script!r}, shell=True)")
        run_path = write_custom_run(tmp_path, monkeypatch, source)
        arguments = list_local_arguments(run_path, "--worker-memory", "600MiB")
        assert "even with the smallest plan" in run_cli(*arguments, expected_status=2).stderr
    assert "exceeded its cap of 600MiB" in (tmp_path / "mesh/peer-0/peer.log").read_text()


@requires_cgroups
def test_pool_takes_smaller_plans_after_memory_kills_in_a_pilot(tmp_path, monkeypatch):
    """The first two workers allocate too much. The last plan keeps only a part of the weights."""
    source = f"""
import os, tempfile
def activate(hidden):
    if get_native_variable(b"BURSTMESH_MEMORY_CAP") and len(os.listdir("{tmp_path}/kills")) < 2:
        tempfile.mkdtemp(dir="{tmp_path}/kills")
        torch.ones(1 << 28)
    return hidden.tanh()

def create_deep_stages(model):
    embedding, *stages = create_stages(model)
    return [embedding, *(nn.Linear(8, 8) for _ in range(30)), *stages]
"""
    (tmp_path / "kills").mkdir()
    run_path = write_custom_run(tmp_path, monkeypatch, source, steps=2)
    run_path.write_text(run_path.read_text().replace("create_stages", "create_deep_stages"))
    run = load_run_config(run_path)
    plan = plan_memory(run, create_engine(run), 900 << 20)
    assert plan.keeps_weights and not plan.smaller_plan.smaller_plan.keeps_weights
    with pilots.run_external_pool(run_path, worker_memory="900MiB") as pool:
        pool.start_pilot("worker")
        pool.wait_for_steps(2)
    assert (pool.peer.directory / "peer.log").read_text().count("a smaller memory plan") == 2


@requires_cgroups
def test_detached_process_ends_with_its_worker(tmp_path, monkeypatch):
    script = f"setsid sleep 600 >/dev/null 2>&1 & echo $! > {tmp_path}/pid"
    source = ALLOCATING_SOURCE.format(statement=f"subprocess.run({script!r}, shell=True)")
    run_cli(*list_local_arguments(write_custom_run(tmp_path, monkeypatch, source, steps=1)))
    executable_link = Path("/proc", (tmp_path / "pid").read_text().strip(), "exe")
    wait_until(lambda: not executable_link.exists())


@requires_cgroups
def test_smallest_accepted_cap_holds_the_branch_of_a_conditional_operator(tmp_path, monkeypatch):
    source = """
def compute_mean(values):
    return values.repeat(1 << 18, 1, 1).tanh().mean(0, keepdim=True)

def activate(hidden):
    return torch.cond(hidden.isfinite().all(), compute_mean, compute_mean, (hidden,))
"""
    run_path = write_custom_run(tmp_path, monkeypatch, source, steps=1, batch={"sequences": 1})
    arguments = list_local_arguments(run_path, "--worker-memory")
    refusal = run_cli(*arguments, "600MiB", expected_status=2)
    run_cli(*arguments, re.search(r"needs at least (\d+MiB)", refusal.stderr)[1])
    assert "exceeded its cap" not in (tmp_path / "mesh/peer-0/peer.log").read_text()
