"""What an operator sees of a real mesh: status, metrics, TensorBoard files and the report."""

import json
import re
import signal
import socket
import subprocess
from collections.abc import Iterator
from http.client import HTTPConnection
from pathlib import Path

import pytest
from prometheus_client.parser import text_string_to_metric_families
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator

from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.metrics_server import serve_metrics
from burstmesh.monitoring.status import fetch_status
from burstmesh.monitoring.step_metrics import read_step_metrics
from burstmesh.monitoring.tensorboard import encode_file_header, encode_scalars
from tests.support.meshes import wait_until, write_reference
from tests.support.runs import CLI_COMMAND, create_run, read_log, run_cli, write_run

RULES_PATH = Path(__file__).parents[2] / "examples" / "prometheus" / "rules.yml"
GRAFANA_PATH = RULES_PATH.parents[1] / "grafana" / "dashboard.json"
STEP_COUNT = 6


def fetch_url(base_url: str, path: str) -> tuple[int, str]:
    connection = HTTPConnection(base_url.removeprefix("http://"), timeout=60)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def read_scalars(directory: Path, tag: str) -> dict[int, float]:
    events = EventAccumulator(str(directory)).Reload().Scalars(tag)
    return {event.step: event.value for event in events}


@pytest.fixture
def mesh(tmp_path: Path) -> Iterator[LocalMesh]:
    """Two peers that have finished training."""
    run = create_run(tmp_path, steps=STEP_COUNT, evaluation={"sequences": 2, "interval_steps": 4})
    with LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1, 1])) as mesh:
        mesh.wait_for_step()
        wait_until(lambda: len(read_step_metrics(mesh.peers[0].directory)) == STEP_COUNT)
        yield mesh


def test_all_outputs_agree_with_the_log(mesh: LocalMesh) -> None:
    directory = mesh.peers[0].directory
    log = read_log(directory)
    lines = [json.loads(line) for line in (directory / "metrics.jsonl").read_text().splitlines()]
    for line, entry in zip(lines, log, strict=True):
        assert (line["checksum"], line["loss"]) == (entry["checksum"], entry["loss"])
        assert sum(line["phase_seconds"].values()) == pytest.approx(line["duration_s"], abs=1e-3)
    assert sum(line["phase_seconds"]["optimizer"] for line in lines) > 0

    url = fetch_status(directory).metrics_url
    assert url.startswith("http://127.0.0.1:")
    families = text_string_to_metric_families(fetch_url(url, "/metrics")[1])
    samples = {(s.name, *s.labels.values()): s.value for family in families for s in family.samples}
    assert samples["burstmesh_step",] == STEP_COUNT
    assert samples["burstmesh_held_out_loss",] == log[-1]["held_out_loss"]
    assert samples["burstmesh_member_up", "peer-1"] == 1
    assert samples["burstmesh_sent_bytes_total",] > 0
    rule_metrics = set(re.findall(r"burstmesh_\w+", RULES_PATH.read_text()))
    assert len(rule_metrics) == 7 and rule_metrics <= {key[0] for key in samples}
    wait_until(lambda: "burstmesh_link_round_trip_seconds{" in fetch_url(url, "/metrics")[1])
    served_metrics = set(re.findall(r"(?m)^burstmesh_\w+", fetch_url(url, "/metrics")[1]))
    panel_metrics = set(re.findall(r"burstmesh_\w+", GRAFANA_PATH.read_text()))
    assert "burstmesh_link_sent_bytes_total" in panel_metrics and panel_metrics <= served_metrics
    links = run_cli("status", directory, "--links").stdout
    assert re.search(r"(?m)^peer-1( +[\d,]+\.\d){3} ", links), links
    assert fetch_url(url, "/other")[0] == 404

    expected_losses = {entry["step"]: entry["loss"] for entry in log}
    event_directory = directory / "tensorboard"
    assert read_scalars(event_directory, "loss/training") == pytest.approx(expected_losses)
    assert list(read_scalars(event_directory, "loss/held_out")) == [1, 4, 6]

    view = run_cli("status", directory).stdout
    assert f"step {STEP_COUNT} of {STEP_COUNT}" in view and f"{log[-1]['loss']:.4f}" in view
    version = run_cli("--version").stdout.split()[1]
    assert [member.version for member in fetch_status(directory).members] == [version] * 2
    assert view.count(version) == 2
    assert "mesh/peer-0?" in run_cli("status", directory.parent, expected_status=2).stderr

    with (directory / "metrics.jsonl").open("a") as stream:
        stream.write('{"version": 1, "st')
    run_cli("report", directory, "--output", directory / "report.svg")
    figure = (directory / "report.svg").read_text()
    assert all(label in figure for label in ("held-out", "Committed tokens/s", "exchange"))


def test_health_and_watch_follow_a_lost_majority(mesh: LocalMesh) -> None:
    first, second = mesh.peers
    url = fetch_status(first.directory).metrics_url
    wait_until(lambda: fetch_url(url, "/health")[0] == 200)
    command = [*CLI_COMMAND, "status", str(first.directory), "--json", "--watch"]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as watcher:
        try:
            updates = map(json.loads, watcher.stdout)
            assert next(updates)["step"] == STEP_COUNT
            second.send_signal(signal.SIGKILL)
            wait_until(lambda: fetch_url(url, "/health")[0] == 503)
            assert "unreachable" in run_cli("status", first.directory).stdout
            first.send_signal(signal.SIGKILL)
            assert "no peer is running" in next(u["error"] for u in updates if "error" in u)
        finally:
            watcher.send_signal(signal.SIGINT)
    assert watcher.returncode == 0


def test_tensorboard_reads_large_steps(tmp_path: Path) -> None:
    expected = {step: 1 / step for step in (1, 127, 128, 300_000, 2**31)}
    events = [encode_scalars(1.0, step, {"a" * 200: value}) for step, value in expected.items()]
    (tmp_path / "events.out.tfevents.1").write_bytes(encode_file_header(1.0) + b"".join(events))
    assert read_scalars(tmp_path, "a" * 200) == pytest.approx(expected)


def test_occupied_metrics_port_names_the_key(tmp_path: Path) -> None:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
        expected_error = pytest.raises(InputError, match=f"metrics.listen = '{address}'")
        with expected_error, serve_metrics(tmp_path, address):
            pass


def test_report_of_a_single_reference_step(tmp_path: Path) -> None:
    directory = write_reference(write_run(tmp_path, steps=1))
    assert "112 tokens" in run_cli("report", directory).stdout
    assert (directory / "report.png").read_bytes().startswith(b"\x89PNG")
