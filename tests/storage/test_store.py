import re
import shutil

import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.storage import identity
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.log import RecordLog
from burstmesh.storage.reader import StepReader, StoredRun, read_steps
from tests.support.runs import create_run, run_cli

STEP_COUNT = 36


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    root = tmp_path_factory.mktemp("trained")
    run = create_run(root, steps=STEP_COUNT)
    run_reference(run, root / "reference", process_count=2)
    return run, root / "reference"


@pytest.fixture
def directory(trained, tmp_path):
    return shutil.copytree(trained[1], tmp_path / "copy")


def flip_byte(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 0x10
    path.write_bytes(data)


def get_checksums(directory):
    return [step.checksum for step in read_steps(directory)]


def test_two_snapshots_and_later_gradients_are_kept(directory):
    names = {re.sub("-[0-9a-f]{16}$", "", path.name) for path in (directory / "data").iterdir()}
    gradients = {f"gradient-{step}" for step in range(17, STEP_COUNT + 1)}
    snapshots = {f"{prefix}-{step}" for prefix in ("snapshot", "verified") for step in (16, 32)}
    assert names == {"identity", "identity-copy", "log", *snapshots, *gradients}


def test_corrupt_snapshot_falls_back_to_the_older_one(trained, directory):
    flip_byte(directory / "data/snapshot-32", 1000)
    restored = open_run(trained[0], get_layout(trained[0]), directory).restored
    assert (restored.snapshot_step, restored.head.step) == (16, STEP_COUNT)


@pytest.mark.parametrize(
    ("name", "offset"), [("gradient-34", 200), ("log", -3000), ("log", -1), ("snapshot-32", -1)]
)
def test_verify_reports_corruption_and_training_repairs_it(trained, directory, name, offset):
    flip_byte(directory / "data" / name, offset)
    assert "mismatch" in run_cli("verify", directory, expected_status=1).stdout
    run_reference(trained[0], directory, process_count=1)
    assert get_checksums(directory) == get_checksums(trained[1])
    assert StoredRun(directory).restore_kept_state().state.step == STEP_COUNT


@pytest.mark.parametrize("step", [1, 34, STEP_COUNT])
def test_corrupt_entry_length_is_not_taken_for_a_torn_append(trained, directory, step):
    path = directory / "data/log"
    flip_byte(path, path.stat().st_size // STEP_COUNT * (step - 1) + 2)
    output = run_cli("verify", directory, expected_status=1).stdout
    assert f"the file log is corrupt after step {step - 1}" in output


def test_torn_append_is_not_corruption(trained, directory):
    contents = (directory / "data/log").read_bytes()
    for missing_bytes in range(1, len(contents) // STEP_COUNT):
        (directory / "data/log").write_bytes(contents[:-missing_bytes])
        data = DiskDirectory(directory / "data")
        assert not RecordLog(data, identity.read_identity(data).fingerprint).has_corrupt_tail()


def test_state_behind_the_log_is_not_exported(directory):
    (directory / "data/gradient-35").unlink()
    with pytest.raises(InputError, match="reconstruct only step 34"):
        StoredRun(directory).restore_kept_state()


def test_verify_recomputes_stored_and_pruned_steps(trained, directory):
    for step in (3, 35):
        result = run_cli("verify", directory, trained[1], "--recompute", step)
        assert f"recomputing step {step} from the corpus gives" in result.stdout


def test_verify_names_the_setting_in_which_runs_differ(directory, tmp_path):
    run_reference(create_run(tmp_path, steps=STEP_COUNT, seed=2), tmp_path / "other", 1, 1)
    assert "seed" in run_cli("verify", directory, tmp_path / "other", expected_status=1).stdout


def test_directory_of_another_run_is_refused_and_unchanged(directory, tmp_path):
    before = {path.name: path.read_bytes() for path in (directory / "data").iterdir()}
    with pytest.raises(InputError, match="seed is 1 there and 2 here"):
        run_reference(create_run(tmp_path, steps=STEP_COUNT, seed=2), directory, process_count=1)
    assert before == {path.name: path.read_bytes() for path in (directory / "data").iterdir()}


def test_later_format_version_is_refused(directory, monkeypatch):
    monkeypatch.setattr(identity, "FORMAT_VERSION", 1)
    with pytest.raises(InputError, match="format version 6"):
        read_steps(directory)


def test_step_reader_restarts_when_the_log_is_replaced(trained, tmp_path):
    reader = StepReader(tmp_path)
    assert reader.read_new_steps() == []
    for until_step, expected_steps in [(2, [1, 2]), (2, []), (3, [3])]:
        run_reference(trained[0], tmp_path, 1, until_step)
        assert [step.step for step in reader.read_new_steps()] == expected_steps
    shutil.rmtree(tmp_path / "data")
    run_reference(trained[0], tmp_path, 1, 1)
    assert [step.step for step in reader.read_new_steps()] == [1]


@settings(deadline=None, max_examples=300)
@given(st.data())
def test_damaged_log_loses_exactly_the_damaged_records(trained, tmp_path_factory, data):
    original = DiskDirectory(trained[1] / "data")
    fingerprint = identity.read_identity(original).fingerprint
    contents = (trained[1] / "data/log").read_bytes()
    offset = data.draw(st.integers(0, len(contents) - 1))
    damage = data.draw(st.binary(max_size=80).filter(lambda b: b[:1] != contents[offset:][:1]))
    tail = contents[offset + len(damage) :] if damage and data.draw(st.booleans()) else b""
    path = tmp_path_factory.mktemp("log")
    damaged = contents[:offset] + damage + tail
    (path / "log").write_bytes(damaged)

    log = RecordLog(DiskDirectory(path), fingerprint)
    original_log, entry_bytes = RecordLog(original, fingerprint), len(contents) // STEP_COUNT
    for step in range(1, STEP_COUNT + 1):
        span = slice((step - 1) * entry_bytes, step * entry_bytes)
        expected = original_log.read_record(step) if damaged[span] == contents[span] else None
        assert log.read_record(step) == expected
