"""The latest held-out loss of a peer that started with a corrupt log."""

from types import SimpleNamespace

from burstmesh.monitoring.monitor import Monitor
from tests.support.runs import create_run


def test_held_out_loss_returns_with_the_repair_of_its_record(tmp_path):
    run = create_run(tmp_path, steps=9, evaluation={"sequences": 2, "interval_steps": 4})
    monitor, records = object.__new__(Monitor), {}
    monitor._node = SimpleNamespace(replica=SimpleNamespace(run=run, head=SimpleNamespace(step=6)))
    monitor._log = SimpleNamespace(read_record=records.get)
    monitor._evaluated_record = None
    assert monitor._get_evaluated_record() is None
    records[4] = "the fetched record"
    assert monitor._get_evaluated_record() == records[4]
