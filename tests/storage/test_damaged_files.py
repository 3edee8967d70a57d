"""Damage is reported, and a start keeps whatever is intact."""

import os
import shutil

import pytest
from msgspec.structs import replace

from burstmesh.directory.startup import open_run
from burstmesh.model.engines import get_layout
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from burstmesh.storage.frames import read_frame
from burstmesh.storage.log_entries import LogEntry, StoredData, abbreviate_record
from burstmesh.storage.reader import StoredRun
from tests.storage.test_log import STEP_COUNT, corrupt_entry
from tests.storage.test_store import flip_byte
from tests.support.runs import create_run, run_cli


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    root = tmp_path_factory.mktemp("trained")
    run = create_run(root, steps=STEP_COUNT, batch={"sequences": 1})
    run_reference(run, root / "reference", process_count=1)
    return run, root / "reference"


@pytest.fixture
def directory(trained, tmp_path):
    return shutil.copytree(trained[1], tmp_path / "copy")


@pytest.fixture
def start_peer(trained, directory):
    run = trained[0]
    return lambda member_count: open_run(run, get_layout(run), directory, member_count=member_count)


def remove_entry_copy(directory, name):
    stored = StoredRun(directory)
    header_frame = read_frame(stored.view, name, 12 * stored.layout.size)
    os.truncate(directory / "data" / name, header_frame.end)


def test_member_with_a_corrupt_old_record_keeps_every_kept_step(directory, start_peer):
    corrupt_entry(directory, 5)
    opened = start_peer(3)
    assert opened.store.log.list_lost_steps() == [5]
    assert (opened.restored.snapshot_step, opened.restored.head.step) == (64, STEP_COUNT)
    stored = StoredRun(directory)
    assert stored.list_kept_steps() == [16, 32, 48, 64, STEP_COUNT]
    assert stored.restore_kept_state().state.step == STEP_COUNT


@pytest.mark.parametrize("member_count", [1, 3])
def test_record_of_a_checkpoint_is_logged_before_the_peer_resumes_from_it(
    directory, start_peer, member_count
):
    log_path = directory / "data/log"
    os.truncate(log_path, log_path.stat().st_size // STEP_COUNT * 20)
    for path in directory.glob("data/snapshot-*"):
        path.unlink()
    opened = start_peer(member_count)
    assert opened.restored.head == opened.store.log.head
    assert opened.restored.head.step == 32


def test_start_gives_a_checkpoint_a_copy_of_its_record(directory, start_peer):
    """Earlier releases stored none in a fetched snapshot."""
    remove_entry_copy(directory, "checkpoint-32")
    start_peer(3)
    corrupt_entry(directory, 32)
    assert StoredRun(directory).restore_kept_state(32).state.step == 32


def test_checkpoint_with_a_corrupt_copy_of_its_record_is_repaired(directory, start_peer):
    flip_byte(directory / "data/checkpoint-32", -1)
    assert "the snapshot of step 32" in verify_directory(directory)[2][0]
    start_peer(1).store.scrub_checkpoints(64)
    stored, _, defects = verify_directory(directory)
    assert (32 in stored.list_kept_steps(), defects) == (True, [])


def test_complete_record_of_a_checkpoint_returns_from_the_discarded_entries(directory, start_peer):
    """Earlier releases discarded the entries, and fetched them again in abbreviated form."""
    log = start_peer(3).store.log
    remove_entry_copy(directory, "checkpoint-32")
    shutil.copy(directory / "data/log", directory / "data/log-discarded")
    log.add_entries([LogEntry(abbreviate_record(log.read_record(32)), 0.0, StoredData.NOTHING)])
    assert "step 32 has lost its complete record" in verify_directory(directory)[2][0]
    start_peer(3)
    assert StoredRun(directory).restore_kept_state(32).state.step == 32


def test_repair_refuses_a_record_that_its_successor_does_not_name(trained, directory, start_peer):
    entry = StoredRun(trained[1]).store.log.read_entry(5)
    corrupt_entry(directory, 5)
    log = start_peer(3).store.log
    log.repair_entries([replace(entry, record=replace(entry.record, loss=0.0))], is_committed=True)
    assert log.list_lost_steps() == [5]
    log.repair_entries([entry], is_committed=True)
    assert (log.list_lost_steps(), log.held_step) == ([], STEP_COUNT)
    assert verify_directory(directory)[2] == []


def test_snapshot_that_an_earlier_release_has_pruned_is_not_missing(directory, start_peer):
    """That release leaves the marker of step 48, and writes none for step 64."""
    for path in (directory / "data/snapshot-48", *directory.glob("data/verified-64-*")):
        path.unlink()
    for step in range(49, 65):
        (directory / f"data/gradient-{step}").unlink()
    assert verify_directory(directory)[2] == []
    start_peer(1)
    assert verify_directory(directory)[2] == []
    assert list(directory.glob("data/verified-64-*"))


def test_verify_reports_a_lost_snapshot_while_the_latest_has_no_marker(directory):
    for path in (directory / "data/snapshot-48", *directory.glob("data/verified-64-*")):
        path.unlink()
    assert verify_directory(directory)[2] == [f"{directory}: the snapshot of step 48 is missing"]


@pytest.mark.parametrize("step", [48, 64])
def test_verify_reports_a_missing_snapshot(directory, step):
    (directory / f"data/snapshot-{step}").unlink()
    assert verify_directory(directory)[2] == [
        f"{directory}: the snapshot of step {step} is missing"
    ]


@pytest.mark.parametrize("name", ["identity", "identity-copy"])
def test_corrupt_identity_is_reported_and_restored_from_its_copy(directory, start_peer, name):
    flip_byte(directory / "data" / name, 100)
    assert len(run_cli("log", directory).stdout.splitlines()) == STEP_COUNT
    assert verify_directory(directory)[2] == [f"{directory}: the file {name} is corrupt"]
    start_peer(1)
    assert verify_directory(directory)[2] == []


def test_lost_identity_is_not_taken_for_a_new_directory(directory, start_peer):
    for path in directory.glob("data/identity*"):
        path.unlink()
    assert "identity is corrupt or missing" in run_cli("log", directory, expected_status=2).stderr
    assert start_peer(1).restored.head.step == STEP_COUNT


def test_export_during_a_download_gives_the_held_step(trained, tmp_path):
    run = trained[0]
    run_reference(run, tmp_path, 1, 3)
    records = list(map(StoredRun(trained[1]).store.log.read_record, range(4, 16)))
    open_run(run, get_layout(run), tmp_path).store.log.append(records, 0.0, StoredData.NOTHING)
    assert StoredRun(tmp_path).restore_kept_state().state.step == 3
