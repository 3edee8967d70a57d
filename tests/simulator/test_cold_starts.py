"""The fence of a cold start completes whenever a recovery does, and control entries commit once."""

import random
from itertools import combinations

import pytest

from burstmesh.mesh.consensus.control import MAX_ENTRIES_BEFORE_STEP, Fence
from burstmesh.mesh.consensus.recovery import get_recovery_counts
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import Simulation
from burstmesh.testbed.simulator.slow_disk import SimulatedSlowDisk
from tests.simulator.test_disk_repair import open_store
from tests.simulator.test_faulty_peers import wait_for_step
from tests.support.mesh_simulation import is_fenced, start_simulation


def reboot_peers(peers):
    for peer in peers:
        peer.stop(loses_power=True)
    for peer in peers:
        peer.start()


def is_fencing(peer):
    return peer.node is not None and peer.node.consensus.state.is_fencing


def wait_for_fences(simulation, peers):
    is_done = simulation.world.run_until(lambda: all(map(is_fenced, peers)), 60)
    assert is_done, [peer.describe_state() for peer in peers]


def require_new_steps(simulation, peers):
    wait_for_fences(simulation, peers)
    wait_for_step(simulation, len(simulation.checker.records) + 2, peers)


def list_entries(simulation):
    checker = simulation.checker
    return [
        e for record in checker.records for e in record.control_entries
    ] + checker.control_entries


def cut_links(simulation, pairs):
    names = [(first.name, second.name) for first, second in pairs]
    simulation.network.cuts["test"] = {*names, *(pair[::-1] for pair in names)}


@pytest.mark.parametrize("peer_count", [2, 3, 4, 5, 8])
def test_cold_start_logs_a_fence_on_a_cold_quorum_before_any_new_step(peer_count):
    simulation, peers = start_simulation(peer_count, step_count=1000)
    assert simulation.checker.records[0].control_entries
    for _ in range(3):
        known_entries = set(list_entries(simulation))
        for peer in peers:
            peer.stop(loses_power=True)
        for peer in peers:
            peer.on_event = lambda name, known=known_entries: check_proposal(name, known)
            peer.start()
        holder_counts = []

        def check_proposal(event_name, known, counts=holder_counts):
            if event_name == "new_proposal" and not counts:
                first = next(entry for entry in list_entries(simulation) if entry not in known)
                logs = (peer.node.context.store.log for peer in peers)
                counts.append(sum(first in log.get_control_entries(first.step) for log in logs))

        require_new_steps(simulation, peers)
        assert holder_counts[0] > get_recovery_counts(peer_count)[1]


@pytest.mark.parametrize("peer_count", [1, 2, 3, 5])
def test_rolling_reboots_need_no_fence(peer_count):
    simulation, peers = start_simulation(peer_count, step_count=1000)
    require_new_steps(simulation, peers)
    entries = list_entries(simulation)
    assert bool(entries) == (peer_count > 1)
    for peer in peers:
        reboot_peers([peer])
        require_new_steps(simulation, peers)
    assert list_entries(simulation) == entries


@pytest.mark.parametrize("seed", range(8))
def test_fence_completes_after_crashes_in_its_middle(seed):
    generator = random.Random(seed)
    simulation, peers = start_simulation(generator.choice([2, 3, 4, 5]), step_count=1000)
    reboot_peers(peers)
    for _ in range(4):
        assert simulation.world.run_until(lambda: any(map(is_fencing, peers)), 30)
        simulation.world.run_until(lambda: False, generator.uniform(0, 0.4))
        for peer in generator.sample(peers, generator.randint(1, len(peers))):
            peer.stop(loses_power=generator.random() < 0.5)
            peer.start()
        require_new_steps(simulation, peers)
        reboot_peers(peers)


@pytest.mark.parametrize("peer_count", [8, 10])
def test_bare_cold_quorum_starts_and_then_a_bare_majority_trains(peer_count):
    simulation, peers = start_simulation(peer_count, step_count=1000)
    quorum = peers[: 1 + get_recovery_counts(peer_count)[1]]
    for peer in peers:
        peer.stop(loses_power=True)
    reboot_peers(quorum)
    require_new_steps(simulation, quorum)
    for peer in quorum[peer_count // 2 + 1 :]:
        peer.stop()
    require_new_steps(simulation, quorum[: peer_count // 2 + 1])


@pytest.mark.parametrize(("peer_count", "hub_count"), [(4, 2), (5, 3), (7, 4)])
def test_cold_start_completes_if_only_some_members_reach_a_cold_quorum(peer_count, hub_count):
    """With four members, the two hubs are no majority, so the others must vote on their fences."""
    simulation, peers = start_simulation(peer_count, step_count=1000)
    cut_links(simulation, combinations(peers[:-hub_count], 2))
    reboot_peers(peers)
    require_new_steps(simulation, peers)


@pytest.mark.parametrize("is_paused", [False, True])
def test_member_logs_the_fence_without_the_state_before_it(is_paused, monkeypatch):
    simulation, (*others, lagging) = start_simulation(3, step_count=1000)
    lagging.stop()
    wait_for_step(simulation, 30, others)
    reboot_peers([*others, lagging])
    assert simulation.world.run_until(lambda: lagging.node, 10)
    step = lagging.committed_step
    if is_paused:
        object.__setattr__(lagging.node.settings, "until_step", step)
    else:
        monkeypatch.setattr(lagging.node.catch_up.fetcher, "request_items", lambda *_: None)
    require_new_steps(simulation, others)
    assert lagging.committed_step == step
    monkeypatch.undo()
    lagging.stop()
    lagging.start()
    require_new_steps(simulation, [*others, lagging])
    simulation.checker.check_disk(lagging)


def test_status_names_the_member_that_the_fence_waits_for():
    simulation, peers = start_simulation(3, step_count=1000)
    *others, slow = peers
    reboot_peers(peers)
    assert simulation.world.run_until(lambda: slow.node, 10)
    slow.node.control.append_entries = lambda entries: None
    step = len(simulation.checker.records) + 1  # An inherited one can still commit.
    simulation.world.run_until(lambda: False, 20)
    assert len(simulation.checker.records) <= step
    assert all(f"cold start, missing {slow.name}" in peer.describe_state() for peer in others)
    del slow.node.control.append_entries
    require_new_steps(simulation, peers)


@pytest.mark.parametrize("peer_count", [1, 3])
def test_finished_mesh_logs_entries_and_keeps_them(peer_count):
    simulation, peers = start_simulation(peer_count, step_count=3)
    wait_for_step(simulation, 3, peers)
    reboot_peers(peers)
    wait_for_fences(simulation, peers)
    assert simulation.world.run_until(
        lambda: all(p.node.decisions.is_run_finished for p in peers), 9
    )
    for request_id in range(40):
        peers[-1].node.control.submit_command(request_id, Fence())
    keys = {(peers[-1].name, request_id) for request_id in range(40)}
    logs = [peer.node.context.store.log for peer in peers]
    assert simulation.world.run_until(lambda: all(keys <= {*x.request_slots} for x in logs), 60)
    for peer in peers:
        peer.stop(loses_power=True)
        assert keys <= {*open_store(simulation, peer).log.request_slots}


def test_requests_delay_no_ready_step_by_more_than_the_limit():
    simulation, peers = start_simulation(3, step_count=1000)
    for peer in peers:
        SimulatedSlowDisk(peer.process, 0.2)
    for request_id in range(100):
        peers[1].node.control.submit_command(request_id, Fence())
    log = peers[1].node.context.store.log
    assert simulation.world.run_until(lambda: (peers[1].name, 99) in log.request_slots, 300)
    counts = [len(record.control_entries) for record in simulation.checker.records[1:]]
    assert counts.count(MAX_ENTRIES_BEFORE_STEP) >= 3


@pytest.mark.parametrize("seed", range(4))
def test_each_request_commits_once_while_leaders_change_and_links_are_cut(seed):
    """The checker rejects a second entry for a request."""
    generator = random.Random(seed)
    simulation, peers = start_simulation(5, step_count=1000)
    submitter, keys = peers[-1], set()
    for request_id in range(12):
        leaders = [p for p in peers[:-1] if p.node and p.node.consensus.is_leader]
        cut_links(simulation, [(leader, submitter) for leader in leaders])
        submitter.node.control.submit_command(request_id, Fence())
        keys.add((submitter.name, request_id))
        simulation.world.run_until(lambda: False, generator.choice([0.04, 0.08, 3]))
        for leader in leaders if generator.random() < 0.5 else ():
            leader.stop()
            leader.start()
    log = submitter.node.context.store.log
    assert simulation.world.run_until(lambda: keys <= {*log.request_slots}, 60)
    require_new_steps(simulation, peers)


@pytest.mark.parametrize("peer_count", [1, 3, 4])
def test_promises_hold_while_entries_commit_under_mixed_faults(peer_count, seed=0):
    names = ["kill", "power_loss", "partition", "disk_rollback", "membership_change", "amendment"]
    simulation = Simulation(create_scenario(seed, peer_count, names))
    generator = random.Random(seed)

    def submit_command():
        if node := generator.choice(list(simulation.peers.values())).node:
            node.control.submit_command(generator.getrandbits(62), Fence())
        simulation.world.call_later(generator.expovariate(2), submit_command)

    submit_command()
    simulation.run()
    assert len(list_entries(simulation)) > 2 * peer_count
    assert any(name.startswith("fault:") for name in simulation.world.counters)


def test_entries_outlast_archiving_and_reach_a_wiped_member_with_a_snapshot():
    simulation, peers = start_simulation(
        3, 1000, snapshot_interval_steps=2, max_recent_log_bytes=1, keep_interval_steps=None
    )
    reboot_peers(peers)
    require_new_steps(simulation, peers)
    record = next(record for record in simulation.checker.records[1:] if record.control_entries)
    wait_for_step(simulation, 30, peers)
    peers[0].stop(loses_power=True)
    simulation.checker.record_disk_damage(peers[0])
    peers[0].disk.replace_contents({})
    peers[0].start()
    require_new_steps(simulation, peers)
    for peer in peers:
        log = open_store(simulation, peer).log
        assert log.get_control_entries(record.step - 1) == record.control_entries
        assert not log.read_complete_record(record.step)
