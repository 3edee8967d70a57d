"""The weight versions as the documented rule gives them, without the state's queue."""

import math
from collections.abc import Sequence

import numpy as np

from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.model.weights import view_weights
from burstmesh.runtime import Buffer
from burstmesh.training.codec import unpack
from burstmesh.training.fixed_point import get_gradient_shift
from burstmesh.training.state import TrainingState
from burstmesh.training.versions import encode_weights


class VersionHistory:
    def __init__(self, initial_state: TrainingState) -> None:
        self._versions: list[dict[int, Buffer]] = []
        self._weights = [initial_state.weights]
        self.add_state(initial_state)

    def add_state(self, state: TrainingState) -> None:
        """Derive the version of `state.step`. It replaces all later ones, as after a fork."""
        run, step, weights = state.run, state.step, state.weights.copy()
        self._weights = [*self._weights[:step], weights]
        if step and run.get_settings(step).optimizer.gradient_delay:
            weights = weights + (weights - self._weights[step - 1])
        version = {
            c.index: encode_weights(
                c, run.precision, weights[c.offset :][: c.size], state.get_exponents(c)
            )
            for c in state.layout.chunks
        }
        self._versions = [*self._versions[:step], version]

    def get_next_weights(self, state: TrainingState) -> dict[int, Buffer]:
        """Return the weight buffers of the step after `state`, by chunk index."""
        return self._versions[state.run.get_version_step(state.step + 1)]

    def compute_norm(self, state: TrainingState, gradient: Sequence[Buffer]) -> float:
        """Decode the gradient of the step after `state` with the exponents of its version."""
        layout, weights = state.layout, self.get_next_weights(state)
        shift, square_sum = get_gradient_shift(state.run, state.step + 1), 0.0
        for chunk, indices in zip(layout.chunks, layout.chunk_gradient_indices, strict=True):
            values = np.sum([unpack(gradient[index], chunk.size) for index in indices], axis=0)
            exponents = view_weights(weights[chunk.index], chunk, state.run.precision).exponents
            square_sum += np.square(np.ldexp(values, exponents.repeat(BLOCK_SIZE) + shift)).sum()
        return math.sqrt(square_sum)
