"""The attempts' terms in an assignment's totals: their checksums, producers and norms.

This is plain Python, since NumPy would release the GIL several times for each chunk.
"""

import heapq
import math
from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from burstmesh.pool.sources import Assignment, Attempt
from burstmesh.training.codec import CHECKSUM_MODULUS
from burstmesh.training.norm_summary import LARGEST_TERM_COUNT, NormSummary, TermNorm
from burstmesh.training.record import hash_bytes


class AssignmentTerms:
    def __init__(self, assignment: Assignment) -> None:
        self.assignment = assignment
        self.chunks = 0
        """The bit mask of the totals that have been added."""
        self._tokens_digest = hash_bytes(assignment.tokens.tobytes())
        self.producers: dict[int, list[Attempt]] = {}
        """By gradient index."""
        self._checksums: dict[int, dict[int, int]] = {}
        """By gradient index, and by the first shard of each term."""

    @property
    def is_complete(self) -> bool:
        return self.chunks == self.assignment.gradient_indices

    def add_total(
        self, gradient_index: int, terms: NDArray[np.void], attempts: Mapping[int, Attempt]
    ) -> NormSummary | None:
        """Return the total's summary, or None if a term names no attempt of the assignment."""
        known = map(attempts.get, terms["attempt_id"].tolist())
        producers = [a for a in known if a and a.task.assignment is self.assignment]
        if len(producers) < len(terms):
            return None
        ranges = [attempt.task.indices for attempt in producers]
        norms, checksums = terms["norm"].tolist(), terms["checksum"].tolist()
        self._checksums[gradient_index] = {
            indices.start: checksum for indices, checksum in zip(ranges, checksums, strict=True)
        }
        self.producers[gradient_index] = producers
        self.chunks |= 1 << gradient_index
        largest = (
            TermNorm(norms[i], ranges[i].start, ranges[i].stop, checksums[i])
            for i in heapq.nlargest(LARGEST_TERM_COUNT, range(len(norms)), norms.__getitem__)
            if norms[i]
        )
        log_sum = math.fsum(terms["log_sum"].tolist())
        return NormSummary(sum(terms["weight"].tolist()), log_sum, tuple(largest))

    def add_checksums(self, gradient_indices: list[int], indices: range) -> dict[int, int]:
        """Return the checksum of each chunk's sum over `indices`, by gradient index.

        It omits the chunks that an attempt with more shards produced before its task was split.
        """
        is_last = indices.stop == self.assignment.indices.stop
        return {
            index: sum(checksums.get(shard, 0) for shard in indices) % CHECKSUM_MODULUS
            for index in gradient_indices
            if indices.start in (checksums := self._checksums.get(index, {}))
            and (is_last or indices.stop in checksums)
        }

    def are_tokens_intact(self) -> bool:
        return hash_bytes(self.assignment.tokens.tobytes()) == self._tokens_digest
