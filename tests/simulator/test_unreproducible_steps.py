"""A restored mesh exits only if no member can supply a logged step that it fails to recompute."""

from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from burstmesh.errors import InputError
from burstmesh.mesh.consensus import decision
from burstmesh.mesh.replication.log_exchange import LogExchange
from burstmesh.storage.log_entries import LogEntry, StoredData, abbreviate_record
from burstmesh.storage.lone_member import LostStepError
from burstmesh.training.record import hash_record
from tests.simulator.test_disk_repair import open_store, train_mesh
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_retrained_steps import commit_amendment


def restore_backups(member_count=3, amends=False):
    """Leave stopped peers at about step 5, in a mesh that has committed step 12."""
    simulation, peers = train_mesh(member_count, 5, snapshot_interval_steps=4)
    backups = [peer.disk.copy_contents() for peer in peers]
    if amends:
        commit_amendment(simulation, peers, 3)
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


def wait_for_exits(simulation, peers):
    errors = []

    def stop_peer(peer, error):
        errors.append(error)
        peer.stop()

    for peer in peers:
        peer.process.on_error = lambda error, peer=peer: stop_peer(peer, error)
    timeout_s = 2 * decision.LOST_STEP_TIMEOUT_S
    assert simulation.world.run_until(lambda: len(errors) == len(peers), timeout_s)
    return errors


@pytest.mark.parametrize("holder_count", [1, 2, 3])
def test_restored_mesh_that_cannot_reproduce_an_abbreviated_record_names_a_fork(
    monkeypatch, holder_count
):
    """A holder exits only once all members have its record, or they could decide it again."""
    simulation, peers, rebuilt_steps = restore_peers(monkeypatch, holder_count)
    simulation.world.run_until(lambda: rebuilt_steps, 30)
    for error in wait_for_exits(simulation, peers):
        assert isinstance(error, LostStepError)
        assert f"fork PEER_DIR --step {rebuilt_steps[-1] - 1} " in str(error)
    assert all(open_store(simulation, peer).log.read_record(rebuilt_steps[-1]) for peer in peers)


def test_holders_of_a_record_do_not_exit_while_a_member_lacks_it(monkeypatch):
    monkeypatch.setattr(LogExchange, "handle_reply", lambda *_: None)  # No member copies it.
    simulation, peers, rebuilt_steps = restore_peers(monkeypatch, holder_count=2)
    simulation.world.run_until(lambda: False, 2 * decision.LOST_STEP_TIMEOUT_S)
    assert rebuilt_steps and all(peer.node for peer in peers)
    assert not open_store(simulation, peers[2]).log.read_record(rebuilt_steps[-1])


def test_restored_members_wait_for_an_unreachable_one(monkeypatch):
    simulation, peers, rebuilt_steps = restore_peers(monkeypatch)
    assert simulation.world.run_until(lambda: rebuilt_steps, 30)
    peers[2].stop()
    rebuilt_steps.clear()
    simulation.world.run_until(lambda: False, 3 * decision.LOST_STEP_TIMEOUT_S)
    assert rebuilt_steps


def log_contradicting_record(simulation, holder, records):
    """Log `records` in abbreviated form, the last one with a loss that no peer computes."""
    log, record = open_store(simulation, holder).log, replace(records[-1], loss=0.0)
    later_records = map(abbreviate_record, [*records[log.head.step : -1], record])
    log.add_entries([LogEntry(later, 0.0, StoredData.GRADIENT) for later in later_records])
    simulation.checker.check_start = lambda *_: None  # It would reject `record`.
    return record


def test_member_whose_log_contradicts_the_majority_exits_with_a_remedy_and_stalls_nobody():
    simulation, (*others, holder) = train_mesh(3, 5, snapshot_interval_steps=4)
    holder.stop(loses_power=False)
    simulation.checker.record_disk_damage(holder)
    wait_for_step(simulation, 12, others)
    record = log_contradicting_record(simulation, holder, simulation.checker.records[:11])
    holder.start()
    (error,) = wait_for_exits(simulation, [holder])
    assert isinstance(error, InputError)
    assert f"history at step {record.step} contradicts the log" in str(error)
    assert open_store(simulation, holder).log.head.record_hash == hash_record(record)
    wait_for_step(simulation, len(simulation.checker.records) + 8, others)


@pytest.mark.parametrize("holder_index", range(3))
def test_restored_majority_commits_no_other_record_than_a_reachable_member_has_logged(holder_index):
    simulation, peers = restore_backups()
    records = simulation.checker.records[:11]
    record = log_contradicting_record(simulation, peers[holder_index], records)
    for peer in peers:
        peer.start()
    assert [type(error) for error in wait_for_exits(simulation, peers)] == [LostStepError] * 3
    for peer in peers:
        assert open_store(simulation, peer).log.head.record_hash == hash_record(record)


@pytest.mark.parametrize("member_count", [2, 3, 5])
@pytest.mark.parametrize("holder_index", [0, -1])
def test_restored_mesh_repeats_the_amendment_that_one_member_has_logged(member_count, holder_index):
    """The checker rejects any other record of a step. No restored ledger has the approvals."""
    simulation, peers = restore_backups(member_count, amends=True)
    log, records = open_store(simulation, peers[holder_index]).log, simulation.checker.records
    log.add_entries([LogEntry(r, 0.0, StoredData.GRADIENT) for r in records[log.head.step :]])
    assert records[-1].amendments
    for peer in peers:
        peer.start()
    wait_for_step(simulation, len(records) + 3, peers)


@pytest.mark.parametrize("holder_index", [0, -1])
def test_mesh_decides_the_steps_whose_records_the_longest_log_has_lost(holder_index):
    """The fence makes them another history, which the holder's last record contradicts."""
    simulation, peers = restore_backups()
    log, records = open_store(simulation, peers[holder_index]).log, simulation.checker.records
    log.add_entries([LogEntry(records[-1], 0.0, StoredData.NOTHING)])
    assert log.list_lost_steps()
    for peer in peers:
        peer._checker = Mock()  # It would reject the second history at once.
        peer.start()
    (error,) = wait_for_exits(simulation, [holder := peers[holder_index]])
    assert f"step {len(records)} contradicts the log" in str(error)
    wait_for_step(simulation, len(records) + 3, [peer for peer in peers if peer is not holder])
    holder.disk.replace_contents({})  # The error's remedy.
    holder.start()
    wait_for_step(simulation, len(records) + 6, peers)
    for peer in peers:
        log = open_store(simulation, peer).log
        assert all(log.read_record(record.step).checksum == record.checksum for record in records)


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
