"""The text of a conversation, and the spans of its answers in that text."""

import os
import re
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import lru_cache
from itertools import accumulate
from typing import Any

from burstmesh.data.chat_records import Conversation, Message, RecordError, parse_conversation
from burstmesh.data.chat_template import GENERATION_MARK, compile_template, read_chat_template
from burstmesh.data.passages import Passage, Spans
from burstmesh.data.prepare_state import ChatFormat, PrepareOptions
from burstmesh.data.text import replace_surrogates
from burstmesh.data.tokenizer import (
    is_tokenizer_file,
    load_tokenizer,
    read_tokenizer_config,
    select_default_separator,
    select_separator,
    train_tokenizer,
)
from burstmesh.errors import InputError

TEXT_MARK = "\ufdd0\ufdd2"
"""Noncharacters that interrupt a special token which a message spells, so that it stays text."""

_GENERATION_TAG = re.compile(r"\{%[-+]?\s*generation\s*[-+]?%\}")
_PLACEHOLDER = re.compile("\ufdd0([0-9]+)\ufdd3")
_COMPARED_CHARACTERS = 16
_BASIC_FIELDS = {"role", "content", "name", "tool_call_id"}


class ChatRenderer:
    """Turns records into passages. An answer is what the template's generation tags enclose.

    Without those, it extends from the end of the generation prompt to the end of its turn.
    """

    def __init__(self, options: PrepareOptions) -> None:
        self._options, source = options, options.tokenizer
        model = source if source and not is_tokenizer_file(source) else None
        location = options.chat_template or model
        self.template = read_chat_template(location) if location else None
        self._render_template: Callable[[dict[str, Any]], str] | None = None
        if self.template:
            self._render_template = compile_template(self.template, str(location))
        elif options.chat_template:
            raise InputError(f"--chat-template {location} has no chat template")
        self._has_tags = bool(_GENERATION_TAG.search(self.template or ""))

        tokenizer = load_tokenizer(source) if source else train_tokenizer([], 0, options.eos_token)
        config = read_tokenizer_config(name) if (name := model or location) else {}
        self._token_variables = {
            key: value["content"] if isinstance(value, dict) else value
            for key, value in config.items()
            if key.endswith("_token") and isinstance(value, str | dict)
        }
        if not config and "bos_token" in (self.template or ""):
            raise InputError(
                f"the chat template of {location} uses bos_token, which only a "
                "tokenizer_config.json names; set --tokenizer to a directory that has that file"
            )
        self._eos_token: str = (
            options.eos_token
            or self._token_variables.get("eos_token")
            or select_default_separator(tokenizer, source)
        )
        self._token_variables["eos_token"] = select_separator(tokenizer, self._eos_token)
        tokens = [t.content for t in tokenizer.get_added_tokens_decoder().values() if t.special]
        patterns = map(re.escape, sorted(tokens, key=len, reverse=True))
        self._special_token = re.compile("|".join(patterns) or "(?!)")
        encoding = tokenizer.encode(self._eos_token)
        self._text_prefix = "".join(encoding.tokens[: [*encoding.special_tokens_mask, 0].index(0)])
        """The special tokens that the tokenizer puts before a prompt."""
        self._get_skeleton = lru_cache(maxsize=1024)(self._build_skeleton)
        self._get_rendered_indices = lru_cache(maxsize=1024)(self._find_rendered_indices)
        self.turn_end_token = self._find_turn_end_token()
        """The special token that follows an answer, if any."""

    def describe_format(self) -> ChatFormat:
        variables = {k: v for k, v in self._token_variables.items() if k in (self.template or "")}
        stop_tokens = dict.fromkeys(filter(None, [self.turn_end_token, self._eos_token]))
        return ChatFormat(self.template, variables, list(stop_tokens))

    def render_record(self, record: dict[str, Any]) -> Passage | None:
        if not (chat := parse_conversation(record, self._options.field)):
            return None
        messages, variables = self._escape_text(chat.messages), self._escape_text(chat.variables)
        chat = Conversation(messages, chat.answer_indices, variables, chat.is_text_pair)
        if chat.is_text_pair and not self._options.chat_template:
            *prompts, completion = self._text_prefix, *(item["content"] for item in messages)
            text = "".join(prompts) + completion.removesuffix(self._eos_token) + self._eos_token
            return Passage(text, True, True, 0, answer_spans=[(sum(map(len, prompts)), len(text))])
        text, spans = _remove_marks(self._render_messages(chat, len(messages)))
        self._check_omissions(chat, text)
        if not self._has_tags:
            spans = self._fill_skeleton(chat, text) or self._derive_spans(chat, text)
        elif len(chat.answer_indices) < sum(item["role"] == "assistant" for item in messages):
            answers = self._derive_spans(chat, text)
            spans = [
                s for s in spans if any(s[0] < stop and start < s[1] for start, stop in answers)
            ]
        if not any(start < stop for start, stop in spans):
            raise RecordError("the chat template marks no text of this conversation as an answer")
        return Passage(text, True, True, 0, answer_spans=spans)

    def _escape_text(self, value: Any) -> Any:
        if isinstance(value, str):
            if TEXT_MARK[0] in value:
                raise RecordError("the conversation contains the noncharacter U+FDD0")
            if not self._options.keep_special_tokens and self._special_token.search(value):
                value = self._special_token.sub(lambda m: m[0][0] + TEXT_MARK + m[0][1:], value)
            return value if value.isascii() else replace_surrogates(value)
        if isinstance(value, dict):
            return {
                key if key in _BASIC_FIELDS else self._escape_text(key): self._escape_text(item)
                for key, item in value.items()
            }
        return list(map(self._escape_text, value)) if isinstance(value, list) else value

    def _render_messages(self, chat: Conversation, count: int, has_prompt: bool = False) -> str:
        """Render the first `count` messages, and with `has_prompt` the start of an answer."""
        if not self._render_template:
            raise InputError(
                "the tokenizer has no chat template; set --chat-template to a Jinja file, or to a "
                "model that has one"
            )
        arguments = {"messages": chat.messages[:count], "add_generation_prompt": has_prompt}
        return self._render_template(
            {
                "tools": None,
                "documents": None,
                **self._token_variables,
                **chat.variables,
                **arguments,
            }
        )

    def _check_omissions(self, chat: Conversation, text: str) -> None:
        """The template omits a value if the conversation gives the same `text` with another one."""
        messages = chat.messages
        rendered_indices = self._get_rendered_indices(tuple(item["role"] for item in messages))
        for index, message in enumerate(messages):
            content = message.get("content", "")
            if not _contains_ending(text, content):
                raise _describe_omission(index, message, "")
            alterations = list(_alter_other_fields(message))
            if index not in rendered_indices and content.strip():
                alterations.append(("", message | {"content": content + "."}))
            for subject, altered in alterations:
                other = chat._replace(messages=[*messages[:index], altered, *messages[index + 1 :]])
                try:
                    other_text = self._render_messages(other, len(messages))
                except RecordError:
                    continue
                if other_text.replace(GENERATION_MARK, "") == text:
                    raise _describe_omission(index, message, subject)

    def _find_rendered_indices(self, roles: tuple[str, ...]) -> set[int]:
        """Return the messages whose content appears in a conversation with these `roles`."""
        with suppress(RecordError):
            text = self._render_messages(_create_placeholders(roles, ()), len(roles))
            return set(map(int, _PLACEHOLDER.findall(text)))
        return set()

    def _find_turn_end_token(self) -> str | None:
        with suppress(RecordError, InputError):
            chat = _create_placeholders(("user", "assistant"), (1,))
            suffix = self._render_messages(chat, 2).partition(chat.messages[1]["content"])[2]
            if match := self._special_token.search(suffix):
                return match[0]
        return None

    def _derive_spans(self, chat: Conversation, text: str) -> Spans:
        """Find each answer in `text` by rendering the conversation up to its start and its end."""
        spans, end_token = [], self.turn_end_token
        for index in chat.answer_indices:
            start = len(
                prompt := self._render_messages(chat, index, True).replace(GENERATION_MARK, "")
            )
            if not text.startswith(prompt):
                # Only the generation prompt itself may differ, as one that opens a reasoning block.
                start = len(os.path.commonprefix([prompt, text]))  # noqa: RUF071
                if start <= len(self._render_messages(chat, index).replace(GENERATION_MARK, "")):
                    raise _describe_underivable_span(index, "the messages before it")
            turn = self._render_messages(chat, index + 1).replace(GENERATION_MARK, "")
            if text.startswith(turn):
                stop = len(turn)
                if end_token and (offset := turn.rfind(end_token, start)) >= 0:
                    stop = offset + len(end_token)
            elif end_token and end_token in text[start:] and turn.count(end_token, start) == 1:
                stop = text.index(end_token, start) + len(end_token)
            else:
                raise _describe_underivable_span(index, "that message")
            spans.append((start, stop))
        return spans

    def _build_skeleton(self, roles: tuple[str, ...], answer_indices: tuple[int, ...]) -> str:
        """Return a format string of the contents, with generation marks, or "" if there is none."""
        chat = _create_placeholders(roles, answer_indices)
        try:
            text = self._render_messages(chat, len(roles))
            for start, stop in reversed(self._derive_spans(chat, text)):
                text = GENERATION_MARK.join([text[:start], text[start:stop], text[stop:]])
        except RecordError:
            return ""
        return _PLACEHOLDER.sub(r"{\1}", text.replace("{", "{{").replace("}", "}}"))

    def _fill_skeleton(self, chat: Conversation, text: str) -> Spans | None:
        """Return the spans of the skeleton for these roles, if that reproduces `text`."""
        roles = tuple(message["role"] for message in chat.messages)
        skeleton = self._get_skeleton(roles, tuple(chat.answer_indices))
        contents = [message.get("content", "") for message in chat.messages]
        for values in (contents, map(str.strip, contents)):
            filled_text, spans = _remove_marks(skeleton.format(*values))
            if filled_text == text:
                return spans
        return None


def _create_placeholders(roles: tuple[str, ...], answer_indices: tuple[int, ...]) -> Conversation:
    messages = [{"role": role, "content": f"\ufdd0{i}\ufdd3"} for i, role in enumerate(roles)]
    return Conversation(messages, list(answer_indices), {})


def _remove_marks(marked_text: str) -> tuple[str, Spans]:
    pieces = marked_text.split(GENERATION_MARK)
    offsets = list(accumulate(map(len, pieces)))
    return "".join(pieces), list(zip(offsets[::2], offsets[1::2], strict=False))


def _contains_ending(text: str, content: str) -> bool:
    """Only the end of `content` is compared, since a template may remove its reasoning."""
    ending = content.rstrip()[-_COMPARED_CHARACTERS:]
    return ending in text or re.split(r"[^A-Za-z0-9]+", ending.rstrip(".!?"))[-1] in text


def _alter_other_fields(message: Message) -> Iterator[tuple[str, Message]]:
    """Yield a description and an altered `message` for each value that must be rendered."""
    for field in ("tool_calls", "function_call"):
        if value := message.get(field):
            yield from (
                (f"a part of {field!r} in ", message | {field: v}) for v in _alter_calls(value)
            )
    if not message.get("content", "").strip() and (
        fields := [key for key, value in message.items() if value and key not in _BASIC_FIELDS]
    ):
        yield f"{fields} in the empty ", {k: v for k, v in message.items() if k not in fields}


def _alter_calls(value: Any) -> Iterator[Any]:
    """Yield copies of `value` in which one call has another name, or other arguments."""
    if isinstance(value, list):
        for index, call in enumerate(value):
            yield from ([*value[:index], v, *value[index + 1 :]] for v in _alter_calls(call))
    elif not isinstance(value, dict):
        yield f"{value}_"
    else:
        for key in ("function", "name", "arguments"):
            if key == "arguments" and value.get(key) and isinstance(value[key], dict):
                yield value | {key: {}}
            elif value.get(key):
                yield from (value | {key: altered} for altered in _alter_calls(value[key]))


def _describe_omission(index: int, message: Message, subject: str) -> RecordError:
    return RecordError(
        f"the chat template omits {subject}message {index + 1}, "
        f"which has the role {message['role']!r}"
    )


def _describe_underivable_span(index: int, subject: str) -> RecordError:
    return RecordError(
        f"cannot find the answer in message {index + 1}: the chat template renders {subject} "
        "differently once the conversation continues; enclose the answers of a copy of the "
        "template in {% generation %} and {% endgeneration %}, and set --chat-template"
    )
