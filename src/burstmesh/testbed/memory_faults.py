"""Flipped bits and miscomputations in a peer, for the simulator and for real processes."""

import ctypes
import random
from collections.abc import Callable, Sequence
from typing import Any

import numpy as np

from burstmesh.mesh.node import MeshNode
from burstmesh.model.layout import Chunk
from burstmesh.runtime import Buffer
from burstmesh.testbed.schedule import MemoryTarget
from burstmesh.training.transition import Transition


def flip_bit(node: MeshNode, target: MemoryTarget, generator: random.Random) -> bool:
    """Flip a random bit in place. Return False if `node` holds no such data at present."""
    replica = node.replica
    if target == "gradient":
        buffers: list[Any] = list(replica._chunks.get(replica.step, {}).values())
    elif target == "versions":
        chunks = replica.state.layout.chunks
        buffers = [version.get_buffer(c) for version in replica.state.versions for c in chunks]
    else:
        buffers = [getattr(replica.state, target)]
    arrays = sorted((np.frombuffer(b, np.uint8) for b in buffers if len(b)), key=len, reverse=True)
    if replica.fault or not arrays:
        return False
    array = generator.choices(arrays, list(map(len, arrays)))[0]
    # A gradient chunk is an immutable object, which only its address can change.
    byte = ctypes.c_uint8.from_address(array.ctypes.data + generator.randrange(array.size))
    byte.value ^= 1 << generator.randrange(8)
    return True


def miscompute_next_evaluation(
    node: MeshNode, generator: random.Random, on_fault: Callable[[], None]
) -> None:
    """Make one evaluation read a wrong weight, although the state in memory stays intact."""
    verified = node.replica._verified
    preview_transition = verified.preview_transition
    faulty_chunk, error = generator.choice(verified.state.layout.chunks), generator.uniform(1, 2)

    def preview_wrongly(
        transition: Transition, digests: Sequence[bytes], *callbacks: Callable[..., None]
    ) -> None:
        preview_chunk = transition.preview_chunk

        def preview_chunk_wrongly(chunk: Chunk) -> Buffer:
            weights = transition.state.get_arrays(chunk)[0]
            saved_weight = weights[0]
            weights[0] += error if chunk is faulty_chunk else 0.0
            try:
                return preview_chunk(chunk)
            finally:
                weights[0] = saved_weight

        vars(verified)["preview_transition"] = preview_transition
        vars(transition)["preview_chunk"] = preview_chunk_wrongly
        on_fault()
        preview_transition(transition, digests, *callbacks)

    vars(verified)["preview_transition"] = preview_wrongly
