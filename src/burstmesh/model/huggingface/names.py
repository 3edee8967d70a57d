"""The Hugging Face tensors that correspond to each tensor of a layout."""

from dataclasses import dataclass

from burstmesh.config.run import ModelConfig
from burstmesh.model.layout import TensorSpec

_MODULE_NAMES = {
    "gpt2": {
        "token_embedding": "transformer.wte",
        "position_embedding": "transformer.wpe",
        "attention_norm": "transformer.h.{}.ln_1",
        "qkv": "transformer.h.{}.attn.c_attn",
        "attention_output": "transformer.h.{}.attn.c_proj",
        "ffn_norm": "transformer.h.{}.ln_2",
        "ffn_up": "transformer.h.{}.mlp.c_fc",
        "ffn_down": "transformer.h.{}.mlp.c_proj",
        "final_norm": "transformer.ln_f",
        "head": "lm_head",
    },
    "llama": {
        "token_embedding": "model.embed_tokens",
        "attention_norm": "model.layers.{}.input_layernorm",
        "qkv": "model.layers.{}.self_attn",
        "query_norm": "model.layers.{}.self_attn.q_norm",
        "key_norm": "model.layers.{}.self_attn.k_norm",
        "attention_output": "model.layers.{}.self_attn.o_proj",
        "ffn_norm": "model.layers.{}.post_attention_layernorm",
        "ffn_up": "model.layers.{}.mlp",
        "ffn_down": "model.layers.{}.mlp.down_proj",
        "final_norm": "model.norm",
        "head": "lm_head",
    },
}


@dataclass(frozen=True)
class TensorPart:
    """A Hugging Face tensor that holds `row_count` consecutive rows of one of the layout's."""

    name: str
    row_count: int
    is_transposed: bool = False


def list_parts(model: ModelConfig, tensor: TensorSpec) -> list[TensorPart]:
    qualified_name = tensor.name if "." in tensor.name else f"{tensor.name}.weight"
    *block, module, kind = qualified_name.split(".")
    name = _MODULE_NAMES[model.family][module].format(*block[1:])
    if model.family == "llama" and module == "qkv":
        row_counts = {"q": model.attention_width, "k": model.kv_width, "v": model.kv_width}
        return [TensorPart(f"{name}.{key}_proj.{kind}", count) for key, count in row_counts.items()]
    if model.family == "llama" and module == "ffn_up":
        return [TensorPart(f"{name}.{key}_proj.{kind}", model.ffn_width) for key in ("gate", "up")]
    # GPT-2's blocks store matrices as (in, out).
    return [TensorPart(f"{name}.{kind}", tensor.shape[0], model.family == "gpt2" and bool(block))]
