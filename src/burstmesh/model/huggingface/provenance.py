"""What a run's tokenizer, base model and sources were. Its config has only their locations."""

import logging
from contextlib import suppress
from pathlib import Path

import msgspec
from blake3 import blake3
from msgspec.structs import replace
from tokenizers import Tokenizer

from burstmesh.config.amendments import AddedStream
from burstmesh.config.pretrained import (
    TOKENIZER_FILE_NAME,
    VOCABULARY_FILE_NAMES,
    cache_export_files,
    fetch_model_file,
    list_model_files,
)
from burstmesh.config.run import RunConfig
from burstmesh.data.corpus import Corpus
from burstmesh.data.files import report_errors
from burstmesh.data.prepare_state import find_prepared_corpora
from burstmesh.data.stream import TokenStream
from burstmesh.data.tokenizer import is_tokenizer_file, load_tokenizer
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError
from burstmesh.model.function_sample import (
    FunctionSample,
    describe_function_change,
    get_function_sample,
)
from burstmesh.model.huggingface.separator import SourceFormat, describe_source
from burstmesh.model.huggingface.tokenizer import (
    GenerationSettings,
    find_tokenizer_source,
    read_generation_settings,
)

PROVENANCE_FILE_NAME = "provenance.json"

# Stored digests depend on this text.
_PROBE_TEXT = (
    "The Quick brown fox, 12345 cafés.\n\n  It's done! \uff21\xb2 e\u0301 \u6771\u4eac\t\r\n"
)

logger = logging.getLogger(__name__)


class Provenance(msgspec.Struct, frozen=True, kw_only=True):
    """A field is None if the run has no such source, or if it was unreadable."""

    fingerprint: str = ""
    tokenizer_digest: str | None = None
    base_generation: GenerationSettings | None = None
    function_sample: FunctionSample = ()
    """Of a custom model."""
    source_formats: dict[str, SourceFormat] = {}
    """Of the prepared sources: by digest if an amendment added them, and otherwise by name."""


def record_provenance(
    run: RunConfig, directory: Path, fingerprint: bytes, has_steps: bool, corpus: Corpus
) -> None:
    """Record each source of the run in `directory` once, and cache those on Hugging Face.

    A source that an amendment adds is recorded when `corpus` opens it. Training needs no record,
    so no failure stops it. But a custom model must keep its function once the directory
    `has_steps`.
    """
    function_sample = get_function_sample(run)
    stored = read_provenance(directory, fingerprint)
    provenance = stored or _describe_inputs(run, fingerprint, corpus)
    if stored and has_steps:
        check_stored_function(run, directory, fingerprint, function_sample)
    else:
        provenance = replace(provenance, function_sample=function_sample)
    for stream in corpus.streams:
        provenance = _add_source(provenance, run, stream.split.name, stream)
    has_inputs = run.model.init_from or run.data.tokenizer or provenance.tokenizer_digest
    if provenance != stored and (has_inputs or function_sample or provenance.source_formats):
        _save_provenance(directory, provenance)

    def record_added_source(added: AddedStream, stream: TokenStream) -> None:
        nonlocal provenance
        if (updated := _add_source(provenance, run, added.digest or "", stream)) != provenance:
            _save_provenance(directory, provenance := updated)

    corpus.added_streams.on_open = record_added_source


def _describe_inputs(run: RunConfig, fingerprint: bytes, corpus: Corpus) -> Provenance:
    tokenizer_digest = base_generation = None
    if base := run.model.init_from:
        with suppress(InputError):
            base_generation = read_generation_settings(base)
            cache_export_files(base)
    streams = (stream for stream in corpus.streams if not stream.split.is_held_out)
    corpora = (item for stream in streams for item in find_prepared_corpora(stream.files))
    with suppress(InputError):
        if source := find_tokenizer_source(run, corpora):
            tokenizer_digest = hash_tokenizer(source)
    return Provenance(
        fingerprint=fingerprint.hex(),
        tokenizer_digest=tokenizer_digest,
        base_generation=base_generation,
    )


def _add_source(
    provenance: Provenance, run: RunConfig, key: str, stream: TokenStream
) -> Provenance:
    if not key or key in provenance.source_formats or stream.split.is_held_out:
        return provenance
    with suppress(InputError):
        if corpora := find_prepared_corpora(stream.files):
            check_stream_ends(stream)
            formats = provenance.source_formats | {key: describe_source(run, stream.files, corpora)}
            return replace(provenance, source_formats=formats)
    return provenance


def check_stream_ends(stream: TokenStream) -> None:
    """Raise InputError if its first or last block differs from the manifest."""
    for start in (0, stream.token_count - 1):
        stream.read_tokens(start, 1)


def _save_provenance(directory: Path, provenance: Provenance) -> None:
    try:
        replace_file(directory / PROVENANCE_FILE_NAME, msgspec.json.encode(provenance))
    except InputError as error:
        logger.warning("%s; the next start writes it", error)


def check_stored_function(
    run: RunConfig, directory: Path, fingerprint: bytes, actual: FunctionSample | None = None
) -> None:
    """Raise InputError if a custom model computes another function than at the first start."""
    provenance = read_provenance(directory, fingerprint) or Provenance()
    if change := describe_function_change(run, provenance.function_sample, actual):
        raise InputError(f"{directory}: compared with the run's first start, {change}")


def read_provenance(directory: Path, fingerprint: bytes) -> Provenance | None:
    """Return None if the file is missing, damaged or of another run."""
    with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
        content = (directory / PROVENANCE_FILE_NAME).read_bytes()
        provenance = msgspec.json.decode(content, type=Provenance)
        return provenance if provenance.fingerprint == fingerprint.hex() else None
    return None


def hash_tokenizer(source: str | Tokenizer) -> str:
    """Identify the ids of ordinary text. Added tokens and chat templates may change later."""
    with report_errors("the tokenizer"):
        if isinstance(source, str) and not is_tokenizer_file(source):
            names = list_model_files(source)
            if TOKENIZER_FILE_NAME not in names and names & {*VOCABULARY_FILE_NAMES}:
                names &= {*VOCABULARY_FILE_NAMES} - {"added_tokens.json"}
                contents = (fetch_model_file(source, name).read_bytes() for name in sorted(names))
                return blake3(b"".join(contents)).hexdigest(16)
        tokenizer = load_tokenizer(source) if isinstance(source, str) else source
        vocabulary = sorted(tokenizer.get_vocab(with_added_tokens=False).items())
        probe_ids = tokenizer.encode(_PROBE_TEXT, add_special_tokens=False).ids
    return blake3(msgspec.json.encode([vocabulary, probe_ids])).hexdigest(16)
