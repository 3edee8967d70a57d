"""The `slurm` and `htcondor` launchers, against a private installation of each batch system."""

import contextlib
import json
import os
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.pool import PoolConfig
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.net.credential import format_token
from burstmesh.net.identity import create_member_credential
from tests.support.batch_systems import run_batch_system
from tests.support.meshes import wait_until, write_reference
from tests.support.running_peers import get_status, kill_peer, wait_for_progress, wait_for_status
from tests.support.runs import CLI_COMMAND, list_checksums, run_cli, write_run

SPECIAL_TEXT = "a b'c\"$(touch injected)`touch injected`;%j,#\\x"


@pytest.fixture(params=["slurm", "htcondor"])
def system(request):
    with run_batch_system(request.param, cpu_count=8) as system:
        system.kind = request.param
        yield system


def create_mesh(system, run_path, worker_counts, idle_timeout_s=600.0, **launcher_keys):
    keys = {"worker_memory": "256MiB", "enforcement": "rlimit"} | launcher_keys
    settings = MeshSettings(
        worker_counts=worker_counts,
        launcher=LauncherConfig(kind=system.kind, **keys),
        pool=PoolConfig(idle_timeout_s=idle_timeout_s),
        get_peer_prefix=lambda _: system.prefix,
    )
    mesh = LocalMesh(load_run_config(run_path), run_path.parent / SPECIAL_TEXT, settings)
    for peer in mesh.peers:
        peer.environment = {**peer.environment, **system.environment}
    return mesh


def count_workers(peer):
    status = get_status(peer)
    return status.members[0].worker_count if status else None


def list_running_ids(system):
    return {job_id for job_id, (_, is_running) in system.list_jobs().items() if is_running}


def run_doctor(system, peer):
    command = [*system.prefix, *CLI_COMMAND, "doctor", peer.directory]
    environment = os.environ | system.environment | {"COLUMNS": "1000"}
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def assert_equals_reference(run_path, peer):
    checksums = list_checksums(peer.directory)
    assert checksums == list_checksums(write_reference(run_path, "--until-step", len(checksums)))


def test_run_survives_time_limits_preemption_and_a_killed_peer(system, tmp_path):
    run_path = write_run(tmp_path, steps=1_000_000)
    # Another peer's job, whose name has the same form.
    system.submit_other_job("burstmesh-0123456789ab-012345-1-01234567")
    other_jobs = system.list_jobs()
    assert len(other_jobs) == 1
    with create_mesh(system, run_path, [4], workers_per_job=1, walltime="00:01:00") as mesh:
        peer = mesh.peers[0]
        wait_until(lambda: count_workers(peer) == 4)
        first_ids, counts, end_times = list_running_ids(system), [], []
        while remaining_ids := first_ids & list_running_ids(system):
            counts.append(count_workers(peer))
            end_times += [time.monotonic()] * (len(first_ids - remaining_ids) - len(end_times))
            time.sleep(0.5)
        assert min(count for count in counts if count is not None) >= 3
        assert end_times and time.monotonic() - end_times[0] > 5

        system.preempt_job()
        wait_until(lambda: count_workers(peer) == 4)
        wait_for_progress(peer)

        kill_peer(peer)
        assert list_running_ids(system)
        last_step = len(list_checksums(peer.directory)) + 30
        peer.command = [*peer.command, "--until-step", str(last_step)]
        peer.start()
        mesh.wait_for_step(last_step)
        wait_until(lambda: system.list_jobs() == other_jobs)
    assert system.list_jobs() == other_jobs
    assert_equals_reference(run_path, peer)


def test_restarted_peer_adopts_its_jobs_and_a_stopped_one_cancels_them(system, tmp_path):
    run_path = write_run(tmp_path, steps=1_000_000)
    option = {"slurm": f"--comment={SPECIAL_TEXT}", "htcondor": '+Lab = "a b;c"'}[system.kind]
    program = tmp_path / f"{SPECIAL_TEXT}.sh"
    program.write_text(
        f'#!/bin/sh\n[ "$1" = "$NOTE" ] && shift && exec {" ".join(CLI_COMMAND)} "$@"'
    )
    program.chmod(0o755)
    keys = {"program": (str(program), SPECIAL_TEXT), "submit_options": (option,)}
    mesh = create_mesh(system, run_path, [5], workers_per_job=4, **keys)
    peer = mesh.peers[0]
    peer.environment |= {"BURSTMESH_PASS_ENVIRONMENT": "NOTE", "NOTE": SPECIAL_TEXT}
    with mesh:
        wait_until(lambda: count_workers(peer) == 5)
        wait_for_status(peer, lambda status: status.pool["workers"]["aggregator"] == 1)
        ready_at = time.monotonic()
        jobs, description = system.list_jobs(), system.describe_jobs()
        assert len(jobs) == 2 and option.partition("=")[2].strip() in description

        token_start = format_token(create_member_credential("a"))[:8]  # Equal in all tokens.
        scripts = [path.read_text() for path in peer.directory.glob("jobs/*.sh")]
        assert system.kind == "slurm" or [token_start in text for text in scripts] == [True] * 2
        texts = [description.encode()]
        files = [*system.directory.rglob("*"), *peer.directory.glob("jobs/*")]
        for path in [*Path("/proc").glob("*/cmdline"), *files]:
            with contextlib.suppress(OSError):
                if path.is_file() and path.stat().st_mode & 0o044:
                    texts.append(path.read_bytes())
        assert not any(token_start.encode() in text for text in texts)

        kill_peer(peer)
        time.sleep(10)  # The jobs hold their cores meanwhile.
        peer.start()
        wait_until(lambda: count_workers(peer) == 5)
        wait_for_progress(peer)
        assert system.list_jobs() == jobs
        held_s = time.monotonic() - ready_at
    wait_until(lambda: not system.list_jobs())
    usage = json.loads(run_cli("usage", peer.directory, "--json").stdout)
    rounding_s = 5 * 2  # Both count whole seconds.
    assert 5 * held_s < 3600 * usage["held_core_hours"] < system.read_core_seconds() + rounding_s
    assert not [*tmp_path.rglob("injected"), *peer.directory.glob("jobs/*.sh")]


def test_stall_releases_the_jobs_and_the_run_resumes_to_its_end(system, tmp_path):
    run_path = write_run(tmp_path, steps=200)
    mesh = create_mesh(system, run_path, [2, 0], idle_timeout_s=5.0, workers_per_job=2)
    peer, voter = mesh.peers
    with mesh:
        wait_for_status(peer, lambda status: status.step)
        voter.send_signal(signal.SIGSTOP)
        assert list_running_ids(system)
        wait_for_status(peer, lambda status: status.is_pool_idle)
        wait_until(lambda: not system.list_jobs(), timeout_s=60)
        status = get_status(peer)
        assert status.step < 200 and status.state == "stalled"
        with urllib.request.urlopen(f"{status.metrics_url}/metrics") as response:
            assert b"\nburstmesh_desired_workers 0.0\n" in response.read()
        voter.send_signal(signal.SIGCONT)
        mesh.wait_for_step()
        wait_until(lambda: not system.list_jobs())
    assert_equals_reference(run_path, peer)


def test_peer_cancels_its_jobs_when_its_directory_is_moved(system, tmp_path):
    with create_mesh(system, write_run(tmp_path, steps=1_000_000), [1]) as mesh:
        peer = mesh.peers[0]
        wait_for_progress(peer)
        peer.directory.rename(tmp_path / "moved")
        assert peer.wait_for_exit() == 2
        wait_until(lambda: not system.list_jobs(), timeout_s=60)
    assert not peer.directory.exists()


def test_failing_jobs_cause_a_backoff_and_a_status_that_names_the_cause(system, tmp_path):
    keys = {"program": ("/missing/burstmesh",), "workers_per_job": 1}
    with create_mesh(system, write_run(tmp_path), [20], **keys) as mesh:
        peer = mesh.peers[0]
        wait_for_status(peer, lambda status: "/missing/burstmesh" in (status.jobs.error or ""))
        status = get_status(peer)
        assert status.desired_workers == 20 and len(system.list_jobs()) <= 8
        (peer.directory / "jobs").rename(tmp_path / "jobs")
        wait_until(lambda: any(peer.directory.glob("jobs/*.log")))


def test_doctor_reports_what_the_batch_system_refuses_or_changes(system, tmp_path):
    run_path = write_run(tmp_path)
    refused = {"slurm": "--partition=missing", "htcondor": "universe = missing"}[system.kind]
    oversized = {
        "slurm": {"submit_options": ("--exclusive",)},
        "htcondor": {"worker_memory": "20GiB"},
    }
    sbatch_cases = [
        ({"submit_options": ("--mem-per-cpu=1G",)}, 0, "accepts a job"),
        ({"submit_options": ("--comment",)}, 1, "requires an argument"),
    ]
    for keys, expected_status, expected_text in [
        *(sbatch_cases if system.kind == "slurm" else ()),
        ({}, 0, "accepts a job with 4 CPUs and 1480MiB"),
        ({"submit_options": (refused,)}, 1, "missing"),
        (oversized[system.kind], 0, ", but "),
    ]:
        mesh = create_mesh(system, run_path, [4], **keys)
        mesh.__exit__()
        result = run_doctor(system, mesh.peers[0])
        assert expected_text in result.stdout and result.returncode == expected_status, result
    assert not system.list_jobs()
