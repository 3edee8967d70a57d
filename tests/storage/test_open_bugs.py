"""Foreign and lost files that go unnoticed. docs/known-issues.md has a row for each."""

import pytest

from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from tests.support.runs import create_run

SETTINGS = {"steps": 40, "batch": {"sequences": 1}, "model": {"layers": 1}}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like a pruned snapshot")
def test_verify_reports_a_lost_snapshot_while_the_latest_has_no_marker(tmp_path):
    run_reference(create_run(tmp_path, **SETTINGS), directory := tmp_path / "run", 1)
    (marker_path,) = directory.glob("data/verified-32-*")
    marker_path.unlink()
    (directory / "data/snapshot-16").unlink()
    assert verify_directory(directory)[2]
