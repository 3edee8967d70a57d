"""The tokens of rendered conversations, with their loss mask."""

from bisect import bisect_right
from collections.abc import Sequence
from functools import cached_property
from itertools import chain
from typing import cast

import numpy as np
from numpy.typing import NDArray
from tokenizers import AddedToken, Encoding, Tokenizer, normalizers

from burstmesh.data.chat_renderer import TEXT_MARK
from burstmesh.data.passages import Passage
from burstmesh.data.shard_rows import DOCUMENT_END, NO_TARGET
from burstmesh.data.tokenizer import (
    PassageEncoder,
    disable_special_tokens,
    encode_texts,
    find_token,
)
from burstmesh.errors import InputError


class ChatEncoder(PassageEncoder):
    """Gives ids with the flag bits of data/shard_rows.py. It appends no separator."""

    def __init__(self, tokenizer: Tokenizer, eos_token: str, allows_unknown: bool) -> None:
        super().__init__(tokenizer, eos_token, True, allows_unknown)
        self._source = tokenizer
        # The mask of transformers follows the offsets that this may trim.
        self._tokenizer.post_processor = tokenizer.post_processor

    def encode_passages(
        self, passages: Sequence[Passage]
    ) -> tuple[NDArray[np.unsignedinteger], list[int]]:
        """A token is a target if it overlaps an answer."""
        texts = [passage.text for passage in passages]
        encodings = encode_texts(
            self._tokenizer, ["" if TEXT_MARK in t else t for t in texts], True
        )
        for index, text in enumerate(texts):
            if TEXT_MARK in text:
                (encodings[index],) = encode_texts(self._unmarking_tokenizer, [text], True)
        rows = [encoding.ids for encoding in encodings]
        if self._coverage:
            self._coverage.check_texts([text.replace(TEXT_MARK, "") for text in texts], rows)
        if not all(token_counts := list(map(len, rows))):
            raise InputError(f"the tokenizer has no token for {texts[token_counts.index(0)]!r:.80}")
        words = np.fromiter(chain.from_iterable(rows), np.int32, sum(token_counts))
        flags, offset = np.full(len(words), NO_TARGET), 0
        for passage, encoding, count in zip(passages, encodings, token_counts, strict=True):
            for span in passage.answer_spans:
                flags[offset:][_find_overlapping_tokens(encoding, *span)] = 0
            offset += count
        flags[np.cumsum(token_counts) - 1] |= DOCUMENT_END
        return (words | flags).astype("<u4"), token_counts

    def count_special_tokens(self, text: str) -> int:
        return text.count(TEXT_MARK)

    @cached_property
    def _unmarking_tokenizer(self) -> Tokenizer:
        """It removes TEXT_MARK after it has matched the special tokens."""
        tokenizer = Tokenizer.from_str(self._source.to_str())
        disable_special_tokens(tokenizer, self.eos_token)  # Its model must not match them either.
        tokenizer.encode_special_tokens = False
        for token in self._source.get_added_tokens_decoder().values():
            if token.special:
                flags = {"lstrip": token.lstrip, "rstrip": token.rstrip, "normalized": False}
                tokenizer.add_special_tokens([AddedToken(token.content, special=True, **flags)])
        steps = [normalizers.Replace(TEXT_MARK, ""), tokenizer.normalizer]
        tokenizer.normalizer = normalizers.Sequence([step for step in steps if step is not None])
        tokenizer.model = self._tokenizer.model
        return tokenizer


def _find_overlapping_tokens(encoding: Encoding, start: int, stop: int) -> slice:
    def get_token_stop(index: int) -> int:
        return cast(tuple[int, int], encoding.token_to_chars(index))[1]

    first = bisect_right(range(len(encoding)), start, key=get_token_stop)
    return slice(first, find_token(encoding, stop))
