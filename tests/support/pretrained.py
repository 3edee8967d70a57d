"""Tiny random checkpoints that transformers creates, and the engines' logits for comparison."""

import json
from pathlib import Path

import numpy as np
import torch
import transformers
from safetensors.torch import load_file, save_file

from burstmesh.model.engines import create_engine
from burstmesh.model.tensors import read_tensor
from burstmesh.model.weights import view_weights
from tests.support.kernels import create_workspace
from tests.support.runs import create_run

_ROTARY_SHAPE = {
    "num_hidden_layers": 2,
    "hidden_size": 24,
    "num_attention_heads": 6,
    "num_key_value_heads": 2,
    "intermediate_size": 37,
    "max_position_embeddings": 128,
    "rope_theta": 300.0,
    "vocab_size": 101,
}
LLAMA3_SCALING = {
    "rope_type": "llama3",
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 32,
}
_GPT2_SHAPE = {"n_layer": 2, "n_embd": 24, "n_head": 3, "n_positions": 32, "vocab_size": 101}
CONFIGS = {
    "gpt2": {"model_type": "gpt2", **_GPT2_SHAPE},
    "llama": {"model_type": "llama", **_ROTARY_SHAPE},
    # Its 8 frequencies lie in all three ranges of the scaling.
    "llama3": {"model_type": "llama", **_ROTARY_SHAPE, "head_dim": 16}
    | {"rope_scaling": LLAMA3_SCALING},
    "qwen2": {"model_type": "qwen2", **_ROTARY_SHAPE},
    "qwen3": {"model_type": "qwen3", **_ROTARY_SHAPE, "head_dim": 10},
}
UNSET_SHAPE = dict.fromkeys(["family", "layers", "width", "heads", "vocab_size"])


def write_config(directory: Path, config: dict) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "config.json").write_text(json.dumps(config))


def save_model(directory: Path, config: dict, dtype=torch.float32, seed=0, **options):
    """Save and return a random model. Its config.json is `config`, in that exact spelling."""
    write_config(directory, config)
    torch.manual_seed(seed)
    parsed = transformers.AutoConfig.from_pretrained(directory)
    model = transformers.AutoModelForCausalLM.from_config(parsed).eval()
    for parameter in model.parameters():
        parameter.data += 0.3 * torch.randn_like(parameter)
    model.to(dtype).save_pretrained(directory, **options)
    write_config(directory, config)
    (directory / "generation_config.json").unlink()
    return model


def replace_tensors(directory: Path, replacements: dict) -> dict:
    """Set or, for None, remove stored tensors. Return the previous ones."""
    path = directory / "model.safetensors"
    previous = {name: values.clone() for name, values in load_file(path).items()}
    tensors = {n: values for n, values in (previous | replacements).items() if values is not None}
    save_file(tensors, path, {"format": "pt"})
    return previous


def create_import_run(directory: Path, precision="full", **model):
    """Return a run that starts from `directory`/pretrained."""
    model = UNSET_SHAPE | {"init_from": "pretrained"} | model
    return create_run(directory, precision=precision, model=model, batch={"sequences": 2})


def compute_logits(state, tokens: np.ndarray) -> np.ndarray:
    """Return the logits of context_length + 1 `tokens`, without those of the last.

    No engine keeps all logits, so the head is computed here from the last block's outputs.
    """
    run, layout, model = state.run, state.layout, state.run.model
    values = np.zeros(0, np.float32)
    for stage in create_engine(run).stages[:-1]:
        outputs = np.zeros(stage.memory.output_size, np.float32)
        stage.open(
            lambda chunk: view_weights(state.build_weights(chunk), chunk, run.precision),
            create_workspace(stage.memory.scratch_bytes),
            run,
        ).forward(
            tokens.astype(np.int32), values, outputs, create_workspace(stage.memory.saved_bytes)
        )
        values = outputs
    x = values.reshape(model.context_length, model.width).astype(float)
    if model.family == "gpt2":
        x -= x.mean(1, keepdims=True)
    x /= np.sqrt((x * x).mean(1, keepdims=True) + model.norm_eps)
    x *= read_tensor(layout, state.weights, "final_norm.weight")
    if model.family == "gpt2":
        x += read_tensor(layout, state.weights, "final_norm.bias")
    head_name = "token_embedding" if model.tie_embeddings else "head"
    return x @ read_tensor(layout, state.weights, head_name).T
