"""Import of a checkpoint's weights. Every stored tensor is either used or refused by name."""

from pathlib import Path

import msgspec
import numpy as np
from safetensors import SafetensorError, safe_open

from burstmesh.config.pretrained import (
    CONFIG_FILE_NAME,
    WEIGHTS_FILE_NAME,
    check_adapter_is_absent,
    fetch_model_file,
    is_local_source,
    read_model_json,
)
from burstmesh.config.pretrained_shape import find_shape_conflict, read_pretrained_shape
from burstmesh.config.run import ModelConfig
from burstmesh.errors import InputError
from burstmesh.memory import allocate_state_array
from burstmesh.model.huggingface.names import TensorPart, list_parts
from burstmesh.model.layout import Layout, TensorSpec
from burstmesh.model.stage import Floats
from burstmesh.model.tensors import write_tensor

_FLOAT_TYPES = ("F32", "BF16", "F16", "F64")
_HEAD_NAME = "lm_head.weight"
_INDEX_FILE_NAME = f"{WEIGHTS_FILE_NAME}.index.json"
_BUFFER_SUFFIXES = (".attn.bias", ".attn.masked_bias", "rotary_emb.inv_freq")
"""Constants that older versions of transformers saved, and that it ignores when loading."""


def import_weights(
    model: ModelConfig, layout: Layout, source: str, is_strict: bool = True
) -> Floats:
    """Return the flat parameter vector of the model `source`, a name or a directory.

    Without `is_strict`, the config and the unused tensors of `source` are ignored.
    """
    is_source_tied = _check_source_config(model, source) if is_strict else True
    paths = _locate_tensors(source)
    parts = {tensor: list_parts(model, tensor) for tensor in layout.tensors.values()}
    # A checkpoint of the base model, such as openai-community/gpt2, has no name prefix.
    stored_names = {
        part.name: part.name if part.name in paths else part.name.partition(".")[2]
        for tensor_parts in parts.values()
        for part in tensor_parts
    }
    embedding = layout.tensors["token_embedding"]
    (embedding_part,) = parts[embedding]
    head_part = TensorPart(_HEAD_NAME, embedding_part.row_count)
    stored_names[_HEAD_NAME] = _HEAD_NAME
    if is_source_tied:  # The shared tensor may be stored under either name.
        if _HEAD_NAME not in paths:
            stored_names[_HEAD_NAME] = stored_names[embedding_part.name]
        elif stored_names[embedding_part.name] not in paths:
            stored_names[embedding_part.name] = _HEAD_NAME
    if missing_names := [name for name, stored in stored_names.items() if stored not in paths]:
        raise InputError(f"{source}: the tensor {missing_names[0]} is missing")
    for name in sorted(paths.keys() - stored_names.values()):
        if is_strict and not name.endswith(_BUFFER_SUFFIXES):
            raise InputError(f"{paths[name]}: the tensor {name} is not part of this architecture")

    def read_part(tensor: TensorSpec, part: TensorPart) -> Floats:
        name = stored_names[part.name]
        stored = _read_floats(paths[name], name)
        values = stored.T if part.is_transposed else stored
        if tensor.name == "position_embedding" and values.ndim:
            values = values[: model.context_length]
        if values.shape != (part.row_count, *tensor.shape[1:]):
            raise InputError(
                f"{paths[name]}: the shape {stored.shape} of {name} contradicts [model]"
            )
        return values

    if (
        is_strict
        and model.tie_embeddings
        and stored_names[_HEAD_NAME] != stored_names[embedding_part.name]
        and not np.array_equal(
            read_part(embedding, embedding_part), read_part(embedding, head_part)
        )
    ):
        # Transformers 4 discards one of the two, and transformers 5 keeps both.
        raise InputError(
            f"{source}: tie_word_embeddings is true, but {_HEAD_NAME} differs from "
            f"{embedding_part.name}; set model.tie_embeddings = false to keep both"
        )
    weights = allocate_state_array(layout.size)
    for tensor, tensor_parts in parts.items():
        rows = [read_part(tensor, part) for part in tensor_parts]
        write_tensor(layout, weights, tensor.name, np.concatenate(rows))
    return weights


def _check_source_config(model: ModelConfig, source: str) -> bool:
    """Compare `model` with the config of `source`, and return whether that ties the embeddings.

    A run config that states the whole shape is loaded without this comparison.
    """
    if is_local_source(source):
        if (adapter_path := Path(source, "adapter_config.json")).exists():
            raise InputError(f"{adapter_path}: merge the adapter into the model's weights first")
        if not Path(source, CONFIG_FILE_NAME).exists():
            return model.tie_embeddings
    else:
        # A new run has had the listing, and a lab that joins it may have only the weights.
        check_adapter_is_absent(source, needs_listing=False)
    shape = read_pretrained_shape(source)
    if conflict := find_shape_conflict(msgspec.to_builtins(model), shape, source):
        raise InputError(conflict)
    return bool(shape["tie_embeddings"])


def _locate_tensors(source: str) -> dict[str, Path]:
    paths: dict[str, Path] = {}
    for path in _fetch_weight_files(source):
        try:
            with safe_open(path, "numpy") as file:
                names = file.keys()
        except (OSError, SafetensorError) as error:
            raise InputError(f"{path}: invalid safetensors file: {error}") from error
        if repeated_names := sorted(paths.keys() & names):
            name = repeated_names[0]
            raise InputError(f"{path}: the tensor {name} is also in {paths[name]}")
        paths |= dict.fromkeys(names, path)
    return paths


def _fetch_weight_files(source: str) -> list[Path]:
    try:
        return [fetch_model_file(source, WEIGHTS_FILE_NAME)]
    except InputError as error:
        try:
            index_path = fetch_model_file(source, _INDEX_FILE_NAME)
        except InputError:
            raise InputError(f"model.init_from needs safetensors weights: {error}") from error
    try:
        file_names = sorted(set(read_model_json(source, _INDEX_FILE_NAME)["weight_map"].values()))
        return [fetch_model_file(source, file_name) for file_name in file_names]
    except (AttributeError, KeyError, TypeError) as error:
        raise InputError(f"{index_path}: invalid index: {error!r}") from error


def _read_floats(path: Path, name: str) -> Floats:
    with safe_open(path, "numpy") as file:
        if (dtype := file.get_slice(name).get_dtype()) not in _FLOAT_TYPES:
            raise InputError(
                f"{path}: {name} has the type {dtype}; quantized weights are not supported"
            )
        if dtype == "BF16":
            import ml_dtypes  # noqa: F401  Registers bfloat16 with NumPy, which takes a second.
        values: Floats = file.get_tensor(name).astype(np.float32, copy=False)
    if not np.isfinite(values).all():
        raise InputError(f"{path}: {name} is not finite")
    return values
