"""Finds the terms whose loss or gradient norm is far above the median term's."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from statistics import median_low

from burstmesh.pool.audits.audit import Term

OUTLIER_FACTOR = 16.0


class NormReference:
    """The median norms of one assignment's chunks, by position.

    Faulty machines may set a median, so that of the previous delivered assignment counts if it is
    lower. After a real spike, the first confirmed outlier raises those.
    """

    def __init__(self, previous_medians: Mapping[int, float]) -> None:
        self.medians: dict[int, float] = {}
        self._previous_medians = dict(previous_medians)

    def add_chunk(self, position: int, norms: Iterable[tuple[str, float]]) -> float:
        """Return the limit on the chunk's norms, given each term's machine id and norm."""
        machine_norms: defaultdict[str, list[float]] = defaultdict(list)
        for machine_id, norm in norms:
            if norm:
                machine_norms[machine_id].append(norm)
        if machine_norms:
            self.medians[position] = min(
                median_low(norm for values in machine_norms.values() for norm in values),
                median_low(map(median_low, machine_norms.values())),
            )
        return OUTLIER_FACTOR * self._get_reference(position)

    def add_confirmed_terms(self, terms: Mapping[int, Term]) -> None:
        for position in terms.keys() & self._previous_medians.keys():
            previous = self._previous_medians[position]
            self._previous_medians[position] = max(previous, terms[position].norm)

    def is_outlying(self, terms: Mapping[int, Term]) -> bool:
        """Compare the loss, which has position 0, and the norm of the whole gradient."""
        return any(
            math.hypot(*(terms[position].norm for position in positions))
            > OUTLIER_FACTOR * math.hypot(*map(self._get_reference, positions))
            for positions in (terms.keys() & {0}, terms.keys() - {0})
        )

    def _get_reference(self, position: int) -> float:
        return min(self.medians.get(position, 0.0), self._previous_medians.get(position, math.inf))
