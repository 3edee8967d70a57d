"""Batches of kernel calls, which wait for the GIL once.

Beside a peer's network threads, each wait takes milliseconds (journal/clipped-muon-steps.md).
"""

from collections.abc import Iterable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any

from numpy.typing import NDArray

from burstmesh.errors import ProtocolError
from burstmesh.kernels.selected import kernels
from burstmesh.runtime import Buffer

_DIGEST_BYTES = 32
_PART_COUNT = 3

Parts = Sequence[Buffer | NDArray[Any]]


@contextmanager
def batch_kernels() -> Iterator[None]:
    """Defer this thread's kernel calls to the end of the block, where they run in order.

    The calls return None. Within the block, only kernels may read or change their buffers.
    """
    kernels.start_batch()
    try:
        yield
    finally:
        result = kernels.finish_batch()
    if result < 0:
        raise ProtocolError("a packed buffer does not hold the values of its chunk")


def request_hash(parts: Parts) -> bytearray:
    """Return the BLAKE3 hash of up to three concatenated `parts`. A batch sets it when it ends."""
    digest = bytearray(_DIGEST_BYTES)
    kernels.hash_parts(digest, *parts, *[b""] * (_PART_COUNT - len(parts)))
    return digest


def compute_hashes(inputs: Iterable[Parts]) -> list[bytes]:
    """Return `request_hash` of each item of `inputs`, from one batch."""
    with batch_kernels():
        digests = list(map(request_hash, inputs))
    return list(map(bytes, digests))
