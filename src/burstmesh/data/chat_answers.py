"""The spans of a rendered conversation that are its answers, each with the token that ends it."""

import os
import re
from collections.abc import Callable, Iterable
from contextlib import suppress
from itertools import pairwise
from typing import NamedTuple, TypeAlias

from burstmesh.data.chat_marks import MarkedConversation, Occurrence, Rendering
from burstmesh.data.chat_records import Message, RecordError

RenderMessages: TypeAlias = Callable[[list[Message], bool], Rendering]
"""Takes the messages, and whether to add the generation prompt."""

PROBE_WORD = "\ufdd4"
"""A noncharacter that stands for a message's text in a trial rendering."""
PROBE_PARTS = [{"type": "text", "text": PROBE_WORD}]

_TAG_REMEDY = (
    "enclose each answer and its end token in {% generation %} and {% endgeneration %} in a copy "
    "of the template, and set --chat-template"
)


class Answer(NamedTuple):
    message_index: int
    spans: list[tuple[int, int]]
    end_token: re.Match[str]


class TurnSyntax:
    """The roles that a template gives to special tokens."""

    def __init__(self, special_tokens: Iterable[str], eos_token: str) -> None:
        tokens = sorted({*special_tokens, eos_token}, key=lambda token: (-len(token), token))
        self.token_pattern = re.compile("|".join(map(re.escape, tokens)))
        self._piece_pattern = re.compile(
            self.token_pattern.pattern + r"|<[^<>\s]*>|\[[^\[\]\s]*\]|(?P<word>\w+)|.", re.DOTALL
        )
        self.eos_token, self.end_tokens = eos_token, {eos_token}
        """The latter end a turn wherever they follow its text."""
        self.header_tokens: set[str] = set()
        """They begin a turn, so they end none."""
        self.question: Message = {"role": "user", "content": "?"}
        """A message that the template accepts."""

    def read_question(self, question: Message, text: str, prompted_text: str) -> None:
        """Take the roles from the renderings of `question` alone, whose text is PROBE_WORD."""
        header, _, ending = prompted_text.partition(PROBE_WORD)
        prompt = prompted_text[self.count_common_characters(text, prompted_text) :]
        header_tokens, ending_tokens = map(self.token_pattern.findall, (prompt, ending))
        self.end_tokens |= set(ending_tokens[:1]) - set(header_tokens)
        for token in self.end_tokens:  # The header may follow a default system prompt.
            header = header.rpartition(token)[2]
        header_tokens += self.token_pattern.findall(header) + ending_tokens[1:]
        self.question, self.header_tokens = question, set(header_tokens) - self.end_tokens

    def read_answer(self, text: str) -> None:
        """Take the token that directly follows the second of three texts that are PROBE_WORD."""
        ending = "".join(text.split(PROBE_WORD)[2:3]).lstrip()
        if (token := self.token_pattern.match(ending)) and token[0] not in self.header_tokens:
            self.end_tokens.add(token[0])

    def count_common_characters(self, text: str, other: str) -> int:
        """Return the length of the common prefix, without a part of a tag or a word of `text`."""
        length = len(os.path.commonprefix([text, other[: len(text)]]))  # noqa: RUF071
        if length == len(text):
            return length
        pieces = self._piece_pattern.finditer(text, text.rfind("\n", 0, length) + 1)
        return next(piece.start() for piece in pieces if piece.end() > length)

    def list_prompt_prefixes(self, prompt: str) -> list[str]:
        """Return, longest first, the prefixes of a generation prompt that include its role."""
        pieces = list(self._piece_pattern.finditer(prompt))
        line_length = len(prompt) - len(prompt.lstrip().partition("\n")[2])
        role_stop = next((p.end() for p in pieces if p["word"] and p.end() <= line_length), 0)
        prefixes = (prompt[: piece.end()] for piece in reversed(pieces))
        return [prefix for prefix in prefixes if len(prefix) >= role_stop and prefix.strip()]

    def list_tokens(self, text: str, start: int, stop: int) -> list[re.Match[str]]:
        matches = self.token_pattern.finditer(text, start, stop)
        return [match for match in matches if match[0] not in self.header_tokens]

    def select_end_token(self, tokens: list[re.Match[str]]) -> re.Match[str] | None:
        """Return the last of the first run of `tokens` with a known end token, or else the last.

        The tokens before it may be the syntax of a tool call.
        """
        is_ended = False
        for token, following in pairwise(tokens):
            is_ended |= token[0] in self.end_tokens
            if is_ended and token.end() < following.start():
                return token
        return tokens[-1] if tokens else None


class AnswerFinder:
    """Finds the answers in `rendering`, which is that of all messages of `marked`."""

    def __init__(
        self,
        marked: MarkedConversation,
        rendering: Rendering,
        render_messages: RenderMessages,
        syntax: TurnSyntax,
    ) -> None:
        self._chat, self._syntax, self._render_messages = marked.chat, syntax, render_messages
        self._rendering, self._text = rendering, rendering.text
        self._owners = [segment.message_index for segment in marked.segments]
        """The index of the message of each segment."""
        self._first_occurrences: dict[int, list[Occurrence]] = {}
        """By the index of the message, in the order of the text."""
        for item in sorted(rendering.first_occurrences.values()):
            self._first_occurrences.setdefault(self._get_owner(item), []).append(item)
        self._occurrences = list(rendering.occurrences)
        for index in range(len(self._chat.messages)):
            if index not in self._first_occurrences:
                self._locate_empty_message(index)

    def _locate_empty_message(self, index: int) -> None:
        """Give it an empty occurrence where the text differs from one in which it has content."""
        messages = list(self._chat.messages)
        content = messages[index].get("content") or ""
        if isinstance(content, list):
            messages[index] = messages[index] | {"content": [*content, *PROBE_PARTS]}
        else:
            messages[index] = messages[index] | {"content": content + PROBE_WORD}
        with suppress(RecordError):
            other = self._render_messages(messages, False)
            if (probe_offset := other.text.find(PROBE_WORD)) >= 0:
                earlier = {
                    k: v for k, v in other.first_occurrences.items() if v.stop <= probe_offset
                }
                other = other._replace(first_occurrences=earlier)
                offset, other_offset = self._align_texts(other, len(messages), len(self._text))
                before = other.text[other_offset:probe_offset]
                offset += self._syntax.count_common_characters(before, self._text[offset:])
                self._occurrences.append(item := Occurrence(offset, offset, len(self._owners)))
                self._first_occurrences[index] = [item]
                self._owners.append(index)

    def find_answers(self, has_tags: bool) -> list[Answer]:
        answers, previous_stop = [], 0
        tagged_spans = self._assign_tagged_spans() if has_tags else {}
        for index in self._chat.answer_indices:
            if index not in self._first_occurrences:
                raise _describe_failure(index, "omits it")
            if has_tags and index not in tagged_spans:
                continue  # As in transformers, it is context.
            if has_tags:
                answer = self._find_tagged_answer(index, tagged_spans[index])
            else:
                start = self._find_start(index, previous_stop)
                end_token = self._find_end_token(index)
                answer = Answer(index, [(start, end_token.end())], end_token)
            self._check_answer(index, answer, previous_stop, has_tags)
            answers.append(answer._replace(spans=[s for s in answer.spans if s[0] < s[1]]))
            previous_stop = answer.spans[-1][1]
        if not answers:
            raise _describe_failure(self._chat.answer_indices[0], "has no tags around it")
        return answers

    def _get_owner(self, occurrence: Occurrence) -> int:
        return self._owners[occurrence.segment_index]

    def _list_owners(self, start: int, stop: int) -> set[int]:
        """Return the messages that have text between `start` and `stop`."""
        return {self._get_owner(i) for i in self._occurrences if i.start < stop and start < i.stop}

    def _check_answer(self, index: int, answer: Answer, previous_stop: int, has_tags: bool) -> None:
        """The spans must have all texts of message `index`, and no other text of the record.

        Tags may leave a part of it as context, such as its reasoning.
        """
        if any(self._list_owners(*span) - {index} for span in answer.spans):
            raise _describe_failure(index, "puts other text of the record into it")
        missing_indices = {item.segment_index for item in self._first_occurrences[index]} - {
            item.segment_index
            for start, stop in answer.spans
            for item in self._occurrences
            if start <= item.start and item.stop <= stop
        }
        if (missing_indices and not has_tags) or answer.spans[0][0] < previous_stop:
            raise _describe_failure(index, "puts a part of it outside its turn")

    def _find_bounds(self, index: int) -> tuple[int, int]:
        """Return where the texts of message `index` end, and where the next other text begins."""
        stop = self._first_occurrences[index][-1].stop
        later = (
            item.start
            for owner, items in self._first_occurrences.items()
            for item in items
            if owner != index and item.start >= stop
        )
        return stop, min(later, default=len(self._text))

    def _align_texts(self, other: Rendering, message_count: int, limit: int) -> tuple[int, int]:
        """Return the offsets, here and in `other`, after the last shared text up to `limit`."""
        return max(
            (
                (item.stop, other.first_occurrences[item.segment_index].stop)
                for item in self._rendering.first_occurrences.values()
                if item.stop <= limit
                and item.segment_index in other.first_occurrences
                and 0 <= self._get_owner(item) < message_count
            ),
            default=(0, 0),
        )

    def _find_start(self, index: int, previous_stop: int) -> int:
        """An answer starts after as much of its generation prompt as the conversation has."""
        text, syntax, messages = self._text, self._syntax, self._chat.messages[:index]
        limit = self._first_occurrences[index][0].start
        try:
            prompted = self._render_messages(messages or [syntax.question], True)
        except RecordError:  # Some templates require a user's message.
            prompted = self._render_messages([*messages, syntax.question], True)
            messages = [*messages, syntax.question]
        offset, other_offset = self._align_texts(prompted, index, limit)
        if text.startswith(prompted.text[other_offset:], offset):
            return min(offset + len(prompted.text) - other_offset, limit)

        # The prompt opens a reasoning block, or earlier turns depend on what follows them.
        unprompted = self._render_messages(messages or [syntax.question], False).text
        prompt_start = syntax.count_common_characters(prompted.text, unprompted)
        if text.startswith(ending := prompted.text[other_offset:prompt_start], offset):
            offset += len(ending)
        stops = (i.stop for k in range(index) for i in self._first_occurrences.get(k, []))
        offset = max([offset, previous_stop, *(stop for stop in stops if stop <= limit)])
        # The template may have inserted a turn, such as a system prompt.
        tokens = syntax.list_tokens(text, offset, limit)
        turn_stop = max([offset, *(item.end() for item in tokens if item[0] in syntax.end_tokens)])
        for prefix in syntax.list_prompt_prefixes(prompted.text[prompt_start:]):
            # The prompt itself may have an end token.
            if (start := text.find(prefix, max(offset, turn_stop - len(prefix)), limit)) >= 0:
                return start + len(prefix)
        offset = turn_stop
        if not index and prompted.text == unprompted:
            # Without a generation prompt, it starts with the header that it has after a question.
            with suppress(RecordError):
                other = self._render_messages([syntax.question, self._chat.messages[0]], False)
                if item := other.first_occurrences.get(self._first_occurrences[0][0].segment_index):
                    start = syntax.count_common_characters(unprompted, other.text)
                    if text.endswith(header := other.text[start : item.start], 0, limit):
                        return limit - len(header)
        if not index:  # It may follow a bos_token.
            offset += syntax.count_common_characters(unprompted, text[offset:limit])
        if text[offset:limit].strip():
            raise _describe_failure(index, "does not put the generation prompt before it")
        return offset

    def _find_end_token(self, index: int) -> re.Match[str]:
        """A turn's ending is what follows its text whether or not the conversation continues."""
        text, syntax, messages = self._text, self._syntax, self._chat.messages
        stop, limit = self._find_bounds(index)
        tokens = syntax.list_tokens(text, stop, limit)
        if not tokens:
            raise _describe_missing_end(index)
        is_alone = syntax.select_end_token(tokens) is tokens[0]
        if (
            is_alone
            and tokens[0][0] in syntax.end_tokens
            and not text[stop : tokens[0].start()].strip()
        ):
            return tokens[0]
        is_last = index == len(messages) - 1
        try:
            other = self._render_messages(
                messages[: index + 1] + [syntax.question] * is_last, False
            )
        except RecordError:
            if not is_last:
                raise
            other = self._rendering
        offset, other_offset = self._align_texts(other, index + 1, stop)
        length = syntax.count_common_characters(text[offset:limit], other.text[other_offset:])
        common_stop = max(offset + length, stop)
        common_tokens = [item for item in tokens if item.end() <= common_stop]
        end_token = syntax.select_end_token(common_tokens)
        if end_token and any(item[0] in syntax.end_tokens for item in common_tokens):
            return end_token

        # The last turn may end with another token than earlier ones.
        rest = [item for item in tokens if item.end() > common_stop]
        other_rest = syntax.list_tokens(other.text, other_offset + length, len(other.text))
        if rest and (is_last or (other_rest and not text[common_stop : rest[0].start()].strip())):
            if not end_token:
                return rest[0]
            starts = [items[0].start() for items in (rest, other_rest) if items]
            if starts == [common_stop, other_offset + length]:
                last, earlier = (rest[0], other_rest[0]) if is_last else (other_rest[0], rest[0])
                # An eos_token may also end the whole conversation, after the turn.
                if earlier[0] in syntax.end_tokens or last[0] != syntax.eos_token:
                    return rest[0]
        if end_token and not text[end_token.end() : common_stop].strip():
            return end_token
        raise _describe_missing_end(index)

    def _assign_tagged_spans(self) -> dict[int, list[tuple[int, int]]]:
        """Return the tagged spans by the index of their message."""
        spans: dict[int, list[tuple[int, int]]] = {}
        for start, stop in self._rendering.tagged_spans:
            for owner in self._list_owners(start, stop) or self._find_neighbor(start, stop):
                spans.setdefault(owner, []).append((start, stop))
        return spans

    def _find_neighbor(self, start: int, stop: int) -> set[int]:
        """Return the message, if any, whose header or ending is a span without a record's text."""
        items = [item for k, items in self._first_occurrences.items() if k >= 0 for item in items]
        before = max((item for item in items if item.stop <= start), default=None)
        after = min((item for item in items if item.start >= stop), default=None)
        owners = [self._get_owner(item) for item in (before, after) if item]
        if before and self._syntax.list_tokens(self._text, before.stop, start):
            owners.reverse()
        return set([i for i in owners if self._chat.messages[i]["role"] == "assistant"][:1])

    def _find_tagged_answer(self, index: int, spans: list[tuple[int, int]]) -> Answer:
        """The end token is a target even if the tags end before it."""
        text, syntax, (text_stop, _) = self._text, self._syntax, self._find_bounds(index)
        tokens = [
            token
            for start, stop in spans
            for token in syntax.token_pattern.finditer(text, max(start, text_stop), stop)
        ]
        endings = [token for token in tokens if token[0] not in syntax.header_tokens]
        if any(token[0] in syntax.end_tokens for token in endings):
            return Answer(index, spans, syntax.select_end_token(endings) or endings[-1])
        try:
            end_token = self._find_end_token(index)
        except RecordError:
            # Some models end an answer with the header of the next turn.
            if not tokens or text[tokens[-1].end() : spans[-1][1]].strip():
                raise
            end_token = tokens[-1]
        if not any(start <= end_token.start() and end_token.end() <= stop for start, stop in spans):
            position = max(sum(start <= end_token.start() for start, _ in spans) - 1, 0)
            if spans[position][1] < end_token.start():  # The text between them is context.
                spans.insert(position + 1, end_token.span())
            else:
                spans[position] = (spans[position][0], end_token.end())
        return Answer(index, spans, end_token)


def _describe_failure(index: int, cause: str) -> RecordError:
    return RecordError(
        f"cannot find the answer in message {index + 1}: the chat template {cause}; {_TAG_REMEDY}"
    )


def _describe_missing_end(index: int) -> RecordError:
    return RecordError(
        f"the chat template does not end the answer in message {index + 1} with a special token "
        "of its own, so the model would not learn to stop; name that token with --eos-token if "
        f"it is not special, or {_TAG_REMEDY}"
    )
