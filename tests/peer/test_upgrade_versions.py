"""What a peer concludes from the versions that it and its members run."""

import asyncio
import subprocess
from unittest.mock import Mock

import pytest

from burstmesh.config.approvals import ApprovalSet, UpgradeApproval, get_approver_id
from burstmesh.directory import upgrades
from burstmesh.directory.approval_files import (
    load_all_approvals,
    load_own_member,
    read_upgrade_approval_file,
    save_approval,
    save_ledger,
)
from burstmesh.peer import upgrade
from burstmesh.version import get_version
from tests.peer import test_upgrades
from tests.peer.test_agreement import NEW_INSTALLATION
from tests.peer.test_approvals import create_mesh
from tests.peer.test_next_upgrade import approve_upgrade
from tests.peer.test_restored_upgrade_files import create_decision, list_versions
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import CLI_COMMAND, run_cli


def test_late_approver_follows_an_upgrade_that_keeps_the_protocol(tmp_path):
    first, second, late = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    for peer in peers:
        test_upgrades.approve_upgrade(peer, 2)
    program = first.directory.parent / "new-burstmesh"
    program.write_text(NEW_INSTALLATION.replace("+= 1", "+= 0"))
    with run_peers([first, second], until_step=3):
        test_upgrades.wait_for_version([first, second], "99.0")
        for peer in (first, second):
            fields = {"old_version": "99.0", "new_version": "100.0", "program": "absent"}
            upgrades.approve_upgrade(peer.directory, UpgradeApproval(step=900, **fields))
        for peer in (first, second):
            wait_until(lambda p=peer: "2 of 3" in run_cli("amend", p.directory, "--pending").stdout)
        with run_peers([late], until_step=3):
            test_upgrades.wait_for_version([late], "99.0")
    assert "refused" not in late.read_output()


@pytest.mark.parametrize(
    ("latest", "version", "expected_version"),
    [
        (create_decision("a", "c", is_applied=True), "c", None),
        (create_decision("a", "c", is_applied=True), "b", "c"),
        (create_decision("a", "b", is_applied=True, is_withdrawn=True), "c", None),
        (create_decision("a", "b", is_applied=True, is_withdrawn=True), "b", "a"),
    ],
)
def test_restored_peer_exits_only_from_a_withdrawn_version(
    tmp_path, monkeypatch, latest, version, expected_version
):
    directory = create_mesh(tmp_path, [0, 0]).peers[0].directory
    member = load_own_member(directory)
    approve_upgrade(directory, "a", "b", True)
    save_ledger(directory, ApprovalSet.from_member(member, latest))
    monkeypatch.setattr(upgrade, "get_version", lambda: version)
    if expected_version:
        with pytest.raises(upgrade.WithdrawnUpgradeError, match=f"version {expected_version}$"):
            upgrade._follow_latest_decision(directory, latest)
    else:
        upgrade._follow_latest_decision(directory, latest)
    assert list_versions(directory) == []
    assert load_all_approvals(directory).upgrades[get_approver_id(member)] == latest
    assert not upgrades.reconcile_restored_files(directory, latest)


@pytest.mark.parametrize("has_gone_back", [False, True])
def test_member_that_has_withdrawn_does_not_count_before_its_restart(tmp_path, has_gone_back):
    own, other = (load_own_member(p.directory) for p in create_mesh(tmp_path, [0, 0]).peers)
    approval = create_decision("a", "b")
    decision = create_decision("a", "b", is_applied=True, is_withdrawn=True)
    node = Mock(membership=Mock(members=[own, other]))
    node.neighbors.reachable = {other.name: Mock(version="b")}
    node.ledger.approvals = ApprovalSet.from_member(own, approval).merge(
        ApprovalSet.from_member(other, decision if has_gone_back else None)
    )
    notes = upgrade.UpgradeNotes(node, "run", "a", [])
    node.upgrade_readiness = {}
    assert upgrade.is_upgrade_approved(approval, node, notes) != has_gone_back


def create_approving_node(peers):
    """Return the node of the first of `peers`, which have all approved one due upgrade."""
    test_upgrades.approve_upgrade(peers[0], 1)
    members = [load_own_member(peer.directory) for peer in peers]
    node = Mock(membership=Mock(members=members))
    node.settings.name, node.catch_up.known_step = peers[0].name, 1
    node.neighbors.reachable, node.upgrade_readiness = {}, {}
    approval = read_upgrade_approval_file(peers[0].directory)
    node.ledger.approvals = ApprovalSet(
        upgrades=dict.fromkeys(map(get_approver_id, members), approval)
    )
    return node


@pytest.mark.parametrize("version", [get_version(), "99.0", "patched"])
def test_approval_of_a_peer_that_runs_another_build_does_not_count(tmp_path, version):
    first, second = peers = create_mesh(tmp_path, [0, 0]).peers
    node, warn_once = create_approving_node(peers), Mock()
    node.neighbors.reachable = {second.name: Mock(version=version)}
    notes = upgrade.UpgradeNotes(node, "run", get_version(), [])
    program = asyncio.run(upgrade.apply_due_upgrade(first.directory, node, notes, warn_once))
    assert (program is None) == warn_once.called == (version == "patched")
    assert program or f"by {second.name} do not count" in str(warn_once.call_args)


def test_withdrawal_during_the_peers_write_is_not_overwritten(tmp_path, monkeypatch):
    def withdraw_and_save(directory, approval):
        arguments = [*CLI_COMMAND, "upgrade", directory, "--withdraw"]
        commands.append(subprocess.Popen(arguments, stdout=subprocess.PIPE, text=True))
        with pytest.raises(subprocess.TimeoutExpired):  # It waits for this write.
            commands[0].wait(3)
        save_approval(directory, approval)

    (peer,) = peers = create_mesh(tmp_path, [0]).peers
    node, commands = create_approving_node(peers), []
    notes = upgrade.UpgradeNotes(node, "run", get_version(), [])
    monkeypatch.setattr(upgrade, "save_approval", withdraw_and_save)
    assert asyncio.run(upgrade.apply_due_upgrade(peer.directory, node, notes, Mock()))
    assert "already upgraded" in commands[0].communicate()[0]
    assert upgrade.find_applied_upgrade(peer.directory) is None
