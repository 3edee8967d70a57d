"""Files and shapes of Hugging Face models, given by name or by directory."""

import json
from pathlib import Path
from typing import Any

from burstmesh.errors import InputError

WEIGHTS_FILE_NAME = "model.safetensors"

# Settings that the engines implement in one way only. An absent setting has the listed value.
_FIXED_SETTINGS: dict[str, dict[str, Any]] = {
    "gpt2": {
        "activation_function": "gelu_new",
        "scale_attn_weights": True,
        "scale_attn_by_inverse_layer_idx": False,
    },
    "llama": {
        "hidden_act": "silu",
        "attention_bias": False,
        "mlp_bias": False,
        "rope_scaling": None,
        "rope_type": "default",
    },
}


def fetch_model_file(source: str, file_name: str) -> Path:
    """Return the local path of `file_name` in a directory or in a Hugging Face repository."""
    if Path(source).is_absolute() or Path(source).exists():
        path = Path(source, file_name)
        if not path.is_file():
            raise InputError(f"{path}: no such file")
        return path
    from huggingface_hub import hf_hub_download

    try:
        return Path(hf_hub_download(source, file_name))
    except Exception as error:  # The client raises the errors of its HTTP library as well.
        reason = str(error).strip().partition("\n")[0]
        raise InputError(
            f"{source!r} is not a directory, and Hugging Face did not supply its {file_name}: "
            f"{reason}"
        ) from error


def read_pretrained_shape(source: str) -> dict[str, Any]:
    """Return the `[model]` keys that the config.json of `source` determines."""
    path = fetch_model_file(source, "config.json")
    try:
        settings = json.loads(path.read_bytes())
        settings |= settings.get("rope_parameters") or {}
        family = settings["model_type"]
        if family not in _FIXED_SETTINGS:
            raise InputError(f"{path}: model_type is {family!r}; expected 'gpt2' or 'llama'")
        shape = _get_gpt2_shape(settings) if family == "gpt2" else _get_llama_shape(settings)
        head_width = shape["width"] // shape["heads"]
    except (KeyError, TypeError, ValueError) as error:
        raise InputError(f"{path}: invalid model config: {error!r}") from error
    for key, expected in {**_FIXED_SETTINGS[family], "head_dim": head_width}.items():
        if settings.get(key) not in (None, expected):
            raise InputError(f"{path}: {key} is {settings[key]!r}; only {expected!r} is supported")
    return {"family": family, "vocab_size": settings.get("vocab_size"), **shape}


def _get_gpt2_shape(settings: dict[str, Any]) -> dict[str, Any]:
    return {
        "layers": settings["n_layer"],
        "width": settings["n_embd"],
        "heads": settings["n_head"],
        "kv_heads": settings["n_head"],
        "ffn_width": settings.get("n_inner") or 4 * settings["n_embd"],
        "context_length": settings["n_positions"],
        "tie_embeddings": settings.get("tie_word_embeddings", True),
        "norm_eps": settings.get("layer_norm_epsilon", 1e-5),
    }


def _get_llama_shape(settings: dict[str, Any]) -> dict[str, Any]:
    return {
        "layers": settings["num_hidden_layers"],
        "width": settings["hidden_size"],
        "heads": settings["num_attention_heads"],
        "kv_heads": settings.get("num_key_value_heads") or settings["num_attention_heads"],
        "ffn_width": settings["intermediate_size"],
        "context_length": settings["max_position_embeddings"],
        "tie_embeddings": settings.get("tie_word_embeddings", False),
        "norm_eps": settings.get("rms_norm_eps", 1e-6),
        "rope_theta": settings.get("rope_theta", 10000.0),
    }
