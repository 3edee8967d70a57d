"""The forward pass of a GPT-2 or Llama in float32, with a cache of its keys and values."""

from collections.abc import Sequence

import numpy as np

from burstmesh.config.run import ModelConfig
from burstmesh.kernels.selected import kernels
from burstmesh.model.layout import Layout
from burstmesh.model.native.rotary import compute_rotations
from burstmesh.model.native.workspace import get_product_bytes, multiply
from burstmesh.model.stage import Floats
from burstmesh.model.tensors import view_segment

MAX_BATCH_TOKENS = 256
"""Bounds the attention scores of a long prompt."""


class Decoder:
    """Computes one sequence of up to `model.context_length` tokens. It does not copy `weights`."""

    def __init__(self, model: ModelConfig, layout: Layout, weights: Floats) -> None:
        self.length = 0
        self._model = model
        self._tensors = {
            name: [view_segment(weights[layout.chunks[s.chunk_index].offset :], s) for s in parts]
            for name, parts in layout.tensor_segments.items()
        }
        self._rotations = compute_rotations(model) if model.family == "llama" else None
        self._workspace = np.empty(get_product_bytes(model.width, MAX_BATCH_TOKENS), np.uint8)
        cache_shape = (model.layers, 2, model.kv_heads, 1, model.context_length, model.head_size)
        self._cache = np.zeros(cache_shape, np.float32)

    @property
    def is_full(self) -> bool:
        return self.length == self._model.context_length

    def append_tokens(self, ids: Sequence[int]) -> Floats:
        """Extend the sequence by `ids`, and return the logits of the token that follows."""
        for start in range(0, len(ids), MAX_BATCH_TOKENS):
            batch = np.array(ids[start : start + MAX_BATCH_TOKENS], np.int32)
            rows = np.arange(len(batch), dtype=np.int32)
            values = np.zeros((len(batch), self._model.width), np.float32)
            kernels.add_rows(values, rows, self._tensors["token_embedding"], batch, None)
            if table := self._tensors.get("position_embedding"):
                kernels.add_rows(values, rows, table, rows + self.length, None)
            for index in range(self._model.layers):
                values += self._attend(index, values)
                values += self._feed_forward(f"blocks.{index}.", values)
            self.length += len(batch)
        head = self._tensors.get("head") or self._tensors["token_embedding"]
        return self._multiply(self._normalize("final_norm", values[-1:]), head).ravel()

    def _attend(self, index: int, values: Floats) -> Floats:
        model, prefix, count = self._model, f"blocks.{index}.", len(values)
        positions = slice(self.length, self.length + count)
        qkv = self._project(prefix + "qkv", self._normalize(prefix + "attention_norm", values))
        heads = qkv.reshape(count, -1, model.head_size)
        queries, keys, head_values = np.split(heads, [model.heads, -model.kv_heads], axis=1)
        for name, part in (("query_norm", queries), ("key_norm", keys)) if model.qk_norm else ():
            normalized = self._normalize(prefix + name, part.reshape(-1, model.head_size))
            part[:] = normalized.reshape(part.shape)
        if self._rotations:
            cosines, sines = (table[positions] for table in self._rotations)
            kernels.rotate(qkv[:, : model.attention_width + model.kv_width], cosines, sines, 1)
        self._cache[index, :, :, 0, positions] = keys.swapaxes(0, 1), head_values.swapaxes(0, 1)
        all_keys, all_values = self._cache[index, ..., : positions.stop, :]
        # The axes are the key's head, the query head within its group, the query and the key.
        grouped = queries.swapaxes(0, 1).reshape(model.kv_heads, -1, count, model.head_size)
        scores = grouped @ all_keys.swapaxes(2, 3) * model.head_size**-0.5
        scores[..., ~np.tri(count, positions.stop, self.length, bool)] = -np.inf
        powers = np.exp(scores - scores.max(axis=3, keepdims=True))
        attended = powers @ all_values / powers.sum(axis=3, keepdims=True)
        inputs = np.ascontiguousarray(attended.transpose(2, 0, 1, 3)).reshape(count, -1)
        return self._project(prefix + "attention_output", inputs)

    def _feed_forward(self, prefix: str, values: Floats) -> Floats:
        inputs = self._normalize(prefix + "ffn_norm", values)
        hidden = np.empty((len(values), self._model.ffn_width), np.float32)
        if self._model.family == "gpt2":
            hidden = self._project(prefix + "ffn_up", inputs, gelu=hidden)
        else:
            kernels.apply_swiglu(hidden, self._project(prefix + "ffn_up", inputs))
        return self._project(prefix + "ffn_down", hidden)

    def _get_bias(self, layer: str) -> Floats | None:
        segments = self._tensors.get(f"{layer}.bias")
        return segments[0].ravel() if segments else None

    def _normalize(self, norm: str, inputs: Floats) -> Floats:
        outputs, weight = np.empty(inputs.shape, np.float32), self._tensors[f"{norm}.weight"][0]
        kernels.normalize(
            outputs, inputs, weight.ravel(), self._get_bias(norm), self._model.norm_eps
        )
        return outputs

    def _project(self, layer: str, inputs: Floats, gelu: Floats | None = None) -> Floats:
        return self._multiply(inputs, self._tensors[f"{layer}.weight"], self._get_bias(layer), gelu)

    def _multiply(
        self,
        inputs: Floats,
        weight: list[Floats],
        bias: Floats | None = None,
        gelu: Floats | None = None,
    ) -> Floats:
        outputs = np.empty((len(inputs), sum(map(len, weight))), np.float32)
        multiply(outputs, inputs, weight, self._workspace, transpose_b=True, bias=bias, gelu=gelu)
        return outputs
