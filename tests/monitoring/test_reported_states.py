"""What a peer reports while it starts, waits for others, or stops."""

import json
import math
import os
import signal
import subprocess
import time
from functools import partial
from unittest.mock import MagicMock, Mock, patch

import pytest

from burstmesh.directory.startup import retry_disk_operation
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.mesh.messages import Heartbeat, LinkReport, RateReport, SpeedReport
from burstmesh.monitoring.link_meter import get_link_capacities
from burstmesh.monitoring.metrics_server import _StatusCollector, serve_metrics
from burstmesh.monitoring.monitor import MIN_STALL_S, Monitor
from burstmesh.monitoring.stall_timeout import StallTimeout
from burstmesh.monitoring.status import PeerStartingError, fetch_status
from burstmesh.monitoring.step_metrics import compute_typical_step_s, read_step_metrics
from burstmesh.monitoring.step_recorder import StepRecorder
from burstmesh.peer.process import POLL_INTERVAL_S, run_peer
from burstmesh.storage.files import WriteError
from tests.monitoring.test_monitoring import fetch_url
from tests.peer.test_approvals import approve_list
from tests.support.deployment import reserve_address
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import CLI_COMMAND, create_run, run_cli, write_run


def create_peers(tmp_path, worker_counts, **run_settings):
    settings = MeshSettings(worker_counts=worker_counts)
    return LocalMesh(create_run(tmp_path, **run_settings), tmp_path / "mesh", settings).peers


def test_status_says_that_a_peer_is_starting(tmp_path):
    def read_error():
        return run_cli("status", peer.directory, expected_status=2).stderr

    (peer,) = create_peers(tmp_path, [0])
    (peer.directory / "run.toml").unlink()
    os.mkfifo(peer.directory / "run.toml")  # The start blocks when it opens this file.
    peer.start()
    try:
        wait_until(lambda: "is starting" in read_error())
        peer.send_signal(signal.SIGSTOP)
        assert all("is starting" in read_error() for _ in range(2))  # These get no reply.
    finally:
        peer.send_signal(signal.SIGKILL)
        peer.wait_for_exit()
    assert "no peer is running" in read_error()


def test_status_names_the_disk_error_for_which_a_start_waits(tmp_path, monkeypatch):
    def record_status():
        with pytest.raises(PeerStartingError) as refusal:
            fetch_status(tmp_path)
        messages.append(str(refusal.value).partition("is starting: ")[2])

    def write_file():
        record_status()
        if len(messages) == 1:
            raise WriteError("cannot write a")

    def open_peer(*_):
        retry_disk_operation(write_file)
        record_status()
        raise InputError("opened")

    messages = []
    (tmp_path / "peer.toml").write_text('name = "a"\n')
    monkeypatch.setattr("burstmesh.directory.sockets.HELD_SOCKET_TIMEOUT_S", 60)
    monkeypatch.setattr("burstmesh.peer.process.OpenedPeer", open_peer)
    with pytest.raises(InputError, match="opened"):
        run_peer(tmp_path, None)
    usual = "it opens its corpus and restores its state"
    assert messages == [usual, "it waits for its disk: cannot write a", usual]


def test_peer_that_waits_for_founders_serves_its_health(tmp_path):
    run_path, address = write_run(tmp_path), reserve_address()
    run_cli(
        "init", run_path, "--dir", tmp_path / "mesh", f"--peer=a={reserve_address()}", "--invite"
    )
    directory = tmp_path / "mesh" / "a"
    run_cli("invite", directory, "bell")
    with (directory / "peer.toml").open("a") as stream:
        stream.write(f'\n[metrics]\nlisten = "{address}"\n')
    with subprocess.Popen(
        [*CLI_COMMAND, "peer", directory], stderr=subprocess.PIPE, stdout=subprocess.PIPE
    ) as process:
        try:
            wait_until(lambda: "bell" in run_cli("status", directory, expected_status=2).stderr)
            code, body = fetch_url(address, "/health")
            assert code == 503 and "bell" in json.loads(body)["waiting_for"]
            code, body = fetch_url(address, "/metrics")
            assert code == 200 and "burstmesh_healthy 0" in body
        finally:
            process.kill()


def test_wait_for_a_majority_is_the_start_phase(tmp_path):
    first, second = create_peers(tmp_path, [1, 0])
    with run_peers([], until_step=1, other_peers=[first]):
        wait_until(
            lambda: (
                "is waiting for: no majority" in first.read_output()
                if first.get_status()
                else False
            )
        )
        with run_peers([second], until_step=1):
            wait_until(lambda: first.has_step(1))
            # That line is logged only after a wait of MIN_STALL_S.
            assert (
                fetch_status(first.directory).latest_step.phase_seconds["start"]
                >= MIN_STALL_S - 0.01
            )


@pytest.mark.parametrize("is_blocked", [False, True])
def test_step_that_waited_for_a_majority_has_no_latency(tmp_path, is_blocked):
    recorder, start_time = StepRecorder(MagicMock(), tmp_path), time.monotonic()
    for name in ("step_start", "gradient_complete"):
        recorder.record_event(name, 1, {})
    blocked_until = start_time + 60 * is_blocked
    latency = recorder.split_latency(1, start_time, start_time, start_time + 61, blocked_until)
    assert bool(latency) != is_blocked


def test_stalls_do_not_count_in_the_time_remaining():
    assert compute_typical_step_s([0.1, 60]) == pytest.approx(0.1)
    assert compute_typical_step_s([20, 40, 30, 600]) == 30


def test_default_metrics_port_is_the_same_after_a_restart(tmp_path):
    with (
        serve_metrics(tmp_path, "127.0.0.1:0") as url,
        serve_metrics(tmp_path, "127.0.0.1:0") as other_url,
    ):
        assert other_url != url
    with serve_metrics(tmp_path, "127.0.0.1:0") as restarted_url:
        assert restarted_url == url


def test_stopping_peer_serves_its_final_status_to_an_open_page(tmp_path):
    (peer,) = create_peers(tmp_path, [1], steps=2)
    with run_peers([peer], until_step=2):
        url = fetch_status(peer.directory).metrics_url

        def has_stopped():
            is_stopped = not (peer.directory / "status.sock").exists()
            code, body = fetch_url(url, "/dashboard.json")
            return is_stopped and code == 200 and json.loads(body)["headline"][0] == "finished"

        assert not has_stopped()
        peer.send_signal(signal.SIGTERM)
        wait_until(has_stopped)


def test_full_relay_gives_no_capacity_to_the_labs_behind_it():
    links = LinkReport(live_members=("relay", "other"), relay_names={"other": "relay"})
    heartbeat = Heartbeat(
        links=links, speed=SpeedReport(uplink=RateReport(1e6), downlink=RateReport(2e6))
    )
    assert get_link_capacities(heartbeat, {"relay": Heartbeat()}) == (1e6, 2e6)
    relay = Heartbeat(speed=SpeedReport(downlink=RateReport(2e6)))
    assert get_link_capacities(heartbeat, {"relay": relay}) == (None, 2e6)


def test_committed_approval_is_not_listed_as_lapsed(tmp_path):
    amendments = [{"from_step": 1, "steps": 100}]
    first, second, third = peers = create_peers(tmp_path, [1, 0, 0], amendments=amendments)
    with run_peers(peers, until_step=1):
        pass
    text = (
        "[[amendments]]\nfrom_step = 1\nsteps = 100\n[[amendments]]\nfrom_step = 50\nsteps = 200\n"
    )
    for peer in (first, second):
        approve_list(peer, text)
    with run_peers(peers, until_step=6):
        listing = run_cli("amend", third.directory, "--list").stdout
    assert "steps = 200" in listing and "lapsed" not in listing


def test_restarted_peer_reports_no_end_that_a_majority_has_not_confirmed(tmp_path):
    first, *others = peers = create_peers(tmp_path, [1, 0, 0], steps=2)
    with run_peers(peers, until_step=2):
        wait_until(lambda: fetch_status(first.directory).role != "recovering")
    with run_peers([first], until_step=2):
        wait_until(lambda: (s := first.get_status()) and s.seconds_since_commit > 2 * MIN_STALL_S)
        assert fetch_status(first.directory).describe_state() == ("stalled: no majority", "error")
        with run_peers(others, until_step=2):
            wait_until(lambda: fetch_status(first.directory).state == "finished")
        assert fetch_status(first.directory).state == "finished"


def test_wait_for_an_extension_is_no_step_time(tmp_path):
    run, settings = create_run(tmp_path, steps=3), MeshSettings(worker_counts=[1])
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        (peer,) = mesh.peers
        mesh.wait_for_step()
        wait_until(lambda: peer.get_status().seconds_since_commit > 3 * POLL_INTERVAL_S)
        approve_list(peer, "[[amendments]]\nfrom_step = 4\nsteps = 5\n")
        wait_until(lambda: len(read_step_metrics(peer.directory)) == 5)
    assert [m.step for m in read_step_metrics(peer.directory) if not m.is_timed] == [4]


def test_restart_keeps_the_gauges_of_the_last_step(tmp_path):
    (peer,), results = create_peers(tmp_path, [1]), []
    for _ in range(2):
        with run_peers([peer], until_step=2):
            samples = {m.name: m.samples for m in _StatusCollector(peer.get_status()).collect()}
        results.append(
            [samples[f"burstmesh_{name}"] for name in ("gradient_norm", "learning_rate")]
        )
    assert all(results[0]) and results[0] == results[1]


def get_state_after_a_minute(durations_s, cause=None, earlier_cause=None):
    """Return the state of a peer with a majority and workers, after steps of `durations_s`.

    `earlier_cause` lasts for all of each step but its last second.
    """

    def set_cause(cause):
        monitor._is_blocked.return_value = cause == "majority"
        heartbeat.pool.capacity.worker_count = int(cause != "workers")
        node.disk.error, node.contribution.corpus_error = cause == "disk", cause == "corpus"
        node.pool_checks.is_canary_disputed.return_value = cause == "canary"
        node.contribution.are_weights_disputed = False
        node.decisions.is_fork_undecided = cause == "fork"

    monitor, heartbeat, now = MagicMock(divergence=None, _latest_step=None), Mock(), 0
    for name in ("_lacks_voters_or_workers", "_is_first_step_blocked"):
        setattr(monitor, name, partial(getattr(Monitor, name), monitor))
    monitor._finished_until = -math.inf
    monitor._is_paused.return_value, monitor._stall_timeout = False, StallTimeout(now)
    node = monitor._node
    node.is_finished, node.get_peers.return_value = False, {"a": heartbeat}
    node.list_unresolved_contradictions.return_value = []
    with patch("burstmesh.monitoring.monitor.time", Mock(monotonic=lambda: now)):
        for duration_s in durations_s:
            set_cause(earlier_cause)
            monitor._committed_at, end_time = math.inf, now + duration_s
            while earlier_cause != "pause" and (now := now + 1) < end_time:
                Monitor.log_stall(monitor)
            monitor._stall_timeout.close_step(True, now := end_time)
            monitor._latest_step = Mock()
        set_cause(cause)
        monitor._committed_at = now - 60
        return Monitor._get_state(monitor)


@pytest.mark.parametrize("cause", [None, "disk", "corpus", "canary", "fork"])
def test_first_step_is_stalled_only_by_a_cause_that_needs_an_operator(cause):
    assert get_state_after_a_minute([], cause) == ("stalled" if cause else "training")


def test_refused_spill_file_stalls_the_first_step_and_is_no_step_time(monkeypatch):
    monkeypatch.setattr("burstmesh.monitoring.monitor.was_receiving_paused", lambda: True)
    assert get_state_after_a_minute([]) == get_state_after_a_minute([100, 100]) == "stalled"


def test_previous_stall_does_not_hide_the_next_one():
    assert get_state_after_a_minute([1, 1, 1, 1, 3600]) == "stalled"
    assert get_state_after_a_minute([1, 1, 1, 100, 100]) == "training"


@pytest.mark.parametrize("cause", [None, "majority", "workers", "corpus", "pause"])
def test_wait_in_the_first_step_does_not_hide_a_stall_in_the_second(cause):
    state = get_state_after_a_minute([100], earlier_cause=cause)
    assert state == ("stalled" if cause else "training")


def test_two_outages_do_not_hide_a_stall():
    assert get_state_after_a_minute([1, 1, 1, 100, 100], earlier_cause="workers") == "stalled"
