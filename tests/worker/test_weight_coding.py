from unittest.mock import Mock

import ml_dtypes
import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from burstmesh.errors import ProtocolError
from burstmesh.worker.messages import WeightRequest
from burstmesh.worker.weight_coding import compress_weights, decompress_weights
from burstmesh.worker.weight_server import WeightServer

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


def test_queued_compressed_copies_are_bounded_however_many_neighbors_ask():
    server = WeightServer(1, max_copied_bytes=3 * len(WEIGHTS))
    server.start_epoch(1, {0: WEIGHTS})
    server.odd_streams.reset(len(WEIGHTS))
    server.odd_streams.add_chunk(0, compress_weights(WEIGHTS), len(WEIGHTS))

    def request_chunk(link):
        server.handle_message(link, WeightRequest(1, [0]))
        message, payload, _ = link.send.call_args.args
        assert message.is_compressed == (payload is not WEIGHTS)
        return message.is_compressed

    links = [Mock() for _ in range(100)]
    assert [request_chunk(link) for link in links] == [True] * 3 + [False] * 97
    links[0].send.call_args.args[2]()
    server.handle_close(links[1])
    assert [request_chunk(Mock()) for _ in range(3)] == [True, True, False]
