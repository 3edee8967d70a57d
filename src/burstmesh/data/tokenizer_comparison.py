"""Comparisons of tokenizers beyond their vocabularies, and of those without a tokenizer.json."""

import json
import random
import unicodedata
from collections.abc import Iterator
from itertools import product
from typing import NamedTuple

from tokenizers import Tokenizer

from burstmesh.config.pretrained import fetch_model_file, read_model_json
from burstmesh.data.files import report_errors

_RULE_KEYS = ("normalizer", "pre_tokenizer", "model")
_FRAGMENTS = (
    "a",
    "B",
    "'s",
    "'T",
    "1",
    "23456",
    " ",
    "   ",
    "\t",
    "\n",
    "\r\n",
    ".",
    "--",
    "é",
    "字",
)
_PROBE_LENGTH = 64
_LENGTH_DELIMITED = 2
_FIXED_BYTES = {1: 8, 5: 4}
"""By the wire type of a Protocol Buffers field."""


class Vocabulary(NamedTuple):
    """What is known of a tokenizer without a tokenizer.json."""

    tokens: dict[int, str]
    merges: list[list[str]] | None = None


def find_distinguishing_text(first: Tokenizer, second: Tokenizer) -> str | None:
    """Return a text to which the two give different ids, apart from their added tokens.

    Equal rules can be written in several ways, so different descriptions alone prove nothing.
    """
    contents = [json.loads(tokenizer.to_str()) for tokenizer in (first, second)]
    if all(contents[0][key] == contents[1][key] for key in _RULE_KEYS):
        return None
    first, second = (Tokenizer.from_str(json.dumps(c | {"added_tokens": []})) for c in contents)
    added_ids = {token["id"] for content in contents for token in content["added_tokens"]}
    texts = _generate_probe_texts(first, added_ids)
    return next(
        (
            text
            for text in texts
            if encode_if_possible(first, text) != encode_if_possible(second, text)
        ),
        None,
    )


def copy_rules(tokenizer: Tokenizer, source: Tokenizer) -> Tokenizer:
    """Return `tokenizer` with the normalizer, the pre-tokenizer and the model rules of `source`."""
    content, source_content = (json.loads(item.to_str()) for item in (tokenizer, source))
    rules = {key: source_content[key] for key in _RULE_KEYS}
    rules["model"]["vocab"] = content["model"]["vocab"]  # It may rename special tokens.
    return Tokenizer.from_str(json.dumps(content | rules))


def _generate_probe_texts(tokenizer: Tokenizer, added_ids: set[int]) -> Iterator[str]:
    """Cover every character, the boundaries of pre-tokenizers, and every token."""
    yield from ("a" + "".join(fragments) for fragments in product(_FRAGMENTS, repeat=3))
    yield from map("".join, product(_FRAGMENTS, repeat=2))  # The start of a text has own rules.
    characters = (chr(code) for code in range(0x20000))
    assigned = [item for item in characters if unicodedata.category(item) not in ("Cn", "Cs", "Co")]
    ids = sorted(set(tokenizer.get_vocab().values()) - added_ids)
    words = tokenizer.decode_batch([[token_id] for token_id in ids])
    shuffled_words = random.Random(0).sample(words, len(words))
    for separator, pieces in (("", assigned), (" ", words), ("\n", words), ("", shuffled_words)):
        for start in range(0, len(pieces), _PROBE_LENGTH):
            yield separator.join(["a", *pieces[start : start + _PROBE_LENGTH]])


def encode_if_possible(tokenizer: Tokenizer, text: str) -> list[int] | None:
    try:
        return list(tokenizer.encode(text, add_special_tokens=False).ids)
    except Exception:  # The library's error for unknown text, in a model without an unknown token.
        return None


def read_vocabulary(source: str, file_names: set[str]) -> Vocabulary | None:
    """Return the tokens in the vocab.json or the SentencePiece model of `source`, if it has one."""
    if "vocab.json" in file_names:
        with report_errors(f"{source}: vocab.json"):
            ids = read_model_json(source, "vocab.json")
            tokens = {index: token for token, index in ids.items()}
        if "merges.txt" not in file_names:
            return Vocabulary(tokens)
        with report_errors(str(path := fetch_model_file(source, "merges.txt"))):
            lines = path.read_text("utf-8-sig").split("\n")
        # Some formats have a count after each pair.
        pairs = [line.split(" ")[:2] for line in lines if not line.startswith("#version")]
        return Vocabulary(tokens, [pair for pair in pairs if len(pair) == 2])
    if "tokenizer.model" not in file_names:
        return None
    with report_errors(str(path := fetch_model_file(source, "tokenizer.model"))):
        # Field 1 of a model is its pieces, and that of a piece its text. tiktoken writes text.
        if not (content := path.read_bytes()).startswith(b"\n"):
            return None
        pieces = (next(_read_first_fields(p)).decode() for p in _read_first_fields(content))
        return Vocabulary(dict(enumerate(pieces)))


def describe_vocabulary_difference(tokenizer: Tokenizer, vocabulary: Vocabulary) -> str | None:
    """Like `describe_tokenizer_difference`, for the result of `read_vocabulary`."""
    for token_id, token_text in vocabulary.tokens.items():
        if not (isinstance(token_id, int) and 0 <= token_id < 2**32):
            return f"vocab.json gives {token_text!r} the id {token_id!r}, which is not a uint32"
    added_ids = tokenizer.get_added_tokens_decoder().keys()
    for token_id in sorted({*vocabulary.tokens, *tokenizer.get_vocab(False).values()} - added_ids):
        if (token := tokenizer.id_to_token(token_id)) != (other := vocabulary.tokens.get(token_id)):
            return f"id {token_id} is {token!r} in one and {other!r} in the other"
    content = json.loads(tokenizer.to_str())
    if vocabulary.merges is None or content["model"]["type"] != "BPE":
        return None
    content["model"]["merges"] = vocabulary.merges
    try:
        variant = Tokenizer.from_str(json.dumps(content))
    except BaseException as error:  # The library exports no exception type, even for a panic.
        if not isinstance(error, Exception) and type(error).__name__ != "PanicException":
            raise
        return f"merges.txt does not fit the vocabulary: {error}"
    text = find_distinguishing_text(tokenizer, variant)
    return text and f"their merges give different ids to {text[:40]!r}"


def _read_first_fields(message: bytes) -> Iterator[bytes]:
    """Yield each value of the length-delimited field 1 of a Protocol Buffers message."""
    offset = 0
    while offset < len(message):
        key, offset = _read_varint(message, offset)
        if (wire_type := key & 7) in _FIXED_BYTES:
            offset += _FIXED_BYTES[wire_type]
            continue
        value, offset = _read_varint(message, offset)
        if wire_type == _LENGTH_DELIMITED:
            if key >> 3 == 1:
                yield message[offset : offset + value]
            offset += value


def _read_varint(message: bytes, offset: int) -> tuple[int, int]:
    value = shift = 0
    while True:
        value |= (message[offset] & 0x7F) << shift
        offset, shift = offset + 1, shift + 7
        if message[offset - 1] < 0x80:
            return value, offset
