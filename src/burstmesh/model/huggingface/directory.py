"""An export as a whole: its files replace those of an earlier export, or nothing changes."""

from contextlib import suppress
from pathlib import Path
from typing import Any

from burstmesh.config.pretrained import CONFIG_FILE_NAME, read_model_json
from burstmesh.config.run import RunConfig
from burstmesh.data.files import report_errors
from burstmesh.errors import InputError
from burstmesh.model.huggingface.export import export_model, set_position_limit
from burstmesh.model.huggingface.output_files import FILE_NAMES, stage_export
from burstmesh.model.huggingface.tokenizer import export_tokenizer, find_tokenizer_source
from burstmesh.model.layout import Layout
from burstmesh.model.stage import Floats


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
    with (
        report_errors(str(output_directory)),
        stage_export(output_directory) as staging_directory,
    ):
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
    replaced_paths = {path.resolve() for path in (directory, *map(directory.joinpath, FILE_NAMES))}
    for name, source in sources.items():
        if source and Path(source).exists() and Path(source).resolve() in replaced_paths:
            raise InputError(f"--output {directory} holds {name}; choose another directory")
