"""The checks by which prepare format 4 skipped chat records. They are frozen.

That format recorded only the number of such records. So these checks alone tell a record that its
parts rightly lack from one that has been added or repaired since. They never determine a token.
"""

import os
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import accumulate
from typing import Any

from burstmesh.data.chat_marks import GENERATION_MARK
from burstmesh.data.chat_records import MESSAGES_FIELD, Conversation, Message, RecordError
from burstmesh.data.passages import Spans

_PLACEHOLDER = re.compile("\ufdd0([0-9]+)\ufdd3")
_BASIC_FIELDS = {"role", "content", "name", "tool_call_id"}
_SKIPPED_REASON = "the earlier release that prepared this text did not accept the record"


def restore_messages(
    record: dict[str, Any], field: str | None, chat: Conversation
) -> list[Message]:
    """Return the messages of `record` as version 4 read them. `chat` is the parsed `record`."""
    if chat.is_text_pair:
        return chat.messages
    items = record.get(field or MESSAGES_FIELD) or record["prompt"] + record["completion"]
    messages = []
    for item in [{"role": "system", "content": record.get("system")}, *items][
        -len(chat.messages) :
    ]:
        message = {k: v for k, v in item.items() if v is not None and k != "weight"}
        if isinstance(content := message.get("content"), list):
            message["content"] = "".join(part["text"] for part in content)
        elif content is None and not message.get("tool_calls"):
            raise RecordError(_SKIPPED_REASON)
        messages.append(message)
    return messages


class Version4Checker:
    """`render_text` takes variables, messages, add_generation_prompt and the generation mark."""

    def __init__(
        self, render_text: Callable[..., str], has_tags: bool, special_token: re.Pattern[str]
    ) -> None:
        self._render_text, self._has_tags = render_text, has_tags
        self._get_skeleton = lru_cache(maxsize=1024)(self._build_skeleton)
        self._end_token = ""
        with suppress(RecordError):
            chat = _create_placeholders(("user", "assistant"), ())
            suffix = self._render_prefix(chat, 2).partition(chat.messages[1]["content"])[2]
            self._end_token = match[0] if (match := special_token.search(suffix)) else ""

    def check_conversation(self, chat: Conversation) -> None:
        """Raise RecordError if version 4 did."""
        with suppress(RecordError):
            marked_text = self._render_text(chat.variables, chat.messages, False, GENERATION_MARK)
            text, spans = _split_marked_text(marked_text)
            if not self._has_tags:
                spans = self._fill_skeleton(chat, text) or self._derive_spans(chat, text)
            elif len(chat.answer_indices) < sum(m["role"] == "assistant" for m in chat.messages):
                answers = self._derive_spans(chat, text)
                spans = [s for s in spans if any(s[0] < b and a < s[1] for a, b in answers)]
            if any(start < stop for start, stop in spans) and not self._has_omission(chat, text):
                return
        raise RecordError(_SKIPPED_REASON)

    def _render_prefix(self, chat: Conversation, count: int, has_prompt: bool = False) -> str:
        return self._render_text(chat.variables, chat.messages[:count], has_prompt, "")

    def _has_omission(self, chat: Conversation, text: str) -> bool:
        roles, rendered_indices = tuple(item["role"] for item in chat.messages), set[int]()
        with suppress(RecordError):
            placeholder_text = self._render_prefix(_create_placeholders(roles, ()), len(roles))
            rendered_indices = set(map(int, _PLACEHOLDER.findall(placeholder_text)))
        for index, message in enumerate(chat.messages):
            ending = (content := message.get("content", "")).rstrip()[-16:]
            if (
                ending not in text
                and re.split("[^A-Za-z0-9]+", ending.rstrip(".!?"))[-1] not in text
            ):
                return True
            alterations = [
                message | {key: calls}
                for key in filter(message.get, ("tool_calls", "function_call"))
                for calls in _alter_calls(message[key])
            ]
            basic_message = {k: v for k, v in message.items() if k in _BASIC_FIELDS or not v}
            if content.strip() and index not in rendered_indices:
                alterations.append(message | {"content": content + "."})
            elif not content.strip() and basic_message != message:
                alterations.append(basic_message)
            for altered in alterations:
                messages = [*chat.messages[:index], altered, *chat.messages[index + 1 :]]
                with suppress(RecordError):
                    if self._render_text(chat.variables, messages, False, "") == text:
                        return True
        return False

    def _derive_spans(self, chat: Conversation, text: str) -> Spans:
        spans, end_token = [], self._end_token
        for index in chat.answer_indices:
            prompt = self._render_prefix(chat, index, True)
            start = len(os.path.commonprefix([prompt, text]))  # noqa: RUF071
            if start < len(prompt) and start <= len(self._render_prefix(chat, index)):
                raise RecordError(_SKIPPED_REASON)
            if text.startswith(turn := self._render_prefix(chat, index + 1)):
                offset = turn.rfind(end_token, start)
                spans.append((start, len(turn) if offset < 0 else offset + len(end_token)))
            elif end_token and end_token in text[start:] and turn.count(end_token, start) == 1:
                spans.append((start, text.index(end_token, start) + len(end_token)))
            else:
                raise RecordError(_SKIPPED_REASON)
        return spans

    def _build_skeleton(self, roles: tuple[str, ...], answer_indices: tuple[int, ...]) -> str:
        """Return a format string of the contents, with generation marks, or "" if there is none."""
        with suppress(RecordError):
            chat = _create_placeholders(roles, answer_indices)
            text = self._render_prefix(chat, len(roles))
            for start, stop in reversed(self._derive_spans(chat, text)):
                text = GENERATION_MARK.join([text[:start], text[start:stop], text[stop:]])
            return _PLACEHOLDER.sub(r"{\1}", text.replace("{", "{{").replace("}", "}}"))
        return ""

    def _fill_skeleton(self, chat: Conversation, text: str) -> Spans | None:
        roles = tuple(message["role"] for message in chat.messages)
        skeleton = self._get_skeleton(roles, tuple(chat.answer_indices))
        contents = [message.get("content", "") for message in chat.messages]
        for values in (contents, map(str.strip, contents)):
            filled_text, spans = _split_marked_text(skeleton.format(*values))
            if filled_text == text:
                return spans
        return None


def _create_placeholders(roles: tuple[str, ...], answer_indices: tuple[int, ...]) -> Conversation:
    messages = [{"role": role, "content": f"\ufdd0{i}\ufdd3"} for i, role in enumerate(roles)]
    return Conversation(messages, list(answer_indices), {})


def _split_marked_text(marked_text: str) -> tuple[str, Spans]:
    pieces = marked_text.split(GENERATION_MARK)
    offsets = list(accumulate(map(len, pieces)))
    return "".join(pieces), list(zip(offsets[::2], offsets[1::2], strict=False))


def _alter_calls(value: Any) -> Iterator[Any]:
    """Yield copies of `value` in which one call has another name, or other arguments."""
    if isinstance(value, list):
        for index, call in enumerate(value):
            yield from ([*value[:index], v, *value[index + 1 :]] for v in _alter_calls(call))
    elif not isinstance(value, dict):
        yield f"{value}_"
    else:
        for key in filter(value.get, ("function", "name", "arguments")):
            is_object = key == "arguments" and isinstance(value[key], dict)
            yield from (value | {key: v} for v in ([{}] if is_object else _alter_calls(value[key])))
