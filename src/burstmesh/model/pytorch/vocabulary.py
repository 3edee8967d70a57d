"""The embedding and the head, which process the vocabulary one segment at a time.

Neither materializes the whole embedding matrix, its gradient or the logits.
"""

from dataclasses import dataclass

import numpy as np
import torch
from numpy.typing import NDArray
from torch import Tensor

from burstmesh.config.run import ModelConfig, RunConfig
from burstmesh.data.shard_rows import decode_row
from burstmesh.model.layout import Layout, Segment
from burstmesh.model.pytorch.autograd_stage import (
    compute_gradients,
    emit_chunk,
    limit_threads,
    load_segment,
)
from burstmesh.model.pytorch.blocks import apply_norm
from burstmesh.model.stage import (
    EmitGradient,
    Floats,
    GetWeights,
    Memory,
    StageMemory,
    get_loss_scale,
)


def _select_rows(row_indices: Tensor, segment: Segment) -> tuple[Tensor, Tensor]:
    """Return the positions whose row lies in `segment`, and those rows relative to it."""
    rows = row_indices - segment.first_row
    positions = ((rows >= 0) & (rows < segment.row_count)).nonzero().squeeze(1)
    return positions, rows[positions]


class EmbeddingStage:
    def __init__(self, run: RunConfig, layout: Layout) -> None:
        self.layout = layout
        size = run.model.context_length * run.model.width
        scratch_bytes = 4 * max(chunk.size for chunk in layout.stage_chunks[0])
        self.memory = StageMemory(size, 0, scratch_bytes, 12 * size)

    def open(
        self, get_weights: GetWeights, scratch: Memory, settings: RunConfig
    ) -> "_OpenEmbedding":
        limit_threads()
        return _OpenEmbedding(self.layout, settings.model, get_weights, scratch.view(np.float32))


@dataclass
class _OpenEmbedding:
    layout: Layout
    model: ModelConfig
    get_weights: GetWeights
    gradient_buffer: Floats

    def forward(
        self, tokens: NDArray[np.int32], inputs: Floats, outputs: Floats, saved: Memory
    ) -> float:
        result = torch.from_numpy(outputs).view(self.model.context_length, -1).zero_()
        table_rows = self._get_table_rows(tokens)
        for chunk in self.layout.stage_chunks[0]:
            for segment in chunk.segments:
                positions, rows = _select_rows(table_rows[segment.tensor.name], segment)
                table = load_segment(self.get_weights, self.layout, segment)
                result.index_add_(0, positions, table[rows].float())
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
        gradient = torch.from_numpy(output_gradient).view(self.model.context_length, -1)
        table_rows = self._get_table_rows(tokens)
        if self.model.pad_token_id is not None:  # No segment holds row -1.
            ids = table_rows["token_embedding"]
            ids[ids == self.model.pad_token_id] = -1

        def fill_segment(segment: Segment, target: Tensor) -> None:
            positions, rows = _select_rows(table_rows[segment.tensor.name], segment)
            target.index_add_(0, rows, gradient[positions])

        for chunk in reversed(self.layout.stage_chunks[0]):
            emit_chunk(chunk, self.gradient_buffer, fill_segment, emit_gradient)

    def _get_table_rows(self, tokens: NDArray[np.int32]) -> dict[str, Tensor]:
        row = decode_row(tokens, self.model.context_length)
        tables = {"token_embedding": row.ids[:-1], "position_embedding": row.positions}
        return {name: torch.from_numpy(rows).long() for name, rows in tables.items()}


class HeadStage:
    """Saves two fp32 values per position: the logit offset and the log of the softmax's sum.

    The offset is the target's logit. It is subtracted before the product is rounded to bf16,
    because pretrained GPT-2 has logits near -100, where the spacing of bf16 is 0.5.
    """

    def __init__(self, run: RunConfig, layout: Layout) -> None:
        self.run = run
        self.layout = layout
        self.chunks = layout.stage_chunks[-1]
        segments = [segment for chunk in self.chunks for segment in chunk.segments]
        self.matrix_segments = [segment for segment in segments if segment.tensor.is_matrix]
        self.norm_segments = [segment for segment in segments if not segment.tensor.is_matrix]
        chunk_bytes = 4 * max(chunk.size for chunk in self.chunks)
        slice_width = max(segment.row_count for segment in self.matrix_segments)
        position_bytes = 48 * run.model.width + 24 * slice_width
        unplanned_bytes = run.model.context_length * position_bytes + 2 * chunk_bytes
        self.memory = StageMemory(0, 8 * run.model.context_length, chunk_bytes, unplanned_bytes)

    def open(self, get_weights: GetWeights, scratch: Memory, settings: RunConfig) -> "_OpenHead":
        limit_threads()
        return _OpenHead(self, get_weights, scratch.view(np.float32), get_loss_scale(settings))


class _OpenHead:
    def __init__(
        self, stage: HeadStage, get_weights: GetWeights, gradient_buffer: Floats, loss_scale: float
    ) -> None:
        self._stage = stage
        self._loss_scale = loss_scale
        self._gradient_buffer = gradient_buffer
        self._dtype = torch.bfloat16 if stage.run.precision == "mixed" else torch.float32
        self._matrices = {
            segment: load_segment(get_weights, stage.layout, segment)
            for segment in stage.matrix_segments
        }
        self._norm_parameters = {
            segment.tensor.name: load_segment(get_weights, stage.layout, segment).requires_grad_()
            for segment in stage.norm_segments
        }

    def forward(
        self, tokens: NDArray[np.int32], inputs: Floats, outputs: Floats, saved: Memory
    ) -> float:
        row = decode_row(tokens, self._stage.run.model.context_length)
        targets = torch.from_numpy(row.targets).long()
        offsets, log_sums = torch.from_numpy(saved.view(np.float32)).view(2, -1)
        hidden = self._apply_norm(torch.from_numpy(inputs)).detach().to(self._dtype)
        offsets.zero_()  # A masked position selects no row.
        for segment, matrix in self._matrices.items():
            positions, rows = _select_rows(targets, segment)
            offsets[positions] = (hidden[positions].float() * matrix[rows]).sum(1)
        log_sums.fill_(-torch.inf)
        for matrix in self._matrices.values():
            logits = self._compute_logits(hidden, matrix, offsets)
            torch.logaddexp(log_sums, logits.logsumexp(1), out=log_sums)
        target_logits = offsets - offsets.to(self._dtype)
        return float((log_sums - target_logits)[targets >= 0].sum(dtype=torch.float64))

    def backward(
        self,
        tokens: NDArray[np.int32],
        inputs: Floats,
        saved: Memory,
        output_gradient: Floats,
        input_gradient: Floats,
        emit_gradient: EmitGradient,
    ) -> None:
        row = decode_row(tokens, self._stage.run.model.context_length)
        targets = torch.from_numpy(row.targets).long()
        offsets, log_sums = torch.from_numpy(saved.view(np.float32)).view(2, -1)
        input_tensor = torch.from_numpy(inputs).requires_grad_()
        normalized = self._apply_norm(input_tensor)
        hidden = normalized.detach().to(self._dtype)
        hidden_gradient = torch.zeros_like(normalized)
        norm_gradients: dict[str, Tensor] = {}
        softmax_scales = 1 + 2 * self._stage.run.z_loss * (log_sums + offsets.to(self._dtype))
        softmax_scales[targets < 0] = 0

        def fill_segment(segment: Segment, target: Tensor) -> None:
            if segment.tensor.is_matrix:
                matrix = self._matrices[segment]
                errors = self._compute_logits(hidden, matrix, offsets)
                errors.sub_(log_sums[:, None]).exp_().mul_(softmax_scales[:, None])
                errors[_select_rows(targets, segment)] -= 1
                errors = errors.mul_(self._loss_scale * row.loss_weight).to(self._dtype)
                hidden_gradient.add_(errors @ matrix)
                target.copy_(errors.T @ hidden)
                return
            # The layout puts the norm's vectors after the last matrix segment.
            if not norm_gradients:
                input_result, *results = compute_gradients(
                    normalized, [input_tensor, *self._norm_parameters.values()], hidden_gradient
                )
                torch.from_numpy(input_gradient).copy_(input_result)
                norm_gradients.update(zip(self._norm_parameters, results, strict=True))
            target.copy_(norm_gradients[segment.tensor.name])

        for chunk in self._stage.chunks:
            emit_chunk(chunk, self._gradient_buffer, fill_segment, emit_gradient)

    def _apply_norm(self, inputs: Tensor) -> Tensor:
        model = self._stage.run.model
        return apply_norm(model, self._norm_parameters, "final_norm", inputs.view(-1, model.width))

    def _compute_logits(self, hidden: Tensor, matrix: Tensor, offsets: Tensor) -> Tensor:
        return torch.addmm(-offsets.to(self._dtype)[:, None], hidden, matrix.T).float()
