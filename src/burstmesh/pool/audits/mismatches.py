"""Compares results, and remembers the undecided mismatches beyond their assignments."""

from collections import defaultdict
from collections.abc import Iterable
from typing import NamedTuple

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.sources import Assignment
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.digests import hash_attempt_input

ROUNDING_FACTOR = 2.0
"""PyTorch's bits depend on the CPU, but rounding never changes a norm by this factor."""
_MAX_NORM_RATIO = 0.95 * ROUNDING_FACTOR
"""PyTorch's attempts agree if their norms are within this ratio. With its margin, an error of
exactly ROUNDING_FACTOR is a mismatch in whichever direction the two norms are rounded."""


class Result(NamedTuple):
    """One attempt's term in the sum of one chunk."""

    lineage: tuple[Worker, ...]
    """See `Attempt.lineage`."""
    checksum: int
    norm: float


class MismatchLog:
    def __init__(self, context: PoolContext) -> None:
        self._context = context
        self._results: defaultdict[tuple[bytes, int], dict[Result, None]] = defaultdict(dict)
        """The undecided results of this generation, by the digest of their input and position."""

    def clear_results(self) -> None:
        self._results.clear()

    def are_equal(self, first: Result, second: Result) -> bool:
        low, high = sorted((first.norm, second.norm))
        is_close = self._context.run.model.engine == "torch" and high <= _MAX_NORM_RATIO * low
        return is_close or first.checksum == second.checksum

    def add_results(
        self, assignment: Assignment, indices: range, position: int, results: Iterable[Result]
    ) -> None:
        self._results[self._hash_input(assignment, indices), position] |= dict.fromkeys(results)

    def list_results(self, assignment: Assignment, indices: range, position: int) -> list[Result]:
        """Return the undecided results of earlier attempts at the shards `indices`."""
        if not self._results:
            return []
        return list(self._results.get((self._hash_input(assignment, indices), position), ()))

    def _hash_input(self, assignment: Assignment, indices: range) -> bytes:
        step, shards = self._context.step_id.step, ShardSet.from_range(indices.start, indices.stop)
        settings = self._context.run.get_shard_settings(step)
        return hash_attempt_input(step, settings, shards, assignment.encode_tokens(indices))
