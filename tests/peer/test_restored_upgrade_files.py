"""A lab's files about upgrades are older than its latest decision, or its command is outdated."""

import shutil
import time

import pytest

from burstmesh.config.approvals import ApprovalSet, UpgradeApproval
from burstmesh.directory import upgrades
from burstmesh.directory.approval_files import (
    LEDGER_FILE_NAME,
    load_all_approvals,
    load_ledger,
    load_own_member,
    read_upgrade_approval_file,
    save_ledger,
)
from burstmesh.errors import InputError
from burstmesh.peer.process import POLL_INTERVAL_S
from burstmesh.peer.vote_digest import MemberDigests, get_vote_digest_path
from burstmesh.version import get_version
from tests.peer import test_upgrades
from tests.peer.test_agreement import NEW_INSTALLATION
from tests.peer.test_approvals import copy_directory, create_mesh
from tests.peer.test_next_upgrade import approve_upgrade
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli


def create_decision(old, new, **fields):
    fields |= {"old_version": old, "new_version": new, "sequence": 2**62}
    return UpgradeApproval(step=1, program="", **fields)


def has_saved_withdrawal(directory):
    copy = load_ledger(get_vote_digest_path(directory))
    return any(decision.is_withdrawn for decision in copy.upgrades.values())


def list_versions(directory):
    return [approval.new_version for approval in upgrades.list_applied_upgrades(directory)]


@pytest.mark.parametrize("new", ["b", "c"])
def test_replaced_version_cannot_approve_but_can_withdraw(tmp_path, new):
    approve_upgrade(tmp_path, "a", "b", True)
    with pytest.raises(InputError, match="already upgraded from version a to b"):
        approve_upgrade(tmp_path, "a", new, False)
    assert upgrades.withdraw_upgrade(tmp_path, "a").is_applied
    assert list_versions(tmp_path) == []
    approve_upgrade(tmp_path, "a", new, False)


@pytest.mark.parametrize(
    ("latest", "expected_versions", "is_withdrawn"),
    [
        (create_decision("a", "b", is_applied=True, is_withdrawn=True), [], True),
        (create_decision("a", "b"), [], True),
        (create_decision("a", "c"), [], True),
        (create_decision("a", "c", is_withdrawn=True), [], True),
        (create_decision("a", "c", is_applied=True), [], True),
        (create_decision("a", "b", is_applied=True), ["b"], False),
        (create_decision("b", "c"), ["b"], True),
        (create_decision("b", "c", is_applied=True), ["b"], False),
        (create_decision("b", "c", is_applied=True, is_withdrawn=True), ["b"], False),
    ],
)
def test_restored_upgrade_follows_the_latest_decision(
    tmp_path, latest, expected_versions, is_withdrawn
):
    approve_upgrade(tmp_path, "a", "b", True)
    assert bool(upgrades.reconcile_restored_files(tmp_path, latest)) == is_withdrawn
    assert list_versions(tmp_path) == expected_versions
    assert read_upgrade_approval_file(tmp_path).is_withdrawn == is_withdrawn


def test_command_withdraws_an_approval_that_only_the_ledger_has(tmp_path):
    directory = create_mesh(tmp_path, [0, 0]).peers[0].directory
    approval = create_decision(get_version(), "99.0")
    save_ledger(directory, ApprovalSet.from_member(load_own_member(directory), approval))
    run_cli("upgrade", directory, "--withdraw")
    assert [a.is_withdrawn for a in load_all_approvals(directory).upgrades.values()] == [True]


def test_restored_peer_withdraws_an_approval_that_it_cannot_execute(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers

    def is_counted():
        return "99.0" in run_cli("amend", second.directory, "--pending").stdout

    copy_directory(first.directory, tmp_path / "backup")
    test_upgrades.approve_upgrade(first, 1)
    with run_peers(peers, until_step=1):
        wait_until(is_counted)
    copy_directory(tmp_path / "backup", first.directory)
    with run_peers(peers, until_step=1):
        wait_until(lambda: not is_counted())
    assert "run `burstmesh upgrade` again" in first.read_output()


def test_restored_peer_goes_back_without_a_note_from_any_member(tmp_path):
    first, _ = peers = create_mesh(tmp_path, [1, 0]).peers
    for peer in peers:
        test_upgrades.approve_upgrade(peer, 1)
    with run_peers(peers, until_step=1):
        test_upgrades.wait_for_version(peers, "99.0")
    copy_directory(first.directory, tmp_path / "backup")
    run_cli("upgrade", first.directory, "--withdraw")
    with run_peers([], until_step=1, other_peers=[first]):
        wait_until(lambda: has_saved_withdrawal(first.directory))
    copy_directory(tmp_path / "backup", first.directory)
    with run_peers([], until_step=1, other_peers=[first]):
        test_upgrades.wait_for_version([first], get_version())
    assert "going back to version" in first.read_output()


@pytest.mark.xfail(
    raises=pytest.fail.Exception,
    strict=True,
    reason="commit ce3ffbc sends no withdrawal to a version that it refuses",
)
def test_rebooted_peer_goes_back_among_members_that_send_no_notes(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    for peer in peers:
        test_upgrades.approve_upgrade(peer, 1)
    with run_peers(peers, until_step=1):
        test_upgrades.wait_for_version(peers, "99.0")
    copy_directory(first.directory, tmp_path / "backup")
    for peer in peers:
        run_cli("upgrade", peer.directory, "--withdraw")
    with run_peers(peers, until_step=2):
        pass
    copy_directory(tmp_path / "backup", first.directory)
    shutil.rmtree(get_vote_digest_path(first.directory))
    discard_notes = "burstmesh.peer.process.UpgradeNotes.handle_note = lambda *_: None\nmain()\n"
    program = first.directory.parent / "new-burstmesh"
    program.write_text(NEW_INSTALLATION.removesuffix("main()\n") + discard_notes)
    offset = len(first.read_output())
    with run_peers([second], until_step=2, other_peers=[first]):
        wait_until(lambda: "refused" in first.read_output()[offset:])
        time.sleep(3 * POLL_INTERVAL_S)
    if "going back to version" not in first.read_output():
        pytest.fail("the restored peer stays on the withdrawn version")


def test_ledger_copy_of_another_run_is_not_merged(tmp_path):
    directory = create_mesh(tmp_path, [0, 0]).peers[0].directory
    approvals = ApprovalSet.from_member(load_own_member(directory), create_decision("a", "b"))
    save_ledger(directory, approvals)
    assert MemberDigests(directory, b"run").open_directory()
    (directory / LEDGER_FILE_NAME).unlink()
    for run_key, expected in ((b"run", approvals), (b"other run", ApprovalSet())):
        digests = MemberDigests(directory, run_key)
        assert digests.open_directory()
        assert digests.load_upgrade_decisions() == expected
