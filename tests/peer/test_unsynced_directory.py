"""A power loss after a restore, before the kernel has written the copied files."""

import errno
import os
import shutil
import subprocess
from pathlib import Path

import pytest

from burstmesh.directory.copied_files import check_empty_files, sync_copied_files
from burstmesh.directory.decisions import REQUEST_FILE_NAMES
from burstmesh.errors import InputError
from burstmesh.storage.files import WriteError
from tests.support.credentials import dial_pool, issue_credential, remove_boot_files
from tests.support.decisions import (
    load_revocations,
    wait_for_logs,
)
from tests.support.deployment import read_output, reserve_address
from tests.support.guests import call_command, copy_directory
from tests.support.meshes import wait_until
from tests.support.running_peers import kill_peer, wait_for_progress, wait_for_status
from tests.support.runs import run_cli

REFUSED_NAMES = [
    *("run.toml", "peer.toml", "members.toml", "founders.toml", "manifest.bin"),
    *("key.pem", "certificate.pem"),
]


def list_files(directory):
    return [path for path in sorted(directory.rglob("*")) if path.is_file()]


def issue_two_credentials(directory, tmp_path):
    revoked = issue_credential(directory, tmp_path / "revoked")
    return revoked, issue_credential(directory, tmp_path / "valid", "--revoke", revoked)


@pytest.fixture
def mount_image(tmp_path):
    """Return a function that mounts an ext4 image, whose bytes are what a power loss leaves."""
    mount_points = []

    def mount(image_path, mount_point):
        mount_point.mkdir()
        command = ["mount", "-o", "loop,noauto_da_alloc", image_path, mount_point]
        if not shutil.which("mount") or subprocess.run(command).returncode:
            pytest.skip("this user cannot mount a loop device")
        mount_points.append(mount_point)
        return mount_point

    yield mount
    for mount_point in mount_points:
        subprocess.run(["umount", "--lazy", mount_point], check=True)


@pytest.mark.skipif(not shutil.which("mkfs.ext4"), reason="mkfs.ext4 is not installed")
def test_restored_files_survive_a_power_loss_after_the_first_commit(
    mount_image, deployment, tmp_path
):
    subprocess.run(["mkfs.ext4", "-q", image_path := tmp_path / "disk", "128M"], check=True)
    disk = mount_image(image_path, tmp_path / "mount")
    deployment.run_init(f"--peer=a={reserve_address()}")
    issue_two_credentials(backup := deployment.directory / "a", tmp_path)
    deployment.directory = disk
    subprocess.run(["cp", "-a", backup, disk / "a"], check=True)
    (disk / "unsynced").write_text("content")
    wait_for_progress(peer := deployment.start_peer("a"))
    kill_peer(peer)
    shutil.copyfile(image_path, tmp_path / "crashed-disk")
    deployment.directory = crashed = mount_image(tmp_path / "crashed-disk", tmp_path / "crashed")
    if (crashed / "unsynced").read_text():
        pytest.skip("the kernel has written the copy by itself, so the power loss lost nothing")
    for path in list_files(backup):
        assert (crashed / "a" / path.name).read_bytes() == path.read_bytes(), path.name
    wait_for_progress(deployment.start_peer("a"))
    deployment.check_reference()


def test_sync_covers_every_file_and_repeats_the_write_after_a_failure(tmp_path, monkeypatch):
    directory, key_path = tmp_path / "lab/a", tmp_path / "keys/key.pem"
    paths = [directory / "revocations.json", directory / "model-code/lab/model.py", key_path]
    for path in (*paths, tmp_path / "volume/data/log"):
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text("content")
    (directory / "key.pem").symlink_to(key_path)
    (directory / "data").symlink_to(tmp_path / "volume/data")
    (directory / "dangling").symlink_to("absent")
    os.mkfifo(directory / "pipe")
    synced_paths, written_paths, failed_paths, pwrite = set(), [], set(), os.pwrite

    def get_path(descriptor):
        return Path(os.readlink(f"/proc/self/fd/{descriptor}"))

    def fail_until_rewritten(descriptor):
        if get_path(descriptor) == paths[0] and not written_paths:
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        synced_paths.add(get_path(descriptor))

    def record_write(descriptor, *arguments):
        written_paths.append(get_path(descriptor))
        return pwrite(descriptor, *arguments)

    monkeypatch.setattr(os, "fsync", fail_until_rewritten)
    monkeypatch.setattr(os, "pwrite", record_write)
    with pytest.raises(WriteError, match=r"revocations\.json"):
        sync_copied_files(directory, failed_paths)
    sync_copied_files(directory, failed_paths)
    assert written_paths == paths[:1] and paths[0].read_text() == "content"
    parents = {parent for path in (*paths, tmp_path / "volume/data") for parent in path.parents}
    assert synced_paths >= {*paths, *parents}


def test_every_emptied_file_is_recovered_or_named_with_its_remedy(deployment, tmp_path):
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in "abc"))
    directory = deployment.directory / "a"
    revoked, valid = issue_two_credentials(directory, tmp_path)
    a, b, c = (deployment.start_peer(name, worker_count=int(name == "a")) for name in "abc")
    wait_for_progress(a, b, c)
    wait_for_logs(directory, b.directory, c.directory)
    kill_peer(a)
    expected_revocations = load_revocations(directory)
    backup = copy_directory(directory, tmp_path / "backup")
    names = [path.name for path in backup.iterdir() if path.is_file() and path.stat().st_size]
    names.remove("peer.log")
    assert {*REFUSED_NAMES, *REQUEST_FILE_NAMES, "creation-id"} <= set(names)

    def restore_with_empty_files(*empty_names):
        for name in names:
            shutil.copyfile(backup / name, directory / name)
        for name in empty_names:
            (directory / name).write_bytes(b"")
        remove_boot_files(directory)

    for name in REFUSED_NAMES:
        restore_with_empty_files(name)
        with pytest.raises(InputError, match=f"{name} is empty.*restore it again, or"):
            check_empty_files(directory)
    restore_with_empty_files(*names)
    for command in ("peer", "doctor"):
        result = run_cli(command, directory, expected_status=2)
        error = result.stdout + result.stderr
        assert all(f"{directory / name} is empty" in error for name in REFUSED_NAMES)
    restore_with_empty_files(*set(names) - set(REFUSED_NAMES))
    a.start()
    assert [dial_pool(a, path) for path in (revoked, valid)] == ["revoked", "admitted"]
    wait_for_progress(a)
    wait_until((directory / REQUEST_FILE_NAMES[0]).read_bytes)
    assert load_revocations(directory) == expected_revocations
    deployment.check_reference()


@pytest.mark.parametrize("member_names", ["a", "ab"])
def test_empty_revocations_without_a_copy_admit_no_credential(deployment, tmp_path, member_names):
    deployment.run_init(*(f"--peer={name}={reserve_address()}" for name in member_names))
    revoked, valid = issue_two_credentials(directory := deployment.directory / "a", tmp_path)
    for path in (directory / name for name in REQUEST_FILE_NAMES):
        path.write_bytes(bytes(len(path.read_bytes())))
    a, *_ = (deployment.start_peer(name) for name in member_names)
    if member_names == "a":
        remedy = f"`burstmesh credential {directory} --revoke-all`"
        assert a.wait_for_exit() == 2 and remedy in read_output(a)
        for option in ("--output", "--revoke"):
            result = run_cli("credential", directory, option, valid, expected_status=2)
            assert remedy in result.stderr
    else:
        wait_for_progress(a)
        assert dial_pool(a, revoked) == "revoked" and "empty or corrupt" in read_output(a)
    call_command("credential", directory, "--revoke-all", "--output", later := tmp_path / "later")
    if member_names == "a":
        a.start()
    wait_for_status(a, bool)
    assert [dial_pool(a, p) for p in (revoked, valid, later)] == [*2 * ["revoked"], "admitted"]
