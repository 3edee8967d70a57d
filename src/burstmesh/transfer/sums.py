"""A partial sum in the pool, with a summary of each attempt's term in it."""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from burstmesh.errors import ProtocolError
from burstmesh.training.partial import CheckedPartial, Partial, add_checksum, merge_partials
from burstmesh.training.projections import PROJECTION_BYTES

TERM_DTYPE = np.dtype(
    [
        ("attempt_id", "<u8"),
        ("checksum", "<u8"),
        ("norm", "<f4"),
        ("projections", f"V{PROJECTION_BYTES}"),
    ]
)
"""`norm` estimates the norm of the attempt's values, divided by the root of its shard count.
`projections` are zero for the native engine, whose terms are compared by checksum."""


@dataclass(frozen=True)
class SummarizedPartial:
    partial: Partial
    terms: bytes
    """An array of TERM_DTYPE."""
    is_unverified: bool = False
    """Some term comes from weights that this process has yet to verify."""

    def get_checked(self) -> CheckedPartial:
        return add_checksum(self.partial, add_term_checksums(self.terms))

    def is_intact(self, size: int) -> bool:
        """Return whether the values have the checksum that the terms add up to."""
        return self.get_checked().is_intact(size)


def encode_term(attempt_id: int, checksum: int, norm: float, projections: bytes = b"") -> bytes:
    return np.array([(attempt_id, checksum, norm, projections)], TERM_DTYPE).tobytes()


def decode_terms(terms: bytes) -> NDArray[np.void]:
    if len(terms) % TERM_DTYPE.itemsize:
        raise ProtocolError(f"the terms of a sum have an invalid size of {len(terms)} bytes")
    return np.frombuffer(terms, TERM_DTYPE)


def add_term_checksums(terms: bytes) -> int:
    return int(decode_terms(terms)["checksum"].sum(dtype=np.uint64))


def merge_sums(addends: Sequence[SummarizedPartial], size: int) -> SummarizedPartial | None:
    """Return the sum of `addends`, or None if an addend or the addition is corrupt."""
    try:
        partial = merge_partials([addend.partial for addend in addends], size)
    except ProtocolError:
        return None
    terms = b"".join(addend.terms for addend in addends)
    total = SummarizedPartial(partial, terms, any(addend.is_unverified for addend in addends))
    return total if total.is_intact(size) else None
