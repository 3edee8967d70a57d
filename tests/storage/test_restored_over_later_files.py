"""A member's backup is unpacked over its directory, which keeps the later snapshots."""

import shutil

import msgspec
import pytest

from burstmesh.directory.startup import open_run
from burstmesh.mesh.consensus.paxos import VoteState
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.votes import VoteFile
from tests.support.runs import create_run


@pytest.mark.parametrize(
    ("voted_step", "restored_pattern", "expected_step"),
    [(20, "*", 20), (23, "*", 20), (48, "*", 20), (49, "*", 20), (49, "log", 48)],
)
def test_later_snapshot_is_logged_only_if_the_log_has_lost_steps(
    tmp_path, voted_step, restored_pattern, expected_step
):
    """A live backup's vote is ahead of its log. Restoring `log` alone removes its end."""
    run = create_run(tmp_path, steps=50, batch={"sequences": 1}, model={"layers": 1})
    run_reference(run, directory := tmp_path / "peer", 1, 20)
    shutil.copytree(directory, tmp_path / "backup")
    run_reference(run, directory, 1)
    for path in tmp_path.glob(f"backup/data/{restored_pattern}"):
        shutil.copy(path, directory / "data")
    vote = msgspec.msgpack.encode(VoteState(committed_step=voted_step))
    VoteFile(DiskDirectory(directory / "data"), None).write(vote)
    opened = open_run(run, get_layout(run), directory, member_count=3)
    assert opened.restored.head.step == opened.store.log.head.step == expected_step
    assert bool(opened.store.log.list_lost_steps()) == (expected_step > 20)


@pytest.mark.parametrize(("voted_step", "expected_step"), [(15, 15), (16, 16)])
@pytest.mark.parametrize("last_step", [16, 33])
def test_snapshot_of_the_next_step_is_logged_only_if_the_vote_shows_its_commit(
    tmp_path, last_step, voted_step, expected_step
):
    """After a restore of every member, the mesh may decide that step differently."""
    run = create_run(tmp_path, steps=50, batch={"sequences": 1}, model={"layers": 1})
    run_reference(run, directory := tmp_path / "peer", 1, 15)
    shutil.copytree(directory, tmp_path / "backup")
    run_reference(run, directory, 1, last_step)
    shutil.copytree(tmp_path / "backup", directory, dirs_exist_ok=True)
    vote = msgspec.msgpack.encode(VoteState(committed_step=voted_step))
    VoteFile(DiskDirectory(directory / "data"), None).write(vote)
    opened = open_run(run, get_layout(run), directory, member_count=3)
    assert opened.restored.head.step == opened.store.log.head.step == expected_step
