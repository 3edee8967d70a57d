"""No result that was read from a lost page of a spill file is published."""

import pytest

from burstmesh import api, memory
from burstmesh.directory import export, fork, memory_budget
from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError, MiscomputationError
from burstmesh.memory import MemoryBudget, SpillError
from burstmesh.model.engines import get_layout
from burstmesh.model.huggingface import export as weights_export
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import recompute_step, verify_directory
from burstmesh.storage import store
from burstmesh.storage.reader import StoredRun
from burstmesh.storage.snapshots import SnapshotFiles
from burstmesh.training import muon
from tests.simulator.test_faulty_peers import start_simulation
from tests.support.runs import create_run
from tests.support.spill_faults import SpillDisk


@pytest.fixture
def run(tmp_path):
    run = create_run(tmp_path, steps=20, optimizer={"name": "muon"})
    run_reference(run, tmp_path / "run", 1, 2)
    return run


@pytest.fixture
def disk(monkeypatch):
    """Every array and buffer is spilled."""
    monkeypatch.setattr(memory_budget, "get_allocator_limit", lambda *_: 0)
    monkeypatch.setattr(memory, "MIN_SPILLED_BYTES", 1)
    monkeypatch.setattr(memory, "MIN_MAPPED_BYTES", 1)
    return SpillDisk(monkeypatch)


def inject_before(monkeypatch, owner, name, inject_fault):
    """Pass the arguments of each call of the function `name` to `inject_fault` first."""
    function = getattr(owner, name)

    def call_function(*arguments, **options):
        inject_fault(*arguments)
        return function(*arguments, **options)

    monkeypatch.setattr(owner, name, call_function)


@pytest.mark.parametrize("is_reported", [True, False])
@pytest.mark.parametrize("function_name", ["_hash_committed_weights", "read_tensor", "save_file"])
def test_export_refuses_lost_weights(tmp_path, run, disk, monkeypatch, function_name, is_reported):
    def lose_weights(first, second, *_):
        if function_name == "save_file":
            disk.lose_pages(max(first.values(), key=lambda tensor: tensor.size))
        else:
            disk.lose_pages(second if function_name == "read_tensor" else second.state.weights)
        if not is_reported:
            disk.failed_ranges.clear()

    owner = export if hasattr(export, function_name) else weights_export
    inject_before(monkeypatch, owner, function_name, lose_weights)
    message = "failed a write of a spill file" if is_reported else "changed in memory|differs from"
    with pytest.raises((InputError, MiscomputationError), match=message):
        api.export_model(tmp_path / "run", tmp_path / "model")
    assert not (tmp_path / "model").exists()


@pytest.mark.parametrize("is_reported", [True, False])
def test_fork_refuses_a_lost_state(tmp_path, run, disk, monkeypatch, is_reported):
    def lose_weights(*arguments):
        disk.lose_pages(arguments[-1].weights)  # This needs the budget, which unmaps the pages.
        if not is_reported:
            disk.failed_ranges.clear()

    inject_before(monkeypatch, fork, "write_fork_data", lose_weights)
    with pytest.raises(SpillError if is_reported else MiscomputationError):
        fork.fork_run(tmp_path / "run", 2, tmp_path / "fork")
    assert not (tmp_path / "fork").exists()


def test_reference_logs_no_step_with_a_lost_direction(tmp_path, run, disk, monkeypatch):
    inject_before(monkeypatch, muon, "orthogonalize", lambda values, *_: disk.lose_pages(values))
    with pytest.raises(SpillError):
        run_reference(run, tmp_path / "other", 1, 2)
    assert StoredRun(tmp_path / "other").step == 0


def test_verify_blames_no_step_for_a_lost_direction(tmp_path, run, disk, monkeypatch):
    inject_before(monkeypatch, muon, "orthogonalize", lambda values, *_: disk.lose_pages(values))
    with pytest.raises(SpillError):
        verify_directory(tmp_path / "run")
    with pytest.raises(SpillError):
        recompute_step([StoredRun(tmp_path / "run")], 1)


def test_start_repeats_a_replay_whose_gradient_was_lost(tmp_path, run, disk, monkeypatch, caplog):
    """The gradient is then malformed, which raises another error before any checksum."""

    def lose_first_gradient(_, gradient):
        if "not starting until" not in caplog.text:
            disk.lose_pages(gradient[-1])

    inject_before(monkeypatch, store, "Transition", lose_first_gradient)
    with memory_budget.create_memory_budget(tmp_path, 0, 0):
        opened = open_run(run, get_layout(run), tmp_path / "run", member_count=1)
    assert opened.restored.head.step == 2 and "failed a write of a spill file" in caplog.text


def test_lone_member_votes_for_nothing_that_it_read_from_a_failing_disk(
    tmp_path, monkeypatch, caplog
):
    """Both evaluations could lose the same page, so the error itself must stop the vote."""
    simulation, disk = start_simulation(1), SpillDisk(monkeypatch)
    (peer,), event_names = simulation.peers.values(), []

    def fail_write(name):
        event_names.append(name)
        if name == "optimizer" and "memory_fault" not in event_names:
            disk.lose_pages(buffer)
            event_names.clear()

    def fail_first_restore(*_):
        if "restoring the state again" not in caplog.text:
            disk.lose_pages(buffer)

    with MemoryBudget(0, 1 << 24, lambda: tmp_path):
        buffer, peer.on_event = memory.allocate_buffer(1 << 20), fail_write
        inject_before(monkeypatch, SnapshotFiles, "load", fail_first_restore)
        simulation.checker.record_memory_fault(peer)
        simulation.finish_run()
    assert event_names.index("memory_fault") < event_names.index("vote_synced")
    assert caplog.text.count("has failed a write of a spill file") == 2
