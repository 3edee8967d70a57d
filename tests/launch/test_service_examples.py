"""The examples for Slurm and systemd, with stand-ins for the programs that they call."""

import os
import subprocess
from pathlib import Path

import pytest

from burstmesh.config.peer import load_peer_config

EXAMPLES_DIRECTORY = Path(__file__).parents[2] / "examples"


@pytest.mark.parametrize(
    ("variables", "expected_id"),
    [({}, "7"), ({"SLURM_ARRAY_JOB_ID": "7", "SLURM_ARRAY_TASK_ID": "3"}, "7_3")],
)
def test_failed_slurm_pilot_requeues_only_its_own_job(tmp_path, variables, expected_id):
    for name, script in {"burstmesh": "exit 70", "scontrol": 'echo "$@"'}.items():
        (tmp_path / name).write_text(f"#!/bin/sh\n{script}\n")
        (tmp_path / name).chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}", "SLURM_JOB_ID": "7", **variables}
    environment["SLURM_MEM_PER_NODE"] = "20720"
    command = ["sh", EXAMPLES_DIRECTORY / "slurm/pilot.sbatch"]
    assert subprocess.check_output(command, env=environment, text=True).splitlines() == [
        f"requeue {expected_id}",
        f"update JobId={expected_id} StartTime=now+15minutes",
    ]


def test_worker_unit_does_not_restart_with_an_invalid_credential():
    lines = (EXAMPLES_DIRECTORY / "systemd/burstmesh-worker.service").read_text().splitlines()
    assert "RestartPreventExitStatus=2" in lines


@pytest.mark.parametrize(("cpu_count", "memory_mib", "expected"), [(16, 20720, 8), (4, 64000, 4)])
def test_slurm_pilot_stays_within_its_allocation(tmp_path, cpu_count, memory_mib, expected):
    (tmp_path / "burstmesh").write_text('#!/bin/sh\necho "$@"\n')
    (tmp_path / "burstmesh").chmod(0o755)
    environment = {"PATH": f"{tmp_path}:{os.environ['PATH']}"}
    environment |= {"SLURM_CPUS_PER_TASK": str(cpu_count), "SLURM_MEM_PER_NODE": str(memory_mib)}
    command = ["sh", EXAMPLES_DIRECTORY / "slurm/pilot.sbatch"]
    assert f"--workers {expected} " in subprocess.check_output(command, env=environment, text=True)


@pytest.mark.parametrize("kind", ["slurm", "htcondor"])
def test_batch_example_is_a_valid_peer_config(tmp_path, kind):
    text = (EXAMPLES_DIRECTORY / kind / "batch.toml").read_text()
    (tmp_path / "peer.toml").write_text(f'name = "ada"\n{text}')
    assert load_peer_config(tmp_path).launcher.kind == kind
