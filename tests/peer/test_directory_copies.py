"""Old copies of a peer's directory: moved away from, or restored from a backup."""

import shutil
import time
from pathlib import Path

import pytest

from burstmesh.config.members import Member
from burstmesh.peer.member_notices import format_notice, parse_notice
from burstmesh.peer.vote_digest import MEMBER_ID_LINK_NAME, MemberDigests, get_vote_digest_path
from burstmesh.storage.files import create_directory
from burstmesh.storage.votes import VoteFile
from tests.support.meshes import wait_until

RUN_KEY = bytes(32)


def open_vote_file(directory, run_key=RUN_KEY):
    digests, data_directory = (
        MemberDigests(directory, run_key),
        create_directory(directory / "data"),
    )
    digests.remove_other_digests()
    return VoteFile(data_directory, digests.open_directory())


@pytest.fixture
def original(tmp_path):
    """The files that identify a member, and one vote."""
    (directory := tmp_path / "original").mkdir()
    for name in ("certificate.pem", "founders.toml"):
        (directory / name).write_text(str(tmp_path))
    open_vote_file(directory).write(b"first vote")
    return directory


@pytest.mark.parametrize("is_earlier_release", [False, True])
def test_start_of_a_copy_voids_the_digest_of_its_original(original, tmp_path, is_earlier_release):
    assert open_vote_file(original).is_current
    if is_earlier_release:
        (get_vote_digest_path(original) / MEMBER_ID_LINK_NAME).unlink()
    copy = shutil.copytree(original, tmp_path / "copy")
    open_vote_file(copy).write(b"second vote")
    shutil.rmtree(copy)
    assert not open_vote_file(original).is_current


def test_another_run_of_the_same_key_voids_no_digest(original, tmp_path):
    open_vote_file(shutil.copytree(original, tmp_path / "other"), b"another run").write(b"vote")
    assert open_vote_file(original).is_current


@pytest.mark.parametrize("is_deleted", [False, True])
def test_digest_of_a_hidden_directory_is_no_orphan(original, tmp_path, is_deleted):
    """Another directory at an ancestor's path stands for another mount."""
    hidden = shutil.copytree(original, tmp_path / "mount" / "peer")
    open_vote_file(hidden, b"another run").write(b"vote")
    if is_deleted:
        shutil.rmtree(hidden)
    else:
        (tmp_path / "empty").mkdir()
        (tmp_path / "mount").rename(tmp_path / "covered")
        (tmp_path / "empty").rename(tmp_path / "mount")
    open_vote_file(original)
    assert get_vote_digest_path(hidden).exists() != is_deleted


def test_own_members_file_keeps_its_relative_path(original, monkeypatch):
    """The peer warns if it gets another path than its own."""
    (original / "members.toml").write_text("members = []")
    monkeypatch.chdir(original.parent)
    directory = Path(original.name)
    assert MemberDigests(directory, RUN_KEY).find_latest_members() == directory / "members.toml"


def test_notice_is_valid_only_for_its_run_recipient_and_step():
    member, other = (Member(name=name, certificate=name) for name in "ab")
    notice = format_notice(RUN_KEY, member, 7)
    assert parse_notice(RUN_KEY, member, notice) == 7
    assert parse_notice(RUN_KEY, other, notice) is None
    assert parse_notice(b"x" * 32, member, notice) is None
    assert [parse_notice(RUN_KEY, member, text) for text in ("9" + notice, "", "x")] == [None] * 3


def wait_for_file_clock(path):
    """Wait until the file system's coarse clock has passed the present time."""
    now = time.time()
    wait_until(lambda: path.touch() or path.stat().st_ctime > now)
