"""Whoever holds the lock of a peer's directory is the only writer of its decisions."""

import os
import signal
import socket
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import msgspec
import pytest

from burstmesh.config.run import Amendment
from burstmesh.directory.decisions import REQUEST_FILE_NAMES, create_request_file, read_decisions
from burstmesh.directory.sockets import hold_socket
from burstmesh.directory.startup import lock_directory
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import (
    ApproveAmendments,
    ApproveMembers,
    Invite,
    Revocation,
    Revoke,
    RevokeAll,
)
from burstmesh.monitoring.status import STARTING_SOCKET_NAME
from burstmesh.peer.control import client
from burstmesh.peer.control.client import submit_decision, submit_request
from burstmesh.peer.control.requests import SOCKET_NAME, Reply, SubmitDecision
from burstmesh.pool.fault_records import FaultRecords
from tests.peer.test_approvals import approve_rate, count_amendments, create_mesh
from tests.support.credentials import dial_pool, issue_credential
from tests.support.decisions import (
    load_amendment_approval,
    load_member_approval,
    load_revocations,
    save_fault_records,
    wait_for_logs,
)
from tests.support.guests import call_command
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import CLI_COMMAND, run_cli, write_run
from tests.test_durable_files import switch_user

APPROVAL = ApproveAmendments.from_list((0, 0), (Amendment(from_step=9, skip_batches=1),))

PEER_WITH_FAILING_WRITES = """
import errno, os, pathlib
from burstmesh.cli.main import main
replace_path = pathlib.Path.replace
def replace_or_fail(path, target):
    if target.with_name(target.name + ".fails").exists():
        raise OSError(errno.EIO, os.strerror(errno.EIO))
    return replace_path(path, target)
pathlib.Path.replace = replace_or_fail
main()
"""


@pytest.fixture
def peer(tmp_path):
    (peer,) = create_mesh(tmp_path, [0]).peers
    peer.command = [CLI_COMMAND[0], "-c", PEER_WITH_FAILING_WRITES, "peer"]
    with run_peers([peer], until_step=0):
        yield peer


def connect_client(peer, monkeypatch):
    monkeypatch.chdir(peer.directory)
    connection = socket.socket(socket.AF_UNIX)
    connection.connect(SOCKET_NAME)
    return connection


def test_concurrent_revocations_are_all_saved(peer):
    requests = [Revoke(revocations={f"{index}": Revocation(0, 0.0)}) for index in range(16)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(submit_decision, [peer.directory] * 8, requests[:8]))
        peer.send_signal(signal.SIGKILL)  # It leaves its socket behind.
        list(executor.map(submit_decision, [peer.directory] * 8, requests[8:]))
    assert len(load_revocations(peer.directory).digests) == 16


@pytest.mark.parametrize("is_killed", [False, True])
def test_command_returns_only_once_its_decision_is_durable(peer, is_killed):
    (marker_path := peer.directory / f"{REQUEST_FILE_NAMES[0]}.fails").touch()
    with ThreadPoolExecutor() as executor:
        result = executor.submit(submit_decision, peer.directory, APPROVAL)
        wait_until(lambda: "not voting until the disk accepts writes" in peer.read_output())
        is_early = result.done()
        if is_killed:
            peer.send_signal(signal.SIGKILL)
        else:
            marker_path.unlink()
        result.result()
    assert not is_early
    assert load_amendment_approval(peer.directory)


def test_repeated_request_does_not_supersede_a_later_decision(peer):
    request = SubmitDecision(request_id=1, decision=RevokeAll(generation=5))
    for _ in range(2):
        assert submit_request(peer.directory, request) == Reply()
    submit_decision(peer.directory, RevokeAll(generation=6))
    submit_request(peer.directory, request)
    assert load_revocations(peer.directory).generation == 6


def test_request_that_a_paused_peer_has_not_answered_has_no_effect(peer, monkeypatch):
    peer.send_signal(signal.SIGSTOP)
    os.waitpid(peer.process.pid, os.WUNTRACED)
    with monkeypatch.context() as patch, pytest.raises(InputError, match="does not answer"):
        patch.setattr(client, "REQUEST_TIMEOUT_S", 0.2)
        submit_decision(peer.directory, APPROVAL)
    peer.send_signal(signal.SIGCONT)
    submit_decision(peer.directory, RevokeAll.draw_generation())
    assert not load_amendment_approval(peer.directory)


def test_invalid_requests_are_refused(peer, monkeypatch):
    for content in (b"", b"\xff", b'{"type": "\xff"}', b'{"type": "Other"}', b"[" * 100_000):
        with connect_client(peer, monkeypatch) as connection, connection.makefile("rb") as stream:
            connection.sendall(content)
            connection.shutdown(socket.SHUT_WR)
            assert msgspec.json.decode(stream.readlines()[-1], type=Reply).error
    with pytest.raises(InputError, match="member"):
        submit_decision(peer.directory, ApproveMembers(base=(0, 0), members=()))
    assert not load_member_approval(peer.directory)
    assert peer.get_status()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")
def test_running_peer_refuses_another_user(peer, monkeypatch):
    for path in (peer.directory, peer.directory / SOCKET_NAME):
        path.chmod(0o777)
    monkeypatch.chdir(peer.directory)
    revocations = load_revocations(peer.directory)
    with switch_user(61001, []), pytest.raises(InputError, match="not from user id 61001"):
        submit_decision(Path(), RevokeAll.draw_generation())
    assert load_revocations(peer.directory) == revocations


def test_starting_peer_waits_for_a_command_but_not_for_a_running_peer(peer, monkeypatch):
    assert "is in use" in run_cli("peer", peer.directory, expected_status=2).stderr
    peer.send_signal(signal.SIGTERM)
    peer.wait_for_exit()
    with ExitStack() as command_lock:
        command_lock.enter_context(lock_directory(peer.directory))
        monkeypatch.setattr(time, "sleep", lambda _: command_lock.close())
        with client.lock_peer_directory(peer.directory):
            pass


def test_starting_peer_waits_for_a_slow_command_but_not_for_a_slow_start(
    tmp_path, monkeypatch, caplog
):
    monkeypatch.setattr(client, "COMMAND_LOCK_TIMEOUT_S", 1e-9)
    with ExitStack() as other_lock:
        other_lock.enter_context(lock_directory(tmp_path))
        monkeypatch.setattr(time, "sleep", lambda _: other_lock.close())
        with (
            hold_socket(tmp_path / STARTING_SOCKET_NAME),
            pytest.raises(InputError, match="is in use"),
            client.lock_peer_directory(tmp_path),
        ):
            pass
        with client.lock_peer_directory(tmp_path):
            assert "waiting up to 300 s" in caplog.text


@pytest.mark.parametrize("file_name", REQUEST_FILE_NAMES)
def test_withdrawal_that_no_member_holds_outlasts_a_corrupt_file(tmp_path, file_name):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    approve_rate(first, 100)
    with run_peers(peers, until_step=1):
        wait_for_logs(first.directory, second.directory)
    run_cli("amend", first.directory, "--withdraw")
    (first.directory / file_name).write_text("{")
    approve_rate(second, 100)
    with run_peers(peers, until_step=4):
        assert count_amendments(second) == 0
    assert '"Withdraw"' in (first.directory / file_name).read_text()


def test_running_peer_readmits_hosts(tmp_path):
    (peer,) = create_mesh(tmp_path, [0]).peers
    save_fault_records(peer.directory, FaultRecords(is_incomplete=True))
    with run_peers([peer], until_step=0):
        assert "'other'" in run_cli("readmit", peer.directory, "other", expected_status=2).stderr
        run_cli("readmit", peer.directory, "--unlisted")
        peer.send_signal(signal.SIGKILL)
    run_cli("readmit", peer.directory, "--unlisted", expected_status=2)


def test_request_file_with_any_flipped_bit_is_replaced_by_its_copy(tmp_path):
    (peer,) = create_mesh(tmp_path, [0]).peers
    expected, path = read_decisions(peer.directory).file, peer.directory / REQUEST_FILE_NAMES[0]
    content = path.read_bytes()
    for bit_index in range(0, 8 * len(content), 3):
        path.write_bytes((int.from_bytes(content) ^ (1 << bit_index)).to_bytes(len(content)))
        assert read_decisions(peer.directory).file == expected


def test_peer_reports_a_saved_decision_that_the_log_refuses(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    withdrawal = Invite(name=second.name, invitation=None)
    create_request_file(first.directory, [withdrawal], read_decisions(first.directory).file)
    with run_peers(peers, until_step=1):
        wait_until(lambda: "the log has refused this lab's decision" in first.read_output())
    assert first.read_output().count("too late to withdraw") == 1


def test_decision_without_a_majority_says_so_and_is_logged_later(tmp_path):
    first, second, _ = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    leaked = issue_credential(first.directory, tmp_path / "leaked")
    with run_peers([first], until_step=1):
        assert dial_pool(first, leaked) == "admitted"
        result = run_cli("credential", first.directory, "--revoke", leaked)
        assert "not logged yet, since its peer reaches 1 of 3 members" in result.stderr
        assert dial_pool(first, leaked) == "revoked"
        assert first.get_status().approvals.unlogged_count == 1
        first.send_signal(signal.SIGKILL)
    with run_peers([first], until_step=1):
        assert dial_pool(first, leaked) == "revoked"
        with run_peers([second], until_step=1):
            wait_for_logs(first.directory, second.directory)
    assert read_decisions(second.directory).state.get_lab(first.name).revocations


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")
def test_roots_decisions_in_another_users_directory_count_for_that_user(tmp_path):
    with tempfile.TemporaryDirectory() as root:  # The owner cannot enter `tmp_path`.
        options = [f"--peer={name}=127.0.0.1:{port}" for port, name in enumerate("abc", 1)]
        run_cli("init", write_run(tmp_path), "--dir", Path(root, "mesh"), *options)
        for path in (root, *Path(root).rglob("*")):
            os.chown(path, 61001, 61001)
        call_command("invite", directory := Path(root, "mesh/a"), "d")
        call_command("credential", directory, "--revoke-all")
        expected = read_decisions(directory)
        with switch_user(61001, []):
            assert read_decisions(directory) == expected and "d" in expected.lab.invitations
            call_command("invite", directory, "d", "--withdraw")
        assert not read_decisions(directory).lab.invitations
