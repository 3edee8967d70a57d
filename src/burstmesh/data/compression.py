"""Decompression of inputs that consist of one or more streams.

The readers in `bz2` and `lzma` take a damaged start of a later stream for the end of the file,
and that in `gzip` skips zero bytes where streams were.
pyarrow's Zstandard reader limits the window to 128 MiB, and cannot seek as Parquet requires.
"""

import bz2
import io
import lzma
import os
import zlib
from collections.abc import Callable, Iterator
from functools import partial
from typing import IO, Any

import zstandard

# zlib and Zstandard are called without an output limit. They expand input at most 32,768 times.
_INPUT_BYTES = 2**13
_OUTPUT_BYTES = 2**20
_MAX_ZSTANDARD_WINDOW_BYTES = 2**31
_GZIP_WBITS = 16 + zlib.MAX_WBITS
_MIN_XZ_STREAM_BYTES = 32
"""A header, an empty index and a footer. Padding of this size may be an overwritten stream."""


def _decompress_streams(
    source: IO[bytes], create_decompressor: Callable[[], Any], allows_padding: bool
) -> Iterator[bytes]:
    """Yield the content of all streams in `source`. Raise an error on any other byte."""
    source.seek(0)
    data = source.read(_INPUT_BYTES)
    while data:
        decompressor = create_decompressor()
        has_output_limit = hasattr(decompressor, "needs_input")
        while not decompressor.eof:
            needs_input = not has_output_limit or decompressor.needs_input
            if needs_input and not data and not (data := source.read(_INPUT_BYTES)):
                raise EOFError("the archive ends within a stream")
            yield decompressor.decompress(data, *[_OUTPUT_BYTES] * has_output_limit)
            data = b""
        data, padding_bytes = decompressor.unused_data or source.read(_INPUT_BYTES), 0
        while data.startswith(b"\0"):
            remainder = data.lstrip(b"\0")
            padding_bytes += len(data) - len(remainder)
            if not allows_padding or padding_bytes >= _MIN_XZ_STREAM_BYTES:
                raise ValueError(
                    "zero bytes follow a stream, as in an incomplete copy; compare the file with "
                    "its source, and if they are padding, decompress the file"
                )
            data = remainder or source.read(_INPUT_BYTES)
        if padding_bytes % 4:  # Section 2.2 of the .xz file format.
            raise ValueError(f"stream padding of {padding_bytes} bytes is not a multiple of 4")


class _DecompressingReader(io.RawIOBase):
    """A stream of the blocks of `read_blocks()`. Seeking backward decompresses from the start."""

    def __init__(self, read_blocks: Callable[[], Iterator[bytes]]) -> None:
        self._read_blocks = read_blocks
        self._blocks, self._block = read_blocks(), b""
        self._block_offset = self._offset = 0
        self._size: int | None = None

    def readable(self) -> bool:
        return True

    def seekable(self) -> bool:
        return True

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        while whence == os.SEEK_END and self._size is None:
            self._read_next_block()
        origins = {os.SEEK_SET: 0, os.SEEK_CUR: self._offset, os.SEEK_END: self._size or 0}
        self._offset = origins[whence] + offset
        return self._offset

    def readinto(self, buffer: Any) -> int:
        if self._offset < self._block_offset:
            self._blocks, self._block, self._block_offset = self._read_blocks(), b"", 0
        while (start := self._offset - self._block_offset) >= len(self._block):
            if not self._read_next_block():
                return 0
        content = self._block[start : start + len(buffer)]
        buffer[: len(content)] = content
        self._offset += len(content)
        return len(content)

    def _read_next_block(self) -> bool:
        end_offset = self._block_offset + len(self._block)
        if (block := next(self._blocks, None)) is None:
            self._size = end_offset
            return False
        self._block, self._block_offset = block, end_offset
        return True


def _open_streams(
    source: IO[bytes], create_decompressor: Callable[[], Any], allows_padding: bool = False
) -> io.BufferedReader:
    read_blocks = partial(_decompress_streams, source, create_decompressor, allows_padding)
    return io.BufferedReader(_DecompressingReader(read_blocks))


def _open_zstandard(source: IO[bytes]) -> io.BufferedReader:
    context = zstandard.ZstdDecompressor(max_window_size=_MAX_ZSTANDARD_WINDOW_BYTES)
    return _open_streams(source, context.decompressobj)


DECOMPRESSORS: dict[str, Callable[[IO[bytes]], Any]] = {
    "gz": partial(_open_streams, create_decompressor=partial(zlib.decompressobj, _GZIP_WBITS)),
    "bz2": partial(_open_streams, create_decompressor=bz2.BZ2Decompressor),
    "xz": partial(_open_streams, create_decompressor=lzma.LZMADecompressor, allows_padding=True),
    "zst": _open_zstandard,
    "zstd": _open_zstandard,
}
"""By file name suffix."""
