"""Finds the shards whose loss or gradient norm is far above the median shard's."""

import math
from collections import defaultdict
from collections.abc import Collection, Mapping
from statistics import median_low
from typing import NamedTuple

from burstmesh.pool.audits.mismatches import ROUNDING_FACTOR, Result
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import is_related

OUTLIER_FACTOR = 16.0


class _Norms(NamedTuple):
    """Those of the losses or of the gradients of one assignment, without zeros."""

    by_shard: dict[int, float]
    by_worker: dict[Worker, float]
    """The median of each worker's machine, over the shards that no other machine has affected."""
    task_count: int
    failure_domain_count: int
    """Of the workers in `by_worker`."""
    lowest_machine_median: float
    median: float
    """The median shard's, or the median machine's if that is lower."""


class OutlierDetector:
    """Losses and gradients have separate references. The flag in each key is True for the loss.

    Results are mappings from positions.
    """

    def __init__(self, context: PoolContext) -> None:
        self._context = context
        self._latest: dict[bool, _Norms] = {}
        """Of this generation's latest complete assignment."""
        self._references: dict[bool, _Norms] = {}
        """Of its latest one without an unconfirmed outlier."""
        self._previous_references: dict[bool, _Norms] = {}
        self._confirmed: dict[int, Result] = {}
        """This generation's largest result that two failure domains have agreed on."""
        self._previous_confirmed: dict[int, Result] = {}
        """The same for the generation of `_previous_references`. Older norms are no reference:
        they are of other weights, which a faulty host's committed gradients may have changed."""

    def start_generation(self) -> None:
        if self._references:
            self._previous_references, self._previous_confirmed = self._references, self._confirmed
        self._references, self._latest, self._confirmed = {}, {}, {}

    def add_confirmed_result(self, position: int, result: Result) -> None:
        """Another failure domain has reproduced `result`."""
        if position not in self._confirmed or result.norm > self._confirmed[position].norm:
            self._confirmed[position] = result

    def add_references(self, results: Mapping[range, Mapping[int, Result]]) -> None:
        """`results` are those of the tasks of an assignment whose outliers are all confirmed."""
        norms = {is_loss: self._measure_norms(results, is_loss) for is_loss in (False, True)}
        if norms[False].median:
            self._references = norms

    def find_outliers(self, results: Mapping[range, Mapping[int, Result]]) -> set[int]:
        """Return the outlying shards of a complete assignment, from the results of its tasks.

        The reference is the assignment's median, unless it has only one task. Faulty machines may
        set that, so the previous step's counts if it is lower, unless the machines of several
        failure domains all exceed it, as in a real spike.
        """
        outliers: set[int] = set()
        for is_loss in (False, True):
            norms = self._latest[is_loss] = self._measure_norms(results, is_loss)
            previous = self._previous_references.get(is_loss)
            reference = (previous.median if previous else 0.0) or math.inf
            if norms.failure_domain_count > 1:
                reference = max(reference, norms.lowest_machine_median)
            if norms.task_count > 1:
                reference = min(reference, norms.median)
            outliers.update(s for s, n in norms.by_shard.items() if n > OUTLIER_FACTOR * reference)
        if not outliers and self._latest[False].median:
            self._references = dict(self._latest)
        elif not self._latest[False].median and self._has_training_shard(results):
            # The weights change without a new reference, so earlier norms no longer convict a host.
            references = self._previous_references.items()
            self._previous_references = {k: norms._replace(by_worker={}) for k, norms in references}
            self._previous_confirmed = {}
        return outliers

    def is_outlying(
        self, results: Mapping[int, Result], others: Mapping[int, Result], is_outlier: bool
    ) -> bool:
        """The larger of two norms may be right, unless it is far above the previous step's too.

        The machines of `others` may be the faulty ones, so their norms are no reference unless
        an audit has confirmed them. Without earlier norms, those of this step's other tasks count.
        `is_outlier` says that `find_outliers` has returned a shard of `results`.
        """
        accused_ids = {w.machine_id for result in results.values() for w in result.lineage}
        opponents = {worker for result in others.values() for worker in result.lineage}

        def list_references(norms: _Norms | None) -> list[float]:
            return [
                norm
                for worker, norm in (norms.by_worker.items() if norms else ())
                if worker.machine_id in accused_ids
                or not any(is_related(opponent.host, worker) for opponent in opponents)
            ]

        for is_loss in (False, True):
            norm, other_norm = self._get_norm(results, is_loss), self._get_norm(others, is_loss)
            previous = list_references(self._previous_references.get(is_loss))
            current = list_references(self._latest.get(is_loss)) if is_outlier else []
            confirmed_norm = self._get_confirmed_norm(results, is_loss)
            reference = max(previous or current, default=confirmed_norm or math.inf)
            factor = ROUNDING_FACTOR if is_outlier else OUTLIER_FACTOR
            if norm > max(OUTLIER_FACTOR * reference, factor * other_norm):
                return True
        return False

    def has_larger_norm(self, results: Mapping[int, Result], others: Mapping[int, Result]) -> bool:
        """Return whether the loss or gradient is over OUTLIER_FACTOR times that of `others`."""
        return any(
            self._get_norm(results, is_loss) > OUTLIER_FACTOR * self._get_norm(others, is_loss)
            for is_loss in (False, True)
        )

    def _has_training_shard(self, task_indices: Collection[range]) -> bool:
        settings = self._context.run.get_shard_settings(self._context.step_id.step)
        return any(indices.start < settings.sequence_count for indices in task_indices)

    def _get_confirmed_norm(self, positions: Collection[int], is_loss: bool) -> float:
        """Return 0 unless the previous step has a confirmed result for each of `positions`."""
        if not self._previous_confirmed.keys() >= set(positions):
            return 0.0
        return self._get_norm({p: self._previous_confirmed[p] for p in positions}, is_loss)

    def _measure_norms(
        self, results: Mapping[range, Mapping[int, Result]], is_loss: bool
    ) -> _Norms:
        all_norms = {indices: self._get_norm(r, is_loss) for indices, r in results.items()}
        task_norms = {indices: norm for indices, norm in all_norms.items() if norm}
        square_sums: defaultdict[int, float] = defaultdict(float)
        for indices, norm in task_norms.items():
            for shard in indices:
                square_sums[shard] += norm * norm
        by_shard = {shard: math.sqrt(value) for shard, value in square_sums.items()}
        shard_machine_ids: defaultdict[int, set[str]] = defaultdict(set)
        workers: dict[range, set[Worker]] = {}
        for indices in task_norms:
            lineages = {result.lineage for result in results[indices].values()}
            workers[indices] = {lineage[0] for lineage in lineages}
            for shard in indices:
                shard_machine_ids[shard].update(w.machine_id for ws in lineages for w in ws)
        # After a retry on another machine, a shard's large norm may come from either one.
        sole_workers = {i: w for i, w in workers.items() if len(shard_machine_ids[i.start]) == 1}
        medians, sole_medians = (_get_machine_medians(w, by_shard) for w in (workers, sole_workers))
        by_worker = {w: sole_medians[w.machine_id] for ws in sole_workers.values() for w in ws}
        median = min(median_low(norms.values() or [0.0]) for norms in (by_shard, medians))
        lowest = min([*medians.values(), *sole_medians.values()], default=0.0)
        domains = {worker.host.failure_domain for worker in by_worker}
        return _Norms(by_shard, by_worker, len(task_norms), len(domains), lowest, median)

    def _get_norm(self, results: Mapping[int, Result], is_loss: bool) -> float:
        chunks = self._context.chunks
        norms = (r.norm for p, r in results.items() if (chunks[p].chunk is None) == is_loss)
        return math.hypot(*norms)


def _get_machine_medians(
    workers: Mapping[range, Collection[Worker]], by_shard: Mapping[int, float]
) -> dict[str, float]:
    """`workers` are those of each task."""
    machine_norms: defaultdict[str, list[float]] = defaultdict(list)
    for indices, task_workers in workers.items():
        for machine_id in {worker.machine_id for worker in task_workers}:
            machine_norms[machine_id].append(by_shard[indices.start])
    return {machine_id: median_low(norms) for machine_id, norms in machine_norms.items()}
