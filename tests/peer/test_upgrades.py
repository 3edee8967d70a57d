"""A peer executes its staged program only once a cold start's members have staged theirs."""

import os
import select
import subprocess
import sys
import time

import pytest

from burstmesh.cli import decisions
from burstmesh.cli.commands.upgrade import _withdraw_upgrade
from burstmesh.directory.upgrades import load_upgrades, record_upgrade, revert_upgrades
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import Upgrade
from burstmesh.version import get_version
from tests.peer.test_agreement import NEW_INSTALLATION, list_pending
from tests.peer.test_approvals import copy_directory, create_mesh
from tests.support.decisions import wait_for_logs
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli

EXIT_DURING_VERSION_CHECK = """
import sys
from burstmesh.peer.upgrade import start_version_check

start_version_check(sys.argv[1])
open(sys.argv[2]).close()
"""


def stage_upgrade(peer, step, script=NEW_INSTALLATION, **options):
    program = peer.directory.parent / f"program-of-{peer.name}-{step}"
    program.write_text(script)
    program.chmod(0o755)
    run_cli("upgrade", peer.directory, "--step", step, "--program", program, **options)
    return program


def get_running_version(peer):
    members = status.members if (status := peer.get_status()) else []
    return next((member.version for member in members if member.name == peer.name), None)


def wait_for_version(peers, version):
    wait_until(lambda: all(get_running_version(peer) == version for peer in peers))


@pytest.mark.parametrize("protocol_increment", [0, 1])
def test_peer_that_was_down_follows_the_majority(tmp_path, protocol_increment):
    first, second, late = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    for peer in peers:
        stage_upgrade(peer, 2, NEW_INSTALLATION.replace("+= 1", f"+= {protocol_increment}"))
    with run_peers(peers, until_step=1):
        wait_for_logs(*(peer.directory for peer in peers))
    with run_peers([first, second], until_step=3):
        wait_for_version([first, second], "99.0")
        with run_peers([late], until_step=3):
            wait_for_version([late], "99.0")
    assert ("mesh_protocol_version differs" in late.read_output()) == bool(protocol_increment)


def test_lab_whose_program_was_deleted_follows_once_it_stages_another(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    script = f"#!/bin/sh\necho burstmesh 99.0; touch {tmp_path}/checked\n"
    program = stage_upgrade(second, 1, script)
    with run_peers(peers, until_step=2):
        wait_until((tmp_path / "checked").exists)
        program.unlink()
        stage_upgrade(first, 1)
        wait_for_version([first], "99.0")
        wait_until(lambda: f"cannot run {program}" in second.read_output())
        assert not load_upgrades(second.directory).applied
        stage_upgrade(second, 1)
        wait_for_version(peers, "99.0")
    assert f"cannot run {program}" in second.read_output()


def test_hung_program_delays_neither_training_nor_later_decisions(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    peer.environment = {"BLOCKING_PATH": str(blocking_path := tmp_path / "blocking")}
    script = '#!/bin/sh\ntouch "$BLOCKING_PATH"; while [ -e "$BLOCKING_PATH" ]; do sleep 1; done\n'
    stage_upgrade(peer, 1, script + "echo burstmesh 98.0\n")
    try:
        with run_peers([peer], until_step=2):
            wait_until(blocking_path.exists)
            run_cli("upgrade", peer.directory, "--withdraw")
            assert "Upgrades" not in list_pending(peer)
            stage_upgrade(peer, 2)
            wait_for_version([peer], "99.0")
    finally:
        blocking_path.unlink(missing_ok=True)


def test_withdrawal_that_is_not_logged_says_that_the_mesh_can_still_upgrade(tmp_path, monkeypatch):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    for peer in peers:
        stage_upgrade(peer, 100)
    with run_peers(peers, until_step=1):
        wait_for_logs(first.directory, second.directory)
    monkeypatch.setattr(decisions, "WITHDRAWAL_TIMEOUT_S", 1.0)
    with run_peers([], until_step=1, other_peers=[first]):
        wait_until(first.get_status)
        with pytest.raises(InputError, match=r"reaches 1 of 2 members.*can still commit"):
            _withdraw_upgrade(first.directory)
    assert "others can commit" in run_cli("upgrade", second.directory, "--withdraw").stdout


def test_restored_backup_does_not_start_a_withdrawn_version(tmp_path):
    first, _ = peers = create_mesh(tmp_path, [1, 0]).peers
    programs = [stage_upgrade(peer, 1) for peer in peers]
    with run_peers(peers, until_step=2):
        wait_for_version(peers, "99.0")
    copy_directory(first.directory, tmp_path / "backup")
    for peer in peers:
        run_cli("upgrade", peer.directory, "--withdraw")
    copy_directory(tmp_path / "backup", first.directory)
    error = run_cli("peer", first.directory, expected_status=2).stderr
    assert f"use {programs[0]}, or go back with `burstmesh upgrade --withdraw`" in error
    stage_upgrade(first, 9, expected_status=2)
    run_cli("upgrade", first.directory, "--withdraw")
    with run_peers(peers, until_step=3):
        wait_for_version(peers, get_version())


@pytest.mark.parametrize("is_running", [False, True])
def test_members_keep_a_withdrawal_from_a_restored_backup(tmp_path, is_running):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    stage_upgrade(first, 1)
    copy_directory(first.directory, tmp_path / "backup")
    if not is_running:
        run_cli("upgrade", first.directory, "--withdraw")
    with run_peers(peers, until_step=1):
        if is_running:
            run_cli("upgrade", first.directory, "--withdraw")
        wait_for_logs(first.directory, second.directory)
    copy_directory(tmp_path / "backup", first.directory)
    stage_upgrade(second, 1)
    with run_peers(peers, until_step=2):
        wait_for_logs(first.directory, second.directory)
        assert f"1 of 2, needs 2: {second.name}\n" in list_pending(first)
        assert list(map(get_running_version, peers)) == [get_version()] * 2
        stage_upgrade(first, 1)
        wait_for_version(peers, "99.0")


def test_going_back_voids_the_staged_upgrade_of_a_backup(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    for peer in peers:
        stage_upgrade(peer, 1)
    copy_directory(first.directory, tmp_path / "backup")
    with run_peers(peers, until_step=2):
        wait_for_version(peers, "99.0")
    for peer in peers:
        run_cli("upgrade", peer.directory, "--withdraw")
    with run_peers(peers, until_step=3):
        wait_for_logs(first.directory, second.directory)
    copy_directory(tmp_path / "backup", first.directory)
    stage_upgrade(second, 1)
    with run_peers(peers, until_step=4):
        wait_for_logs(first.directory, second.directory)
        assert f"1 of 2, needs 2: {second.name}\n" in list_pending(first)
        assert list(map(get_running_version, peers)) == [get_version()] * 2


def test_useless_decisions_are_refused(tmp_path):
    (peer,) = create_mesh(tmp_path, [0]).peers
    stage_upgrade(peer, 1, f"#!/bin/sh\necho burstmesh {get_version()}\n", expected_status=2)
    error = run_cli("upgrade", peer.directory, "--withdraw", expected_status=2).stderr
    assert "no upgrade to withdraw" in error


def create_upgrade(old, new):
    return Upgrade(step=1, old_version=old, new_version=new, program=f"/{new}")


def test_upgraded_member_that_has_withdrawn_does_not_count_before_its_restart(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    script = NEW_INSTALLATION.replace("+= 1", "+= 0")
    for peer in peers:
        stage_upgrade(peer, 1, script)
    with run_peers([], until_step=2, other_peers=[second]):
        with run_peers([first], until_step=1):
            wait_for_version(peers, "99.0")
        for peer in peers:
            run_cli("upgrade", peer.directory, "--withdraw")
        stage_upgrade(first, 1, script)
        with run_peers([first], until_step=2):
            time.sleep(8)
            assert list(map(get_running_version, peers)) == [get_version(), "99.0"]
    assert not load_upgrades(first.directory).applied


def test_hung_version_check_ends_with_its_peer(tmp_path):
    """The program blocks on the FIFO "input", and holds "output" open until it ends."""
    input_path, output_path, started_path = paths = [
        tmp_path / n for n in ("input", "output", "started")
    ]
    for path in paths:
        os.mkfifo(path)
    program = tmp_path / "program"
    program.write_text(
        f"#!/bin/sh\nexec <{input_path} 3>{output_path} 4>{started_path}\nread line\n"
    )
    program.chmod(0o755)
    output = os.open(output_path, os.O_RDONLY | os.O_NONBLOCK)
    with open(input_path, "r+b", buffering=0), open(output, "rb"):
        command = [sys.executable, "-c", EXIT_DURING_VERSION_CHECK, program, started_path]
        subprocess.run(command, check=True)
        assert select.select([output], [], [], 30)[0]


def test_every_replaced_version_names_the_last_program(tmp_path):
    def list_replaced():
        return "".join(filter(load_upgrades(tmp_path).is_replaced, "abc"))

    # A write that is repeated after a failed sync lists an upgrade several times.
    for old, new in ("ab", "bc", "bc"):
        record_upgrade(tmp_path, create_upgrade(old, new))
    for version in "ab":
        with pytest.raises(InputError, match="use /c,"):
            load_upgrades(tmp_path).check_version(version)
    record_upgrade(tmp_path, create_upgrade("c", "a"))
    assert list_replaced() == "bc"
    revert_upgrades(tmp_path, "b")
    assert list_replaced() == "a"
    revert_upgrades(tmp_path, "a")
    assert list_replaced() == ""
