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
    weight: int = 0
    """The sum of the shards' `get_shard_weight`. Shards with a norm of 0 are omitted."""
    log_sum: float = 0.0
    """The sum of the natural logarithms of their `scale_norm`, each multiplied by that weight."""
    largest_terms: tuple[TermNorm, ...] = ()
    """At most LARGEST_TERM_COUNT, in descending order."""

    @property
    def geometric_mean(self) -> float:
        if not self.weight:
            return 0.0
        return math.exp(min(self.log_sum / self.weight, math.log(MAX_NORM)))


class RepeatedTerm(NamedTuple):
    """One chunk of a repetition of consecutive shards. See `TermNorm`."""

    checksum: int
    norm: float


RepetitionResult: TypeAlias = tuple[RepeatedTerm, ...]
"""By gradient index. It is empty if the gradient or the loss was not finite."""


def get_shard_weight(row: ShardRow) -> int:
    """Return the shard's targets, at least 1. Short answers soon have norms near 0."""
    return max(row.target_count, 1)


def scale_norm(norm: float, row: ShardRow) -> float:
    """Return `norm`, of a shard's gradient chunk or loss, over the root of the shard's targets.

    `norm` includes the step's loss weight, and the result does not.
    """
    scaled = norm / (row.loss_weight or 1.0) / math.sqrt(get_shard_weight(row))
    return scaled if scaled < MAX_NORM else MAX_NORM


def merge_summaries(summaries: Sequence[NormSummary]) -> NormSummary:
    """Return the summary of the sum of partials with disjoint shard sets."""
    return NormSummary(
        sum(summary.weight for summary in summaries),
        sum(summary.log_sum for summary in summaries),
        select_largest_terms(term for summary in summaries for term in summary.largest_terms),
    )


def set_lab_name(summary: NormSummary, lab_name: str) -> NormSummary:
    terms = tuple(replace(term, lab_name=lab_name) for term in summary.largest_terms)
    return replace(summary, largest_terms=terms)


def select_largest_terms(terms: Iterable[TermNorm]) -> tuple[TermNorm, ...]:
    return tuple(heapq.nlargest(LARGEST_TERM_COUNT, terms))
