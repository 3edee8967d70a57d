"""A start that fails to save the amendments of a lone member's last vote loses none of them."""

import itertools

import pytest

from burstmesh.storage.files import DiskFullError, WriteError
from burstmesh.storage.log import DISCARDED_AMENDMENTS_NAME, RecordLog
from burstmesh.storage.log_entries import scan_entries
from tests.simulator import test_retrained_steps
from tests.simulator.test_disk_repair import train_mesh
from tests.simulator.test_retrained_steps import (
    check_records,
    commit_amendment,
    stop_after_steps,
    withdraw_new_approval,
)

disable_snapshots = test_retrained_steps.disable_snapshots


@pytest.mark.parametrize("operation_index", range(5))
@pytest.mark.parametrize("error_type", [WriteError, DiskFullError])
@pytest.mark.parametrize("has_corrupt_tail", [False, True])
def test_failed_save_is_repeated(monkeypatch, has_corrupt_tail, error_type, operation_index):
    """The operations are a removal, a write, a sync, a rename and a sync."""
    simulation, (peer,) = train_mesh(1, 4)
    step = commit_amendment(simulation, [peer], 2)
    expected = stop_after_steps(simulation, peer)
    withdraw_new_approval(simulation, [peer])
    offset = next(s.offset for s in scan_entries(peer.disk, "log") if s.entry.record.step == step)
    peer.disk.truncate("log", offset)
    if has_corrupt_tail:
        peer.disk.write("log", offset, b"\xff" * 4096)
    simulation.checker.record_disk_damage(peer)
    save_amendments, operation_indices = RecordLog._save_discarded_amendments, itertools.count()
    errors = [error_type("injected")]

    def fail_once():
        if next(operation_indices) == operation_index:
            raise errors.pop()

    def save_with_failure(log, last_step):
        with monkeypatch.context() as patch:
            patch.setattr(peer.disk, "before_change", fail_once)
            save_amendments(log, last_step)

    monkeypatch.setattr(RecordLog, "_save_discarded_amendments", save_with_failure)
    check_records(simulation, peer, expected)
    assert not errors
    assert DISCARDED_AMENDMENTS_NAME in peer.disk.copy_synced().list_files()
