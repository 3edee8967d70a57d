"""The tokens of rendered conversations, with their loss mask."""

import re
from bisect import bisect_right
from collections.abc import Sequence
from functools import cached_property
from typing import TypeAlias, cast

import numpy as np
from numpy.typing import NDArray
from tokenizers import AddedToken, Encoding, Tokenizer, normalizers

from burstmesh.data.chat_files import ANSWER_END, FINAL_END, TEXT_PAIR_END
from burstmesh.data.chat_marks import TEXT_MARK
from burstmesh.data.passages import Passage
from burstmesh.data.shard_rows import DOCUMENT_END, NO_TARGET
from burstmesh.data.tokenizer import (
    PassageEncoder,
    disable_special_tokens,
    encode_texts,
    find_token,
    list_prefix_tokens,
)
from burstmesh.errors import InputError

_Words: TypeAlias = NDArray[np.int32]
_PRIVATE_USE_START = 0xF0000


class ChatEncoder(PassageEncoder):
    """Gives ids with the flag bits of data/shard_rows.py. It appends no separator."""

    def __init__(
        self, tokenizer: Tokenizer, eos_token: str, allows_unknown: bool, min_batch_characters: int
    ) -> None:
        super().__init__(tokenizer, eos_token, True, allows_unknown, False, min_batch_characters)
        self._source = tokenizer
        # The mask of transformers follows the offsets that this may trim.
        self._tokenizer.post_processor = tokenizer.post_processor
        self._prefix_tokens = list_prefix_tokens(tokenizer, eos_token)
        self._conditional_tokens = [
            token.content
            for token in tokenizer.get_added_tokens_decoder().values()
            if token.special and (token.single_word or (token.normalized and tokenizer.normalizer))
        ]
        """The special tokens whose matching depends on the adjacent text."""

    def encode_passages(
        self, passages: Sequence[Passage]
    ) -> tuple[NDArray[np.unsignedinteger], list[int]]:
        """A token is a target if it overlaps an answer."""
        prefix_length = sum(map(len, self._prefix_tokens))
        texts = [
            item.text[prefix_length : item.end_token_spans[0][0]]
            if item.is_text_pair
            else item.text
            for item in passages
        ]
        encodings = encode_texts(
            self._tokenizer, ["" if TEXT_MARK in t else t for t in texts], True
        )
        rows = [encoding.ids for encoding in encodings]
        for index, text in enumerate(texts):
            if TEXT_MARK in text:
                encodings[index], rows[index] = self._encode_marked_text(text)
        if self._coverage:
            texts = [text.replace(TEXT_MARK, "") for text in texts]
            self._coverage.check_texts(texts, rows, self.min_batch_characters)
        words = [
            (self._flag_text_pair if item.is_text_pair else self._flag_chat)(item, encoding, row)
            for item, encoding, row in zip(passages, encodings, rows, strict=True)
        ]
        token_counts, joined = list(map(len, words)), np.concatenate(words)
        joined[np.cumsum(token_counts) - 1] |= DOCUMENT_END
        return joined.astype("<u4"), token_counts

    def _flag_text_pair(self, pair: Passage, encoding: Encoding, ids: list[int]) -> _Words:
        """Its first and last tokens are added as ids. As text, they would change its words' ids."""
        prefix_ids = list(map(self._source.token_to_id, self._prefix_tokens))
        end_id = self._source.token_to_id(pair.text[pair.end_token_spans[0][0] :])
        words = np.array([*prefix_ids, *ids, end_id], np.int32)
        start = pair.answer_spans[0][0] - sum(map(len, self._prefix_tokens))
        first_index = _find_overlapping_tokens(encoding, start, len(pair.text)).start
        words[: len(prefix_ids) + first_index] |= NO_TARGET
        words[-1] |= ANSWER_END | FINAL_END | TEXT_PAIR_END
        return words

    def _flag_chat(self, chat: Passage, encoding: Encoding, ids: list[int]) -> _Words:
        for token in self._conditional_tokens:
            if ids.count(cast(int, self._source.token_to_id(token))) < chat.text.count(token):
                raise _describe_divided_token(chat, token)
        words = np.array(ids, np.int32) | NO_TARGET
        for span in chat.answer_spans:
            words[_find_overlapping_tokens(encoding, *span)] &= ~NO_TARGET
        for start, stop in chat.end_token_spans:
            indices = _find_overlapping_tokens(encoding, start, stop)
            is_end_token = words[indices] == self._source.token_to_id(chat.text[start:stop])
            if not is_end_token.any():
                raise _describe_divided_token(chat, chat.text[start:stop])
            is_final = chat.ends_with_answer and (start, stop) == chat.end_token_spans[-1]
            words[indices][is_end_token] |= ANSWER_END | FINAL_END if is_final else ANSWER_END
        return words

    def count_special_tokens(self, text: str) -> int:
        return text.count(TEXT_MARK)

    def _encode_marked_text(self, text: str) -> tuple[Encoding, list[int]]:
        """Also return the ids, since the encoding has those of `_aliases` for their tokens."""
        tokenizer, aliases = self._unmarking_tokenizer, self._aliases
        if aliases:
            text = self._added_token_pattern.sub(lambda m: aliases.get(m[0], m[0]), text)
        (encoding,) = encode_texts(tokenizer, [text], True)
        ids = {tokenizer.token_to_id(a): self._source.token_to_id(t) for t, a in aliases.items()}
        return encoding, [cast(int, ids.get(index, index)) for index in encoding.ids]

    @cached_property
    def _added_token_pattern(self) -> re.Pattern[str]:
        contents = (token.content for token in self._source.get_added_tokens_decoder().values())
        return re.compile("|".join(map(re.escape, sorted(contents, key=len, reverse=True))))

    @cached_property
    def _aliases(self) -> dict[str, str]:
        """By content, a substitute of equal length for each special token with `normalized`.

        Those are matched after the removal of TEXT_MARK, when a message may spell them too.
        """
        aliases, normalizer = {}, self._source.normalizer
        for index, token in enumerate(self._source.get_added_tokens_decoder().values()):
            if normalizer and token.special and token.normalized and len(token.content) > 1:
                prefix = TEXT_MARK[0] + chr(_PRIVATE_USE_START + index)
                if prefix in normalizer.normalize_str(alias := prefix + token.content[2:]):
                    aliases[token.content] = alias
        return aliases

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
        for token in self._source.get_added_tokens_decoder().values():
            if alias := self._aliases.get(token.content):
                flags = {key: getattr(token, key) for key in ("lstrip", "rstrip", "single_word")}
                tokenizer.add_special_tokens([AddedToken(alias, normalized=True, **flags)])
        tokenizer.model = self._tokenizer.model
        return tokenizer


def _describe_divided_token(chat: Passage, token: str) -> InputError:
    return InputError(
        f"{chat.location}: the tokenizer does not give the chat template's {token!r} its id, so "
        "it would be trained on as text; in a copy of the tokenizer's files, make it an added "
        'token with "normalized" and "single_word" false'
    )


def _find_overlapping_tokens(encoding: Encoding, start: int, stop: int) -> slice:
    def get_token_stop(index: int) -> int:
        return cast(tuple[int, int], encoding.token_to_chars(index))[1]

    first = bisect_right(range(len(encoding)), start, key=get_token_stop)
    return slice(first, find_token(encoding, stop))
