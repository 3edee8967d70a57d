"""Translation of a Hugging Face config.json into `[model]` keys.

Every field that changes the model's function in transformers is either translated or refused.
Defaults, aliases and their precedence are those of transformers 5.
"""

from typing import Any

import msgspec

from burstmesh.config.pretrained import CONFIG_FILE_NAME, read_model_json
from burstmesh.config.run import RopeScaling
from burstmesh.errors import InputError

_ROTARY_DEFAULTS = {
    "hidden_size": 4096,
    "num_hidden_layers": 32,
    "num_attention_heads": 32,
    "head_dim": None,
    "rms_norm_eps": 1e-6,
    "tie_word_embeddings": False,
    "attention_bias": False,
}
_QWEN_DEFAULTS = _ROTARY_DEFAULTS | {
    "vocab_size": 151936,
    "intermediate_size": 22016,
    "num_key_value_heads": 32,
    "max_position_embeddings": 32768,
    "sliding_window": 4096,
    "max_window_layers": 28,
}
_DEFAULTS: dict[str, dict[str, Any]] = {
    "gpt2": {
        "vocab_size": 50257,
        "n_positions": 1024,
        "n_embd": 768,
        "n_layer": 12,
        "n_head": 12,
        "n_inner": None,
        "layer_norm_epsilon": 1e-5,
        "tie_word_embeddings": True,
    },
    "llama": _ROTARY_DEFAULTS
    | {
        "vocab_size": 32000,
        "intermediate_size": 11008,
        "num_key_value_heads": None,
        "max_position_embeddings": 2048,
    },
    "qwen2": _QWEN_DEFAULTS,
    "qwen3": _QWEN_DEFAULTS | {"head_dim": 128},
}

# Fields that the engines implement in one way only, with the values that select it.
_COMMON_FIXED_FIELDS: dict[str, tuple[Any, ...]] = {
    "is_causal": (True,),
    "quantization_config": (None,),
    "pruned_heads": ({}, None),
    "per_layer_config": (None, {}),
    "attention_chunk_size": (None,),
    "transformers_weights": (None, "model.safetensors", "model.safetensors.index.json"),
}
_GPT2_FIXED_FIELDS = _COMMON_FIXED_FIELDS | {
    "activation_function": (
        "gelu_new",
        "gelu_pytorch_tanh",
        "gelu_python_tanh",
        "gelu_fast",
        "gelu_accurate",
    ),
    "scale_attn_weights": (True,),
    "scale_attn_by_inverse_layer_idx": (False, None),
    "add_cross_attention": (False, None),
}
_ROTARY_FIXED_FIELDS = _COMMON_FIXED_FIELDS | {
    "hidden_act": ("silu", "swish"),
    "mlp_bias": (False, None),
    "partial_rotary_factor": (1.0, None),
}


def read_pretrained_shape(source: str) -> dict[str, Any]:
    """Return the `[model]` keys that the config.json of `source` determines."""
    config = read_model_json(source, CONFIG_FILE_NAME)
    try:
        model_type = config["model_type"]
        _check_fields(config, {"model_type": tuple(_DEFAULTS)})
        if {"AutoConfig", "AutoModel", "AutoModelForCausalLM"} & {*(config.get("auto_map") or ())}:
            raise InputError("auto_map names custom model code, which is not supported")
        config = _DEFAULTS[model_type] | config
        shape = _get_gpt2_shape(config) if model_type == "gpt2" else _get_rotary_shape(config)
        _check_full_attention(config, shape["layers"], shape["context_length"])
    except InputError as error:
        raise InputError(f"{source}/{CONFIG_FILE_NAME}: {error}") from error
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise InputError(f"{source}/{CONFIG_FILE_NAME}: invalid model config: {error!r}") from error
    is_tied = bool(config["tie_word_embeddings"])
    return shape | {"vocab_size": config["vocab_size"], "tie_embeddings": is_tied}


def find_shape_conflict(model: dict[str, Any], shape: dict[str, Any], source: str) -> str | None:
    """Describe the first key of the `[model]` table that contradicts the `shape` of `source`."""
    for key, expected in shape.items():
        value = model.get(key)
        if key == "head_dim":
            value = value or shape["width"] // shape["heads"]
        is_allowed = (
            value == expected
            or key in ("max_context_length", "pad_token_id")
            or (key == "context_length" and isinstance(value, int) and value < expected)
            or (key == "tie_embeddings" and value is False)
        )
        if not is_allowed:
            return f"model.{key} = {value!r}, but {source} has {expected!r}"
    return None


def _check_fields(config: dict[str, Any], fields: dict[str, tuple[Any, ...]]) -> None:
    for key, supported in fields.items():
        if config.get(key, supported[0]) not in supported:
            values = ", ".join(map(repr, supported))
            raise InputError(f"{key} is {config[key]!r}; supported values: {values}")


def _check_full_attention(config: dict[str, Any], layer_count: int, position_count: int) -> None:
    if others := {*(config.get("layer_types") or ())} - {"full_attention"}:
        raise InputError(f"layer_types has {sorted(others)}; only 'full_attention' is supported")
    window = config.get("sliding_window")
    if not window or config.get("layer_types"):
        return
    if config["model_type"] in ("qwen2", "qwen3"):
        if config.get("use_sliding_window") and config["max_window_layers"] < layer_count:
            raise InputError("use_sliding_window is true; only full attention is supported")
    elif window < position_count:  # Generation limits the cache of any model to the window.
        raise InputError(f"sliding_window is {window}; only full attention is supported")


def _get_gpt2_shape(config: dict[str, Any]) -> dict[str, Any]:
    _check_fields(config, _GPT2_FIXED_FIELDS)
    width = config.get("hidden_size", config["n_embd"])
    heads = config.get("num_attention_heads", config["n_head"])
    return {
        "family": "gpt2",
        "layers": config.get("num_hidden_layers", config["n_layer"]),
        "width": width,
        "heads": heads,
        "kv_heads": heads,
        "ffn_width": config["n_inner"] or 4 * width,
        "context_length": config.get("max_position_embeddings", config["n_positions"]),
        "norm_eps": config["layer_norm_epsilon"],
    }


def _get_rotary_shape(config: dict[str, Any]) -> dict[str, Any]:
    _check_fields(config, _ROTARY_FIXED_FIELDS)
    width, heads = config["hidden_size"], config["num_attention_heads"]
    if not heads:
        raise ValueError(f"num_attention_heads is {heads}")
    # Qwen2 ignores attention_bias: it always has biases, except in the output projection.
    is_qwen2, has_bias = config["model_type"] == "qwen2", bool(config["attention_bias"])
    pad_token_id = config.get("pad_token_id")
    if isinstance(pad_token_id, int) and pad_token_id < 0:
        pad_token_id += config["vocab_size"]  # As for the padding_idx of torch.nn.Embedding.
    return {
        "family": "llama",
        "layers": config["num_hidden_layers"],
        "width": width,
        "heads": heads,
        "kv_heads": config["num_key_value_heads"] or heads,
        "head_dim": config["head_dim"] or width // heads,
        "ffn_width": config["intermediate_size"],
        "context_length": config["max_position_embeddings"],
        "max_context_length": config["max_position_embeddings"],
        "norm_eps": config["rms_norm_eps"],
        "qk_norm": config["model_type"] == "qwen3",
        "attention_bias": has_bias or is_qwen2,
        "attention_output_bias": has_bias and not is_qwen2,
        "pad_token_id": pad_token_id,
        **_get_rope_keys(config),
    }


def _get_rope_keys(config: dict[str, Any]) -> dict[str, Any]:
    table_name = "rope_scaling" if config.get("rope_scaling") else "rope_parameters"
    rope = config.get(table_name) or {}
    rope = {"rope_type": rope.get("type", "default")} | rope
    fixed_fields = {
        "rope_type": ("default", "llama3"),
        "partial_rotary_factor": (1.0, None),
        "full_attention": (None,),  # The parameters of one layer type.
    }
    try:
        _check_fields(rope, fixed_fields)
    except InputError as error:
        raise InputError(f"{table_name}: {error}") from None
    scaling = None
    if rope["rope_type"] == "llama3":
        key = "original_max_position_embeddings"
        rope[key] = config.get(key, rope.get(key, config["max_position_embeddings"]))
        fields = {key: rope[key] for key in RopeScaling.__struct_fields__ if key in rope}
        try:
            scaling = msgspec.to_builtins(msgspec.convert(fields, RopeScaling))
        except msgspec.ValidationError as error:
            raise InputError(f"{table_name}: {error}") from None
    theta = rope.get("rope_theta", config.get("rope_theta", 10000.0))
    return {"rope_theta": theta, "rope_scaling": scaling}
