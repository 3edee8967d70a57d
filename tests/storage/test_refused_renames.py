"""A directory whose disk refuses the rename of an old snapshot stays valid."""

import contextlib

import pytest

from burstmesh.directory.startup import open_run
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from burstmesh.storage.files import DiskFullError, WriteError
from tests.support.runs import create_run


@pytest.mark.parametrize(
    ("error_type", "keep_interval_steps", "snapshot_steps"),
    [(WriteError, None, [16, 32]), (DiskFullError, None, [32]), (DiskFullError, 16, [16, 32])],
)
def test_verify_passes_after_failed_pruning(
    tmp_path, error_type, keep_interval_steps, snapshot_steps
):
    run, directory = create_run(tmp_path, steps=33, batch={"sequences": 1}), tmp_path / "run"
    run_reference(run, directory, 1)
    opened = open_run(run, get_layout(run), directory, keep_interval_steps=keep_interval_steps)
    assert opened.store.snapshots.list_steps() == [16, 32]

    def refuse_rename(name, new_name):
        raise error_type(f"cannot write {new_name}")

    opened.directory.rename = refuse_rename
    with contextlib.suppress(WriteError):
        opened.store.prune_behind(32)
    assert opened.store.snapshots.list_steps() == snapshot_steps
    assert (17 in opened.store.gradients.list_steps()) == (error_type is WriteError)
    assert verify_directory(directory)[2] == []
