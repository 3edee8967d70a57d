"""Workers that `burstmesh worker` runs, as a pilot job and for the command launcher."""

import contextlib
import os
import signal
import ssl
import subprocess
import sys
import time
from pathlib import Path

import pytest
from msgspec.structs import replace

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_peer_config
from burstmesh.durable_files import replace_file
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.local.processes import get_process_state
from burstmesh.net.credential import format_token, parse_token
from burstmesh.net.identity import (
    get_certificate_expiry,
    load_member_credential,
    renew_worker_certificate,
)
from burstmesh.storage.reader import read_steps
from burstmesh.testbed.worker_events import read_events
from tests.support.meshes import wait_until, write_reference
from tests.support.runs import CLI_COMMAND, run_cli, write_run


@pytest.fixture
def peer(tmp_path):
    """A running peer that launches no workers."""
    run = load_run_config(write_run(tmp_path, steps=100_000))
    settings = MeshSettings(worker_counts=[2], launcher=LauncherConfig(kind="external"))
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(0)
        yield mesh.peers[0]


def get_worker_arguments(peer, credential_path):
    address = load_peer_config(peer.directory).listen
    return ["worker", "--peer", address, "--credential-file", credential_path]


@contextlib.contextmanager
def start_pilot(*arguments, command=CLI_COMMAND):
    with subprocess.Popen([*command, *map(str, arguments)]) as pilot:
        try:
            yield pilot
        finally:
            pilot.terminate()


def wait_for_progress(peer):
    step = len(read_steps(peer.directory))
    wait_until(lambda: len(read_steps(peer.directory)) >= step + 3)


def test_pilot_replaces_workers_and_renews_credentials(tmp_path, peer):
    def get_ready_pids():
        return [event.pid for event in read_events(event_log) if event.event == "ready"]

    credential_path, event_log = tmp_path / "credential", tmp_path / "events.jsonl"
    run_cli("credential", peer.directory, "--output", credential_path)
    assert credential_path.stat().st_mode & 0o777 == 0o600
    arguments = [*get_worker_arguments(peer, credential_path), "--workers", "2"]
    with subprocess.Popen([*CLI_COMMAND, *arguments, "--event-log", event_log]) as pilot:
        try:
            wait_until(lambda: len(get_ready_pids()) == 2 and read_steps(peer.directory))
            os.kill(get_ready_pids()[0], signal.SIGKILL)
            wait_until(lambda: len(get_ready_pids()) == 3)
            run_cli("credential", peer.directory, "--output", credential_path)
            wait_until(lambda: len(get_ready_pids()) == 5)
            token, process = credential_path.read_bytes().strip(), Path("/proc")
            assert token in (process / f"{get_ready_pids()[-1]}/environ").read_bytes()
            assert token not in (process / f"{get_ready_pids()[-1]}/cmdline").read_bytes()
            wait_for_progress(peer)
        finally:
            pilot.terminate()
    assert pilot.returncode == 0
    assert not any(map(get_process_state, get_ready_pids()))


def set_credential_expiry(peer, path, expiry_time):
    """Sign the credential in `path` again. Its renewals still last for days."""
    credential = parse_token(path.read_text())
    der = ssl.PEM_cert_to_DER_cert(credential.certificate)
    certificate = renew_worker_certificate(load_member_credential(peer.directory), der, expiry_time)
    replace_file(path, format_token(replace(credential, certificate=certificate)).encode())


def test_renewal_keeps_workers_running_and_admits_a_later_job(tmp_path, peer):
    """The file expires by being signed again, so nothing depends on the time that passes."""

    def list_events(name):
        return [event for event in read_events(event_log) if event.event == name]

    credential_path, event_log = tmp_path / "credential", tmp_path / "events.jsonl"
    renewal_path, first_expiry_time = Path(f"{credential_path}.renewal"), int(time.time()) + 3600
    run_cli("credential", peer.directory, "--output", credential_path)
    set_credential_expiry(peer, credential_path, first_expiry_time)
    arguments = get_worker_arguments(peer, credential_path)
    with start_pilot(*arguments, "--workers", 2, "--event-log", event_log):
        wait_until(lambda: len(list_events("ready")) == 2 and renewal_path.exists())
        set_credential_expiry(peer, credential_path, int(time.time()) - 1)
        for _ in range(2):  # The second save certainly follows a read of the expired file.
            renewal_path.unlink()
            wait_until(renewal_path.exists)
        wait_for_progress(peer)
        assert len(list_events("ready")) == 2 and not list_events("exit")

        os.kill(list_events("ready")[0].pid, signal.SIGKILL)
        wait_until(lambda: len(list_events("ready")) == 3)
        variables = Path(f"/proc/{list_events('ready')[-1].pid}/environ").read_text().split("\0")
        token = dict(item.partition("=")[::2] for item in variables)["BURSTMESH_CREDENTIAL"]
        expiry = get_certificate_expiry(parse_token(token).certificate)
        assert expiry.timestamp() > first_expiry_time + 24 * 3600
    with start_pilot(*arguments):
        wait_for_progress(peer)


PEER_WITH_CLOCK_JUMP = """
import datetime, os, pathlib, types
from burstmesh.cli.main import main
from burstmesh.net import link, transport
renew_credentials = transport.Transport.renew_credentials
path = pathlib.Path(os.environ["JUMP_PATH"])

def renew_and_jump(self, renew_certificate):
    renew_credentials(self, renew_certificate)
    if path.exists():
        now = datetime.datetime.now(datetime.UTC) + datetime.timedelta(hours=2)
        clock, link.datetime = link.datetime, types.SimpleNamespace(now=lambda _: now)
        links = [other for other in self._links if other.is_open]
        for other in links:
            other.set_expiry(other.expiry_time)
        link.datetime = clock
        expired = [o for o in links if o.certificates[0].expiry_time < now.timestamp()]
        path.write_text(str(len(expired)))
        path.rename(path.with_suffix(".done"))

transport.Transport.renew_credentials = renew_and_jump
main()
"""
"""Once JUMP_PATH exists, the open links' expiry timers advance by two hours. JUMP_PATH.done then
has the number of those links whose first certificate has expired."""


@pytest.mark.parametrize("is_renewable", [True, False])
def test_only_renewed_workers_outlast_the_expiry_of_their_links(
    tmp_path, monkeypatch, is_renewable
):
    def count_events(name):
        return sum(event.event == name for event in read_events(event_log))

    credential_path, event_log = tmp_path / "credential", tmp_path / "events.jsonl"
    monkeypatch.setenv("JUMP_PATH", str(jump_path := tmp_path / "jump"))
    run = load_run_config(write_run(tmp_path, steps=100_000))
    settings = MeshSettings(worker_counts=[2], launcher=LauncherConfig(kind="external"))
    mesh = LocalMesh(run, tmp_path / "mesh", settings)
    peer = mesh.peers[0]
    peer.command = [sys.executable, "-P", "-c", PEER_WITH_CLOCK_JUMP, "peer"]
    with mesh:
        mesh.wait_for_step(0)
        options = [] if is_renewable else ["--no-renew"]
        run_cli("credential", peer.directory, "--output", credential_path, *options)
        set_credential_expiry(peer, credential_path, int(time.time()) + 3600)
        arguments = get_worker_arguments(peer, credential_path)
        with start_pilot(*arguments, "--workers", 2, "--event-log", event_log):
            wait_until(lambda: count_events("ready") == 2)
            jump_path.touch()
            wait_until(jump_path.with_suffix(".done").exists)
            assert int(jump_path.with_suffix(".done").read_text()) == 3
            if is_renewable:
                wait_for_progress(peer)
                assert (count_events("ready"), count_events("exit")) == (2, 0)
            else:
                wait_until(lambda: count_events("exit") >= 2)


def test_pilot_with_a_failure_timeout_exits_when_its_credential_expires(tmp_path, peer):
    credential_path = tmp_path / "credential"
    options = ("--no-renew", "--lifetime-hours", 5 / 3600)
    run_cli("credential", peer.directory, "--output", credential_path, *options)
    arguments = get_worker_arguments(peer, credential_path)
    with start_pilot(*arguments, "--failure-timeout", 1e6) as pilot:
        assert pilot.wait(120) == 2


def test_default_credential_outlasts_a_queue_and_expires_within_days(tmp_path, peer):
    run_cli("credential", peer.directory, "--output", path := tmp_path / "credential")
    expiry = get_certificate_expiry(parse_token(path.read_text()).certificate)
    lifetime_days = (expiry.timestamp() - time.time()) / (24 * 3600)
    # A tenth of the lifetime may have passed since the last renewal.
    assert 3 < 0.9 * lifetime_days < 4


def test_pilot_waits_for_its_peer_but_not_with_a_revoked_credential(tmp_path, peer):
    credential_path, event_log = tmp_path / "credential", tmp_path / "events.jsonl"
    run_cli("credential", peer.directory, "--output", credential_path)
    peer.send_signal(signal.SIGTERM)
    assert peer.wait_for_exit() == 0
    program = (
        "from burstmesh.cli import main, pilot; pilot.DEFAULT_FAILURE_TIMEOUT_S = 6;"
        "from burstmesh.launch import pilot; pilot.POLL_INTERVAL_S = 0.1; main.main()"
    )
    arguments = [*get_worker_arguments(peer, credential_path), "--event-log", event_log]
    with start_pilot(*arguments, command=(sys.executable, "-c", program)) as pilot:
        wait_until(lambda: read_events(event_log))
        time.sleep(7.5)  # Longer than the failure timeout.
        assert pilot.poll() is None
        peer.start()
        wait_for_progress(peer)
        run_cli("credential", peer.directory, "--revoke", credential_path)
        assert pilot.wait(120) == 2


def test_pilot_exits_after_the_last_step(tmp_path):
    run, credential_path = load_run_config(write_run(tmp_path, steps=2)), tmp_path / "credential"
    settings = MeshSettings(worker_counts=[1], launcher=LauncherConfig(kind="external"))
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(0)
        run_cli("credential", mesh.peers[0].directory, "--output", credential_path)
        arguments = get_worker_arguments(mesh.peers[0], credential_path)
        with start_pilot(*arguments) as pilot:
            assert pilot.wait(120) == 0 and len(read_steps(mesh.peers[0].directory)) == 2
        for command in ("worker", "aggregator"):
            run_cli(command, *arguments[1:], "--finished-status", 3, expected_status=3)


def test_pilot_refuses_an_expired_credential(tmp_path, peer):
    credential_path = tmp_path / "credential"
    run_cli("credential", peer.directory, "--output", credential_path, "--lifetime-hours", 0)
    wait_until(lambda: time.time() > credential_path.stat().st_mtime + 1)
    arguments = get_worker_arguments(peer, credential_path)
    assert "expired" in run_cli(*arguments, expected_status=2).stderr


def test_pilot_gives_up_when_its_peer_is_gone(tmp_path, peer):
    credential_path = tmp_path / "credential"
    run_cli("credential", peer.directory, "--output", credential_path)
    peer.send_signal(signal.SIGTERM)
    assert peer.wait_for_exit() == 0
    arguments = [*get_worker_arguments(peer, credential_path), "--failure-timeout", 1]
    assert "cannot connect" in run_cli(*arguments, expected_status=70).stderr


def test_bad_credential_files_are_named(tmp_path, peer):
    key_path = peer.directory / "key.pem"
    key = key_path.read_text()
    result = run_cli("credential", peer.directory, "--output", key_path, expected_status=2)
    assert "not a credential" in result.stderr and key_path.read_text() == key
    for path in (key_path, tmp_path / "absent"):
        assert str(path) in run_cli(*get_worker_arguments(peer, path), expected_status=2).stderr


def test_command_launcher_survives_refusals(tmp_path):
    # Like ssh, the command drops the environment. Like a batch system, it refuses at first.
    script = tmp_path / "submit"
    script.write_text(
        f"mkdir {tmp_path}/refused 2>/dev/null && echo 'quota exceeded' >&2 && exit 1\n"
        'unset BURSTMESH_CREDENTIAL BURSTMESH_PEER BURSTMESH_WORKER_ID; exec "$@"\n'
    )
    options = ("--peer", "{peer}", "--worker-id", "{worker_id}", "--credential-file", "-")
    command = ("sh", str(script), *CLI_COMMAND, "worker", *options)
    run_path = write_run(tmp_path)
    launcher = LauncherConfig(kind="command", command=command)
    settings = MeshSettings(worker_counts=[1], launcher=launcher)
    with LocalMesh(load_run_config(run_path), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step()
    assert "quota exceeded" in mesh.peers[0].read_output()
    assert mesh.read_steps()[0][-1].checksum == read_steps(write_reference(run_path))[-1].checksum


def test_frozen_worker_ends_when_its_launch_command_disconnects(tmp_path, peer):
    def get_ready_pids():
        return [event.pid for event in read_events(event_log) if event.event == "ready"]

    credential_path, event_log = tmp_path / "credential", tmp_path / "events.jsonl"
    run_cli("credential", peer.directory, "--output", credential_path)
    arguments = [*get_worker_arguments(peer, credential_path), "--worker-id", "remote"]
    command = [*CLI_COMMAND, *arguments, "--event-log", event_log]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as pilot:
        try:
            wait_until(get_ready_pids)
            (worker_pid,) = get_ready_pids()
            os.kill(worker_pid, signal.SIGSTOP)
            wait_until(lambda: get_process_state(worker_pid) == "T")
            pilot.stdout.close()  # As sshd does when its client exits.
            assert pilot.wait(60) == 0
        finally:
            pilot.kill()
    assert not get_process_state(worker_pid)
