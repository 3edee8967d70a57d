"""A lone member loses no record while one of its two logs has it."""

import random

import pytest

from burstmesh.storage.lone_member import LostStepError
from burstmesh.testbed.simulator.engine import FakeModel
from burstmesh.testbed.simulator.workers import WorkerProfile
from tests.simulator.test_disk_repair import (
    corrupt_entries,
    flip_byte,
    list_names,
    open_store,
)
from tests.simulator.test_faulty_peers import wait_for_step
from tests.simulator.test_retrained_steps import commit_amendment, withdraw_new_approval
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
