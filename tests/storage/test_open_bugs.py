"""Foreign and lost files that go unnoticed. docs/known-issues.md has a row for each."""

import contextlib
import shutil

import pytest

from burstmesh.errors import InputError
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from burstmesh.storage.reader import StoredRun, read_steps
from tests.storage.test_foreign_snapshots import start_peer, write_fork
from tests.support.runs import create_run

SETTINGS = {"steps": 40, "batch": {"sequences": 1}, "model": {"layers": 1}}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="neither run has a fork id")
def test_snapshot_that_differs_only_after_the_end_of_the_log_is_not_logged(tmp_path):
    run = create_run(tmp_path, **SETTINGS)
    amendments = [{"from_step": 25, "batch": {"sequences": 2}}]
    run_reference(run, tmp_path / "original", 1, 20)
    run_reference(create_run(tmp_path, amendments=amendments, **SETTINGS), tmp_path / "other", 1)
    shutil.copy(tmp_path / "other/data/snapshot-32", tmp_path / "original/data")
    assert start_peer(run, tmp_path / "original", 1).restored.head.step == 20


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a log has no fork id")
def test_log_of_a_forks_parent_adds_no_steps_to_the_fork(tmp_path):
    run_reference(create_run(tmp_path, **SETTINGS), tmp_path / "parent", 1, 20)
    write_fork(StoredRun(tmp_path / "parent"), tmp_path / "fork", 16)
    for path in tmp_path.glob("parent/data/log*"):
        shutil.copy(path, tmp_path / "fork/data")
    with contextlib.suppress(InputError):
        assert len(read_steps(tmp_path / "fork")) <= 16


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a pruned snapshot")
def test_verify_reports_a_lost_snapshot_while_the_latest_has_no_marker(tmp_path):
    run_reference(create_run(tmp_path, **SETTINGS), directory := tmp_path / "run", 1)
    (marker_path,) = directory.glob("data/verified-32-*")
    marker_path.unlink()
    (directory / "data/snapshot-16").unlink()
    assert verify_directory(directory)[2]
