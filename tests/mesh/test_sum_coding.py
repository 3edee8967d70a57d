from contextlib import suppress

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from burstmesh.errors import ProtocolError
from burstmesh.mesh.sum_coding import decode_sum, encode_sum
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.training.codec import check_packed, pack

SIZE = 1024 * BLOCK_SIZE


def pack_normal(deviation):
    return pack(np.rint(np.random.default_rng(0).normal(0, deviation, SIZE)).astype(np.int64))


@given(st.lists(st.integers(0, 64), min_size=1, max_size=20), st.sampled_from([1, 50]))
def test_every_mixture_of_widths_is_restored(widths, repeat_count):
    shifts = np.repeat(64 - np.array(widths * repeat_count), BLOCK_SIZE)
    values = np.random.default_rng(0).integers(-(2**63), 2**63, shifts.size)
    packed = pack(np.where(shifts < 64, values >> np.minimum(shifts, 63), 0))
    coded = encode_sum(packed, shifts.size)
    assert coded is None or (decode_sum(coded, shifts.size) == packed and len(coded) < len(packed))


@pytest.mark.parametrize("deviation", [2, 20, 200])
def test_normal_values_lose_over_half_a_bit(deviation):
    packed = pack_normal(deviation)
    coded = encode_sum(packed, SIZE)
    assert decode_sum(coded, SIZE) == packed and 8 * (len(packed) - len(coded)) > 0.5 * SIZE


def test_a_malformed_sum_is_not_coded():
    assert encode_sum(pack_normal(20)[:-8], SIZE) is None


@pytest.mark.parametrize("stop", [0, 3, 4, 100, -8, -1])
def test_a_truncated_coding_is_rejected(stop):
    with pytest.raises(ProtocolError):
        check_packed(decode_sum(encode_sum(pack_normal(20), SIZE)[:stop], SIZE), SIZE)


@pytest.mark.parametrize("size", [BLOCK_SIZE, SIZE - BLOCK_SIZE, 64 * SIZE])
def test_a_coding_of_another_size_is_rejected(size):
    with pytest.raises(ProtocolError):
        check_packed(decode_sum(encode_sum(pack_normal(20), SIZE), size), size)


def test_a_flipped_bit_gives_a_malformed_or_a_well_formed_sum():
    coded, accepted_count = encode_sum(pack_normal(20), SIZE), 0
    for bit_index in range(0, 8 * 2000, 7):
        flipped = bytearray(coded)
        flipped[bit_index // 8] ^= 1 << bit_index % 8
        with suppress(ProtocolError):
            check_packed(decode_sum(bytes(flipped), SIZE), SIZE)
            accepted_count += 1
    assert 0 < accepted_count < 8 * 2000 // 7
