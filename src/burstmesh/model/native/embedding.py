"""The first stage: token embeddings, plus position embeddings for GPT-2."""

from functools import partial

import numpy as np
from numpy.typing import NDArray

from burstmesh.data.shard_rows import decode_row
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
        for name, rows in self._get_table_rows(tokens).items():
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

        for name, rows in self._get_table_rows(tokens, self.model.pad_token_id).items():
            self.fills[name] = partial(fill_gradient, rows)
        for chunk in reversed(self.chunks):
            self.emit_chunk(chunk, emit_gradient)

    def _get_table_rows(
        self, tokens: NDArray[np.int32], skipped_id: int | None = None
    ) -> dict[str, NDArray[np.int32]]:
        row = decode_row(tokens, self.model.context_length)
        ids = row.ids[:-1]
        if skipped_id is not None:  # `add_rows` skips a row that is out of range.
            ids = np.where(ids == skipped_id, np.int32(-1), ids)
        tables = {"token_embedding": ids, "position_embedding": row.positions}
        return {name: rows for name, rows in tables.items() if name in self.layout.tensors}
