"""The terms of an assignment's totals. A step has 100,000, so they stay in their totals' arrays."""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from burstmesh.pool.context import Worker
from burstmesh.pool.sources import Attempt
from burstmesh.training.shards import iterate_bits


class Term(NamedTuple):
    """One attempt's part of the sum of one chunk. See `TERM_DTYPE`."""

    checksum: int
    norm: float
    projections: bytes
    median_norm: float = 0.0


class TermTable:
    """The totals that list exactly `attempts`: a row for each total, a column for each attempt."""

    def __init__(self, attempts: Sequence[Attempt]) -> None:
        self.attempts = attempts
        self.rows: dict[int, NDArray[np.void]] = {}
        """By gradient index."""
        self.chunks = 0
        self.square_sums = np.zeros(len(attempts))
        """Of each column's norms, without the loss, which is chunk 0."""

    def add_row(self, gradient_index: int, terms: NDArray[np.void]) -> None:
        self.rows[gradient_index] = terms
        self.chunks |= 1 << gradient_index
        if gradient_index:
            self.square_sums += np.square(terms["norm"], dtype=np.float64)


class TaskTerms(Mapping[int, Term]):
    """One task's terms by gradient index. They follow the tables that have its attempts."""

    def __init__(self) -> None:
        self.columns: dict[TermTable, int] = {}

    @property
    def chunks(self) -> int:
        return sum(table.chunks for table in self.columns)

    @property
    def gradient_norm(self) -> float:
        return math.sqrt(sum(table.square_sums[column] for table, column in self.columns.items()))

    @property
    def loss_norm(self) -> float:
        return self[0].norm if self.chunks & 1 else 0.0

    @property
    def attempt_count(self) -> int:
        return len({table.attempts[column] for table, column in self.columns.items()})

    def get_lineage(self, gradient_index: int) -> tuple[Worker, ...]:
        table = self._find_table(gradient_index)
        return table.attempts[self.columns[table]].lineage

    def __getitem__(self, gradient_index: int) -> Term:
        table = self._find_table(gradient_index)
        return Term(*table.rows[gradient_index][self.columns[table]].item()[1:])

    def __iter__(self) -> Iterator[int]:
        return iterate_bits(self.chunks)

    def __len__(self) -> int:
        return self.chunks.bit_count()

    def __bool__(self) -> bool:
        return bool(self.columns)

    def _find_table(self, gradient_index: int) -> TermTable:
        for table in self.columns:
            if gradient_index in table.rows:
                return table
        raise KeyError(gradient_index)
