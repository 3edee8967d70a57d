"""Restoring a state while the files that it is restored from become corrupt."""

import pytest

from burstmesh.directory.startup import open_run
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.snapshots import SnapshotFiles, compute_header
from burstmesh.training.transition import Transition
from tests.support.runs import create_run


@pytest.mark.parametrize(
    ("step_count", "owner", "method_name"), [(1, Transition, "apply"), (16, SnapshotFiles, "load")]
)
def test_head_matches_the_state_if_its_record_becomes_corrupt_during_the_restore(
    tmp_path, monkeypatch, step_count, owner, method_name
):
    run, directory = create_run(tmp_path, steps=step_count), tmp_path / "reference"
    run_reference(run, directory, 1)
    log_path, method = directory / "data" / "log", getattr(owner, method_name)
    contents = log_path.read_bytes()

    def corrupt_last_record(*arguments):
        log_path.write_bytes(contents[:-1] + bytes([contents[-1] ^ 255]))
        return method(*arguments)

    monkeypatch.setattr(owner, method_name, corrupt_last_record)
    opened = open_run(run, get_layout(run), directory)
    assert opened.store.log.read_record(step_count) is None
    assert opened.restored.head.step == compute_header(opened.restored.state).step == step_count
