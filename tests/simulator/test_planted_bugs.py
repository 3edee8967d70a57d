"""Each test plants one bug in the real code, and the checkers must find it."""

from dataclasses import replace

import pytest
from msgspec import structs

from burstmesh.config.pool import PoolConfig
from burstmesh.config.run import Amendment, BatchConfig
from burstmesh.mesh.consensus import election, paxos, recovery
from burstmesh.mesh.consensus.core import Consensus
from burstmesh.mesh.consensus.paxos import Accept, Accepted
from burstmesh.mesh.consensus.voter import VoteWriter
from burstmesh.mesh.decisions import state
from burstmesh.mesh.replication.catch_up import CatchUp
from burstmesh.mesh.replication.replica import Replica
from burstmesh.mesh.replication.retention import Retention
from burstmesh.mesh.step import OpenSteps
from burstmesh.mesh.tokens.supply import TokenSupply
from burstmesh.storage.files import WriteError
from burstmesh.storage.gradients import GradientFiles
from burstmesh.storage.votes import VoteFile
from burstmesh.testbed.simulator.engine import FakeModel, build_layout
from burstmesh.testbed.simulator.model_check import Bounds, ModelChecker
from burstmesh.testbed.simulator.runner import run_scenario
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import PROGRESS_TIMEOUT_S, Simulation
from burstmesh.testbed.simulator.workers import WorkerProfile
from burstmesh.training import partial
from burstmesh.training.partial import StepId
from burstmesh.training.record import ChainHead
from burstmesh.training.shards import ShardSet
from burstmesh.training.transition import Transition
from burstmesh.transfer import reducer
from burstmesh.transfer.budget import Priority, SumBudget
from burstmesh.transfer.checkpoint_store import CheckpointStore


def wrap_method(monkeypatch, owner, name, wrapper):
    """Replace `owner.name` with `wrapper`, which also receives the original."""
    original = getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: wrapper(original, *arguments))


def omit_overlap_check(monkeypatch):
    def merge_shards(shard_sets):
        return ShardSet.from_indices(shard for shards in shard_sets for shard in shards)

    for module in (partial, reducer):
        monkeypatch.setattr(module, "merge_shards", merge_shards)

    # A node requests no sum that it holds, so the check only matters once that fails too.
    def unbind_input(original, self, source):
        original(self, source)
        for node in self._nodes.values():
            if source in node.inputs.values():
                source.pending |= source.received & ~node.completed
                source.received &= node.completed

    wrap_method(monkeypatch, reducer.Reducer, "_unbind_input", unbind_input)


def vote_before_fsync(monkeypatch):
    def flush(original, writer):
        for recipient, message in writer._consensus._outbox:
            writer._send(recipient, message)
        original(writer)

    wrap_method(monkeypatch, VoteWriter, "flush", flush)


def omit_gradient_fsync(monkeypatch):
    monkeypatch.setattr(GradientFiles, "sync", lambda files, step: None)


def trust_inherited_files(monkeypatch):
    monkeypatch.setattr(GradientFiles, "rewrite_after", lambda files, step: None)


def repeat_failed_fsync(monkeypatch):
    def sync(original, files, step):
        for writer in files._writers.values():
            writer.has_failed = False
        original(files, step)

    wrap_method(monkeypatch, GradientFiles, "sync", sync)


def shorten_quorum(monkeypatch):
    for module in (paxos, election):
        monkeypatch.setattr(module, "get_majority", lambda member_count: member_count // 2)


def trust_old_disk(monkeypatch):
    def initialize(original, vote_file, *arguments):
        original(vote_file, *arguments)
        vote_file.is_current = vote_file.stored_state is not None

    wrap_method(monkeypatch, VoteFile, "__init__", initialize)


def prune_before_snapshot_is_durable(monkeypatch):
    def write_snapshot(original, retention, state, header, on_copied):
        retention._store.prune_behind(header.step)
        original(retention, state, header, on_copied)

    wrap_method(monkeypatch, Retention, "write_snapshot", write_snapshot)


def ignore_accepted_records(monkeypatch):
    monkeypatch.setattr(paxos, "find_highest_accepted", lambda *_: None)


def keep_previous_checkpoints(monkeypatch):
    def start_generation(store, generation):
        store._generation = max(store._generation, generation)

    def handle_boundary(original, store, link, message, values):
        original(store, link, structs.replace(message, lineage_id=0), values)

    def handle_request(original, store, link, request):
        original(store, link, structs.replace(request, lineage_id=0))

    monkeypatch.setattr(CheckpointStore, "start_generation", start_generation)
    wrap_method(monkeypatch, CheckpointStore, "handle_boundary", handle_boundary)
    wrap_method(monkeypatch, CheckpointStore, "handle_request", handle_request)


def ignore_retention_budget(monkeypatch):
    def try_acquire(original, budget, byte_count, priority):
        return original(budget, byte_count, Priority.RESERVED)

    wrap_method(monkeypatch, SumBudget, "try_acquire", try_acquire)


def never_request_lost_chunks(monkeypatch):
    monkeypatch.setattr(CatchUp, "request_gradient", lambda *_: None)


def skip_local_update(monkeypatch):
    """The replica votes for the right checksum, but leaves one weight as it was."""

    def commit(original, replica, record):
        transition = replica._candidate.transition
        old_weight = replica.state.weights[0]
        transition.apply_chunk = lambda chunk: (
            Transition.apply_chunk(transition, chunk),
            replica.state.weights.put(0, old_weight),
        )
        original(replica, record)

    wrap_method(monkeypatch, Replica, "commit", commit)


def name_weights_by_step(monkeypatch):
    """Sums from miscomputed weights then join the others' sums."""

    def get_all_reduce(original, steps, step_id):
        return original(steps, StepId(step_id.step, b""))

    wrap_method(monkeypatch, OpenSteps, "get_all_reduce", get_all_reduce)
    monkeypatch.setattr("burstmesh.pool.pool.Pool.get_weights_digest", lambda *_: b"any")
    monkeypatch.setattr(Replica, "get_second_digest", lambda *_: b"any")
    monkeypatch.setattr(ChainHead, "next_step_id", property(lambda h: StepId(h.step + 1, b"")))


def let_a_minority_amend(monkeypatch):
    monkeypatch.setattr(state, "get_majority", lambda member_count: 1)


def keep_outdated_tokens(monkeypatch):
    def set_run(original, supply, run, first_step):
        steps = supply._steps
        original(supply, run, first_step)
        supply._steps = steps

    wrap_method(monkeypatch, TokenSupply, "set_run", set_run)


def count_superseded_replies(monkeypatch):
    monkeypatch.setattr(paxos, "is_superseded", lambda *_: False)


def recover_from_one_reply(monkeypatch):
    monkeypatch.setattr(recovery, "get_recovery_counts", lambda member_count: (1, 1))


def trust_every_disk(monkeypatch):
    def initialize(core, name, state, is_trusted, nonce):
        original(core, name, state, True, nonce)

    original = Consensus.__init__
    monkeypatch.setattr(Consensus, "__init__", initialize)


def repeat_vote_below_promise(monkeypatch):
    def handle_message(original, core, sender, message):
        original(core, sender, message)
        if isinstance(message, Accept) and message.proposal == core.state.accepted:
            core._send_vote(message.proposal)

    wrap_method(monkeypatch, Consensus, "handle_message", handle_message)


BUGS = [
    (skip_local_update, "P1", ["kill"]),
    (omit_overlap_check, "P2", ["worker_cut", "worker_kill"]),
    (name_weights_by_step, "P2", ["miscomputation"]),
    (vote_before_fsync, "P3", ["power_loss"]),
    (omit_gradient_fsync, "P3", ["power_loss"]),
    (repeat_failed_fsync, "P3", ["sync_failure"]),
    (trust_old_disk, "P3", ["disk_rollback"]),
    (shorten_quorum, "P4", ["partition"]),
    (let_a_minority_amend, "P4", ["amendment"]),
    (keep_outdated_tokens, "P2", ["amendment"]),
    (never_request_lost_chunks, "progress", ["disk_wipe"]),
]


@pytest.mark.parametrize(("plant_bug", "promise", "fault_names"), BUGS)
def test_simulator_finds_the_bug(monkeypatch, plant_bug, promise, fault_names):
    plant_bug(monkeypatch)
    scenarios = (create_scenario(seed, 3, fault_names) for seed in range(200))
    assert any((run_scenario(scenario).failure or "").startswith(promise) for scenario in scenarios)


def kill_all_when_one_peer_has_committed(simulation):
    """The others restart without it, and their labs' approval changes any new proposal."""
    peers, checker = list(simulation.peers.values()), simulation.checker
    step, voters = len(checker.records) + 2, []

    def pause_others_at_quorum(sender, message):
        checker.check_sent_message(sender, message)
        if isinstance(message, Accepted) and message.step == step and sender not in voters:
            voters.append(sender)
            for peer in peers:
                if len(voters) == 2 and peer is not voters[0]:
                    peer.process.pause()

    for peer in peers:
        peer.host.on_send = lambda message, sender=peer: pause_others_at_quorum(sender, message)
    assert simulation.world.run_until(lambda: len(checker.records) == step, PROGRESS_TIMEOUT_S)
    first, *others = sorted(peers, key=lambda peer: peer is not voters[0])
    assert all(peer.committed_step < step for peer in others)
    for peer in peers:
        peer.stop()
    amendments = (Amendment(from_step=checker.run.steps, skip_batches=1),)
    simulation.operators.approve_list(others, amendments)
    for peer in others:
        peer.start()
    simulation.require_step(f"without {first.name}", step + 1, lambda: others)
    assert checker.run.amendments == amendments
    first.start()


def lose_power_before_the_second_snapshot_is_synced(simulation):
    stopped_peers = []

    def lose_power(peer, event_name):
        is_due = event_name == "snapshot_chunk" and peer.node.retention.snapshot_steps
        if is_due and not stopped_peers:
            stopped_peers.append(peer)
            # Syncing any new file also persists the directory's earlier removals.
            peer.disk.write("unrelated", 0, b"0")
            peer.disk.sync("unrelated")
            peer.disk.remove("unrelated")
            peer.stop(loses_power=True)

    for peer in simulation.peers.values():
        peer.on_event = lambda event_name, source=peer: lose_power(source, event_name)
    assert simulation.world.run_until(lambda: stopped_peers, PROGRESS_TIMEOUT_S)
    stopped_peers[0].start()


def kill_all_after_a_failed_sync_of_the_gradient(simulation):
    """The next processes read a gradient that only the page cache holds."""
    peers, failed_names = list(simulation.peers.values()), set()
    file_name = f"gradient-{len(simulation.checker.records) + 2}"

    def get_sync_error(peer, name):
        if name != file_name:
            return None
        failed_names.add(peer.name)
        return WriteError(f"cannot write {name}")

    for peer in peers:
        peer.disk.get_sync_error = lambda name, source=peer: get_sync_error(source, name)
    assert simulation.world.run_until(lambda: len(failed_names) == len(peers), PROGRESS_TIMEOUT_S)
    for peer in peers:
        peer.stop()
        peer.disk.get_sync_error = lambda name: None
    for peer in peers:
        peer.start()


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize(
    ("plant_bug", "inject_fault", "violation"),
    [
        (
            ignore_accepted_records,
            kill_all_when_one_peer_has_committed,
            "P1.* has another entry",
        ),
        (
            prune_before_snapshot_is_durable,
            lose_power_before_the_second_snapshot_is_synced,
            "P3.* but its disk gives",
        ),
        (
            trust_inherited_files,
            kill_all_after_a_failed_sync_of_the_gradient,
            "P3.* before syncing",
        ),
    ],
)
def test_directed_fault_shows_the_bug(monkeypatch, plant_bug, inject_fault, violation, seed):
    """Random faults seldom hit the short interval in which these bugs have an effect."""
    scenario = create_scenario(seed, 3)
    scenario = replace(
        scenario,
        run=structs.replace(scenario.run, steps=9, batch=BatchConfig(sequences=2)),
        pool_configs=(PoolConfig(workers=1),) * 3,
        snapshot_interval_steps=3,
        keep_interval_steps=None,
    )

    def run_simulation():
        simulation = Simulation(scenario)
        simulation.require_step("at the start", 1, lambda: list(simulation.peers.values()))
        inject_fault(simulation)
        simulation.finish_run()

    run_simulation()
    plant_bug(monkeypatch)
    with pytest.raises(ViolationError, match=violation):
        run_simulation()


def test_simulator_finds_a_checkpoint_of_an_earlier_step(monkeypatch):
    """Only a worker's store outlives a step, so an aggregator holds the boundaries."""

    def run_seed(seed):
        scenario = create_scenario(seed, 1, ["worker_kill"])
        run = structs.replace(scenario.run, steps=15, batch=BatchConfig(sequences=1))
        scenario = replace(
            scenario,
            run=run,
            layout=build_layout(5, is_tied=False),
            memory_plan=structs.replace(
                scenario.memory_plan, keeps_weights=True, weight_bytes=1 << 20
            ),
            pool_configs=(PoolConfig(workers=3, topology="relayed", checkpoint_interval_s=0.1),),
            worker_profile=WorkerProfile(
                model=FakeModel(2.0), launch_s=0.05, workers_per_machine=1, aggregator_count=1
            ),
            fault_count=50,
            fault_gap_s=0.7,
        )
        return run_scenario(scenario).failure or ""

    with monkeypatch.context() as patch:
        keep_previous_checkpoints(patch)
        seed = next((seed for seed in range(20) if run_seed(seed).startswith("P2")), None)
    assert seed is not None
    assert not run_seed(seed)


def test_simulator_finds_an_ignored_memory_budget(monkeypatch):
    scenario = create_scenario(0, 1)
    budgets = {"weight_bytes": 1024, "sum_bytes": 1024, "reserved_bytes": 1539, "relay_bytes": 0}
    # With many stages and a slow link, sums are produced faster than they leave.
    scenario = replace(
        scenario,
        run=structs.replace(scenario.run, steps=1, batch=BatchConfig(sequences=1)),
        layout=build_layout(60, is_tied=False),
        memory_plan=structs.replace(scenario.memory_plan, keeps_weights=False, **budgets),
        worker_profile=WorkerProfile(model=FakeModel(0.05), bytes_per_s=1000),
    )
    assert run_scenario(scenario).failure is None
    ignore_retention_budget(monkeypatch)
    assert run_scenario(scenario).failure.startswith("P5")


@pytest.mark.parametrize(
    "plant_bug",
    [
        ignore_accepted_records,
        shorten_quorum,
        count_superseded_replies,
        recover_from_one_reply,
        trust_every_disk,
        repeat_vote_below_promise,
    ],
)
def test_model_check_finds_the_bug(monkeypatch, plant_bug):
    plant_bug(monkeypatch)
    assert ModelChecker(Bounds(faults=(("a", "rollback"),))).run().counterexample


def test_model_check_finds_a_copy_that_skips_recovery(monkeypatch):
    trust_every_disk(monkeypatch)
    assert ModelChecker(Bounds(faults=(("c", "move"), ("c", "return")))).run().counterexample
