"""Which failed writes a running peer repeats."""

import errno
import os
from unittest.mock import Mock

import pytest

from burstmesh.errors import InputError
from burstmesh.mesh.replication.disk_queue import MAX_ITEM_COUNT, DiskQueue
from burstmesh.mesh.replication.replica import Replica
from burstmesh.mesh.replication.retention import Retention
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.gradients import GradientFiles
from burstmesh.testbed.simulator.runtime import Process, World
from burstmesh.training.record import hash_bytes


def submit_failing_write(directory, monkeypatch, error_number, on_done):
    runtime = Mock()
    runtime.submit.side_effect = lambda _, job, on_result: on_result(job())
    queue = DiskQueue(runtime, Mock())
    with monkeypatch.context() as patch:
        error = OSError(error_number, os.strerror(error_number))
        patch.setattr(os, "pwrite", Mock(side_effect=error))
        queue.submit(lambda: DiskDirectory(directory).write("vote", 0, b"1"), on_done)
    return runtime, queue


@pytest.mark.parametrize("error_number", [errno.EACCES, errno.EPERM])
def test_write_without_permission_is_repeated(tmp_path, monkeypatch, error_number):
    on_done = Mock()
    runtime, queue = submit_failing_write(tmp_path, monkeypatch, error_number, on_done)
    assert os.strerror(error_number) in queue.error and not on_done.called
    runtime.call_later.call_args.args[1]()
    assert (queue.error, on_done.call_count, (tmp_path / "vote").read_bytes()) == (None, 1, b"1")


def test_write_into_a_deleted_directory_ends_the_peer(tmp_path, monkeypatch):
    with pytest.raises(InputError, match="No such file"):
        submit_failing_write(tmp_path, monkeypatch, errno.ENOENT, Mock())


@pytest.mark.parametrize("is_permanent", [False, True])
def test_snapshot_without_permission_is_repeated_or_skipped(is_permanent):
    runtime, store, disk, on_done = Mock(), Mock(), Mock(), Mock()
    store.gradients.list_steps.return_value = store.log.list_lost_steps.return_value = []
    store.log.member_changes, runtime.get_time.return_value = [], 0.0
    retention = Retention(runtime, store, Mock(snapshot_step=0, head=Mock(step=0)), 10)
    if is_permanent:
        retention.write_permanent_snapshot(Mock(), Mock(step=1), disk, on_done)
    else:
        retention.write_snapshot(Mock(), Mock(step=1), on_done)
    error = InputError("cannot write partial-snapshot-1")
    error.__cause__ = PermissionError()
    runtime.submit.call_args.args[3](error)
    assert disk.submit.called == retention.is_reading_state == is_permanent
    assert on_done.called != is_permanent


def test_load_of_a_fetched_snapshot_is_repeated_only_without_permission():
    replica, runtime = Mock(), Mock()
    replica._runtime = runtime
    replica._verified.close = lambda on_closed: on_closed()
    Replica.install_snapshot(replica, Mock(step=1), Mock())
    replica.append_records.call_args.args[2]()
    handle_error = runtime.submit.call_args.args[3]
    error = InputError("cannot read snapshot-1")
    with pytest.raises(InputError):
        handle_error(error)
    error.__cause__ = PermissionError()
    handle_error(error)
    runtime.call_later.call_args.args[1]()
    first_load, second_load = runtime.submit.call_args_list
    assert first_load == second_load


def test_restore_after_a_fault_is_repeated_only_without_permission():
    replica = Mock(_is_state_in_use=False)
    replica._retention.snapshot_steps = []
    replica._verified.close = lambda on_closed: on_closed()
    Replica.restore_state(replica)
    replica._disk.submit.call_args.args[1]()
    handle_error = replica._runtime.submit.call_args.args[3]
    error = InputError("cannot read snapshot-1")
    with pytest.raises(InputError):
        handle_error(error)
    error.__cause__ = PermissionError()
    handle_error(error)
    replica._runtime.call_later.call_args.args[1]()
    replica.restore_state.assert_called_once_with(1)


def test_only_consecutive_waiting_items_of_one_step_share_a_write():
    world, calls = World(0), []
    queue = DiskQueue(Process(world, "peer"), Mock())

    def write_items(step, items):
        calls.append((step, items))

    for step, item in [(1, "a"), (1, "b"), (1, "c"), (2, "d")]:
        queue.submit_item(write_items, step, item)
    queue.submit(lambda: calls.append("sync"))
    for item in range(MAX_ITEM_COUNT + 1):
        queue.submit_item(write_items, 2, item)
    assert world.run_until(lambda: len(calls) == 6, 10)
    assert calls[:4] == [(1, ["a"]), (1, ["b", "c"]), (2, ["d"]), "sync"]
    assert calls[4:] == [(2, list(range(MAX_ITEM_COUNT))), (2, [MAX_ITEM_COUNT])]


def test_a_changed_chunk_stays_out_of_a_shared_write(tmp_path):
    first, changed, last = [(hash_bytes(data), data) for data in (b"a", b"b" * 99_999, b"c")]
    GradientFiles(DiskDirectory(tmp_path)).append_chunks(1, [first, (changed[0], b"x"), last])
    gradients = GradientFiles(DiskDirectory(tmp_path))
    assert gradients.read_chunks(1) == dict([first, last]) and not gradients.has_corrupt_chunk(1)
