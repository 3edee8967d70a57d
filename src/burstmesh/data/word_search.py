"""A search for words in the text of token files that decodes only the possible matches."""

import re
from collections.abc import Sequence
from typing import Any

import numpy as np
from numpy.typing import NDArray
from tokenizers import Tokenizer

_DECODER_CHARACTERS = re.compile(r"[ #]|</w>")
"""Decoders add or remove these depending on the adjacent tokens."""
_BLANK_TEXT = re.compile(r"  |#|</w>| $|^$")
"""In a token's repeated text, it shows that the token may join a run of those characters."""
_BATCH_WINDOWS = 4096


class WordSearch:
    """A word lies within one token, or begins at a token's end and continues in the next one."""

    def __init__(self, tokenizer: Tokenizer, words: Sequence[str]) -> None:
        self._tokenizer, self._words = tokenizer, words
        self.max_token_count = max(len(word.encode()) for word in words) + 2
        """Of a match, with a token of context on either side."""
        cores = {_DECODER_CHARACTERS.sub("", word) for word in words}
        if has_blank_words := "" in cores and " " not in words:
            cores.remove("")  # It would match every token.
        prefixes = {core[:stop] for core in cores for stop in range(1, len(core) + 1)}
        suffixes = {core[start:] for core in cores for start in range(len(core))}
        joined, pattern = "\n".join(cores), re.compile("|".join([*map(re.escape, cores), "(?!)"]))

        def classify_token(text: str) -> tuple[bool, bool, bool]:
            core = _DECODER_CHARACTERS.sub("", text)
            is_byte = "\ufffd" in core and not joined.isascii()  # It has a part of a character.
            cuts = range(len(core))
            return (
                bool(pattern.search(core)),
                is_byte or any(core[cut:] in prefixes for cut in cuts),
                is_byte or core in joined or any(core[: cut + 1] in suffixes for cut in cuts),
            )

        ids = [[index] for index in range(max(tokenizer.get_vocab().values()) + 1)]
        texts = tokenizer.decode_batch(ids, skip_special_tokens=False)
        # The last row is for the ids that the tokenizer lacks.
        flags = np.array([*map(classify_token, texts), (False, False, True)])
        self._contains, self._may_begin, self._may_continue = flags.T.copy()
        if has_blank_words:  # A decoder strips the spaces of the first token only.
            texts = tokenizer.decode_batch([2 * item for item in ids], skip_special_tokens=False)
            self._contains[:-1] |= [bool(_BLANK_TEXT.search(text)) for text in texts]

    def find_word(self, ids: NDArray[Any]) -> str | None:
        is_candidate = self._may_begin.take(ids, mode="clip")
        is_candidate[:-1] &= self._may_continue.take(ids[1:], mode="clip")
        starts = np.flatnonzero(is_candidate | self._contains.take(ids, mode="clip")).tolist()
        for first in range(0, len(starts), _BATCH_WINDOWS):
            windows = [
                ids[max(start - self.max_token_count, 0) : start + self.max_token_count].tolist()
                for start in starts[first : first + _BATCH_WINDOWS]
            ]
            text = "\0".join(self._tokenizer.decode_batch(windows, skip_special_tokens=False))
            if word := next((word for word in self._words if word in text), None):
                return word
        return None
