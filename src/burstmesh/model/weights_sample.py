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


def sample_weights(layout: Layout, weights: Floats) -> WeightsSample:
    generator, sample = np.random.default_rng(0), []
    for chunk in layout.chunks:
        for segment in chunk.segments:
            values = view_segment(weights[chunk.offset :], segment).astype(np.float64)
            np.nan_to_num(values, copy=False, nan=0, posinf=0, neginf=0)
            left = generator.standard_normal((_PROJECTION_COUNT, values.shape[0]))
            right = generator.standard_normal((_PROJECTION_COUNT, values.shape[1]))
            sample.append((left @ values * right).sum(axis=1).tolist())
    return sample


def are_samples_close(expected: WeightsSample, actual: WeightsSample) -> bool:
    return len(expected) == len(actual) and all(
        math.dist(first, second) <= _RELATIVE_TOLERANCE * math.hypot(*first)
        for first, second in zip(expected, actual, strict=True)
    )
