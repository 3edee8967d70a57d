"""A log that is corrupt, and one whose old records are abbreviated."""

import os
import random
import shutil

import pytest

from burstmesh.errors import InputError
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import recompute_step, verify_directory
from burstmesh.storage import store
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import get_record_hash, is_abbreviated
from burstmesh.storage.reader import StepReader, StoredRun, read_steps
from burstmesh.testbed.simulator.disk import SimulatedDisk
from burstmesh.training.record import StepRecord, hash_record
from tests.support.runs import create_run, run_cli

STEP_COUNT = 70


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    root = tmp_path_factory.mktemp("trained")
    run = create_run(root, steps=STEP_COUNT, batch={"sequences": 2})
    run_reference(run, root / "reference", process_count=1)
    return run, root / "reference"


@pytest.fixture
def directory(trained, tmp_path):
    return shutil.copytree(trained[1], tmp_path / "copy")


def corrupt_entry(directory, step):
    contents = bytearray((directory / "data/log").read_bytes())
    contents[len(contents) // STEP_COUNT * (step - 1) + 100] ^= 1
    (directory / "data/log").write_bytes(contents)


def get_checksums(directory):
    return {step.step: step.checksum for step in read_steps(directory)}


@pytest.mark.parametrize("step", [1, 50, 64])
def test_export_reads_past_a_corrupt_record(directory, tmp_path, step):
    corrupt_entry(directory, step)
    output = run_cli("export", directory, "--output", tmp_path / "model").stdout
    assert f"exported step {STEP_COUNT} " in output
    result = run_cli("log", directory, expected_status=2)
    assert len(result.stdout.splitlines()) == STEP_COUNT - 1
    assert f"corrupt after step {step - 1}" in result.stderr


@pytest.mark.parametrize("step", [66, STEP_COUNT])
def test_export_refuses_a_corrupt_record_after_the_snapshot(directory, step):
    corrupt_entry(directory, step)
    with pytest.raises(InputError, match=f"step {step - 1}.*the kept steps are 16, 32, 48, 64"):
        StoredRun(directory).restore_kept_state()


@pytest.mark.parametrize("step", [0, 20, 67])
def test_truncated_log_is_refused_and_resumes_from_the_snapshots(trained, directory, step):
    path = directory / "data/log"
    os.truncate(path, path.stat().st_size // STEP_COUNT * step)
    with pytest.raises(InputError, match=f"log ends at step {step}"):
        StoredRun(directory).restore_kept_state()
    assert f"log ends at step {step}" in run_cli("log", directory, expected_status=2).stderr
    trained_steps = []
    run_reference(trained[0], directory, 1, on_step=lambda s: trained_steps.append(s.step))
    assert trained_steps == list(range(max(step, 48) + 1, STEP_COUNT + 1))
    assert get_checksums(directory).items() <= get_checksums(trained[1]).items()
    assert StoredRun(directory).restore_kept_state().state.step == STEP_COUNT


def test_snapshots_without_any_record_are_not_trained_over(trained, directory):
    """Format version 1 stored no log entry in a snapshot."""
    entry_bytes = (directory / "data/log").stat().st_size // STEP_COUNT
    for path in (directory / "data").glob("snapshot-*"):
        os.truncate(path, path.stat().st_size - entry_bytes)
    os.truncate(directory / "data/log", 0)
    with pytest.raises(InputError, match="has lost the records of its snapshots, up to step 64"):
        run_reference(trained[0], directory, 1)


def test_archived_run_keeps_its_hashes_and_can_be_recomputed(trained, tmp_path, monkeypatch):
    monkeypatch.setattr(store, "MAX_RECENT_LOG_BYTES", 0)
    reader, followed_steps = StepReader(tmp_path), []
    for until_step in (40, STEP_COUNT):
        run_reference(
            trained[0],
            tmp_path,
            1,
            until_step,
            lambda _: followed_steps.extend(step.step for step in reader.read_new_steps()),
        )
    assert followed_steps == list(range(1, STEP_COUNT + 1))
    assert get_checksums(tmp_path) == get_checksums(trained[1])
    stored, _, defects = verify_directory(tmp_path)
    assert defects == []
    original_log = StoredRun(trained[1]).store.log
    for step in followed_steps:
        record = stored.store.log.read_record(step)
        assert is_abbreviated(record) == (step < 48)
        assert get_record_hash(record) == hash_record(original_log.read_record(step))
    assert stored.restore_kept_state(32).head.record_hash == hash_record(
        original_log.read_record(32)
    )
    assert recompute_step([stored], 35) == []


def create_records(step_count, chunk_count):
    generator, records, parent_hash = random.Random(0), [], bytes(32)
    for step in range(1, step_count + 1):
        hashes = tuple(generator.randbytes(32) for _ in range(chunk_count))
        records.append(
            StepRecord(step, parent_hash, bytes(32), 2048, hashes, 1.0, 1.0, 1.0, 1.0, hashes[0])
        )
        parent_hash = hash_record(records[-1])
    return records


def test_archived_step_takes_under_250_bytes_for_a_large_model():
    disk = SimulatedDisk()
    log = RecordLog(disk, bytes(32))
    log.append(create_records(101, chunk_count=780), 0.0)
    entry_bytes = disk.used_bytes // 101
    log.archive_before(101, ())
    assert entry_bytes > 25_000
    assert disk.get_size("log") < 1.01 * entry_bytes
    assert disk.get_size("log-archive") < 100 * 250


def test_power_loss_at_any_point_of_archiving_loses_no_record():
    records, has_finished, change_limit = create_records(6, chunk_count=2), False, 0
    while not has_finished:
        for seed in range(5):
            disk, changes = SimulatedDisk(), iter(range(change_limit))
            log = RecordLog(disk, bytes(32))
            log.append(records, 0.0)
            disk.before_change = changes.__next__
            try:
                log.archive_before(5, {2})
                has_finished = True
            except StopIteration:
                pass
            disk.lose_power(random.Random(seed))
            log = RecordLog(disk, bytes(32))
            hashes = [get_record_hash(log.read_record(record.step)) for record in records]
            assert hashes == list(map(hash_record, records))
        change_limit += 1
    assert change_limit > 10


def test_corrupt_record_is_not_replaced_by_another_after_archiving():
    disk = SimulatedDisk()
    log = RecordLog(disk, bytes(32))
    log.append(create_records(6, chunk_count=2), 0.0)
    disk.write("log", disk.get_size("log") // 6 + 60, b"corrupt")
    assert log.read_record(2) is None
    log.archive_before(2, ())
    assert log.read_record(2) is None
    assert log.read_record(4).step == 4
