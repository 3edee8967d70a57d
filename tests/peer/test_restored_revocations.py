"""A restored directory admits no credential that was revoked after its backup."""

import shutil
from unittest.mock import MagicMock, Mock

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.members import (
    format_members,
    load_members,
    load_membership_step,
)
from burstmesh.config.peer import PeerConfig
from burstmesh.peer.worker_access import WorkerAccess
from tests.peer.test_lone_address import train_until
from tests.support.credentials import dial_pool, issue_credential, remove_boot_files
from tests.support.decisions import (
    load_revocations,
    wait_for_logs,
)
from tests.support.deployment import reserve_address
from tests.support.guests import call_command, copy_directory
from tests.support.running_peers import kill_peer, wait_for_status
from tests.support.runs import run_cli


def revoke_after_backup(directory, tmp_path, revokes_all):
    revoked = issue_credential(directory, tmp_path / "revoked")
    backup = copy_directory(directory, tmp_path / "backup")
    options = ["--revoke-all"] if revokes_all else ["--revoke", revoked]
    return backup, revoked, issue_credential(directory, tmp_path / "valid", *options)


@pytest.mark.parametrize("revokes_all", [False, True])
def test_rebooted_member_admits_workers_only_with_the_members_log(
    deployment, tmp_path, revokes_all
):
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "ab"))
    directory = deployment.directory / "a"
    backup, revoked, valid = revoke_after_backup(directory, tmp_path, revokes_all)
    a, b = (deployment.start_peer(name, worker_count=0) for name in "ab")
    wait_for_logs(directory, b.directory)
    wait_for_status(a, lambda status: status.is_current)
    for peer in (a, b):
        kill_peer(peer)
    a.start()
    assert dial_pool(a, valid) == "admitted"  # A restart needs no majority.

    kill_peer(a)
    copy_directory(backup, directory)
    remove_boot_files(directory)
    a.start()
    assert dial_pool(a, revoked, reports_deferral=True) == "deferred"
    b.start()
    wait_for_status(b, bool)
    assert [dial_pool(a, path) for path in (revoked, valid)] == ["revoked", "admitted"]
    assert load_revocations(directory) != load_revocations(backup)
    assert dial_pool(a, issue_credential(directory, tmp_path / "later")) == "admitted"


def test_original_of_a_moved_peer_admits_workers_only_with_the_members_log(deployment, tmp_path):
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "ab"))
    a, b = (deployment.start_peer(name, worker_count=0) for name in "ab")
    revoked = issue_credential(a.directory, tmp_path / "revoked")
    assert dial_pool(a, revoked) == "admitted"
    kill_peer(a)
    call_command(
        "credential", copy_directory(a.directory, a.directory.with_name("m")), "--revoke", revoked
    )
    moved = deployment.start_peer("m", worker_count=0)
    wait_for_logs(moved.directory, b.directory)
    for peer in (moved, b):
        kill_peer(peer)
    a.start()
    assert dial_pool(a, revoked, reports_deferral=True) == "deferred"
    b.start()
    assert dial_pool(a, revoked) == "revoked"


@pytest.mark.parametrize("has_record_hash", [True, False], ids=["own_change", "old_copy"])
def test_lone_member_admits_workers_before_it_recomputes_its_own_change(
    deployment, tmp_path, has_record_hash
):
    deployment.run_init(f"--peer=a={reserve_address()}")
    directory = deployment.directory / "a"
    run_cli("members", "replace", directory, "a", "--address", reserve_address())
    valid, revoked = (issue_credential(directory, tmp_path / name) for name in ("valid", "revoked"))
    train_until(directory, 0)
    copy_directory(directory / "data", tmp_path / "backup")
    train_until(directory, 3)
    call_command("credential", directory, "--revoke", revoked)
    copy_directory(tmp_path / "backup", directory / "data")
    path = directory / "members.toml"
    assert load_membership_step(path) == 1
    if not has_record_hash:  # As after the notice of another member, which may hold a copy.
        path.write_text(format_members(load_members(path), 1))
    peer = deployment.start_peer("a", worker_count=0)
    wait_for_status(peer, lambda status: status.step == 0 and not status.is_current)
    results = [dial_pool(peer, path, reports_deferral=True) for path in (revoked, valid)]
    assert results == (["revoked", "admitted"] if has_record_hash else 2 * ["deferred"])


def test_credential_file_is_renewed_only_with_the_members_log(tmp_path):
    runtime, opened = Mock(), MagicMock(directory=tmp_path)
    opened.config = PeerConfig(name="a", launcher=LauncherConfig(credential_file="credential"))
    (tmp_path / "peer.toml").write_text('name = "a"')
    access = WorkerAccess(runtime, opened, Mock(), "127.0.0.1:1", MagicMock())
    access.start_credential_renewal()
    assert runtime.submit.call_count == 0
    for _ in range(2):
        access.admit_earlier_credentials()
        assert runtime.submit.call_count == 1


@pytest.mark.parametrize("issuer_index", [0, 1])
def test_meshes_of_one_key_admit_only_their_own_credentials(deployment, tmp_path, issuer_index):
    directories = [tmp_path / "first/a", deployment.directory / "a"]
    deployment.run_init(f"--peer=a={reserve_address()}")
    directories[0].parent.mkdir()
    directories[1].rename(directories[0])
    directories[1].mkdir()
    for name in ("key.pem", "certificate.pem"):
        shutil.copy(directories[0] / name, directories[1])
    deployment.run_init(f"--peer=a={reserve_address()}")
    foreign = issue_credential(directories[issuer_index], tmp_path / "foreign")
    if issuer_index:
        shutil.rmtree(directories[1])
        directories[0].rename(directories[1])
    own = issue_credential(directories[1], tmp_path / "own")
    peer = deployment.start_peer("a", worker_count=0)
    assert [dial_pool(peer, path) for path in (foreign, own)] == ["revoked", "admitted"]
