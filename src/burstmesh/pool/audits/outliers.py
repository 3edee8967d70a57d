"""Finds the terms whose loss or gradient norm is far above the median shard's."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence
from statistics import median_low
from typing import TypeAlias

from burstmesh.config.run import BatchConfig, ModelConfig, RunConfig
from burstmesh.pool.audits.terms import Term
from burstmesh.training.record import StepRecord
from burstmesh.training.shards import iterate_bits

OUTLIER_FACTOR = 16.0
_MAX_AGE_STEPS = 2
"""With two open steps, the previous one may be undelivered. Older medians may be far too high."""
_MAX_SAMPLE_AGE_STEPS = 16
"""Counted from a sample's verdict. The mesh probes a pool without shards in every eighth step."""
_MAX_SAMPLE_RATIO = 2.0
"""A wrong norm within this factor of a sample's is an outlier only if the true one fell 8-fold.
The committed loss and gradient norm may fall by this factor too."""
_MAX_COMMIT_COUNT = 256

_Scale: TypeAlias = tuple[BatchConfig, ModelConfig]
"""The settings on which the size of a shard's norms depends."""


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


class NormHistory:
    """The median norms of the latest delivered steps. A retraction can go back three steps."""

    def __init__(self) -> None:
        self.assigned_steps: list[int] = []
        """The step of each open assignment."""
        self._medians: dict[int, tuple[_Scale, dict[int, float]]] = {}
        """An amendment may be withdrawn, so each entry has the scale with which it was computed."""
        self._sample: tuple[_Scale, int, int, Sequence[float]] | None = None
        """The latest confirmed one: its scale, its step, that of its verdict, and its norms."""
        self._committed_norms: dict[int, tuple[float, float]] = {}
        """The loss and the gradient norm of the latest steps, whichever labs computed them."""

    def add_commit(self, record: StepRecord) -> None:
        self._committed_norms[record.step] = record.loss, record.gradient_norm
        if len(self._committed_norms) > _MAX_COMMIT_COUNT:
            del self._committed_norms[next(iter(self._committed_norms))]

    def awaits_reference(self, run: RunConfig, step: int) -> bool:
        """Return whether `step` has no reference, and an earlier step is still being computed."""
        return not self._get_latest(run, step, 1) and min(self.assigned_steps, default=step) < step

    def has_reference(self, run: RunConfig, step: int) -> bool:
        return bool(self._get_latest(run, step))

    def create_reference(self, run: RunConfig, step: int) -> NormReference:
        return NormReference(self._get_latest(run, step) | self._get_latest(run, step, 1))

    def add_medians(self, run: RunConfig, step: int, medians: dict[int, float]) -> None:
        """`medians` are of an assignment of all chunks. One without a gradient is ignored."""
        if len(medians) > 1:
            self._medians[step] = _get_scale(run, step), self._get_latest(run, step) | medians
            self._medians = dict(sorted(self._medians.items())[-4:])

    def add_sample(
        self, run: RunConfig, step: int, verdict_step: int, norms: Sequence[float]
    ) -> None:
        self._sample = _get_scale(run, step), step, verdict_step, norms

    def matches_sample(self, run: RunConfig, step: int, norms: Sequence[float]) -> bool:
        """Return whether `norms` are close to those of a recently confirmed sample."""
        if not self._sample:
            return False
        scale, sample_step, verdict_step, sample_norms = self._sample
        is_recent = abs(step - verdict_step) <= _MAX_SAMPLE_AGE_STEPS
        are_close = all(
            sample_norm / _MAX_SAMPLE_RATIO <= norm <= sample_norm * _MAX_SAMPLE_RATIO
            for norm, sample_norm in zip(norms, sample_norms, strict=True)
        )
        is_comparable = scale == _get_scale(run, step) and self._is_steady(sample_step, step)
        return is_recent and are_close and is_comparable

    def _is_steady(self, first_step: int, step: int) -> bool:
        """Return whether the committed steps show that the norms have not fallen until `step`."""
        if abs(step - first_step) <= _MAX_AGE_STEPS:
            return True
        recent_steps = range(step - 1, step - _MAX_AGE_STEPS - 2, -1)
        latest = next(filter(None, map(self._committed_norms.get, recent_steps)), None)
        if not (latest and (first := self._committed_norms.get(first_step))):
            return False
        return all(a <= _MAX_SAMPLE_RATIO * b for a, b in zip(first, latest, strict=True))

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
