"""Selects the tasks of a complete gradient that the leader must have repeated."""

import math
from collections import defaultdict
from collections.abc import Mapping
from typing import NamedTuple, TypeAlias

from burstmesh.mesh.messages import ShardRange
from burstmesh.model.layout import LOSS_INDEX, Layout
from burstmesh.training.norm_summary import NormSummary, TermNorm

OUTLIER_FACTOR = 16.0

Summaries: TypeAlias = Mapping[int, NormSummary]
"""By gradient index."""


class TaskKey(NamedTuple):
    lab_name: str
    shards: ShardRange


Outliers: TypeAlias = dict[TaskKey, dict[int, TermNorm]]
"""For each task, the terms that a repetition must confirm, by gradient index."""


class OutlierDetector:
    """Every peer has one, so that a new leader knows the norms of the earlier steps."""

    def __init__(self, layout: Layout) -> None:
        self._layout = layout
        self._lowest_means: dict[int, float] = {}
        """By gradient index, since the latest step that has exceeded them by OUTLIER_FACTOR.

        The previous step's alone would follow an error that grows over several steps.
        """

    def find_outliers(self, summaries: Summaries) -> Outliers:
        """Return each task with a shard over OUTLIER_FACTOR times the mean of its chunk.

        Faulty hosts can raise the means too. So the result also has each lab's largest task over
        that factor of the earlier means, or without those, the largest loss and gradient.
        """
        means = self.compute_means(summaries)
        outliers: defaultdict[TaskKey, dict[int, TermNorm]] = defaultdict(dict)
        largest: dict[tuple[str, bool], tuple[float, int, TermNorm]] = {}
        for index, mean in means.items():
            lowest_mean = self._lowest_means.get(index, mean)
            for term in summaries[index].largest_terms:
                if term.norm > OUTLIER_FACTOR * mean:
                    outliers[_get_task_key(term)][index] = term
                elif term.norm > OUTLIER_FACTOR * lowest_mean or not self._lowest_means:
                    group = (term.lab_name if self._lowest_means else "", index == LOSS_INDEX)
                    candidate = (term.norm / lowest_mean, index, term)
                    largest[group] = max(largest.get(group, candidate), candidate)
        for _, index, term in largest.values():
            outliers[_get_task_key(term)][index] = term
        return dict(outliers)

    def add_committed_step(self, summaries: Summaries) -> None:
        """The step has passed the gate, so any outlier in it is real."""
        means, lowest_means = self.compute_means(summaries), self._lowest_means
        if any(
            term.norm > OUTLIER_FACTOR * lowest_means.get(index, math.inf)
            for index in means
            for term in summaries[index].largest_terms[:1]
        ):
            lowest_means.clear()
        lowest_means |= {i: min(mean, lowest_means.get(i, mean)) for i, mean in means.items()}

    def compute_means(self, summaries: Summaries) -> dict[int, float]:
        """Return the geometric mean of each chunk that has any shard.

        In the first and last stage the tokens decide which chunks are large, so all of their chunks
        get the largest mean.
        """
        means = {i: mean for i, summary in summaries.items() if (mean := summary.geometric_mean)}
        for stage_index in (0, self._layout.stage_count - 1):
            chunks = (c for c in self._layout.gradient_chunks if c.stage_index == stage_index)
            indices = [chunk.index for chunk in chunks if chunk.chunk and chunk.index in means]
            means |= dict.fromkeys(indices, max(map(means.__getitem__, indices), default=0.0))
        return means


def _get_task_key(term: TermNorm) -> TaskKey:
    return TaskKey(term.lab_name, (term.shard_start, term.shard_stop))
