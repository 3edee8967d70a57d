"""The attempts' terms in an assignment's totals: their checksums, producers and norms."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from burstmesh.pool.sources import Assignment, Attempt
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
        shape = (assignment.gradient_indices.bit_length(), len(assignment.indices))
        self._checksums = np.zeros(shape, np.uint64)
        """Each term's checksum is in the column of its first shard."""
        self._is_boundary = np.zeros((shape[0], shape[1] + 1), bool)
        """Whether a term begins or ends before that column."""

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
        columns = [indices.start - self.assignment.indices.start for indices in ranges]
        self._checksums[gradient_index, columns] = terms["checksum"]
        self._is_boundary[gradient_index, [*columns, -1]] = True
        self.producers[gradient_index] = producers
        self.chunks |= 1 << gradient_index
        norms, checksums = terms["norm"], terms["checksum"]
        largest = (
            TermNorm(float(norms[i]), ranges[i].start, ranges[i].stop, int(checksums[i]))
            for i in norms.argsort()[::-1][:LARGEST_TERM_COUNT].tolist()
            if norms[i]
        )
        log_sum = float(terms["log_sum"].sum())
        return NormSummary(int(terms["weight"].sum()), log_sum, tuple(largest))

    def add_checksums(self, gradient_indices: list[int], indices: range) -> dict[int, int]:
        """Return the checksum of each chunk's sum over `indices`, by gradient index.

        It omits the chunks that an attempt with more shards produced before its task was split.
        """
        start, stop = (
            index - self.assignment.indices.start for index in (indices.start, indices.stop)
        )
        rows = [
            i
            for i in gradient_indices
            if self._is_boundary[i, start] and self._is_boundary[i, stop]
        ]
        return dict(zip(rows, self._checksums[rows, start:stop].sum(axis=1).tolist(), strict=True))

    def are_tokens_intact(self) -> bool:
        return hash_bytes(self.assignment.tokens.tobytes()) == self._tokens_digest
