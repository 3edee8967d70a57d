"""A restored revocations.json admits no credential that was revoked after its backup."""

import os
import shutil
from unittest.mock import MagicMock, Mock

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.members import (
    format_members,
    load_founders_id,
    load_members,
    load_membership_step,
)
from burstmesh.config.peer import PeerConfig
from burstmesh.directory.approval_files import load_ledger
from burstmesh.net import revocation_file
from burstmesh.net.revocation_file import (
    REVOCATIONS_FILE_NAME,
    draw_first_generation,
    load_revocations,
    merge_revocations,
    revoke_all_credentials,
    revoke_credential,
)
from burstmesh.peer.revocation_copies import RevocationCopies
from burstmesh.peer.worker_access import WorkerAccess
from tests.net import test_revocation
from tests.peer.test_approvals import create_mesh
from tests.peer.test_lone_address import train_until
from tests.support.credentials import dial_pool, issue_credential, remove_boot_files
from tests.support.deployment import reserve_address
from tests.support.guests import call_command, copy_directory
from tests.support.meshes import wait_until
from tests.support.running_peers import kill_peer, wait_for_status
from tests.support.runs import run_cli


def revoke_after_backup(directory, tmp_path, revokes_all):
    revoked = issue_credential(directory, tmp_path / "revoked")
    backup = copy_directory(directory, tmp_path / "backup")
    options = ["--revoke-all"] if revokes_all else ["--revoke", revoked]
    return backup, revoked, issue_credential(directory, tmp_path / "valid", *options)


@pytest.mark.parametrize("revokes_all", [False, True])
def test_rebooted_member_admits_workers_only_with_the_members_copy(
    deployment, tmp_path, revokes_all
):
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "ab"))
    directory = deployment.directory / "a"
    backup, revoked, valid = revoke_after_backup(directory, tmp_path, revokes_all)
    a, b = (deployment.start_peer(name, worker_count=0) for name in "ab")
    wait_until(lambda: RevocationCopies(directory).ledger_key in load_ledger(b.directory).hosts)
    wait_until(lambda: RevocationCopies(directory).ledger_key in load_ledger(directory).hosts)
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
    copies = RevocationCopies(directory).list_copies(load_ledger(directory))
    expected = load_revocations(directory, copies=copies)
    assert expected != load_revocations(backup)
    wait_until(lambda: load_revocations(directory) == expected)  # 4aa466f6 reads only the file.
    assert dial_pool(a, issue_credential(directory, tmp_path / "later")) == "admitted"


def test_original_of_a_moved_peer_admits_workers_only_with_the_members_copy(deployment, tmp_path):
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "ab"))
    a, b = (deployment.start_peer(name, worker_count=0) for name in "ab")
    revoked = issue_credential(a.directory, tmp_path / "revoked")
    assert dial_pool(a, revoked) == "admitted"
    kill_peer(a)
    call_command(
        "credential", copy_directory(a.directory, a.directory.with_name("m")), "--revoke", revoked
    )
    moved = deployment.start_peer("m", worker_count=0)
    copies = RevocationCopies(a.directory)
    expected = merge_revocations(moved.directory, ())
    wait_until(lambda: copies.list_copies(load_ledger(b.directory))[-1] == expected)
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


def test_credential_file_is_renewed_only_with_the_members_copy(tmp_path):
    runtime, opened = Mock(), MagicMock(directory=tmp_path)
    opened.config = PeerConfig(name="a", launcher=LauncherConfig(credential_file="credential"))
    (tmp_path / "peer.toml").write_text('name = "a"')
    access = WorkerAccess(runtime, opened, Mock(), "127.0.0.1:1", MagicMock())
    access.start_credential_renewal()
    assert runtime.submit.call_count == 0
    for _ in range(2):
        access.admit_earlier_credentials()
        assert runtime.submit.call_count == 1


@pytest.mark.parametrize(
    ("revokes_all", "is_rebooted"),
    [
        (False, False),
        (True, False),
        pytest.param(
            False,
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="no copy outlasts the reboot"
            ),
        ),
    ],
)
def test_lone_member_has_a_copy_in_shared_memory(deployment, tmp_path, revokes_all, is_rebooted):
    deployment.run_init(f"--peer=a={reserve_address()}")
    directory = deployment.directory / "a"
    backup, revoked, valid = revoke_after_backup(directory, tmp_path, revokes_all)
    copy_directory(backup, directory)
    if is_rebooted:
        remove_boot_files(directory)
    later = issue_credential(directory, tmp_path / "later")
    peer = deployment.start_peer("a", worker_count=0)
    assert [dial_pool(peer, p) for p in (revoked, valid, later)] == ["revoked", *2 * ["admitted"]]
    call_command("credential", directory, "--revoke", valid)
    assert [dial_pool(peer, path) for path in (revoked, valid)] == 2 * ["revoked"]


@pytest.mark.parametrize("clock_offset_days", [-365, 365])
def test_revoke_all_after_a_restore_revokes_the_generation_of_the_copy(
    tmp_path, monkeypatch, clock_offset_days
):
    test_revocation.shift_clock(monkeypatch, clock_offset_days)
    revoke_all_credentials(tmp_path)
    lost_generation, copy = load_revocations(tmp_path).generation, merge_revocations(tmp_path, [])
    (tmp_path / REVOCATIONS_FILE_NAME).unlink()
    test_revocation.shift_clock(monkeypatch, 0)
    revoke_all_credentials(tmp_path)
    generation = load_revocations(tmp_path, copies=[copy]).generation
    assert generation not in (0, lost_generation)
    assert (generation == load_revocations(tmp_path).generation) == (clock_offset_days < 0)
    merged = merge_revocations(tmp_path, [copy])
    assert merge_revocations(tmp_path, [merged, copy, b"{"]) == merged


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


def test_local_copy_needs_no_fsync_on_the_event_thread(deployment, monkeypatch):
    deployment.run_init(f"--peer=a={reserve_address()}")
    copies = RevocationCopies(deployment.directory / "a")
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", lambda _: pytest.fail("save_copy has called fsync"))
        copies.save_copy(merge_revocations(copies.directory, ()), is_merged=True)
    assert copies.is_merged


def test_meshes_of_one_key_at_one_path_have_separate_copies(deployment):
    deployment.run_init(f"--peer=a={reserve_address()}")
    directory = deployment.directory / "a"
    call_command("credential", directory, "--revoke-all")
    assert any(RevocationCopies(directory).list_copies(load_ledger(directory)))
    path = directory / "founders.toml"
    path.write_text(path.read_text().replace(load_founders_id(path), 16 * "0"))
    assert not any(RevocationCopies(directory).list_copies(load_ledger(directory)))


def test_rebuilt_directory_keeps_its_generation_although_init_had_a_fast_clock(
    tmp_path, monkeypatch
):
    test_revocation.shift_clock(monkeypatch, 365)
    (peer,) = create_mesh(tmp_path, [1]).peers
    copy = merge_revocations(peer.directory, [])
    test_revocation.shift_clock(monkeypatch, 0)
    revoke_all_credentials(tmp_path)  # As `init --founders` does.
    generation = load_revocations(tmp_path).generation
    assert load_revocations(tmp_path, copies=[copy]).generation == generation


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="an old backup has such a file too")
@pytest.mark.parametrize("draw_generation", [revoke_all_credentials, draw_first_generation])
def test_generation_that_4aa466f6_draws_after_an_upgrade_stays_valid(tmp_path, draw_generation):
    draw_generation(tmp_path)
    copy = merge_revocations(tmp_path, [])
    (tmp_path / REVOCATIONS_FILE_NAME).write_text('{"version": 1, "generation": 7, "expiries": {}}')
    assert load_revocations(tmp_path, copies=[copy]).generation == 7


def test_full_list_is_emptied_by_revoke_all_and_overflows_into_it(tmp_path, monkeypatch):
    monkeypatch.setattr(revocation_file, "MAX_REVOKED_COUNT", 4)
    copies = []
    for _ in range(2):
        (tmp_path / REVOCATIONS_FILE_NAME).unlink(missing_ok=True)
        for _ in range(4):
            revoke_credential(tmp_path, test_revocation.issue_credential())
        copies.append(merge_revocations(tmp_path, []))
    assert load_revocations(tmp_path, copies=copies[1:]).generation == 0
    assert load_revocations(tmp_path, copies=copies[:1]).generation
    revoke_all_credentials(tmp_path, copies=copies)
    revoke_credential(tmp_path, test_revocation.issue_credential(), copies=copies)
    assert len(load_revocations(tmp_path, copies=copies).digests) == 1
