"""A lone directory of a release that could add members may be an old copy after a reboot."""

import shutil

import pytest

from burstmesh.config.members import load_members
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.identity import read_format_version
from tests.peer import test_stored_format, test_stored_format_3
from tests.peer.test_released_meshes import LATER_ARCHIVE_PATH
from tests.peer.test_stored_format_3 import peer_directory  # noqa: F401
from tests.support.member_histories import extract_histories
from tests.support.runs import list_checksums, run_cli
from tests.support.stored_runs import run_peer


def reboot_machine(directory):
    shutil.rmtree(get_vote_digest_path(directory))


def read_refusal(directory):
    return run_cli("peer", directory, "--workers", 0, expected_status=2, timeout_s=60).stderr


def test_restored_founder_is_refused_and_keeps_its_format(tmp_path):
    directory = extract_histories(tmp_path)["backup"][0].directory
    reboot_machine(directory)
    for _ in range(2):
        assert f"burstmesh fork {directory} --step 2" in read_refusal(directory)
    assert read_format_version(DiskDirectory(directory / "data")) == 3
    shutil.rmtree(directory / "data")
    assert "run `burstmesh init`" in read_refusal(directory)
    assert not (directory / "data").exists()


def test_later_members_outlast_the_reboot_after_a_first_start(tmp_path):
    directory = extract_histories(tmp_path)["backup"][0].directory
    OpenedPeer(tmp_path / "grown/a", PeerOptions())  # The same member, before its restore.
    OpenedPeer(directory, PeerOptions())
    assert len(load_members(directory / "members.toml")) == 3


def test_restored_founder_without_an_identity_is_refused(tmp_path):
    directory = extract_histories(tmp_path)["backup"][0].directory
    reboot_machine(directory)
    for path in directory.glob("data/identity*"):
        path.unlink()
    assert "the release that wrote it" in read_refusal(directory)


def test_lone_member_of_format_4_starts_after_a_reboot(tmp_path):
    directory = extract_histories(tmp_path, LATER_ARCHIVE_PATH)["4aa466f6-lone"][0].directory
    reboot_machine(directory)
    assert "a starts after step 5" in run_peer(directory, 8)


def check_fork(directory, target, step, last_step, expected_checksum):
    reboot_machine(directory)
    assert f"--step {step} --dir" in read_refusal(directory)
    run_cli("fork", directory, "--step", step, "--dir", target)
    (target / "peer.toml").write_text('name = "a"\n')  # Without `listen`, any free port.
    run_peer(target, last_step)
    assert list_checksums(target)[last_step - 1] == expected_checksum


def test_advised_fork_continues_format_1_with_its_checksums(tmp_path):
    directory = test_stored_format.create_peer_directory(tmp_path)
    check_fork(directory, tmp_path / "fork", 5, 8, test_stored_format.STEP_8_CHECKSUM)


@pytest.mark.usefixtures("peer_directory")
def test_advised_fork_continues_format_3_with_its_checksums(tmp_path):
    check_fork(tmp_path / "a", tmp_path / "fork", 7, 12, test_stored_format_3.STEP_12_CHECKSUM)
