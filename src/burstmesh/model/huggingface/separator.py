"""The special tokens that a run's corpus has between its documents."""

import logging
from collections.abc import Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, field
from itertools import takewhile
from typing import cast

import msgspec
import numpy as np
from numpy.typing import NDArray
from tokenizers import AddedToken, Tokenizer

from burstmesh.config.locations import is_url, remove_url_credentials
from burstmesh.config.run import RunConfig
from burstmesh.data.files import File, NoMatchError
from burstmesh.data.formats import (
    CHAT_FORMAT,
    MASK_SUFFIX,
    describe_tokens,
    find_companion,
    list_token_files,
)
from burstmesh.data.manifest import read_blocks
from burstmesh.data.prepare_state import ChatFormat, PreparedCorpus, find_prepared_corpora
from burstmesh.data.tokenizer import (
    describe_tokenizer_difference,
    get_token_content,
    select_separator,
)
from burstmesh.data.tokenizer_comparison import (
    Vocabulary,
    copy_rules,
    describe_vocabulary_difference,
)
from burstmesh.errors import InputError

_SAMPLE_TOKENS = 2**20
_UNKNOWN_TOKENS = ("<unk>", "[UNK]")

logger = logging.getLogger(__name__)


class SourceFormat(msgspec.Struct, frozen=True):
    """What `prepare` states about the files of one source. provenance.json stores it."""

    separator_ids: list[int]
    answer_stop_ids: list[int]
    has_special_tokens: bool
    """Whether special tokens may also occur within documents."""
    chat_format: ChatFormat | None
    """The last one that has a template."""
    sampled_ids: list[int] = []
    """With `has_special_tokens`, the added tokens that occur at either end of the source."""
    inner_ids: list[int] = []
    final_ids: list[int] = []
    """These two are those of all its `ChatFormat`s."""
    template_tokens: dict[int, str] = {}
    """By id, the added tokens that the templates of `chat_format` spell, or that were sampled."""
    candidate_templates: list[str | None] = []
    """The templates of which one rendered its last conversation, after None if it may have none.

    Version 4 of `prepare` does not state whether a corpus has only text pairs.
    """
    has_text_pairs: bool = False
    """Whether it states any. They begin with the prefix of its tokenizer.json."""
    text_pair_prefixes: list[list[int]] = []
    """The ids of that prefix, for each corpus with text pairs. Earlier releases stored none."""


@dataclass(frozen=True)
class DocumentFormat:
    prefix_ids: list[int]
    """The tokens that the tokenizer puts before a text, if the corpus has them too."""
    separator_ids: list[int]
    """The tokens that end a document, or a turn of a chat."""
    added_tokens: dict[int, AddedToken] = field(default_factory=dict)
    """The tokens of the corpus that the tokenizer lacks or matches with other flags, by id."""
    corpus_tokenizer: Tokenizer | None = None
    """The tokenizer with the corpus's rules, if its own give other ids than every source has."""
    chat_format: ChatFormat | None = None
    """That of the last source that `prepare --format chat` has rendered."""
    has_text_pairs: bool = False
    text_pair_prefix_ids: list[int] | None = None
    """The prefix of the last text pairs, if none had that of the tokenizer."""


def describe_source(
    run: RunConfig, files: Sequence[File], corpora: Sequence[PreparedCorpus]
) -> SourceFormat:
    """`corpora` are the prepared ones among the `files` of a source."""
    answer_stop_ids, inner_ids, final_ids = list[int](), list[int](), list[int]()
    chat_format, sampled_ids, unscanned_tokenizer = None, [], None
    chat_tokens: dict[int, AddedToken] = {}
    candidate_templates: list[str | None] = [None]
    for corpus in corpora:
        if chat := corpus.chat_format:
            if (chat.template or chat.tool_template) and not chat.has_only_text_pairs:
                chat_format, chat_tokens = chat, corpus.tokenizer.get_added_tokens_decoder()
                if not _may_have_only_text_pairs(corpus, chat, run):
                    candidate_templates.clear()
                candidate_templates.append(chat.template or chat.tool_template)
            inner_ids += chat.inner_ids
            final_ids += chat.final_ids
            # Earlier releases stored normalized `stop_tokens`, which have no id.
            ids = dict.fromkeys(
                [*chat.stop_ids, *map(corpus.tokenizer.token_to_id, chat.stop_tokens)]
            )
            answer_stop_ids[:0] = [index for index in ids if index is not None]
            if not chat.stop_ids:  # Up to version 4, `prepare` tried only an answer of text.
                final_ids += answer_stop_ids[:1]
                unscanned_tokenizer = corpus.tokenizer
    if unscanned_tokenizer:
        answer_stop_ids += _scan_answer_stop_ids(files, run, unscanned_tokenizer)
    if has_special_tokens := any(corpus.has_special_tokens for corpus in corpora):
        added_ids = {i for corpus in corpora for i in corpus.tokenizer.get_added_tokens_decoder()}
        sampled_ids = sorted(added_ids.intersection(_count_tokens(files, run)))
    separator_ids = [_get_separator_id(corpus.tokenizer, corpus.eos_token) for corpus in corpora]
    texts = f"{chat_format.template}{chat_format.tool_template}" if chat_format else ""
    template_tokens = {
        i: token.content
        for i, token in chat_tokens.items()
        if i in sampled_ids or token.content in texts
    }
    text_pair_prefixes = _list_text_pair_prefixes(corpora)
    return SourceFormat(
        separator_ids,
        answer_stop_ids,
        has_special_tokens,
        chat_format,
        sampled_ids,
        inner_ids,
        final_ids,
        template_tokens,
        candidate_templates,
        bool(text_pair_prefixes),
        text_pair_prefixes,
    )


def _list_text_pair_prefixes(corpora: Sequence[PreparedCorpus]) -> list[list[int]]:
    return [
        get_prefix_ids(corpus.tokenizer, select_separator(corpus.tokenizer, corpus.eos_token))
        for corpus in corpora
        if any(part.text_pair_count for part in corpus.state.parts)
    ]


def _restore_stop_ids(recorded: SourceFormat) -> SourceFormat:
    """Earlier releases omitted normalized tokens from `answer_stop_ids`, but from no other list."""
    chat_ids = recorded.chat_format.stop_ids if recorded.chat_format else []
    if {*chat_ids, *recorded.final_ids} <= {*recorded.answer_stop_ids}:
        return recorded
    ids = dict.fromkeys([*chat_ids, *recorded.answer_stop_ids, *recorded.final_ids])
    return msgspec.structs.replace(recorded, answer_stop_ids=list(ids))


def _may_have_only_text_pairs(corpus: PreparedCorpus, chat: ChatFormat, run: RunConfig) -> bool:
    """The prompt of a text pair has no special token but the prefix and the unknown token."""
    if chat.stop_ids or corpus.state.options.chat_template:
        return False
    if corpus.state.options.keep_special_tokens:
        return True
    template_ids = list(
        {*_list_special_ids(corpus.tokenizer)} - {*get_prefix_ids(corpus.tokenizer)}
    )
    return not any(
        np.isin(ids[~is_target[:-1]], template_ids).any()
        for ids, is_target in _read_masked_blocks(corpus.files, run)
    )


def find_document_format(
    run: RunConfig,
    tokenizer: Tokenizer,
    declared_ids: Sequence[int],
    eos_token: str | None,
    source_changes: Mapping[str, str],
    recorded_formats: Mapping[str, SourceFormat],
    is_override: bool,
) -> DocumentFormat:
    """Read the format from the corpus. `eos_token` overrides its separator.

    `declared_ids` are the stop tokens that the tokenizer's own files name. They are only
    candidates: a chat model's tokenizer names the end of a turn, for example.
    `run` omits the files of the sources in `source_changes`, which now hold another corpus.
    The sources that can be read, or are in `recorded_formats`, count even if others cannot.
    `is_override` is whether --tokenizer names `tokenizer`.
    """
    given_ids = [_get_separator_id(tokenizer, eos_token)] if eos_token else []
    special_ids = _list_special_ids(tokenizer)
    prefix_ids = get_prefix_ids(tokenizer)
    stated_ids = [] if run.data.separator_token_id is None else [run.data.separator_token_id]
    files, corpora, named_formats, errors = _read_sources(
        run, tokenizer, source_changes, recorded_formats
    )
    formats = list(named_formats.values())
    corpus_tokenizer = _match_corpus_rules(tokenizer, corpora)
    added_tokens = _find_missing_tokens(tokenizer, corpora) | _find_other_flags(tokenizer, corpora)
    # Prepared sources state the format without those that have been deleted.
    failures = [error for error in errors if not (formats and isinstance(error, NoMatchError))]
    chat_format = _select_chat_format(tokenizer, named_formats, is_override)
    has_text_pairs = any(item.has_text_pairs for item in formats)
    prefixes = [ids for item in formats for ids in item.text_pair_prefixes]
    pair_prefix_ids = prefixes[-1] if prefixes and prefix_ids not in prefixes else None
    try:
        if failures:
            raise failures[0]
        counts = {} if formats else _count_tokens(files, run)
    except InputError as error:
        known_ids = given_ids or ([] if formats else stated_ids)
        if not known_ids and len({*special_ids, *declared_ids}) > 1:
            raise InputError(
                f"cannot read the document separator from the corpus: {error}; "
                "name it with --eos-token"
            ) from error
        if not known_ids and (special_ids or declared_ids):
            logger.warning(
                "note: the stop token is the tokenizer's only special one, since the corpus cannot "
                "be read (%s); --eos-token names another",
                error,
            )
        prefix_ids = prefix_ids if run.model.init_from else []
        separator_ids = known_ids or special_ids or list(declared_ids)
        return DocumentFormat(
            prefix_ids,
            separator_ids,
            added_tokens,
            corpus_tokenizer,
            chat_format,
            has_text_pairs,
            pair_prefix_ids,
        )
    if errors and not given_ids:
        logger.warning(
            "note: the stop tokens are those of the remaining sources (%s); --eos-token names "
            "another",
            errors[0],
        )
    sampled_ids = {*counts, *(index for item in formats for index in item.sampled_ids)}
    corpus_prefix_ids = prefix_ids if sampled_ids >= {*prefix_ids} else []
    if formats:
        early_ids = {index for item in formats for index in item.inner_ids}
        early_ids -= {index for item in formats for index in item.final_ids}
        separator_ids = [
            i for f in reversed(formats) for i in f.answer_stop_ids if i not in early_ids
        ]
        separator_ids += stated_ids + [index for item in formats for index in item.separator_ids]
        # Rendered chats end their turns with these. The sample may hold none of the chats.
        separator_ids += declared_ids if any(item.has_special_tokens for item in formats) else []
        return DocumentFormat(
            corpus_prefix_ids,
            given_ids or separator_ids,
            added_tokens,
            corpus_tokenizer,
            chat_format,
            has_text_pairs,
            pair_prefix_ids,
        )
    candidate_ids = list(declared_ids)
    if not {*stated_ids} & {*special_ids}:
        with suppress(InputError):
            candidate_ids.append(_get_separator_id(tokenizer, None))
    # A corpus may also separate documents with any other special token, such as the prefix.
    found_ids = [index for index in special_ids if index in counts]
    found_ids.sort(key=lambda index: (index in prefix_ids, -counts[index]))
    separator_ids = stated_ids + [index for index in candidate_ids if index in counts]
    return DocumentFormat(corpus_prefix_ids, given_ids or separator_ids or found_ids[:1])


def _select_chat_format(
    tokenizer: Tokenizer, formats: dict[str, SourceFormat], is_override: bool
) -> ChatFormat | None:
    """Return that of the last source that has a template, or None to keep the tokenizer's."""
    templates = set[str | None]()
    for source_format in reversed(formats.values()):
        templates.update(source_format.candidate_templates)
        if source_format.chat_format and None not in source_format.candidate_templates:
            break
    if len(templates - {None}) > 1:
        if is_override:
            return None
        raise InputError(
            "the corpora have different chat templates, and an earlier release prepared the last "
            "one without recording whether it has only prompt and completion strings, which use "
            "none; --tokenizer must name a directory with the template to export"
        )
    for name, source_format in reversed(formats.items()):
        if source_format.chat_format:
            for index, token in source_format.template_tokens.items():
                if (other := get_token_content(tokenizer, index)) not in (None, token):
                    raise InputError(
                        f"its id {index} is {other!r}, but the chat template of source "
                        f"{name!r} needs {token!r}, as in the tokenizer that prepared it"
                    )
            return source_format.chat_format
    return None


def _read_sources(
    run: RunConfig,
    tokenizer: Tokenizer,
    source_changes: Mapping[str, str],
    recorded_formats: Mapping[str, SourceFormat],
) -> tuple[list[File], list[PreparedCorpus], dict[str, SourceFormat], list[InputError]]:
    """Return the files and prepared corpora of the readable sources, and all known formats.

    Also return the errors of the sources that are neither readable nor recorded. A source without
    a weight supplies only its prepared corpora, for their tokenizers.
    """
    files: list[File] = []
    corpora: dict[str, PreparedCorpus] = {}
    formats, errors = {}, []
    for source in run.data.list_sources():
        if source_format := recorded_formats.get(source.name):
            source_format = _restore_stop_ids(source_format)
        try:
            if source.name in source_changes:
                raise InputError(source_changes[source.name])
            source_files = list_token_files(source.files or ())
            source_corpora = find_prepared_corpora(source_files)
            corpora |= {corpus.location: corpus for corpus in source_corpora}
            if not source.weight:
                continue
            files += source_files
            if source_corpora and not source_format:
                source_format = describe_source(run, source_files, source_corpora)
            elif source_files and not source_format and _is_chat_file(source_files[0], run):
                stop_ids = _scan_answer_stop_ids(source_files, run, tokenizer)
                sampled_ids = list(_count_tokens(source_files, run))
                source_format = SourceFormat([], stop_ids, True, None, sampled_ids)
            elif source_format and not source_format.text_pair_prefixes:
                prefixes = _list_text_pair_prefixes(source_corpora)
                source_format = msgspec.structs.replace(source_format, text_pair_prefixes=prefixes)
        except InputError as error:
            errors += [error] if source.weight and not source_format else []
        if source.weight and source_format:
            formats[source.name] = source_format
    return files, list(corpora.values()), formats, errors


def _is_chat_file(file: File, run: RunConfig) -> bool:
    return (
        file.name.endswith(".npy") and describe_tokens(file, run.data.dtype).format == CHAT_FORMAT
    )


def _match_corpus_rules(
    tokenizer: Tokenizer, corpora: Sequence[PreparedCorpus]
) -> Tokenizer | None:
    """Refuse another tokenizer than that of `corpora`. Return a copy if only its rules differ.

    Earlier releases began runs whose tokenizers differ on rare texts.
    """
    differences = [describe_tokenizer_difference(tokenizer, item.tokenizer) for item in corpora]
    for corpus, difference in zip(corpora, differences, strict=True):
        if difference and describe_tokenizer_difference(tokenizer, corpus.tokenizer, True):
            raise InputError(f"{corpus.location} was prepared with another one: {difference}")
    copy = None
    if corpora and all(differences):
        location, copy = corpora[0].location, copy_rules(tokenizer, corpora[0].tokenizer)
        logger.warning("note: the tokenizer gets the rules of %s: %s", location, differences[0])
        differences = [describe_tokenizer_difference(copy, item.tokenizer) for item in corpora]
    for corpus, difference in zip(corpora, differences, strict=True):
        if difference:
            logger.warning("note: %s has another tokenizer: %s", corpus.location, difference)
    return copy


def iterate_prepared_corpora(run: RunConfig, is_required: bool = False) -> Iterator[PreparedCorpus]:
    """Skip a source whose files are gone; with `is_required`, raise at the end if there is one.

    Raise for an outage.
    """
    errors = []
    for source in run.data.list_sources():
        patterns = source.files or ()
        if not is_required and any(is_url(p) and remove_url_credentials(p) != p for p in patterns):
            continue  # Release 0.1.0 accepted such URLs.
        try:
            yield from find_prepared_corpora(list_token_files(patterns))
        except NoMatchError as error:
            errors.append(error)
    if errors and is_required:
        raise errors[0]


def check_vocabulary(run: RunConfig, vocabulary: Vocabulary) -> None:
    """Refuse the `vocabulary` of a tokenizer without tokenizer.json if it is not the corpus's."""
    for corpus in iterate_prepared_corpora(run):
        if difference := describe_vocabulary_difference(corpus.tokenizer, vocabulary):
            raise InputError(f"{corpus.location} was prepared with another one: {difference}")


def _find_missing_tokens(
    tokenizer: Tokenizer, corpora: Sequence[PreparedCorpus]
) -> dict[int, AddedToken]:
    """Sources may be prepared with variants of a tokenizer that have further added tokens."""
    missing_tokens: dict[int, AddedToken] = {}
    for corpus in corpora:
        added_tokens = corpus.tokenizer.get_added_tokens_decoder()
        absent_tokens = {i: t for i, t in added_tokens.items() if tokenizer.id_to_token(i) is None}
        for index, token in added_tokens.items():
            if (
                token.special
                and not corpus.has_special_tokens
                and token.content != corpus.eos_token
            ):
                continue  # It cannot occur in this corpus.
            if index in absent_tokens:
                missing_tokens = absent_tokens | missing_tokens
            exported = (
                missing_tokens[index].content
                if index in absent_tokens
                else get_token_content(tokenizer, index)
            )
            if exported != token.content:
                logger.warning(
                    "note: id %d is %r in %s, but %r in the export; --tokenizer names another",
                    *(index, token.content, corpus.location, exported),
                )
    return missing_tokens


def _find_other_flags(
    tokenizer: Tokenizer, corpora: Sequence[PreparedCorpus]
) -> dict[int, AddedToken]:
    """Return the added tokens whose flags no corpus had, with those of the last corpus."""
    keys = ["lstrip", "rstrip", "single_word"] + ["normalized"] * bool(tokenizer.normalizer)
    decoders = [(corpus, corpus.tokenizer.get_added_tokens_decoder()) for corpus in corpora]
    changed_tokens = {}
    for index, token in tokenizer.get_added_tokens_decoder().items():
        variants = [
            {key: getattr(other, key) for key in keys}
            for corpus, added_tokens in decoders
            if (other := added_tokens.get(index))
            and other.content == token.content
            and (corpus.has_special_tokens or not other.special)
        ]
        if variants and {key: getattr(token, key) for key in keys} not in variants:
            flags = {"special": token.special, "normalized": token.normalized} | variants[-1]
            changed_tokens[index] = AddedToken(token.content, **flags)
    if changed_tokens:
        contents = [token.content for token in changed_tokens.values()]
        logger.warning("note: these added tokens get the flags of the corpus: %s", contents)
    return changed_tokens


def _list_special_ids(tokenizer: Tokenizer) -> list[int]:
    return [
        index
        for index, token in sorted(tokenizer.get_added_tokens_decoder().items())
        if token.special and token.content not in _UNKNOWN_TOKENS
    ]


def get_prefix_ids(tokenizer: Tokenizer, text: str = "a") -> list[int]:
    encoding = tokenizer.encode(text)
    return list(encoding.ids[: len(list(takewhile(bool, encoding.special_tokens_mask)))])


def _get_separator_id(tokenizer: Tokenizer, eos_token: str | None) -> int:
    return cast(int, tokenizer.token_to_id(select_separator(tokenizer, eos_token)))


def _count_tokens(files: Sequence[File], run: RunConfig) -> dict[int, int]:
    """Count the ids at the start of the first file and at the end of the last."""
    samples = []
    for file, is_last in ((files[0], False), (files[-1], True)):
        array = describe_tokens(file, run.data.dtype)
        start = max(0, array.token_count - _SAMPLE_TOKENS) if is_last else 0
        samples.append(np.frombuffer(read_blocks(file, array, start, _SAMPLE_TOKENS), array.dtype))
    ids, counts = np.unique(np.concatenate(samples), return_counts=True)
    return dict(zip(ids.tolist(), counts.tolist(), strict=True))


def _read_masked_blocks(
    files: Sequence[File], run: RunConfig
) -> Iterator[tuple[NDArray[np.integer], NDArray[np.bool_]]]:
    """Yield the ids of each block, and whether they and the token after them are targets."""
    for file in files:
        if not (mask_file := find_companion(file, MASK_SUFFIX)):
            continue
        array = describe_tokens(file, run.data.dtype)
        for start in range(0, array.token_count, _SAMPLE_TOKENS):
            ids = np.frombuffer(read_blocks(file, array, start, _SAMPLE_TOKENS), array.dtype)
            mask = mask_file.read_range(start, min(ids.size + 1, array.token_count - start))
            yield ids, np.frombuffer(mask.ljust(ids.size + 1, b"\0"), np.uint8) != 0


def _scan_answer_stop_ids(files: Sequence[File], run: RunConfig, tokenizer: Tokenizer) -> list[int]:
    """Return the special tokens that are the last target of an answer, and never another one."""
    last_ids, inner_ids = set[int](), set[int]()
    for ids, is_target in _read_masked_blocks(files, run):
        last_ids.update(ids[is_target[:-1] & ~is_target[1:]].tolist())
        inner_ids.update(np.flatnonzero(np.bincount(ids[is_target[:-1] & is_target[1:]])).tolist())
    added_tokens = tokenizer.get_added_tokens_decoder()
    return [
        i for i in sorted(last_ids - inner_ids) if i in added_tokens and added_tokens[i].special
    ]
