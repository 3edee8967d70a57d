"""One chosen fault of a peer's memory, CPU, disk, link or address. The checker sees every step."""

import math
from collections import Counter
from contextlib import nullcontext
from dataclasses import replace
from itertools import product

import numpy as np
import pytest
from msgspec import structs

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import BatchConfig
from burstmesh.errors import MiscomputationError
from burstmesh.mesh.messages import Fetch, FetchReply, ItemKey
from burstmesh.mesh.replication.fetch_server import MAX_PENDING_REQUESTS
from burstmesh.mesh.replication.replica import MAX_RESTORE_COUNT
from burstmesh.pool.pool import Pool
from burstmesh.storage.snapshots import SnapshotFiles
from burstmesh.testbed.memory_faults import flip_bit, miscompute_next_evaluation
from burstmesh.testbed.simulator.engine import FakeModel
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import Simulation
from burstmesh.testbed.simulator.slow_disk import SimulatedSlowDisk
from burstmesh.testbed.simulator.vote_checker import read_vote_state
from burstmesh.testbed.simulator.workers import WorkerProfile
from burstmesh.training.codec import pack, unpack
from burstmesh.training.fixed_point import finish_chunk
from burstmesh.training.partial import merge_partials
from burstmesh.training.record import hash_bytes
from burstmesh.training.state import list_state_bytes

FIRST_FAULT_STEP = 3
ROLES = [(1, True), *product([2, 3, 5], [True, False])]
"""A member count, and whether the faulty peer leads."""


def start_simulation(member_count, steps=9, snapshot_interval_steps=2, keep_interval_steps=None):
    scenario = create_scenario(0, member_count)
    scenario = replace(
        scenario,
        run=structs.replace(scenario.run, steps=steps, batch=BatchConfig(sequences=member_count)),
        pool_configs=(PoolConfig(workers=1),) * member_count,
        worker_profile=WorkerProfile(model=FakeModel(0.05), launch_s=0.05, bytes_per_s=1e6),
        snapshot_interval_steps=snapshot_interval_steps,
        keep_interval_steps=keep_interval_steps or scenario.keep_interval_steps,
        latency_s=0.002,
        bytes_per_s=1e6,
        job_duration_s=0.0003,
    )
    simulation = Simulation(scenario)
    wait_for_step(simulation, FIRST_FAULT_STEP, simulation.peers.values())
    return simulation


def wait_for_step(simulation, step, peers):
    simulation.require_step("in the test", step, lambda: list(peers))


def select_peer(simulation, is_leader):
    """Return the first peer with that role, and the other peers."""
    peers = list(simulation.peers.values())
    peer = next(peer for peer in peers if peer.node.consensus.is_leader == is_leader)
    return peer, [other for other in peers if other is not peer]


def run_at_event(peer, event_name, action):
    """Call `action` at each `event_name` of `peer`, until it returns a true value."""

    def handle_event(name):
        if name == event_name and action():
            peer.on_event = lambda name: None

    peer.on_event = handle_event


def flip_at_event(simulation, peer, target, event_name):
    def flip_and_record():
        if is_flipped := flip_bit(peer.node, target, simulation.world.random):
            simulation.checker.record_memory_fault(peer)
        return is_flipped

    run_at_event(peer, event_name, flip_and_record)


def miscompute_checksum(simulation, peer):
    def record_fault():
        simulation.checker.record_miscomputation(peer)

    miscompute_next_evaluation(peer.node, simulation.world.random, record_fault)


def assert_only_faulty_peer(simulation, faulty_peer):
    for peer in simulation.peers.values():
        counts = {
            name: h.faults.fault_count
            for name, h in peer.node.get_peers().items()
            if h.faults.fault_count
        }
        assert counts == {faulty_peer.name: 1}


@pytest.mark.parametrize(("member_count", "is_leader"), ROLES)
@pytest.mark.parametrize(
    ("target", "event_name"),
    [
        ("weights", "apply"),
        ("first_moment", "apply"),
        ("second_moment", "gather"),
        ("exponents", "apply"),
        ("gradient", "gather"),
    ],
)
def test_peer_restores_itself_after_a_flipped_bit(member_count, is_leader, target, event_name):
    simulation = start_simulation(member_count)
    peer, _ = select_peer(simulation, is_leader)
    flip_at_event(simulation, peer, target, event_name)
    simulation.finish_run()
    assert_only_faulty_peer(simulation, peer)


@pytest.mark.parametrize("member_count", [3, 5])
def test_bit_that_flips_at_a_gather_during_the_previous_update(member_count):
    """In many steps no gather coincides with the update."""
    simulation, flip_steps = start_simulation(member_count, steps=30), []
    peer, _ = select_peer(simulation, is_leader=False)
    peer.process.job_duration_s *= 100

    def flip_significant_bit():
        """The update may round a lower bit away, which leaves the right state."""
        replica = peer.node.replica
        if replica._is_applying:
            replica.state.second_moment.view(np.uint32)[0] ^= 1 << 26
            flip_steps.append(replica.step)
            simulation.checker.record_memory_fault(peer)
        return replica._is_applying

    run_at_event(peer, "gather", flip_significant_bit)
    simulation.finish_run()
    assert len(flip_steps) == 1
    assert_only_faulty_peer(simulation, peer)


@pytest.mark.parametrize(("member_count", "is_leader"), ROLES)
@pytest.mark.parametrize("target", ["weights", "second_moment", "gradient"])
def test_bit_that_flips_between_preview_and_apply(member_count, is_leader, target):
    simulation = start_simulation(member_count)
    peer, _ = select_peer(simulation, is_leader)

    def flip_significant_bit():
        """The update may round a lower bit away, which leaves the right state."""
        transition = peer.node.replica._candidate.transition
        if target == "gradient":
            packed = transition.gradient[-1]
            transition.gradient[-1] = packed[:-1] + bytes([packed[-1] ^ 1])
        else:
            getattr(transition.state, target).view(np.uint32)[0] ^= 1 << 26
        simulation.checker.record_memory_fault(peer)
        return True

    run_at_event(peer, "commit", flip_significant_bit)
    simulation.finish_run()
    assert_only_faulty_peer(simulation, peer)


@pytest.mark.parametrize("is_requested", [False, True])
def test_corrupt_state_never_replaces_a_snapshot(is_requested):
    simulation = start_simulation(1, snapshot_interval_steps=100 if is_requested else 1)
    (peer,) = simulation.peers.values()
    if is_requested:
        peer.node.retention.is_snapshot_requested = True
        assert simulation.world.run_until(lambda: not peer.node.replica.is_busy, 10)
        assert flip_bit(peer.node, "weights", simulation.world.random)
        simulation.checker.record_memory_fault(peer)
        peer.node.replica.write_requested_snapshot()
    else:
        flip_at_event(simulation, peer, "weights", "apply")
    while peer.committed_step < simulation.scenario.run.steps - 1:
        simulation.world.run_events(simulation.world.time + 0.01)
        simulation.checker.check_disk(peer)
        assert simulation.world.time < 100
    simulation.finish_run()
    assert_only_faulty_peer(simulation, peer)


def test_peer_whose_memory_and_disk_are_corrupt_fetches_its_state():
    simulation = start_simulation(3, snapshot_interval_steps=100)
    peer, _ = select_peer(simulation, is_leader=False)
    simulation.checker.record_disk_damage(peer)
    peer.disk.write("gradient-2", 50, b"damage")
    peer.disk.sync("gradient-2")
    flip_at_event(simulation, peer, "weights", "apply")
    simulation.finish_run()
    assert_only_faulty_peer(simulation, peer)
    assert simulation.world.counters["commit"] > 3 * simulation.scenario.run.steps


@pytest.mark.parametrize(("member_count", "is_leader"), ROLES)
def test_work_on_miscomputed_weights_is_not_committed(member_count, is_leader):
    simulation = start_simulation(member_count)
    peer, _ = select_peer(simulation, is_leader)
    miscompute_checksum(simulation, peer)
    simulation.finish_run()
    assert_only_faulty_peer(simulation, peer)
    assert member_count == 1 or not peer.node.consensus.is_leader


@pytest.mark.parametrize("loses_power", [False, True])
@pytest.mark.parametrize("member_count", [2, 3])
def test_miscomputed_vote_blocks_nothing_after_a_restart(member_count, loses_power):
    simulation = start_simulation(member_count)
    leader, _ = select_peer(simulation, is_leader=True)
    miscompute_checksum(simulation, leader)

    def stop_after_wrong_vote():
        is_wrong = leader.name in simulation.checker.votes.miscomputing_names
        for peer in simulation.peers.values() if is_wrong else ():
            peer.stop(loses_power)
        return is_wrong

    run_at_event(leader, "vote_synced", stop_after_wrong_vote)
    assert simulation.world.run_until(lambda: leader.node is None, 10)
    accepted = read_vote_state(leader).accepted.record
    for peer in simulation.peers.values():
        peer.start()
    simulation.finish_run()
    committed = simulation.checker.records[accepted.step - 1]
    assert member_count > 2 or committed.gradient_hashes == accepted.gradient_hashes
    assert committed.checksum != accepted.checksum


@pytest.mark.parametrize("has_flipped_bit", [False, True])
def test_sums_wait_until_the_inputs_of_their_weights_are_verified(has_flipped_bit):
    simulation = start_simulation(3)
    peer, _ = select_peer(simulation, is_leader=False)
    verified, contribution = peer.node.replica._verified, peer.node.contribution
    run_pass, delayed_passes = verified._run_pass, []

    def delay_verification(function, on_result):
        if function.__name__ == "preview_chunk" and has_flipped_bit and not delayed_passes:
            assert flip_bit(peer.node, "weights", simulation.world.random)
            simulation.checker.record_memory_fault(peer)
        if function.__name__ == "verify_inputs":
            delayed_passes.append((function, on_result))
        else:
            run_pass(function, on_result)

    verified._run_pass = delay_verification
    simulation.world.run_until(lambda: contribution.open_steps[0].buffered_sums, 20)
    assert contribution.open_steps[0].buffered_sums
    assert contribution.open_steps[0].step_id is None
    verified._run_pass = run_pass
    for arguments in delayed_passes:
        run_pass(*arguments)
    simulation.finish_run()
    assert peer.node.replica.fault_count == has_flipped_bit


def test_gradient_is_evaluated_again_after_another():
    simulation = start_simulation(3)
    peer, _ = select_peer(simulation, is_leader=True)
    replica, digest_lists = peer.node.replica, []
    other_chunk = bytes(
        pack(np.ones(simulation.scenario.layout.gradient_chunks[-1].size, np.int64))
    )

    def evaluate_other_and_first():
        digests = replica._candidate.digests
        replica.add_chunk(replica.step, hash_bytes(other_chunk), other_chunk)
        digest_lists.extend([(*digests[:-1], hash_bytes(other_chunk)), digests])
        for digests in digest_lists:
            replica.evaluate_gradient(digests, needs_weights=True)
        return True

    run_at_event(peer, "vote_synced", evaluate_other_and_first)
    simulation.finish_run()
    assert digest_lists


@pytest.mark.parametrize("is_leader", [True, False])
@pytest.mark.parametrize("delay_s", [0.1, 1.0, math.inf])
def test_mesh_leaves_a_slow_disk_behind(delay_s, is_leader, monkeypatch):
    # The simulated model's loss is arbitrary, and this run is long enough for it to be judged.
    monkeypatch.setattr("burstmesh.training.loss_guard.DEFAULT_MAX_LOSS_INCREASE", math.inf)
    simulation = start_simulation(3, steps=400, snapshot_interval_steps=16)
    world, (peer, others) = simulation.world, select_peer(simulation, is_leader)

    def measure_steps(step_count):
        started_at = world.time
        wait_for_step(simulation, others[0].committed_step + step_count, others)
        return world.time - started_at

    healthy_s = measure_steps(20)
    SimulatedSlowDisk(peer.process, delay_s)
    world.run_until(lambda: False, 15)
    assert not peer.node.consensus.is_leader
    # Two workers compute three shards in two rounds.
    assert measure_steps(20) < 3 * healthy_s
    assert peer.node.leadership.is_slow or peer.node.catch_up.known_step > peer.node.replica.step


@pytest.mark.parametrize("copies_member_list", [False, True])
def test_member_meets_one_that_moved_while_it_was_down(copies_member_list):
    simulation = start_simulation(3, steps=1000, snapshot_interval_steps=16)
    first, second, third = simulation.peers.values()
    first.stop()
    simulation.change_members("move", third.name)
    assert simulation.world.run_until(lambda: third.member.address.endswith("-moved"), 60)
    wait_for_step(simulation, second.committed_step + 2, [second, third])
    if copies_member_list:
        first.pinned_members = third.pinned_members
        first.pinned_members_step = third.pinned_members_step
    second.stop()
    first.start()
    wait_for_step(simulation, third.committed_step + 3, [first, third])


def test_snapshot_chunks_that_outlast_the_reply_timeout_are_sent_once():
    simulation = start_simulation(3, steps=20, snapshot_interval_steps=20)
    peer, servers = select_peer(simulation, is_leader=False)
    peer.stop()
    wait_for_step(simulation, 20, servers)
    simulation.world.run_until(lambda: False, 1)
    sent_counts = Counter()

    def count_reply(message):
        if isinstance(message, FetchReply) and message.key.kind == "snapshot_chunk":
            sent_counts[message.key.chunk_index] += 1

    for server in servers:
        server.host.bytes_per_s, server.host.on_send = 30, count_reply  # 26 s for each chunk.
    peer.start()
    assert simulation.world.run_until(lambda: peer.committed_step == 20, 3000)
    assert sent_counts == Counter(chunk.index for chunk in simulation.scenario.layout.chunks)


def test_server_bounds_the_requests_of_a_member():
    simulation = start_simulation(2, steps=2 * MAX_PENDING_REQUESTS)
    simulation.finish_run()
    requester, server = simulation.peers.values()
    found_counts = Counter()

    def count_reply(message):
        if isinstance(message, FetchReply) and message.is_found:
            found_counts[message.key] += 1

    server.host.bytes_per_s, server.host.on_send = 1, count_reply
    for _, step in product(range(3), range(1, 2 * MAX_PENDING_REQUESTS)):
        requester.node.neighbors.send(server.name, Fetch(ItemKey("records", step)))
    simulation.world.run_until(lambda: False, 5)
    assert list(found_counts.values()) == [1] * MAX_PENDING_REQUESTS


def change_one_value(packed, size):
    values = unpack(packed, size)
    values[0] += 1
    return pack(values)


@pytest.mark.parametrize(("member_count", "is_leader"), ROLES)
@pytest.mark.parametrize("function_name", ["merge_partials", "finish_chunk"])
def test_owner_detects_its_miscomputation(member_count, is_leader, function_name, monkeypatch):
    simulation = start_simulation(member_count)
    peer, _ = select_peer(simulation, is_leader)
    submit, wrong_totals = peer.node._runtime.submit, []

    def merge_wrongly(partials, size):
        total = merge_partials(partials, size)
        if wrong_totals:  # A later job of the same batch.
            return total
        wrong_totals.append(replace(total, packed=change_one_value(total.packed, size)))
        simulation.checker.record_memory_fault(peer)
        return wrong_totals[-1]

    def round_wrongly(run, step, chunk, packed, **options):
        finished = finish_chunk(run, step, chunk, packed, **options)
        if wrong_totals or chunk.chunk is None:
            return finished
        wrong_totals.append(change_one_value(finished, chunk.size))
        simulation.checker.record_memory_fault(peer)
        return wrong_totals[-1]

    faulty_function = merge_wrongly if function_name == "merge_partials" else round_wrongly

    def submit_faulty_job(queue, job, *callbacks):
        def run_job():
            with monkeypatch.context() as patch:
                if not wrong_totals:
                    patch.setattr(f"burstmesh.mesh.all_reduce.{function_name}", faulty_function)
                return job()

        return submit(queue, run_job, *callbacks)

    monkeypatch.setattr(peer.node._runtime, "submit", submit_faulty_job)
    simulation.finish_run()
    assert len(wrong_totals) == 1
    assert_only_faulty_peer(simulation, peer)


@pytest.mark.parametrize(("member_count", "is_leader"), ROLES)
@pytest.mark.parametrize("is_decodable", [True, False])
@pytest.mark.parametrize("gradient_index", [0, 1, 2])
def test_pool_sum_that_changes_in_a_peer(member_count, is_leader, is_decodable, gradient_index):
    simulation = start_simulation(member_count)
    peer, _ = select_peer(simulation, is_leader)
    handle_pool_sum, changed_sums = peer.node.handle_pool_sum, []

    def change_and_handle(pool_sum):
        if not changed_sums and pool_sum.gradient_index == gradient_index:
            size = peer.node.replica.state.layout.gradient_chunks[gradient_index].size
            packed = change_one_value(pool_sum.packed, size)
            pool_sum = replace(pool_sum, packed=packed if is_decodable else packed[:-1])
            changed_sums.append(pool_sum)
            simulation.checker.record_memory_fault(peer)
        handle_pool_sum(pool_sum)

    peer.node.handle_pool_sum = change_and_handle
    simulation.finish_run()
    assert len(changed_sums) == 1
    assert_only_faulty_peer(simulation, peer)


@pytest.mark.parametrize(("member_count", "is_leader"), ROLES[1:])
@pytest.mark.parametrize("is_permanent", [False, True])
@pytest.mark.parametrize("has_second_digest", [False, True])
def test_sums_from_wrongly_converted_weights_do_not_commit(
    member_count, is_leader, is_permanent, has_second_digest, caplog
):
    simulation = start_simulation(member_count)
    peer, others = select_peer(simulation, is_leader)
    if not has_second_digest:  # As if that conversion were wrong too.
        peer.node.replica.get_second_digest = lambda _: None
    publish_weights, wrong_steps = peer.pool.publish_weights, []

    def publish_wrong_weights(step_id, chunk_index, buffer):
        if chunk_index == 0 and (is_permanent or not wrong_steps):
            buffer = bytes([buffer[0] ^ 1]) + bytes(buffer[1:])
            wrong_steps.append(step_id.step)
            simulation.checker.record_memory_fault(peer)
        publish_weights(step_id, chunk_index, buffer)

    peer.pool.publish_weights = publish_wrong_weights
    assert simulation.world.run_until(lambda: peer.node.replica.fault_count, 30)
    if is_permanent and member_count == 2:
        assert not simulation.world.run_until(
            lambda: others[0].committed_step >= wrong_steps[0], 40
        )
        if has_second_digest:  # The peer keeps restoring itself, and may announce no digest.
            assert f"the machine of {peer.name} is faulty" in caplog.text
            for _ in range(20):
                simulation.world.run_until(lambda: False, 0.7)
                state = others[0].describe_state()
                causes = (
                    "this peer's weights digest",
                    f"missing {peer.name}",
                    f"faults of {peer.name}",
                )
                assert any(cause in state for cause in causes)
        else:
            assert "confirm this peer's weights digest" in others[0].describe_state()
    else:
        wait_for_step(simulation, 9, others)
        assert not any(other.node.replica.fault_count for other in others)


@pytest.mark.parametrize("is_first_after_start", [False, True])
def test_lone_member_finds_its_wrong_conversion(is_first_after_start, monkeypatch, caplog):
    simulation = start_simulation(1)
    (peer,), wrong_steps, publish_weights = simulation.peers.values(), [], Pool.publish_weights

    def publish_wrong_weights(pool, step_id, chunk_index, buffer):
        if chunk_index == 0 and not wrong_steps:
            buffer = bytes([buffer[0] ^ 1]) + bytes(buffer[1:])
            wrong_steps.append(step_id.step)
            simulation.checker.record_memory_fault(peer)
        publish_weights(pool, step_id, chunk_index, buffer)

    monkeypatch.setattr(Pool, "publish_weights", publish_wrong_weights)
    if is_first_after_start:
        peer.stop()
        peer.start()
    simulation.finish_run()
    assert f"weights digest of step {wrong_steps[0]} contradicts its earlier one" in caplog.text
    assert_only_faulty_peer(simulation, peer)


@pytest.mark.parametrize("is_lasting", [False, True])
def test_peer_fetches_a_snapshot_again_that_does_not_load(is_lasting, monkeypatch):
    simulation = start_simulation(3, steps=20)
    peer, servers = select_peer(simulation, is_leader=False)
    peer.stop()
    wait_for_step(simulation, 20, servers)
    load_snapshot, failed_steps = SnapshotFiles.load, []

    def load_corrupt_file(snapshots, header, state):
        if failed_steps or header.step < 20:
            return load_snapshot(snapshots, header, state)
        failed_steps.append(header.step)
        simulation.checker.record_disk_damage(peer)
        simulation.checker.record_memory_fault(peer)
        name, offset = f"snapshot-{header.step}", sum(list_state_bytes(state.run, state.layout)) - 6
        for data in [b"damage"] + [peer.disk.read(name, offset, 6)] * (not is_lasting):
            peer.disk.write(name, offset, data)
            peer.disk.sync(name)
            assert data != b"damage" or not load_snapshot(snapshots, header, state)
        return False

    monkeypatch.setattr(SnapshotFiles, "load", load_corrupt_file)
    peer.start()
    simulation.finish_run()
    assert failed_steps
    assert_only_faulty_peer(simulation, peer)


@pytest.mark.parametrize("snapshot_interval_steps", [2, 3])
def test_bit_that_flips_as_the_last_step_commits_is_found(snapshot_interval_steps):
    simulation = start_simulation(3, steps=9, snapshot_interval_steps=snapshot_interval_steps)
    peer, _ = select_peer(simulation, is_leader=False)
    wait_for_step(simulation, 8, [peer])
    assert peer.committed_step == 8

    def flip_sign_bit():  # The update could round away the flip of a low bit.
        peer.node.replica.state.weights[0] *= -1
        simulation.checker.record_memory_fault(peer)
        return True

    run_at_event(peer, "commit", flip_sign_bit)
    simulation.finish_run()
    assert_only_faulty_peer(simulation, peer)


@pytest.mark.parametrize("failure_count", [MAX_RESTORE_COUNT - 1, MAX_RESTORE_COUNT])
def test_peer_exits_only_after_repeated_wrong_replays(failure_count):
    simulation = start_simulation(1)
    peer, _ = select_peer(simulation, True)
    snapshots, failed_steps = peer.node.context.store.snapshots, []
    load_snapshot = snapshots.load

    def load_and_corrupt(header, state):
        is_loaded = load_snapshot(header, state)
        if len(failed_steps) < failure_count:
            failed_steps.append(header.step)
            state.get_arrays(state.layout.chunks[0])[0][0] += 1
        return is_loaded

    snapshots.load = load_and_corrupt
    flip_at_event(simulation, peer, "gradient", "gather")
    is_fatal = failure_count == MAX_RESTORE_COUNT
    with pytest.raises(MiscomputationError) if is_fatal else nullcontext():
        simulation.finish_run()
    assert len(failed_steps) == failure_count
