"""The key of a withdrawn or replaced token stays out, and a late withdrawal says so."""

import pytest

from burstmesh.config.members import load_members
from burstmesh.directory.approval_files import (
    add_stored_approvals,
    load_all_approvals,
    load_member_approval,
)
from burstmesh.directory.invitations import accepts_founders, load_invitations
from burstmesh.directory.members import read_membership
from burstmesh.errors import InputError
from burstmesh.peer import token_markers
from burstmesh.peer.joining import founding
from burstmesh.peer.joining.admission import describe_founding
from tests.support.deployment import reserve_address
from tests.support.guests import call_command, copy_directory, create_guest, redeem_token
from tests.support.meshes import wait_until
from tests.support.running_peers import kill_peer, wait_for_progress, wait_for_status


@pytest.fixture
def inviter(deployment):
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    return deployment.directory / "a"


@pytest.fixture
def member(deployment):
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "abc"))
    return deployment.directory / "a"


def add_guest(directory, name):
    token, guest = call_command("invite", directory, name), create_guest(name)
    redeem_token(directory, token, guest)
    return token, guest


@pytest.mark.parametrize("options", [[], ["--withdraw"]])
def test_restore_makes_no_dropped_key_a_founder(inviter, tmp_path, options):
    token, dropped = add_guest(inviter, "b")
    backup = copy_directory(inviter, tmp_path / "backup")
    call_command("invite", inviter, "b", *options)
    copy_directory(backup, inviter)
    founding._save_founders(inviter)
    assert accepts_founders(inviter)
    assert "tokens of b (used by certificate" in describe_founding(inviter)
    with pytest.raises(InputError, match="suspended"):
        redeem_token(inviter, token, dropped)
    guest = add_guest(inviter, "b")[1]
    founding._save_founders(inviter)
    assert load_members(inviter / "members.toml")[1:] == (guest,)


def test_invite_replaces_a_token_that_the_restored_directory_lacks(inviter, tmp_path):
    earlier = copy_directory(inviter, tmp_path / "earlier")
    token = call_command("invite", inviter, "b")
    later = copy_directory(inviter, tmp_path / "later")
    call_command("invite", copy_directory(earlier, inviter), "b")
    with pytest.raises(InputError, match="suspended"):
        redeem_token(copy_directory(later, inviter), token, create_guest("b"))


def test_reboot_suspends_a_used_token_only_until_its_key_is_a_founder(
    inviter, tmp_path, monkeypatch
):
    def reboot(name):
        monkeypatch.setattr(
            "burstmesh.peer.token_markers.get_user_directory", lambda: tmp_path / name
        )

    token, guest = add_guest(inviter, "b")
    reboot("first")
    founding._save_founders(inviter)
    assert not redeem_token(inviter, token, guest, needs_run=False).founders_text
    call_command("invite", inviter, "--resume")
    founding._save_founders(inviter)
    reboot("second")
    monkeypatch.setattr("burstmesh.directory.invitations.Invitation.is_expired", True)
    offer = redeem_token(inviter, token, guest)
    assert offer.founders_text and offer.run


def test_late_withdrawal_is_refused_and_leaves_the_founder_its_token(inviter):
    token, guest = add_guest(inviter, "b")
    founding._save_founders(inviter)
    with pytest.raises(InputError, match=r"too late.*members remove"):
        call_command("invite", inviter, "b", "--withdraw")
    assert redeem_token(inviter, token, guest, needs_run=False).founders_text


def test_withdrawal_names_a_member_whose_use_of_the_token_a_backup_lacks(inviter):
    token = call_command("invite", inviter, "b")
    unused = (inviter / "invitations.toml").read_bytes()
    redeem_token(inviter, token, create_guest("b"))
    founding._save_founders(inviter)
    (inviter / "invitations.toml").write_bytes(unused)
    with pytest.raises(InputError, match="too late"):
        call_command("invite", inviter, "b", "--withdraw")


@pytest.mark.parametrize("options", [[], ["--withdraw"]])
def test_withdrawal_ends_an_approval_with_another_address(member, options):
    add_guest(member, "d")
    call_command("members", "add", member, "d", "--address", reserve_address())
    call_command("invite", member, "d", *options)
    assert load_member_approval(member).is_withdrawn


def test_withdrawal_keeps_the_approval_of_another_change(member):
    call_command("members", "remove", member, "c")
    approval = load_member_approval(member)
    add_guest(member, "d")
    call_command("invite", member, "d", "--withdraw")
    assert load_member_approval(member) == approval


@pytest.mark.parametrize("is_ledger_current", [False, True])
def test_restored_inviter_withdraws_the_approval_that_the_members_hold(
    member, tmp_path, is_ledger_current
):
    token = call_command("invite", member, "d")
    backup = copy_directory(member, tmp_path / "backup")
    redeem_token(member, token, create_guest("d"))
    replicated = load_all_approvals(member)
    copy_directory(backup, member)
    if is_ledger_current:
        add_stored_approvals(member, replicated)
    assert "cannot tell" in call_command("invite", member, "d", "--withdraw")
    add_stored_approvals(member, replicated)
    assert load_member_approval(member).is_withdrawn


def test_restored_inviter_withdraws_the_approval_that_an_unreachable_member_holds(
    deployment, member, tmp_path
):
    token = call_command("invite", member, "d")
    backup = copy_directory(member, tmp_path / "backup")
    redeem_token(member, token, create_guest("d"))
    replicated = load_all_approvals(member)
    copy_directory(backup, member)
    a, _ = (deployment.start_peer(name, worker_count=0) for name in "ac")
    wait_for_status(a, lambda status: status.reaches_majority)
    assert "cannot tell" in call_command("invite", member, "d", "--withdraw")
    kill_peer(a)
    add_stored_approvals(member, replicated)
    assert load_member_approval(member).is_withdrawn


@pytest.mark.parametrize("is_rebooted", [False, True])
def test_invite_ends_an_approval_of_another_change_in_a_backup(
    member, tmp_path, capsys, monkeypatch, is_rebooted
):
    call_command("members", "remove", member, "c")
    backup = copy_directory(member, tmp_path / "backup")
    call_command("members", "withdraw", member)
    guest = add_guest(member, "d")[1]
    assert guest in load_member_approval(member).members
    replicated = load_all_approvals(member)
    copy_directory(backup, member)
    if is_rebooted:
        monkeypatch.setattr(token_markers, "get_user_directory", lambda: tmp_path / "shm")
    call_command("invite", member, "d")
    assert "Also withdrew" in capsys.readouterr().err
    add_stored_approvals(member, replicated)
    assert load_member_approval(member).is_withdrawn


def test_members_add_takes_no_key_of_a_replaced_token_from_another_lab(member):
    add_guest(member, "d")
    add_stored_approvals(other := member.with_name("b"), load_all_approvals(member))
    call_command("members", "add", other, "d")
    add_stored_approvals(member, load_all_approvals(other))
    call_command("invite", member, "d")
    with pytest.raises(InputError, match="no key has used"):
        call_command("members", "add", member, "d")
    token_markers.remove_marker(load_invitations(member)["d"])
    with pytest.raises(InputError, match="suspended"):
        call_command("members", "add", member, "d")
    assert load_member_approval(member).is_withdrawn


def test_members_add_approves_no_key_of_a_restored_invitation(member, tmp_path):
    call_command("members", "remove", member, "c")
    add_guest(member, "d")
    backup = copy_directory(member, tmp_path / "backup")
    call_command("invite", member, "d", "--withdraw")
    copy_directory(backup, member)
    with pytest.raises(InputError, match="suspended"):
        call_command("members", "add", member, "d")


def test_members_add_refuses_to_choose_between_two_keys(member):
    add_guest(member, "d")
    add_guest(other := member.with_name("b"), "d")
    add_stored_approvals(member, load_all_approvals(other))
    with pytest.raises(InputError, match="another key"):
        call_command("members", "add", member, "d")


def test_committed_key_cannot_be_withdrawn_and_is_not_approved_after_its_removal(
    deployment, member, tmp_path
):
    def approve_change(peer, action):
        wait_until(lambda: f"{action} d" in call_command("amend", peer.directory, "--pending"))
        call_command("members", action, peer.directory, "d")

    def wait_for_members(count):
        wait_until(lambda: all(len(read_membership(p.directory)[1]) == count for p in (a, b, c)))

    token = call_command("invite", member, "d")
    backup = copy_directory(member, tmp_path / "backup")
    a, b, c = (deployment.start_peer(name, worker_count=int(name == "b")) for name in "abc")
    wait_for_progress(a, b, c)
    redeem_token(member, token, create_guest("d"))
    approve_change(b, "add")
    wait_for_members(4)
    with pytest.raises(InputError, match="too late"):
        call_command("invite", member, "d", "--withdraw")

    kill_peer(a)
    latest = copy_directory(member, tmp_path / "latest")
    copy_directory(backup, member)
    a.start()
    wait_for_members(4)
    with pytest.raises(InputError, match="too late"):
        call_command("invite", member, "d", "--withdraw")
    (member / "invitations.toml").write_bytes((latest / "invitations.toml").read_bytes())
    call_command("invite", member, "--resume")

    for peer in (a, b, c):
        call_command("members", "remove", peer.directory, "d")
    wait_for_members(3)
    guest = add_guest(b.directory, "d")[1]
    approve_change(a, "add")
    assert guest in load_member_approval(member).members
