"""What sets the pace, and the views of a real mesh with two open steps."""

import json
import signal

import pytest

from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.pace import find_pace
from burstmesh.monitoring.step_metrics import (
    LATENCY_PHASES,
    LabWork,
    StepMetrics,
    read_step_metrics,
)
from burstmesh.monitoring.timeline import DIRECTORY_NAME
from tests.monitoring.test_monitoring import fetch_url
from tests.support.meshes import wait_until
from tests.support.runs import create_run, run_cli


def create_work(**fields):
    defaults = {"shard_count": 1, "core_seconds": 100, "useful_core_seconds": 40, "peer_seconds": 2}
    return LabWork(worker_gb_seconds=0, peer_thread="state", **defaults | fields)


def create_step(step, latency_s=(8, 6, 0, 2, 1), is_timed=True, **fields_by_lab):
    return StepMetrics(
        step=step,
        checksum="",
        committed_at=0,
        loss=0,
        held_out_loss=None,
        gradient_norm=0,
        learning_rate=0,
        tokens=1,
        shard_count=3,
        duration_s=10,
        phase_seconds={},
        latency_seconds=dict(zip(LATENCY_PHASES, latency_s, strict=False)),
        worker_count=1,
        is_timed=is_timed,
        labs={name: create_work(**fields_by_lab.get(name, {})) for name in "abc"},
    )


SLOW_VOTER = {"shard_count": 0, "downlink_seconds": 10}
BUSY_HOSTS = {"useful_core_seconds": 90}
STOPPED_HOSTS = {"useful_core_seconds": 15}


@pytest.mark.parametrize(
    ("fields", "expected_limit", "expected_text"),
    [
        (
            {"b": {"useful_core_seconds": 70, "transfer_core_seconds": 20}},
            "hosts",
            "b's hosts, 90%",
        ),
        ({"c": {"uplink_seconds": 9.5}, "a": {"peer_seconds": 9}}, "WAN", "c's uplink, 95%"),
        ({"a": {"peer_seconds": 9}}, "peer CPU", "a's state thread, 90%"),
        ({"latency_s": (5, 12, 0, 2, 1)}, "latency", "60% of it is exchange"),
        ({"latency_s": (9, 0.5, 0, 0.4, 0.1)}, "hosts", "pools take 90%"),
        ({"a": BUSY_HOSTS, "b": BUSY_HOSTS, "c": STOPPED_HOSTS}, "hosts", "c's hosts, only 15%"),
        ({"a": BUSY_HOSTS, "c": {"core_seconds": 5, "useful_core_seconds": 0}}, "hosts", "a's"),
        ({"c": STOPPED_HOSTS | {"useful_core_seconds": 0, "uplink_seconds": 9}}, "WAN", "c's up"),
        ({"a": BUSY_HOSTS, "c": {"peer_paused_share": 0.4}}, "peer CPU", "c's peer, unresponsive"),
        (
            {"a": BUSY_HOSTS, "b": BUSY_HOSTS, "c": SLOW_VOTER | {"useful_core_seconds": 0}},
            "hosts",
            "hosts, 90% busy",
        ),
        ({"c": {"core_seconds": 800}}, "latency", "nothing is over 40% busy"),
        ({"c": SLOW_VOTER}, "latency", "nothing is over 40% busy"),
        ({"b": SLOW_VOTER, "c": SLOW_VOTER}, "WAN", "downlink, 100%"),
    ],
)
def test_the_busiest_awaited_resource_sets_the_pace(fields, expected_limit, expected_text):
    pace = find_pace([create_step(step, **fields) for step in range(1, 31)])
    assert (pace.limit, pace.first_step, pace.last_step) == (expected_limit, 11, 30)
    assert expected_text in pace.reason


def test_start_up_replayed_and_older_lines_give_no_pace():
    steps = [create_step(2), create_step(3, is_timed=False), create_step(4, latency_s=())]
    assert find_pace(steps) is None


def read_trace_steps(directory, *options):
    run_cli("trace", directory, "--output", directory / "trace.json", *options)
    events = json.loads((directory / "trace.json").read_text())["traceEvents"]
    return sorted({event["args"]["step"] for event in events if event["name"] == "step_start"})


def test_real_mesh_shows_both_open_steps_and_counts_time_once(tmp_path):
    run = create_run(tmp_path, steps=10**6, optimizer={"name": "muon", "gradient_delay": 1})
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1, 0])) as mesh:
        mesh.wait_for_step(12)
        peer, voter = mesh.peers
        voter.send_signal(signal.SIGKILL)
        wait_until(lambda: "no majority" in peer.get_status().waiting_for)
        wait_until(lambda: peer.get_status().seconds_since_commit > 1)
        status = peer.get_status()
        open_steps = [step.step for step in status.open_steps]
        assert open_steps[:2] == [status.step + 1, status.step + 2]
        view = run_cli("status", peer.directory).stdout
        assert all(f"Step {step:,} " in view for step in open_steps) and status.pace.reason in view
        metrics_text = fetch_url(status.metrics_url, "/metrics")[1]
        assert f"burstmesh_open_steps {len(open_steps)}.0" in metrics_text
        assert f'burstmesh_pace_limit{{limit="{status.pace.limit}"}} 1.0' in metrics_text
        wait_until((peer.directory / DIRECTORY_NAME / str(open_steps[0])).exists)
        assert read_trace_steps(peer.directory)[0] == open_steps[0]
    first_step = status.step - 2
    expected_steps = [first_step, first_step + 1, first_step + 2]
    assert read_trace_steps(peer.directory, "--step", first_step, "--steps", 3) == expected_steps
    assert status.pace.reason in run_cli("report", peer.directory).stdout
    for load in status.pace.labs.values():
        assert load.busy_shares["peer"] > 0 and load.sent_bytes_per_second > 0
    steps = read_step_metrics(peer.directory)
    for step in steps:
        assert sum(step.phase_seconds.values()) == pytest.approx(step.duration_s, abs=1e-3)
    assert any(sum(step.latency_seconds.values()) > step.duration_s + 1e-3 for step in steps)
    works = [step.labs[peer.name] for step in steps]
    assert sum(work.useful_core_seconds for work in works) < sum(w.core_seconds for w in works)
