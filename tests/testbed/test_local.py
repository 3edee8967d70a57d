"""`burstmesh local` end to end: real peers and workers against the reference run."""

import os
import re
import signal
import subprocess

import pytest

from burstmesh.local.processes import get_process_state
from burstmesh.monitoring.status import fetch_status
from burstmesh.storage.reader import read_steps
from burstmesh.testbed.worker_events import count_faults, read_events
from tests.support.meshes import STANDARD_TABLE, run_schedule, wait_until, write_reference
from tests.support.runs import CLI_COMMAND, read_log, run_cli, write_run


def get_checksums(directory):
    return [entry["checksum"] for entry in read_log(directory)]


def read_worker_events(mesh):
    return [event for path in mesh.glob("peer-*/workers.jsonl") for event in read_events(path)]


@pytest.mark.parametrize(
    ("peer_count", "worker_count", "memory", "enforcement"),
    [(1, 3, "2GiB", "auto"), (3, 2, "768MiB", "rlimit"), (5, 1, "1GB", "auto")],
)
def test_200_steps_under_standard_faults_equal_the_reference(
    tmp_path, peer_count, worker_count, memory, enforcement
):
    run_path = write_run(tmp_path, steps=200, batch={"sequences": 7})
    kill = {"kind": "kill", "peers": [0], "step": 60, "duration_s": 0.5}
    options = ["--peers", peer_count, "--workers", worker_count]
    options += ["--worker-memory", memory, "--enforcement", enforcement]
    schedule = {"workers": STANDARD_TABLE, "faults": [kill]}
    history = run_schedule(run_path, tmp_path, schedule, *options)
    assert history.faults[0].exit_statuses == [-signal.SIGKILL]
    assert history.faults[0].start_step < 200
    counts = count_faults(read_worker_events(tmp_path / "mesh"))
    assert counts.kills and counts.slowdowns and counts.delayed_launches


def test_resumes_and_refuses_another_run(tmp_path):
    run_path = write_run(tmp_path, steps=6, model={"family": "llama"}, evaluation={"sequences": 2})
    mesh = tmp_path / "mesh"
    run_cli("local", run_path, "--dir", mesh, "--peers", 2, "--workers", 1, "--until-step", 0)
    assert read_log(mesh / "peer-1") == []
    first = run_cli("local", run_path, "--dir", mesh, "--workers", 1, "--until-step", 2).stdout
    second = run_cli("local", "--dir", mesh, "--workers", 1).stdout
    assert re.search("enforced by (cgroup v[12]|a hard rlimit)", first)
    assert re.findall(r"^step (\d+)", first, re.M) == ["1", "2"]
    assert re.findall(r"^step (\d+)", second, re.M) == ["3", "4", "5", "6"]
    expected = get_checksums(write_reference(run_path))
    assert get_checksums(mesh / "peer-0") == get_checksums(mesh / "peer-1") == expected

    result = run_cli("local", run_path, "--dir", mesh, "--peers", 3, expected_status=2)
    assert "--peers is 3" in result.stderr
    other_path = write_run(tmp_path / "other", steps=6)
    assert "another run" in run_cli("local", other_path, "--dir", mesh, expected_status=2).stderr
    assert get_checksums(mesh / "peer-0") == expected


@pytest.mark.parametrize(
    ("options", "expected_text"),
    [
        (["--worker-memory", "1MiB"], "cap"),
        (["--worker-memory", "much"], "--worker-memory"),
        (["--faults", "standrad"], "standrad"),
    ],
)
def test_bad_input_is_named(tmp_path, options, expected_text):
    arguments = ["local", write_run(tmp_path), "--dir", tmp_path / "mesh", *options]
    errors = run_cli(*arguments, expected_status=2).stderr
    assert expected_text in errors and "Traceback" not in errors


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGKILL])
def test_signal_leaves_no_process(tmp_path, signal_number):
    run_path, mesh = write_run(tmp_path, steps=100_000), tmp_path / "mesh"
    command = [*CLI_COMMAND, "local", run_path, "--dir", mesh, "--peers", "1", "--workers", "1"]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE) as local:
        try:
            wait_until(lambda: read_steps(mesh / "peer-0"))
            error = run_cli("local", "--dir", mesh, expected_status=2).stderr
            assert f"{mesh} is in use by another burstmesh process" in error
            os.kill(fetch_status(mesh / "peer-0").pid, signal.SIGKILL)
            step = len(read_steps(mesh / "peer-0"))
            wait_until(lambda: len(read_steps(mesh / "peer-0")) >= step + 3)
            peer_pid = fetch_status(mesh / "peer-0").pid
        finally:
            local.send_signal(signal_number)
        assert local.communicate(timeout=60)[1] == b""
    assert local.returncode == (130 if signal_number == signal.SIGINT else -signal.SIGKILL)
    pids = {peer_pid} | {event.pid for event in read_worker_events(mesh) if event.pid}
    assert len(pids) >= 5
    wait_until(lambda: not any(map(get_process_state, pids)))


def test_needs_no_run_config(tmp_path):
    run_cli("local", "--dir", tmp_path, "--peers", 1, "--until-step", 30)
    losses = [entry["loss"] for entry in read_log(tmp_path / "peer-0")]
    assert len(losses) == 30 and losses[-1] < losses[0] - 0.5
