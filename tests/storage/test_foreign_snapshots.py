"""A snapshot of another fork or run in `data/` is never taken for a committed step."""

import shutil

import pytest
from msgspec.structs import replace

from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from burstmesh.storage import identity
from burstmesh.storage.files import DiskDirectory, create_directory
from burstmesh.storage.fork import write_fork_data
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import LogEntry, StoredData, abbreviate_record
from burstmesh.storage.reader import StoredRun, check_log, read_steps
from tests.storage.test_log import corrupt_entry
from tests.support.runs import create_run

SETTINGS = {"steps": 70, "batch": {"sequences": 1}, "model": {"layers": 1}}


@pytest.fixture(scope="module", params=[4, 5], ids="format_{}".format)
def trained(tmp_path_factory, request):
    """Two runs with one fingerprint, which differ from step 5 on.

    Format 4 ignores the tags of reference runs, so only their records tell them apart.
    """
    root = tmp_path_factory.mktemp("trained")
    run = create_run(root, **SETTINGS)
    amendments = [{"from_step": 5, "batch": {"sequences": 2}}]
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(identity, "FORMAT_VERSION", request.param)
        run_reference(create_run(root, amendments=amendments, **SETTINGS), root / "amended", 1)
        run_reference(run, root / "short", 1, 20)
    run_reference(run, shutil.copytree(root / "short", root / "complete"), 1)
    return run, root


def start_peer(run, directory, member_count, fork_id=""):
    return open_run(run, get_layout(run), directory, member_count=member_count, fork_id=fork_id)


@pytest.mark.parametrize("member_count", [None, 1, 3])
def test_later_snapshot_with_other_amendments_is_not_logged(
    trained, tmp_path, caplog, member_count
):
    run, root = trained
    directory = shutil.copytree(root / "short", tmp_path / "copy")
    shutil.copy(root / "amended/data/snapshot-64", directory / "data")
    assert start_peer(run, directory, member_count).restored.head.step == 20
    assert read_steps(directory) == read_steps(root / "short")
    assert "the snapshot of step 64 belongs to another run or fork" in caplog.text


@pytest.mark.parametrize("member_count", [1, 3])
def test_later_snapshot_of_a_forks_parent_is_not_logged(trained, tmp_path, member_count):
    run, root = trained
    write_fork(StoredRun(root / "complete"), tmp_path, 16)
    shutil.copy(root / "complete/data/snapshot-64", tmp_path / "data")
    opened = start_peer(run, tmp_path, member_count, "fork")
    assert (opened.restored.head.step, opened.store.log.head.step) == (16, 16)


@pytest.mark.parametrize("step", [16, 63])
def test_later_snapshot_without_a_fork_id_is_foreign_in_a_fork(
    trained, tmp_path, monkeypatch, step
):
    """Earlier releases wrote none. The parent's step 64 also continues a fork's step 63."""
    run, root = trained
    with monkeypatch.context() as patch:  # Format 5 would refuse it in the parent too.
        patch.setattr(identity, "FORMAT_VERSION", 4)
        run_reference(run, tmp_path / "parent", 1, step)
        write_fork(StoredRun(tmp_path / "parent"), tmp_path, step)
    entry = replace(StoredRun(root / "complete").store.snapshots.read_log_entry(64), fork_id=None)
    assert StoredRun(tmp_path).store.is_foreign_entry(entry)
    assert not StoredRun(tmp_path / "parent").store.is_foreign_entry(entry)


def test_snapshot_with_another_record_does_not_replace_a_lost_one(trained, tmp_path):
    run, root = trained
    directory = shutil.copytree(root / "complete", tmp_path / "copy")
    shutil.copy(root / "amended/data/checkpoint-32", directory / "data")
    corrupt_entry(directory, 32)
    with pytest.raises(InputError, match="reconstruct only step 16"):
        StoredRun(directory).restore_kept_state(32)
    assert start_peer(run, directory, 1).store.log.list_lost_steps() == [32]


def test_snapshot_with_another_record_does_not_complete_an_abbreviated_one(trained, tmp_path):
    """Two forks can have equal states and different records."""
    directory = shutil.copytree(trained[1] / "complete", tmp_path / "copy")
    log = RecordLog(DiskDirectory(directory / "data"), StoredRun(directory).identity.fingerprint)
    record = log.read_record(32)
    for logged, expected in ((record, record), (replace(record, parent_hash=bytes(32)), None)):
        log.add_entries([LogEntry(abbreviate_record(logged), 0.0, StoredData.NOTHING)])
        assert StoredRun(directory).store.read_snapshot_record(32) == expected


def write_fork(parent, directory, step):
    write_fork_data(
        create_directory(directory / "data"),
        parent.layout,
        replace(parent.identity, fork_id="fork"),
        parent.store.log,
        parent.store.log.read_record(step),
        parent.restore_kept_state(step).state,
    )


def copy_markers(source, target):
    paths = list((source / "data").glob("verified-*"))
    assert paths
    for path in paths:
        shutil.copy(path, target / "data")


def test_markers_of_a_forks_parent_name_no_missing_snapshot(trained, tmp_path):
    """The states of both are equal, but only the parent has had those snapshots."""
    parent_directory = trained[1] / "complete"
    write_fork(StoredRun(parent_directory), tmp_path, 70)
    copy_markers(parent_directory, tmp_path)
    assert verify_directory(tmp_path)[2] == []


def test_markers_of_a_fork_without_an_id_name_no_missing_snapshot(trained, tmp_path):
    root = trained[1]
    directory = shutil.copytree(root / "complete", tmp_path / "copy")
    amendments = [{"from_step": 5, "batch": {"sequences": 2}}]
    run_reference(create_run(root, amendments=amendments, **SETTINGS), tmp_path / "other", 1, 33)
    (directory / "data/checkpoint-32").unlink()
    (directory / "data/checkpoint-16").unlink()
    copy_markers(tmp_path / "other", directory)
    assert verify_directory(directory)[2] == []


def test_foreign_snapshot_is_not_missing_once_it_is_moved_away(trained, tmp_path):
    run, root = trained
    directory = shutil.copytree(root / "complete", tmp_path / "copy")
    path = shutil.copy(root / "amended/data/checkpoint-32", directory / "data/snapshot-32")
    (directory / "data/checkpoint-32").unlink()
    start_peer(run, directory, 1)
    path.unlink()
    assert verify_directory(directory)[2] == []


def test_later_foreign_snapshot_is_no_evidence_of_committed_steps(trained, tmp_path):
    directory = shutil.copytree(trained[1] / "short", tmp_path / "copy")
    shutil.copy(trained[1] / "amended/data/snapshot-64", directory / "data")
    check_log(directory)
    assert StoredRun(directory).restore_kept_state().head.step == 20
    assert verify_directory(directory)[2] == [
        f"{directory}: the snapshot of step 64 belongs to another run or fork"
    ]

    shutil.copy(trained[1] / "complete/data/snapshot-64", directory / "data")
    with pytest.raises(InputError, match="step 63 was committed, but log ends at step 20"):
        check_log(directory)


def test_snapshot_that_differs_only_after_the_end_of_the_log_is_not_logged(tmp_path):
    run = create_run(tmp_path, **SETTINGS)
    amendments = [{"from_step": 25, "batch": {"sequences": 2}}]
    run_reference(run, tmp_path / "original", 1, 20)
    run_reference(
        create_run(tmp_path, amendments=amendments, **SETTINGS), tmp_path / "other", 1, 33
    )
    shutil.copy(tmp_path / "other/data/snapshot-32", tmp_path / "original/data")
    assert start_peer(run, tmp_path / "original", 1).restored.head.step == 20
