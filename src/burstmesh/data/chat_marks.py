"""Marks that show where a chat template puts each text of a record, and which texts it omits.

A record is rendered as it is, and again with noncharacters around its texts. The marks count only
if the second rendering without them equals the first. See journal/chat-corpora.md.
"""

import json
import re
from collections.abc import Callable, Iterator
from typing import Any, Literal, NamedTuple

from burstmesh.data.chat_records import (
    CALL_FIELDS,
    EMPTY_JSON_VALUES,
    REASONING_FIELDS,
    Conversation,
    Message,
    RecordError,
)

TEXT_MARK = "\ufdd0\ufdd2"
"""Interrupts a special token which a message spells, so that it stays text."""
GENERATION_MARK = "\ufdd0\ufdd1"
"""Encloses the output of each `{% generation %}` block."""
NO_MESSAGE = -1

_POSITION_MARK = re.compile("\ufdd0(?:([0-9]+)\ufdd3|\ufdd1)")
"""Mark 2n precedes segment n, and mark 2n + 1 follows it."""
_ANY_MARK = re.compile("\ufdd0(?:[0-9]+\ufdd3|[\ufdd1\ufdd2])")
_ESCAPED_MARK = re.compile(r"\\ufdd0([0-9]*)\\ufdd([123])")
"""As printed by `repr`, or in ASCII JSON."""
_OTHER_TEXT_FIELDS = ("refusal", "tool_plan", "function_calls", "functions", "tool_responses")
_METADATA_FIELDS = ("role", "name", "id", "tool_call_id", "call_id", "type", "index", "status")
_ARGUMENT_ALIASES = ("args", "input", "parameters")
KNOWN_FIELDS = {
    *("content", "reasoning_details", *_METADATA_FIELDS),
    *(*REASONING_FIELDS, *CALL_FIELDS, *_OTHER_TEXT_FIELDS),
}
"""The fields of a message that `MarkedConversation` checks, or that have no text."""

_Kind = Literal["required", "optional", "json", "part type"]


class Segment(NamedTuple):
    """A part of a record's string, without surrounding whitespace or an operand of the template."""

    message_index: int
    subject: str
    """What an error calls the string."""
    text: str
    kind: _Kind


class Occurrence(NamedTuple):
    start: int
    stop: int
    segment_index: int


class Rendering(NamedTuple):
    text: str
    """It has no marks but TEXT_MARK."""
    occurrences: list[Occurrence]
    """Of whole segments, in the order of their ends."""
    first_occurrences: dict[int, Occurrence]
    """By the index of the segment."""
    tagged_spans: list[tuple[int, int]]


class _MarkedText(str):
    """Equals its text without marks, since templates compare names and whole messages."""

    def __eq__(self, other: object) -> bool:
        return isinstance(other, str) and remove_marks(self) == remove_marks(other)

    def __ne__(self, other: object) -> bool:
        return not self == other

    def __hash__(self) -> int:
        return hash(remove_marks(self))


def remove_marks(text: str) -> str:
    return _ANY_MARK.sub("", str(text))


def remove_segment_marks(text: str) -> str:
    """Keep only GENERATION_MARK."""
    return GENERATION_MARK.join(map(remove_marks, _unescape_marks(text).split(GENERATION_MARK)))


def _unescape_marks(text: str) -> str:
    return _ESCAPED_MARK.sub(lambda match: f"\ufdd0{match[1]}{chr(0xFDD0 + int(match[2]))}", text)


def parse_rendering(marked_text: str) -> Rendering:
    pieces = _POSITION_MARK.split(_unescape_marks(marked_text))
    offset, starts, occurrences, tag_offsets = 0, {}, [], []
    for piece, number in zip(pieces[::2], pieces[1::2], strict=False):
        offset += len(piece)
        if number is None:
            tag_offsets.append(offset)
            continue
        index, is_end = divmod(int(number), 2)
        if not is_end:
            starts[index] = offset
        elif index in starts:
            occurrences.append(Occurrence(starts.pop(index), offset, index))
    first_occurrences = {item.segment_index: item for item in reversed(occurrences)}
    tagged_spans = list(zip(tag_offsets[::2], tag_offsets[1::2], strict=False))
    return Rendering("".join(pieces[::2]), occurrences, first_occurrences, tagged_spans)


def map_strings(value: Any, convert: Callable[[str], str], includes_keys: bool = True) -> Any:
    if isinstance(value, str):
        return convert(value)
    if isinstance(value, dict):
        return {
            convert(key) if includes_keys and isinstance(key, str) else key: map_strings(
                item, convert, includes_keys
            )
            for key, item in value.items()
        }
    if isinstance(value, list):
        return [map_strings(item, convert, includes_keys) for item in value]
    return value


class MarkedConversation:
    """`chat` with marks. None encloses an operand, such as the "</think>" at which it is cut."""

    def __init__(self, chat: Conversation, operand_pattern: re.Pattern[str]) -> None:
        self._operand_pattern, self._answer_indices = operand_pattern, set(chat.answer_indices)
        self.segments: list[Segment] = []
        self._shared_indices: dict[tuple[int, str], int] = {}
        self._markless_indices: set[int] = set()
        """The messages whose content consists of operands."""
        messages = [self._mark_message(*item) for item in enumerate(chat.messages)]
        variables = dict(chat.variables)
        for name, mark_item in (("tools", self._mark_tool), ("documents", self._mark_document)):
            if variables.get(name):
                variables[name] = list(map(mark_item, variables[name]))
        self.chat = chat._replace(messages=messages, variables=variables)

    def check_omissions(
        self, rendering: Rendering, render_messages: Callable[[list[Message]], Rendering]
    ) -> None:
        """Refuse a `rendering` of `self.chat` that lacks a value, or has one in the wrong form."""
        text = rendering.text
        for index, segment in enumerate(self.segments):
            start, stop, _ = rendering.first_occurrences.get(index, (0, 0, 0))
            if segment.kind == "part type" and stop:
                raise RecordError(
                    f"the chat template does not take a list as the 'content' of "
                    f"{self._name_message(segment.message_index)}; join its parts into one string"
                )
            if segment.kind == "json" and (
                text[start:stop] != segment.text or text[start - 1] == '"'
            ):
                raise RecordError(
                    f"the chat template omits or quotes {segment.subject}"
                    f"{self._name_message(segment.message_index)}; make its 'arguments' an object"
                )
            # A template may escape a text, or change its whitespace.
            if segment.kind == "required" and (
                stop - start < len(segment.text)
                and len("".join(text[start:stop].split())) < len("".join(segment.text.split()))
            ):
                raise self._describe_omission(segment.message_index, segment.subject)
        messages = self.chat.messages
        for index, message in enumerate(messages):
            for subject, altered in self._alter_markless_values(index, message):
                try:
                    other = render_messages([*messages[:index], altered, *messages[index + 1 :]])
                except RecordError:
                    continue
                if other.text == text:
                    raise self._describe_omission(index, subject)

    def _mark_text(
        self,
        text: str,
        message_index: int,
        subject: str,
        kind: _Kind = "required",
        is_shared: bool = False,
        has_optional_start: bool = False,
    ) -> str:
        """Equal segments with `is_shared` get one mark."""
        pieces = [text] if kind in ("json", "part type") else self._operand_pattern.split(text)
        for position in range(0, len(pieces), 2):
            if not (core := pieces[position].strip()):
                continue
            index = len(self.segments)
            if is_shared:
                index = self._shared_indices.setdefault((message_index, core), index)
            if index == len(self.segments):
                is_optional = has_optional_start and position + 1 < len(pieces)
                segment_kind = "optional" if is_optional else kind
                self.segments.append(Segment(message_index, subject, core, segment_kind))
            marked = f"\ufdd0{2 * index}\ufdd3{core}\ufdd0{2 * index + 1}\ufdd3"
            pieces[position] = pieces[position].replace(core, marked, 1)
        return _MarkedText("".join(pieces))

    def _mark_value(self, value: Any, *arguments: Any, **options: Any) -> Any:
        return map_strings(value, lambda text: self._mark_text(text, *arguments, **options), False)

    def _mark_message(self, index: int, message: Message) -> Message:
        # Templates remove the reasoning of earlier turns, as in inference. Context may lose it.
        is_context = message["role"] == "assistant" and index not in self._answer_indices
        marked, segment_count = dict(message), len(self.segments)
        if isinstance(content := message.get("content"), str):
            marked["content"] = self._mark_text(content, index, "", has_optional_start=is_context)
            if content.strip() and len(self.segments) == segment_count:
                self._markless_indices.add(index)
        elif content:
            marked["content"] = [
                {
                    "type": self._mark_text(part["type"], index, "", "part type"),
                    "text": self._mark_text(part["text"], index, "", has_optional_start=is_context),
                }
                for part in content
            ]
        kind: _Kind = "optional" if is_context else "required"
        details = _list_reasoning_details(message)

        def mark_detail(text: str) -> str:
            subject = "'reasoning_details' in "
            return self._mark_text(text, index, subject, kind) if text in details else text

        for key, value in message.items():
            if key in REASONING_FIELDS:
                is_repeated = isinstance(content, str) and str(value).strip() in content
                own_kind = "optional" if is_repeated else kind
                marked[key] = self._mark_value(value, index, "the reasoning of ", own_kind, True)
            elif key == "reasoning_details":
                marked[key] = map_strings(value, mark_detail, False)
            elif key in CALL_FIELDS:
                marked[key] = self._mark_calls(value, index, f"a part of {key!r} in ")
            elif key in _OTHER_TEXT_FIELDS and value not in EMPTY_JSON_VALUES:
                empty = "" if content else "the empty "
                marked[key] = self._mark_value(value, index, f"{key!r} in {empty}")
        return marked

    def _mark_calls(self, value: Any, index: int, subject: str) -> Any:
        if isinstance(value, list):
            return [self._mark_calls(call, index, subject) for call in value]
        marked, argument_keys = dict(value), _list_argument_keys(value)
        for key, item in value.items():
            if key == "function":
                marked[key] = self._mark_calls(item, index, subject)
            elif key == "arguments" and isinstance(item, str):
                marked[key] = self._mark_text(item, index, subject, "json")
            elif key in argument_keys or (key == "name" and "function" not in value):
                marked[key] = self._mark_value(item, index, subject)
        return marked

    def _mark_tool(self, tool: dict[str, Any]) -> dict[str, Any]:
        """Templates summarize a definition in their own ways, so only its name is required."""
        if isinstance(function := tool.get("function"), dict):
            return tool | {"function": self._mark_tool(function)}
        key = "name" if "name" in tool else next(iter(tool), "")
        subject = f"the definition of {tool.get(key)!r:.40} in 'tools'"
        return {
            name: self._mark_value(item, NO_MESSAGE, subject, is_shared=True)
            if name == key
            else item
            for name, item in tool.items()
        }

    def _mark_document(self, document: dict[str, Any]) -> dict[str, Any]:
        """Its text is its longest string. The others are metadata."""
        texts = {key: value for key, value in document.items() if isinstance(value, str)}
        keys = ["text"] if "text" in texts else sorted(texts, key=lambda k: len(texts[k]))[-1:]
        subject = "a text in 'documents'"
        return document | {key: self._mark_text(texts[key], NO_MESSAGE, subject) for key in keys}

    def _alter_markless_values(self, index: int, message: Message) -> Iterator[tuple[str, Message]]:
        """A value that cannot have a mark is omitted if another value gives the same text."""
        if index in self._markless_indices:
            yield "", message | {"content": message["content"] + "x"}
        for key in CALL_FIELDS:
            for altered in _alter_arguments(message.get(key)):
                yield f"a part of {key!r} in ", message | {key: altered}
        if isinstance(content := message.get("content") or "", str) and not content.strip():
            known_keys = ("content", *_METADATA_FIELDS, *REASONING_FIELDS)
            keys = [key for key, value in message.items() if value and key not in known_keys]
            if keys and message.keys().isdisjoint(CALL_FIELDS):
                yield f"{keys} in the empty ", {k: v for k, v in message.items() if k not in keys}

    def _name_message(self, index: int) -> str:
        return f"message {index + 1}, which has the role {self.chat.messages[index]['role']!r}"

    def _describe_omission(self, index: int, subject: str) -> RecordError:
        remedy = "remove that from the record, or set --chat-template to a template that renders it"
        if index == NO_MESSAGE:
            return RecordError(f"the chat template omits {subject}; {remedy}")
        if index in self._answer_indices and index < len(self.chat.messages) - 1:
            remedy += (
                '. If it renders reasoning only in the last turn, give earlier answers "weight": '
                "0, and end a record of its own with each"
            )
        return RecordError(
            f"the chat template omits {subject}{self._name_message(index)}; {remedy}"
        )


def _decode_string(value: Any) -> Any:
    """Return the value that a JSON string holds, and any other `value` as it is."""
    try:
        return json.loads(remove_marks(value)) if isinstance(value, str) else value
    except ValueError:
        return value


def _list_reasoning_details(message: Message) -> list[str]:
    """Return the strings of its "reasoning_details" with a text that no other field repeats."""
    details = message.get("reasoning_details")
    if isinstance(details, str) and isinstance(items := _decode_string(details), list):
        return [details] if _list_reasoning_details(message | {"reasoning_details": items}) else []
    texts = [
        item.get("text") or item.get("summary") if isinstance(item, dict) else item
        for item in (details if isinstance(details, list) else [details])
    ]
    others = [str(message.get(key)) for key in ("content", *REASONING_FIELDS) if details]
    return [t for t in texts if isinstance(t, str) and not any(t.strip() in o for o in others)]


def _list_argument_keys(call: dict[str, Any]) -> list[str]:
    """In a call without "arguments", any other value than its metadata may hold them."""
    if (arguments := call.get("function", call).get("arguments")) is None:
        return [key for key in call if key not in ("function", *_METADATA_FIELDS)]
    aliases = [key for key in _ARGUMENT_ALIASES if key in call]
    keys = [key for key in aliases if _decode_string(call[key]) != _decode_string(arguments)]
    return ["arguments", *keys] if "arguments" in call else keys


def list_unknown_call_keys(value: Any) -> set[str]:
    """Return the keys of the calls in `value` that have a value and that no check covers."""
    if isinstance(value, list):
        return set().union(*map(list_unknown_call_keys, value))
    if not value:
        return set()
    known_keys = ("function", *_METADATA_FIELDS, *_ARGUMENT_ALIASES, *_list_argument_keys(value))
    keys = {key for key, item in value.items() if item and key not in known_keys}
    return keys | list_unknown_call_keys(value.get("function"))


def remove_call_key(value: Any, key: str) -> Any:
    """Return a copy of the calls in `value` without `key`."""
    if isinstance(value, list):
        return [remove_call_key(call, key) for call in value]
    return {
        name: remove_call_key(item, key) if name == "function" else item
        for name, item in value.items()
        if name != key
    }


def _alter_arguments(value: Any) -> Iterator[Any]:
    """Yield copies of the calls in `value`, in which one argument has other numbers or booleans.

    Other copies lack a key that holds arguments, unless it is the standard one.
    """
    if isinstance(value, list):
        for index, call in enumerate(value):
            yield from ([*value[:index], v, *value[index + 1 :]] for v in _alter_arguments(call))
    elif value:
        yield from (value | {"function": v} for v in _alter_arguments(value.get("function")))
        for key in _list_argument_keys(value):
            if (key != "arguments" or "function" in value) and _decode_string(value[key]):
                yield {name: item for name, item in value.items() if name != key}
            if isinstance(arguments := value[key], dict):
                others = [arguments | {k: _alter_numbers(v)} for k, v in arguments.items()]
            else:
                others = [_alter_numbers(arguments)]
            yield from (value | {key: other} for other in others if other != arguments)


def _alter_numbers(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _alter_numbers(item) for key, item in value.items()}
    if isinstance(value, list):
        return list(map(_alter_numbers, value))
    return type(value)(not value) if isinstance(value, int | float) else value
