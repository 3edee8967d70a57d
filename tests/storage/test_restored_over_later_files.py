"""A member's backup is unpacked over its directory, which keeps the later snapshots."""

import shutil

import msgspec
import pytest
from msgspec.structs import replace

from burstmesh.directory.startup import open_run
from burstmesh.mesh.consensus.paxos import Ballot, Proposal, VoteState
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.reader import StoredRun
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


@pytest.mark.parametrize("is_accepted", [False, True])
@pytest.mark.parametrize("damage", ["corrupt", "deleted", "restored"])
def test_snapshot_of_the_accepted_record_repairs_only_a_damaged_log(tmp_path, damage, is_accepted):
    """The vote for step 16 has `committed_step=15`. A restored log may precede that decision."""
    run = create_run(tmp_path, steps=50, batch={"sequences": 1}, model={"layers": 1})
    run_reference(run, directory := tmp_path / "peer", 1, 15)
    earlier_log = (log_path := directory / "data/log").read_bytes()
    run_reference(run, directory, 1, 16)
    record = StoredRun(directory).store.log.read_record(16)
    accepted = Proposal(Ballot(), record if is_accepted else replace(record, loss=0.0))
    vote = msgspec.msgpack.encode(VoteState(accepted=accepted, committed_step=15))
    VoteFile(DiskDirectory(directory / "data"), None).write(vote)
    contents = bytearray(log_path.read_bytes())
    contents[-20] ^= 1
    log_path.unlink()
    if damage != "deleted":
        log_path.write_bytes(contents if damage == "corrupt" else earlier_log)
    opened = open_run(run, get_layout(run), directory, member_count=3)
    is_logged = is_accepted and damage != "restored"
    assert (opened.store.log.head.step == 16) == (opened.restored.head.step == 16) == is_logged
