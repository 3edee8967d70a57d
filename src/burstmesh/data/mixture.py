"""Which source each sequence of a step comes from, and its position in that source.

The sources are the leaves of a Huffman tree of their weights. Each node divides its draws between
its two children as evenly as possible, so every group of small sources is spread evenly too. The
arithmetic is exact, and any draw is found without the earlier ones. From numerics version 6, a
mixture also makes up for the rounding of the earlier mixtures.
"""

import heapq
import math
from collections import Counter
from collections.abc import Sequence
from fractions import Fraction
from functools import lru_cache
from itertools import groupby
from typing import NamedTuple, Self

from burstmesh.config.run import DataSource, NumericsVersion, RunConfig
from burstmesh.data.length_changes import LengthPhase

_REMAINDER_SCALE = 2**32


class Mixture(NamedTuple):
    names: tuple[str, ...]
    weights: tuple[int, ...]
    """Positive, and without a common divisor."""
    numerics_version: NumericsVersion
    remainders: tuple[int, ...] = ()
    """Each source's share of the earlier draws minus its count, times `_REMAINDER_SCALE`."""

    @classmethod
    def from_sources(cls, sources: Sequence[DataSource], numerics_version: NumericsVersion) -> Self:
        """A weight counts as the decimal number that was written, so 0.7 : 0.3 is 7 : 3."""
        fractions = {s.stream_name: Fraction(repr(s.weight)) for s in sources if s.weight}
        scale = math.lcm(*(fraction.denominator for fraction in fractions.values()))
        weights = [int(fraction * scale) for fraction in fractions.values()]
        divisor = math.gcd(*weights)
        return cls(tuple(fractions), tuple(w // divisor for w in weights), numerics_version)

    def count_draws(self, draw_count: int) -> list[int]:
        """Return how many of the first `draw_count` draws each source has."""
        return self._advance_to(draw_count)[0]

    def compute_rounding_errors(self, draw_count: int) -> dict[str, int]:
        """Return what the first `draw_count` draws add to each source's remainder."""
        total, counts = sum(self.weights), self.count_draws(draw_count)
        return {
            name: (weight * draw_count - count * total) * _REMAINDER_SCALE // total
            for name, weight, count in zip(self.names, self.weights, counts, strict=True)
        }

    def locate_draw(self, draw_index: int) -> tuple[str, int]:
        """Return the source of a draw, and the number of that source's earlier draws."""
        if len(self.names) == 1:
            return self.names[0], draw_index
        counts, index = self._advance_to(draw_index)
        return self.names[index], counts[index]

    def _advance_to(self, draw_count: int) -> tuple[list[int], int]:
        """Return the counts after `draw_count` draws, and the index of the next draw's source."""
        if self.numerics_version == 2:
            return _draw_by_due_time(self.weights, draw_count)
        return _draw_from_tree(_build_tree(self.weights, self.remainders), draw_count)


class _InnerNode(NamedTuple):
    """An inner node of the tree. The indices of nodes begin with those of the sources."""

    node_index: int
    light_index: int
    heavy_index: int
    light_weight: int
    total_weight: int
    light_offset: int
    """What the remainders add to the lighter child's share, times 2 * `total_weight`."""


@lru_cache(maxsize=16)
def _build_tree(weights: tuple[int, ...], remainders: tuple[int, ...]) -> list[_InnerNode]:
    """Return the inner nodes, each before its children. Lower indices win ties."""
    queue = sorted((weight, index) for index, weight in enumerate(weights))
    nodes, sums = [], list(remainders) or [0] * len(weights)
    for index in range(len(weights), 2 * len(weights) - 1):
        light_weight, light_index = heapq.heappop(queue)
        heavy_weight, heavy_index = heapq.heappop(queue)
        total_weight = light_weight + heavy_weight
        sums.append(sums[light_index] + sums[heavy_index])
        excess = sums[light_index] * total_weight - sums[index] * light_weight
        offset = 2 * excess // _REMAINDER_SCALE
        nodes.append(
            _InnerNode(index, light_index, heavy_index, light_weight, total_weight, offset)
        )
        heapq.heappush(queue, (total_weight, index))
    return nodes[::-1]


def _draw_from_tree(nodes: list[_InnerNode], draw_count: int) -> tuple[list[int], int]:
    """Of a node's first n draws, its lighter child has its share, rounded half up, from 0 to n."""
    next_index = 2 * len(nodes)
    counts = [0] * next_index + [draw_count]
    for index, light_index, heavy_index, light_weight, total_weight, offset in nodes:
        share = 2 * light_weight * counts[index] + total_weight + offset
        counts[light_index] = min(max(share // (2 * total_weight), 0), counts[index])
        counts[heavy_index] = counts[index] - counts[light_index]
        if index == next_index:
            is_light_next = (share + 2 * light_weight) // (2 * total_weight) > counts[light_index]
            next_index = light_index if is_light_next else heavy_index
    return counts[: len(nodes) + 1], next_index


def _draw_by_due_time(weights: tuple[int, ...], draw_count: int) -> tuple[list[int], int]:
    """Numerics version 2: draw j of a source with weight w is due at time (j + 1/2) / w."""
    # Each rounding adds at most 1/2, so these counts are those of an earlier time.
    time, total = max(0, draw_count - len(weights)), sum(weights)
    counts = [(2 * weight * time + total) // (2 * total) for weight in weights]
    multiple = math.lcm(*weights)
    intervals = [multiple // weight for weight in weights]
    queue = [((2 * count + 1) * intervals[index], index) for index, count in enumerate(counts)]
    heapq.heapify(queue)
    for _ in range(draw_count - sum(counts)):
        due_at, index = queue[0]
        counts[index] += 1
        heapq.heapreplace(queue, (due_at + 2 * intervals[index], index))
    return counts, queue[0][1]


class DataPosition(NamedTuple):
    """The position of a step's first sequence."""

    mixture: Mixture
    draw_count: int
    """The number of draws since `mixture` took effect."""
    offsets: Counter[str]
    """The number of each source's draws before that, since the context length last changed."""
    earlier_counts: tuple[tuple[int, Counter[str]], ...] = ()
    """Each earlier context length, with the number of each source's draws."""

    def locate_shard(self, shard: int) -> tuple[str, int]:
        """Return the source of a training shard, and its position in that source's sample order."""
        name, count = self.mixture.locate_draw(self.draw_count + shard)
        return name, self.offsets[name] + count

    def list_length_phases(self, name: str) -> tuple[LengthPhase, ...]:
        """Return the earlier context lengths at which the source `name` was drawn from."""
        phases = (LengthPhase(length, counts[name]) for length, counts in self.earlier_counts)
        groups = groupby((p for p in phases if p.draw_count), lambda p: p.context_length)
        return tuple(LengthPhase(key, sum(p.draw_count for p in group)) for key, group in groups)

    def count_sequences(self) -> Counter[str]:
        """Return each source's draws at the present context length, skipped ones included."""
        counts = self.mixture.count_draws(self.draw_count)
        return self.offsets + Counter(dict(zip(self.mixture.names, counts, strict=True)))


def get_data_position(run: RunConfig, step: int) -> DataPosition:
    mixture = Mixture.from_sources(run.data.list_sources(), run.numerics_version)
    position = DataPosition(mixture, 0, Counter())
    position_step, batch_size = 1, run.batch.sequences
    remainders = Counter[str]()

    def advance_position(batch_count: int) -> DataPosition:
        return position._replace(draw_count=position.draw_count + batch_count * batch_size)

    for amendment in run.amendments:
        if amendment.from_step > step:
            break
        position = advance_position(amendment.from_step - position_step)
        settings = run.get_settings(amendment.from_step)
        position_step, batch_size = amendment.from_step, settings.batch.sequences
        mixture = Mixture.from_sources(settings.data.list_sources(), run.numerics_version)
        length = run.get_settings(amendment.from_step - 1).model.context_length
        has_new_length = length != settings.model.context_length
        has_new_mixture = mixture != position.mixture._replace(remainders=())
        if (has_new_length or has_new_mixture) and run.numerics_version >= 6:
            remainders.update(position.mixture.compute_rounding_errors(position.draw_count))
            # The active sources share the opposite of the paused ones' remainders equally.
            mean = sum(remainders[name] for name in mixture.names) // len(mixture.names)
            centered_remainders = tuple(remainders[name] - mean for name in mixture.names)
            mixture = mixture._replace(remainders=centered_remainders)
        if has_new_length:
            earlier_counts = (*position.earlier_counts, (length, position.count_sequences()))
            position = DataPosition(mixture, 0, Counter(), earlier_counts)
        elif has_new_mixture:
            position = DataPosition(mixture, 0, position.count_sequences(), position.earlier_counts)
        position = advance_position(amendment.skip_batches or 0)
    return advance_position(step - position_step)
