"""The numerics kernels of every instruction set give the bits of the NumPy oracle."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from burstmesh.kernels.isa import get_supported_isas, load_kernels
from burstmesh.training.codec import MAX_TERMS, get_max_packed_bytes
from tests.support import numerics_oracle as oracle
from tests.support.numerics import create_integers

pytestmark = pytest.mark.parametrize(
    "kernels", [load_kernels(isa) for isa in get_supported_isas()], ids=get_supported_isas()
)

BLOCK_COUNT = 12
SIZE = 64 * BLOCK_COUNT
keys = st.integers(0, 2**32 - 1)
max_widths = st.sampled_from([0, 2, 8, 13, 14, 16, 17, 28, 29, 30, 33, 64])


def create_terms(random, term_count, max_width):
    """Return the sum of random terms, and those terms packed into exactly sized arrays."""
    widths = random.integers(0, max_width + 1, (term_count, BLOCK_COUNT))
    widths[:, 0] = max_width
    terms = [create_integers(row, int(random.integers(2))) for row in widths]
    packed = [np.frombuffer(oracle.pack(term), np.uint8).copy() for term in terms]
    return sum(terms, np.zeros(SIZE, np.int64)), packed + [b""] * (MAX_TERMS - term_count)


def call_writer(kernel, *arguments):
    output = np.full(get_max_packed_bytes(SIZE), 0xA5, np.uint8)
    result = int(kernel(output, *arguments))
    return output[:result].tobytes() if result >= 0 else result


@settings(deadline=None)
@given(keys, max_widths)
def test_pack_and_unpack(kernels, key, max_width):
    values, terms = create_terms(np.random.default_rng(key), 1, max_width)
    assert call_writer(kernels.pack_values, values) == terms[0].tobytes()
    unpacked = np.zeros(SIZE, np.int64)
    assert kernels.unpack_values(unpacked, terms[0]) == 0
    assert unpacked.tolist() == oracle.unpack(terms[0].tobytes(), SIZE).tolist() == values.tolist()


def test_checksum_of_every_width(kernels):
    widths = np.random.default_rng(0).permutation(65).tolist()
    packed = oracle.pack(create_integers(widths, 0))
    assert list(packed[: len(widths)]) == widths
    planes = iter(np.frombuffer(packed[len(widths) :], np.uint64).tolist())
    expected = 0
    for block, width in enumerate(widths):
        for bit, plane in zip(range(width), planes, strict=False):
            weight = plane.bit_count() + 2 * (plane & 0xFFFFFFFF) + 6 * (plane >> 32)
            expected += (2 * block + 1) * (-weight if bit == width - 1 else weight) << bit
    checksum = np.zeros(1, np.int64)
    kernels.summarize_packed(checksum, packed, 64 * len(widths), b"")
    assert int(checksum[0]) % 2**64 == expected % 2**64


@settings(deadline=None)
@given(keys, max_widths, st.integers(0, MAX_TERMS), st.integers(0, 16))
def test_add_packed(kernels, key, max_width, term_count, shift):
    total, terms = create_terms(np.random.default_rng(key), term_count, max_width)
    expected = oracle.pack(oracle.round_values(total, shift, key))
    assert call_writer(kernels.add_packed, SIZE, shift, key, *terms) == expected


@pytest.mark.parametrize("width", [*range(11, 18), *range(26, 34)])
@pytest.mark.parametrize("shift", [0, 16])
def test_add_packed_of_extreme_values(kernels, width, shift):
    values = np.resize([-(1 << width - 1), (1 << width - 1) - 1], SIZE)
    packed = call_writer(kernels.add_packed, SIZE, shift, 1, *[oracle.pack(values)] * MAX_TERMS)
    assert packed == oracle.pack(oracle.round_values(values * MAX_TERMS, shift, 1))


@settings(deadline=None)
@given(keys, max_widths, st.sampled_from([-100, -10, 8, 14, 15, 31, 50]))
def test_quantize_gradient(kernels, key, max_width, max_magnitude):
    random = np.random.default_rng(key)
    addend, terms = create_terms(random, 1, max_width)
    exponents = random.integers(-46, -15, BLOCK_COUNT, np.int8)
    magnitudes = max_magnitude - random.integers(0, 4, BLOCK_COUNT) ** 2 + exponents
    gradient = np.ldexp(random.uniform(-1, 1, SIZE), magnitudes.repeat(64)).astype(np.float32)
    expected = oracle.pack(addend + oracle.quantize_values(gradient, exponents, key))
    arguments = (gradient, exponents, key, 2.0**51, terms[0])
    assert call_writer(kernels.quantize_gradient, *arguments) == expected
    gradient[key % SIZE] = random.choice([np.nan, np.inf, -np.inf, 2.0**35, -3e38])
    assert call_writer(kernels.quantize_gradient, *arguments) == -2


@settings(deadline=None)
@given(keys, max_widths, st.integers(0, 3), st.integers(0, 10), st.integers(0, BLOCK_COUNT))
def test_adamw(kernels, key, max_width, term_count, shift, matrix_block_count):
    random = np.random.default_rng(key)
    total, terms = create_terms(random, term_count, max_width)
    exponents = random.integers(-46, -15, BLOCK_COUNT, np.int8)
    gradient = oracle.decode_gradient(total, exponents, shift)
    assert kernels.sum_packed_squares(exponents, shift, *terms) == oracle.sum_squares(gradient)

    scales = random.choice([0, 1e-41, 1e-30, 1e-12, 1e-5, 1], (3, BLOCK_COUNT)).repeat(64, axis=1)
    arrays = (random.standard_normal((3, SIZE)) * scales).astype(np.float32)
    arrays[2] = np.abs(arrays[2])
    coefficients = np.array([*random.uniform(0, 1, 7), 2.0**-100], np.float32)
    rule = np.array([random.uniform(1, 5), 1e-8, 10 ** random.uniform(-8, 0), -46, -16], np.float32)
    expected = oracle.update_adamw(*arrays, gradient, coefficients, rule, 64 * matrix_block_count)
    settings = (coefficients, rule, 64 * matrix_block_count, shift)
    inputs = [*arrays, exponents]
    for outputs in ([np.empty_like(array) for array in inputs], inputs):
        assert kernels.update_adamw(*outputs, *inputs, *settings, *terms) == 0
        assert [array.tobytes() for array in outputs] == [array.tobytes() for array in expected]
    exponents[:] = 0
    kernels.derive_exponents(exponents, arrays[2], rule)
    assert exponents.tolist() == expected[3].tolist()


@settings(deadline=None)
@given(st.binary(min_size=BLOCK_COUNT, max_size=BLOCK_COUNT), st.integers(-9, 9), keys)
def test_arbitrary_input_is_decoded_or_refused(kernels, header, length_error, key):
    widths = np.frombuffer(header, np.uint8) % 67
    planes = np.random.default_rng(key).integers(0, 256, 8 * int(widths.sum()) + 9, np.uint8)
    packed = np.concatenate([widths, planes])[: planes.size + 3 + length_error * (key % 2)].copy()
    is_valid = widths.max() <= 64 and length_error * (key % 2) == 0
    exponents = np.frombuffer(header, np.int8)
    floats = np.zeros(SIZE, np.float32)
    terms = [packed] + [b""] * (MAX_TERMS - 1)
    expected = oracle.pack(oracle.unpack(packed.tobytes(), SIZE)) if is_valid else -1
    assert call_writer(kernels.add_packed, SIZE, 0, 0, *terms) == expected
    assert call_writer(kernels.quantize_gradient, floats, exponents, 0, 1.0, packed) == expected
    assert (kernels.sum_packed_squares(exponents, 0, *terms) != -1) == is_valid
    assert (kernels.check_packed(packed, packed.size, SIZE) != -1) == is_valid
