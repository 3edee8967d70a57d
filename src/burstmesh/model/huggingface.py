"""Import and export of the GPT-2 and Llama families in Hugging Face's format, without PyTorch."""

import json
import shutil
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import ml_dtypes  # noqa: F401  Registers bfloat16 with NumPy, which safetensors needs to read it.
import numpy as np
from safetensors import SafetensorError, safe_open
from safetensors.numpy import save_file

from burstmesh.config.pretrained import WEIGHTS_FILE_NAME, fetch_model_file
from burstmesh.config.run import ModelConfig, RunConfig
from burstmesh.errors import InputError
from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.model.stage import Floats
from burstmesh.model.tensors import read_tensor, write_tensor

_TOKENIZER_FILE_NAMES = ("tokenizer.json", "tokenizer.model", "vocab.json", "merges.txt")
_TOKENIZER_SETTINGS_FILE_NAMES = (
    "tokenizer_config.json",
    "special_tokens_map.json",
    "added_tokens.json",
    "chat_template.jinja",
    "generation_config.json",
)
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
        "attention_output": "model.layers.{}.self_attn.o_proj",
        "ffn_norm": "model.layers.{}.post_attention_layernorm",
        "ffn_up": "model.layers.{}.mlp",
        "ffn_down": "model.layers.{}.mlp.down_proj",
        "final_norm": "model.norm",
        "head": "lm_head",
    },
}


@dataclass(frozen=True)
class _Part:
    """A Hugging Face tensor that holds `row_count` consecutive rows of one of the layout's."""

    name: str
    row_count: int
    is_transposed: bool = False


def import_weights(model: ModelConfig, layout: Layout, source: str) -> Floats:
    """Return the flat parameter vector of the model `source`, a name or a directory."""
    paths: dict[str, Path] = {}
    for path in _fetch_weight_files(source):
        try:
            with safe_open(path, "numpy") as file:
                paths |= dict.fromkeys(file.keys(), path)
        except SafetensorError as error:
            raise InputError(f"{path}: invalid safetensors file: {error}") from error

    def read_part(tensor: TensorSpec, part: _Part) -> Floats:
        # A checkpoint of the base model, such as openai-community/gpt2, has no name prefix.
        name = part.name if part.name in paths else part.name.partition(".")[2]
        if name not in paths:
            raise InputError(f"{source}: the tensor {part.name} is missing")
        with safe_open(paths[name], "numpy") as file:
            stored = file.get_tensor(name)
        values: Floats = stored.astype(np.float32, copy=False)
        values = values.T if part.is_transposed else values
        if tensor.name == "position_embedding":
            values = values[: model.context_length]
        if values.shape != (part.row_count, *tensor.shape[1:]):
            raise InputError(
                f"{paths[name]}: the shape {stored.shape} of {name} contradicts [model]"
            )
        if stored.dtype.kind in "iub" or not np.isfinite(values).all():
            raise InputError(f"{paths[name]}: {name} is quantized or not finite")
        return values

    weights = np.zeros(layout.size, np.float32)
    for tensor in layout.tensors.values():
        rows = [read_part(tensor, part) for part in _list_parts(model, tensor)]
        write_tensor(layout, weights, tensor.name, np.concatenate(rows))
    return weights


def export_model(run: RunConfig, layout: Layout, weights: Floats, output_directory: Path) -> None:
    """Write the files that `AutoModelForCausalLM.from_pretrained` loads.

    A custom model has only a weights file, with the names of its modules.
    """
    if run.model.family == "custom":
        from burstmesh.model.pytorch.custom import export_custom_model

        export_custom_model(run, layout, weights, output_directory)
        return
    tensors = {}
    for tensor in layout.tensors.values():
        rows = read_tensor(layout, weights, tensor.name)
        for part in _list_parts(run.model, tensor):
            values, rows = rows[: part.row_count], rows[part.row_count :]
            tensors[part.name] = np.ascontiguousarray(values.T if part.is_transposed else values)
    save_file(tensors, output_directory / WEIGHTS_FILE_NAME, metadata={"format": "pt"})
    settings = _build_settings(run.model) | _read_special_token_ids(run)
    (output_directory / "config.json").write_text(json.dumps(settings, indent=2) + "\n")


def export_tokenizer(source: str, output_directory: Path) -> None:
    """Copy the tokenizer `source`: a tokenizer.json file, a directory or a Hugging Face name."""
    if Path(source).is_file():
        shutil.copyfile(source, output_directory / "tokenizer.json")
        settings = json.dumps({"tokenizer_class": "PreTrainedTokenizerFast"})
        (output_directory / "tokenizer_config.json").write_text(settings + "\n")
        return
    errors = {}
    for name in (*_TOKENIZER_FILE_NAMES, *_TOKENIZER_SETTINGS_FILE_NAMES):
        try:
            shutil.copyfile(fetch_model_file(source, name), output_directory / name)
        except InputError as error:
            errors[name] = error
        if errors.keys() >= set(_TOKENIZER_FILE_NAMES):
            raise errors["tokenizer.json"]


def _fetch_weight_files(source: str) -> list[Path]:
    try:
        return [fetch_model_file(source, WEIGHTS_FILE_NAME)]
    except InputError as error:
        try:
            index_path = fetch_model_file(source, f"{WEIGHTS_FILE_NAME}.index.json")
        except InputError:
            raise InputError(f"model.init_from needs safetensors weights: {error}") from error
    try:
        file_names = sorted(set(json.loads(index_path.read_bytes())["weight_map"].values()))
    except (AttributeError, KeyError, TypeError, ValueError) as error:
        raise InputError(f"{index_path}: invalid index: {error!r}") from error
    return [fetch_model_file(source, file_name) for file_name in file_names]


def _list_parts(model: ModelConfig, tensor: TensorSpec) -> list[_Part]:
    qualified_name = tensor.name if "." in tensor.name else f"{tensor.name}.weight"
    *block, module, kind = qualified_name.split(".")
    name = _MODULE_NAMES[model.family][module].format(*block[1:])
    if model.family == "llama" and module == "qkv":
        kv_width = model.kv_heads * (model.width // model.heads)
        row_counts = {"q": model.width, "k": kv_width, "v": kv_width}
        return [_Part(f"{name}.{key}_proj.weight", count) for key, count in row_counts.items()]
    if model.family == "llama" and module == "ffn_up":
        return [_Part(f"{name}.{key}_proj.weight", model.ffn_width) for key in ("gate", "up")]
    # GPT-2's blocks store matrices as (in, out).
    return [_Part(f"{name}.{kind}", tensor.shape[0], model.family == "gpt2" and bool(block))]


def _build_settings(model: ModelConfig) -> dict[str, Any]:
    common = {
        "model_type": model.family,
        "vocab_size": model.vocab_size,
        "tie_word_embeddings": model.tie_embeddings,
        "torch_dtype": "float32",
    }
    if model.family == "gpt2":
        return common | {
            "architectures": ["GPT2LMHeadModel"],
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
    return common | {
        "architectures": ["LlamaForCausalLM"],
        "num_hidden_layers": model.layers,
        "hidden_size": model.width,
        "num_attention_heads": model.heads,
        "num_key_value_heads": model.kv_heads,
        "intermediate_size": model.ffn_width,
        "max_position_embeddings": model.context_length,
        "rms_norm_eps": model.norm_eps,
        "rope_theta": model.rope_theta,
        "hidden_act": "silu",
    }


def _read_special_token_ids(run: RunConfig) -> dict[str, Any]:
    """Return the ids that the tokenizer's model declares. Null overrides transformers' defaults."""
    settings = {}
    source = run.data.tokenizer or run.model.init_from
    if source:
        with suppress(InputError):
            settings = json.loads(fetch_model_file(source, "config.json").read_bytes())
    return {key: settings.get(key) for key in ("bos_token_id", "eos_token_id", "pad_token_id")}
