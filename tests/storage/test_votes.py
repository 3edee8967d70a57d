import shutil

import pytest

from burstmesh.storage.files import create_directory
from burstmesh.storage.votes import VoteFile


def open_votes(root):
    return VoteFile(create_directory(root / "data"), create_directory(root / "witness"))


def test_restart_is_current(tmp_path):
    votes = open_votes(tmp_path)
    assert (votes.stored_state, votes.is_current) == (None, False)
    votes.write(b"a long first state")
    votes.write(b"second")
    votes.write(b"third")
    votes = open_votes(tmp_path)
    assert (votes.stored_state, votes.is_current) == (b"third", True)


def test_restored_disk_is_not_current(tmp_path):
    votes = open_votes(tmp_path)
    votes.write(b"old")
    shutil.copytree(tmp_path / "data", tmp_path / "backup")
    votes.write(b"new")
    shutil.copytree(tmp_path / "backup", tmp_path / "data", dirs_exist_ok=True)
    (tmp_path / "data/vote-0").unlink()
    votes = open_votes(tmp_path)
    assert (votes.stored_state, votes.is_current) == (b"old", False)


def test_reboot_is_not_current(tmp_path):
    open_votes(tmp_path).write(b"state")
    shutil.rmtree(tmp_path / "witness")
    votes = open_votes(tmp_path)
    assert (votes.stored_state, votes.is_current) == (b"state", False)


@pytest.mark.parametrize(("operation", "expected_state"), [("write", b"old"), ("sync", b"new")])
def test_kill_during_a_write_is_current(tmp_path, monkeypatch, operation, expected_state):
    directory = create_directory(tmp_path / "data")
    votes = VoteFile(directory, create_directory(tmp_path / "witness"))
    votes.write(b"old")

    def interrupt(*_):
        raise InterruptedError

    monkeypatch.setattr(directory, operation, interrupt)
    with pytest.raises(InterruptedError):
        votes.write(b"new")
    votes = open_votes(tmp_path)
    assert (votes.stored_state, votes.is_current) == (expected_state, True)


def test_votes_go_on_after_the_witness_is_deleted(tmp_path):
    votes = open_votes(tmp_path)
    shutil.rmtree(tmp_path / "witness")
    votes.write(b"state")
    votes = open_votes(tmp_path)
    assert (votes.stored_state, votes.is_current) == (b"state", False)
