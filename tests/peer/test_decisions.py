"""Whoever holds the lock of a peer's directory is the only writer of its decisions."""

import os
import signal
import socket
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from burstmesh.cli.withdrawal import submit_withdrawal
from burstmesh.config.approvals import AmendmentApproval, MemberApproval
from burstmesh.directory.approval_files import (
    LEDGER_FILE_NAME,
    OWN_APPROVALS_FILE_NAME,
    create_decision,
    load_amendment_approval,
    load_ledger,
)
from burstmesh.directory.sockets import hold_socket
from burstmesh.directory.startup import lock_directory
from burstmesh.errors import InputError
from burstmesh.monitoring.status import STARTING_SOCKET_NAME
from burstmesh.net.credential import parse_token
from burstmesh.net.identity import issue_worker_token, load_member_credential
from burstmesh.net.revocation_file import load_revocations
from burstmesh.peer.control import client
from burstmesh.peer.control.client import submit_approval, submit_request
from burstmesh.peer.control.requests import SOCKET_NAME, Reply, RevokeCredentials, SaveApproval
from burstmesh.peer.revocation_copies import RevocationCopies
from tests.peer.test_approvals import approve_rate, count_amendments, create_mesh
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import CLI_COMMAND, run_cli
from tests.test_durable_files import switch_user

APPROVAL = AmendmentApproval.from_lists(0, [()], ())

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
    member = load_member_credential(peer.directory)
    requests = [RevokeCredentials(parse_token(issue_worker_token(member, "w"))) for _ in range(16)]
    with ThreadPoolExecutor(8) as executor:
        list(executor.map(submit_request, [peer.directory] * 8, requests[:8]))
        peer.send_signal(signal.SIGKILL)  # It leaves its socket behind.
        list(executor.map(submit_request, [peer.directory] * 8, requests[8:]))
    assert len(load_revocations(peer.directory).digests) == 16


@pytest.mark.parametrize("is_killed", [False, True])
def test_command_returns_only_once_its_decision_is_durable(peer, is_killed):
    (marker_path := peer.directory / f"{OWN_APPROVALS_FILE_NAME}.fails").touch()
    with ThreadPoolExecutor() as executor:
        result = executor.submit(submit_approval, peer.directory, APPROVAL)
        wait_until(lambda: "not voting until the disk accepts writes" in peer.read_output())
        is_early = result.done()
        if is_killed:
            peer.send_signal(signal.SIGKILL)
        else:
            marker_path.unlink()
        result.result()
    assert not is_early
    assert load_ledger(peer.directory).amendments


def test_repeated_request_does_not_supersede_a_later_decision(peer):
    request = SaveApproval(create_decision(peer.directory, APPROVAL))
    for _ in range(2):
        submit_request(peer.directory, request)
    ledger, key = load_ledger(peer.directory), RevocationCopies(peer.directory).ledger_key
    ledger.hosts.pop(key, None)  # The running peer adds the copy of its revocations.
    assert ledger == request.decision
    submit_approval(peer.directory, replace(APPROVAL, is_withdrawn=True))
    with pytest.raises(InputError, match="a later decision"):
        submit_request(peer.directory, request)
    assert load_amendment_approval(peer.directory).is_withdrawn


def test_request_that_a_paused_peer_has_not_answered_has_no_effect(peer, monkeypatch):
    peer.send_signal(signal.SIGSTOP)
    os.waitpid(peer.process.pid, os.WUNTRACED)
    with monkeypatch.context() as patch, pytest.raises(InputError, match="does not answer"):
        patch.setattr(client, "REQUEST_TIMEOUT_S", 0.2)
        submit_approval(peer.directory, APPROVAL)
    peer.send_signal(signal.SIGCONT)
    submit_request(peer.directory, RevokeCredentials(None))
    assert not load_amendment_approval(peer.directory)


def test_invalid_requests_are_refused(peer, monkeypatch):
    for content in (b"", b"\xff", b'{"type": "\xff"}', b'{"type": "Other"}', b"[" * 100_000):
        with connect_client(peer, monkeypatch) as connection, connection.makefile("rb") as stream:
            connection.sendall(content)
            connection.shutdown(socket.SHUT_WR)
            assert msgspec.json.decode(stream.readlines()[-1], type=Reply).error
    with pytest.raises(InputError, match="member"):
        submit_approval(peer.directory, MemberApproval(membership_step=0, members=()))
    assert not load_ledger(peer.directory).members
    assert peer.get_status()


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")
def test_running_peer_refuses_another_user(peer, monkeypatch):
    for path in (peer.directory, peer.directory / SOCKET_NAME):
        path.chmod(0o777)
    monkeypatch.chdir(peer.directory)
    revocations = load_revocations(peer.directory)
    with switch_user(61001, []), pytest.raises(InputError, match="not from user id 61001"):
        submit_request(Path(), RevokeCredentials(None))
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


@pytest.mark.parametrize("file_name", [LEDGER_FILE_NAME, OWN_APPROVALS_FILE_NAME])
def test_withdrawal_that_no_member_holds_outlasts_a_corrupt_file(tmp_path, file_name):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    approve_rate(first, 100)
    with run_peers(peers, until_step=1):
        wait_until(lambda: load_ledger(second.directory).amendments)
    run_cli("amend", first.directory, "--withdraw")
    (first.directory / file_name).write_text("{")
    approve_rate(second, 100)
    with run_peers(peers, until_step=4):
        assert count_amendments(second) == 0
    assert '"is_withdrawn":true' in (first.directory / file_name).read_text()


def test_running_peer_keeps_a_withdrawal_whose_files_are_corrupt(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    for peer in peers:
        approve_rate(peer, 100)
    with run_peers([], until_step=3, other_peers=[first]):
        wait_until(first.get_status)
        submit_withdrawal(first.directory, load_amendment_approval(first.directory))
        corrupt_approval_files(first)
        with run_peers([second], until_step=3):
            assert count_amendments(second) == 0
    corrupt_approval_files(first)
    assert "may have withdrawn" in run_cli("peer", first.directory, expected_status=2).stderr


def corrupt_approval_files(peer):
    for name in (LEDGER_FILE_NAME, OWN_APPROVALS_FILE_NAME):
        (peer.directory / name).write_text("{")


def test_running_peer_readmits_hosts(tmp_path):
    (peer,) = create_mesh(tmp_path, [0]).peers
    (peer.directory / "hosts.json").write_text("{")
    with run_peers([peer], until_step=0):
        assert "'other'" in run_cli("readmit", peer.directory, "other", expected_status=2).stderr
        run_cli("readmit", peer.directory, "--unlisted")
        peer.send_signal(signal.SIGKILL)
    run_cli("readmit", peer.directory, "--unlisted", expected_status=2)
