"""The weights of state 0.

Random weights come from integer arithmetic and one correctly rounded multiplication, so they have
the same bits on every platform. `numpy.random.Generator.normal` calls libm and does not.
"""

import logging
import math
from concurrent.futures import ThreadPoolExecutor

import numpy as np

from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.memory import allocate_state_array
from burstmesh.model.layout import Chunk, Layout
from burstmesh.model.stage import Floats
from burstmesh.model.tensors import view_segment

_STANDARD_DEVIATION = 0.02
_RESIDUAL_PROJECTIONS = (".attention_output.weight", ".ffn_down.weight")
_BATCH_SIZE = 1 << 18
"""The number of values generated at once. With fewer, the threads mostly wait for the GIL."""

logger = logging.getLogger(__name__)


def create_initial_weights(run: RunConfig, layout: Layout, is_strict: bool = True) -> Floats:
    """Return the flat parameter vector that step 1 starts from.

    A caller that verifies the result's hash clears `is_strict`, so that a stored run still opens
    if its `init_from` would be refused for a new run.
    """
    if run.model.family == "custom":
        from burstmesh.model.pytorch.custom_weights import create_custom_weights

        return create_custom_weights(run, layout, is_strict)
    if run.model.init_from:
        from burstmesh.model.huggingface.checkpoint import import_weights

        try:
            return import_weights(run.model, layout, run.model.init_from, is_strict)
        except InputError as error:
            if not is_strict or run.numerics_version >= 4:
                raise
            # An earlier release began this run. A wiped or joining peer has no stored hash yet.
            weights = import_weights(run.model, layout, run.model.init_from, is_strict=False)
            logger.warning("a new run would refuse this model.init_from: %s", error)
            return weights
    weights = allocate_state_array(layout.size)

    def initialize_chunk(chunk: Chunk) -> None:
        generator = np.random.PCG64([run.seed % (1 << 64), chunk.index])
        for segment in chunk.segments:
            values = view_segment(weights[chunk.offset :], segment).reshape(-1)
            if segment.tensor.is_matrix:
                deviation = _STANDARD_DEVIATION
                is_residual = segment.tensor.name.endswith(_RESIDUAL_PROJECTIONS)
                if is_residual and run.model.family == "gpt2":
                    deviation /= math.sqrt(2 * run.model.layers)
                _fill_random(values, generator, deviation)
                if segment.tensor.name == "token_embedding" and run.model.pad_token_id is not None:
                    rows = np.arange(segment.row_count) + segment.first_row
                    values.reshape(rows.size, -1)[rows == run.model.pad_token_id] = 0
            elif segment.tensor.name.endswith(".weight"):
                values[:] = 1

    with ThreadPoolExecutor(4) as threads:
        list(threads.map(initialize_chunk, layout.chunks))
    return weights


def _fill_random(values: Floats, generator: np.random.PCG64, standard_deviation: float) -> None:
    """Fill `values` with centered sums of four uniform 16-bit integers, which are near normal."""
    scale = np.float32(standard_deviation / math.sqrt(((1 << 32) - 1) / 3))
    for start in range(0, values.size, _BATCH_SIZE):
        batch = values[start : start + _BATCH_SIZE]
        words = generator.random_raw(batch.size).view(np.uint32)
        high_terms = words >> 16
        words &= 0xFFFF
        words += high_terms
        pairs = words.view(np.int32)
        batch[:] = pairs[0::2] + pairs[1::2]
        batch -= 2 * 0xFFFF
        batch *= scale
