"""A removed checkpoint leaves no complete record, which would hold all amendments."""

from types import SimpleNamespace

from burstmesh.mesh.replication.fetch_server import FetchServer
from burstmesh.reference import trainer
from burstmesh.storage import store
from burstmesh.storage.log_entries import is_abbreviated
from burstmesh.storage.reader import StoredRun
from tests.support.runs import create_run


def test_archive_keeps_no_complete_record_of_a_removable_checkpoint(tmp_path, monkeypatch):
    monkeypatch.setattr(store, "MAX_RECENT_LOG_BYTES", 0)
    monkeypatch.setattr(trainer, "DEFAULT_SNAPSHOT_INTERVAL_STEPS", 2)
    amendments = [{"from_step": 1, "optimizer": {"learning_rate": 1e-4}}]
    trainer.run_reference(
        create_run(tmp_path, steps=12, amendments=amendments), tmp_path / "run", 1
    )
    stored = StoredRun(tmp_path / "run")
    log = stored.store.log
    assert [step for step in range(1, 13) if log.read_complete_record(step)] == [1, 10, 11, 12]
    assert len(set(map(id, log._complete_fingerprints.values()))) == 1
    assert min(stored.list_kept_steps()) < 10
    for step in stored.list_kept_steps():
        assert stored.restore_kept_state(step).state.run.amendments == log.read_amendments()

    # A peer that has restored itself from a checkpoint offers it, and a download needs its record.
    step = min(stored.list_kept_steps())
    server = SimpleNamespace(_store=stored.store, _retention=SimpleNamespace(snapshot_steps=[step]))
    assert not is_abbreviated(FetchServer._read_record(server, step))
