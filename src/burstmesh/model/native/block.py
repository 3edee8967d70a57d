"""A transformer block of either family: attention and a feed-forward network, each pre-normed."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from burstmesh.kernels.selected import kernels
from burstmesh.model.native.stage import StageBase
from burstmesh.model.native.workspace import (
    Allocator,
    Matrix,
    get_attention_bytes,
    get_product_bytes,
    multiply,
)
from burstmesh.model.stage import EmitGradient, Floats, Memory


class _Activations(NamedTuple):
    attention_inputs: Matrix
    qkv: Matrix
    normalizers: Floats
    attended: Matrix
    residual: Floats
    """The sum of the block's inputs and the attention's outputs."""
    ffn_inputs: Matrix
    up: Matrix
    """GELU's derivative, or SwiGLU's inputs. Backward replaces it by ffn_up's output gradient."""
    hidden: Matrix


class Block(StageBase):
    @property
    def _head_size(self) -> int:
        return self.model.width // self.model.heads

    def _get_name(self, layer: str) -> str:
        return f"blocks.{self.index - 1}.{layer}"

    def _get_output_width(self, layer: str) -> int:
        return self.layout.tensors[self._get_name(f"{layer}.weight")].row_count

    def get_workspace_bytes(self) -> int:
        return max(
            get_product_bytes(self.model.width),
            get_attention_bytes(self.model.context_length, self._head_size),
        )

    def take_scratch(self, scratch: Allocator) -> None:
        length = self.model.context_length
        self._normalized_gradient = scratch.take(np.float32, *self.shape)
        self._attended_gradient = scratch.take(self.dtype, *self.shape)
        self._qkv_gradient = scratch.take(self.dtype, length, self._get_output_width("qkv"))
        if self.model.family == "llama":
            self._hidden_gradient = scratch.take(self.dtype, length, self.model.ffn_width)

    def take_saved(self, saved: Allocator) -> _Activations:
        length = self.model.context_length
        return _Activations(
            attention_inputs=saved.take(self.dtype, *self.shape),
            qkv=saved.take(self.dtype, length, self._get_output_width("qkv")),
            normalizers=saved.take(np.float32, self.model.heads, length),
            attended=saved.take(self.dtype, *self.shape),
            residual=saved.take(np.float32, *self.shape),
            ffn_inputs=saved.take(self.dtype, *self.shape),
            up=saved.take(self.dtype, length, self._get_output_width("ffn_up")),
            hidden=saved.take(self.dtype, length, self.model.ffn_width),
        )

    def forward(
        self, tokens: NDArray[np.int32], inputs: Floats, outputs: Floats, saved: Memory
    ) -> float:
        kept = self.take_saved(Allocator(saved))
        inputs = inputs.reshape(self.shape)
        self.normalize(self._get_name("attention_norm"), inputs, kept.attention_inputs)
        self._project("qkv", kept.attention_inputs, kept.qkv)
        self._rotate(kept.qkv, 1)
        kernels.attend(kept.qkv, kept.attended, kept.normalizers, self._head_size, self.workspace)
        self._project("attention_output", kept.attended, kept.residual, addend=inputs)

        self.normalize(self._get_name("ffn_norm"), kept.residual, kept.ffn_inputs)
        if self.model.family == "gpt2":
            self._project("ffn_up", kept.ffn_inputs, kept.hidden, gelu_derivative=kept.up)
        else:
            self._project("ffn_up", kept.ffn_inputs, kept.up)
            kernels.apply_swiglu(kept.hidden, kept.up)
        self._project("ffn_down", kept.hidden, outputs.reshape(self.shape), addend=kept.residual)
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
        kept = self.take_saved(Allocator(saved))
        gradient, normalized = output_gradient.reshape(self.shape), self._normalized_gradient
        if self.model.family == "gpt2":
            self._project_backward("ffn_down", kept.hidden, gradient, kept.up, factor=kept.up)
        else:
            self._project_backward("ffn_down", kept.hidden, gradient, self._hidden_gradient)
            kernels.apply_swiglu_backward(self._hidden_gradient, kept.up)
        self._project_backward("ffn_up", kept.ffn_inputs, kept.up, normalized)
        residual = kept.residual  # Replaced by its gradient.
        self.normalize_backward(
            self._get_name("ffn_norm"), residual, normalized, gradient, residual
        )

        self._project_backward("attention_output", kept.attended, residual, self._attended_gradient)
        kernels.attend_backward(
            kept.qkv,
            kept.attended,
            kept.normalizers,
            self._head_size,
            self.workspace,
            self._attended_gradient,
            self._qkv_gradient,
        )
        self._rotate(self._qkv_gradient, -1)
        self._project_backward("qkv", kept.attention_inputs, self._qkv_gradient, normalized)
        self.normalize_backward(
            self._get_name("attention_norm"),
            inputs.reshape(self.shape),
            normalized,
            residual,
            input_gradient.reshape(self.shape),
        )
        for chunk in reversed(self.chunks):
            self.emit_chunk(chunk, emit_gradient)

    def _project(
        self,
        layer: str,
        inputs: Matrix,
        outputs: Matrix,
        addend: Floats | None = None,
        gelu_derivative: Matrix | None = None,
    ) -> None:
        name = self._get_name(layer)
        multiply(
            outputs,
            inputs,
            self.get_matrix(f"{name}.weight"),
            self.workspace,
            transpose_b=True,
            bias=self.get_bias(name),
            addend=addend,
            gelu_derivative=gelu_derivative,
        )

    def _project_backward(
        self,
        layer: str,
        inputs: Matrix,
        gradient: Matrix,
        input_gradient: Matrix,
        factor: Matrix | None = None,
    ) -> None:
        """Fill `input_gradient`. `inputs` and `gradient` must last until the chunks are emitted."""
        name = self._get_name(layer)
        weight = self.get_matrix(f"{name}.weight")
        multiply(input_gradient, gradient, weight, self.workspace, factor=factor)
        self.fills[f"{name}.weight"] = self.create_matrix_fill(inputs, gradient, 0)
        self.fills[f"{name}.bias"] = lambda _, output: kernels.sum_rows(output, gradient)

    def _rotate(self, qkv: Matrix, direction: int) -> None:
        if self.context.rotations:
            width = (self.model.heads + self.model.kv_heads) * self._head_size
            kernels.rotate(qkv[:, :width], *self.context.rotations, direction)
