"""A restore that keeps every inode number and ctime does not match an earlier vote digest."""

import os
import shutil
import subprocess
import sys

import pytest

from burstmesh.peer import process, vote_digest
from burstmesh.peer.process import Peer, PeerOptions
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import read_steps
from burstmesh.storage.votes import VOTE_DIGEST_FILE_NAME
from tests.peer.test_approvals import create_mesh
from tests.peer.test_directory_copies import wait_for_file_clock
from tests.support.meshes import run_peers, wait_until

MOUNT_SCRIPT = """
mount -o loop volume mount || exit 77
{create} mount/peer > /dev/null
touch mount/peer/file
"$@"
unshare --mount "$@"
{restore}
"$@"
"""
REMOUNT = "umount mount; mount -o loop volume mount"
SWAP_SUBVOLUME = """
btrfs subvolume snapshot mount/peer mount/snapshot > /dev/null
mv mount/peer mount/old; mv mount/snapshot mount/peer
"""
PRINT_ID = """
from pathlib import Path
from burstmesh.peer.mount_identity import identify_mount
print(identify_mount(Path("mount/peer/file")))
"""


@pytest.mark.parametrize(
    ("file_system", "create", "restore"),
    [
        ("ext4", "mkdir", REMOUNT),
        ("ext4", "mount -t tmpfs tmpfs /sys/dev/block; mkdir", REMOUNT),
        ("xfs", "mkdir", REMOUNT),
        ("btrfs", "mkdir", REMOUNT),
        ("btrfs", "btrfs subvolume create", SWAP_SUBVOLUME),
    ],
    ids=["ext4", "masked_sysfs", "xfs", "btrfs", "subvolume"],
)
def test_mount_id_changes_only_with_the_superblock(tmp_path, file_system, create, restore):
    program = shutil.which(f"mkfs.{file_system}")
    if not program or subprocess.run(["unshare", "--mount", "true"]).returncode:
        pytest.skip(f"needs root and mkfs.{file_system}, to mount a volume")
    (tmp_path / "mount").mkdir()
    with open(tmp_path / "volume", "wb") as volume:
        volume.truncate(320 << 20)
    subprocess.run([program, "-q", volume.name], check=True)
    script = MOUNT_SCRIPT.format(create=create, restore=restore)
    command = ["unshare", "--mount", "sh", "-ec", script, "sh", sys.executable, "-c", PRINT_ID]
    result = subprocess.run(command, cwd=tmp_path, capture_output=True, text=True)
    os.remove(volume.name)
    if result.returncode == 77:
        pytest.skip(f"cannot mount a loop device: {result.stderr}")
    assert result.returncode == 0, result.stderr
    first_id, container_id, restored_id = result.stdout.splitlines()
    assert first_id == container_id != restored_id


@pytest.fixture
def directory(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=1):
        wait_until(lambda: read_steps(directory) and (directory / "vote-location").exists())
    wait_for_file_clock(tmp_path / "clock")
    return directory


def is_vote_current(directory):
    return Peer(directory, PeerOptions())._vote_file.is_current


def test_digest_is_void_on_another_mount(directory, monkeypatch):
    assert is_vote_current(directory)
    monkeypatch.setattr(vote_digest, "identify_mount", lambda path: "another mount")
    assert not is_vote_current(directory)


@pytest.mark.parametrize("is_restored", [False, True])
def test_digest_of_an_earlier_release_is_void_for_restored_votes(directory, tmp_path, is_restored):
    """Like rsync, the restore skips the files that no vote changes."""
    for name in ("vote-location", "data/identity-copy", "data/start-location", "data/data-id"):
        (directory / name).unlink()
    (get_vote_digest_path(directory) / "data-id").unlink()
    if is_restored:
        for path in (directory / "data").glob("vote-?"):
            shutil.copy2(shutil.copy2(path, tmp_path / "backup"), path)
    assert is_vote_current(directory) != is_restored


def test_digest_of_an_earlier_release_is_void_for_votes_that_are_newer(directory):
    """A restore that sets no mtime has written them a minute after the last vote."""
    for name in ("vote-location", "data/identity-copy", "data/start-location", "data/data-id"):
        (directory / name).unlink()
    digest_path = get_vote_digest_path(directory) / VOTE_DIGEST_FILE_NAME
    os.utime(digest_path, (0, digest_path.stat().st_mtime - 60))
    assert not is_vote_current(directory)


@pytest.mark.parametrize(
    "is_earlier_release",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="it equals a restore in place"
            ),
        ),
    ],
)
def test_digest_of_an_earlier_release_outlasts_an_interrupted_start(
    directory, monkeypatch, is_earlier_release
):
    """The start has rewritten the votes, a minute after the last one."""

    def interrupt_start(*_, **__):
        raise InterruptedError

    for name in ("vote-location", "data/identity-copy", "data/start-location", "data/data-id"):
        (directory / name).unlink()
    if not is_earlier_release:
        with monkeypatch.context() as patch, pytest.raises(InterruptedError):
            patch.setattr(process, "open_run", interrupt_start)
            Peer(directory, PeerOptions())
    digest_path = get_vote_digest_path(directory) / VOTE_DIGEST_FILE_NAME
    os.utime(digest_path, (0, digest_path.stat().st_mtime - 60))
    assert is_vote_current(directory)


def test_plain_copy_of_an_earlier_releases_data_is_a_copy(directory, tmp_path):
    for name in ("identity-copy", "start-location", "data-id"):
        (directory / "data" / name).unlink()
    original = shutil.move(directory / "data", tmp_path / "original")
    shutil.copytree(original, directory / "data", copy_function=shutil.copyfile)
    peer = Peer(directory, PeerOptions())
    assert peer._location.is_copy
    assert not peer._vote_file.is_current


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals a process restart")
def test_digest_is_void_after_a_rollback_of_a_file_server(directory, tmp_path, monkeypatch):
    """Another machine runs the peer, and the server then restores the ctime of data-id."""
    digest_path, data_id_path = get_vote_digest_path(directory), directory / "data/data-id"
    status, stat = data_id_path.stat(), type(directory).stat
    first_machine = shutil.move(digest_path, tmp_path / "first-machine")
    Peer(directory, PeerOptions(trust_disk=True))
    shutil.rmtree(digest_path)
    shutil.move(first_machine, digest_path)
    monkeypatch.setattr(
        type(directory),
        "stat",
        lambda path, **options: status if path == data_id_path else stat(path, **options),
    )
    assert not is_vote_current(directory)


@pytest.mark.parametrize("is_restored", [False, True])
def test_data_that_an_earlier_release_has_fetched_again_is_no_copy(
    directory, tmp_path, is_restored
):
    """`vote-location` and the digest's data id are those of the `data/` that was lost."""
    for name in ("identity-copy", "start-location", "data-id"):
        (directory / "data" / name).unlink()
    directory_inode, _, ctime_ns = (directory / "vote-location").read_text().split()
    (directory / "vote-location").write_text(f"{directory_inode} 1 {ctime_ns}\n")
    if is_restored:
        for path in (directory / "data").glob("vote-?"):
            shutil.copy2(shutil.copy2(path, tmp_path / "backup"), path)
    peer = Peer(directory, PeerOptions())
    assert (peer._location.is_copy, peer._vote_file.is_current) == (is_restored, not is_restored)
