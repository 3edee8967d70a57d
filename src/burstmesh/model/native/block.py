"""A transformer block of either family: attention and a feed-forward network, each pre-normed."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from burstmesh.data.shard_rows import decode_row
from burstmesh.kernels.selected import kernels
from burstmesh.model.native.stage import StageBase
from burstmesh.model.native.workspace import (
    Allocator,
    Matrix,
    OperandCache,
    ReusedOperand,
    get_attention_bytes,
    get_cache_bytes,
    get_product_bytes,
)
from burstmesh.model.stage import EmitGradient, Floats, Memory


class _Activations(NamedTuple):
    """What backward cannot recompute without a matrix product."""

    qkv: Matrix
    normalizers: Floats
    """The rows of a document hold its array of the shape (heads, document length)."""
    attended: Matrix
    residual: Floats
    """The sum of the block's inputs and the attention's outputs."""
    up: Matrix
    """The inputs of GELU or SwiGLU."""
    head_norm_inputs: Matrix
    """The queries and keys before their norms. It has no columns without `qk_norm`."""


class Block(StageBase):
    def get_workspace_bytes(self) -> int:
        return max(
            get_product_bytes(self.model.width, self.model.context_length),
            get_attention_bytes(self.model.context_length, self.model.head_size),
        )

    def get_temporary_size(self) -> int:
        attended_bytes = (
            self.model.context_length * self.model.attention_width * self.dtype.itemsize
        )
        return max(super().get_temporary_size(), -(-attended_bytes // 4))

    def get_cache_bytes(self) -> int:
        return max(map(self._get_packed_input_bytes, ("qkv", "attention_output", "ffn_up")))

    def take_scratch(self, scratch: Allocator) -> None:
        length = self.model.context_length
        self._prefix = f"blocks.{self.index - 1}."
        self._attention_inputs = scratch.take(self.dtype, *self.shape)
        self._ffn_inputs = scratch.take(self.dtype, *self.shape)
        # The last chunk to be emitted has rows of ffn_down, so its inputs stay packed until then.
        hidden_bytes = self._get_packed_input_bytes("ffn_down")
        self._hidden_cache = OperandCache(scratch.take(np.uint8, hidden_bytes))
        self._hidden_gradient = scratch.take(self.dtype, length, self.model.ffn_width)
        # GELU's backward pass recomputes the hidden values in place, so GPT-2 needs one array.
        self._hidden = self._hidden_gradient
        if self.model.family == "llama":
            self._hidden = scratch.take(self.dtype, length, self.model.ffn_width)
        self._qkv_gradient = scratch.take(self.dtype, length, self._get_output_width("qkv"))
        # One row for each normalized head: its term of the gradient of the norm's weight.
        head_count = self.model.heads + self.model.kv_heads if self.model.qk_norm else 0
        self._head_norm_gradients = scratch.take(np.float32, head_count, self.model.head_size)

    def take_saved(self, saved: Allocator) -> _Activations:
        length = self.model.context_length
        return _Activations(
            qkv=saved.take(self.dtype, length, self._get_output_width("qkv")),
            normalizers=saved.take(np.float32, length, self.model.heads),
            attended=saved.take(self.dtype, length, self.model.attention_width),
            residual=saved.take(np.float32, *self.shape),
            up=saved.take(self.dtype, length, self._get_output_width("ffn_up")),
            head_norm_inputs=saved.take(self.dtype, length, self._head_norm_gradients.size),
        )

    def forward(
        self, tokens: NDArray[np.int32], inputs: Floats, outputs: Floats, saved: Memory
    ) -> float:
        kept = self.take_saved(Allocator(saved))
        inputs = inputs.reshape(self.shape)
        self.normalize(self._prefix + "attention_norm", inputs, self._attention_inputs)
        self._project("qkv", self._attention_inputs, kept.qkv)
        if self.model.qk_norm:
            self._normalize_heads(kept)
        for document in decode_row(tokens, self.model.context_length).documents:
            self._rotate(kept.qkv[document], 1)
            kernels.attend(*self._get_attention_arguments(kept, document))
        self._project("attention_output", kept.attended, kept.residual, addend=inputs)

        self.normalize(self._prefix + "ffn_norm", kept.residual, self._ffn_inputs)
        if self.model.family == "gpt2":
            self._project("ffn_up", self._ffn_inputs, self._hidden, gelu=kept.up)
        else:
            self._project("ffn_up", self._ffn_inputs, kept.up)
            kernels.apply_swiglu(self._hidden, kept.up)
        self._project("ffn_down", self._hidden, outputs.reshape(self.shape), addend=kept.residual)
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
        inputs, input_gradient = inputs.reshape(self.shape), input_gradient.reshape(self.shape)
        gradient = output_gradient.reshape(self.shape)
        normalized = input_gradient  # Until the end, it holds the gradient of a norm's outputs.
        pending_chunks = self.chunks[:-1]  # The last one holds the vectors, which finish last.

        def finish_layer(layer: str, layer_inputs: Matrix, layer_gradient: Matrix) -> None:
            """Emit the chunks that this layer completes. Both arrays must last until the end.

            The layer's weights must not be read afterwards, since their hash is checked now.
            """
            name = self._prefix + layer
            cache = self._hidden_cache if layer == "ffn_down" else self.cache
            reused = ReusedOperand(layer_inputs, cache)
            self.fills[f"{name}.weight"] = self.create_matrix_fill(reused, layer_gradient, 0)
            if (bias_gradient := self.vector_gradients.get(f"{name}.bias")) is not None:
                kernels.sum_rows(bias_gradient, layer_gradient)
            while pending_chunks and pending_chunks[-1].segments[0].tensor.name == f"{name}.weight":
                self.emit_chunk(pending_chunks.pop(), emit_gradient)

        if self.model.family == "gpt2":
            self._project_backward("ffn_down", gradient, self._hidden_gradient, gelu=kept.up)
            hidden, up_gradient = kept.up, self._hidden_gradient
        else:
            self._project_backward("ffn_down", gradient, self._hidden_gradient)
            kernels.apply_swiglu(self._hidden, kept.up)
            kernels.apply_swiglu_backward(self._hidden_gradient, kept.up)
            hidden, up_gradient = self._hidden, kept.up
        finish_layer("ffn_down", hidden, gradient)
        self.normalize(self._prefix + "ffn_norm", kept.residual, self._ffn_inputs)
        self._project_backward("ffn_up", up_gradient, normalized)
        finish_layer("ffn_up", self._ffn_inputs, up_gradient)
        residual = kept.residual  # Replaced by its gradient.
        self.normalize_backward(self._prefix + "ffn_norm", residual, normalized, gradient, residual)

        attended_gradient = np.ndarray(kept.attended.shape, self.dtype, self.temporary)
        self._project_backward("attention_output", residual, attended_gradient)
        for document in decode_row(tokens, self.model.context_length).documents:
            kernels.attend_backward(
                *self._get_attention_arguments(kept, document),
                attended_gradient[document],
                self._qkv_gradient[document],
            )
            self._rotate(self._qkv_gradient[document], -1)
        finish_layer("attention_output", kept.attended, residual)
        if self.model.qk_norm:
            self._normalize_heads_backward(kept)
        norm = self._prefix + "attention_norm"
        self.normalize(norm, inputs, self._attention_inputs)
        self._project_backward("qkv", self._qkv_gradient, normalized)
        finish_layer("qkv", self._attention_inputs, self._qkv_gradient)
        self.normalize_backward(norm, inputs, normalized, residual, input_gradient)
        self.emit_chunk(self.chunks[-1], emit_gradient)

    def _get_packed_input_bytes(self, layer: str) -> int:
        """Return 0 if one product computes the gradient of `layer`'s weights."""
        segments = self.layout.tensor_segments[f"blocks.{self.index - 1}.{layer}.weight"]
        width = segments[0].tensor.column_count if len(segments) > 1 else 0
        return get_cache_bytes(width, self.model.context_length)

    def _get_output_width(self, layer: str) -> int:
        return self.layout.tensors[f"{self._prefix}{layer}.weight"].row_count

    def _project(
        self,
        layer: str,
        inputs: Matrix,
        outputs: Matrix,
        addend: Floats | None = None,
        gelu: Matrix | None = None,
    ) -> None:
        name = self._prefix + layer
        weight, bias = self.weights[f"{name}.weight"], self.get_bias(name)
        self.multiply_forward(outputs, inputs, weight, bias=bias, addend=addend, gelu=gelu)

    def _project_backward(
        self, layer: str, gradient: Matrix, input_gradient: Matrix, gelu: Matrix | None = None
    ) -> None:
        weight = self.weights[f"{self._prefix}{layer}.weight"]
        self.multiply_backward(input_gradient, gradient, weight, gelu=gelu, gelu_backward=True)

    def _list_head_norms(self) -> list[tuple[str, slice]]:
        """Return the norm and the columns of qkv for each query head, then each key head."""
        norms = ["query_norm"] * self.model.heads + ["key_norm"] * self.model.kv_heads
        size = self.model.head_size
        return [(self._prefix + n, slice(i * size, (i + 1) * size)) for i, n in enumerate(norms)]

    def _normalize_heads(self, kept: _Activations) -> None:
        inputs = kept.head_norm_inputs
        inputs[:] = kept.qkv[:, : inputs.shape[1]]
        for norm, columns in self._list_head_norms():
            self.normalize(norm, inputs[:, columns], kept.qkv[:, columns])

    def _normalize_heads_backward(self, kept: _Activations) -> None:
        """Replace the gradient of the normalized queries and keys by that of the norms' inputs."""
        terms = self._head_norm_gradients
        for term, (norm, columns) in zip(terms, self._list_head_norms(), strict=True):
            inputs, gradient = kept.head_norm_inputs[:, columns], self._qkv_gradient[:, columns]
            self.normalize_backward(norm, inputs, gradient, None, gradient)
            term[:] = self.vector_gradients[f"{norm}.weight"]
        heads = self.model.heads
        for norm, norm_terms in (("query_norm", terms[:heads]), ("key_norm", terms[heads:])):
            kernels.sum_rows(self.vector_gradients[f"{self._prefix}{norm}.weight"], norm_terms)

    def _get_attention_arguments(
        self, kept: _Activations, document: slice
    ) -> tuple[Matrix, Matrix, Floats, int, Memory]:
        """Each document is a sequence of its own, so no masked score is ever computed."""
        arrays = kept.qkv[document], kept.attended[document], kept.normalizers[document]
        return *arrays, self.model.head_size, self.workspace

    def _rotate(self, qkv: Matrix, direction: int) -> None:
        if self.context.rotations:
            width = self.model.attention_width + self.model.kv_width
            cosines, sines = (table[: len(qkv)] for table in self.context.rotations)
            kernels.rotate(qkv[:, :width], cosines, sines, direction)
