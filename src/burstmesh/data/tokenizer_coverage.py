"""Detection of text that a tokenizer's ids do not represent."""

import json
import sys
from collections import Counter
from collections.abc import Sequence
from functools import cache
from typing import cast

import numpy as np
from tokenizers import Tokenizer, models, pre_tokenizers

from burstmesh.data.word_boundaries import list_pre_tokenizers
from burstmesh.errors import InputError

_MAX_UNKNOWN_FRACTION = 0.01
_SENTINEL_TOKEN = "\0omitted character\0"


class CoverageCheck:
    """Refuses every character that a BPE model omits because it has no unknown token.

    A loss that the tokenizer declares, by an unknown token or by a rule that removes letters or
    digits, is refused above `_MAX_UNKNOWN_FRACTION` of a batch. A shorter batch than
    `min_batch_characters` is the remainder of a larger input, and may lose as much as that many.
    """

    def __init__(self, tokenizer: Tokenizer, unused_id: int) -> None:
        """Modify `tokenizer`, so that it gives `unused_id` where it would omit a character."""
        self._tokenizer, self._sentinel_id, self._has_warned = tokenizer, unused_id, False
        self._unknown_id = None if _encodes_every_byte(tokenizer) else self._require_unknown_token()
        self._may_remove = tokenizer.normalizer is not None or "Removed" in str(
            list_pre_tokenizers(tokenizer)
        )
        self._apply_rules_once = cache(self._apply_rules)

    def _require_unknown_token(self) -> int | None:
        """Return the model's unknown id, after giving a BPE model the sentinel if it has none."""
        tokenizer, unused_id = self._tokenizer, self._sentinel_id
        content = json.loads(tokenizer.to_str())
        if (model := content["model"])["type"] == "BPE" and model["unk_token"] is None:
            model["unk_token"], model["vocab"][_SENTINEL_TOKEN] = _SENTINEL_TOKEN, unused_id
            # Loading renumbers the added tokens, so only the model is replaced.
            tokenizer.model = Tokenizer.from_str(json.dumps(content | {"added_tokens": []})).model
        is_unigram = model["type"] == "Unigram"
        unknown_id = model["unk_id"] if is_unigram else model["vocab"].get(model["unk_token"])
        return cast(int | None, unknown_id)

    def check_texts(
        self, texts: Sequence[str], rows: Sequence[list[int]], min_batch_characters: int
    ) -> None:
        """`rows` are the ids of `texts`."""
        lost_counts = self._count_removed_characters(texts)
        is_omitted = False
        for text, row in zip(texts, rows, strict=True):
            if self._unknown_id is not None and self._unknown_id in row:
                lost_counts.update(self._find_unknown_characters(text))
                is_omitted = self._unknown_id == self._sentinel_id
        if not lost_counts and not is_omitted:
            return
        character_count = sum(map(len, texts))
        examples = [f"{item!r} (U+{ord(item):04X})" for item, _ in lost_counts.most_common(3)]
        description = (
            f"the tokenizer cannot encode {lost_counts.total():,} of {character_count:,} "
            f"consecutive characters, such as {', '.join(examples) or 'a space'}"
        )
        limit = _MAX_UNKNOWN_FRACTION * max(character_count, min_batch_characters)
        if is_omitted or lost_counts.total() > limit:
            raise InputError(
                f"{description}; use a tokenizer that has them, or set --allow-unknown to lose them"
            )
        if not self._has_warned:
            self._has_warned = True
            print(f"warning: {description}", file=sys.stderr)

    def _find_unknown_characters(self, text: str) -> str:
        encoding = self._tokenizer.encode(text, add_special_tokens=False)
        unknown_token = self._tokenizer.id_to_token(cast(int, self._unknown_id))
        # The bytes of one character have one span.
        spans = {
            span
            for token_id, span in zip(encoding.ids, encoding.offsets, strict=True)
            if token_id == self._unknown_id
        }
        pieces = (text[start:stop] for start, stop in sorted(spans))
        return "".join(piece for piece in pieces if piece.strip() != unknown_token)

    def _count_removed_characters(self, texts: Sequence[str]) -> Counter[str]:
        if not self._may_remove:
            return Counter()
        counts = np.bincount(np.frombuffer("".join(texts).encode("utf-32-le"), "<u4"))
        empty_results = (self._apply_rules_once(""), self._apply_rules_once(" "))
        return Counter(
            {
                character: int(counts[ord(character)])
                for character in map(chr, np.flatnonzero(counts))
                if character.isalnum() and self._apply_rules_once(character) in empty_results
            }
        )

    def _apply_rules(self, text: str) -> str:
        """Return the part of `text` that reaches the tokenizer's model."""
        if (normalizer := self._tokenizer.normalizer) is not None:
            text = normalizer.normalize_str(text)
        if (pre_tokenizer := self._tokenizer.pre_tokenizer) is not None:
            text = "".join(word for word, _ in pre_tokenizer.pre_tokenize_str(text))
        return text


def _encodes_every_byte(tokenizer: Tokenizer) -> bool:
    return (
        list_pre_tokenizers(tokenizer)[-1].get("type") == "ByteLevel"
        and isinstance(model := tokenizer.model, models.BPE)
        and not (model.continuing_subword_prefix or model.end_of_word_suffix)
        and None not in map(model.token_to_id, pre_tokenizers.ByteLevel.alphabet())
    )
