"""The digests with which an attempt's input and its stage boundaries leave their producers."""

from blake3 import blake3

from burstmesh.config.run import ShardSettings
from burstmesh.runtime import Buffer
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.messages import Boundary, BoundaryKey


def hash_attempt_input(
    step: int, settings: ShardSettings, shards: ShardSet, tokens: bytes
) -> bytes:
    return _hash_labelled(f"{step} {settings} {shards.mask:x}", tokens)


def hash_boundary(generation: int, key: BoundaryKey, values: Buffer) -> bytes:
    return _hash_labelled(f"{generation} {key}", values)


def is_boundary_intact(message: Boundary, values: Buffer) -> bool:
    return hash_boundary(message.generation, message.key, values) == message.digest


def _hash_labelled(label: str, data: Buffer) -> bytes:
    return blake3(f"{label}\n".encode()).update(data).digest(16)
