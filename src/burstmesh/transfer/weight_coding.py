"""The exact delta between two generations of a weight buffer, and a buffer's digest.

A delta is one Zstandard frame with the differences of the buffers' 16-bit words, in the form of
kernels/c/delta.h. journal/weight-deltas.md and journal/peer-data-path.md compare other coders.
"""

import threading
from collections.abc import Iterable
from contextlib import suppress

import numpy as np
import zstandard
from blake3 import blake3

from burstmesh.errors import ProtocolError
from burstmesh.kernels.selected import kernels
from burstmesh.runtime import Buffer
from burstmesh.training.batches import batch_kernels, request_hash
from burstmesh.training.codec import get_scratch

_DIGEST_BYTES = 16
_ENTROPY_PARAMETERS = zstandard.ZstdCompressionParameters(
    strategy=zstandard.STRATEGY_FAST, window_log=17, hash_log=6, min_match=7
)
"""Entropy coding gains nearly everything, so the search for matches is as short as possible."""


class _Coders(threading.local):
    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(compression_params=_ENTROPY_PARAMETERS)
        self.decompressor = zstandard.ZstdDecompressor()


_coders = _Coders()


def compute_digest(buffer: Buffer) -> bytes:
    return blake3(buffer).digest(_DIGEST_BYTES)


def combine_digests(digests: Iterable[bytes]) -> bytes:
    """Return the digest of all weights, given that of each chunk's buffer."""
    return blake3(b"".join(digests)).digest()


def combine_hashes(hashes: Iterable[bytes]) -> bytes:
    """Return `combine_digests`, given the whole BLAKE3 hash of each chunk's buffer."""
    return combine_digests(buffer_hash[:_DIGEST_BYTES] for buffer_hash in hashes)


def compress_bytes(data: Buffer) -> bytes:
    return _coders.compressor.compress(data)


def decompress_frame(frame: Buffer, max_bytes: int) -> bytes:
    """Raise ProtocolError if `frame` is malformed, or holds more than `max_bytes`."""
    try:
        if not 0 <= zstandard.frame_content_size(frame) <= max_bytes:
            raise ProtocolError(f"a Zstandard frame may hold more than {max_bytes} bytes")
        return _coders.decompressor.decompress(frame)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"a Zstandard frame is malformed: {error}") from None


def encode_delta(base: Buffer, buffer: Buffer) -> tuple[bytes, bytes]:
    """Return the digest of `buffer`, and the delta."""
    scratch = get_scratch(_get_max_split_bytes(len(buffer)))
    size = np.zeros(1, np.int64)
    with batch_kernels():
        digest = request_hash([buffer])
        kernels.split_delta(size, scratch, base, buffer)
    return bytes(digest[:_DIGEST_BYTES]), compress_bytes(scratch[: size[0]].data)


def apply_delta(base: Buffer, delta: Buffer, output: memoryview) -> None:
    """Write the buffer to `output`, which may be `base`. A malformed delta writes nothing."""
    with suppress(ProtocolError):
        kernels.join_delta(output, base, decompress_frame(delta, _get_max_split_bytes(len(output))))


def _get_max_split_bytes(buffer_bytes: int) -> int:
    return 7 * (buffer_bytes // 4 + 64) + 8
