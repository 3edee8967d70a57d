"""Finds the terms whose loss or gradient norm is far above the median shard's."""

import math
import zlib
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping
from statistics import median_low
from typing import TypeAlias

import msgspec

from burstmesh.config.run import BatchConfig, ModelConfig, RunConfig
from burstmesh.pool.audits.terms import TaskTerms, Term
from burstmesh.training.shards import iterate_bits

OUTLIER_FACTOR = 16.0
_MAX_AGE_STEPS = 2
"""With two open steps, the previous one may be undelivered. Older medians may be far too high."""

_Scale: TypeAlias = tuple[BatchConfig, ModelConfig]
"""The settings on which the size of a shard's norms depends."""


class MedianReport(msgspec.Struct, frozen=True, array_like=True):
    """The median shard's norms in an assignment that a pool has delivered, for the other labs."""

    step: int
    scale_hash: int
    loss_norm: float
    gradient_norm: float


class NormReference:
    """The median norms of one assignment's chunks, by gradient index.

    Faulty machines may set a median, so that of the previous step counts if it is lower.
    After a real spike, the first confirmed outlier raises those.
    """

    def __init__(self, previous_medians: Mapping[int, float]) -> None:
        self.medians: dict[int, float] = {}
        self._previous_medians = dict(previous_medians)

    def add_chunk(self, gradient_index: int, norms: Iterable[tuple[str, float]]) -> None:
        """`norms` has each term's machine id and `median_norm`."""
        machine_norms: defaultdict[str, list[float]] = defaultdict(list)
        for machine_id, norm in norms:
            if norm:
                machine_norms[machine_id].append(norm)
        if machine_norms:
            self.medians[gradient_index] = min(
                median_low(norm for values in machine_norms.values() for norm in values),
                median_low(map(median_low, machine_norms.values())),
            )

    def get_limit(self, gradient_indices: Iterable[int]) -> float:
        """Return the limit on a term's norm in any of the chunks `gradient_indices`."""
        return OUTLIER_FACTOR * max(
            self._get_reference(index) or self._previous_medians.get(index, 0.0)
            for index in gradient_indices
        )

    def add_confirmed_terms(self, terms: Mapping[int, Term]) -> None:
        for gradient_index in terms.keys() & self._previous_medians.keys():
            previous = self._previous_medians[gradient_index]
            self._previous_medians[gradient_index] = max(previous, terms[gradient_index].norm)

    def get_whole_limits(self, chunks: int) -> tuple[float, float]:
        """Return the limits on the loss (chunk 0) and on the norm of the other `chunks`.

        A chunk that has been 0 so far adds nothing, since one wrong term may be its median.
        """
        indices = list(iterate_bits(chunks & ~1))
        known_indices = [index for index in indices if index in self._previous_medians]
        gradient_norm = math.hypot(*map(self._get_reference, known_indices or indices))
        return OUTLIER_FACTOR * self._get_reference(0), OUTLIER_FACTOR * gradient_norm

    def _get_reference(self, gradient_index: int) -> float:
        return min(
            self.medians.get(gradient_index, 0.0),
            self._previous_medians.get(gradient_index, math.inf),
        )


class _DriftLimit:
    """Limits the loss, or the whole gradient norm, over many steps. Only an audit raises it.

    A pool's medians are unaudited, so an error that grows gradually raises each next reference.
    """

    def __init__(self) -> None:
        self.limit = math.inf
        """From the lowest median since the latest confirmed outlier."""

    def add_median(self, norm: float) -> None:
        self.limit = min(self.limit, OUTLIER_FACTOR * norm or math.inf)

    def add_confirmed_norm(self, norm: float) -> None:
        self.limit = max(self.limit, OUTLIER_FACTOR * norm)


class NormHistory:
    """The median norms of the latest delivered steps. A retraction can go back three steps."""

    def __init__(self) -> None:
        self.assigned_steps: list[int] = []
        """The step of each open assignment."""
        self._medians: dict[int, tuple[_Scale, dict[int, float]]] = {}
        """An amendment may be withdrawn, so each entry has the scale with which it was computed."""
        self.reports: tuple[MedianReport, ...] = ()
        """Of the latest two steps, since one of them may be later than another lab's."""
        self.list_remote_reports: Callable[[], Iterable[MedianReport]] = tuple
        self._loss_drift, self._gradient_drift = _DriftLimit(), _DriftLimit()

    def awaits_reference(self, run: RunConfig, step: int) -> bool:
        """Return whether `step` has no reference, and an earlier step is still being computed."""
        return not self._get_latest(run, step, 1) and min(self.assigned_steps, default=step) < step

    def has_reference(self, run: RunConfig, step: int) -> bool:
        return bool(self._get_latest(run, step))

    def create_reference(self, run: RunConfig, step: int) -> NormReference:
        if not self.has_reference(run, step):  # An audit or other labs' medians replace them.
            self._loss_drift, self._gradient_drift = _DriftLimit(), _DriftLimit()
        return NormReference(self._get_latest(run, step) | self._get_latest(run, step, 1))

    def add_medians(self, run: RunConfig, step: int, medians: dict[int, float]) -> None:
        """`medians` are of an assignment of all chunks. One without a gradient is ignored."""
        if len(medians) > 1:
            self._medians[step] = _get_scale(run, step), self._get_latest(run, step) | medians
            self._medians = dict(sorted(self._medians.items())[-4:])
            loss_norm = medians.get(0, 0.0)
            gradient_norm = math.hypot(*(norm for index, norm in medians.items() if index))
            report = MedianReport(step, _hash_scale(run, step), loss_norm, gradient_norm)
            self.reports = (*[r for r in self.reports if r.step != step][-1:], report)
            self._loss_drift.add_median(loss_norm)
            self._gradient_drift.add_median(gradient_norm)

    def add_confirmed_outlier(self, terms: TaskTerms) -> None:
        self._loss_drift.add_confirmed_norm(terms.loss_norm)
        self._gradient_drift.add_confirmed_norm(terms.gradient_norm)

    def get_drift_limits(self, run: RunConfig, step: int, shard_count: int) -> tuple[float, float]:
        """Return limits on the loss and the gradient norm that no unaudited own median raises.

        If `shard_count` training shards are the majority, other labs' medians are not the step's.
        """
        has_majority = 2 * shard_count > run.get_settings(step).batch.sequences
        loss_limit, gradient_limit = (0, 0) if has_majority else self.get_remote_limits(run, step)
        return loss_limit or self._loss_drift.limit, gradient_limit or self._gradient_drift.limit

    def get_remote_limits(self, run: RunConfig, step: int) -> tuple[float, float]:
        """Return the limits that other labs' medians set on the loss and on the gradient norm.

        They are 0 if no lab has medians that are comparable with the norms of `step`.
        """
        reports = [
            report
            for report in self.list_remote_reports()
            if 0 <= step - report.step <= _MAX_AGE_STEPS
            and report.scale_hash == _hash_scale(run, step)
        ]
        loss_norm = median_low([report.loss_norm for report in reports] or [0.0])
        gradient_norm = median_low([report.gradient_norm for report in reports] or [0.0])
        return OUTLIER_FACTOR * loss_norm, OUTLIER_FACTOR * gradient_norm

    def _get_latest(self, run: RunConfig, step: int, min_age_steps: int = 0) -> dict[int, float]:
        """Return the latest medians that are comparable with the norms of `step`, if any are."""
        for earlier_step in range(step - min_age_steps, step - _MAX_AGE_STEPS - 1, -1):
            if earlier_step in self._medians:
                scale, medians = self._medians[earlier_step]
                return medians if scale == _get_scale(run, step) else {}
        return {}


def _get_scale(run: RunConfig, step: int) -> _Scale:
    settings = run.get_settings(step)
    return settings.batch, settings.model


def _hash_scale(run: RunConfig, step: int) -> int:
    """The model's other fields cannot be amended, and may have paths that differ between labs."""
    batch, model = _get_scale(run, step)
    return zlib.crc32(msgspec.json.encode((batch, model.context_length, model.rope_theta)))
