"""Lossless compression of a weight buffer, for a link that is slower than the compressor.

The odd bytes hold the signs and exponents of bf16 values, and have an entropy of under 3 bits. A
compressed buffer holds the even bytes unchanged, then the odd bytes as a raw DEFLATE stream.
"""

import zlib

import numpy as np

from burstmesh.errors import ProtocolError
from burstmesh.runtime import Buffer

_RAW_DEFLATE = -zlib.MAX_WBITS


class OddStreamCache:
    """Keeps the DEFLATE streams of the latest chunks, so that relaying needs no compressor."""

    def __init__(self) -> None:
        self.held_bytes = self._budget_bytes = 0
        self._streams: dict[int, bytes] = {}

    def reset(self, budget_bytes: int) -> None:
        self._streams, self.held_bytes, self._budget_bytes = {}, 0, budget_bytes

    def add_chunk(self, chunk_index: int, compressed: Buffer, byte_count: int) -> None:
        if chunk_index not in self._streams:
            stream = bytes(memoryview(compressed)[byte_count - byte_count // 2 :])
            self._streams[chunk_index] = stream
            self.held_bytes += len(stream)
        while self.held_bytes > self._budget_bytes:
            self.held_bytes -= len(self._streams.pop(next(iter(self._streams))))

    def build_compressed(self, chunk_index: int, buffer: Buffer) -> Buffer | None:
        """Return the compressed form of `buffer`, if its stream is held."""
        stream = self._streams.get(chunk_index)
        return None if stream is None else _join_parts(buffer, stream)


def compress_weights(buffer: Buffer) -> Buffer:
    compressor = zlib.compressobj(1, wbits=_RAW_DEFLATE, strategy=zlib.Z_HUFFMAN_ONLY)
    odd_stream = compressor.compress(np.frombuffer(buffer, np.uint8)[1::2].tobytes())
    return _join_parts(buffer, odd_stream + compressor.flush())


def _join_parts(buffer: Buffer, odd_stream: bytes) -> Buffer:
    even_bytes = np.frombuffer(buffer, np.uint8)[::2]
    return np.concatenate([even_bytes, np.frombuffer(odd_stream, np.uint8)]).data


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
