"""The transformer blocks of the GPT-2 and Llama families."""

from collections.abc import Mapping
from dataclasses import dataclass
from functools import lru_cache

import torch
from torch import Tensor
from torch.nn import functional

from burstmesh.config.run import ModelConfig
from burstmesh.model.pytorch.autograd_stage import decode_tokens
from burstmesh.model.rope_scaling import compute_frequency_factors


def apply_norm(
    model: ModelConfig, parameters: Mapping[str, Tensor], name: str, x: Tensor
) -> Tensor:
    weight = parameters[f"{name}.weight"]
    if model.family == "llama":
        return functional.rms_norm(x, weight.shape, weight, model.norm_eps)
    return functional.layer_norm(
        x, (model.width,), weight, parameters[f"{name}.bias"], model.norm_eps
    )


@dataclass(frozen=True)
class BlockFunction:
    """The StageFunction of the block whose tensor names start with `prefix`."""

    model: ModelConfig
    prefix: str

    def __call__(self, parameters: Mapping[str, Tensor], tokens: Tensor, inputs: Tensor) -> Tensor:
        model = self.model

        def apply_linear(name: str, x: Tensor) -> Tensor:
            weight = parameters[f"{self.prefix}.{name}.weight"]
            return functional.linear(x, weight, parameters.get(f"{self.prefix}.{name}.bias"))

        x = inputs.view(model.context_length, model.width)
        qkv = apply_linear("qkv", apply_norm(model, parameters, f"{self.prefix}.attention_norm", x))
        lengths = [d.stop - d.start for d in decode_tokens(tokens, model.context_length).documents]
        attended = [
            self._apply_attention(parameters, part) for part in qkv.split_with_sizes(lengths)
        ]
        x = x + apply_linear("attention_output", torch.cat(attended))
        up = apply_linear("ffn_up", apply_norm(model, parameters, f"{self.prefix}.ffn_norm", x))
        if model.family == "gpt2":
            return x + apply_linear("ffn_down", functional.gelu(up, approximate="tanh"))
        gate, up = up.chunk(2, dim=-1)
        return x + apply_linear("ffn_down", functional.silu(gate) * up)

    def _apply_attention(self, parameters: Mapping[str, Tensor], qkv: Tensor) -> Tensor:
        model = self.model

        def normalize_heads(norm: str, x: Tensor) -> Tensor:
            return apply_norm(model, parameters, f"{self.prefix}.{norm}", x.float()).to(x.dtype)

        heads = qkv.view(1, len(qkv), -1, model.head_size).transpose(1, 2)
        queries, keys, values = heads.split_with_sizes([model.heads, *[model.kv_heads] * 2], dim=1)
        if model.qk_norm:
            queries = normalize_heads("query_norm", queries)
            keys = normalize_heads("key_norm", keys)
        if model.family == "llama":
            queries, keys = _apply_rotation(model, queries), _apply_rotation(model, keys)
        result = functional.scaled_dot_product_attention(
            queries, keys, values, is_causal=True, enable_gqa=model.kv_heads != model.heads
        )
        return result.transpose(1, 2).reshape(len(qkv), model.attention_width)


def _apply_rotation(model: ModelConfig, x: Tensor) -> Tensor:
    """Apply the rotary embedding, which pairs the first half of each head with the second."""
    cosines, sines = (table[: x.shape[-2]] for table in _get_rotation_tables(model))
    first, second = x.chunk(2, dim=-1)
    rotated = [first * cosines - second * sines, second * cosines + first * sines]
    return torch.cat(rotated, dim=-1).to(x.dtype)


@lru_cache(maxsize=1)
def _get_rotation_tables(model: ModelConfig) -> tuple[Tensor, Tensor]:
    exponents = torch.arange(0, model.head_size, 2, dtype=torch.float64) / model.head_size
    inverse_frequencies = model.rope_theta**exponents
    factors = compute_frequency_factors(1 / inverse_frequencies.numpy(), model.rope_scaling)
    angles = torch.arange(model.context_length)[:, None] / inverse_frequencies
    angles *= torch.from_numpy(factors)
    return angles.cos().float(), angles.sin().float()
