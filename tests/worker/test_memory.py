"""Real worker processes stay within their cap."""

import re
import sys

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.model.engines import get_layout
from burstmesh.model.weights import get_weight_bytes
from burstmesh.testbed.local_workers import inject_worker_faults
from burstmesh.testbed.worker_events import LOG_NAME, count_faults, read_events
from burstmesh.testbed.worker_faults import WorkerFaults
from burstmesh.transfer.shared_memory import LinuxSharedMemory
from burstmesh.transfer.weight_store import WeightStore
from tests.support import threaded_worker
from tests.support.meshes import write_reference
from tests.support.runs import create_run, read_log, run_cli, write_run

MODEL = {"layers": 12, "width": 512, "heads": 8, "vocab_size": 8191, "context_length": 96}
"""42M parameters, whose fp32 weights and gradient exceed the native engine's smallest cap."""
PEER_WITHOUT_REPLACEMENTS = """
from burstmesh.cli.main import main
from burstmesh.pool.workers import WorkerManager
assert WorkerManager.replace_worker
WorkerManager.replace_worker = lambda manager, worker: False
main()
"""
"""It waits for a worker that the machine has paused, so only a crash or a hang needs a second."""


@pytest.mark.parametrize("engine", ["native", "torch"])
def test_refusal_names_a_cap_under_which_training_equals_the_reference(tmp_path, engine):
    path = write_run(tmp_path, steps=2, batch={"sequences": 3}, model=MODEL | {"engine": engine})
    command = ["local", path, "--dir", tmp_path / "mesh", "--peers", 1, "--workers", 2]
    command += ["--enforcement", "rlimit", "--worker-memory"]
    refusal = run_cli(*command, "100MiB", expected_status=2)
    run_cli(*command, re.search(r"needs at least (\d+MiB)", refusal.stderr)[1])

    peer_directory = tmp_path / "mesh" / "peer-0"
    counts = count_faults(read_events(peer_directory / LOG_NAME))
    assert (counts.out_of_memory, counts.errors) == (0, 0)
    expected = [line["checksum"] for line in read_log(write_reference(path))]
    assert [line["checksum"] for line in read_log(peer_directory)] == expected
    assert len(expected) == 2


@pytest.mark.parametrize("enforcement", ["rlimit", "address-space"])
def test_worker_whose_thread_count_changes_stays_within_its_cap(tmp_path, enforcement):
    path = write_run(tmp_path, steps=2, batch={"sequences": 3}, model=MODEL | {"layers": 4})
    run, reports = load_run_config(path), tmp_path / "reports"
    reports.mkdir()
    prefix = [sys.executable, "-P", threaded_worker.__file__, str(reports)]
    launcher = LauncherConfig(worker_memory="400MiB", enforcement=enforcement)
    settings = MeshSettings(
        worker_counts=[1],
        launcher=launcher,
        configure_launcher=inject_worker_faults(WorkerFaults(), get_worker_prefix=lambda _: prefix),
    )
    mesh = LocalMesh(run, tmp_path / "mesh", settings)
    mesh.peers[0].command = [sys.executable, "-P", "-c", PEER_WITHOUT_REPLACEMENTS, "peer"]
    with mesh:
        mesh.wait_for_step()
    counts = count_faults(read_events(tmp_path / "mesh" / "peer-0" / LOG_NAME))
    assert (counts.launches, counts.out_of_memory, counts.errors) == (1, 0, 0)
    assert [report.read_text() for report in reports.glob("*.txt")] == ["3 2"]
    expected = [line["checksum"] for line in read_log(write_reference(path))]
    assert [step.checksum for step in mesh.read_steps()[0]] == expected


def test_a_finished_job_does_not_keep_the_previous_generations_weights(tmp_path):
    layout = get_layout(create_run(tmp_path))
    store = WeightStore(layout, "mixed", LinuxSharedMemory(), 0)
    store.start_generation(1)
    store.add_chunk(0, b"", bytes(get_weight_bytes(layout.chunks[0], "mixed")))
    job_weights = store.buffers
    store.start_generation(2)
    assert not job_weights
    store.add_chunk(0, b"", bytes(get_weight_bytes(layout.chunks[0], "mixed")))
    assert not job_weights
