"""Faults of a peer's machine in values that no record's checksum covers."""

from types import SimpleNamespace

import pytest

from burstmesh.testbed.simulator import peer as simulated_peer
from burstmesh.testbed.simulator.scenario import create_scenario
from burstmesh.testbed.simulator.simulation import Simulation
from burstmesh.training import codec, transition
from tests.simulator.test_faulty_peers import (
    assert_only_faulty_peer,
    change_one_value,
    start_simulation,
)
from tests.support import mesh_simulation


@pytest.mark.parametrize("member_count", [1, 3])
@pytest.mark.parametrize("target", ["weights", "first_moment"])
def test_change_in_state_0_before_its_first_hash_commits_nothing(
    target, member_count, monkeypatch, caplog
):
    simulation = Simulation(create_scenario(0, member_count))
    recover_store = simulated_peer.recover_store

    def recover_and_flip(*arguments):
        monkeypatch.setattr(simulated_peer, "recover_store", recover_store)
        store, restored = recover_store(*arguments)
        getattr(restored.state, target)[0] *= -1
        return store, restored

    monkeypatch.setattr(simulated_peer, "recover_store", recover_and_flip)
    assert simulation.world.run_until(lambda: all(p.node for p in simulation.peers.values()), 60)
    for peer in simulation.peers.values():
        simulation.checker.record_memory_fault(peer)
    simulation.finish_run()
    assert caplog.text.count("this machine is faulty") == 1
    assert "state 0 has changed in memory" in caplog.text


@pytest.mark.parametrize("faulty_call_index", [None, 0, 1])
def test_wrong_conversion_of_the_only_computing_lab_commits_nothing(faulty_call_index, monkeypatch):
    """The buffer changes on its way to the pool, or one of the two conversions is wrong."""
    simulation, (peer, *others) = mesh_simulation.start_simulation(3, worker_counts=[1, 0, 0])
    publish_weights, encode_weights = peer.pool.publish_weights, transition.encode_weights
    own_exponents, call_count = peer.node.replica.state.exponents, 0

    def publish_wrong_weights(step_id, chunk_index, buffer):
        if chunk_index == 0:
            peer.pool.publish_weights = publish_weights
            buffer = bytes([buffer[0] ^ 1]) + bytes(buffer[1:])
        publish_weights(step_id, chunk_index, buffer)

    def preview_wrongly(self, chunk):
        with monkeypatch.context() as patch:
            if self.state.exponents is own_exponents:
                patch.setattr(transition, "encode_weights", encode_wrongly)
            return preview_chunk(self, chunk)

    def encode_wrongly(chunk, precision, weights, exponents):
        nonlocal call_count
        call_count += 1
        is_faulty = call_count - 1 == faulty_call_index
        return encode_weights(
            chunk, precision, weights[::-1].copy() if is_faulty else weights, exponents
        )

    preview_chunk = transition.Transition.preview_chunk
    if faulty_call_index is None:
        peer.pool.publish_weights = publish_wrong_weights
    else:
        monkeypatch.setattr(transition.Transition, "preview_chunk", preview_wrongly)
    simulation.checker.record_memory_fault(peer)
    for other in others:  # Their digests are later than the step.
        monkeypatch.setattr(other.node.pool_checks.cross_check, "list_results", tuple)
    simulation.finish_run()
    assert peer.node.replica.fault_count == 1


@pytest.mark.parametrize("member_count", [1, 3])
def test_change_in_tokens_after_their_read_commits_nothing(member_count):
    simulation = start_simulation(member_count)
    peer = next(iter(simulation.peers.values()))
    supply = peer.node.driver.tokens

    def flip_and_add(step_rows, rows):
        del supply._add_rows
        next(iter(rows.values())).words[0] ^= 1
        simulation.checker.record_memory_fault(peer)
        return supply._add_rows(step_rows, rows)

    supply._add_rows = flip_and_add
    simulation.finish_run()
    assert_only_faulty_peer(simulation, peer)


@pytest.mark.parametrize("member_count", [1, 3])
def test_repeatable_fault_of_the_vector_kernels_rounding_commits_nothing(member_count, monkeypatch):
    """Every rounding of one sum by the selected kernel is equally wrong."""
    simulation, kernels, wrong_keys = start_simulation(member_count), codec.kernels, []
    peer = next(iter(simulation.peers.values()))
    submit = peer.node._runtime.submit

    def add_wrongly(output, size, shift, key, *terms):
        byte_count = int(kernels.add_packed(output, size, shift, key, *terms))
        if not key or wrong_keys[:1] not in ([], [key]) or peer.node.replica.fault_count:
            return byte_count
        wrong_keys.append(key)
        simulation.checker.record_memory_fault(peer)
        packed = change_one_value(output[:byte_count].tobytes(), size)
        output.data[: len(packed)] = packed
        return len(packed)

    def submit_faulty_job(queue, job, *callbacks):
        def run_job():
            with monkeypatch.context() as patch:
                faulty_kernels = SimpleNamespace(**vars(kernels) | {"add_packed": add_wrongly})
                patch.setattr(codec, "kernels", faulty_kernels)
                return job()

        return submit(queue, run_job, *callbacks)

    monkeypatch.setattr(peer.node._runtime, "submit", submit_faulty_job)
    simulation.finish_run()
    assert_only_faulty_peer(simulation, peer)
