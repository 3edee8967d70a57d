"""The latest held-out loss of a peer that started with a corrupt log."""

from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from burstmesh.monitoring import monitor as monitor_module
from burstmesh.monitoring.monitor import Monitor
from tests.support.runs import create_run


def create_monitor(tmp_path, step, records):
    run = Mock(
        wraps=create_run(tmp_path, steps=9, evaluation={"sequences": 2, "interval_steps": 4})
    )
    monitor, replica = object.__new__(Monitor), SimpleNamespace(run=run)
    replica.head = SimpleNamespace(step=step)
    monitor._node = SimpleNamespace(replica=replica)
    monitor._log = SimpleNamespace(read_record=records.get)
    monitor._load_evaluated_record(step)
    return monitor, run


def test_held_out_loss_returns_with_the_repair_of_its_record(tmp_path):
    records = {}
    monitor, _ = create_monitor(tmp_path, 6, records)
    assert monitor._get_evaluated_record() is None
    records[4] = "the fetched record"
    assert monitor._get_evaluated_record() == records[4]


def test_status_before_the_first_evaluation_does_not_search_the_steps(tmp_path):
    monitor, run = create_monitor(tmp_path, 3, {})
    assert run.get_shard_count.called
    run.reset_mock()
    assert monitor._get_evaluated_record() is None
    assert not run.get_shard_count.called


def test_evaluation_without_a_loss_replaces_the_previous_one(tmp_path, monkeypatch):
    monitor, _ = create_monitor(tmp_path, 7, {4: Mock(step=4)})
    monitor._record, record = Mock(step=7, amendments=()), Mock(step=8, amendments=())
    record.held_out_loss, monitor._committed_at, monitor._step_duration_s = None, 0.0, 0.0
    monitor._run = None
    monkeypatch.setattr(monitor_module, "LogEntry", Mock(side_effect=StopIteration))
    with pytest.raises(StopIteration):  # The step's metrics need a whole peer.
        monitor.handle_commit(record)
    assert monitor._get_evaluated_record() is record
