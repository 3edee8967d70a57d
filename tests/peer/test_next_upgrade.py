"""Commit ce3ffbc finds the upgraded program only through upgrade-approval.toml."""

import pytest
from msgspec.structs import replace

from burstmesh.config.approvals import UpgradeApproval
from burstmesh.config.toml import format_toml, load_toml
from burstmesh.directory import upgrades
from burstmesh.directory.approval_files import read_upgrade_approval_file, save_approval


def approve_upgrade(directory, old, new, is_applied):
    approval = UpgradeApproval(step=1, old_version=old, new_version=new, program=new)
    upgrades.approve_upgrade(directory, approval)
    assert read_upgrade_approval_file(directory).new_version == new
    if is_applied:
        save_approval(directory, replace(approval, is_applied=True))


def find_program_of_first_version(directory):
    approval = load_toml(directory / "upgrade-approval.toml", UpgradeApproval)
    return approval.program if approval.is_applied and approval.is_outstanding("a") else None


@pytest.mark.parametrize("is_applied", [False, True])
def test_later_decisions_leave_the_first_upgrade_in_its_file(tmp_path, is_applied):
    approve_upgrade(tmp_path, "a", "b", True)
    approve_upgrade(tmp_path, "b", "c", is_applied)
    assert find_program_of_first_version(tmp_path) == "b"
    assert upgrades.withdraw_upgrade(tmp_path, "b").new_version == "c"
    assert find_program_of_first_version(tmp_path) == "b"
    assert read_upgrade_approval_file(tmp_path).is_withdrawn
    approve_upgrade(tmp_path, "b", "d", is_applied)
    upgrades.withdraw_upgrade(tmp_path, "a")
    assert find_program_of_first_version(tmp_path) is None
    assert upgrades.list_applied_upgrades(tmp_path) == []


def test_upgrade_back_to_the_first_version_makes_no_loop(tmp_path):
    approve_upgrade(tmp_path, "a", "b", True)
    approve_upgrade(tmp_path, "b", "a", True)
    assert find_program_of_first_version(tmp_path) is None


def test_withdrawal_by_the_first_version_supersedes_later_upgrades(tmp_path):
    approve_upgrade(tmp_path, "a", "b", True)
    first = read_upgrade_approval_file(tmp_path)
    approve_upgrade(tmp_path, "b", "c", True)
    sequence = read_upgrade_approval_file(tmp_path).sequence + 1
    withdrawal = replace(first, is_withdrawn=True, sequence=sequence)
    (tmp_path / "upgrade-approval.toml").write_text(format_toml(withdrawal))
    assert read_upgrade_approval_file(tmp_path) == withdrawal
    assert upgrades.list_applied_upgrades(tmp_path) == []
