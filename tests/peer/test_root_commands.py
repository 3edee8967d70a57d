"""Root's commands on another user's stopped peer use that user's files in /dev/shm."""

import contextlib
import os
import shutil
import tempfile
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from burstmesh.cli.commands.members import _find_joined_lab
from burstmesh.config.members import load_members
from burstmesh.directory.approval_files import load_member_approval
from burstmesh.directory.fault_record_file import FAULT_RECORDS_FILE_NAME, open_fault_records
from burstmesh.directory.invitations import (
    INVITATIONS_FILE_NAME,
    Redemption,
    format_invitations,
    load_invitations,
)
from burstmesh.peer import token_markers
from burstmesh.peer.revocation_copies import RevocationCopies
from burstmesh.peer.startup_checks import load_merged_revocations
from burstmesh.peer.vote_digest import (
    create_digest_directory,
    get_user_directory,
    get_vote_digest_path,
)
from tests.peer.test_approvals import create_mesh
from tests.peer.test_lagging_fork_lab import RECORDS
from tests.support.deployment import reserve_address
from tests.support.guests import call_command
from tests.support.meshes import run_peers
from tests.support.runs import run_cli, write_run
from tests.test_durable_files import switch_user

pytestmark = pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")


@pytest.fixture
def owner_id():
    yield (user_id := 40_000 + os.getpid() % 20_000)
    shutil.rmtree(get_user_directory(user_id), ignore_errors=True)


@pytest.fixture
def directory(tmp_path, owner_id):
    """The owner cannot enter `tmp_path`."""
    with tempfile.TemporaryDirectory() as root:
        options = [f"--peer={name}={reserve_address()}" for name in "abc"]
        run_cli("init", write_run(tmp_path), "--dir", Path(root, "mesh"), *options)
        for path in (root, *Path(root).rglob("*")):
            os.chown(path, owner_id, owner_id)
        yield Path(root, "mesh/a")


def load_generation(directory):
    return load_merged_revocations(RevocationCopies(directory)).generation


def test_revocation_outlasts_a_restore_for_a_peer_of_either_user(directory, owner_id):
    call_command("credential", directory, "--revoke-all")
    generation, group_ids = load_generation(directory), os.getgroups()
    (directory / "revocations.json").unlink()
    assert load_generation(directory) == generation != 0
    with switch_user(owner_id, []):
        assert load_generation(directory) == generation
    shutil.rmtree(get_vote_digest_path(directory))
    call_command("credential", directory, "--output", path := directory / "credential")
    call_command("credential", directory, "--revoke", path)
    assert load_generation(directory) == generation
    assert (os.geteuid(), os.getegid(), os.getgroups()) == (0, os.getgid(), group_ids)


def test_token_and_approval_have_the_markers_of_the_owner(directory, owner_id):
    call_command("invite", directory, "d")
    invitation = load_invitations(directory)["d"]
    with switch_user(owner_id, []):
        assert not token_markers.is_suspended(invitation)
    call_command("invite", directory, "d", "--withdraw")
    call_command("members", "remove", directory, "c")
    approval = load_member_approval(directory)
    with switch_user(owner_id, []):
        assert token_markers.is_suspended(invitation)
        assert token_markers.is_latest_approval(directory, approval)
    call_command("members", "withdraw", directory)
    with switch_user(owner_id, []):
        assert not token_markers.is_latest_approval(directory, approval)
    call_command("credential", directory, "--revoke-all")
    assert {path.lstat().st_uid for path in get_user_directory(owner_id).rglob("*")} == {owner_id}


def redeem_token(directory, owner_id):
    """Change the owner's markers as its peer does at a `join`. Return the used invitation."""
    member = replace(load_members(directory / "members.toml")[0], name="d")
    redemption = Redemption(member=member, proof_digest="0" * 64)
    invitation = replace(load_invitations(directory)["d"], redemption=redemption)
    with switch_user(owner_id, []):
        token_markers.remove_marker(invitation)
        token_markers.create_marker(invitation)
    return invitation


def test_withdrawal_supersedes_the_approval_of_a_join_after_the_backup(directory, owner_id):
    call_command("invite", directory, "d")
    call_command("members", "remove", directory, "c")
    approval = load_member_approval(directory)
    redeem_token(directory, owner_id)
    with switch_user(owner_id, []):
        later_approval = replace(approval, sequence=approval.sequence + 1)
        token_markers.mark_latest_approval(directory, later_approval)
    output = run_cli("invite", directory, "d", "--withdraw").stdout
    assert load_member_approval(directory).is_withdrawn
    assert "is from a backup, repeat this command" in output


@pytest.mark.parametrize("is_root_peer", [False, True])
def test_invite_keeps_the_latest_approval_of_either_user(directory, owner_id, is_root_peer):
    call_command("members", "remove", directory, "c")
    approval = load_member_approval(directory)
    token_markers.mark_latest_approval(directory, replace(approval, sequence=1), owner_id)
    with contextlib.nullcontext() if is_root_peer else switch_user(owner_id, []):
        token_markers.mark_latest_approval(directory, approval)
    call_command("invite", directory, "d")
    assert load_member_approval(directory) == approval


def test_members_add_finds_the_key_in_the_marker_of_the_owner(directory, owner_id):
    call_command("invite", directory, "d")
    invitation = redeem_token(directory, owner_id)
    (directory / INVITATIONS_FILE_NAME).write_bytes(format_invitations({"d": invitation}))
    assert _find_joined_lab(directory, "d") == invitation.redemption.member


def test_resume_restores_the_deleted_marker_of_the_owner(directory, owner_id):
    call_command("invite", directory, "d")
    shutil.rmtree(get_user_directory(owner_id))
    call_command("invite", directory, "--resume")
    with switch_user(owner_id, []):
        assert not token_markers.is_suspended(load_invitations(directory)["d"])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a running peer changes no user id")
def test_join_at_a_peer_of_root_ends_the_marker_of_the_owner(directory, owner_id):
    call_command("invite", directory, "d")
    redeem_token(directory, 0)
    with switch_user(owner_id, []):
        assert not token_markers.is_unused(load_invitations(directory)["d"])


def test_root_writes_nothing_through_a_link_of_the_owner(directory, owner_id):
    (protected_directory := directory.with_name("protected")).mkdir()
    protected_directory.chmod(0o775)
    with switch_user(owner_id, []):
        get_user_directory().mkdir()
        get_vote_digest_path(directory).symlink_to(protected_directory)
    call_command("credential", directory, "--revoke-all")
    assert load_generation(directory)
    assert not any(protected_directory.iterdir())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`fork` reads only root's copy")
def test_fork_inherits_the_exclusions_in_the_copy_of_the_owner(tmp_path, owner_id):
    (peer,) = peers = create_mesh(tmp_path, [1]).peers
    with run_peers(peers, until_step=1):
        pass
    os.chown(path := peer.directory.resolve(), owner_id, owner_id)
    content = msgspec.json.encode(RECORDS)
    with switch_user(owner_id, []):
        copy_directory = create_digest_directory(get_vote_digest_path(path), path)
        (copy_directory / FAULT_RECORDS_FILE_NAME).write_bytes(content)
    run_cli("fork", path, "--step", 1, "--dir", tmp_path / "fork")
    assert open_fault_records(tmp_path / "fork", None).initial.exclusions == RECORDS.exclusions
