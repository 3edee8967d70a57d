"""Checks that a corpus is the one that its run config means.

They apply to a new run only. A run that has begun must stay resumable and open to new members.
"""

import os
from collections.abc import Collection, Hashable, Iterable, Sequence
from contextlib import suppress
from functools import cache
from itertools import combinations

import numpy as np
from tokenizers import Tokenizer

from burstmesh.config.pretrained import TOKENIZER_FILE_NAME, list_model_files
from burstmesh.config.run import RunConfig
from burstmesh.data.files import File, find_duplicate, get_file_identity
from burstmesh.data.formats import describe_tokens, list_token_matches
from burstmesh.data.manifest import Manifest, Split, read_blocks
from burstmesh.data.prepare_checks import check_prepared_files
from burstmesh.data.prepare_state import PreparedCorpus, find_prepared_corpora
from burstmesh.data.stream import TokenStream
from burstmesh.data.tokenizer import (
    describe_tokenizer_difference,
    is_tokenizer_file,
    load_tokenizer,
)
from burstmesh.data.tokenizer_comparison import describe_vocabulary_difference, read_vocabulary
from burstmesh.errors import InputError

_SAMPLE_TOKENS = 2**20


def check_sources(
    run: RunConfig, splits: Sequence[Split], accepted_splits: Collection[Split] = ()
) -> None:
    """Make the checks that need no scan of the corpus.

    `accepted_splits` are those that the run has already. They are not compared with each other.
    """
    matches = [(file, split) for split in splits for file in list_token_matches(split.patterns)]
    identities = (get_file_identity(file) for file, _ in matches)
    _check_distinct(matches, identities, "is the same file as", accepted_splits)
    for split in splits:
        if split not in accepted_splits:
            check_prepared_files(split.patterns)
    accepted_files = [file for file, split in matches if split in accepted_splits]
    _check_tokenizers(
        run, [file for file, split in matches if split not in accepted_splits], accepted_files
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
    digests = (digest for stream in streams for digest in stream.hash_files())
    _check_distinct(matches, digests, "has the same tokens as", accepted_splits)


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
    sources = {"data.tokenizer": run.data.tokenizer, "model.init_from": run.model.init_from}
    vocabularies: dict[str, dict[int, str]] = {}
    configured: dict[str, Tokenizer] = {}
    for key, source in sources.items():
        if source and (new or (all(sources.values()) and not accepted_files)):
            if isinstance(loaded := _load_configured_tokenizer(source), Tokenizer):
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
            raise InputError(
                f"{name} and {other_name} have different tokenizers: {difference}; "
                "prepare the corpus with the model's tokenizer"
            )
    base_name = f"model.init_from = {run.model.init_from!r}"
    if base_name in configured and not accepted_files:
        _check_added_words(run, base_name, configured[base_name], files)


def _check_added_words(run: RunConfig, name: str, base: Tokenizer, files: Sequence[File]) -> None:
    """Refuse a corpus that spells an ordinary added token of `base` with other ids.

    Variants of a tokenizer add such tokens too, so they count only if a corpus's start has them.
    """
    words = [t.content for t in base.get_added_tokens_decoder().values() if not t.special]
    first_files = {os.path.dirname(file.location): file for file in reversed(files) if words}
    for file in first_files.values():
        for corpus in find_prepared_corpora([file]):
            if not (missing := [w for w in words if corpus.tokenizer.token_to_id(w) is None]):
                continue
            array = describe_tokens(file, run.data.dtype)
            ids = np.frombuffer(read_blocks(file, array, 0, _SAMPLE_TOKENS), array.dtype)
            text = corpus.tokenizer.decode(ids.tolist(), skip_special_tokens=False)
            if word := next((word for word in missing if word in text), None):
                raise InputError(
                    f"the corpus in {corpus.location} and {name} have different tokenizers: only "
                    f"the model's has a token for {word!r}, which occurs in {file.name}; "
                    "prepare the corpus with the model's tokenizer"
                )


def _load_corpus_tokenizers(files: Sequence[File]) -> dict[str, Tokenizer]:
    """Return each distinct tokenizer, by the name of the first corpus that has it."""
    corpora: dict[str, PreparedCorpus] = {}
    for corpus in find_prepared_corpora(files):
        corpora.setdefault(corpus.tokenizer.to_str(), corpus)
    return {f"the corpus in {corpus.location}": corpus.tokenizer for corpus in corpora.values()}


def _load_configured_tokenizer(source: str) -> Tokenizer | dict[int, str] | None:
    """Return only the vocabulary if `source` has no tokenizer.json, and None if it has neither."""
    try:
        return load_tokenizer(source)
    except InputError:
        file_names: set[str] = set()
        with suppress(InputError):  # A lab that never exports needs no tokenizer.
            file_names = set() if is_tokenizer_file(source) else list_model_files(source)
        if TOKENIZER_FILE_NAME in file_names:
            raise
    return read_vocabulary(source, file_names)
