"""The key of a withdrawn or replaced token stays out, and a late withdrawal says so."""

import pytest

from burstmesh.config.members import format_members, load_members
from burstmesh.directory.members import read_membership
from burstmesh.errors import InputError
from burstmesh.mesh.decisions.commands import Invitation
from burstmesh.peer.joining import founding
from tests.support.decisions import (
    list_pending_changes,
    load_member_approval,
    wait_for_logs,
)
from tests.support.deployment import read_output, reserve_address
from tests.support.guests import call_command, copy_directory, create_guest, redeem_token
from tests.support.meshes import wait_until
from tests.support.running_peers import kill_peer, wait_for_progress


@pytest.fixture
def inviter(deployment):
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    return deployment.directory / "a"


@pytest.fixture
def peers(deployment):
    """No lab has workers, so no change of members commits."""
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "abc"))
    peers = [deployment.start_peer(name, worker_count=0) for name in "abc"]
    wait_for_logs(*(peer.directory for peer in peers))
    return peers


@pytest.fixture
def member(peers):
    return peers[0].directory


def wait_for_mesh(member):
    wait_for_logs(*map(member.with_name, "abc"))


def add_guest(directory, name):
    token, guest = call_command("invite", directory, name), create_guest(name)
    redeem_token(directory, token, guest)
    return token, guest


def test_late_withdrawal_is_refused_and_leaves_the_founder_its_token(inviter):
    token, guest = add_guest(inviter, "b")
    founding._save_founders(inviter)
    with pytest.raises(InputError, match=r"too late.*members remove"):
        call_command("invite", inviter, "b", "--withdraw")
    assert redeem_token(inviter, token, guest, needs_run=False).founders_text


def test_withdrawal_names_a_member_whose_use_of_the_token_a_backup_lacks(inviter):
    token = call_command("invite", inviter, "b")
    unused = (inviter / "requests.json").read_bytes()
    redeem_token(inviter, token, create_guest("b"))
    founding._save_founders(inviter)
    (inviter / "requests.json").write_bytes(unused)
    with pytest.raises(InputError, match="too late"):
        call_command("invite", inviter, "b", "--withdraw")


@pytest.mark.parametrize("options", [[], ["--withdraw"]])
def test_withdrawal_is_too_late_for_a_member_that_the_log_lacks(member, options):
    members = (*load_members(member / "members.toml"), add_guest(member, "d")[1])
    (member / "members.toml").write_text(format_members(members, 1000))
    with pytest.raises(InputError, match="member"):
        call_command("invite", member, "d", *options)


@pytest.mark.parametrize("options", [[], ["--withdraw"]])
def test_withdrawal_ends_an_approval_with_another_address(member, options):
    add_guest(member, "d")
    call_command("members", "add", member, "d", "--address", reserve_address())
    call_command("invite", member, "d", *options)
    assert load_member_approval(member) is None


def test_withdrawal_keeps_the_approval_of_another_change(member):
    call_command("members", "remove", member, "c")
    approval = load_member_approval(member)
    add_guest(member, "d")
    call_command("invite", member, "d", "--withdraw")
    assert load_member_approval(member) == approval


def test_members_add_takes_no_key_of_a_replaced_token_from_another_lab(member):
    add_guest(member, "d")
    wait_for_mesh(member)
    call_command("members", "add", member.with_name("b"), "d")
    wait_for_mesh(member)
    call_command("invite", member, "d")
    with pytest.raises(InputError, match="no key has used"):
        call_command("members", "add", member, "d")
    assert load_member_approval(member) is None


def test_members_add_refuses_to_choose_between_two_keys(member):
    add_guest(member, "d")
    add_guest(member.with_name("b"), "d")
    wait_for_mesh(member)
    with pytest.raises(InputError, match="another key"):
        call_command("members", "add", member, "d")


def test_committed_key_cannot_be_withdrawn_and_is_not_approved_after_its_removal(
    deployment, tmp_path
):
    def approve_change(peer, action):
        wait_until(lambda: f"{action} d" in call_command("amend", peer.directory, "--pending"))
        call_command("members", action, peer.directory, "d")

    def wait_for_members(count):
        wait_until(lambda: all(len(read_membership(p.directory)[1]) == count for p in (a, b, c)))

    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "abc"))
    token = call_command("invite", member := deployment.directory / "a", "d")
    backup = copy_directory(member, tmp_path / "backup")
    a, b, c = (deployment.start_peer(name, worker_count=int(name == "b")) for name in "abc")
    wait_for_progress(a, b, c)
    redeem_token(member, token, create_guest("d"))
    approve_change(b, "add")
    wait_for_members(4)
    with pytest.raises(InputError, match="too late"):
        call_command("invite", member, "d", "--withdraw")

    kill_peer(a)
    copy_directory(backup, member)
    a.start()
    wait_for_members(4)
    with pytest.raises(InputError, match="too late"):
        call_command("invite", member, "d", "--withdraw")

    for peer in (a, b, c):
        call_command("members", "remove", peer.directory, "d")
    wait_for_members(3)
    guest = add_guest(b.directory, "d")[1]
    approve_change(a, "add")
    assert guest in load_member_approval(member).members


@pytest.mark.parametrize("options", [[], ["--withdraw"]])
def test_restored_inviter_ends_the_approval_that_only_the_log_has(peers, member, tmp_path, options):
    token = call_command("invite", member, "d")
    backup = copy_directory(member, tmp_path / "backup")
    redeem_token(member, token, guest := create_guest("d"))
    wait_for_mesh(member)
    kill_peer(peers[0])
    copy_directory(backup, member)
    call_command("invite", member, "d", *options)
    assert guest in list_pending_changes(peers[1].directory)[0][0].members
    peers[0].start()
    wait_for_mesh(member)
    assert not list_pending_changes(peers[1].directory)
    with pytest.raises(InputError, match="not the current one"):
        redeem_token(member, token, guest)


def test_founder_repeats_its_join_after_its_token_has_expired(inviter, monkeypatch):
    token, guest = add_guest(inviter, "b")
    founding._save_founders(inviter)
    monkeypatch.setattr(Invitation, "is_expired", True)
    offer = redeem_token(inviter, token, guest)
    assert offer.founders_text and offer.run


def test_members_add_approves_no_key_of_a_restored_invitation(peers, member, tmp_path):
    add_guest(member, "d")
    wait_for_mesh(member)
    kill_peer(peers[0])
    backup = copy_directory(member, tmp_path / "backup")
    call_command("invite", member, "d", "--withdraw")
    peers[0].start()
    wait_for_mesh(member)
    kill_peer(peers[0])
    call_command("members", "add", copy_directory(backup, member), "d")
    peers[0].start()
    wait_for_mesh(member)
    assert not list_pending_changes(peers[1].directory)
    wait_until(lambda: "token has been withdrawn or replaced" in read_output(peers[0]))


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a founding has no log")
@pytest.mark.parametrize("options", [[], ["--withdraw"]])
def test_restore_makes_no_dropped_key_a_founder(inviter, tmp_path, options):
    dropped = add_guest(inviter, "b")[1]
    backup = copy_directory(inviter, tmp_path / "backup")
    call_command("invite", inviter, "b", *options)
    founding._save_founders(copy_directory(backup, inviter))
    assert dropped not in read_membership(inviter)[1]
