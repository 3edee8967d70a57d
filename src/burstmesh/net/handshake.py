"""The messages that follow the TLS handshake of a connection."""

from typing import Annotated, NamedTuple

import msgspec

from burstmesh.net.frames import WireProtocol

WIRE_VERSION = 1
MAX_BULK_STREAM_COUNT = 32


class Hello(msgspec.Struct, tag=True):
    version: int
    protocol: str
    fields: dict[str, str]
    link_id: bytes
    stream_index: Annotated[int, msgspec.Meta(ge=0)]
    """Above `bulk_stream_count`, it adds a stream to an open link."""
    bulk_stream_count: Annotated[int, msgspec.Meta(ge=0, le=MAX_BULK_STREAM_COUNT)]
    note: bytes = b""
    sample: bytes = b""
    is_standby: bool = False
    is_replacement: bool = False
    process_id: bytes = b""


class CircuitRequest(msgspec.Struct, tag=True):
    """Instead of Hello: asks a relay to join this connection to one from `remote_name`."""

    remote_name: Annotated[str, msgspec.Meta(max_length=128)]
    circuit_id: Annotated[bytes, msgspec.Meta(max_length=16)]
    is_answer: bool = False
    is_standby: bool = False


class Endpoint(NamedTuple):
    host: Annotated[str, msgspec.Meta(max_length=64)]
    port: Annotated[int, msgspec.Meta(ge=1, le=65535)]


class EndpointQuery(msgspec.Struct, tag=True):
    """Instead of Hello: asks a relay for this connection's source. Its reply has `endpoint`."""

    endpoint: Endpoint | None = None


class Welcome(msgspec.Struct, tag=True):
    timeout_s: Annotated[float, msgspec.Meta(gt=0, le=1e6)]
    process_id: bytes = b""


class Refusal(msgspec.Struct, tag=True):
    reason: str
    note: bytes = b""


HANDSHAKE = WireProtocol(
    "handshake",
    Hello | CircuitRequest | EndpointQuery | Welcome | Refusal,
    max_message_bytes=1 << 16,
)
