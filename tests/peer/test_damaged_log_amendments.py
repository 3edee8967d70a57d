"""No command takes the amendments of a log that has lost its end for the committed ones."""

import shutil

import pytest

from burstmesh.directory.amendments import load_amended_run
from burstmesh.errors import InputError
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.fork_tag import IDENTITY_NAMES
from burstmesh.storage.log_entries import scan_entries
from tests.peer.test_approvals import create_mesh
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli


def test_commands_report_a_log_that_has_lost_its_end(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    with run_peers(peers, until_step=3):
        pass
    directory = peers[0].directory
    content = (path := directory / "data/log").read_bytes()
    end = next(scan_entries(DiskDirectory(directory / "data"), "log")).end
    for tail in (b"", b"\xff" * (len(content) - end)):
        path.write_bytes(content[:end] + tail)
        with pytest.raises(InputError, match=r"step 1; .*amendments"):
            load_amended_run(directory)
        assert "as of step 1" in run_cli("amend", directory, "--list", expected_status=2).stdout
    path.write_bytes(content + content[: end // 2])  # An append is in progress.
    load_amended_run(directory)
    for name in IDENTITY_NAMES:
        (directory / "data" / name).write_bytes(b"corrupt")
    with pytest.raises(InputError, match="identity is corrupt"):
        load_amended_run(directory)


def test_commands_report_a_lone_members_log_that_ends_before_its_snapshot(tmp_path):
    (peer,) = peers = create_mesh(tmp_path, [1]).peers
    with run_peers(peers, until_step=3):
        pass
    backup = shutil.copytree(peer.directory / "data", tmp_path / "backup")
    with run_peers(peers, until_step=16):
        wait_until((peer.directory / "data/snapshot-16").exists)
    shutil.copytree(backup, peer.directory / "data", dirs_exist_ok=True)
    with pytest.raises(InputError, match=r"ends at step 3; .*amendments"):
        load_amended_run(peer.directory)
    with run_peers(peers, until_step=16):
        pass
    load_amended_run(peer.directory)
