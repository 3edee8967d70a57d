"""A partial sum in the pool, with a summary of each attempt's term in it."""

import struct
from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from burstmesh.errors import ProtocolError
from burstmesh.training.codec import CHECKSUM_MODULUS
from burstmesh.training.norm_summary import NormSummary
from burstmesh.training.partial import (
    CheckedPartial,
    Partial,
    has_checksum,
    merge_partials,
)

TERM_DTYPE = np.dtype(
    [
        ("attempt_id", "<u8"),
        ("checksum", "<u8"),
        ("norm", "<f4"),
        ("log_sum", "<f8"),
        ("weight", "<u4"),
    ]
)
"""The last three fields are the attempt's part of a `NormSummary`."""
_ID_AND_CHECKSUM = struct.Struct(f"<QQ{TERM_DTYPE.itemsize - 16}x")
"""For the few terms of a sum, this is several times faster than an array."""


class SummarizedPartial(NamedTuple):
    partial: Partial
    terms: bytes
    """An array of TERM_DTYPE."""
    is_unverified: bool = False
    """Some term comes from weights that this process has yet to verify."""

    def get_checked(self, summary: NormSummary) -> CheckedPartial:
        partial, checksum = self.partial, add_term_checksums(self.terms)
        fields = (partial.step_id, partial.gradient_index, partial.shards, partial.packed)
        return CheckedPartial(*fields, checksum, summary)

    def is_intact(self, size: int) -> bool:
        """Return whether the values have the checksum that the terms add up to."""
        return has_checksum(self.partial.packed, size, add_term_checksums(self.terms))


def encode_term(
    attempt_id: int, checksum: int, norm: float, log_sum: float = 0.0, weight: int = 0
) -> bytes:
    fields = (attempt_id, checksum, norm, log_sum, weight)
    return np.array([fields], TERM_DTYPE).tobytes()


def check_terms(terms: bytes) -> None:
    if len(terms) % TERM_DTYPE.itemsize:
        raise ProtocolError(f"the terms of a sum have an invalid size of {len(terms)} bytes")


def decode_terms(terms: bytes) -> NDArray[np.void]:
    check_terms(terms)
    return np.frombuffer(terms, TERM_DTYPE)


def list_attempt_ids(terms: bytes) -> list[int]:
    return [attempt_id for attempt_id, _ in _ID_AND_CHECKSUM.iter_unpack(terms)]


def add_term_checksums(terms: bytes) -> int:
    return (
        int(sum([checksum for _, checksum in _ID_AND_CHECKSUM.iter_unpack(terms)]))
        % CHECKSUM_MODULUS
    )


def merge_unchecked(addends: Sequence[SummarizedPartial], size: int) -> SummarizedPartial | None:
    """Return the sum of `addends` without checking it, or None if an addend is malformed."""
    try:
        partial = merge_partials([addend.partial for addend in addends], size)
    except ProtocolError:
        return None
    terms = b"".join(addend.terms for addend in addends)
    return SummarizedPartial(partial, terms, any(addend.is_unverified for addend in addends))


def merge_sums(addends: Sequence[SummarizedPartial], size: int) -> SummarizedPartial | None:
    """Return the sum of `addends`, or None if an addend or the addition is corrupt."""
    total = merge_unchecked(addends, size)
    return total if total and total.is_intact(size) else None
