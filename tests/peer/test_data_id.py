"""A vote digest holds only for the `data/` that it was written for, even after failed writes."""

import errno
import io
import os
import shutil
from contextlib import contextmanager
from pathlib import Path

import pytest

from burstmesh.mesh.consensus.voter import decode_vote_state
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.peer.vote_digest import MEMBER_ID_LINK_NAME, get_vote_digest_path
from burstmesh.storage.votes import VOTE_DIGEST_FILE_NAME, VOTE_FILE_NAMES
from tests.peer.test_approvals import create_mesh
from tests.peer.test_directory_copies import wait_for_file_clock
from tests.support.meshes import run_peers


@pytest.fixture
def directory(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    wait_for_file_clock(tmp_path / "clock")
    return peers[0].directory


def is_vote_current(directory):
    return OpenedPeer(directory, PeerOptions()).vote_file.is_current


@pytest.mark.parametrize("change", ["none", "copy", "deletion"])
def test_vote_state_tells_a_restore_from_a_reboot(directory, change):
    if change == "copy":
        shutil.copytree((directory / "data").rename(directory / "backup"), directory / "data")
    elif change == "deletion":
        (directory / "data/data-id").unlink()
    shutil.rmtree(get_vote_digest_path(directory))
    opened = OpenedPeer(directory, PeerOptions())
    is_same_copy = decode_vote_state(opened.vote_file).data_id == opened.digests.read_data_id()
    assert (opened.vote_file.is_current, is_same_copy) == (False, change == "none")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="data-id keeps its inode and ctime")
@pytest.mark.parametrize("change", ["rename", "overwrite"])
def test_vote_state_reveals_a_restore_that_keeps_the_data_id(directory, change):
    data, backup = directory / "data", directory / "backup"
    if change == "rename":
        shutil.copytree(data.rename(backup), data)
    else:
        shutil.copytree(data, backup)
    vote_file = OpenedPeer(directory, PeerOptions()).vote_file
    vote_file.write(vote_file.stored_state)
    if change == "rename":
        shutil.rmtree(data)
        backup.rename(data)
    else:
        for name in VOTE_FILE_NAMES:
            shutil.copyfile(backup / name, data / name)
    opened = OpenedPeer(directory, PeerOptions())
    if opened.vote_file.is_current:
        pytest.fail("the restored vote is current")
    assert decode_vote_state(opened.vote_file).data_id != opened.digests.read_data_id()


@contextmanager
def fail_data_id_writes(directory, error):
    """Raise `error` after the saved id, or its temporary file, has been created empty."""
    open_file, failed_paths = io.open, []

    def open_or_fail(file, mode="r", *arguments, **options):
        stream = open_file(file, mode, *arguments, **options)
        path = Path(str(file))
        is_saved_id = path.parent == get_vote_digest_path(directory) and "data-id" in path.name
        if is_saved_id and "w" in mode:
            stream.close()
            failed_paths.append(path)
            raise error
        return stream

    with pytest.MonkeyPatch.context() as patch:
        patch.setattr("io.open", open_or_fail)
        patch.setattr("builtins.open", open_or_fail)
        yield
    assert failed_paths


def raise_disk_full(*_, **__):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


@pytest.mark.parametrize("restored_name", [None, "data", "."])
def test_restored_files_do_not_inherit_the_digest(directory, tmp_path, restored_name):
    if restored_name:
        path = (directory / restored_name).resolve()
        shutil.copytree(path, tmp_path / "archive")
        shutil.rmtree(path)
        shutil.copytree(tmp_path / "archive", path)
    for _ in range(2):
        assert is_vote_current(directory) == (restored_name is None)


def test_peer_that_starts_from_a_copy_voids_the_digest_of_the_original(directory, tmp_path):
    assert is_vote_current(directory)
    copy = shutil.copytree(directory, tmp_path / "new-disk")
    assert not is_vote_current(copy)
    shutil.rmtree(copy)
    assert not is_vote_current(directory)


def test_digest_of_commit_123f9b9_is_adopted(directory):
    status = (directory / "data/data-id").stat()
    saved_id = f"{status.st_ino} {status.st_ctime_ns} 2049 [18446]"
    (get_vote_digest_path(directory) / "data-id").write_text(saved_id)
    assert is_vote_current(directory)


def test_digest_without_a_data_id_is_void(directory):
    (get_vote_digest_path(directory) / "data-id").unlink()
    assert not is_vote_current(directory)


def test_failed_write_is_repeated(directory):
    shutil.rmtree(get_vote_digest_path(directory))
    with fail_data_id_writes(directory, OSError(errno.ENOSPC, "full")):
        peer = OpenedPeer(directory, PeerOptions())
    peer.vote_file.write(peer.vote_file.stored_state)
    peer.digests.repeat_failed_copies()
    assert is_vote_current(directory)


def test_empty_saved_id_does_not_match_a_missing_file(directory):
    """A full disk has refused `data/data-id`, so no restore can change it."""
    (directory / "data/data-id").unlink()
    (get_vote_digest_path(directory) / "data-id").write_text("")
    assert not is_vote_current(directory)


def test_digest_that_a_start_cannot_update_is_removed(directory, monkeypatch):
    """It would match a backup from before that start's votes."""
    digest_path = get_vote_digest_path(directory)
    (digest_path / MEMBER_ID_LINK_NAME).unlink()
    monkeypatch.setattr(Path, "symlink_to", raise_disk_full)
    assert not is_vote_current(directory)
    assert not (digest_path / VOTE_DIGEST_FILE_NAME).exists()
