import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from burstmesh.errors import ProtocolError
from burstmesh.training.codec import (
    add_packed,
    check_packed,
    get_max_packed_bytes,
    pack,
    summarize_packed,
    unpack,
)
from tests.support.numerics import create_integers

seeds = st.integers(0, 2**32)
width_lists = st.lists(st.integers(0, 64), min_size=1, max_size=12)


@settings(deadline=None)
@given(width_lists, seeds)
def test_round_trip_uses_the_smallest_widths(widths, seed):
    values = create_integers(widths, seed)
    packed = pack(values)
    np.testing.assert_array_equal(unpack(packed, values.size), values)
    assert len(packed) == (len(widths) + 8 * sum(widths) if any(widths) else 0)
    assert len(packed) <= get_max_packed_bytes(values.size)


@pytest.mark.parametrize("index", range(64))
def test_bit_order_matches_the_documented_format(index):
    values = np.zeros(64, np.int64)
    values[index] = 2
    bit = 32 * (index % 2) + 8 * (index // 16) + index % 16 // 2
    assert pack(values) == b"\3" + bytes(8) + (1 << bit).to_bytes(8, "little") + bytes(8)


@settings(deadline=None)
@given(st.lists(st.lists(st.integers(0, 64), min_size=3, max_size=3), max_size=20), st.randoms())
def test_any_merge_order_gives_the_same_bytes(term_widths, random):
    terms = [create_integers(widths, random.getrandbits(32)) for widths in term_widths]
    expected = pack(sum(terms, np.zeros(192, np.int64)))
    pending = [b"", *map(pack, terms)]
    while len(pending) > 1:
        random.shuffle(pending)
        count = random.randint(2, len(pending))
        pending[:count] = [add_packed(pending[:count], 192)]
    assert pending == [expected]


def test_cancelling_terms_give_the_empty_buffer():
    values = create_integers([5, 20, 40], 1)
    assert add_packed([pack(values), pack(-values)], values.size) == b""


@settings(deadline=None, max_examples=500)
@given(width_lists, st.lists(st.tuples(st.integers(0, 15), st.binary(max_size=9)), max_size=3))
def test_damaged_buffers_decode_or_raise_protocol_error(widths, edits):
    size = 64 * len(widths)
    packed = bytearray(pack(create_integers(widths, 0)))
    for offset, replacement in edits:
        packed[offset : offset + 1] = replacement
    header = packed[: len(widths)]
    if not packed or (max(header) <= 64 and len(packed) == len(widths) + 8 * sum(header)):
        check_packed(packed, size)
        assert add_packed([packed], size) == pack(unpack(packed, size))
        return
    for decode in (check_packed, unpack, lambda packed, size: add_packed([b"", packed], size)):
        with pytest.raises(ProtocolError):
            decode(packed, size)


@pytest.mark.parametrize("bit_index", [0, 13, 30])
def test_opposite_bit_flips_in_one_plane_change_the_checksum(bit_index):
    one_hot_blocks = np.eye(64, dtype=np.int64) << bit_index
    assert len({summarize_packed(pack(block), 64)[0] for block in one_hot_blocks}) == 64
