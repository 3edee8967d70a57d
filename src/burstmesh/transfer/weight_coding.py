"""The exact delta between two generations of a weight buffer, and a buffer's digest.

A delta holds the differences of the buffers' 16-bit words plus 128, which puts nearly every
difference of bf16 values in the low byte. It is one Zstandard frame: all low bytes, all high bytes,
and the last byte of a buffer of odd size. journal/weight-deltas.md compares other coders.
"""

from collections.abc import Iterable

import zstandard
from blake3 import blake3

from burstmesh.kernels.selected import kernels
from burstmesh.runtime import Buffer
from burstmesh.training.batches import batch_kernels, request_hash
from burstmesh.training.codec import get_scratch

_DIGEST_BYTES = 16
ENTROPY_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7
)
"""Entropy coding gains nearly everything, so the search for matches is as short as possible."""


def compute_digest(buffer: Buffer) -> bytes:
    return blake3(buffer).digest(_DIGEST_BYTES)


def combine_digests(digests: Iterable[bytes]) -> bytes:
    """Return the digest of all weights, given that of each chunk's buffer."""
    return blake3(b"".join(digests)).digest()


def combine_hashes(hashes: Iterable[bytes]) -> bytes:
    """Return `combine_digests`, given the whole BLAKE3 hash of each chunk's buffer."""
    return combine_digests(buffer_hash[:_DIGEST_BYTES] for buffer_hash in hashes)


def encode_delta(base: Buffer, buffer: Buffer) -> tuple[bytes, bytes]:
    """Return the digest of `buffer`, and the delta."""
    planes = get_scratch(len(buffer))
    with batch_kernels():
        digest = request_hash([buffer])
        kernels.split_delta(planes, base, buffer)
    compressor = zstandard.ZstdCompressor(compression_params=ENTROPY_PARAMETERS)
    return bytes(digest[:_DIGEST_BYTES]), compressor.compress(planes.data)


def apply_delta(base: Buffer, delta: Buffer, output: memoryview) -> None:
    """Write the buffer to `output`, which may be `base`. A malformed delta writes nothing."""
    try:
        if zstandard.frame_content_size(delta) == len(output):
            kernels.join_delta(output, base, zstandard.ZstdDecompressor().decompress(delta))
    except zstandard.ZstdError:
        pass
