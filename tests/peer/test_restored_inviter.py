"""Used and withdrawn tokens, after restores and reboots of their inviter."""

import shutil
from unittest.mock import Mock

from burstmesh.directory.approval_files import load_member_approval
from burstmesh.directory.invitations import Invitation, load_invitations
from burstmesh.net.identity import create_guest_credential
from burstmesh.peer.control.requests import SaveInvitation
from burstmesh.peer.control.store import DecisionStore
from burstmesh.peer.joining.server import GuestServer
from burstmesh.peer.token_markers import is_suspended, remove_marker
from tests.peer.test_joining import check_refusal, invite_lab, join_lab
from tests.support.deployment import reserve_address
from tests.support.running_peers import kill_peer
from tests.support.runs import run_cli


def test_backup_revives_no_used_or_withdrawn_token(deployment, tmp_path):
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    used, withdrawn, unused = (invite_lab(deployment, "a", name) for name in "bcd")
    backup = shutil.copytree(deployment.directory / "a", tmp_path / "backup")
    inviter = deployment.start_peer("a", worker_count=0)
    join_lab(deployment, used, "b")
    run_cli("invite", inviter.directory, "c", "--withdraw")
    kill_peer(inviter)
    shutil.rmtree(inviter.directory)
    backup.rename(inviter.directory)
    inviter.start()
    for token in (used, withdrawn):
        check_refusal(deployment, token, "suspended")
    assert "tokens of b, c are suspended" in run_cli("doctor", deployment.directory / "b").stdout

    remove_marker(load_invitations(inviter.directory)["d"])  # A reboot removes it.
    check_refusal(deployment, unused, "--resume")
    run_cli("invite", inviter.directory, "d", "--resume")
    join_lab(deployment, unused, "d")
    check_refusal(deployment, used, "suspended")


def test_approval_of_a_guest_ends_with_its_invitation(deployment):
    deployment.run_init(f"--peer=a={reserve_address()}", "--peer=b")
    inviter, _ = (deployment.start_peer(name, worker_count=0) for name in "ab")
    for directory_name in ("first", "second"):
        join_lab(deployment, invite_lab(deployment, "a", "c"), directory_name)
    guest = load_invitations(inviter.directory)["c"].redemption.member
    approval = load_member_approval(inviter.directory)
    assert guest in approval.members and not approval.is_withdrawn
    assert "Withdrew the approval" in run_cli("invite", inviter.directory, "c", "--withdraw").stdout
    assert load_member_approval(inviter.directory).is_withdrawn


def test_running_peer_restores_only_the_markers_that_a_logout_deletes(
    deployment, tmp_path, monkeypatch
):
    monkeypatch.setattr("burstmesh.peer.token_markers.get_user_directory", lambda: tmp_path / "shm")
    deployment.run_init("--peer=a", "--invite")
    store, invitations = DecisionStore(deployment.directory / "a"), []
    for name in "bc":
        certificate = create_guest_credential(32 * name.encode()).certificate
        invitations.append(Invitation(guest_certificate=certificate, expiry_time=1e12))
        SaveInvitation(name, invitations[-1]).apply_to(store)
    remove_marker(invitations[1])
    server = GuestServer(store.directory, Mock())
    server.reload_invitations()
    (tmp_path / "shm").rename(tmp_path / "deleted")
    server.reload_invitations()
    assert list(map(is_suspended, invitations)) == [False, True]
