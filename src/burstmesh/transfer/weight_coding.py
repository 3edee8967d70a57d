"""The exact delta between two generations of a weight buffer, and a buffer's digest.

A delta holds the differences of the buffers' 16-bit words, in the form of kernels/c/delta.h, coded
by kernels/c/huffman.h. journal/weight-deltas.md and journal/peer-data-path.md compare other coders.
"""

from collections.abc import Callable, Iterable

import numpy as np
from blake3 import blake3

from burstmesh.kernels.selected import kernels
from burstmesh.runtime import Buffer
from burstmesh.training.batches import request_hash
from burstmesh.training.codec import get_scratch

_DIGEST_BYTES = 16


def compute_digest(buffer: Buffer) -> bytes:
    return blake3(buffer).digest(_DIGEST_BYTES)


def combine_digests(digests: Iterable[bytes]) -> bytes:
    """Return the digest of all weights, given that of each chunk's buffer."""
    return blake3(b"".join(digests)).digest()


def combine_hashes(hashes: Iterable[bytes]) -> bytes:
    """Return `combine_digests`, given the whole BLAKE3 hash of each chunk's buffer."""
    return combine_digests(buffer_hash[:_DIGEST_BYTES] for buffer_hash in hashes)


def get_max_coded_bytes(byte_count: int) -> int:
    """Return a size that suffices for the output of any entropy coding kernel."""
    return byte_count + (byte_count >> 16) + 8


def request_delta(base: Buffer | None, buffer: Buffer) -> Callable[[], tuple[bytes, bytes]]:
    """A `KernelJob`. Its result is the digest of `buffer`, and the delta if there is a `base`."""
    digest, size = request_hash([buffer]), np.zeros(1, np.int64)
    split = get_scratch(0 if base is None else _get_max_split_bytes(len(buffer)))
    delta = np.empty(get_max_coded_bytes(split.size), np.uint8)
    if base is not None:
        kernels.split_delta(size, split, base, buffer)
        kernels.compress_bytes(size, delta, split)
    return lambda: (bytes(digest[:_DIGEST_BYTES]), delta[: size[0]].tobytes())


def apply_delta(base: Buffer, delta: Buffer, output: memoryview) -> None:
    """Write the buffer to `output`, which may be `base`. A malformed delta writes nothing."""
    split = get_scratch(_get_max_split_bytes(len(output)))
    if (byte_count := int(kernels.decompress_bytes(split, delta))) >= 0:
        kernels.join_delta(output, base, split[:byte_count].data)


def _get_max_split_bytes(buffer_bytes: int) -> int:
    return 7 * (buffer_bytes // 4 + 64) + 8
