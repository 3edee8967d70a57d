"""The frame format, free of I/O.

A frame is two little-endian uint32 lengths, a MessagePack message and a raw payload. A frame with
neither is a keepalive, and one with only a payload holds a peer's `CredentialUpdate` for its
worker. Both lengths are checked before anything is allocated. If a protocol has `repeated_fields`,
each message is followed by the mask of those that it omits.
"""

import struct
from collections.abc import Callable, Mapping, Sequence
from copy import copy
from dataclasses import dataclass, field
from functools import cached_property
from operator import attrgetter
from typing import Annotated, Any, TypeAlias

import msgspec

from burstmesh.errors import InvariantError, ProtocolError
from burstmesh.memory import allocate_buffer
from burstmesh.net.credential import CredentialUpdate
from burstmesh.runtime import Buffer
from burstmesh.training.shards import ShardSet

HEADER = struct.Struct("<II")
KEEPALIVE_FRAME = HEADER.pack(0, 0)

Index: TypeAlias = Annotated[int, msgspec.Meta(ge=0)]
"""A field of a message that the decoder checks to be non-negative."""
_MAX_LISTED_BITS = 1 << 13
"""It bounds the memory that a short list can make the decoder allocate."""


def _encode_extension(value: object) -> bytes | list[int]:
    """A set is a list of indices if that is shorter, as each owner's chunks are in a large mesh."""
    if not isinstance(value, ShardSet):
        raise NotImplementedError(f"a message cannot hold a {type(value).__name__}")
    bit_length = value.mask.bit_length()
    is_sparse = 24 * value.mask.bit_count() < bit_length <= _MAX_LISTED_BITS
    return list(value) if is_sparse else value.to_bytes()


def _decode_extension(_: type, value: object) -> ShardSet:
    if isinstance(value, bytes):
        return ShardSet.from_bytes(value)
    if isinstance(value, list) and all(type(i) is int and 0 <= i < _MAX_LISTED_BITS for i in value):
        return ShardSet.from_indices(value)
    raise TypeError("expected the bytes or the indices of a shard set")


_ENCODER = msgspec.msgpack.Encoder(enc_hook=_encode_extension)


RepeatedFields: TypeAlias = Sequence[tuple[type, str]]
"""Up to 8 collections, each as a type of message and a dotted path in it."""


class FieldHistory:
    """The latest values of the repeated fields, in one direction of one ordered stream."""

    def __init__(self, fields: RepeatedFields) -> None:
        self._fields = fields
        self._values: dict[int, Any] = {}

    def omit_fields(self, message: Any) -> tuple[Any, int]:
        """Return `message` with empty collections for the unchanged ones, and the mask of those."""
        mask = 0
        for index, (message_type, path) in enumerate(self._fields):
            if type(message) is message_type and (value := attrgetter(path)(message)):
                if value == self._values.get(index):
                    message, mask = _replace_field(message, path, type(value)()), mask | 1 << index
                else:
                    self._values[index] = copy(value)
        return message, mask

    def restore_fields(self, message: Any, mask: int) -> Any:
        for index, (message_type, path) in enumerate(self._fields):
            if mask >> index & 1:
                if type(message) is not message_type or index not in self._values:
                    raise ProtocolError(f"a {type(message).__name__} cannot omit {path}")
                message = _replace_field(message, path, self._values[index])
            elif type(message) is message_type and (value := attrgetter(path)(message)):
                self._values[index] = value
        return message


def _replace_field(message: Any, path: str, value: object) -> Any:
    name, _, inner_path = path.partition(".")
    if inner_path:
        value = _replace_field(getattr(message, name), inner_path, value)
    return msgspec.structs.replace(message, **{name: value})


@dataclass(frozen=True)
class WireProtocol:
    """The messages that one kind of link carries in both directions, and its limits."""

    name: str
    message_type: Any
    """A union of tagged Structs."""
    max_payload_bytes: int = 0
    max_message_bytes: int = 1 << 20
    fields: Mapping[str, str] = field(default_factory=dict)
    """Settings that must be equal on both ends, or the link is refused."""
    timeout_s: float = 60.0
    """The limit on connecting, and on silence. For silence, the accepting end's value applies."""
    avoids_bbr: bool = False
    sample: bytes = b""
    """Describes what must be nearly equal on both ends, and so cannot be among `fields`."""
    compare_sample: Callable[[bytes], str | None] = lambda remote_sample: None
    """Returns the reason to refuse a link whose `fields` are equal, if there is one."""
    repeated_fields: RepeatedFields = ()
    """Large fields that rarely change. They cross a link only when they have."""

    @cached_property
    def _decoder(self) -> msgspec.msgpack.Decoder[Any]:
        return msgspec.msgpack.Decoder(self.message_type, dec_hook=_decode_extension)

    def encode_head(
        self, message: msgspec.Struct, payload_bytes: int = 0, history: FieldHistory | None = None
    ) -> bytes:
        """Return the part of a frame that precedes its payload.

        The frames of one `history` must all arrive, in order, on one stream.
        """
        message, mask = history.omit_fields(message) if history else (message, 0)
        encoded = _ENCODER.encode(message) + (bytes([mask]) if self.repeated_fields else b"")
        if len(encoded) > self.max_message_bytes or payload_bytes > self.max_payload_bytes:
            sizes = f"{len(encoded)} bytes and a payload of {payload_bytes} bytes"
            raise InvariantError(f"{type(message).__name__} with {sizes} exceeds the limits")
        return HEADER.pack(len(encoded), payload_bytes) + encoded

    def decode_message(self, data: bytes | memoryview, history: FieldHistory | None = None) -> Any:
        try:
            if not self.repeated_fields:
                return self._decoder.decode(data)
            message = self._decoder.decode(data[:-1])
            return history.restore_fields(message, data[-1]) if history else message
        except (msgspec.DecodeError, ValueError, RecursionError) as error:
            raise ProtocolError(f"malformed {self.name} message: {error}") from None


_UPDATES = WireProtocol("credential update", CredentialUpdate)


def encode_credential_update(update: CredentialUpdate) -> bytes:
    encoded = _ENCODER.encode(update)
    return HEADER.pack(0, len(encoded)) + encoded


class FrameParser:
    """Tells its caller where to put the next bytes, so that payloads are received in place."""

    def __init__(self, protocol: WireProtocol, accepts_updates: bool = False) -> None:
        self._protocol = protocol
        self._history = FieldHistory(protocol.repeated_fields)
        self._max_update_bytes = _UPDATES.max_message_bytes if accepts_updates else 0
        self._message: Any = None
        self._payload_bytes = 0
        self._start_phase("header", HEADER.size)

    def get_buffer(self) -> memoryview:
        """Return the non-empty space that the next bytes of the stream belong in."""
        return self._target[self._filled :]

    def advance(self, byte_count: int) -> tuple[Any, Buffer] | None:
        """Note that `byte_count` bytes were filled. Return a completed (message, payload)."""
        self._filled += byte_count
        if self._filled < len(self._target):
            return None
        if self._phase == "header":
            self._parse_header()
            return None
        if self._phase == "update":
            self._message = _UPDATES.decode_message(self._target)
        payload: Buffer = self._target if self._phase == "payload" else b""
        if self._phase == "message":
            self._message = self._protocol.decode_message(self._target, self._history)
            if self._payload_bytes:
                self._start_phase("payload", self._payload_bytes)
                return None
        message, self._message = self._message, None
        self._start_phase("header", HEADER.size)
        return message, payload

    def _parse_header(self) -> None:
        message_bytes, self._payload_bytes = HEADER.unpack(self._target)
        protocol = self._protocol
        if message_bytes == self._payload_bytes == 0:
            self._filled = 0
        elif message_bytes == 0 and self._payload_bytes <= self._max_update_bytes:
            self._start_phase("update", self._payload_bytes)
        elif not 0 < message_bytes <= protocol.max_message_bytes:
            raise ProtocolError(
                f"message length {message_bytes} is outside 1..{protocol.max_message_bytes}"
            )
        elif self._payload_bytes > protocol.max_payload_bytes:
            raise ProtocolError(
                f"payload length {self._payload_bytes} exceeds {protocol.max_payload_bytes}"
            )
        else:
            self._start_phase("message", message_bytes)

    def _start_phase(self, phase: str, byte_count: int) -> None:
        self._phase = phase
        # Unlike a bytearray, an array is not zeroed, so only the bytes that arrive are written.
        is_payload = phase == "payload"
        self._target = (
            allocate_buffer(byte_count).data if is_payload else memoryview(bytearray(byte_count))
        )
        self._filled = 0
