"""A peer executes its staged program only together with a majority that can execute theirs."""

import os
import select
import subprocess
import sys
import time
from unittest.mock import Mock

import pytest

from burstmesh.directory.approval_files import load_ledger
from burstmesh.directory.upgrades import Upgrade, UpgradeFile, load_upgrades
from burstmesh.errors import InputError
from burstmesh.peer import token_markers
from burstmesh.peer.control.client import submit_request
from burstmesh.peer.control.requests import StageUpgrade, WithdrawUpgrade
from burstmesh.peer.control.store import DecisionStore
from burstmesh.peer.upgrade import ANNOUNCEMENT_S
from burstmesh.version import get_version
from tests.peer.test_agreement import NEW_INSTALLATION, list_pending
from tests.peer.test_approvals import copy_directory, create_mesh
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
    with run_peers(peers, until_step=1):
        pass
    for peer in peers:
        stage_upgrade(peer, 2, NEW_INSTALLATION.replace("+= 1", f"+= {protocol_increment}"))
    with run_peers([first, second], until_step=3):
        wait_for_version([first, second], "99.0")
        with run_peers([late], until_step=3):
            wait_for_version([late], "99.0")
    assert ("mesh_protocol_version differs" in late.read_output()) == bool(protocol_increment)


def test_program_that_was_deleted_after_its_last_check_does_not_count(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    script = f"#!/bin/sh\necho burstmesh 99.0; touch {tmp_path}/checked\n"
    program = stage_upgrade(second, 1, script)
    with run_peers(peers, until_step=2):
        wait_until((tmp_path / "checked").exists)
        program.unlink()
        stage_upgrade(first, 1)
        wait_until(lambda: f"cannot execute it: {second.name}\n" in list_pending(first))
        assert list(map(get_running_version, peers)) == [get_version()] * 2
        assert not load_upgrades(first.directory).applied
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
        wait_until(lambda: load_ledger(second.directory).void_upgrades)
    copy_directory(tmp_path / "backup", first.directory)
    stage_upgrade(second, 1)
    with run_peers(peers, until_step=2):
        wait_until(lambda: "this lab has withdrawn it" in first.read_output())
        assert list(map(get_running_version, peers)) == [get_version()] * 2
        stage_upgrade(first, 1)
        wait_for_version(peers, "99.0")


def test_lone_members_backup_does_not_revive_a_withdrawn_upgrade(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    stage_upgrade(peer, 1)
    copy_directory(peer.directory, tmp_path / "backup")
    run_cli("upgrade", peer.directory, "--withdraw")
    copy_directory(tmp_path / "backup", peer.directory)
    with run_peers([peer], until_step=2):
        assert "counts toward no majority" in peer.read_output()
        assert "Upgrades" not in list_pending(peer)
        stage_upgrade(peer, 1)
        wait_for_version([peer], "99.0")


@pytest.mark.skipif(os.getuid() != 0, reason="changes the owner of a directory")
def test_upgrade_that_root_stages_and_withdraws_has_the_marker_of_the_peers_user(
    tmp_path, monkeypatch
):
    def is_marked_for_user(upgrades):
        with monkeypatch.context() as patch:
            patch.setattr(os, "getuid", lambda: user_id)
            return token_markers.is_latest_upgrade(peer.directory, upgrades)

    (peer,), user_id = create_mesh(tmp_path, [1]).peers, 12345
    os.chown(peer.directory, user_id, -1)
    monkeypatch.setattr(token_markers, "get_user_directory", lambda uid: tmp_path / f"shm-{uid}")
    submit_request(peer.directory, StageUpgrade(1, "99.0", "program"))
    assert is_marked_for_user(backup := load_upgrades(peer.directory))
    submit_request(peer.directory, WithdrawUpgrade(get_version(), is_reversion=False))
    assert not is_marked_for_user(backup)


def test_upgrade_keeps_its_marker_until_it_is_recorded_as_applied(tmp_path, monkeypatch):
    (peer,) = create_mesh(tmp_path, [1]).peers
    stage_upgrade(peer, 1)
    upgrades, store = load_upgrades(peer.directory), DecisionStore(peer.directory)
    with monkeypatch.context() as patch:
        patch.setattr(store, "write_file", Mock(side_effect=InputError("the disk is full")))
        with pytest.raises(InputError, match="the disk is full"):
            store.record_applied_upgrade(upgrades.staged)
    assert token_markers.is_latest_upgrade(peer.directory, upgrades)
    store.record_applied_upgrade(upgrades.staged)
    assert load_upgrades(peer.directory).applied == (upgrades.staged,)
    assert not token_markers.is_latest_upgrade(peer.directory, upgrades)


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
        wait_until(lambda: len(load_ledger(second.directory).void_upgrades) == len(peers))
    copy_directory(tmp_path / "backup", first.directory)
    stage_upgrade(second, 1)
    with run_peers(peers, until_step=4):
        wait_until(lambda: "this lab has withdrawn it" in first.read_output())
        assert list(map(get_running_version, peers)) == [get_version()] * 2


def test_useless_decisions_are_refused(tmp_path):
    (peer,) = create_mesh(tmp_path, [0]).peers
    stage_upgrade(peer, 1, f"#!/bin/sh\necho burstmesh {get_version()}\n", expected_status=2)
    error = run_cli("upgrade", peer.directory, "--withdraw", expected_status=2).stderr
    assert "no upgrade to withdraw" in error


def create_upgrade(old, new):
    return Upgrade(step=1, old_version=old, new_version=new, program=f"/{new}")


def test_every_replaced_version_names_the_last_program():
    def list_replaced(upgrades):
        return "".join(filter(upgrades.is_replaced, "abc"))

    upgrades = UpgradeFile().apply_upgrade(create_upgrade("a", "b"))
    assert list_replaced(upgrades.withdraw_upgrades("b")) == "a"
    upgrades = upgrades.apply_upgrade(create_upgrade("b", "c"))
    for version in "ab":
        with pytest.raises(InputError, match="use /c,"):
            upgrades.check_version(version)
    upgrades = upgrades.apply_upgrade(create_upgrade("c", "a"))
    assert list_replaced(upgrades) == "bc"
    upgrades = upgrades.withdraw_upgrades("b")
    assert list_replaced(upgrades) == "a"
    assert list_replaced(upgrades.withdraw_upgrades("a")) == ""


def test_one_withdrawal_removes_an_upgrade_that_was_recorded_several_times():
    upgrade, earlier = (
        create_upgrade("b", "c"),
        UpgradeFile().apply_upgrade(create_upgrade("a", "b")),
    )
    upgrades = earlier.apply_upgrade(upgrade).apply_upgrade(upgrade).apply_upgrade(upgrade)
    assert upgrades.withdraw_upgrades("b") == earlier


def test_upgrade_that_another_version_has_staged_is_void():
    assert UpgradeFile(staged=create_upgrade("a", "b")).get_staged("c") is None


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
            time.sleep(8 * ANNOUNCEMENT_S)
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
