"""Lossless compression of a weight buffer, for a link that is slower than the compressor.

The odd bytes hold the signs and exponents of bf16 values, and have an entropy of under 3 bits. A
compressed buffer holds the even bytes unchanged, then the odd bytes as a raw DEFLATE stream.
"""

import zlib

import numpy as np

from burstmesh.errors import ProtocolError
from burstmesh.runtime import Buffer

_RAW_DEFLATE = -zlib.MAX_WBITS


def compress_weights(buffer: Buffer) -> bytes:
    values = np.frombuffer(buffer, np.uint8)
    compressor = zlib.compressobj(1, wbits=_RAW_DEFLATE, strategy=zlib.Z_HUFFMAN_ONLY)
    odd_stream = compressor.compress(values[1::2].tobytes())
    return b"".join((values[::2].tobytes(), odd_stream, compressor.flush()))


def decompress_weights(compressed: Buffer, byte_count: int) -> Buffer:
    """Return the buffer of `byte_count` bytes, or raise ProtocolError if it has another size."""
    view, odd_count = memoryview(compressed), byte_count // 2
    even_count = byte_count - odd_count
    decompressor = zlib.decompressobj(_RAW_DEFLATE)
    try:
        odd_bytes = decompressor.decompress(view[even_count:], odd_count + 1)
    except zlib.error as error:
        raise ProtocolError(f"a compressed weight buffer is malformed: {error}") from None
    if len(odd_bytes) != odd_count or not decompressor.eof:
        raise ProtocolError(f"a compressed weight buffer does not hold {byte_count} bytes")
    values = np.empty(byte_count, np.uint8)
    values[::2] = np.frombuffer(view, np.uint8, even_count)
    values[1::2] = np.frombuffer(odd_bytes, np.uint8)
    return values.data
