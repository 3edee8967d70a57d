"""Batches of kernels, and their hash against the library's."""

from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from blake3 import blake3
from hypothesis import given
from hypothesis import strategies as st

from burstmesh.errors import ProtocolError
from burstmesh.kernels.isa import get_supported_isas
from burstmesh.kernels.selected import kernels
from burstmesh.training.batches import batch_kernels, compute_hashes, request_hash
from tests.support.kernels import use_isa

DATA = memoryview(np.random.default_rng(0).bytes(5 << 19))
LEAF_COUNTS = [*range(36), 63, 64, 255, 256, 257, 511, 512, 513, 768, 1024, 2049]


@pytest.mark.parametrize("isa", get_supported_isas())
def test_hash_of_any_size_equals_that_of_the_library(isa):
    sizes = [max(0, 1024 * n + rest) for n in LEAF_COUNTS for rest in (-1, 0, 1, 64, 65)]
    with use_isa(isa):
        hashes = compute_hashes([DATA[1 : size + 1]] for size in sizes)
    assert hashes == [blake3(DATA[1 : size + 1]).digest() for size in sizes]


@given(st.lists(st.integers(0, 3000) | st.integers(0, 600_000), max_size=3))
def test_parts_are_concatenated(sizes):
    parts = [DATA[7 * index :][:size] for index, size in enumerate(sizes)]
    assert request_hash(parts) == blake3(b"".join(parts)).digest()


def test_calls_run_in_order_at_the_end_and_only_this_thread_is_deferred():
    expected = blake3(b"a").digest()
    with batch_kernels(), ThreadPoolExecutor(1) as executor:
        first = request_hash([bytearray(b"a")])
        second = request_hash([first])
        assert executor.submit(request_hash, [b"a"]).result() == expected
        assert first == bytes(32)
    assert (first, second) == (expected, blake3(expected).digest())


@pytest.mark.parametrize(
    ("call_kernel", "error"),
    [
        (lambda: kernels.check_packed(b"\x01", 1, 64), ProtocolError),
        (lambda: kernels.hash_parts(bytearray(1), b"", b"", b""), ValueError),
        (lambda: kernels.hash_parts(b"", b"", b"", b""), BufferError),
        (lambda: compute_hashes([]), RuntimeError),
    ],
)
def test_failed_call_ends_its_batch_and_releases_the_buffers(call_kernel, error):
    buffer, digest = bytearray(b"a"), bytearray(32)
    with pytest.raises(error), batch_kernels():
        request_hash([buffer])
        call_kernel()
        kernels.hash_parts(digest, buffer, b"", b"")
    buffer += b"b"  # An exported buffer cannot be resized.
    assert digest == bytes(32) and request_hash([buffer]) == blake3(b"ab").digest()
