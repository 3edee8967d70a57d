"""Prints the bits a value of a stored step's gradient: packed, coded, and with ideal codes.

    python -m benchmarks.numerics.entropy DIRECTORY STEP

`given_width` is the entropy of the blocks' widths, plus that of the values for each width.
`given_scales` is that of the values for each size of their row's and column's deviation, which
costs nothing to send here. So it bounds what a model of the scales could gain.
"""

import json
import sys
import time
from collections import Counter
from pathlib import Path

import numpy as np

from burstmesh.mesh.sum_coding import decode_sum, encode_sum
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.storage.reader import StoredRun
from burstmesh.training.codec import unpack


def count_entropy_bits(values, contexts):
    """Return the size of `values` with an ideal code for each value of `contexts`."""

    def count_bits(symbols):
        counts = np.unique(symbols, return_counts=True)[1]
        return -float(counts @ np.log2(counts / counts.sum()))

    return count_bits((values << 16) + contexts) - count_bits(contexts)


def measure_chunk(chunk, packed):
    size = chunk.size
    values, start_time = unpack(packed, size), time.thread_time()
    coded = encode_sum(packed, size)
    assert bytes(decode_sum(coded, size)) == bytes(packed)
    coding_s = time.thread_time() - start_time
    widths = np.frombuffer(packed, np.uint8, size // BLOCK_SIZE).astype(np.int64)
    scale_indices = np.zeros(size, np.int64)
    for segment in chunk.segments:
        span = slice(segment.offset, segment.offset + segment.size)
        magnitudes = np.abs(values[span]).reshape(-1, segment.tensor.column_count) + 1e-3
        if segment.tensor.is_matrix:
            scales = np.outer(magnitudes.mean(1), magnitudes.mean(0)) / magnitudes.mean()
            scale_indices[span] = np.rint(2 * np.log2(scales)).ravel()
    return {
        "values": size,
        "coding_ns": 1e9 * coding_s,
        "packed": 8 * len(packed),
        "coded": 8 * len(coded),
        "given_width": count_entropy_bits(widths, 0 * widths)
        + count_entropy_bits(values, widths.repeat(BLOCK_SIZE)),
        "given_scales": count_entropy_bits(values, scale_indices),
    }


if __name__ == "__main__":
    stored, step, totals = StoredRun(Path(sys.argv[1])), int(sys.argv[2]), Counter()
    record = stored.store.log.read_record(step)
    digests = stored.layout.convert_from_record_order(record.gradient_hashes)
    gradient = stored.store.gradients.read_gradient(step, digests)
    for use, packed in zip(stored.layout.gradient_chunks, gradient, strict=True):
        if use.chunk and use.chunk.matrix_size:
            totals.update(measure_chunk(use.chunk, packed))
    value_count = totals.pop("values")
    print(json.dumps({key: round(total / value_count, 3) for key, total in totals.items()}))
