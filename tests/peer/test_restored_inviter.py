"""Used and withdrawn tokens, after restores and reboots of their inviter."""

import shutil

import pytest

from burstmesh.directory.invitations import load_invitations
from burstmesh.errors import InputError
from tests.peer.test_joining import check_refusal, invite_lab, join_lab
from tests.support.credentials import remove_boot_files
from tests.support.decisions import load_member_approval, wait_for_logs
from tests.support.deployment import reserve_address
from tests.support.guests import copy_directory, create_guest, redeem_token
from tests.support.running_peers import kill_peer, wait_for_status
from tests.support.runs import run_cli


def test_backup_revives_no_used_or_withdrawn_token(deployment, tmp_path):
    deployment.run_init(f"--peer=a={reserve_address()}", "--peer=x")
    used, withdrawn, unused = (invite_lab(deployment, "a", name) for name in "bcd")
    backup = shutil.copytree(deployment.directory / "a", tmp_path / "backup")
    inviter, other = (deployment.start_peer(name, worker_count=0) for name in "ax")
    join_lab(deployment, used, "b")
    run_cli("invite", inviter.directory, "c", "--withdraw")
    wait_for_logs(inviter.directory, other.directory)
    for peer in (inviter, other):
        kill_peer(peer)
    remove_boot_files(copy_directory(backup, inviter.directory))
    inviter.start()
    wait_for_status(inviter, bool)
    with pytest.raises(InputError, match="reaches 1 of 2 members"):
        redeem_token(inviter.directory, withdrawn, create_guest("c"))
    other.start()
    wait_for_logs(inviter.directory, other.directory)
    check_refusal(deployment, used, "used with another key")
    check_refusal(deployment, withdrawn, "withdrawn or replaced")
    assert "nothing to resume" in run_cli("invite", inviter.directory, "--resume").stdout
    join_lab(deployment, unused, "d")


def test_approval_of_a_guest_ends_with_its_invitation(deployment):
    deployment.run_init(f"--peer=a={reserve_address()}", "--peer=b")
    inviter, _ = (deployment.start_peer(name, worker_count=0) for name in "ab")
    for directory_name in ("first", "second"):
        join_lab(deployment, invite_lab(deployment, "a", "c"), directory_name)
    guest = load_invitations(inviter.directory)["c"].redemption.member
    approval = load_member_approval(inviter.directory)
    assert guest in approval.members
    assert "Withdrew the approval" in run_cli("invite", inviter.directory, "c", "--withdraw").stderr
    assert load_member_approval(inviter.directory) is None
