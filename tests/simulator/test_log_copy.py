"""A lone member loses no record while one of its two logs has it."""

import itertools
import random

import pytest

from burstmesh.storage.files import DiskFullError, WriteError
from burstmesh.storage.log_entries import scan_entries
from burstmesh.storage.lone_member import LostStepError
from burstmesh.testbed.simulator.engine import FakeModel
from burstmesh.testbed.simulator.workers import WorkerProfile
from tests.simulator.test_disk_repair import (
    corrupt_entries,
    flip_byte,
    list_names,
    open_store,
    run_until,
)
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_retrained_steps import (
    check_records,
    commit_amendment,
    stop_after_steps,
    withdraw_new_approval,
)
from tests.support.mesh_simulation import start_simulation


def create_profile(is_noisy):
    """A noisy model's attempts differ, like those of PyTorch on different CPU types."""
    return WorkerProfile(model=FakeModel(0.05, is_noisy=is_noisy), launch_s=0.05, bytes_per_s=1e6)


def test_recomputation_with_another_result_commits_nothing():
    simulation, (peer,) = start_simulation(
        1,
        1000,
        snapshot_interval_steps=64,
        keep_interval_steps=None,
        worker_profile=create_profile(is_noisy=True),
    )
    wait_for_step(simulation, 5, [peer])
    peer.stop()
    head = open_store(simulation, peer).log.head
    flip_byte(simulation, peer, "gradient-3", 40)
    peer.start()
    with pytest.raises(LostStepError, match=r"recomputing step 3 .* fork PEER_DIR --step 2 "):
        wait_for_step(simulation, 3, [peer])
    assert open_store(simulation, peer).log.head == head


@pytest.mark.parametrize("seed", range(6))
def test_damage_to_one_log_and_to_any_steps_changes_no_record(seed):
    """The checker rejects a second record of any step."""
    generator = random.Random(seed)
    simulation, (peer,) = start_simulation(
        1,
        1000,
        snapshot_interval_steps=4,
        worker_profile=create_profile(is_noisy=False),
        max_recent_log_bytes=generator.choice([2000, 1 << 20]),
    )
    wait_for_step(simulation, 9, [peer])
    for _ in range(3):
        commit_amendment(simulation, [peer], generator.randint(2, 4))
        simulation.world.run_until(lambda: False, generator.random())
        peer.stop(loses_power=generator.random() < 0.5)
        withdraw_new_approval(simulation, [peer])
        simulation.checker.copy_gradients(peer)
        names = list_names(peer, "gradient-")
        snapshot_names = [n for n in list_names(peer, "snapshot-") if generator.random() < 0.6]
        for name in [
            generator.choice(["log", "log-copy"]),
            *generator.sample(names, 2),
            *snapshot_names,
        ]:
            peer.disk.truncate(name, generator.randint(0, peer.disk.get_size(name)))
            peer.disk.sync(name)
        simulation.checker.record_disk_damage(peer)
        peer.start()
        wait_for_step(simulation, len(simulation.checker.records) + 2, [peer])
        assert not open_store(simulation, peer).log.list_lost_steps()


def test_record_that_becomes_corrupt_under_a_running_peer_reaches_the_archive():
    simulation, (peer,) = start_simulation(
        1, 1000, snapshot_interval_steps=4, max_recent_log_bytes=10_000
    )
    wait_for_step(simulation, 4, [peer])
    assert not peer.disk.get_size("log-archive")
    for step in (2, 3):
        corrupt_entries(simulation, peer, "log", step)
    wait_for_step(simulation, 60, [peer])
    assert peer.disk.get_size("log-archive") and peer.disk.get_size("log-copy") < 15_000
    log = open_store(simulation, peer).log
    assert not log.list_lost_steps() and not log.copied_steps


@pytest.mark.parametrize("error_type", [WriteError, DiskFullError])
@pytest.mark.parametrize("tail", [b"", b"\xff" * 4096], ids=["truncated", "corrupt"])
def test_repair_of_the_log_is_repeated_after_any_failed_operation(tail, error_type):
    for operation_index in itertools.count():
        simulation, (peer,) = start_simulation(
            1, 1000, snapshot_interval_steps=64, max_recent_log_bytes=1 << 20
        )
        step = commit_amendment(simulation, [peer], 2)
        wait_for_step(simulation, step + 2, [peer])
        peer.stop()
        expected = list(simulation.checker.records)
        withdraw_new_approval(simulation, [peer])
        entries = scan_entries(peer.disk, "log")
        offset = next(s.offset for s in entries if s.entry.record.step == step)
        peer.disk.truncate("log", offset)
        peer.disk.write("log", offset, tail)
        simulation.checker.record_disk_damage(peer)
        errors = [error_type("injected"), *[None] * operation_index]

        def fail_during_start(peer=peer, errors=errors):
            if peer.node is None and errors and (error := errors.pop()):
                raise error

        peer.disk.before_change = fail_during_start
        check_records(simulation, peer, expected)
        if errors:  # The start has fewer operations.
            assert operation_index > len(expected)
            return


def test_no_step_is_reported_while_the_copy_cannot_be_synced():
    simulation, (peer,) = start_simulation(1, 1000, max_recent_log_bytes=1 << 20)
    failures = []

    def get_sync_error(name):
        if name == "log-copy":
            failures.append((peer.committed_step, peer.disk.get_size("log")))
            return WriteError(name)
        return None

    peer.disk.get_sync_error = get_sync_error
    run_until(simulation, lambda: len(failures) >= 5)
    assert len(set(failures)) == 1
    peer.disk.get_sync_error = lambda name: None
    expected = stop_after_steps(simulation, peer)
    copies = {s.entry.record for s in scan_entries(peer.disk.copy_synced(), "log-copy")}
    assert copies >= set(expected[:-1])
