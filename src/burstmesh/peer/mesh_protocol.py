"""The handshake and the limits of a link between two members."""

from functools import partial

from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
)
from burstmesh.mesh.consensus.membership import Members
from burstmesh.mesh.messages import REPEATED_FIELDS, MeshMessage
from burstmesh.model.function_sample import compare_handshake_sample, encode_handshake_sample
from burstmesh.model.layout import Layout
from burstmesh.net.frames import WireProtocol
from burstmesh.storage.identity import RunIdentity, hash_founders
from burstmesh.storage.snapshots import list_chunk_bytes
from burstmesh.training.record import hash_bytes

MESH_PROTOCOL_VERSION = 7
LINK_TIMEOUT_S = 20.0
MAX_MESSAGE_BYTES = 1 << 24
MAX_FIELD_LENGTH = 1024
"""A longer setting is sent as its digest, since the size of a Hello is limited."""


def compute_run_key(identity: RunIdentity, founders: Members) -> bytes:
    return hash_bytes(identity.fingerprint + identity.fork_id.encode() + hash_founders(founders))


def _shorten_field(value: str) -> str:
    if len(value) <= MAX_FIELD_LENGTH:
        return value
    return f"{len(value)} characters with the digest {hash_bytes(value.encode()).hex()}"


def build_mesh_protocol(
    identity: RunIdentity, founders: Members, layout: Layout, founders_id: str = ""
) -> WireProtocol:
    """`founders_id` is that of founders.toml, since an earlier release's `identity` lacks one."""
    fields = {
        "mesh_protocol_version": str(MESH_PROTOCOL_VERSION),
        **{key: _shorten_field(value) for key, value in identity.fields.items()},
        "fork_id": identity.fork_id,
        FOUNDERS_FILE_NAME: hash_founders(founders).hex() + founders_id,
    }
    largest_chunk_bytes = max(list_chunk_bytes(identity.run, layout))
    return WireProtocol(
        "mesh",
        MeshMessage,
        max_payload_bytes=max(largest_chunk_bytes, MAX_MESSAGE_BYTES),
        max_message_bytes=MAX_MESSAGE_BYTES,
        fields=fields,
        timeout_s=LINK_TIMEOUT_S,
        repeated_fields=REPEATED_FIELDS,
        sample=encode_handshake_sample(identity.run),
        compare_sample=partial(compare_handshake_sample, identity.run),
    )
