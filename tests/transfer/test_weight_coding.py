import ml_dtypes
import numpy as np
import pytest
from hypothesis import assume, given
from hypothesis import strategies as st

from burstmesh.kernels.isa import get_supported_isas, load_kernels
from burstmesh.training import batches
from burstmesh.transfer import weight_coding
from burstmesh.transfer.weight_coding import apply_delta, compute_digest
from tests.support.entropy_coding import compress_bytes, decompress_bytes

VALUES = np.random.default_rng(0).normal(0, 0.02, (2, 1 << 16))
BASE = VALUES[0].astype(ml_dtypes.bfloat16).tobytes()
UPDATED = (VALUES[0] + VALUES[1] / 100).astype(ml_dtypes.bfloat16).tobytes()


def encode_delta(base, buffer):
    digest, delta = weight_coding.request_delta(base, buffer)()
    assert digest == compute_digest(buffer)
    return delta


def apply_in_place(base, delta):
    buffer = memoryview(bytearray(base))
    apply_delta(buffer, delta, buffer)
    return bytes(buffer)


@given(st.binary(min_size=2, max_size=2000))
def test_any_buffer_is_restored_from_any_base(data):
    size = len(data) // 2
    base, buffer = data[:size], data[-size:]
    assert apply_in_place(base, encode_delta(base, buffer)) == buffer


def test_an_update_of_one_percent_takes_under_five_bits_a_value():
    delta = encode_delta(BASE, UPDATED)
    assert apply_in_place(BASE, delta) == UPDATED
    assert len(delta) < 5 / 16 * len(BASE)


@pytest.mark.parametrize(
    "delta",
    [b"", encode_delta(BASE, UPDATED)[:-1], encode_delta(BASE[2:], UPDATED[2:]), UPDATED],
    ids=["empty", "truncated", "other size", "not compressed"],
)
def test_a_malformed_delta_leaves_the_base_unchanged(delta):
    assert apply_in_place(BASE, delta) == BASE


@pytest.mark.parametrize("isa", get_supported_isas())
@pytest.mark.parametrize("size", [1, 255, 256, 257, 1 << 17])
def test_every_difference_is_restored_by_every_instruction_set(isa, size, monkeypatch):
    base = np.random.default_rng(0).integers(0, 1 << 16, 1 << 16, np.uint16)
    differences = np.random.default_rng(1).permutation(1 << 16).astype(np.uint16)
    base, buffer = base.tobytes()[:size], (base + differences).tobytes()[:size]
    delta = encode_delta(base, buffer)
    monkeypatch.setattr(weight_coding, "kernels", load_kernels(isa))
    assert apply_in_place(base, delta) == buffer
    monkeypatch.setattr(batches, "kernels", load_kernels(isa))
    assert encode_delta(base, buffer) == delta


@given(st.integers(0, 999), st.binary(max_size=3))
def test_a_delta_with_missing_or_further_escapes_leaves_the_base_unchanged(length, suffix):
    base, buffer = BASE[:512], BASE[512:1024]
    split = decompress_bytes(encode_delta(base, buffer), 1000)
    body, size_field = split[:-8], split[-8:]
    assume(length < len(body) or suffix)
    changed = (body[:length] if length < len(body) else body + suffix) + size_field
    assert apply_in_place(base, compress_bytes(changed)) == base
