"""Labs get tokens from each other, and none trains on other tokens than the step's.

The simulator's checker compares every committed gradient with that of the step's own tokens.
"""

from collections import Counter

import numpy as np
import pytest

from burstmesh.errors import InputError, UnavailableError
from burstmesh.mesh.messages import TokenReply, TokenRequest
from burstmesh.mesh.tokens import rows, supply
from burstmesh.mesh.tokens.fetch import (
    CONFIRMATION_TIMEOUT_S,
    NO_SERVER_ERROR,
    REPLY_TIMEOUT_S,
    RETRY_DELAY_S,
    TokenFetch,
)
from burstmesh.mesh.tokens.supply import CACHED_STEP_COUNT, TokenSupply
from burstmesh.pool.pool import Pool
from burstmesh.testbed.simulator import scenario as scenarios
from burstmesh.testbed.simulator.engine import FakeCorpus, read_shards
from burstmesh.testbed.simulator.runtime import ViolationError
from burstmesh.testbed.simulator.simulation import Simulation
from tests.support.mesh_simulation import start_simulation


class FaultyCorpus(FakeCorpus):
    def __init__(self, has_files=True, is_remote=False):
        self.has_files, self.is_remote = has_files, is_remote
        self.error = None
        self.wrong_read_count = 0
        """That many reads miscompute their rows before the rows are hashed."""
        self.read_counts = Counter()

    def read_rows(self, step, shards, amendments):
        if self.error:
            raise self.error
        result = super().read_rows(step, shards, amendments)
        self.read_counts.update((step, shard) for shard in result)
        if self.wrong_read_count:
            self.wrong_read_count -= 1
            return {shard: row ^ 64 for shard, row in result.items()}
        return result


@pytest.fixture(autouse=True)
def check_fetched_rows(monkeypatch):
    """Every row that a lab accepts from another is the step's, even if no step then commits it."""
    advance, advance_fetches, runs = TokenFetch.advance, TokenSupply._advance_fetches, []

    def check_rows(fetch, *arguments):
        for shard, row in (result := advance(fetch, *arguments) or {}).items():
            expected = read_shards(fetch.key.step, [shard], runs[-1].amendments)[0]
            if not np.array_equal(row.words, expected):
                raise ViolationError("tokens", f"shard {shard} of step {fetch.key.step}")
        return result

    def record_run(self, now):
        runs[:] = [self.run]
        advance_fetches(self, now)

    monkeypatch.setattr(TokenFetch, "advance", check_rows)
    monkeypatch.setattr(TokenSupply, "_advance_fetches", record_run)


def start_mesh(monkeypatch, holder_count, worker_counts, is_remote=False):
    """The first `holder_count` labs have the corpus."""
    corpora = (FaultyCorpus(index < holder_count, is_remote) for index in range(99))
    monkeypatch.setattr("burstmesh.testbed.simulator.peer.FakeCorpus", corpora.__next__)
    return start_simulation(len(worker_counts), 60, worker_counts, sequence_count=9)


def run_steps(simulation, step_count=3):
    peers = [peer for peer in simulation.peers.values() if peer.node]
    simulation.require_step(
        "in the test", len(simulation.checker.records) + step_count, lambda: peers
    )


def run_until_stalled(simulation):
    simulation.world.run_until(lambda: False, 30)
    step = len(simulation.checker.records)
    simulation.world.run_until(lambda: False, 30)
    assert len(simulation.checker.records) == step < simulation.scenario.run.steps


def flip_stored_rows(peer):
    stored = [row for step in peer.node.driver.tokens._steps.values() for row in step.rows.values()]
    for row in stored:
        row.words[0] += 64
    return len(stored)


@pytest.mark.parametrize("seed", range(8))
def test_promises_hold_under_mixed_faults_while_labs_lose_their_corpus(monkeypatch, seed):
    monkeypatch.setattr(supply, "MAX_FETCH_TOKENS", 2)
    monkeypatch.setattr("burstmesh.testbed.simulator.peer.FakeCorpus", FaultyCorpus)
    simulation = Simulation(scenarios.create_scenario(seed, 3 + seed % 3))
    world, peers, counts = simulation.world, list(simulation.peers.values()), Counter()
    handle_reply = TokenSupply.handle_reply

    def corrupt_reply(self, sender, reply, payload):
        counts["payload"] += bool(payload)
        if payload and not world.counters["faults_ended"] and world.draw_boolean(0.2):
            payload = bytearray(payload)
            payload[world.random.randrange(len(payload))] ^= 1
        handle_reply(self, sender, reply, payload)

    def change_corpora():
        is_faulty = not world.counters["faults_ended"]
        for peer in peers:
            peer.corpus.is_remote = seed % 2
            peer.corpus.has_files = not is_faulty or peer in peers[: 1 + seed % 2]
            fails = is_faulty and world.draw_boolean(0.15)
            peer.corpus.error = UnavailableError("no file") if fails else None
        if is_faulty:
            world.call_later(world.random.uniform(0.2, 2), change_corpora)

    monkeypatch.setattr(TokenSupply, "handle_reply", corrupt_reply)
    change_corpora()
    simulation.require_step("before the faults", 1, lambda: peers)
    simulation.run()
    assert counts["payload"] or not any(peer.pool_config.workers for peer in peers[2:])


def test_steps_continue_without_either_holder_and_stall_without_both(monkeypatch):
    simulation, peers = start_mesh(monkeypatch, 2, [0, 0, 1, 1, 1])
    for holder in peers[:2]:
        holder.stop()
        run_steps(simulation)
        holder.start()
        run_steps(simulation)
    for holder in peers[:2]:
        holder.stop()
    run_until_stalled(simulation)
    assert all(f"the corpus: {NO_SERVER_ERROR}" in peer.describe_state() for peer in peers[2:])
    peers[0].start()
    run_steps(simulation)


def test_two_holders_read_each_row_but_only_one_sends_it(monkeypatch):
    simulation, peers = start_mesh(monkeypatch, 3, [0, 0, 0, 2, 2])
    handle_reply, replies = TokenSupply.handle_reply, Counter()

    def count_reply(self, sender, reply, payload):
        replies[reply.key.step, bool(payload)] += len(reply.key.shards)
        handle_reply(self, sender, reply, payload)

    run_steps(simulation)
    monkeypatch.setattr(TokenSupply, "handle_reply", count_reply)
    run_steps(simulation, 8)
    step = len(simulation.checker.records) - 1
    read_counts = sum((peer.corpus.read_counts for peer in peers), Counter())
    assert [read_counts[step, shard] for shard in range(9)] == [2] * 9
    assert replies[step, False] == replies[step, True] >= 9


@pytest.mark.parametrize("holder_index", [0, 1])
@pytest.mark.parametrize("holder_count", [2, 3])
def test_holder_that_miscomputes_a_read_is_contradicted_and_finds_its_fault(
    monkeypatch, holder_count, holder_index
):
    simulation, peers = start_mesh(monkeypatch, holder_count, [0] * holder_count + [1, 1, 1])
    run_steps(simulation)
    peers[holder_index].corpus.wrong_read_count = 1
    simulation.checker.record_miscomputation(peers[holder_index])
    run_steps(simulation, 6)
    assert not peers[holder_index].corpus.wrong_read_count
    assert [peer.node.replica.fault_count for peer in peers] == [
        p is peers[holder_index] for p in peers
    ]


def test_lasting_conflict_of_two_holders_stalls_even_if_one_leaves(monkeypatch):
    simulation, peers = start_mesh(monkeypatch, 2, [0, 0, 1, 0, 0])
    peers[0].corpus.wrong_read_count = 10**9
    for _ in range(CACHED_STEP_COUNT):  # It can find the fault once in each cached step.
        simulation.checker.record_miscomputation(peers[0])
    run_until_stalled(simulation)
    assert "p01: another member has contradicted" in peers[2].describe_state()
    peers[1].stop()
    run_until_stalled(simulation)
    peers[0].corpus.wrong_read_count = 0
    peers[1].start()
    run_steps(simulation)


def test_rows_that_change_in_the_only_holders_memory_are_read_again(monkeypatch):
    simulation, peers = start_mesh(monkeypatch, 1, [0, 1, 1])
    encode_rows, flips = supply.encode_rows, []

    def flip_once(*arguments):
        flips.extend([] if flips else [flip_stored_rows(peers[0])])
        return encode_rows(*arguments)

    monkeypatch.setattr(supply, "encode_rows", flip_once)
    run_steps(simulation, 6)
    assert flips[0] and max(peers[0].corpus.read_counts.values()) > 1


@pytest.mark.parametrize("bug", ["payload", "confirmation"])
def test_properties_detect_a_missing_check(monkeypatch, bug):
    simulation, peers = start_mesh(monkeypatch, 2, [0, 0, 1, 1, 1])
    if bug == "payload":
        encode_rows = supply.encode_rows
        for module in (rows, supply):
            monkeypatch.setattr(module, "combine_digests", lambda *_: b"any")
        monkeypatch.setattr(supply, "encode_rows", lambda *a: encode_rows(*a)[:-1] + b"\x01")
    else:
        monkeypatch.setattr(TokenSupply, "_list_servers", lambda *_: [peers[0].name])
        peers[0].corpus.wrong_read_count = 10**9
    with pytest.raises(ViolationError, match="shard"):
        run_steps(simulation, 6)


@pytest.mark.parametrize("message_type", [TokenRequest, TokenReply])
def test_holder_that_never_answers_is_awaited_once(monkeypatch, message_type):
    simulation, peers = start_mesh(monkeypatch, 2, [0, 0, 1, 1, 1])
    run_steps(simulation)
    start_time, dropped = simulation.world.time, []
    run_steps(simulation, 10)
    fault_free_s = simulation.world.time - start_time
    for peer in peers:
        handle_message = peer.node.handle_message

        def drop_message(sender, message, payload, peer=peer, handle_message=handle_message):
            if isinstance(message, message_type) and peers[0].name in (sender, peer.name):
                dropped.append(message)
            else:
                handle_message(sender, message, payload)

        vars(peer.node)["handle_message"] = drop_message
    run_steps(simulation, 5)
    start_time, dropped_count = simulation.world.time, len(dropped)
    run_steps(simulation, 10)
    assert len(dropped) > dropped_count > 0
    assert simulation.world.time - start_time < fault_free_s + CONFIRMATION_TIMEOUT_S


def test_lab_with_a_corrupt_block_trains_on_the_rows_of_another_copy(monkeypatch):
    simulation, peers = start_mesh(monkeypatch, 2, [2, 0, 0])
    peers[0].corpus.error = InputError("train.bin does not match manifest.bin")
    run_steps(simulation, 6)
    peers[1].stop()
    run_until_stalled(simulation)
    assert "the corpus: train.bin does not match" in peers[0].describe_state()


def test_block_that_is_corrupt_in_every_copy_stops_the_peer(monkeypatch):
    simulation, peers = start_mesh(monkeypatch, 3, [1, 1, 1])
    for peer in peers:
        peer.corpus.error = InputError("train.bin does not match manifest.bin")
    with pytest.raises(InputError, match="does not match"):
        run_steps(simulation, 6)


def test_shards_that_move_between_labs_are_read_from_a_remote_corpus_once(monkeypatch):
    simulation, peers = start_mesh(monkeypatch, 3, [2, 2, 2], is_remote=True)
    monkeypatch.setattr(Pool, "repeat_shards", lambda *_: pytest.fail("a repetition reads again"))
    run_steps(simulation)
    lab, step = peers[2], len(simulation.checker.records) + 2
    assert simulation.world.run_until(lambda: any(s == step for s, _ in lab.corpus.read_counts), 30)
    moved_shards = {key for key in lab.corpus.read_counts if key[0] == step}
    lab.launcher.refuses_launches = True
    for worker in list(lab.launcher.workers.values()):
        worker.stop("killed")
    run_steps(simulation, 4)
    read_counts = sum((peer.corpus.read_counts for peer in peers), Counter())
    assert moved_shards and [read_counts[step, shard] for shard in range(9)] == [1] * 9


def test_commands_for_distant_steps_do_not_displace_the_next_steps(monkeypatch):
    """A read that outlasts its request counts only if its step stays in the cache."""
    simulation, peers = start_mesh(monkeypatch, 1, [0, 1, 1])
    tokens = peers[1].node.driver.tokens
    for step in range(50, 50 + CACHED_STEP_COUNT):
        tokens.command_needs = [need := (step, (0, 1))]
        assert simulation.world.run_until(
            lambda need=need: tokens.get_tokens(*need) is not None, 30
        )
    tokens.command_needs = []
    holder = peers[0].node.driver.tokens
    submit, delay_s = holder._runtime.submit, REPLY_TIMEOUT_S + 2 * RETRY_DELAY_S

    def submit_slowly(queue, *arguments):
        if queue == "corpus":
            holder._runtime.call_later(delay_s, lambda: submit(queue, *arguments))
        else:
            submit(queue, *arguments)

    monkeypatch.setattr(holder._runtime, "submit", submit_slowly)
    step = len(simulation.checker.records) + 4
    assert simulation.world.run_until(lambda: len(simulation.checker.records) >= step, 12 * delay_s)
