"""Loading, completion and validation of a run config."""

from pathlib import Path
from typing import Any

from msgspec import to_builtins
from msgspec.structs import replace

from burstmesh.config.amendments import (
    format_amendments,
    map_added_streams,
    map_held_out_files,
)
from burstmesh.config.locations import (
    check_local_path,
    resolve_path,
    resolve_patterns,
    resolve_source,
    resolve_stored_source,
    resolve_stored_sources,
)
from burstmesh.config.members import FOUNDERS_FILE_NAME, load_numerics_version
from burstmesh.config.model_inputs import DECLARATION_KEYS, find_declaration_problem
from burstmesh.config.pretrained import (
    WEIGHTS_FILE_NAME,
    is_local_source,
    pin_revision,
    select_resumed_source,
)
from burstmesh.config.pretrained_shape import find_shape_conflict, read_pretrained_shape
from burstmesh.config.run import NUMERICS_VERSION, ModelConfig, RunConfig, get_default_resolution
from burstmesh.config.settings_checks import complete_amendments
from burstmesh.config.toml import convert_table, format_toml, read_toml
from burstmesh.errors import InputError

_LLAMA_KEYS = (
    "head_dim",
    "qk_norm",
    "attention_bias",
    "attention_output_bias",
    "rope_scaling",
    "max_context_length",
    "pad_token_id",
)
_COMPLETE_MODEL_KEYS = {*ModelConfig.__struct_fields__} - {
    *_LLAMA_KEYS,
    *DECLARATION_KEYS,
    "factory",
}


def load_run_config(
    path: Path | str, resumed_run: RunConfig | None = None, founders_path: Path | None = None
) -> RunConfig:
    """Return the validated run config, with defaults filled in and paths made absolute.

    A Hugging Face name in `model.init_from` is pinned to a commit. If `resumed_run` has the same
    source, it supplies that commit, and the shape once the source is gone.

    `founders_path` names the mesh that the run belongs to; for a peer's run.toml it is implied.
    That mesh, or else `resumed_run`, supplies the default `numerics_version`.
    """
    path = Path(path)
    table = read_toml(path)
    states_version = "numerics_version" in table
    peer_founders_path = _find_founders(path)
    _add_numerics_version(table, path, resumed_run, founders_path or peer_founders_path)
    has_begun = bool(resumed_run or peer_founders_path)
    if isinstance(model := table.get("model"), dict):
        has_padding = table["numerics_version"] != 2
        # Only a table that was written for this numerics version can omit pad_token_id on purpose.
        is_complete = model.keys() >= _COMPLETE_MODEL_KEYS and (states_version or not has_padding)
        if has_begun and isinstance(source := model.get("init_from"), str):
            model["init_from"] = _find_stored_base(
                resolve_source(source, path.parent), table["numerics_version"], resumed_run
            )
        _add_pretrained_shape(model, path, resumed_run, is_complete, has_padding)
        _add_model_defaults(model)
    _wrap_single_patterns(table)
    run = convert_table(table, RunConfig, path)
    if "gradient_resolution" not in table.get("optimizer", {}):
        run = set_resolution(run, get_default_resolution(run))
    if run.seed >= 2**64:  # MessagePack's limit, which msgspec.Meta cannot express.
        raise InputError(f"{path}: seed = {run.seed} must be below 2^64")
    if problem := _find_model_problem(run.model) or find_declaration_problem(run):
        raise InputError(f"{path}: {problem}")
    if run.model.pad_token_id is not None and run.numerics_version == 2:
        raise InputError(f"{path}: model.pad_token_id needs numerics_version = 3 or later, not 2")
    if run.model.head_dim and run.model.head_dim * run.model.heads == run.model.width:
        run = replace(run, model=replace(run.model, head_dim=None))  # One model, one fingerprint.
    check_local_path(run.data.manifest or "", f"{path}: data.manifest")
    try:
        run = _resolve_locations(run, path.parent)
        return complete_amendments(resolve_stored_sources(run) if has_begun else run)
    except InputError as error:
        raise InputError(f"{path}: {error}") from None


def format_run_config(run: RunConfig) -> str:
    """Return TOML that loads back equal to `run` without reading `model.init_from`."""
    return format_toml(replace(run, amendments=None)) + format_amendments(run.amendments)


def adopt_numerics_version(run: RunConfig, stored_run: RunConfig) -> RunConfig:
    """Return `run`, which was loaded as a new run, in the numerics version of `stored_run`."""
    if run.numerics_version != NUMERICS_VERSION:
        return run
    if stored_run.numerics_version == 2 and run.model.init_from:
        run = replace(run, model=replace(run.model, pad_token_id=None))
    adopted = replace(run, numerics_version=stored_run.numerics_version)
    resolutions = run.optimizer.gradient_resolution, stored_run.optimizer.gradient_resolution
    if resolutions == (get_default_resolution(run), get_default_resolution(adopted)):
        return set_resolution(adopted, get_default_resolution(adopted))
    return adopted


def adopt_pinned_commit(run: RunConfig, stored_run: RunConfig) -> RunConfig:
    """Return `run`, which was loaded as a new run, with the commit that `stored_run` began with."""
    if not (source := run.model.init_from):
        return run
    source = select_resumed_source(source, stored_run.model.init_from, is_loaded=True)
    return replace(run, model=replace(run.model, init_from=source))


def set_resolution(run: RunConfig, resolution: int) -> RunConfig:
    return replace(run, optimizer=replace(run.optimizer, gradient_resolution=resolution))


def _find_founders(path: Path) -> Path | None:
    """Return the founders.toml beside `path`, if that is a peer's run.toml."""
    peer_paths = [path.with_name(name) for name in (FOUNDERS_FILE_NAME, "peer.toml")]
    return peer_paths[0] if path.name == "run.toml" and all(map(Path.exists, peer_paths)) else None


def _find_stored_base(source: str, numerics_version: object, resumed_run: RunConfig | None) -> str:
    """Return what `source` means in a run that has begun. An earlier start may have resolved it."""
    resumed_source = resumed_run.model.init_from if resumed_run else None
    if resumed_source and resumed_source.endswith(f"/{Path(source)}"):
        return resumed_source if is_local_source(resumed_source) else source
    return resolve_stored_source(select_resumed_source(source, resumed_source), numerics_version)


def _add_numerics_version(
    table: dict[str, Any], path: Path, resumed_run: RunConfig | None, founders_path: Path | None
) -> None:
    if not founders_path:
        version = resumed_run.numerics_version if resumed_run else NUMERICS_VERSION
        table.setdefault("numerics_version", version)
        return
    version = load_numerics_version(founders_path)
    if (stated_version := table.setdefault("numerics_version", version)) != version:
        raise InputError(
            f"{path}: numerics_version = {stated_version!r}, but the run of {founders_path} has "
            f"version {version}; remove the key"
        )


def _wrap_single_patterns(value: object) -> None:
    """Turn every `files = "pattern"` beneath `value` into a list."""
    if isinstance(value, dict):
        if isinstance(value.get("files"), str):
            value["files"] = [value["files"]]
        value = list(value.values())
    for item in value if isinstance(value, list) else ():
        _wrap_single_patterns(item)


def _add_pretrained_shape(
    model: dict[str, Any],
    path: Path,
    resumed_run: RunConfig | None,
    is_complete: bool,
    has_padding: bool,
) -> None:
    source = model.get("init_from")
    if not isinstance(source, str):
        return
    source = resolve_source(source, path.parent)
    resumed = resumed_run.model if resumed_run else None
    resumed_source = resumed.init_from if resumed else None
    model["init_from"] = source = select_resumed_source(source, resumed_source)
    is_custom = model.get("family") == "custom"
    if is_complete or (is_custom and resumed_source in (source, resolve_path(source, path.parent))):
        return
    try:
        if is_custom:  # Its export has no config.json, and its factory decides the shape.
            model["init_from"] = pin_revision(source, WEIGHTS_FILE_NAME)
            return
        source = model["init_from"] = pin_revision(source)
        shape = read_pretrained_shape(source)
    except InputError as error:
        if not resumed or resumed_source not in (source, resolve_path(source, path.parent)):
            raise InputError(f"{path}: model.init_from: {error}") from error
        # A run that has a snapshot no longer needs the source.
        stored = to_builtins(resumed)
        del stored["engine"]
        model |= stored | model | {"init_from": resumed_source}
        return
    if not has_padding:
        shape.pop("pad_token_id", None)
    model |= shape | model
    if conflict := find_shape_conflict(model, shape, source):
        raise InputError(f"{path}: {conflict}; remove the key")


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
    model.setdefault("attention_output_bias", model.get("attention_bias", False))


def _find_model_problem(model: ModelConfig) -> str | None:
    if (model.family == "custom") != (model.factory is not None):
        return 'model.factory and model.family = "custom" require each other'
    values = {key: getattr(model, key) for key in _LLAMA_KEYS}
    keys = [key for key, value in values.items() if value is not None and value is not False]
    if model.family != "llama" and keys:
        return f'model.{keys[0]} needs model.family = "llama"'
    if model.family == "custom":
        return None if model.engine == "torch" else 'a custom model needs model.engine = "torch"'
    # Of the classes that an export can name, only Qwen3's loads any other width.
    if model.width % model.heads and not (model.head_dim and model.qk_norm):
        return f"model.width = {model.width} is not a multiple of model.heads = {model.heads}"
    if model.family == "gpt2" and model.kv_heads != model.heads:
        return f'model.kv_heads = {model.kv_heads} needs model.family = "llama"'
    if model.heads % model.kv_heads:
        return f"model.heads = {model.heads} is not a multiple of model.kv_heads = {model.kv_heads}"
    if model.family == "llama" and model.head_size % 2:
        key = "model.head_dim" if model.head_dim else "model.width / model.heads"
        return f"{key} = {model.head_size} must be even for rotary embeddings"
    if model.attention_output_bias and not model.attention_bias:
        return "model.attention_output_bias needs model.attention_bias = true"
    if (scaling := model.rope_scaling) and scaling.high_freq_factor <= scaling.low_freq_factor:
        return "model.rope_scaling.high_freq_factor must be greater than low_freq_factor"
    if model.max_context_length and model.max_context_length < model.context_length:
        return f"model.max_context_length = {model.max_context_length} is below context_length"
    if (model.pad_token_id or 0) >= model.vocab_size:
        return f"model.pad_token_id = {model.pad_token_id} must be below model.vocab_size"
    return None


def _resolve_locations(run: RunConfig, directory: Path) -> RunConfig:
    data, evaluation = run.data, run.evaluation
    sources = tuple(
        replace(source, files=source.files and resolve_patterns(source.files, directory))
        for source in data.sources or ()
    )
    amendments = map_added_streams(
        run.amendments,
        lambda stream: stream._replace(files=resolve_patterns(stream.files, directory)),
    )
    data = replace(
        data,
        files=data.files and resolve_patterns(data.files, directory),
        sources=sources or None,
        manifest=data.manifest and resolve_path(data.manifest, directory),
        tokenizer=data.tokenizer and resolve_source(data.tokenizer, directory),
    )
    if evaluation:
        files = evaluation.files and resolve_patterns(evaluation.files, directory)
        evaluation = map_held_out_files(
            replace(evaluation, files=files), lambda s: resolve_patterns(s.files, directory)
        )
    return replace(run, data=data, evaluation=evaluation, amendments=amendments)
