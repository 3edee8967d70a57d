"""Control entries in the log: before and after a record includes them."""

import random

import pytest
from msgspec.structs import replace

from burstmesh.errors import InputError
from burstmesh.storage.files import WriteError
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_tail import TAIL_NAMES
from burstmesh.testbed.simulator.disk import SimulatedDisk
from burstmesh.training.record import ControlEntry, StepRecord

FINGERPRINT = bytes(range(32))


def create_entry(log, request_id):
    head = log.get_last_slot(log.head.step)
    return ControlEntry(head.step, head.index + 1, head.digest, request_id, "a", b"command")


def create_record(log):
    fields = log.head.record_hash, FINGERPRINT, 1, (b"a", b"b"), 0.0, None, 0.0, 0.0, b""
    return StepRecord(log.head.step + 1, *fields, None, log.get_control_entries(log.head.step))


def create_log(disk, request_ids=(1, 2), has_copy=False):
    """Return a log of one record and then an entry for each of `request_ids`."""
    log = RecordLog(disk, FINGERPRINT)
    if has_copy:
        log.write_copy()
    log.append([create_record(log)], 0.0)
    for request_id in request_ids:
        log.append_control_entries((create_entry(log, request_id),))
    return log


def read_request_ids(disk):
    return [request_id for _, request_id in RecordLog(disk, FINGERPRINT).request_slots]


def test_entries_outlast_their_tail_and_abbreviation():
    log = create_log(disk := SimulatedDisk())
    assert read_request_ids(disk.copy_synced()) == [1, 2]
    for request_id in (3, 4):
        log.append([create_record(log)], 0.0)
        log.append_control_entries((create_entry(log, request_id),))
    log.archive_before(3, ())
    assert not log.read_complete_record(2)
    assert read_request_ids(disk.copy_synced()) == [1, 2, 3, 4]


def test_entry_that_does_not_continue_the_log_is_ignored():
    log, other_log = create_log(disk := SimulatedDisk()), create_log(SimulatedDisk(), (1, 5))
    late_entry = create_entry(log, 3)
    log.append_control_entries((create_entry(other_log, 6),))
    log.append([create_record(log)], 0.0)
    log.append_control_entries((late_entry,))
    assert read_request_ids(disk) == [1, 2]
    assert log.is_contradicted(late_entry.slot_id)
    assert log.is_contradicted(other_log.get_last_slot(1))
    assert not log.is_contradicted(other_log.get_control_entries(1)[0].slot_id)


def test_record_that_omits_a_logged_entry_is_refused():
    log = create_log(SimulatedDisk())
    record = create_record(log)
    with pytest.raises(InputError, match="contradicts the log"):
        log.append([replace(record, control_entries=record.control_entries[:1])], 0.0)


@pytest.mark.parametrize("seed", range(20))
def test_failed_sync_loses_no_earlier_entry_and_is_repeated(seed):
    log = create_log(disk := SimulatedDisk())
    disk.get_sync_error = WriteError
    with pytest.raises(WriteError):
        log.append_control_entries((entry := create_entry(log, 3),))
    assert len(log.get_control_entries(1)) == 2
    disk.get_sync_error = lambda name: None
    if is_repeated := seed % 2:
        log.append_control_entries((entry,))
    disk.lose_power(random.Random(seed))
    assert read_request_ids(disk)[: 2 + is_repeated] == [1, 2, 3][: 2 + is_repeated]


@pytest.mark.parametrize("name", TAIL_NAMES)
def test_lone_member_loses_no_entry_with_one_corrupt_tail(name):
    create_log(disk := SimulatedDisk(), has_copy=True)
    disk.write(name, 40, b"corrupt")
    assert read_request_ids(disk) == [1, 2]
