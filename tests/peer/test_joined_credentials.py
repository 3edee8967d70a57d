"""A directory that `join` writes admits its lab's credentials for that mesh, and no others."""

import shutil

import pytest

from burstmesh.config.members import load_members
from burstmesh.directory.invitations import accepts_founders
from tests.peer.test_joining import invite_lab, join_lab
from tests.support.credentials import dial_pool, issue_credential, remove_boot_files
from tests.support.decisions import wait_for_logs
from tests.support.deployment import reserve_address
from tests.support.guests import call_command
from tests.support.meshes import wait_until
from tests.support.running_peers import kill_peer, wait_for_status
from tests.support.runs import run_cli


def copy_key(source, target):
    target.mkdir(parents=True)
    for name in ("key.pem", "certificate.pem"):
        shutil.copy(source / name, target)


def wipe_directory(directory, tmp_path):
    """Keep only the key."""
    remove_boot_files(directory)
    copy_key(directory.rename(tmp_path / "wiped"), directory)


def revoke_in_other_mesh(deployment, tmp_path):
    """Return a credential that another mesh with the key of lab c has issued and revoked."""
    copy_key(deployment.directory / "c", directory := tmp_path / "other/c")
    run_cli("init", deployment.run_path, "--dir", directory.parent, "--peer", "c")
    revoked = issue_credential(directory, tmp_path / "revoked")
    call_command("credential", directory, "--revoke", revoked)
    return revoked


def join_as_founder(deployment):
    """Return the inviter, and the arguments of `join_lab` for lab c."""
    deployment.run_init(f"--peer=a={reserve_address()}", "--invite")
    arguments = invite_lab(deployment, "a", "c"), "c", "--address", reserve_address()
    inviter = deployment.start_peer("a", worker_count=0)
    join_lab(deployment, *arguments)
    wait_until(lambda: not accepts_founders(inviter.directory))
    return inviter, arguments


def start_recovered_peer(deployment):
    peer = deployment.start_peer("c", worker_count=0)
    wait_for_status(peer, lambda status: status.is_current)
    return peer


def test_founder_with_a_new_key_refuses_the_credential_of_a_later_mesh(deployment, tmp_path):
    join_as_founder(deployment)
    revoked = revoke_in_other_mesh(deployment, tmp_path)
    peer = start_recovered_peer(deployment)
    valid = issue_credential(peer.directory, tmp_path / "valid")
    assert [dial_pool(peer, path) for path in (revoked, valid)] == ["revoked", "admitted"]


def test_new_member_with_an_earlier_key_refuses_its_revoked_credential(deployment, tmp_path):
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "ab"))
    run_cli("keygen", "c", "--dir", deployment.directory)
    revoked = revoke_in_other_mesh(deployment, tmp_path)
    a, b = map(deployment.start_peer, "ab")
    token = invite_lab(deployment, "a", "c")
    output = join_lab(deployment, token, "c", "--address", reserve_address()).stdout
    valid = issue_credential(deployment.directory / "c", tmp_path / "valid")
    run_cli("amend", b.directory, "--approve", output.split("--approve ")[1][:8])
    peer = start_recovered_peer(deployment)
    assert len(load_members(a.directory / "members.toml")) == 3
    assert [dial_pool(peer, path) for path in (revoked, valid)] == ["revoked", "admitted"]


@pytest.mark.parametrize("has_revocation", [True, False], ids=["revocation", "no_revocation"])
def test_wiped_member_that_joins_again_keeps_its_credentials(deployment, tmp_path, has_revocation):
    inviter, arguments = join_as_founder(deployment)
    directory = deployment.directory / "c"
    peer = start_recovered_peer(deployment)
    valid, leaked = (issue_credential(directory, tmp_path / name) for name in ("valid", "leaked"))
    if has_revocation:
        call_command("credential", directory, "--revoke", leaked)
    wait_for_logs(directory, inviter.directory)
    kill_peer(peer)
    wipe_directory(directory, tmp_path)
    join_lab(deployment, *arguments)
    later = issue_credential(directory, tmp_path / "later")
    peer = start_recovered_peer(deployment)
    assert [dial_pool(peer, path) for path in (valid, later)] == 2 * ["admitted"]
    assert dial_pool(peer, leaked) == ("revoked" if has_revocation else "admitted")


def test_member_that_is_wiped_before_its_first_start_refuses_other_credentials(
    deployment, tmp_path
):
    arguments = join_as_founder(deployment)[1]
    revoked = revoke_in_other_mesh(deployment, tmp_path)
    wipe_directory(deployment.directory / "c", tmp_path)
    join_lab(deployment, *arguments)
    assert dial_pool(start_recovered_peer(deployment), revoked) == "revoked"
