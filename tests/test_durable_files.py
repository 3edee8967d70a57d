"""Every changed name is followed by an fsync of the directory that holds it."""

import os
import stat
import sys
from contextlib import contextmanager
from pathlib import Path

import pytest

from burstmesh.cli.main import main
from burstmesh.directory.decisions import REQUEST_FILE_NAMES
from burstmesh.directory.startup import lock_directory
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from tests.support.decisions import save_fault_records
from tests.support.runs import append_text, run_cli, write_run


@pytest.fixture
def synced_entries(monkeypatch):
    """The entries that each directory had at its last fsync, by its inode."""
    entries, fsync = {}, os.fsync

    def record_fsync(descriptor):
        if stat.S_ISDIR((status := os.fstat(descriptor)).st_mode):
            entries[status.st_ino] = list_entries(descriptor)
        fsync(descriptor)

    monkeypatch.setattr(os, "fsync", record_fsync)
    return entries


def list_entries(directory):
    return {entry.name: entry.inode() for entry in os.scandir(directory)}


def test_commands_leave_no_unsynced_name(tmp_path, monkeypatch, synced_entries):
    run_path, root = write_run(tmp_path), tmp_path / "root"
    peer_directory = root / "labs/mesh/a"
    root.mkdir()

    def run_and_check(*arguments):
        monkeypatch.setattr(sys, "argv", ["burstmesh", *map(str, arguments)])
        with pytest.raises(SystemExit, match=r"^0$"):
            main()
        for directory, _, _ in os.walk(root):
            synced = synced_entries.get(os.stat(directory).st_ino, {})
            # A removed scratch directory may come back.
            synced = {name: inode for name, inode in synced.items() if not name.startswith("tmp")}
            assert synced == list_entries(directory), arguments

    run_and_check("init", run_path, "--dir", peer_directory.parent, "--peer", "a=127.0.0.1:1")
    append_text(peer_directory / "run.toml", "[[amendments]]\nfrom_step = 3\nsteps = 9")
    run_and_check("amend", peer_directory)
    run_and_check("amend", peer_directory, "--withdraw")
    run_and_check("credential", peer_directory, "--revoke-all")


def test_failed_write_names_the_path(tmp_path):
    (tmp_path / "file").touch()
    with pytest.raises(InputError, match=f"{tmp_path}/file: File exists"):
        replace_file(tmp_path / "file/child", b"")


def test_lock_file_refuses_a_symlink(tmp_path):
    (target_path := tmp_path / "target").write_text("content")
    (lock_path := tmp_path / "lock").symlink_to(target_path)
    with pytest.raises(InputError, match=lock_path.name), lock_directory(tmp_path):
        pass
    assert target_path.read_text() == "content"


@contextmanager
def switch_user(user_id, group_ids):
    previous_group_ids, previous_umask = os.getgroups(), os.umask(0o077)
    os.setgroups(group_ids)
    os.setegid(user_id)
    os.seteuid(user_id)
    try:
        yield
    finally:
        os.seteuid(0)
        os.setegid(os.getgid())
        os.setgroups(previous_group_ids)
        os.umask(previous_umask)


@pytest.mark.skipif(os.geteuid() != 0, reason="only root can act as other users")
@pytest.mark.parametrize(("creator_id", "directory_mode"), [(0, 0o755), (0, 0o770), (61002, 0o770)])
def test_lock_file_of_another_user_blocks_no_writer_of_its_directory(
    tmp_path, monkeypatch, creator_id, directory_mode
):
    owner_id, group_id = 61001, 61000
    os.chown(tmp_path, owner_id, group_id)
    tmp_path.chmod(directory_mode)
    monkeypatch.chdir(tmp_path)
    group_writer_ids = [61003] if directory_mode & stat.S_IWGRP else []
    for user_id in (creator_id, owner_id, *group_writer_ids):
        with switch_user(user_id, [group_id]), lock_directory(Path()):
            pass
    assert not (tmp_path / "lock").stat().st_mode & ~directory_mode & 0o777


def test_decisions_are_readable_by_the_peers_user_under_any_umask(tmp_path):
    """Root may run the commands, and a service user the peer."""
    directory = tmp_path / "mesh/a"
    run_cli("init", write_run(tmp_path), "--dir", directory.parent, "--peer", "a=127.0.0.1:1")
    append_text(directory / "run.toml", "[[amendments]]\nfrom_step = 3\nsteps = 9")
    (directory / "lock").touch()
    save_fault_records(directory)
    for name in REQUEST_FILE_NAMES:
        (directory / name).chmod(0o600)
    previous_umask = os.umask(0o077)
    try:
        run_cli("amend", directory)
        run_cli("amend", directory, "--withdraw")
        run_cli("credential", directory, "--revoke-all")
        run_cli("readmit", directory, "faulty")
    finally:
        os.umask(previous_umask)
    paths = [directory / name for name in REQUEST_FILE_NAMES]
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o644}
    assert stat.S_IMODE(directory.stat().st_mode) == 0o700


def test_added_manifest_is_readable_by_the_peers_user_under_any_umask(tmp_path):
    directory = tmp_path / "mesh/a"
    run_cli("init", write_run(tmp_path), "--dir", directory.parent, "--peer", "a=127.0.0.1:1")
    source = f'{{name = "code", files = ["{tmp_path}/corpus/held-out.bin"], weight = 1}}'
    append_text(directory / "run.toml", f"[[amendments]]\nfrom_step = 3\ndata.sources = [{source}]")
    previous_umask = os.umask(0o077)
    try:
        run_cli("amend", directory)
    finally:
        os.umask(previous_umask)
    (path,) = directory.glob("manifest-*.bin")
    assert stat.S_IMODE(path.stat().st_mode) == 0o644
