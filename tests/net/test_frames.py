import contextlib

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from burstmesh.errors import InvariantError, ProtocolError
from burstmesh.mesh.consensus.paxos import Accepted, Ballot
from burstmesh.mesh.messages import REPEATED_FIELDS, Heartbeat, LinkReport, MeshMessage, VoteReport
from burstmesh.net.frames import HEADER, KEEPALIVE_FRAME, FieldHistory, FrameParser, WireProtocol
from burstmesh.net.handshake import HANDSHAKE
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.messages import POOL_PROTOCOL


class Note(msgspec.Struct, tag=True):
    text: str
    shards: ShardSet


PROTOCOL = WireProtocol("test", Note, max_payload_bytes=300, max_message_bytes=200)
REAL_PROTOCOLS = [HANDSHAKE, POOL_PROTOCOL, WireProtocol("mesh", MeshMessage)]

notes = st.builds(Note, st.text(max_size=20), st.builds(ShardSet, st.integers(0, 1 << 100)))
frames = st.lists(st.tuples(notes, st.binary(max_size=300)), max_size=5)
values = st.recursive(
    st.none()
    | st.integers(-5, 1 << 63)
    | st.floats()
    | st.text(max_size=3)
    | st.binary(max_size=3),
    lambda inner: st.lists(inner) | st.dictionaries(st.text(max_size=3), inner),
)


def encode_frames(frames):
    return b"".join(
        KEEPALIVE_FRAME + PROTOCOL.encode_head(note, len(payload)) + payload
        for note, payload in frames
    )


def parse_frames(data, read_size):
    parser, frames = FrameParser(PROTOCOL), []
    while data:
        buffer = parser.get_buffer()
        assert 0 < len(buffer) <= 300
        count = min(read_size, len(buffer), len(data))
        buffer[:count], data = data[:count], data[count:]
        if frame := parser.advance(count):
            frames.append(frame)
    return frames


@given(frames, st.integers(1, 400))
@settings(deadline=None)
def test_frames_survive_any_segmentation(frames, read_size):
    assert parse_frames(encode_frames(frames), read_size) == frames


@given(frames, st.lists(st.tuples(st.integers(0, 999), st.binary(max_size=4)), max_size=4))
@settings(max_examples=500, deadline=None)
def test_mutated_stream_gives_valid_frames_or_protocol_error(frames, mutations):
    data = bytearray(encode_frames(frames))
    for offset, replacement in mutations:
        offset %= len(data) + 1
        data[offset : offset + 1] = replacement
    with contextlib.suppress(ProtocolError):
        for note, payload in parse_frames(bytes(data), 64):
            assert isinstance(note.shards, ShardSet) and len(payload) <= 300


@pytest.mark.parametrize("protocol", REAL_PROTOCOLS, ids=lambda protocol: protocol.name)
@given(data=st.data())
@settings(max_examples=200, deadline=None)
def test_arbitrary_fields_give_a_message_or_protocol_error(protocol, data):
    message_type = data.draw(st.sampled_from(protocol.message_type.__args__))
    config = message_type.__struct_config__
    fields = {name: data.draw(values) for name in message_type.__struct_fields__[:6]}
    value = [config.tag, *fields.values()] if config.array_like else {"type": config.tag, **fields}
    with contextlib.suppress(ProtocolError):
        assert isinstance(protocol.decode_message(msgspec.msgpack.encode(value)), message_type)


def test_deep_nesting_is_a_protocol_error():
    with pytest.raises(ProtocolError):
        HANDSHAKE.decode_message(b"\x81\xa1x" + b"\x91" * 60_000)


@pytest.mark.parametrize("lengths", [(201, 0), (1, 301), (0, 1)])
def test_length_outside_the_limits_is_refused(lengths):
    with pytest.raises(ProtocolError, match="length"):
        parse_frames(HEADER.pack(*lengths), 8)


def test_sending_beyond_the_limits_is_a_bug():
    with pytest.raises(InvariantError, match="301 bytes"):
        PROTOCOL.encode_head(Note("", ShardSet()), 301)


@given(st.sets(st.integers(0, 9000), max_size=20))
def test_a_sparse_set_is_restored_from_few_bytes(indices):
    protocol, note = WireProtocol("test", Note), Note("", ShardSet.from_indices(indices))
    encoded = protocol.encode_head(note)[HEADER.size :]
    assert protocol.decode_message(encoded) == note
    assert len(encoded) <= 30 + 3 * len(indices) or max(indices) >= 8192


@pytest.mark.parametrize("indices", [[-1], [8192], [1 << 60], [1.0], [None], "1"])
def test_an_invalid_list_of_indices_is_refused(indices):
    with pytest.raises(ProtocolError):
        PROTOCOL.decode_message(
            msgspec.msgpack.encode({"type": "Note", "text": "", "shards": indices})
        )


MESH_PROTOCOL = WireProtocol("mesh", MeshMessage, repeated_fields=REPEATED_FIELDS)
name_lists = st.lists(st.sampled_from("ab"), max_size=2).map(tuple)
incarnations = st.dictionaries(st.sampled_from("ab"), st.integers(1, 2))
mesh_messages = st.builds(
    lambda names, known: Heartbeat(links=LinkReport(1, names), vote=VoteReport(0, known)),
    name_lists,
    incarnations,
) | st.builds(lambda known: Accepted(known, Ballot(), 1, b""), incarnations)


@given(st.lists(mesh_messages, max_size=12))
def test_repeated_fields_are_restored(messages):
    sent, received = FieldHistory(REPEATED_FIELDS), FieldHistory(REPEATED_FIELDS)
    for message in messages:
        encoded = MESH_PROTOCOL.encode_head(message, 0, sent)[HEADER.size :]
        assert MESH_PROTOCOL.decode_message(encoded, received) == message


def test_a_field_cannot_be_omitted_before_it_has_been_sent():
    message, sent = Accepted({"a": 1}, Ballot(), 1, b""), FieldHistory(REPEATED_FIELDS)
    first, second = (MESH_PROTOCOL.encode_head(message, 0, sent) for _ in range(2))
    assert len(second) < len(first)
    with pytest.raises(ProtocolError, match="cannot omit incarnations"):
        MESH_PROTOCOL.decode_message(second[HEADER.size :], FieldHistory(REPEATED_FIELDS))
