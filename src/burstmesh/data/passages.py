"""The division of a long document into passages, and into the windows that are tokenized.

A passage is the unit of batches and hashes, and its bounds depend on the text alone. It gets the
tokens of its window that start in it, so those bounds change no id. A document of up to
`_FIRST_WINDOW_CHARACTERS` is one window. The windows of a longer one overlap by a margin.
"""

import re
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field
from typing import NamedTuple, TypeAlias

Spans: TypeAlias = Sequence[tuple[int, int]]
"""Ranges of characters, each as its start and its stop."""

PASSAGE_CHARACTERS = 2**14
MARGIN_CHARACTERS = 2**11
_MAX_PASSAGE_CHARACTERS = 2**22
_FIRST_WINDOW_CHARACTERS = 2**20
_WINDOW_CHARACTERS = 2**16
_MAX_WINDOW_CHARACTERS = 2**23
_WORD_BOUNDARY = re.compile(r"(?<=\S) (?=\S)")
# A special token may strip the spaces beside it, so none may be next to the boundary.
_PLAIN_WORD_BOUNDARY = re.compile(r"(?<=\w) (?=\w)")


@dataclass(slots=True)
class WindowBoundary:
    """Shared by two adjacent windows. Their tokens cover the text once only if they agree on it."""

    token_offsets: set[int] = field(default_factory=set)
    """The distance from the boundary to the next token's start, as each window has found it."""


@dataclass(eq=False, slots=True)
class Window:
    text: str
    """Consecutive passages, with a margin of the neighboring ones."""
    boundaries: dict[int, WindowBoundary]
    """By their offsets in `text`."""
    has_divided_word: bool = False
    """Whether one of its passages starts or ends elsewhere than at a space between words."""


class Passage(NamedTuple):
    """A document, or a part of a long one."""

    text: str
    starts_document: bool
    ends_document: bool
    file_offset: int
    """The approximate number of stored bytes that have been read."""
    window: Window | None = None
    """None for a whole document."""
    window_offset: int = 0
    answer_spans: Spans = ()
    """The parts of a rendered conversation that are trained on."""
    end_token_spans: Spans = ()
    """Of the token that ends each answer."""
    ends_with_answer: bool = False
    """Whether the last of those answers is the last message."""
    is_text_pair: bool = False
    """Whether `text` is the tokenizer's prefix, a prompt, its completion and an end token."""
    location: str = ""
    """Of the record of a conversation."""

    @property
    def ends_window(self) -> bool:
        stop = self.window_offset + len(self.text)
        return not self.window or self.ends_document or stop in self.window.boundaries


def split_document(
    blocks: Iterator[str], has_special_tokens: bool, get_file_offset: Callable[[], int]
) -> Iterator[Passage]:
    """Yield the passages of the concatenation of `blocks`, holding one window in memory."""
    word_boundary = _PLAIN_WORD_BOUNDARY if has_special_tokens else _WORD_BOUNDARY
    window: Window | None = None
    passages: list[Passage] = []
    for text, is_first, is_last in _split_between_words(blocks, word_boundary):
        if is_first and is_last:
            yield Passage(text, True, True, get_file_offset())
            continue
        window = window or Window("", {})
        is_in_word = not (is_first or word_boundary.match(window.text[-1] + text[:2], 1))
        window.has_divided_word |= is_in_word
        limit = _WINDOW_CHARACTERS if window.boundaries else _FIRST_WINDOW_CHARACTERS
        if len(window.text) >= (_MAX_WINDOW_CHARACTERS if is_in_word else limit):
            margin = window.text[-MARGIN_CHARACTERS:]
            window.boundaries[len(window.text)] = boundary = WindowBoundary()
            window.text += text[:MARGIN_CHARACTERS]
            yield from passages
            window, passages = Window(margin, {len(margin): boundary}, is_in_word), []
        offset = len(window.text)
        passages.append(Passage(text, is_first, is_last, get_file_offset(), window, offset))
        window.text += text
    yield from passages


def _split_between_words(
    blocks: Iterator[str], word_boundary: re.Pattern[str]
) -> Iterator[tuple[str, bool, bool]]:
    text, is_first = "", True
    for block in blocks:
        text, start = text + block, 0
        while len(text) > (search_start := start + PASSAGE_CHARACTERS):
            limit = start + _MAX_PASSAGE_CHARACTERS
            boundary = word_boundary.search(text, search_start, limit)
            if not boundary and len(text) <= limit:
                break
            stop = boundary.start() if boundary else limit
            yield text[start:stop], is_first, False
            start, is_first = stop, False
        text = text[start:]
    if text:
        yield text, is_first, True
