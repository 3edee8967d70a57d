"""An export as a whole: its files replace those of an earlier export, or nothing changes."""

import logging
from collections.abc import Callable, Mapping, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from msgspec.structs import replace
from tokenizers import Tokenizer

from burstmesh.config.pretrained import TOKENIZER_FILE_NAME, ExportDtype, is_local_source
from burstmesh.config.run import RunConfig
from burstmesh.data.files import report_errors
from burstmesh.data.tokenizer import load_tokenizer
from burstmesh.errors import InputError
from burstmesh.model.huggingface.export import export_model, set_position_limit
from burstmesh.model.huggingface.output_files import FILE_NAMES, stage_export
from burstmesh.model.huggingface.provenance import Provenance, hash_tokenizer
from burstmesh.model.huggingface.separator import SourceFormat, iterate_prepared_corpora
from burstmesh.model.huggingface.tokenizer import (
    GenerationSettings,
    export_tokenizer,
    find_tokenizer_source,
    read_generation_settings,
    write_generation_config,
)
from burstmesh.model.layout import Layout
from burstmesh.model.stage import Floats

logger = logging.getLogger(__name__)


class SourceComparison(NamedTuple):
    """How the files of the sources differ from those that were trained on."""

    changes: Mapping[str, str] = {}
    """By name, why a source's files are those of another corpus."""
    recorded_formats: Mapping[str, SourceFormat] = {}
    """By name, what a source's format was when the run first read it."""
    max_unread_token: int | None = None
    """The highest id in the sources whose files are gone or have changed."""
    unknown_chat_errors: Sequence[str] = ()
    """The errors of those among them that hold chats and have no recorded format."""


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
    dtype: ExportDtype = "float32",
    provenance: Provenance | None = None,
    sources: SourceComparison | None = None,
    max_trained_length: int = 0,
    check_weights: Callable[[], None] = lambda: None,
) -> dict[str, Any] | None:
    """Write the model and its tokenizer, and return the special token ids, or None without one.

    The options override the run's settings. Files that no export writes are kept.
    `max_trained_length` is the longest context length of the steps that produced `weights`.
    `check_weights` is called after the last read of `weights`, and may refuse the export.
    """
    _check_output_directory(run, output_directory, tokenizer)
    run = set_position_limit(run, max_context_length, max_trained_length)
    provenance, sources = provenance or Provenance(), sources or SourceComparison()
    corpus_change = next(iter(sources.changes.values()), None)
    intact_sources = [
        replace(item, files=()) if item.name in sources.changes else item
        for item in run.data.list_sources()
    ]
    intact_run = replace(run, data=replace(run.data, files=None, sources=tuple(intact_sources)))
    base_generation = provenance.base_generation or _read_base_generation(run)
    with (
        report_errors(str(output_directory)),
        stage_export(output_directory) as staging_directory,
    ):
        try:
            source: str | Tokenizer | None = tokenizer if has_tokenizer else None
            if has_tokenizer and not tokenizer:
                if errors := sources.unknown_chat_errors:
                    raise InputError(f"a source's chat template is not recorded, and {errors[0]}")
                source = _find_trained_tokenizer(
                    run, provenance.tokenizer_digest, corpus_change, output_directory
                )
            exported = None
            if source:
                exported = export_tokenizer(
                    intact_run,
                    source,
                    staging_directory,
                    eos_token,
                    base_generation,
                    sources.changes,
                    sources.recorded_formats,
                    is_override=bool(tokenizer),
                )
            if (max_unread_token := sources.max_unread_token) is not None and not tokenizer:
                _check_token_is_exported(staging_directory / TOKENIZER_FILE_NAME, max_unread_token)
        except InputError as error:
            raise InputError(
                f"cannot export the tokenizer: {error}. Name another with --tokenizer, "
                "or export the model alone with --no-tokenizer"
            ) from error
        if exported:
            export_model(
                run,
                layout,
                weights,
                staging_directory,
                exported.token_ids,
                exported.is_qwen2,
                dtype,
            )
        elif eos_token:
            raise InputError("--eos-token needs a tokenizer; name one with --tokenizer")
        else:
            token_ids = None
            if base_generation:
                token_ids = write_generation_config(run, base_generation, staging_directory)
            export_model(run, layout, weights, staging_directory, token_ids, dtype=dtype)
        check_weights()
    return exported.token_ids if exported else None


def _find_trained_tokenizer(
    run: RunConfig, expected_digest: str | None, corpus_change: str | None, output_directory: Path
) -> str | Tokenizer | None:
    """Return the run's tokenizer, unless what is at its location may have been replaced."""
    # The tokenizer of an earlier export may be the last copy of a deleted corpus's.
    corpora = iterate_prepared_corpora(run, (output_directory / TOKENIZER_FILE_NAME).exists())
    source = find_tokenizer_source(run, corpora)
    name = source if isinstance(source, str) else "the tokenizer beside the corpus"
    if expected_digest and not source:
        raise InputError("the one that the run began with is no longer at its location")
    if expected_digest and source and hash_tokenizer(source) != expected_digest:
        raise InputError(f"{name} gives other ids than it did when the run began")
    if source and corpus_change and not expected_digest:
        raise InputError(f"{name} may belong to another corpus: {corpus_change}")
    return source


def _check_token_is_exported(tokenizer_path: Path, token_id: int) -> None:
    """The added tokens of a source are known only from its own tokenizer.json."""
    if tokenizer_path.exists() and not load_tokenizer(str(tokenizer_path)).id_to_token(token_id):
        raise InputError(f"it lacks id {token_id}, which occurs in a source that cannot be read")


def _read_base_generation(run: RunConfig) -> GenerationSettings:
    try:
        return read_generation_settings(run.model.init_from) if run.model.init_from else {}
    except InputError as error:
        logger.warning("note: the export lacks the stop tokens of model.init_from: %s", error)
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
        if source and is_local_source(source) and Path(source).resolve() in replaced_paths:
            raise InputError(f"--output {directory} holds {name}; choose another directory")
