"""Checks that a corpus is the one that its run config means.

They apply to a new run only. A run that has begun must stay resumable and open to new members.
"""

import logging
import os
from collections import Counter, defaultdict
from collections.abc import Collection, Hashable, Iterable, Sequence
from contextlib import suppress
from functools import cache
from itertools import combinations, product
from pathlib import Path

import numpy as np
from blake3 import blake3
from tokenizers import Tokenizer

from burstmesh.config.amendments import list_added_streams
from burstmesh.config.locations import resolve_source
from burstmesh.config.pretrained import (
    TOKENIZER_FILE_NAME,
    check_adapter_is_absent,
    is_local_source,
    list_model_files,
)
from burstmesh.config.run import RunConfig
from burstmesh.data.files import (
    REQUEST_CONCURRENCY,
    File,
    find_duplicate,
    get_file_identity,
    list_matches,
)
from burstmesh.data.formats import (
    TokenArray,
    describe_tokens,
    is_token_file,
    list_token_files,
    read_tokenizer_name,
)
from burstmesh.data.listing_checks import check_matches, check_token_side_files
from burstmesh.data.manifest import BLOCK_TOKENS, Manifest, Split, read_blocks
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.prepare_checks import check_prepared_files
from burstmesh.data.prepare_state import PreparedCorpus, find_prepared_corpora
from burstmesh.data.progress import show_progress
from burstmesh.data.separators import needs_prepared_separators
from burstmesh.data.stream import TokenStream
from burstmesh.data.tokenizer import (
    describe_tokenizer_difference,
    is_tokenizer_file,
    load_tokenizer,
)
from burstmesh.data.tokenizer_comparison import (
    Vocabulary,
    describe_vocabulary_difference,
    read_vocabulary,
)
from burstmesh.data.word_search import WordSearch
from burstmesh.errors import InputError

_SAMPLE_TOKENS = 2**20
_GPT2_VOCAB_SIZE = 50257

logger = logging.getLogger(__name__)


def check_sources(
    run: RunConfig, splits: Sequence[Split], accepted_splits: Collection[Split] = ()
) -> None:
    """Make the checks that need no scan of the corpus.

    `accepted_splits` are those that the run has already. They are not compared with each other.
    """
    matches = []
    for split in splits:
        pattern_matches = list_matches(split.patterns)
        matches += [(f, split) for files in pattern_matches for f in files if is_token_file(f)]
        if split not in accepted_splits:
            for pattern, files in zip(split.patterns, pattern_matches, strict=True):
                check_matches(pattern, files)
                check_token_side_files(pattern, files)
            check_prepared_files(split.patterns, pattern_matches, needs_prepared_separators(run))
    identities = (get_file_identity(file) for file, _ in matches)
    _check_distinct(matches, identities, "is the same file as", accepted_splits)
    accepted_files = [file for file, split in matches if split in accepted_splits]
    new_files = [file for file, split in matches if split not in accepted_splits]
    _check_tokenizers(run, new_files, accepted_files)
    base = run.model.init_from
    if base and not (accepted_splits or is_local_source(base) or run.model.factory):
        check_adapter_is_absent(base, needs_listing=True)


def hash_configured_tokenizers(run: RunConfig) -> bytes:
    """Hash `data.tokenizer` and `model.init_from`: a path by its tokenizer, a Hub name as text.

    A space separates the two hashes.
    """
    digests = []
    for source in (run.data.tokenizer, run.model.init_from):
        value = _load_optional_tokenizer(source) if source and is_local_source(source) else source
        description = value.to_str() if isinstance(value, Tokenizer) else repr(value)
        digests.append(blake3(description.encode()).hexdigest(16))
    return " ".join(digests).encode()


def check_configured_tokenizers(run: RunConfig, files: Sequence[File]) -> None:
    """Compare `data.tokenizer` and `model.init_from` with each other and with those of `files`.

    The streams that `run.amendments` add count too. Unlike `check_sources`, it skips a tokenizer
    that cannot be loaded, since training needs none.
    """
    prepared: dict[str, Tokenizer] = {}
    named: dict[str, Tokenizer] = {}
    file_groups = [files]
    for stream in list_added_streams(run.amendments):
        with suppress(InputError):  # A lab may lack the files of an added stream.
            file_groups.append(list_token_files(stream.files))
    for group in file_groups:
        with suppress(InputError):
            prepared |= _load_corpus_tokenizers(group)
        with suppress(InputError):
            named |= _load_local_named_tokenizers(group)
    sources = {"data.tokenizer": run.data.tokenizer, "model.init_from": run.model.init_from}
    loaded = {f"{key} = {s!r}": _load_optional_tokenizer(s) for key, s in sources.items() if s}
    configured = {name: value for name, value in loaded.items() if isinstance(value, Tokenizer)}
    for (name, tokenizer), (other_name, other) in product(
        (prepared | named | configured).items(), loaded.items()
    ):
        if isinstance(other, Tokenizer):
            difference = name != other_name and describe_tokenizer_difference(tokenizer, other)
        else:
            difference = describe_vocabulary_difference(tokenizer, other) if other else None
        if difference:
            raise _create_tokenizer_error(name, other_name, difference)


def check_base_words(run: RunConfig, files: Sequence[File]) -> None:
    """Search `files` for words that only `model.init_from` has added. This can read all of them."""
    base, prepared = run.model.init_from, {}
    with suppress(InputError):
        prepared = _load_corpus_tokenizers(files)
    if base and prepared and isinstance(tokenizer := _load_optional_tokenizer(base), Tokenizer):
        _check_added_words(run, f"model.init_from = {base!r}", tokenizer, files)


def _load_local_named_tokenizers(files: Sequence[File]) -> dict[str, Tokenizer]:
    """Load datatrove's names that are absolute paths or in the Hugging Face cache.

    A peer's start must depend neither on the Hub nor on its working directory.
    """
    tokenizers = {}
    names = map_in_threads(read_tokenizer_name, files, REQUEST_CONCURRENCY)
    for name, file in dict(zip(names, files, strict=True)).items():
        with suppress(InputError, OSError, ValueError):  # The last is for an invalid Hub name.
            if name and (source := name if is_local_source(name) else _find_cached_model(name)):
                tokenizers[f"{file.location} (tokenizer {name!r})"] = load_tokenizer(source)
    return tokenizers


def _find_cached_model(source: str) -> str | None:
    from huggingface_hub import try_to_load_from_cache

    name, _, revision = source.partition("@")
    path = try_to_load_from_cache(name, TOKENIZER_FILE_NAME, revision=revision or None)
    return os.path.dirname(os.path.abspath(path)) if isinstance(path, str) else None


def _load_optional_tokenizer(source: str) -> Tokenizer | Vocabulary | None:
    with suppress(InputError):
        return _load_configured_tokenizer(source, needs_listing=False)
    return None


def _create_tokenizer_error(name: str, other_name: str, difference: str) -> InputError:
    return InputError(
        f"{name} and {other_name} have different tokenizers: {difference}; "
        "prepare the corpus with the model's tokenizer"
    )


def check_llmc_versions(manifest: Manifest) -> None:
    """The version in an llm.c header names the tokenizer, but other tools use it as a width."""
    entries = [entry for entry in manifest.entries if entry.array.format == "llm.c"]
    narrow = [e for e in entries if e.array.token_bytes == 2]
    wide = [e for e in entries if e.array.token_bytes == 4 and e.max_token >= _GPT2_VOCAB_SIZE]
    if narrow and wide and max(entry.max_token for entry in narrow) < _GPT2_VOCAB_SIZE:
        raise InputError(
            f"by their llm.c headers and ids, {narrow[0].name} has the tokenizer of GPT-2, and "
            f"{wide[0].name} that of Llama 3; tokenize them alike, or, if they already are, "
            "save the tokens with numpy.save"
        )


def check_dtype(run: RunConfig, manifest: Manifest) -> None:
    entries = manifest.entries
    dtypes = {np.dtype(entry.array.dtype).name for entry in entries if entry.array.token_count}
    if run.data.dtype not in (None, *dtypes):
        raise InputError(
            f"data.dtype = {run.data.dtype!r} applies to no file: the files state "
            f"{', '.join(sorted(dtypes))}; remove the key"
        )


def check_contents(streams: Sequence[TokenStream], accepted_splits: Collection[Split] = ()) -> None:
    """Refuse a file whose tokens occur twice in `streams`, unless only in `accepted_splits`."""
    matches = [(file, stream.split) for stream in streams for file in stream.files]
    digests = [digest for stream in streams for digest in stream.hash_files()]
    _check_distinct(matches, digests, "has the same tokens as", accepted_splits)
    # The manifest hashes bytes, so files of one length and of different types are read again.
    arrays = [array for stream in streams for array in stream.list_arrays()]
    layouts = {(array.token_count, array.dtype) for array in arrays}
    dtype_counts = Counter(token_count for token_count, _ in layouts)

    def hash_end_ids(index: int) -> Hashable:
        file, array = matches[index][0], arrays[index]
        if not digests[index] or dtype_counts[array.token_count] == 1:
            return None
        starts = (0, max(array.token_count - BLOCK_TOKENS, 0))
        content = b"".join(read_blocks(file, array, start, BLOCK_TOKENS) for start in starts)
        ids = np.frombuffer(content, array.dtype).astype(np.int64)
        return array.token_count, blake3(ids.tobytes()).digest()

    keys = map_in_threads(hash_end_ids, range(len(arrays)), REQUEST_CONCURRENCY)
    _check_distinct(matches, keys, "has the same tokens as", accepted_splits)
    first_hashes = (digest for stream in streams for digest in stream.hash_first_blocks())
    _check_distinct(matches, first_hashes, "begins with the tokens of", accepted_splits)


def _check_distinct(
    matches: Sequence[tuple[File, Split]],
    keys: Iterable[Hashable | None],
    relation: str,
    accepted_splits: Collection[Split],
) -> None:
    keys, accepted_keys = list(keys), set()
    for index, (_, split) in enumerate(matches):
        if split in accepted_splits:
            if (key := keys[index]) in accepted_keys:
                keys[index] = None
            accepted_keys.add(key)
    if not (indices := find_duplicate(keys)):
        return
    first, second = (matches[index][0].location for index in indices)
    first_split, second_split = (matches[index][1] for index in indices)
    subject = first if first == second else f"{second} {relation} {first}, so it"
    if first_split == second_split:
        raise InputError(f"{subject} is listed twice in {first_split.key}; list each file once")
    is_leak = first_split.is_held_out or second_split.is_held_out
    raise InputError(
        f"{subject} is in both {first_split.key} and {second_split.key}; "
        + ("a held-out file must not be trained on" if is_leak else "list each file once")
    )


def _check_tokenizers(
    run: RunConfig, files: Sequence[File], accepted_files: Sequence[File]
) -> None:
    """Compare all tokenizers that can be known: those of the corpus and of the model.

    Every pair is compared, since two can each be a variant of a third and contradict each other.
    The tokenizers of a run that has begun may differ, by rules that an earlier release did not
    compare. A new corpus may then equal any of them, and have the differences that this one has.
    """
    accepted, new = map(_load_corpus_tokenizers, (accepted_files, files))
    has_others = bool(accepted or new or run.data.tokenizer or run.model.init_from)
    accepted_named, new_named = _load_named_tokenizers(files, accepted_files, has_others)
    accepted, new = accepted | accepted_named, new | new_named
    sources = {"data.tokenizer": run.data.tokenizer, "model.init_from": run.model.init_from}
    vocabularies: dict[str, Vocabulary] = {}
    configured: dict[str, Tokenizer] = {}
    for key, source in sources.items():
        if source and (new or (all(sources.values()) and not accepted_files)):
            # A run that has begun no longer needs its base, and only `export` needs data.tokenizer.
            is_hub_base = key == "model.init_from" and not is_local_source(source)
            loaded = _load_configured_tokenizer(source, is_hub_base and not accepted_files)
            if isinstance(loaded, Tokenizer):
                configured[f"{key} = {source!r}"] = loaded
            elif loaded:
                vocabularies[f"{key} = {source!r}"] = loaded
    if not (tokenizers := new | configured | accepted) or (accepted_files and not new):
        return
    existing_names = [*configured, *accepted] if accepted_files else []
    new_names = list(new if accepted_files else tokenizers)

    @cache
    def describe_difference(name: str, other_name: str) -> str | None:
        if other_name in vocabularies:
            return describe_vocabulary_difference(tokenizers[name], vocabularies[other_name])
        return describe_tokenizer_difference(tokenizers[name], tokenizers[other_name])

    def is_existing_difference(name: str, other_name: str) -> bool:
        return any(
            not describe_difference(name, existing_name)
            and describe_difference(existing_name, other_name)
            == describe_difference(name, other_name)
            for existing_name in existing_names
        )

    pairs = list(combinations(new_names, 2))
    pairs += [(name, other) for name in new_names for other in (*existing_names, *vocabularies)]
    for name, other_name in pairs:
        difference = describe_difference(name, other_name)
        if difference and not is_existing_difference(name, other_name):
            raise _create_tokenizer_error(name, other_name, difference)
    base_name = f"model.init_from = {run.model.init_from!r}"
    if base_name in configured and not accepted_files:
        _check_added_words(run, base_name, configured[base_name], files)


def _check_added_words(run: RunConfig, name: str, base: Tokenizer, files: Sequence[File]) -> None:
    """Refuse a corpus that spells an ordinary added token of `base` with other ids.

    Variants of a tokenizer add such tokens too, so they count only if a corpus has them.
    """
    words = [t.content for t in base.get_added_tokens_decoder().values() if not t.special]
    directory_files = defaultdict[str, list[File]](list)
    for file in files if words else ():
        directory_files[os.path.dirname(file.location)].append(file)
    for corpus_files in directory_files.values():
        for corpus in find_prepared_corpora(corpus_files[:1]):
            if not (missing := [w for w in words if corpus.tokenizer.token_to_id(w) is None]):
                continue
            if match := _find_word(run, corpus_files, WordSearch(corpus.tokenizer, missing)):
                raise InputError(
                    f"the corpus in {corpus.location} and {name} have different tokenizers: only "
                    f"the model's has a token for {match[0]!r}, which occurs in {match[1].name}; "
                    "prepare the corpus with the model's tokenizer"
                )


def _find_word(
    run: RunConfig, files: Sequence[File], search: WordSearch
) -> tuple[str, File] | None:
    def search_piece(piece: tuple[File, TokenArray, int]) -> tuple[str | None, File, int]:
        file, array, start = piece
        content = read_blocks(file, array, start, _SAMPLE_TOKENS + search.max_token_count)
        return search.find_word(np.frombuffer(content, array.dtype)), file, len(content)

    pieces = (
        (file, array, start)
        for file in files
        for array in [describe_tokens(file, run.data.dtype)]
        for start in range(0, array.token_count, _SAMPLE_TOKENS)
    )
    with show_progress("Searching for added tokens", sum(f.size for f in files)) as add_progress:
        # The tokenizer's native code must not be running when the interpreter exits.
        for word, file, byte_count in map_in_threads(search_piece, pieces, 8, is_daemon=False):
            if word:
                return word, file
            add_progress(byte_count)
    return None


def _load_corpus_tokenizers(files: Sequence[File]) -> dict[str, Tokenizer]:
    """Return each distinct tokenizer, by the name of the first corpus that has it."""
    corpora: dict[str, PreparedCorpus] = {}
    for corpus in find_prepared_corpora(files):
        corpora.setdefault(corpus.tokenizer.to_str(), corpus)
    return {f"the corpus in {corpus.location}": corpus.tokenizer for corpus in corpora.values()}


def _load_named_tokenizers(
    files: Sequence[File], accepted_files: Sequence[File], has_others: bool
) -> tuple[dict[str, Tokenizer], dict[str, Tokenizer]]:
    """Return the tokenizers that datatrove's metadata names, for `accepted_files` and `files`.

    Two names can mean one tokenizer, but only loading both shows that. `has_others` is whether
    the run has tokenizers from elsewhere to compare them with.
    """
    all_files, first_indices = [*accepted_files, *files], dict[str, int]()
    for index, name in enumerate(
        map_in_threads(read_tokenizer_name, all_files, REQUEST_CONCURRENCY)
    ):
        if name:
            first_indices.setdefault(name, index)
    accepted: dict[str, Tokenizer] = {}
    new: dict[str, Tokenizer] = {}
    for name, index in first_indices.items() if has_others or len(first_indices) > 1 else ():
        subject = f"{all_files[index].location} (tokenizer {name!r})"
        try:
            (accepted if index < len(accepted_files) else new)[subject] = load_tokenizer(
                resolve_source(name, Path.cwd())
            )
        except InputError:
            for other_name, other_index in first_indices.items():
                if other_name != name and max(index, other_index) >= len(accepted_files):
                    raise InputError(
                        f"{subject} and {all_files[other_index].location} (tokenizer "
                        f"{other_name!r}) name different tokenizers, and {name!r} cannot be loaded "
                        "to compare them; if they are the same, write one name in the first line "
                        "of all .ds.metadata files"
                    ) from None
            logger.warning("note: %s is not compared, since it cannot be loaded", subject)
    return accepted, new


def _load_configured_tokenizer(source: str, needs_listing: bool) -> Tokenizer | Vocabulary | None:
    """Return only the vocabulary if `source` has no tokenizer.json, and None if it has neither."""
    try:
        return load_tokenizer(source)
    except InputError:
        file_names: set[str] = set()
        try:
            file_names = set() if is_tokenizer_file(source) else list_model_files(source)
        except InputError as error:
            if needs_listing:
                raise InputError(
                    f"cannot compare the tokenizer of model.init_from with the corpus's: {error}"
                ) from error
        if TOKENIZER_FILE_NAME in file_names:
            raise
    return read_vocabulary(source, file_names)
