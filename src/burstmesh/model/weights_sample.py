"""A sample of a flat weight vector, by which processes on one machine compare theirs.

A hash would also refuse rounding errors, such as those of normalizing a cached table in each call.
"""

import math

import numpy as np

from burstmesh.model.layout import Layout
from burstmesh.model.stage import Floats
from burstmesh.model.tensors import view_segment

WeightsSample = list[list[float]]
"""For each segment of the layout, some random projections of its values."""

_PROJECTION_COUNT = 4
_RELATIVE_TOLERANCE = 1e-4
_BLOCK_COLUMN_COUNT = 1 << 16
"""A segment has at least one row, whose projections take about 100 bytes for each column."""


def sample_weights(layout: Layout, weights: Floats) -> WeightsSample:
    generator, sample = np.random.default_rng(0), []
    for chunk in layout.chunks:
        for segment in chunk.segments:
            values = view_segment(weights[chunk.offset :], segment)
            left = generator.standard_normal((_PROJECTION_COUNT, values.shape[0]))
            projections = np.zeros(_PROJECTION_COUNT)
            for start in range(0, values.shape[1], _BLOCK_COLUMN_COUNT):
                block = values[:, start : start + _BLOCK_COLUMN_COUNT].astype(np.float64)
                np.nan_to_num(block, copy=False, nan=0, posinf=0, neginf=0)
                right = generator.standard_normal((_PROJECTION_COUNT, block.shape[1]))
                projections += (left @ block * right).sum(axis=1)
            sample.append(projections.tolist())
    return sample


def are_samples_close(expected: WeightsSample, actual: WeightsSample) -> bool:
    return len(expected) == len(actual) and all(
        math.dist(first, second) <= _RELATIVE_TOLERANCE * math.hypot(*first)
        for first, second in zip(expected, actual, strict=True)
    )
