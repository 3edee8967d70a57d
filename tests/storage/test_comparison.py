"""`verify` compares whole records within a mesh, and only the models between meshes."""

import shutil

import pytest
from msgspec.structs import replace

from burstmesh.config.members import load_members
from burstmesh.reference.verify import compare_runs
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import LogEntry
from burstmesh.storage.reader import StoredRun, open_data
from tests.peer.test_stored_format_3 import FIXTURE_DIRECTORY
from tests.support.runs import run_cli


@pytest.mark.parametrize("is_same_mesh", [False, True])
def test_histories_that_differ_only_in_their_members(tmp_path, is_same_mesh):
    for name in ("first", "second"):
        options = ["--dir", tmp_path / name, "--peer", "a=127.0.0.1:1"]
        run_cli("init", FIXTURE_DIRECTORY / "run.toml", *options)
        shutil.copytree(FIXTURE_DIRECTORY / "data", tmp_path / name / "a/data")
    first, second = tmp_path / "first/a", tmp_path / "second/a"
    data, identity = open_data(second)
    log = RecordLog(data, identity.fingerprint)
    members = load_members(second / "founders.toml")
    log.add_entries([LogEntry(replace(log.read_record(7), members=members), 0.0)])
    if is_same_mesh:
        shutil.copy(first / "founders.toml", second)
    expected = [f"{second} and {first} differ at step 7"] if is_same_mesh else []
    assert compare_runs([StoredRun(first), StoredRun(second)]) == expected
