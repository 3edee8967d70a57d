"""Every approving peer ends up with the version that its lab last decided on."""

import asyncio
from unittest.mock import Mock

from msgspec.structs import replace

from burstmesh.config.approvals import ApprovalSet, UpgradeApproval, get_approver_id
from burstmesh.directory import upgrades
from burstmesh.directory.approval_files import (
    load_own_member,
    read_upgrade_approval_file,
    save_ledger,
)
from burstmesh.peer import upgrade
from burstmesh.version import get_version
from tests.peer.test_agreement import NEW_INSTALLATION
from tests.peer.test_approvals import copy_directory, create_mesh
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli


def approve_upgrade(peer, step):
    program = peer.directory.parent / "new-burstmesh"
    program.write_text(NEW_INSTALLATION)
    program.chmod(0o755)
    run_cli("upgrade", peer.directory, "--step", step, "--program", program)


def wait_for_version(peers, version):
    def get_running_version(peer):
        members = status.members if (status := peer.get_status()) else []
        return next((member.version for member in members if member.name == peer.name), None)

    wait_until(lambda: all(get_running_version(peer) == version for peer in peers))


def test_peer_that_missed_the_step_and_the_approvals_upgrades(tmp_path):
    first, second, late = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    for peer in peers:
        approve_upgrade(peer, 2)
    with run_peers([first, second], until_step=3):
        wait_for_version([first, second], "99.0")
        for peer in (first, second):
            fields = {"old_version": "99.0", "new_version": "100.0", "program": "absent"}
            upgrades.approve_upgrade(peer.directory, UpgradeApproval(step=900, **fields))
        wait_until(lambda: "2 of 3" in run_cli("amend", first.directory, "--pending").stdout)
        with run_peers([late], until_step=3):
            wait_for_version([late], "99.0")


def test_stored_approvals_of_unreachable_labs_start_no_upgrade(tmp_path):
    first, second, _ = create_mesh(tmp_path, [0, 0, 0]).peers
    approve_upgrade(first, 1)
    approval = read_upgrade_approval_file(first.directory)
    node = Mock(membership=Mock(members=[load_own_member(p.directory) for p in (first, second)]))
    node.catch_up.known_step, node.ledger.is_current, node.neighbors.reachable = 1, False, {}
    node.upgrade_readiness = {}
    approval_ids = map(get_approver_id, node.membership.members)
    node.ledger.approvals = ApprovalSet(upgrades=dict.fromkeys(approval_ids, approval))
    arguments = first.directory, node, Mock(applied_digests=()), Mock()
    assert not asyncio.run(upgrade.apply_due_upgrade(*arguments))
    node.ledger.is_current = True
    assert asyncio.run(upgrade.apply_due_upgrade(*arguments)) == approval.program


def test_restored_peer_follows_its_withdrawal_across_protocols(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    for peer in peers:
        approve_upgrade(peer, 1)
    with run_peers(peers, until_step=2):
        wait_for_version(peers, "99.0")
    copy_directory(first.directory, tmp_path / "backup")
    for peer in peers:
        run_cli("upgrade", peer.directory, "--withdraw")
    with run_peers(peers, until_step=3):
        wait_for_version(peers, get_version())
    copy_directory(tmp_path / "backup", first.directory)
    with run_peers([first, second], until_step=4):
        wait_for_version(peers, get_version())
    assert "going back to version" in first.read_output()


def test_first_command_starts_the_last_applied_program(tmp_path, monkeypatch):
    def approve(old, new, is_applied):
        fields = {"old_version": old, "new_version": new, "program": new, "is_applied": is_applied}
        upgrades.approve_upgrade(tmp_path, UpgradeApproval(step=1, **fields))

    def find_program(version):
        monkeypatch.setattr(upgrade, "get_version", lambda: version)
        return upgrade.find_applied_upgrade(tmp_path)

    monkeypatch.setattr(upgrade, "get_program_version", lambda program: program)
    approve("a", "b", True)
    approve("b", "c", False)
    assert list(map(find_program, "ab")) == ["b", None]
    upgrades.withdraw_upgrade(tmp_path, "b")
    assert list(map(find_program, "ab")) == ["b", None]
    approve("b", "c", True)
    assert list(map(find_program, "abc")) == ["c", "c", None]
    approve("c", "a", True)
    assert list(map(find_program, "abc")) == [None, "a", "a"]
    upgrades.withdraw_upgrade(tmp_path, "b")
    assert list(map(find_program, "abc")) == ["b", None, None]
    upgrades.withdraw_upgrade(tmp_path, "a")
    assert list(map(find_program, "abc")) == [None, None, None]


def test_tally_counts_labs_that_run_another_build(tmp_path):
    first, second = create_mesh(tmp_path, [0, 0]).peers
    approve_upgrade(first, 5)
    approval = replace(read_upgrade_approval_file(first.directory), old_version="0.2.0+other")
    member = load_own_member(second.directory)
    save_ledger(first.directory, ApprovalSet.from_member(member, approval))
    assert "approved by 2 of 2" in run_cli("amend", first.directory, "--pending").stdout
