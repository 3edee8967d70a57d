"""hosts.json and its copy, after restores, readmissions and failed writes of the copy."""

import shutil

import pytest
from msgspec.structs import replace

from burstmesh.directory.fault_record_file import (
    FAULT_RECORDS_FILE_NAME,
    copy_fault_records,
    open_fault_records,
    readmit_host,
)
from burstmesh.pool.fault_records import FaultRecord, FaultRecords
from burstmesh.transfer.messages import Host
from tests.support.faulty_hosts import PilotPool
from tests.support.pool_simulation import SHARD_S

QUARANTINE = FaultRecord(Host("quarantined"), "differed")


def create_exclusion(name):
    return FaultRecord(Host(name), "failed", frozenset([(name, "")]))


class RecordFiles:
    def __init__(self, root):
        self.directory, self.copy_directory, self._backup = root, root / "copy", root / "backup"
        self.copy_directory.mkdir()

    def open_storage(self, *write_copy):
        def submit_write(write, on_saved):
            write()
            on_saved()

        return open_fault_records(
            self.directory, submit_write, lambda: self.copy_directory, *write_copy
        )

    def save_records(self, *write_copy, **changes):
        storage = self.open_storage(*write_copy)
        storage.save(replace(storage.initial, **changes), lambda: None)

    def exclude_hosts(self, *names):
        self.save_records(exclusions=tuple(map(create_exclusion, names)))

    def list_excluded(self):
        return [exclusion.host.name for exclusion in self.open_storage().initial.exclusions]

    def create_backup(self):
        self.save_records()
        shutil.copy(self.directory / FAULT_RECORDS_FILE_NAME, self._backup)

    def restore_backup(self):
        shutil.copy(self._backup, self.directory / FAULT_RECORDS_FILE_NAME)


@pytest.fixture
def files(tmp_path):
    return RecordFiles(tmp_path)


@pytest.mark.parametrize("is_restored", [False, True])
def test_a_readmission_without_access_to_the_copy_takes_effect(files, is_restored):
    files.exclude_hosts("first")
    files.create_backup()
    files.exclude_hosts("first", "second")
    if is_restored:
        files.restore_backup()
    readmit_host(files.directory, "first")
    assert files.list_excluded() == ["second"]


def test_a_readmission_of_unlisted_hosts_without_access_to_the_copy_takes_effect(files):
    files.save_records(is_incomplete=True)
    readmit_host(files.directory, None)
    assert not files.open_storage().initial.is_incomplete


def test_a_restored_readmission_does_not_end_a_later_exclusion(files):
    files.exclude_hosts("first")
    readmit_host(files.directory, "first")
    files.create_backup()
    files.exclude_hosts("first")
    files.restore_backup()
    assert files.list_excluded() == ["first"]


def test_a_backup_from_before_a_readmission_does_not_exclude_the_host_again(files):
    storage = files.open_storage()
    storage.save(storage.initial.add_exclusion(create_exclusion("first")), lambda: None)
    files.create_backup()
    readmit_host(files.directory, "first", files.copy_directory)
    files.restore_backup()
    assert not files.list_excluded()


def test_a_late_copy_of_a_readmission_does_not_end_a_new_equal_exclusion():
    original, restored = (FaultRecords().add_exclusion(create_exclusion("first")) for _ in range(2))
    original = original.readmit_host("first")
    restored = restored.merge_copy(original)
    assert restored.exclusions
    assert not restored.readmit_host("first").merge_copy(original).exclusions


def test_a_readmission_keeps_the_copy_of_other_exclusions(files):
    files.create_backup()
    files.exclude_hosts("first", "second")
    readmit_host(files.directory, "second", files.copy_directory)
    files.restore_backup()
    assert files.list_excluded() == ["first"]


def test_a_pool_without_workers_saves_what_a_restored_file_lacks(files):
    files.create_backup()
    files.exclude_hosts("first")
    files.restore_backup()
    PilotPool(1, [], fault_record_storage=files.open_storage()).advance_time(SHARD_S)
    saved = open_fault_records(files.directory, None).initial
    assert saved.exclusions == (create_exclusion("first"),)


def test_a_start_writes_a_missing_copy(files):
    files.create_backup()
    files.exclude_hosts("first")
    (files.copy_directory / FAULT_RECORDS_FILE_NAME).unlink()
    files.open_storage()
    files.restore_backup()
    assert files.list_excluded() == ["first"]


def test_an_outdated_copy_restores_no_ended_quarantine(files):
    files.save_records(quarantines=(QUARANTINE,))
    files.save_records(lambda name, write: None, quarantines=())
    assert b"quarantined" in (files.copy_directory / FAULT_RECORDS_FILE_NAME).read_bytes()
    assert not files.open_storage().initial.quarantines


def test_a_backup_without_the_file_readmits_no_host(files):
    """It is from before the first audit, or from an earlier release."""
    files.exclude_hosts("first", "second")
    (files.directory / FAULT_RECORDS_FILE_NAME).unlink()
    copy_fault_records(files.directory, files.directory / "fork", files.copy_directory)
    assert len(open_fault_records(files.directory / "fork", None).initial.exclusions) == 2
    assert files.list_excluded() == ["first", "second"]
    readmit_host(files.directory, "first", files.copy_directory)
    assert files.list_excluded() == ["second"]
