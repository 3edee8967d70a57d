"""A restored mesh exits only if no member can supply a logged step that it fails to recompute."""

import pytest
from msgspec.structs import replace

from burstmesh.errors import InputError
from burstmesh.mesh.consensus import decision
from burstmesh.storage.log_entries import LogEntry, StoredData, abbreviate_record, get_record_hash
from burstmesh.storage.lone_member import LostStepError
from burstmesh.training.record import hash_record
from tests.simulator.test_disk_repair import open_store, train_mesh
from tests.simulator.test_faulty_peers import wait_for_step


def restore_backups():
    """Leave three stopped peers at about step 5, in a mesh that has committed step 12."""
    simulation, peers = train_mesh(3, 5, snapshot_interval_steps=4)
    backups = [peer.disk.copy_contents() for peer in peers]
    wait_for_step(simulation, 12, peers)
    for peer, backup in zip(peers, backups, strict=True):
        peer.stop(loses_power=True)
        simulation.checker.record_disk_damage(peer)
        peer.disk.replace_contents(backup)
    return simulation, peers


def restore_peers(monkeypatch, holder_count=3):
    """`rebuild_record` returns None for the torch engine's result on another CPU type."""
    simulation, peers = restore_backups()
    records = list(simulation.checker.records)
    for peer in peers:
        log = open_store(simulation, peer).log
        last_step = len(records) if peer in peers[:holder_count] else 0
        later_records = map(abbreviate_record, records[log.head.step : last_step])
        log.add_entries([LogEntry(record, 0.0, StoredData.GRADIENT) for record in later_records])
        peer.start()
    rebuilt_steps = []
    monkeypatch.setattr(decision, "rebuild_record", lambda r, *_: rebuilt_steps.append(r.step))
    return simulation, peers, rebuilt_steps


def test_restored_mesh_that_cannot_reproduce_an_abbreviated_record_names_a_fork(monkeypatch):
    simulation, peers, rebuilt_steps = restore_peers(monkeypatch)
    errors = []

    def stop_peer(peer, error):
        errors.append(error)
        peer.stop()

    simulation.world.run_until(lambda: rebuilt_steps, 30)
    for peer in peers:
        peer.process.on_error = lambda error, peer=peer: stop_peer(peer, error)
    assert simulation.world.run_until(lambda: len(errors) == 3, 2 * decision.LOST_STEP_TIMEOUT_S)
    for error in errors:
        assert isinstance(error, LostStepError)
        assert f"fork PEER_DIR --step {rebuilt_steps[-1] - 1} " in str(error)


def test_restored_members_wait_for_an_unreachable_one(monkeypatch):
    simulation, peers, rebuilt_steps = restore_peers(monkeypatch)
    assert simulation.world.run_until(lambda: rebuilt_steps, 30)
    peers[2].stop()
    rebuilt_steps.clear()
    simulation.world.run_until(lambda: False, 3 * decision.LOST_STEP_TIMEOUT_S)
    assert rebuilt_steps


def test_holders_of_a_record_do_not_exit_while_a_member_lacks_it(monkeypatch):
    simulation, peers, rebuilt_steps = restore_peers(monkeypatch, holder_count=2)
    simulation.world.run_until(lambda: False, 2 * decision.LOST_STEP_TIMEOUT_S)
    assert rebuilt_steps and all(peer.node for peer in peers)


def restore_with_conflicting_log():
    """Return when the holder has exited. It alone has logged `record`, which no peer computes."""
    simulation, peers = restore_backups()
    holder, errors = peers[-1], []
    log, records = open_store(simulation, holder).log, simulation.checker.records
    record = replace(records[10], loss=0.0)
    later_records = map(abbreviate_record, [*records[log.head.step : 10], record])
    log.add_entries([LogEntry(later, 0.0, StoredData.GRADIENT) for later in later_records])
    simulation.checker.check_start = lambda *_: None  # It would reject `record`.
    for peer in peers:
        peer.start()
    holder.process.on_error = lambda error: (errors.append(error), holder.stop())
    simulation.world.run_until(lambda: errors, 2 * decision.LOST_STEP_TIMEOUT_S)
    return simulation, peers, record, errors


def test_member_whose_log_contradicts_the_majority_exits_with_a_remedy_and_stalls_nobody():
    simulation, peers, record, (error,) = restore_with_conflicting_log()
    assert isinstance(error, InputError)
    assert f"record of step {record.step} contradicts the log" in str(error)
    assert open_store(simulation, peers[-1]).log.head.record_hash == hash_record(record)
    wait_for_step(simulation, 20, peers[:-1])


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no heartbeat has the log's head")
def test_restored_majority_commits_no_other_record_than_a_reachable_member_has_logged():
    simulation, peers, record, _ = restore_with_conflicting_log()
    simulation.world.run_until(lambda: False, 5)
    logs = [open_store(simulation, peer).log for peer in peers]
    logged_records = filter(None, (log.read_record(record.step) for log in logs))
    assert set(map(get_record_hash, logged_records)) == {hash_record(record)}


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only an append detects the split")
def test_member_that_starts_with_a_contradicting_complete_record_exits():
    """No member has the gradient of `record`, or a snapshot whose download would append."""
    simulation, (*others, holder) = train_mesh(3, 5, snapshot_interval_steps=1000)
    holder.stop(loses_power=False)
    simulation.checker.record_disk_damage(holder)
    log, errors = open_store(simulation, holder).log, []
    wait_for_step(simulation, log.head.step + 3, others)
    record = simulation.checker.records[log.head.step]
    record = replace(record, gradient_hashes=tuple(h[::-1] for h in record.gradient_hashes))
    log.add_entries([LogEntry(record, 0.0, StoredData.GRADIENT)])
    simulation.checker.check_start = lambda *_: None  # It would reject `record`.
    holder.start()
    holder.process.on_error = lambda error: (errors.append(error), holder.stop())
    simulation.world.run_until(lambda: errors, 20)
    assert [type(error) for error in errors] == [InputError], holder.describe_state()
