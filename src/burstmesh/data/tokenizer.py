"""Hugging Face tokenizers: loading, training and encoding of passages."""

import re
from bisect import bisect_left
from collections.abc import Iterable, Sequence
from contextlib import suppress
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Any, cast

import numpy as np
from numpy.typing import NDArray
from tokenizers import (
    AddedToken,
    Encoding,
    Regex,
    Tokenizer,
    decoders,
    models,
    pre_tokenizers,
    trainers,
)

from burstmesh.config.pretrained import (
    CONFIG_FILE_NAME,
    SPECIAL_TOKENS_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    TOKENIZER_FILE_NAME,
    cache_export_files,
    fetch_model_file,
    is_local_source,
    list_model_files,
    read_model_json,
)
from burstmesh.data.files import report_errors
from burstmesh.data.passages import MARGIN_CHARACTERS, Passage, Window
from burstmesh.data.tokenizer_comparison import encode_if_possible, find_distinguishing_text
from burstmesh.data.tokenizer_coverage import CoverageCheck
from burstmesh.data.word_boundaries import is_divisible_between_words
from burstmesh.errors import InputError

_EOS_TOKENS = ("<|endoftext|>", "<|end_of_text|>", "<eos>", "</s>", "[SEP]")
_TOKEN_FLAGS = ("single_word", "lstrip", "rstrip", "normalized", "special")
TOKEN_ROLES = ("bos", "eos", "unk", "sep", "pad", "cls", "mask")
_ADDED_TOKENS_FILE_NAME = "added_tokens.json"
_CLASS_DEFAULTS: dict[str, dict[str, str]] = {
    "gpt2": dict.fromkeys(("bos_token", "eos_token", "unk_token"), "<|endoftext|>"),
    "llama": {
        "bos_token": "<s>",
        "eos_token": "</s>",
        "unk_token": "<unk>",
        "padding_side": "left",
    },
    "qwen2": dict.fromkeys(("eos_token", "pad_token", "unk_token"), "<|endoftext|>"),
}
"""The settings that a base may leave to the class of its model type. None affects a text's ids."""
_PROBE_TEXT = "The Quick brown fox, 12345 cafés.\n\n  It's done!"


def is_tokenizer_file(source: str) -> bool:
    return source.endswith(".json") or (is_local_source(source) and Path(source).is_file())


def read_tokenizer_file(source: str) -> bytes:
    """Read a tokenizer.json file, or that of a directory or a Hugging Face repository."""
    if is_tokenizer_file(source):
        path = Path(source)
    else:
        path = fetch_model_file(source, TOKENIZER_FILE_NAME)
        cache_export_files(source)
    with report_errors(str(path)):
        return path.read_bytes()


def load_tokenizer(source: str) -> Tokenizer:
    return add_declared_tokens(parse_tokenizer(read_tokenizer_file(source), source), source)


def add_declared_tokens(tokenizer: Tokenizer, source: str) -> Tokenizer:
    """Apply the tokens that the other files of `source` declare, in the order of transformers."""
    with report_errors(f"{source}: the declared tokens"):
        config = read_tokenizer_config(source)
        known = {token.content: token for token in tokenizer.get_added_tokens_decoder().values()}

        def add_token(fields: dict[str, Any], replaces_flags: bool = False) -> None:
            flags = {flag: fields[flag] for flag in _TOKEN_FLAGS if flag in fields}
            token = AddedToken(content := fields["content"], **flags)
            if content not in known or (replaces_flags and repr(token) != repr(known[content])):
                known[content] = token
                tokenizer.add_tokens([token])

        named_tokens = _list_named_tokens(config)
        declared = config.get("added_tokens_decoder") or {}
        for key in sorted(declared, key=int):
            add_token(declared[key], replaces_flags=True)
        if "added_tokens_decoder" not in config and not is_tokenizer_file(source):
            ids = _read_optional_json(source, _ADDED_TOKENS_FILE_NAME)
            special_contents = {token["content"] for token in named_tokens}
            for content in sorted(ids, key=ids.__getitem__):
                is_special = content in special_contents
                add_token({"content": content, "special": is_special, "normalized": not is_special})
        for fields in named_tokens:
            add_token(fields | {"special": True})
    return tokenizer


def read_tokenizer_config(source: str) -> dict[str, Any]:
    """Without `added_tokens_decoder`, transformers also reads special_tokens_map.json."""
    if is_tokenizer_file(source):
        return {}
    config = _read_optional_json(source, TOKENIZER_CONFIG_FILE_NAME)
    if "added_tokens_decoder" in config:
        return config
    return config | _read_optional_json(source, SPECIAL_TOKENS_FILE_NAME)


def read_tokenizer_class(source: str) -> str:
    """Return the class that transformers loads `source` with, or the model type that implies it."""
    if is_tokenizer_file(source):
        return ""
    if name := read_tokenizer_config(source).get("tokenizer_class"):
        return str(name)
    with suppress(InputError):
        config = read_model_json(source, CONFIG_FILE_NAME)
        return str(config.get("tokenizer_class") or config.get("model_type"))
    return ""


def get_class_defaults(name: str, tokenizer: Tokenizer) -> dict[str, str]:
    """Return the defaults of a tokenizer class, or of a model type's, that apply to `tokenizer`."""
    key = name.removesuffix("Fast").removesuffix("Tokenizer").lower().replace("qwen3", "qwen2")
    added_tokens = {token.content for token in tokenizer.get_added_tokens_decoder().values()}
    return {
        setting: value
        for setting, value in _CLASS_DEFAULTS.get(key, {}).items()
        if value in added_tokens or not setting.endswith("_token")
    }


def _read_optional_json(source: str, file_name: str) -> dict[str, Any]:
    try:
        return read_model_json(source, file_name)
    except InputError:
        if file_name in list_model_files(source):
            raise
        return {}


def _list_named_tokens(config: dict[str, Any]) -> list[dict[str, Any]]:
    """Return the special tokens that `config` names by their role, or in a list."""
    # A model may have roles of its own, such as image_token.
    keys = dict.fromkeys([*(f"{role}_token" for role in TOKEN_ROLES), *config])
    tokens = [
        config[key]
        for key in keys
        if key.endswith("_token") and isinstance(config.get(key), str | dict)
    ]
    for key in ("additional_special_tokens", "extra_special_tokens"):
        group = config.get(key) or []
        tokens += group.values() if isinstance(group, dict) else group
    return [
        {"content": token, "normalized": False} if isinstance(token, str) else token
        for token in filter(None, tokens)
    ]


def select_default_separator(tokenizer: Tokenizer, source: str | None) -> str:
    """Return the end-of-text token for a new corpus of `tokenizer`, which is from `source`.

    A well-known special token precedes the declared one, which a chat model sets to the end of a
    turn. Beside special tokens, an ordinary entry with a well-known name is only text: Qwen's
    vocabulary has "</s>". A token that only the config names may be a class's default, which the
    model lacks, so it follows the declared one.
    """
    own = parse_tokenizer(read_tokenizer_file(source), source) if source else tokenizer
    if any(t.special and t.content in _EOS_TOKENS for t in own.get_added_tokens_decoder().values()):
        return select_separator(own, None)
    config = read_tokenizer_config(source) if source else {}
    for token in _list_named_tokens({"eos_token": config.get("eos_token")}):
        return select_separator(tokenizer, token["content"])
    added_tokens = tokenizer.get_added_tokens_decoder().values()
    special_tokens = {token.content for token in added_tokens if token.special}
    for name in sorted(_EOS_TOKENS, key=lambda name: name not in special_tokens):
        if any(token.content == name for token in added_tokens):
            return name
    if special_tokens:
        raise InputError(
            f"the tokenizer has none of {list(_EOS_TOKENS)} as a special token; set --eos-token"
        )
    return select_separator(tokenizer, None)


def parse_tokenizer(content: bytes, location: str) -> Tokenizer:
    with report_errors(location):
        try:
            tokenizer = Tokenizer.from_str(content.decode("utf-8-sig"))
        except BaseException as error:
            if type(error).__name__ == "PanicException":  # pyo3 does not export this type.
                raise InputError(f"{location}: {error}") from None
            raise
    # A tokenizer.json may enable either, which would silently change the text.
    tokenizer.no_truncation()
    tokenizer.no_padding()
    if isinstance(tokenizer.model, models.BPE):
        tokenizer.model.dropout = None  # It would skip merges at random.
    return tokenizer


def train_tokenizer(
    texts: Iterable[str], vocab_size: int, eos_token: str | None = None
) -> Tokenizer:
    """Return a byte-level BPE tokenizer, like GPT-2's, with at most `vocab_size` tokens."""
    tokenizer = Tokenizer(models.BPE())
    tokenizer.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    tokenizer.decoder = decoders.ByteLevel()
    trainer = trainers.BpeTrainer(
        vocab_size=vocab_size,
        special_tokens=[eos_token or _EOS_TOKENS[0]],
        initial_alphabet=pre_tokenizers.ByteLevel.alphabet(),
        show_progress=False,
    )
    tokenizer.train_from_iterator(texts, trainer)
    return tokenizer


def select_separator(tokenizer: Tokenizer, eos_token: str | None, is_legacy: bool = False) -> str:
    """Return `eos_token`, or else the first well-known end-of-text token of `tokenizer`.

    Special tokens precede others: RoBERTa has "<|endoftext|>" as an ordinary entry beside "</s>".
    `is_legacy` is for a prepare.json of version 1, whose separator was chosen without that rule.
    """
    added_tokens = () if is_legacy else tokenizer.get_added_tokens_decoder().values()
    special_tokens = {token.content for token in added_tokens if token.special}
    known_tokens = sorted(_EOS_TOKENS, key=lambda token: token not in special_tokens)
    candidates = [eos_token] if eos_token else known_tokens
    for token in candidates:
        if tokenizer.token_to_id(token) is not None:
            return token
    raise InputError(f"the tokenizer has none of {candidates}; set --eos-token")


def get_token_content(tokenizer: Tokenizer, token_id: int) -> str | None:
    """Invert `token_to_id`. `id_to_token` applies the normalizer to a `normalized` added token."""
    token = tokenizer.get_added_tokens_decoder().get(token_id)
    return token.content if token else tokenizer.id_to_token(token_id)


def list_prefix_tokens(tokenizer: Tokenizer, text: str) -> list[str]:
    """Return the special tokens that `tokenizer` puts before `text`, which it can encode."""
    encoding = tokenizer.encode(text)
    return list(encoding.tokens[: [*encoding.special_tokens_mask, 0].index(0)])


def describe_tokenizer_difference(
    first: Tokenizer, second: Tokenizer, is_legacy: bool = False
) -> str | None:
    """Return why the ids of one tokenizer are wrong for the other, or None if they are not.

    Variants of a model add tokens and rename special ones, which changes no other id.
    With `is_legacy`, the rules are compared on one text only, as by earlier releases.
    """
    first_added, second_added = (item.get_added_tokens_decoder() for item in (first, second))
    shared_ids = first_added.keys() & second_added.keys()
    special_ids = {i for i in shared_ids if first_added[i].special and second_added[i].special}
    ids = {*first.get_vocab(False).values(), *second.get_vocab(False).values(), *shared_ids}
    for token_id in sorted(ids - special_ids):
        first_token, second_token = first.id_to_token(token_id), second.id_to_token(token_id)
        if first_token != second_token:
            return f"id {token_id} is {first_token!r} in one and {second_token!r} in the other"
    first_ids, second_ids = (encode_if_possible(item, _PROBE_TEXT) for item in (first, second))
    if is_legacy and first_ids == second_ids:
        return None
    text = _PROBE_TEXT if first_ids != second_ids else find_distinguishing_text(first, second)
    return text and f"they give different ids for {text!r}"


def disable_special_tokens(tokenizer: Tokenizer, eos_token: str) -> None:
    """Make `tokenizer` encode text that spells a special token as ordinary text."""
    added_tokens = tokenizer.get_added_tokens_decoder()
    # A separator from the model's own vocabulary, such as a line end, is ordinary text.
    if tokenizer.token_to_id(eos_token) in added_tokens:
        tokenizer.add_special_tokens([AddedToken(eos_token, special=True, normalized=False)])
    tokenizer.encode_special_tokens = True
    # Unigram and word-level models also have special tokens in their own vocabulary. A split after
    # the first character keeps such a model from matching them.
    patterns = [
        f"{re.escape(token.content[0])}(?={re.escape(token.content[1:])})"
        for token_id, token in tokenizer.get_added_tokens_decoder().items()
        if token.special and token_id in (encode_if_possible(tokenizer, token.content) or ())
    ]
    if patterns:
        split = pre_tokenizers.Split(Regex("|".join(patterns)), "merged_with_previous")
        steps = [tokenizer.pre_tokenizer, split] if tokenizer.pre_tokenizer else [split]
        tokenizer.pre_tokenizer = pre_tokenizers.Sequence(steps)


class PassageEncoder:
    """Encodes passages, and appends the separator to each document.

    Text that spells a special token is ordinary text, unless `keeps_special_tokens`.
    With `is_legacy`, each passage is encoded alone and unchecked, as by earlier releases.
    """

    def __init__(
        self,
        tokenizer: Tokenizer,
        eos_token: str | None,
        keeps_special_tokens: bool = False,
        allows_unknown: bool = False,
        is_legacy: bool = False,
        min_batch_characters: int = 0,
    ) -> None:
        self._tokenizer = Tokenizer.from_str(tokenizer.to_str())
        vocabulary = tokenizer.get_vocab()
        self.eos_token = select_separator(tokenizer, eos_token)
        self.eos_id: int = vocabulary[self.eos_token]
        self.vocab_size: int = max(vocabulary.values()) + 1
        self._keeps_special_tokens = keeps_special_tokens
        added_tokens = tokenizer.get_added_tokens_decoder().values()
        patterns = [re.escape(token.content) for token in added_tokens if token.special]
        self._special_token_pattern = re.compile("|".join(patterns) or "(?!)")
        if not keeps_special_tokens:
            disable_special_tokens(self._tokenizer, self.eos_token)
        self.dtype = np.dtype("<u2" if self.vocab_size <= 2**16 else "<u4")
        self._tokenizer.post_processor = None  # It may trim the offsets.
        self._is_legacy, self._implied_prefix = is_legacy, ""
        with suppress(InputError):
            # SentencePiece-style tokenizers prepend the space at which a document was split.
            first, second, joined = encode_texts(self._tokenizer, ["a", "b", "a b"])
            self._implied_prefix = " " if first.ids + second.ids == joined.ids else ""
        self._is_divisible = is_divisible_between_words(self._tokenizer)
        self._coverage, self.min_batch_characters = None, min_batch_characters
        if not (allows_unknown or is_legacy):
            self._coverage = CoverageCheck(self._tokenizer, self.vocab_size)

    def encode_passages(
        self, passages: Sequence[Passage]
    ) -> tuple[NDArray[np.unsignedinteger], list[int]]:
        """Return the tokens of all `passages`, and the number of tokens of each."""
        rows = self._encode_alone(passages) if self._is_legacy else self._encode_windows(passages)
        if self._coverage:
            texts = [passage.text for passage in passages]
            self._coverage.check_texts(texts, rows, self.min_batch_characters)
        for row, passage in zip(rows, passages, strict=True):
            has_separator = self._keeps_special_tokens and row[-1:] == [self.eos_id]
            if passage.ends_document and not has_separator:
                row.append(self.eos_id)
        token_counts = list(map(len, rows))
        return np.fromiter(chain.from_iterable(rows), self.dtype, sum(token_counts)), token_counts

    def count_special_tokens(self, text: str) -> int:
        """Return how often `text` spells a special token."""
        return len(self._special_token_pattern.findall(text))

    def _encode_alone(self, passages: Sequence[Passage]) -> list[list[int]]:
        texts = [
            item.text if item.starts_document else item.text.removeprefix(self._implied_prefix)
            for item in passages
        ]
        return [encoding.ids for encoding in encode_texts(self._tokenizer, texts)]

    def _encode_windows(self, passages: Sequence[Passage]) -> list[list[int]]:
        """Give each passage the tokens of its window that start in it."""
        all_windows = dict.fromkeys(item.window for item in passages if item.window)
        windows = [item for item in all_windows if item.has_divided_word or not self._is_divisible]
        encodings = encode_texts(
            self._tokenizer, [window.text for window in windows], needs_offsets=True
        )
        results = {}
        for window, encoding in zip(windows, encodings, strict=True):
            _check_boundaries(window, encoding)
            results[window] = encoding, encoding.ids
        other_rows = iter(self._encode_alone([p for p in passages if p.window not in results]))
        rows = []
        for passage in passages:
            if passage.window not in results:
                rows.append(next(other_rows))
                continue
            (encoding, ids), offset = results[passage.window], passage.window_offset
            start, stop = (find_token(encoding, o) for o in (offset, offset + len(passage.text)))
            rows.append(ids[start : None if passage.ends_document else stop])
        return rows


def encode_texts(
    tokenizer: Tokenizer, texts: list[str], needs_offsets: bool = False
) -> list[Encoding]:
    encode_batch = tokenizer.encode_batch if needs_offsets else tokenizer.encode_batch_fast
    try:
        return list(encode_batch(texts, add_special_tokens=False))
    except Exception as error:  # The library has no exception types.
        raise InputError(
            f"the tokenizer cannot encode some characters of the text: {error}; "
            "use a tokenizer that has them"
        ) from None


def _get_token_start(encoding: Encoding, index: int) -> int:
    return cast(tuple[int, int], encoding.token_to_chars(index))[0]


def find_token(encoding: Encoding, offset: int) -> int:
    """Return the index of the first token that starts at character `offset` or later."""
    return bisect_left(range(len(encoding)), offset, key=partial(_get_token_start, encoding))


def _check_boundaries(window: Window, encoding: Encoding) -> None:
    for offset, boundary in window.boundaries.items():
        index, distance = find_token(encoding, offset), MARGIN_CHARACTERS // 2
        if index < len(encoding):
            distance = min(_get_token_start(encoding, index) - offset, distance)
        boundary.token_offsets.add(distance)
        if len(boundary.token_offsets) > 1:
            raise InputError(
                f"the tokens at {window.text[offset : offset + 40]!r} depend on text that is over "
                f"{MARGIN_CHARACTERS} characters away, and that document is too long to be "
                "tokenized at once; divide it into documents of at most a million characters"
            )
