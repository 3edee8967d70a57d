"""A failed or interrupted write of the data id neither voids a vote digest nor keeps a void one."""

import errno
import io
import os
import shutil
import time
from contextlib import contextmanager
from pathlib import Path

import pytest

from burstmesh.peer import process, vote_digest
from burstmesh.peer.directory_copies import has_restored_votes
from burstmesh.peer.process import Peer, PeerOptions
from burstmesh.peer.vote_digest import MEMBER_ID_LINK_NAME, get_vote_digest_path
from burstmesh.storage import recovery
from burstmesh.storage.votes import VOTE_DIGEST_FILE_NAME
from tests.peer import test_volume_snapshots
from tests.peer.test_directory_copies import wait_for_file_clock
from tests.peer.test_volume_snapshots import is_vote_current

directory = test_volume_snapshots.directory


def remove_new_files(directory):
    """Leave the files that commit ce3ffbc writes."""
    for name in ("vote-location", "data/identity-copy", "data/start-location", "data/data-id"):
        (directory / name).unlink()
    (get_vote_digest_path(directory) / "data-id").unlink()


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


def interrupt_start(directory, module, function_name):
    def raise_interrupt(*_, **__):
        raise KeyboardInterrupt

    with pytest.MonkeyPatch.context() as patch, pytest.raises(KeyboardInterrupt):
        patch.setattr(module, function_name, raise_interrupt)
        Peer(directory, PeerOptions())


def restore_votes(directory, backup_path):
    """Like rsync, keep the mtime, and skip the files that no vote changes."""
    for path in (directory / "data").glob("vote-?"):
        shutil.copy2(path, backup_path)
        wait_for_file_clock(backup_path.with_name("clock"))
        shutil.copy2(backup_path, path)


def test_upgrade_that_is_interrupted_in_the_write_keeps_the_digest(directory):
    remove_new_files(directory)
    with fail_data_id_writes(directory, KeyboardInterrupt()), pytest.raises(KeyboardInterrupt):
        Peer(directory, PeerOptions())
    assert is_vote_current(directory)


@pytest.mark.parametrize("is_upgrade", [False, True])
def test_failed_write_is_repeated(directory, is_upgrade):
    if is_upgrade:
        remove_new_files(directory)
    with fail_data_id_writes(directory, OSError(errno.ENOSPC, "full")):
        peer = Peer(directory, PeerOptions(trust_disk=not is_upgrade))
    assert peer._vote_file.is_current
    peer._digests.repeat_failed_copies()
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


@pytest.mark.parametrize("is_restored", [False, True])
@pytest.mark.parametrize(
    "interruption",
    [(process, "open_run"), (recovery, "_repair_files")],
    ids=["before_rewrite", "after_rewrite"],
)
def test_votes_are_checked_again_after_an_interrupted_upgrade(
    directory, tmp_path, interruption, is_restored
):
    """Commit ce3ffbc has then run on another machine, and its --trust-disk renews no data id."""
    remove_new_files(directory)
    interrupt_start(directory, *interruption)
    digest_path = get_vote_digest_path(directory) / VOTE_DIGEST_FILE_NAME
    os.utime(digest_path, (0, digest_path.stat().st_mtime - 60))
    if is_restored:
        restore_votes(directory, tmp_path / "backup")
    assert is_vote_current(directory) != is_restored


def test_newer_votes_are_restored_ones_if_no_start_has_rewritten_them(directory):
    """A restore that sets no mtime has written them a minute after the interrupted upgrade."""
    remove_new_files(directory)
    interrupt_start(directory, process, "open_run")
    for name in (VOTE_DIGEST_FILE_NAME, "data-id"):
        path = get_vote_digest_path(directory) / name
        os.utime(path, (0, path.stat().st_mtime - 60))
    assert not is_vote_current(directory)


@pytest.mark.parametrize(("age_s", "is_restored"), [(60, True), (0.1, False)])
def test_votes_are_checked_after_a_finished_upgrade(directory, monkeypatch, age_s, is_restored):
    """The mtime is `age_s` before the ctime. A file server may cause a small difference."""
    monkeypatch.setattr(vote_digest, "MAX_CLOCK_SKEW_S", 30.0)
    for path in (directory / "data").glob("vote-?"):
        os.utime(path, (0, time.time() - age_s))
    assert has_restored_votes(directory)
    assert is_vote_current(directory) != is_restored


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it equals an interrupted start")
def test_digest_is_void_after_a_downgrade_elsewhere_and_a_restore_that_sets_no_mtime(directory):
    """The --trust-disk of ce3ffbc renews no data id, and `rsync -rc` skips that unchanged file."""
    digest_path = get_vote_digest_path(directory) / VOTE_DIGEST_FILE_NAME
    os.utime(digest_path, (0, digest_path.stat().st_mtime - 60))
    for path in (directory / "data").glob("vote-?"):
        path.write_bytes(path.read_bytes())
    assert not is_vote_current(directory)
