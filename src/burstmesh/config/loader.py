"""Loading, completion and validation of a run config."""

from pathlib import Path
from typing import Any

from msgspec.structs import replace

from burstmesh.config.locations import (
    check_local_path,
    resolve_path,
    resolve_patterns,
    resolve_source,
)
from burstmesh.config.pretrained import read_pretrained_shape
from burstmesh.config.run import ModelConfig, RunConfig
from burstmesh.config.toml import convert_table, format_toml, read_toml
from burstmesh.errors import InputError


def load_run_config(path: Path | str) -> RunConfig:
    """Return the validated run config, with defaults filled in and paths made absolute."""
    path = Path(path)
    table = read_toml(path)
    if isinstance(model := table.get("model"), dict):
        _add_pretrained_shape(model, path)
        _add_model_defaults(model)
    for section in (table.get("data"), table.get("evaluation")):
        if isinstance(section, dict) and isinstance(section.get("files"), str):
            section["files"] = [section["files"]]
    run = convert_table(table, RunConfig, path)
    if problem := _find_model_problem(run.model):
        raise InputError(f"{path}: {problem}")
    check_local_path(run.data.manifest or "", f"{path}: data.manifest")
    return _resolve_locations(run, path.parent)


def format_run_config(run: RunConfig) -> str:
    """Return TOML that loads back equal to `run` without reading `model.init_from`."""
    return format_toml(run)


def _add_pretrained_shape(model: dict[str, Any], path: Path) -> None:
    source = model.get("init_from")
    if not isinstance(source, str):
        return
    source = model["init_from"] = resolve_source(source, path.parent)
    if model.get("family") == "custom" or {*ModelConfig.__struct_fields__} <= {*model, "factory"}:
        return
    try:
        shape = read_pretrained_shape(source)
    except InputError as error:
        raise InputError(f"{path}: model.init_from: {error}") from error
    for key, expected in shape.items():
        value = model.setdefault(key, expected)
        is_shorter_context = key == "context_length" and isinstance(value, int) and value < expected
        if value != expected and not is_shorter_context:
            raise InputError(
                f"{path}: model.{key} = {value!r}, but {source} has {expected!r}; remove the key"
            )


def _add_model_defaults(model: dict[str, Any]) -> None:
    """Fill in the defaults that depend on other keys. Invalid values are reported afterwards."""
    is_llama = model.get("family") == "llama"
    if model.get("family") == "custom":
        # The factory decides whether these sizes mean anything.
        model |= {"engine": "torch", "layers": 1, "width": 1, "heads": 1} | model
    if "heads" in model:
        model.setdefault("kv_heads", model["heads"])
    if isinstance(width := model.get("width"), int):
        # A gated layer has three matrices, so 8/3 of the width keeps the parameter count.
        model.setdefault("ffn_width", -(-width // 12) * 32 if is_llama else 4 * width)
    model.setdefault("tie_embeddings", not is_llama)


def _find_model_problem(model: ModelConfig) -> str | None:
    if (model.family == "custom") != (model.factory is not None):
        return 'model.factory and model.family = "custom" require each other'
    if model.family == "custom":
        return None if model.engine == "torch" else 'a custom model needs model.engine = "torch"'
    if model.width % model.heads:
        return f"model.width = {model.width} is not a multiple of model.heads = {model.heads}"
    if model.family == "gpt2" and model.kv_heads != model.heads:
        return f'model.kv_heads = {model.kv_heads} needs model.family = "llama"'
    if model.heads % model.kv_heads:
        return f"model.heads = {model.heads} is not a multiple of model.kv_heads = {model.kv_heads}"
    if model.family == "llama" and (head_width := model.width // model.heads) % 2:
        return f"model.width / model.heads = {head_width} must be even for rotary embeddings"
    return None


def _resolve_locations(run: RunConfig, directory: Path) -> RunConfig:
    data, evaluation = run.data, run.evaluation
    data = replace(
        data,
        files=resolve_patterns(data.files, directory),
        manifest=data.manifest and resolve_path(data.manifest, directory),
        tokenizer=data.tokenizer and resolve_source(data.tokenizer, directory),
    )
    if evaluation:
        evaluation = replace(evaluation, files=resolve_patterns(evaluation.files, directory))
    return replace(run, data=data, evaluation=evaluation)
