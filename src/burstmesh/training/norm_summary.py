"""Summarizes the shards' norms in a partial sum, for the leader's check for gross errors.

Summaries merge like the sums that they describe, and their size does not grow with the shards. They
travel beside a sum, and enter neither a stored file nor a checksum.
"""

import heapq
import math
from collections.abc import Iterable, Sequence
from typing import NamedTuple, TypeAlias

import msgspec
from msgspec.structs import replace

from burstmesh.data.shard_rows import ShardRow

LARGEST_TERM_COUNT = 3
MAX_NORM = 1e30
"""It replaces a norm that has overflowed, and fits float32."""


class TermNorm(msgspec.Struct, frozen=True, array_like=True, order=True):
    """One task's term in the sum of one chunk."""

    norm: float
    """The largest `scale_norm` of its shards."""
    shard_start: int
    shard_stop: int
    checksum: int
    """The linear checksum of the term."""
    lab_name: str = ""
    """The member whose pool computed it. The mesh sets it."""


class NormSummary(msgspec.Struct, frozen=True, array_like=True):
    shard_count: int = 0
    """Shards with a norm of 0, such as those without targets, are omitted."""
    log_sum: float = 0.0
    """The sum of the natural logarithms of the shards' `scale_norm`."""
    largest_terms: tuple[TermNorm, ...] = ()
    """At most LARGEST_TERM_COUNT, in descending order."""

    @property
    def geometric_mean(self) -> float:
        if not self.shard_count:
            return 0.0
        return math.exp(min(self.log_sum / self.shard_count, math.log(MAX_NORM)))


class RepeatedTerm(NamedTuple):
    """One chunk of a repetition of consecutive shards. See `TermNorm`."""

    checksum: int
    norm: float


RepetitionResult: TypeAlias = tuple[RepeatedTerm, ...]
"""By gradient index. It is empty if the gradient or the loss was not finite."""


def scale_norm(norm: float, row: ShardRow, is_loss: bool) -> float:
    """Return the norm of a shard's weighted gradient chunk or loss, in comparable units.

    The result depends neither on the step's loss weight nor, on average, on the shard's targets.
    """
    target_count = max(row.target_count, 1)
    scaled = norm / (row.loss_weight or 1.0) / (target_count if is_loss else target_count**0.5)
    return scaled if scaled < MAX_NORM else MAX_NORM


def merge_summaries(summaries: Sequence[NormSummary]) -> NormSummary:
    """Return the summary of the sum of partials with disjoint shard sets."""
    return NormSummary(
        sum(summary.shard_count for summary in summaries),
        sum(summary.log_sum for summary in summaries),
        select_largest_terms(term for summary in summaries for term in summary.largest_terms),
    )


def set_lab_name(summary: NormSummary, lab_name: str) -> NormSummary:
    terms = tuple(replace(term, lab_name=lab_name) for term in summary.largest_terms)
    return replace(summary, largest_terms=terms)


def select_largest_terms(terms: Iterable[TermNorm]) -> tuple[TermNorm, ...]:
    return tuple(heapq.nlargest(LARGEST_TERM_COUNT, terms))
