"""The expected sizes of packed sums and of weight deltas, fitted in journal/roofline.md."""

import math

from burstmesh.config.run import DEFAULT_RESOLUTION, RunConfig
from burstmesh.model.layout import Layout
from burstmesh.training.fixed_point import get_finish_shift

SHARD_BITS = {"mixed": 6.0, "int8": 6.0, "full": 20.0}
"""The packed width of one shard's gradient, at DEFAULT_RESOLUTION."""
BITS_PER_DOUBLING = 0.65
"""What each doubling of the number of shards in a sum adds to that width."""
DELTA_SHARE = {"mixed": 0.27, "int8": 0.27, "full": 0.7}
"""The size of the weights' delta at the peak learning rate, relative to their buffers."""


def estimate_gradient_bytes(run: RunConfig, layout: Layout) -> int:
    return estimate_sum_bytes(run, layout, run.batch.sequences, get_finish_shift(run))


def estimate_sum_bytes(
    run: RunConfig, layout: Layout, shard_count: float, dropped_bits: int = 0
) -> int:
    """Return the packed size of the sum of `shard_count` shards' gradients."""
    model = run.model
    # Only the embedding rows of tokens that occur are not zero. Heaps' law estimates their number.
    distinct_tokens = 3 * (shard_count * model.context_length) ** 0.68
    zero_values = max(0.0, model.vocab_size - distinct_tokens) * model.width
    value_count = sum(chunk.size for chunk in layout.gradient_chunks) - zero_values
    bits = SHARD_BITS[run.precision] + BITS_PER_DOUBLING * math.log2(max(1, shard_count))
    bits += math.log2(run.optimizer.gradient_resolution / DEFAULT_RESOLUTION)
    return round(value_count * (bits - dropped_bits) / 8)
