"""Approvals of an upgrade count only among the latest members, and if they can be executed."""

import asyncio
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from burstmesh.config.approvals import ApprovalSet, UpgradeApproval, get_approver_id
from burstmesh.directory.approval_files import read_upgrade_approval_file, save_approval
from burstmesh.mesh.messages import UpgradeReadiness
from burstmesh.peer import upgrade
from burstmesh.version import get_version
from tests.peer.test_approvals import create_mesh
from tests.peer.test_upgrade_versions import create_approving_node
from tests.peer.test_upgrades import approve_upgrade
from tests.support.mesh_simulation import start_simulation
from tests.support.meshes import run_peers, wait_until

APPROVAL = UpgradeApproval(step=1, old_version="0", new_version="1", program="1", sequence=1)


def is_upgrade_approved(peer, approvers):
    approver_ids = [get_approver_id(approver.member) for approver in approvers]
    peer.node.ledger.add_approvals(ApprovalSet(upgrades=dict.fromkeys(approver_ids, APPROVAL)))
    notes = upgrade.UpgradeNotes(peer.node, "run", "0", [])
    return upgrade.is_upgrade_approved(APPROVAL, peer.node, notes)


def start_linked_peers():
    simulation, peers = start_simulation(3)
    assert simulation.world.run_until(
        lambda: all(peer.node and len(peer.node.neighbors.reachable) == 2 for peer in peers), 30
    )
    return simulation.world, peers


def test_peer_that_lacks_a_change_of_members_counts_no_majority():
    _, (first, second, _) = start_linked_peers()
    assert is_upgrade_approved(first, [first, second])
    reachable = first.node.neighbors.reachable
    reachable[second.name] = replace(reachable[second.name], membership_step=5)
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


@pytest.mark.parametrize(("sequence", "is_executable"), [(1, True), (0, False)])
def test_repaired_or_repeated_approval_counts_again(sequence, is_executable):
    _, (first, second, _) = start_linked_peers()
    first.node.upgrade_readiness[second.name] = UpgradeReadiness(sequence, is_executable)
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


def test_running_peer_announces_a_deleted_program(tmp_path, monkeypatch):
    async def wait_for_announcement():
        queue = asyncio.Queue()
        node = Mock(announce_upgrade_readiness=queue.put_nowait)
        task = asyncio.create_task(upgrade.monitor_upgrade_readiness(peer.directory, node, Mock()))
        assert (await queue.get()).is_executable
        (peer.directory.parent / "new-burstmesh").unlink()
        while (await queue.get()).is_executable:
            pass
        task.cancel()

    (peer,) = create_mesh(tmp_path, [0]).peers
    approve_upgrade(peer, 1)
    monkeypatch.setattr(upgrade, "PROGRAM_CHECK_INTERVAL_S", 0.01)
    asyncio.run(asyncio.wait_for(wait_for_announcement(), 120))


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


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a new approval counts unchecked")
def test_repeated_approval_of_a_failing_program_does_not_count(tmp_path):
    first, second = peers = create_mesh(tmp_path, [0, 0]).peers
    node = create_approving_node(peers)
    approval = read_upgrade_approval_file(first.directory)
    absent_program = str(tmp_path / "absent")
    save_approval(second.directory, replace(approval, program=absent_program), approval.sequence)
    node.upgrade_readiness = {second.name: UpgradeReadiness(approval.sequence - 1, False)}
    notes = upgrade.UpgradeNotes(node, "run", get_version(), [])
    assert not asyncio.run(upgrade.apply_due_upgrade(first.directory, node, notes, Mock()))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the start waits for the check")
def test_peer_trains_while_its_approved_program_hangs(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    approve_upgrade(peer, 1000)
    started_path, ended_path, program = (tmp_path / name for name in ("started", "ended", "hung"))
    program.write_text(f"#!/bin/sh\ntouch {started_path}\nsleep 20\ntouch {ended_path}\n")
    program.chmod(0o700)
    approval = read_upgrade_approval_file(peer.directory)
    save_approval(peer.directory, replace(approval, program=str(program)))
    with run_peers([peer], until_step=1):
        if not started_path.exists():
            pytest.fail(f"the peer did not run {program}")
        assert not ended_path.exists()
