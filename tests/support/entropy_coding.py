"""The kernels of huffman.h, on bytes."""

import numpy as np

from burstmesh.kernels import selected
from burstmesh.transfer.weight_coding import get_max_coded_bytes


def compress_bytes(data, kernels=selected.kernels):
    size, frame = np.array([len(data)]), np.empty(get_max_coded_bytes(len(data)), np.uint8)
    kernels.compress_bytes(size, frame, data)
    return frame[: size[0]].tobytes()


def decompress_bytes(frame, max_bytes, kernels=selected.kernels):
    """Return None if `frame` is malformed."""
    size = int(kernels.decompress_bytes(data := bytearray(max_bytes), frame))
    return bytes(data[:size]) if size >= 0 else None
