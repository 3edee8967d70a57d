"""The first stage: token embeddings, plus position embeddings for GPT-2."""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from burstmesh.kernels.selected import kernels
from burstmesh.model.layout import Segment
from burstmesh.model.native.stage import StageBase
from burstmesh.model.stage import EmitGradient, Floats, Memory


class Embedding(StageBase):
    def forward(
        self, tokens: NDArray[np.int32], inputs: Floats, outputs: Floats, saved: Memory
    ) -> float:
        outputs.fill(0)
        positions = np.arange(self.model.context_length, dtype=np.int32)
        for name, rows in self._get_table_rows(tokens, positions).items():
            kernels.add_rows(outputs.reshape(self.shape), positions, self.weights[name], rows, None)
        return 0.0

    def backward(
        self,
        tokens: NDArray[np.int32],
        inputs: Floats,
        saved: Memory,
        output_gradient: Floats,
        input_gradient: Floats,
        emit_gradient: EmitGradient,
    ) -> None:
        positions = np.arange(self.model.context_length, dtype=np.int32)
        gradient = output_gradient.reshape(self.shape)

        def fill_gradient(rows: NDArray[np.int32], segment: Segment, output: Floats) -> None:
            output.fill(0)
            kernels.add_rows(output, rows - segment.first_row, gradient, positions, None)

        if self.model.pad_token_id is not None:  # `add_rows` skips a row that is out of range.
            tokens = np.where(tokens == self.model.pad_token_id, np.int32(-1), tokens)
        for name, rows in self._get_table_rows(tokens, positions).items():
            self.fills[name] = partial(fill_gradient, rows)
        for chunk in reversed(self.chunks):
            self.emit_chunk(chunk, emit_gradient)

    def _get_table_rows(
        self, tokens: NDArray[np.int32], positions: NDArray[np.int32]
    ) -> dict[str, NDArray[np.int32]]:
        tables = {"token_embedding": tokens[:-1], "position_embedding": positions}
        return {name: rows for name, rows in tables.items() if name in self.layout.tensors}
