"""An export as a whole: its files replace those of an earlier export, or nothing changes."""

import os
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from burstmesh.config.pretrained import (
    CHAT_TEMPLATE_DIRECTORY_NAME,
    CONFIG_FILE_NAME,
    WEIGHTS_FILE_NAME,
    read_model_json,
)
from burstmesh.config.run import RunConfig
from burstmesh.data.files import report_errors
from burstmesh.durable_files import create_directories, sync_path
from burstmesh.errors import InputError
from burstmesh.model.huggingface.export import export_model, set_position_limit
from burstmesh.model.huggingface.tokenizer import (
    TOKENIZER_FILE_NAMES,
    export_tokenizer,
    find_tokenizer_source,
)
from burstmesh.model.layout import Layout
from burstmesh.model.stage import Floats

# A directory without its weights does not load, so they leave first and arrive last.
_FILE_NAMES = (WEIGHTS_FILE_NAME, CONFIG_FILE_NAME, *TOKENIZER_FILE_NAMES)
_FOREIGN_PATTERNS = ("*.index.json", "pytorch_model*.bin", "adapter_config.json", "prepare.json")


def write_export(
    run: RunConfig,
    layout: Layout,
    weights: Floats,
    output_directory: Path,
    *,
    tokenizer: str | None = None,
    eos_token: str | None = None,
    has_tokenizer: bool = True,
    max_context_length: int | None = None,
) -> dict[str, Any] | None:
    """Write the model and its tokenizer, and return the special token ids, or None without one.

    The options override the run's settings. Files that no export writes are kept.
    """
    _check_output_directory(run, output_directory, tokenizer)
    run = set_position_limit(run, max_context_length)
    with report_errors(str(output_directory)), ExitStack() as cleanup:
        if not output_directory.exists():
            create_directories(output_directory)
            cleanup.callback(_remove_if_empty, output_directory)
        # The output directory may be a mount point, so stage inside it and not beside it.
        temporary = tempfile.TemporaryDirectory(prefix=".export-", dir=output_directory)
        staging_directory = Path(cleanup.enter_context(temporary))
        try:
            source = (tokenizer or find_tokenizer_source(run)) if has_tokenizer else None
            exported = (
                export_tokenizer(run, source, staging_directory, eos_token) if source else None
            )
        except InputError as error:
            raise InputError(
                f"cannot export the tokenizer: {error}. Name another with --tokenizer, "
                "or export the model alone with --no-tokenizer"
            ) from error
        if exported:
            export_model(
                run, layout, weights, staging_directory, exported.token_ids, exported.is_qwen2
            )
        elif eos_token:
            raise InputError("--eos-token needs a tokenizer; name one with --tokenizer")
        else:
            export_model(run, layout, weights, staging_directory, _read_base_config(run))
        _publish_files(staging_directory, output_directory)
    return exported.token_ids if exported else None


def _read_base_config(run: RunConfig) -> dict[str, Any]:
    """Without a tokenizer, only the config of `init_from` can name the special token ids."""
    with suppress(InputError):
        if run.model.init_from:
            return read_model_json(run.model.init_from, CONFIG_FILE_NAME)
    return {}


def _check_output_directory(run: RunConfig, directory: Path, tokenizer: str | None) -> None:
    if directory.is_file():
        raise InputError(f"--output {directory} is a file; expected a directory")
    sources = {
        "model.init_from": run.model.init_from,
        "the tokenizer": tokenizer or run.data.tokenizer,
    }
    replaced_paths = {path.resolve() for path in (directory, *map(directory.joinpath, _FILE_NAMES))}
    for name, source in sources.items():
        if source and Path(source).exists() and Path(source).resolve() in replaced_paths:
            raise InputError(f"--output {directory} holds {name}; choose another directory")
    for pattern in _FOREIGN_PATTERNS:
        if path := next(directory.glob(pattern), None):
            raise InputError(f"{path} belongs to another model or corpus; choose another --output")


def _publish_files(staging_directory: Path, output_directory: Path) -> None:
    new_names = [name for name in reversed(_FILE_NAMES) if (staging_directory / name).exists()]
    for path in staging_directory.rglob("*"):
        # safetensors creates its file for the owner only.
        path.chmod(output_directory.stat().st_mode & (0o777 if path.is_dir() else 0o666))
        sync_path(path)
    moves = [
        (output_directory / name, staging_directory / f"previous-{name}")
        for name in _FILE_NAMES
        if os.path.lexists(output_directory / name)
        and (name == CHAT_TEMPLATE_DIRECTORY_NAME or not (output_directory / name).is_dir())
    ]
    moves += [(staging_directory / name, output_directory / name) for name in new_names]
    with ExitStack() as rollback:
        for source, target in moves:
            os.replace(source, target)
            rollback.callback(os.replace, target, source)
        sync_path(output_directory)
        rollback.pop_all()


def _remove_if_empty(directory: Path) -> None:
    if not any(directory.iterdir()):
        directory.rmdir()
