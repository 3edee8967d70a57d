import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from burstmesh.transfer import weight_coding
from burstmesh.transfer.weight_coding import apply_delta, compute_digest

VALUES = np.random.default_rng(0).normal(0, 0.02, (2, 1 << 16))
BASE = VALUES[0].astype(ml_dtypes.bfloat16).tobytes()
UPDATED = (VALUES[0] + VALUES[1] / 100).astype(ml_dtypes.bfloat16).tobytes()


def encode_delta(base, buffer):
    digest, delta = weight_coding.encode_delta(base, buffer)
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
