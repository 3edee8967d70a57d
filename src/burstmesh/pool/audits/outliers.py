"""Finds the shards whose loss or gradient norm is far above the median shard's."""

import math
from collections import defaultdict
from collections.abc import Mapping
from statistics import median_low

from burstmesh.pool.audits.mismatches import ROUNDING_FACTOR, Result
from burstmesh.pool.context import PoolContext

OUTLIER_FACTOR = 16.0


class OutlierDetector:
    """Losses and gradients have separate references. The flag in each key is True for the loss.

    Results are mappings from positions.
    """

    def __init__(self, context: PoolContext) -> None:
        self._context = context
        self._references = self._previous_references = {False: 0.0, True: 0.0}

    def start_generation(self) -> None:
        if self._references[False]:
            self._previous_references = self._references
        self._references = {False: 0.0, True: 0.0}

    def find_outliers(self, results: Mapping[range, Mapping[int, Result]]) -> set[int]:
        """Return the outlying shards of a complete assignment, from the results of its tasks.

        The reference is the assignment's median, or the previous step's if it has only one task.
        The median machine's counts if it is lower, since a faulty one may run most tasks.
        """
        outliers: set[int] = set()
        for is_loss in (False, True):
            square_sums: defaultdict[int, float] = defaultdict(float)
            task_norms = {indices: self._get_norm(r, is_loss) for indices, r in results.items()}
            for indices, norm in task_norms.items():
                for shard in indices if norm else ():
                    square_sums[shard] += norm * norm
            norms = {shard: math.sqrt(value) for shard, value in square_sums.items()}
            machine_norms: defaultdict[str, list[float]] = defaultdict(list)
            for indices in [indices for indices, norm in task_norms.items() if norm]:
                for machine_id in {r.lineage[0].machine_id for r in results[indices].values()}:
                    machine_norms[machine_id].append(norms[indices.start])
            samples = (list(norms.values()), list(map(median_low, machine_norms.values())))
            reference = median = min(median_low(values or [0.0]) for values in samples)
            if sum(map(bool, task_norms.values())) == 1:
                reference = self._previous_references[is_loss] or math.inf
            outliers.update(s for s, norm in norms.items() if norm > OUTLIER_FACTOR * reference)
            self._references[is_loss] = median
        return outliers

    def is_outlying(
        self, results: Mapping[int, Result], others: Mapping[int, Result], is_outlier: bool
    ) -> bool:
        """The larger of two norms may be right, unless it is far above the previous median too.

        `is_outlier` says that `find_outliers` has returned a shard of `results`.
        """
        for is_loss in (False, True):
            norm, other_norm = self._get_norm(results, is_loss), self._get_norm(others, is_loss)
            reference = self._previous_references[is_loss] or (0.0 if is_outlier else math.inf)
            factor = ROUNDING_FACTOR if is_outlier else OUTLIER_FACTOR
            if norm > max(OUTLIER_FACTOR * reference, factor * other_norm):
                return True
        return False

    def _get_norm(self, results: Mapping[int, Result], is_loss: bool) -> float:
        chunks = self._context.chunks
        norms = (r.norm for p, r in results.items() if (chunks[p].chunk is None) == is_loss)
        return math.hypot(*norms)
