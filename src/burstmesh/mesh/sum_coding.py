"""The entropy coding of a packed sum between two peers. It changes no value.

A block's width fits its largest value, so the two planes below its sign mostly repeat the sign. A
coded sum holds the size of a Zstandard frame, that frame with the widths and those planes, and the
other planes. See journal/sum-coding.md.
"""

import struct

from burstmesh.errors import ProtocolError
from burstmesh.kernels.selected import kernels
from burstmesh.memory import allocate_buffer
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.runtime import Buffer
from burstmesh.training.codec import check_result
from burstmesh.transfer.weight_coding import compress_bytes, decompress_frame

_HEADER = struct.Struct("<I")
_PLANE_BYTES = BLOCK_SIZE // 8


def encode_sum(packed: Buffer, size: int) -> Buffer | None:
    """Return None if `packed` is malformed, or would not shrink."""
    planes = allocate_buffer(len(packed))
    coded_count = int(kernels.split_planes(planes, packed, size))
    if coded_count > 0:
        stop = size // BLOCK_SIZE + 2 * coded_count * _PLANE_BYTES
        # One call, since each one releases the GIL. A Huffman table for each part would save 1%.
        frame = compress_bytes(planes[:stop].data)
        if (start := stop - _HEADER.size - len(frame)) > 0:  # The other planes stay there.
            planes.data[start:stop] = _HEADER.pack(len(frame)) + frame
            return planes.data[start:]
    return None


def decode_sum(coded: Buffer, size: int) -> Buffer:
    """Raise ProtocolError if the coding is malformed. It may be in a batch of kernels."""
    if len(coded) < _HEADER.size:
        raise ProtocolError(f"a coded sum of {len(coded)} bytes has no header")
    (frame_size,), body = _HEADER.unpack_from(coded), memoryview(coded)[_HEADER.size :]
    frame, other_planes = body[:frame_size], body[frame_size:]
    coded_planes = decompress_frame(frame, size)
    packed = allocate_buffer(len(coded_planes) + len(other_planes))
    check_result(kernels.join_planes(packed, coded_planes, other_planes, size), size)
    return packed.data
