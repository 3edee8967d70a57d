"""Sums of gradients near and above the range of 64-bit integers."""

import itertools
from functools import reduce

import numpy as np
import pytest

from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.training import codec
from burstmesh.training.fixed_point import finish_chunk, quantize_gradient
from burstmesh.training.partial import has_checksum
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition
from burstmesh.training.wide_sums import is_wide
from tests.support.numerics import create_run

SIZE, BLOCK_COUNT = 4096, 64
TENSOR = TensorSpec("matrix", (64, 64))
LAYOUT = Layout([[TENSOR], [TENSOR]])
GRADIENT_CHUNK = LAYOUT.gradient_chunks[1]
EXPONENTS = np.linspace(-46, -4, BLOCK_COUNT).astype(np.int8)


def quantize_shards(run, gradients, exponents=EXPONENTS):
    return [
        quantize_gradient(run, 1, shard, GRADIENT_CHUNK, gradient, exponents)
        for shard, gradient in enumerate(gradients)
    ]


def create_gradients(shard_count, max_exponent, seed=0):
    """Each block of each shard has its own magnitude."""
    random = np.random.default_rng(seed)
    exponents = random.integers(-30, max_exponent + 1, (shard_count, BLOCK_COUNT)).repeat(64, 1)
    return np.ldexp(random.uniform(-1, 1, exponents.shape), exponents).astype(np.float32)


@pytest.mark.parametrize("sequence_count", [4, 7, 2048, 2**20])
@pytest.mark.parametrize("max_exponent", [20, 60, 128])
def test_sum_is_accurate_and_independent_of_the_order(sequence_count, max_exponent):
    run, gradients = create_run(sequence_count), create_gradients(4, max_exponent)
    gradients[1] = 1e-9
    terms = quantize_shards(run, gradients)
    assert list(map(is_wide, terms)) == [True, False, True, True]
    total = codec.add_packed(terms, SIZE)
    for order in itertools.permutations(range(4)):
        pairs = [codec.add_packed([terms[i] for i in order[j::2]], SIZE) for j in range(2)]
        assert codec.add_packed(pairs, SIZE) == total
        chain = b""
        for i in order:
            chain = quantize_gradient(run, 1, i, GRADIENT_CHUNK, gradients[i], EXPONENTS, chain)
        assert chain == total
    assert has_checksum(total, SIZE, sum(codec.summarize_packed(t, SIZE)[0] for t in terms))
    quanta = np.ldexp(gradients.astype(float), -EXPONENTS.repeat(64))
    maxima = np.abs(quanta).reshape(4, -1, 64).max(axis=(0, 2)).repeat(64)
    errors = np.abs(codec.unpack_floats(total, SIZE) - quanta.sum(axis=0))
    assert (errors <= 4 * np.maximum(1, maxima / 2**11)).all()


@pytest.mark.parametrize("sequence_count", [4, 7, 2048, 2**20])
def test_terms_within_64_bits_give_the_finished_chunk_of_their_integer_sum(sequence_count):
    run, random = create_run(sequence_count), np.random.default_rng(0)
    magnitudes = 0.999 * 2**60 / sequence_count / 2.0 ** random.integers(0, 30, (4, SIZE))
    quanta = np.rint(magnitudes * random.uniform(-1, 1, (4, SIZE))).astype(np.float32)
    total = codec.add_packed(quantize_shards(run, np.ldexp(quanta, EXPONENTS.repeat(64))), SIZE)
    assert is_wide(total)
    expected = finish_chunk(run, 1, GRADIENT_CHUNK, codec.pack(quanta.astype(int).sum(axis=0)))
    assert finish_chunk(run, 1, GRADIENT_CHUNK, total) == expected


@pytest.mark.parametrize("doubling_count", [0, 1, 11, 20])
def test_sum_of_all_shards_fits_the_largest_size(doubling_count):
    sequence_count = 2**doubling_count
    quanta = np.tile([2.0**60 - 2**36, 2.0**48], SIZE // 2) / sequence_count
    gradient = np.ldexp(quanta, EXPONENTS.repeat(64)).astype(np.float32)
    (term,) = quantize_shards(create_run(sequence_count), [gradient])
    total = reduce(lambda t, _: codec.add_packed([t, t], SIZE), range(doubling_count), term)
    assert 0.95 < len(total) / codec.get_max_packed_bytes(SIZE, sequence_count) <= 1


def test_checksum_detects_a_flipped_bit_in_any_byte():
    total = codec.add_packed(quantize_shards(create_run(), create_gradients(2, 60)), SIZE)
    checksum = codec.summarize_packed(total, SIZE)[0]
    for index in [*range(200), *range(200, len(total), 97)]:
        changed = bytearray(total)
        changed[index] ^= 1 << index % 8
        assert not has_checksum(changed, SIZE, checksum)
    assert not any(has_checksum(total[:end], SIZE, checksum) for end in (1, 30, 100, -8))


@pytest.mark.parametrize("max_exponent", [20, 60, 90, 128])
def test_norm_of_a_tied_tensor_is_that_of_the_exact_gradient(max_exponent):
    state = TrainingState(create_run(precision="full"), LAYOUT, np.zeros(SIZE, np.float32))
    exponents = state.get_exponents(LAYOUT.chunks[0])
    uses = [create_gradients(4, max_exponent), create_gradients(4, 10, seed=1)]
    sums = [codec.add_packed(quantize_shards(state.run, use, exponents), SIZE) for use in uses]
    finished = [finish_chunk(state.run, 1, GRADIENT_CHUNK, total) for total in sums]
    assert list(map(is_wide, finished)) == [True, False]
    transition = Transition(state, [b"", *finished])
    transition.apply()
    assert np.linalg.norm(state.first_moment) == pytest.approx(0.1, rel=1e-4)
    if max_exponent < 96:
        exact = np.sum(uses, axis=(0, 1), dtype=float)
        norm = np.linalg.norm(exact)
        assert transition.update.gradient_norm == pytest.approx(norm, rel=1e-4)
        np.testing.assert_allclose(state.first_moment, 0.1 * exact / norm, atol=1e-5)


def test_checksum_detects_a_wrong_addition_of_wide_sums(monkeypatch):
    terms = quantize_shards(create_run(), create_gradients(2, 60))
    checksum = sum(codec.summarize_packed(term, SIZE)[0] for term in terms)
    expected, write_packed = codec.add_packed(terms, SIZE), codec.write_packed

    def write_wrongly(size, write):
        values = codec.unpack(write_packed(size, write), size) + 1
        return write_packed(size, lambda output: codec.kernels.pack_values(output, values))

    monkeypatch.setattr(codec, "write_packed", write_wrongly)
    total = codec.add_packed(terms, SIZE)
    assert has_checksum(expected, SIZE, checksum)
    assert total != expected
    assert not has_checksum(total, SIZE, checksum)
