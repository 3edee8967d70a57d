"""The entropy coder restores any bytes, and stays within its buffers on any frame."""

import numpy as np
import pytest

from burstmesh.kernels.isa import get_supported_isas, load_kernels
from burstmesh.kernels.selected import kernels
from tests.support.entropy_coding import compress_bytes, decompress_bytes

BLOCK_BYTES = 1 << 17
PROBABILITIES = {
    "constant": [1.0],
    "almost constant": [1e5, *[1.0] * 255],
    "two bytes": [3.0, 1.0],
    "geometric": 0.5 ** np.arange(40),
    "fibonacci": 0.618 ** np.arange(256),
    "normal": np.exp(-(((np.arange(256) - 128) / 20) ** 2)),
    "uniform": [1.0] * 256,
}


def draw_bytes(name, size):
    weights = np.array(PROBABILITIES[name])
    values = np.random.default_rng(size).choice(weights.size, size, p=weights / weights.sum())
    return values.astype(np.uint8).tobytes()


@pytest.mark.parametrize("name", PROBABILITIES)
def test_every_size_is_restored(name):
    for size in [*range(400), *range(BLOCK_BYTES - 2, BLOCK_BYTES + 3), 2 * BLOCK_BYTES + 999]:
        data = draw_bytes(name, size)
        assert decompress_bytes(compress_bytes(data), size) == data


@pytest.mark.parametrize("name", ["geometric", "fibonacci", "normal", "uniform"])
def test_size_is_close_to_the_entropy(name):
    data = draw_bytes(name, BLOCK_BYTES)
    counts = np.unique(np.frombuffer(data, np.uint8), return_counts=True)[1]
    entropy_bytes = -(counts * np.log2(counts / len(data))).sum() / 8
    assert len(compress_bytes(data)) < 1.05 * entropy_bytes


@pytest.mark.parametrize("isa", get_supported_isas())
def test_every_instruction_set_writes_and_reads_the_same_frame(isa):
    data = draw_bytes("normal", 9999)
    assert compress_bytes(data, load_kernels(isa)) == (frame := compress_bytes(data))
    assert decompress_bytes(frame, len(data), load_kernels(isa)) == data


def test_a_frame_that_is_truncated_extended_or_too_large_is_refused():
    frame = compress_bytes(draw_bytes("geometric", 1000))
    assert all(decompress_bytes(frame[:stop], 1000) is None for stop in range(len(frame)))
    assert decompress_bytes(frame + b"\0", 1000) is None and decompress_bytes(frame, 999) is None


def test_a_changed_frame_writes_nothing_beyond_its_output():
    frame, results = compress_bytes(draw_bytes("geometric", 1001)), set()
    for bit_index in range(8 * len(frame)):
        changed, memory = bytearray(frame), np.full(1200, 255, np.uint8)
        changed[bit_index // 8] ^= 1 << bit_index % 8
        results.add(kernels.decompress_bytes(memory[100:1101], changed))
        assert (memory[:100] == 255).all() and (memory[1101:] == 255).all()
    assert {-1, 1001} <= results
