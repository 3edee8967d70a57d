"""Detection of the part of a preallocated token file that was never written."""

import numpy as np
from numpy.typing import NDArray

from burstmesh.data.files import File
from burstmesh.data.formats import TokenArray
from burstmesh.data.manifest import BLOCK_TOKENS, FileEntry, hash_blocks, read_blocks
from burstmesh.errors import InputError

_TAIL_TOKENS = 2 * BLOCK_TOKENS
_MAX_PADDING_TOKENS = 8192
_PAGE_BYTES = 4096
_PADDING_SEARCH_TOKENS = 2**20
_MIN_PADDING_TOKENS = 16
_MAX_HOLE_COUNT = 4
_MAX_CONSTANT_FRACTION = 0.1
"""Of a file, for an id other than 0. A crawl has documents that repeat one character."""


def check_constant_runs(file: File, entry: FileEntry, hashes: bytes, context_length: int) -> None:
    """Refuse runs of one id that are too long, or too well aligned, to be padding.

    The block `hashes` show the runs that fill a block, so only the end of the file and its longest
    run of zeros are read again.
    """
    array = entry.array
    # In a small file, a shorter run is already most of the tokens.
    limit = _MAX_PADDING_TOKENS // (1 if array.token_count > 2 * _MAX_PADDING_TOKENS else 2)
    if array.token_count <= (limit := max(limit, context_length)):
        return

    def describe_run(token: int, start: int, length: int) -> InputError:
        return InputError(
            f"{file.location} has a run of at least {length:,} consecutive tokens with id {token}, "
            f"from token {start:,}, as if its writer or its copy had not finished; write the file "
            "again, or remove that part"
        )

    block_hashes = np.frombuffer(hashes, "<u8")
    zero_hash = hash_blocks(bytes(BLOCK_TOKENS * array.token_bytes), array)
    starts, lengths = _find_runs(block_hashes)
    is_zero = block_hashes[starts] == np.frombuffer(zero_hash, "<u8")
    is_large = lengths > max(1, _MAX_CONSTANT_FRACTION * len(block_hashes))
    for index in np.flatnonzero((is_zero | is_large) & (lengths * BLOCK_TOKENS > limit)):
        start = int(starts[index]) * BLOCK_TOKENS
        block = np.frombuffer(read_blocks(file, array, start, BLOCK_TOKENS), array.dtype)
        if (block == block[0]).all():
            raise describe_run(block[0], start, lengths[index] * BLOCK_TOKENS)

    offset = max(array.token_count - _TAIL_TOKENS, 0)
    tail = np.frombuffer(read_blocks(file, array, offset, _TAIL_TOKENS), array.dtype)
    starts, lengths = _find_runs(tail)
    for index in np.flatnonzero(lengths > limit):
        if (token := tail[starts[index]]) == 0 or index == len(starts) - 1:
            raise describe_run(token, offset + starts[index], lengths[index])

    # The scan divides a run that crosses a boundary of its segments.
    if entry.zero_run[0] > limit // 2:
        offset = max(entry.zero_run[1] - limit, 0)
        tokens = np.frombuffer(read_blocks(file, array, offset, 2 * limit + 1), array.dtype)
        for start, length in zip(*_find_runs(tokens), strict=True):
            if length > limit and tokens[start] == 0:
                raise describe_run(0, offset + start, length)

    # A lost write leaves whole pages. Padding can too, but it is frequent, and seldom aligned.
    length, start = entry.zero_run
    if length and start + length < array.token_count and _is_page_aligned(array, start, length):
        offset = max(start - _PADDING_SEARCH_TOKENS, 0)
        content = read_blocks(file, array, offset, 2 * _PADDING_SEARCH_TOKENS)
        starts, lengths = _find_runs(tokens := np.frombuffer(content, array.dtype))
        indices = np.flatnonzero((tokens[starts] == 0) & (lengths >= _MIN_PADDING_TOKENS))
        is_aligned = (_is_page_aligned(array, offset + starts[i], lengths[i]) for i in indices)
        if len(indices) <= _MAX_HOLE_COUNT and all(is_aligned):
            raise describe_run(0, start, length)


def _is_page_aligned(array: TokenArray, start: int, length: int) -> bool:
    offsets = (array.offset + index * array.token_bytes for index in (start, start + length))
    return all(offset % _PAGE_BYTES == 0 for offset in offsets)


def _find_runs(values: NDArray[np.integer]) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    """Return the start and the length of each run of equal values."""
    starts = np.flatnonzero(np.insert(values[1:] != values[:-1], 0, True))
    return starts, np.diff(starts, append=len(values))
