"""Finds the shards whose loss or gradient norm is far above the median shard's."""

import math
from collections import defaultdict
from collections.abc import Mapping
from statistics import median_low

from burstmesh.pool.audits.mismatches import ROUNDING_FACTOR, Result
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.evidence import is_related

OUTLIER_FACTOR = 16.0


class OutlierDetector:
    """Losses and gradients have separate references. The flag in each key is True for the loss.

    Results are mappings from positions.
    """

    def __init__(self, context: PoolContext) -> None:
        self._context = context
        self._references = self._previous_references = {False: 0.0, True: 0.0}
        self._worker_norms: dict[tuple[bool, Worker], float] = {}
        """The median norm of each worker's machine."""
        self._previous_worker_norms: dict[tuple[bool, Worker], float] = {}

    def start_generation(self) -> None:
        if self._references[False]:
            self._previous_references = self._references
            self._previous_worker_norms = self._worker_norms
        self._references, self._worker_norms = {False: 0.0, True: 0.0}, {}

    def find_outliers(self, results: Mapping[range, Mapping[int, Result]]) -> set[int]:
        """Return the outlying shards of a complete assignment, from the results of its tasks.

        The reference is the assignment's median, or the previous step's if it has only one task.
        The median machine's counts if it is lower, since a faulty one may run most tasks. Faulty
        machines may also be the majority, so the previous step's counts unless all of several
        machines exceed it, as in a real spike.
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
            workers: set[Worker] = set()
            for indices in [indices for indices, norm in task_norms.items() if norm]:
                task_workers = {result.lineage[0] for result in results[indices].values()}
                workers |= task_workers
                for machine_id in {worker.machine_id for worker in task_workers}:
                    machine_norms[machine_id].append(norms[indices.start])
            medians = {machine_id: median_low(v) for machine_id, v in machine_norms.items()}
            self._worker_norms |= {(is_loss, w): medians[w.machine_id] for w in workers}
            samples = (list(norms.values()), list(medians.values()))
            median = min(median_low(values or [0.0]) for values in samples)
            reference = self._previous_references[is_loss] or math.inf
            if len(medians) > 1:
                reference = max(reference, min(medians.values()))
            if sum(map(bool, task_norms.values())) != 1:
                reference = min(reference, median)
            outliers.update(s for s, norm in norms.items() if norm > OUTLIER_FACTOR * reference)
            self._references[is_loss] = median
        return outliers

    def is_outlying(
        self, results: Mapping[int, Result], others: Mapping[int, Result], is_outlier: bool
    ) -> bool:
        """The larger of two norms may be right, unless it is far above the previous step's too.

        The machines of `others` may be the faulty ones, so their norms are no reference. Without
        earlier norms, those of this step's other tasks count.
        `is_outlier` says that `find_outliers` has returned a shard of `results`.
        """
        accused_ids = {w.machine_id for result in results.values() for w in result.lineage}
        opponents = {worker for result in others.values() for worker in result.lineage}

        def is_usable(worker: Worker) -> bool:
            is_opponent = any(is_related(opponent.host, worker) for opponent in opponents)
            return worker.machine_id in accused_ids or not is_opponent

        for is_loss in (False, True):
            norm, other_norm = self._get_norm(results, is_loss), self._get_norm(others, is_loss)
            previous, current = (
                [n for (key, worker), n in norms.items() if key == is_loss and is_usable(worker)]
                for norms in (self._previous_worker_norms, self._worker_norms)
            )
            reference = max(previous or (current if is_outlier else []), default=math.inf)
            factor = ROUNDING_FACTOR if is_outlier else OUTLIER_FACTOR
            if norm > max(OUTLIER_FACTOR * reference, factor * other_norm):
                return True
        return False

    def _get_norm(self, results: Mapping[int, Result], is_loss: bool) -> float:
        chunks = self._context.chunks
        norms = (r.norm for p, r in results.items() if (chunks[p].chunk is None) == is_loss)
        return math.hypot(*norms)
