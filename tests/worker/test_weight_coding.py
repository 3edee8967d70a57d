import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from burstmesh.errors import ProtocolError
from burstmesh.worker.weight_coding import compress_weights, decompress_weights

WEIGHTS = np.random.default_rng(0).normal(0, 0.02, 1 << 16).astype(ml_dtypes.bfloat16).tobytes()


@given(st.binary(min_size=1, max_size=2000))
def test_any_buffer_is_restored(buffer):
    assert bytes(decompress_weights(compress_weights(buffer), len(buffer))) == buffer


def test_a_normal_bf16_value_takes_under_eleven_bits():
    assert len(compress_weights(WEIGHTS)) < 11 / 16 * len(WEIGHTS)


@pytest.mark.parametrize(
    "compressed",
    [
        b"",
        compress_weights(WEIGHTS)[:-1],
        compress_weights(WEIGHTS[:-2]),
        WEIGHTS[::2] + compress_weights(2 * WEIGHTS)[len(WEIGHTS) :],
        WEIGHTS,
    ],
    ids=["empty", "truncated", "too short", "too long", "not compressed"],
)
def test_a_buffer_of_another_size_is_rejected(compressed):
    with pytest.raises(ProtocolError):
        decompress_weights(compressed, len(WEIGHTS))
