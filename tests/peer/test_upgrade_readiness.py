"""Approvals of an upgrade count only among the latest members, and if they can be executed."""

import asyncio
import contextlib
import io
from pathlib import Path
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from burstmesh.cli.commands import upgrade as upgrade_command
from burstmesh.config.approvals import ApprovalSet, UpgradeApproval, get_approver_id
from burstmesh.directory.approval_files import (
    load_ledger,
    load_own_member,
    read_upgrade_approval_file,
    save_approval,
)
from burstmesh.directory.upgrades import withdraw_upgrade
from burstmesh.mesh.messages import MembershipReport, UpgradeReadiness
from burstmesh.monitoring import status
from burstmesh.peer import readiness_checker, upgrade
from burstmesh.peer.approval_loader import ApprovalLoader
from burstmesh.version import get_version
from tests.peer.test_approvals import create_mesh
from tests.peer.test_upgrade_versions import create_approving_node
from tests.peer.test_upgrades import approve_upgrade
from tests.support.mesh_simulation import start_simulation
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli

APPROVAL = UpgradeApproval(step=1, old_version="0", new_version="1", program="1", sequence=1)


def is_upgrade_approved(peer, approvers):
    approver_ids = [get_approver_id(approver.member) for approver in approvers]
    peer.node.ledger.add_approvals(ApprovalSet(upgrades=dict.fromkeys(approver_ids, APPROVAL)))
    notes = upgrade.UpgradeNotes(peer.node, "run", "0", [])
    return upgrade.is_upgrade_approved(APPROVAL, peer.node, notes)


def start_linked_peers(count=3):
    simulation, peers = start_simulation(count)
    assert simulation.world.run_until(
        lambda: all(p.node and len(p.node.neighbors.reachable) == count - 1 for p in peers), 30
    )
    return simulation.world, peers


def test_peer_that_lacks_a_change_of_members_counts_no_majority():
    _, (first, second, _) = start_linked_peers()
    assert is_upgrade_approved(first, [first, second])
    reachable = first.node.neighbors.reachable
    reachable[second.name] = replace(reachable[second.name], membership=MembershipReport(5))
    assert not is_upgrade_approved(first, [first, second])


@pytest.mark.parametrize(
    "is_counting_peer_restarted",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="the announcement is only in memory"
            ),
        ),
    ],
)
def test_unready_approver_does_not_count_after_its_link_closes(is_counting_peer_restarted):
    world, (first, second, _) = start_linked_peers()
    second.node.announce_upgrade_readiness(UpgradeReadiness(APPROVAL.sequence, False))
    world.run_until(lambda: second.name in first.node.upgrade_readiness, 10)
    second.stop()
    if is_counting_peer_restarted:
        first.restart_process()
    if not world.run_until(
        lambda: first.node and second.name not in first.node.neighbors.reachable, 60
    ):
        pytest.fail(f"the link to {second.name} did not close")
    assert not is_upgrade_approved(first, [first, second])


@pytest.mark.parametrize("is_executable", [False, True])
@pytest.mark.parametrize("sequence", [0, 1])
def test_latest_announcement_decides_whether_an_open_approval_counts(sequence, is_executable):
    """A peer with a restored approval file announces an earlier sequence than the ledger's."""
    _, (first, second, _) = start_linked_peers()
    first.node.upgrade_readiness[second.name] = UpgradeReadiness(sequence, is_executable)
    assert is_upgrade_approved(first, [first, second]) == is_executable


@pytest.mark.parametrize("is_executable", [False, True])
def test_announcement_of_a_later_approval_supersedes_the_known_one(is_executable):
    _, (first, second, _) = start_linked_peers()
    first.node.upgrade_readiness[second.name] = UpgradeReadiness(2, is_executable)
    assert not is_upgrade_approved(first, [first, second])
    notes = upgrade.UpgradeNotes(first.node, "run", "0", [])
    assert second.member not in upgrade.list_uncounted_approvers(first.node, notes)


@pytest.mark.parametrize("sequence", [0, 1])
def test_failed_check_of_an_earlier_approval_does_not_prevent_following(sequence):
    _, (first, second, third, *_) = start_linked_peers(5)
    first.node.upgrade_readiness[second.name] = UpgradeReadiness(sequence, False)
    applied = replace(APPROVAL, sequence=2, is_applied=True)
    first.node.ledger.add_approvals(ApprovalSet.from_member(third.member, applied))
    assert is_upgrade_approved(first, [first, second]) == (sequence < APPROVAL.sequence)


def test_pending_check_does_not_prevent_following():
    _, (first, second, third, *_) = start_linked_peers(5)
    first.node.upgrade_readiness[second.name] = UpgradeReadiness(1, False, is_pending=True)
    assert not is_upgrade_approved(first, [first, second, third])
    notes = upgrade.UpgradeNotes(first.node, "run", "0", [])
    assert second.member not in upgrade.list_uncounted_approvers(first.node, notes)
    applied = replace(APPROVAL, sequence=2, is_applied=True)
    first.node.ledger.add_approvals(ApprovalSet.from_member(third.member, applied))
    assert is_upgrade_approved(first, [first, second])


def test_unready_approver_counts_once_it_has_applied_the_upgrade():
    _, (first, second, _) = start_linked_peers()
    first.node.upgrade_readiness[second.name] = UpgradeReadiness(APPROVAL.sequence, False)
    applied = replace(APPROVAL, sequence=2, is_applied=True)
    first.node.ledger.add_approvals(ApprovalSet.from_member(second.member, applied))
    assert is_upgrade_approved(first, [first, second])


def test_unready_approver_counts_once_it_runs_the_new_version():
    _, (first, second, _) = start_linked_peers()
    first.node.upgrade_readiness[second.name] = UpgradeReadiness(APPROVAL.sequence, False)
    assert not is_upgrade_approved(first, [first, second])
    assert is_upgrade_approved(second, [first, second])
    del first.node.neighbors.reachable[second.name]
    notes = upgrade.UpgradeNotes(first.node, "run", "0", [])
    notes.handle_note(upgrade.UpgradeNotes(second.node, "run", "1", []).create_note(first.name))
    assert upgrade.is_upgrade_approved(APPROVAL, first.node, notes)


@pytest.mark.parametrize("version", [get_version(), "99.0", "patched"])
def test_peer_with_another_build_is_not_ready(tmp_path, monkeypatch, version):
    (peer,) = create_mesh(tmp_path, [0]).peers
    assert upgrade.check_upgrade_readiness(peer.directory, Mock()) is None
    approve_upgrade(peer, 1)
    monkeypatch.setattr(upgrade, "get_version", lambda: version)
    readiness = upgrade.check_upgrade_readiness(peer.directory, Mock())
    assert readiness.is_executable == (version != "patched")


def create_approval_loader(peer):
    """Return a loader whose mock node records the announcements and the ledger's additions."""
    node = Mock()
    node.ledger.approvals = ApprovalSet()
    checker = readiness_checker.ReadinessChecker(peer.directory, node, Mock())
    member = load_own_member(peer.directory)
    return node, ApprovalLoader(peer.directory, member, node, checker, Mock())


def wait_for_announcement(node, loader, is_executable):
    def poll_announcement():
        loader.reload_approvals()
        call = node.announce_upgrade_readiness.call_args
        return call and call.args[0].is_executable == is_executable

    wait_until(poll_announcement)


def list_ledger_upgrades(node):
    calls = node.ledger.add_approvals.call_args_list
    return [approval for call in calls for approval in call.args[0].upgrades.values()]


def approve_blocking_program(peer):
    """Return the files that show its start, end its wait, and show its exit after at most 55 s."""
    approve_upgrade(peer, 1000)
    names = ("started", "released", "ended", "hung")
    started_path, released_path, ended_path, program = (peer.directory.parent / n for n in names)
    program.write_text(
        f"#!/bin/sh\ntouch {started_path}\n"
        f"timeout 55 sh -c 'until [ -e {released_path} ]; do sleep 0.1; done'\n"
        f"touch {ended_path}\necho burstmesh 99.0\n"
    )
    program.chmod(0o700)
    approval = read_upgrade_approval_file(peer.directory)
    save_approval(peer.directory, replace(approval, program=str(program)))
    return started_path, released_path, ended_path


def test_running_peer_announces_a_deleted_program(tmp_path, monkeypatch):
    (peer,) = create_mesh(tmp_path, [0]).peers
    approve_upgrade(peer, 1)
    monkeypatch.setattr(readiness_checker, "PROGRAM_CHECK_INTERVAL_S", 0.01)
    node, loader = create_approval_loader(peer)
    wait_for_announcement(node, loader, is_executable=True)
    (peer.directory.parent / "new-burstmesh").unlink()
    wait_for_announcement(node, loader, is_executable=False)


@pytest.mark.parametrize("is_timed_out", [False, True])
def test_approval_enters_the_ledger_after_its_announcement(tmp_path, monkeypatch, is_timed_out):
    (peer,) = create_mesh(tmp_path, [0]).peers
    started_path, released_path, _ = approve_blocking_program(peer)
    monkeypatch.setattr(readiness_checker, "FIRST_CHECK_TIMEOUT_S", 600)
    node, loader = create_approval_loader(peer)
    loader.reload_approvals()
    wait_until(started_path.exists)
    loader.reload_approvals()
    assert not list_ledger_upgrades(node)
    if is_timed_out:
        monkeypatch.setattr(readiness_checker, "FIRST_CHECK_TIMEOUT_S", 0)
        wait_for_announcement(node, loader, is_executable=False)
        assert list_ledger_upgrades(node)
    released_path.touch()
    wait_for_announcement(node, loader, is_executable=True)
    assert list_ledger_upgrades(node)[-1] == read_upgrade_approval_file(peer.directory)


def test_new_approval_is_announced_before_its_check_ends(tmp_path, monkeypatch):
    """The members would otherwise count the approval that it replaces until then."""
    (peer,) = create_mesh(tmp_path, [0]).peers
    _, released_path, _ = approve_blocking_program(peer)
    monkeypatch.setattr(readiness_checker, "FIRST_CHECK_TIMEOUT_S", 600)
    node, loader = create_approval_loader(peer)
    loader.reload_approvals()
    released_path.touch()
    sequence = read_upgrade_approval_file(peer.directory).sequence
    node.announce_upgrade_readiness.assert_called_once_with(UpgradeReadiness(sequence, False, True))


def test_hung_check_delays_neither_a_withdrawal_nor_a_later_approval(tmp_path):
    (peer,) = create_mesh(tmp_path, [0]).peers
    started_path, released_path, ended_path = approve_blocking_program(peer)
    node, loader = create_approval_loader(peer)
    loader.reload_approvals()
    wait_until(started_path.exists)
    withdraw_upgrade(peer.directory, get_version())
    loader.reload_approvals()
    assert list_ledger_upgrades(node)[-1].is_withdrawn
    approve_upgrade(peer, 1)
    wait_for_announcement(node, loader, is_executable=True)
    assert not ended_path.exists()
    released_path.touch()


def test_late_approval_of_a_program_that_fails_in_the_peer_does_not_count(tmp_path, monkeypatch):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    approve_upgrade(first, 1)
    program = tmp_path / "second-program"
    program.write_text('#!/bin/sh\necho burstmesh "$NEW_VERSION"\n')
    program.chmod(0o700)
    with run_peers(peers, until_step=2):
        monkeypatch.setenv("NEW_VERSION", "99.0")
        run_cli("upgrade", second.directory, "--step", 1, "--program", program)
        wait_until(lambda: f"by {second.name} do not count" in first.read_output())
    assert not read_upgrade_approval_file(first.directory).is_applied


def test_tally_names_the_approval_of_another_build_as_not_counted(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    approve_upgrade(first, 1000)
    approval = read_upgrade_approval_file(first.directory)
    save_approval(second.directory, replace(approval, old_version="other"))
    with run_peers(peers, until_step=1):
        wait_until(lambda: f"by {second.name} do not count" in first.read_output())
        output = run_cli("amend", first.directory, "--pending").stdout
    assert f"cannot execute it: {second.name}\n" in output


def test_upgrade_command_waits_for_replication_or_reports_its_absence(tmp_path, monkeypatch):
    def run_and_check(*arguments):
        upgrade_command.approve_upgrade(first.directory, *arguments)
        expected = read_upgrade_approval_file(first.directory)
        assert list(load_ledger(second.directory).upgrades.values()) == [expected]

    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    approve_upgrade(first, 1000)
    program = Path(read_upgrade_approval_file(first.directory).program)
    assert "may come too late" in run_cli("upgrade", first.directory, "--withdraw").stdout
    monkeypatch.setattr(upgrade_command, "REPLICATION_TIMEOUT_S", 120)
    with run_peers(peers, until_step=1), contextlib.redirect_stdout(io.StringIO()) as output:
        run_and_check(program, 1000)
        run_and_check(None, None, True)
    assert len(output.getvalue().splitlines()) == 2


def test_upgrade_command_reports_an_uncounted_approval(tmp_path, monkeypatch, capsys):
    (peer,) = create_mesh(tmp_path, [1]).peers
    program = tmp_path / "program"
    program.write_text('#!/bin/sh\necho burstmesh "$NEW_VERSION"\n')
    program.chmod(0o700)
    monkeypatch.setattr(upgrade_command, "REPLICATION_TIMEOUT_S", 120)
    with run_peers([peer], until_step=1):
        monkeypatch.setenv("NEW_VERSION", "99.0")
        upgrade_command.approve_upgrade(peer.directory, program, 1000)
    assert "only once the running peer" in capsys.readouterr().out


def test_upgrade_command_has_no_caveat_if_the_peer_upgrades_at_once(tmp_path, monkeypatch, capsys):
    def apply_upgrade(directory):
        save_approval(directory, replace(read_upgrade_approval_file(directory), is_applied=True))
        raise status.PeerNotRunningError("the peer executes the new program")

    (peer,) = create_mesh(tmp_path, [0]).peers
    approve_upgrade(peer, 1000)
    program = Path(read_upgrade_approval_file(peer.directory).program)
    monkeypatch.setattr(status, "fetch_status", apply_upgrade)
    capsys.readouterr()
    upgrade_command.approve_upgrade(peer.directory, program, 1)
    assert read_upgrade_approval_file(peer.directory).is_applied
    assert "only once" not in capsys.readouterr().out


def test_approval_with_a_deleted_program_does_not_count(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    approve_upgrade(first, 1)
    approval = read_upgrade_approval_file(first.directory)
    save_approval(second.directory, replace(approval, program=str(tmp_path / "absent")))
    with run_peers(peers, until_step=3):
        wait_until(lambda: f"by {second.name} do not count" in first.read_output())
    assert not read_upgrade_approval_file(first.directory).is_applied


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a peer counts the last check")
def test_program_that_was_deleted_after_its_last_check_does_not_count(tmp_path):
    first, second = peers = create_mesh(tmp_path, [0, 0]).peers
    node = create_approving_node(peers)
    approval = read_upgrade_approval_file(first.directory)
    (program := tmp_path / "second-program").symlink_to(approval.program)
    save_approval(second.directory, replace(approval, program=str(program)), approval.sequence)
    node.upgrade_readiness = {
        second.name: upgrade.check_upgrade_readiness(second.directory, Mock())
    }
    program.unlink()
    notes = upgrade.UpgradeNotes(node, "run", get_version(), [])
    assert not asyncio.run(upgrade.apply_due_upgrade(first.directory, node, notes, Mock()))


def test_repeated_approval_of_a_failing_program_does_not_count(tmp_path):
    first, second = peers = create_mesh(tmp_path, [0, 0]).peers
    node = create_approving_node(peers)
    approval = read_upgrade_approval_file(first.directory)
    absent_program = str(tmp_path / "absent")
    save_approval(second.directory, replace(approval, program=absent_program), approval.sequence)
    node.upgrade_readiness = {second.name: UpgradeReadiness(approval.sequence - 1, False)}
    notes = upgrade.UpgradeNotes(node, "run", get_version(), [])
    assert not asyncio.run(upgrade.apply_due_upgrade(first.directory, node, notes, Mock()))


def test_peer_trains_while_its_approved_program_hangs(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    started_path, released_path, ended_path = approve_blocking_program(peer)
    with run_peers([peer], until_step=1):
        wait_until(started_path.exists)
    assert not ended_path.exists()
    released_path.touch()
