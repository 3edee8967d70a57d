"""The weights and the config.json of an export."""

import json
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from blake3 import blake3
from msgspec.structs import replace
from safetensors import safe_open
from safetensors.numpy import save_file

from burstmesh.config.pretrained import (
    CONFIG_FILE_NAME,
    WEIGHTS_FILE_NAME,
    ExportDtype,
    read_model_json,
)
from burstmesh.config.run import ModelConfig, RunConfig
from burstmesh.errors import InputError, MiscomputationError
from burstmesh.memory import allocate_buffer, check_spill_files
from burstmesh.model.huggingface.names import list_parts
from burstmesh.model.layout import Layout
from burstmesh.model.stage import Floats
from burstmesh.model.tensors import read_tensor

_TOKEN_ID_FIELDS = ("bos_token_id", "eos_token_id", "pad_token_id")
_CLASS_NAMES = {
    "gpt2": "GPT2LMHeadModel",
    "llama": "LlamaForCausalLM",
    "qwen2": "Qwen2ForCausalLM",
    "qwen3": "Qwen3ForCausalLM",
}


def export_model(
    run: RunConfig,
    layout: Layout,
    weights: Floats,
    output_directory: Path,
    token_ids: Mapping[str, Any] | None = None,
    allows_qwen2: bool = True,
    dtype: ExportDtype = "float32",
) -> None:
    """Write the files that `AutoModelForCausalLM.from_pretrained` loads.

    `token_ids` holds config fields such as eos_token_id. Without `allows_qwen2`, a model with
    Qwen2's biases is written as a Llama. A custom model has only a weights file, with the names of
    its modules.
    """
    model = run.model
    if model.family == "custom":
        from burstmesh.model.pytorch.custom_weights import export_custom_model

        export_custom_model(run, layout, weights, output_directory, dtype)
        return
    if dtype == "bfloat16":
        import ml_dtypes  # noqa: F401  Registers bfloat16 with NumPy, which takes a second.
    model_type: str = "qwen3" if model.qk_norm else model.family
    lacks_output_bias = model.attention_bias and not model.attention_output_bias
    if lacks_output_bias and model_type == "llama" and allows_qwen2:
        model_type = "qwen2"
    tensors: dict[str, Any] = {}
    digests: dict[str, bytes] = {}
    for tensor in layout.tensors.values():
        rows = read_tensor(layout, weights, tensor.name)
        for part in list_parts(model, tensor):
            values, rows = rows[: part.row_count], rows[part.row_count :]
            values = np.ascontiguousarray(values.T if part.is_transposed else values, dtype)
            digests[part.name] = _hash_tensor(values)
            memory = allocate_buffer(values.size * np.dtype(dtype).itemsize)
            tensors[part.name] = memory.view(dtype).reshape(values.shape)
            tensors[part.name][...] = values
            # In the other classes, attention_bias covers all four projections.
            if lacks_output_bias and model_type != "qwen2" and ".o_proj." in part.name:
                tensors[part.name.replace(".weight", ".bias")] = np.zeros(model.width, dtype)
    save_file(tensors, output_directory / WEIGHTS_FILE_NAME, metadata={"format": "pt"})
    check_spill_files()
    tensors.clear()
    _check_written_tensors(output_directory / WEIGHTS_FILE_NAME, digests)
    config = {
        "architectures": [_CLASS_NAMES[model_type]],
        "model_type": model_type,
        "vocab_size": model.vocab_size,
        "tie_word_embeddings": model.tie_embeddings,
        "torch_dtype": dtype,
        **(_build_gpt2_fields(model) if model_type == "gpt2" else _build_rotary_fields(model)),
        # Null overrides the defaults of transformers, which are the ids of other tokenizers.
        **{key: (token_ids or {}).get(key) for key in _TOKEN_ID_FIELDS},
    }
    if model_type != "gpt2":  # It selects the embedding row that gets no gradient.
        config["pad_token_id"] = model.pad_token_id
    write_json(output_directory / CONFIG_FILE_NAME, config)


def get_position_limit(model: ModelConfig) -> int:
    """Return the number of positions that the exported model accepts."""
    limit = model.max_context_length
    if model.family == "llama" and model.init_from and not limit:
        try:
            limit = int(
                read_model_json(model.init_from, CONFIG_FILE_NAME)["max_position_embeddings"]
            )
        except (InputError, KeyError) as error:
            raise InputError(
                f"cannot read the position limit of model.init_from: {error}; "
                "name it with --max-context-length"
            ) from error
    return max(limit or 0, model.context_length)  # An amendment may have raised the length.


def set_position_limit(run: RunConfig, limit: int | None, max_trained_length: int) -> RunConfig:
    """Return `run` with the position limit `limit`, or else its own, stated in the config."""
    model = run.model
    if limit and (model.family != "llama" or limit < model.context_length):
        raise InputError(
            f"--max-context-length {limit} needs a Llama model, "
            f"and must be at least model.context_length = {model.context_length}"
        )
    limit = limit or max(get_position_limit(model), max_trained_length)
    return replace(run, model=replace(model, max_context_length=limit))


def write_json(path: Path, value: Mapping[str, Any]) -> None:
    path.write_text(json.dumps(value, indent=2) + "\n")


def _hash_tensor(values: Any) -> bytes:
    return blake3(values.reshape(-1).view(np.uint8).data).digest()


def _check_written_tensors(path: Path, digests: Mapping[str, bytes]) -> None:
    for name, digest in digests.items():
        with safe_open(path, "numpy") as file:  # Its mapping keeps what is read resident.
            if _hash_tensor(file.get_tensor(name)) != digest:
                raise MiscomputationError(f"the exported tensor {name} differs from the weights")


def _build_gpt2_fields(model: ModelConfig) -> dict[str, Any]:
    return {
        "n_layer": model.layers,
        "n_embd": model.width,
        "n_head": model.heads,
        "n_inner": model.ffn_width,
        "n_positions": model.context_length,
        "layer_norm_epsilon": model.norm_eps,
        "activation_function": "gelu_new",
        "attn_pdrop": 0.0,
        "embd_pdrop": 0.0,
        "resid_pdrop": 0.0,
    }


def _build_rotary_fields(model: ModelConfig) -> dict[str, Any]:
    scaling = msgspec.to_builtins(model.rope_scaling)
    return {
        "num_hidden_layers": model.layers,
        "hidden_size": model.width,
        "num_attention_heads": model.heads,
        "num_key_value_heads": model.kv_heads,
        "head_dim": model.head_size,
        "intermediate_size": model.ffn_width,
        "max_position_embeddings": get_position_limit(model),
        "rms_norm_eps": model.norm_eps,
        "attention_bias": model.attention_bias,
        # Transformers 5 reads this spelling too, while version 4 ignores rope_parameters.
        "rope_theta": model.rope_theta,
        "rope_scaling": scaling and {"rope_type": "llama3", **scaling},
        "hidden_act": "silu",
    }
