import json
import signal
import time

from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.timeline import (
    DIRECTORY_NAME,
    FLUSH_INTERVAL_S,
    MAX_EVENTS_PER_STEP,
    TimelineRecorder,
    read_timeline,
)
from burstmesh.testbed.simulator.runtime import Process, World
from tests.support.meshes import wait_until
from tests.support.runs import create_run, run_cli


def test_a_long_stall_keeps_its_first_and_latest_events(tmp_path):
    world = World(0)
    recorder = TimelineRecorder(Process(world, "peer"), tmp_path)
    event_count = 2 * MAX_EVENTS_PER_STEP
    for index in range(event_count):
        recorder.record_event("retry", 1, {"index": index})
    world.run_until(lambda: False, FLUSH_INTERVAL_S + 1)
    events = read_timeline(tmp_path, 1)
    assert len(events) <= MAX_EVENTS_PER_STEP
    assert (events[0].fields["index"], events[-1].fields["index"]) == (0, event_count - 1)


def test_trace_shows_the_open_step_of_a_stalled_peer(tmp_path):
    run, output = create_run(tmp_path, steps=10**6), tmp_path / "trace.json"
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1, 1])) as mesh:
        mesh.wait_for_step(2)
        peer = mesh.peers[0]
        mesh.peers[1].send_signal(signal.SIGSTOP)
        deadline = time.monotonic() + 60
        while peer.get_status().seconds_since_commit < 2 * FLUSH_INTERVAL_S:
            assert time.monotonic() < deadline
            time.sleep(0.2)
        status = peer.get_status()
        run_cli("trace", peer.directory, "--output", output)
        assert peer.get_status().step == status.step
    names = {event["name"] for event in json.loads(output.read_text())["traceEvents"]}
    assert "step_start" in names and "apply" not in names


def test_trace_shows_the_last_step_if_no_open_one_has_a_timeline(tmp_path):
    run, output = create_run(tmp_path, steps=2), tmp_path / "trace.json"
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])) as mesh:
        mesh.wait_for_step(2)
        directory = mesh.peers[0].directory
        wait_until((directory / DIRECTORY_NAME / "2").exists)
        run_cli("trace", directory, "--output", output)
    assert "step 2" in {event["name"] for event in json.loads(output.read_text())["traceEvents"]}
