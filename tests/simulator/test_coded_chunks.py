"""The all-reduce with chunks that are large enough for entropy coding."""

import numpy as np
import pytest

from burstmesh.mesh.messages import FinishedChunk, PoolSum
from burstmesh.mesh.sum_coding import decode_sum
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.training.codec import pack
from tests.support import lab_model


def flip_bit(payload, index):
    flipped = bytearray(payload)
    flipped[index] ^= 1
    return bytes(flipped)


DAMAGES = {
    "none": lambda payload: payload,
    "truncation": lambda payload: payload[:-8],
    "flipped plane": lambda payload: flip_bit(payload, len(payload) // 2),
    "flipped code": lambda payload: flip_bit(payload, -16),  # The last 8 bytes are padding.
}


@pytest.fixture(autouse=True)
def use_large_chunks(monkeypatch):
    monkeypatch.setattr(lab_model, "CHUNK_SIZE", 96 * BLOCK_SIZE)
    monkeypatch.setattr(lab_model, "pack", lambda values: pack(np.power(values, 7) >> 40))


def run_mesh(change_payload):
    mesh = lab_model.ModelMesh([lab_model.Lab() for _ in range(3)], 384)
    chunks = mesh.scenario.layout.gradient_chunks
    mesh.run_steps(1)
    for peer in mesh.peers:

        def handle_message(sender, message, payload, deliver=peer.node.handle_message):
            deliver(sender, message, change_payload(message, payload, chunks))

        peer.node.handle_message = handle_message
    mesh.run_steps(1)
    return mesh.records[2].gradient_hashes


@pytest.mark.parametrize("damage", DAMAGES)
@pytest.mark.parametrize("message_type", [PoolSum, FinishedChunk])
def test_coding_and_a_damaged_coded_payload_change_no_gradient(message_type, damage, monkeypatch):
    expected_hashes, changed_messages = run_mesh(lambda message, payload, _: payload), []

    def damage_first_payload(message, payload, chunks):
        if changed_messages or not (isinstance(message, message_type) and message.is_coded):
            return payload
        if message.step_id.step == 1:  # A peer outside the majority may still be receiving it.
            return payload
        changed_messages.append(message)
        damaged, size = DAMAGES[damage](payload), chunks[message.gradient_index].size
        assert (decode_sum(damaged, size) == decode_sum(payload, size)) == (damage == "none")
        return damaged

    monkeypatch.setattr("burstmesh.mesh.chunk_sender.MIN_CODED_BYTES", 0)
    assert run_mesh(damage_first_payload) == expected_hashes
    assert [message.step_id.step for message in changed_messages] == [2]
