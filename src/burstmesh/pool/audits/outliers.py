"""Finds the attempts whose loss or gradient norm is far above the median attempt's."""

import math
from collections import defaultdict
from statistics import median_low

from burstmesh.pool.context import PoolContext

OUTLIER_FACTOR = 16.0


class OutlierDetector:
    """Losses and gradients have separate references. The flag in each key is True for the loss."""

    def __init__(self, context: PoolContext) -> None:
        self._context = context
        self._square_sums: defaultdict[tuple[int, bool], float] = defaultdict(float)
        self._references = self._previous_references = {False: 0.0, True: 0.0}

    def start_generation(self) -> None:
        self._square_sums.clear()
        if self._references[False]:
            self._previous_references = self._references
        self._references = {False: 0.0, True: 0.0}

    def find_outliers(self, position: int, terms: list[tuple[int, int, float]]) -> list[int]:
        """Compare each attempt's norm so far with the median one, in this step or the last."""
        is_loss, square_sums = self._is_loss(position), self._square_sums
        for role_id, _, norm in terms:
            square_sums[role_id, is_loss] += norm * norm
        values = {role_id: square_sums[role_id, is_loss] for role_id, *_ in terms}
        median = median_low([value for value in values.values() if value] or [0.0])
        reference = max(median, self._references[is_loss], self._previous_references[is_loss])
        if len(values) == 1:
            reference = self._previous_references[is_loss] or math.inf
        outliers = [i for i, value in values.items() if value > OUTLIER_FACTOR**2 * reference]
        self._references[is_loss] = max(self._references[is_loss], median)
        return outliers

    def get_previous_median_norm(self, position: int) -> float:
        """Return infinity until a generation has been measured."""
        return math.sqrt(self._previous_references[self._is_loss(position)] or math.inf)

    def _is_loss(self, position: int) -> bool:
        return self._context.chunks[position].chunk is None
