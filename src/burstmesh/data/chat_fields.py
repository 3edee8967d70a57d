"""The fields of messages and calls that no record format defines, and that a template may omit."""

import re
from collections.abc import Callable, Collection, Iterator
from contextlib import suppress
from typing import Any

from burstmesh.data.chat_marks import KNOWN_FIELDS, list_unknown_call_keys, remove_call_key
from burstmesh.data.chat_records import CALL_FIELDS, EMPTY_JSON_VALUES, Message, RecordError

_METADATA_KEY = re.compile(
    r"(?i:(^|[_-])(ids?|uuid|identifier|hash|timestamp|lang|language))$|[a-z]I[dD]s?$"
    r"|^(role|type|status|model|created|created_?[aA]t|(finish|stop)_reason|cache_control)$"
    r"|(?i:^((thought|thinking|reasoning|text)[_-]?)?signature)$"
)
"""The usual names of values that describe a message, and are no part of the conversation."""


def list_omitted_fields(
    messages: list[Message],
    text: str,
    render_messages: Callable[[list[Message]], str],
    allowed_fields: Collection[str],
) -> list[str]:
    """Return the unknown fields with a value on which `text`, the rendering, does not depend."""
    omitted_fields: list[str] = []
    for index, message in enumerate(messages):
        for name, altered in _alter_unknown_fields(message):
            if name not in allowed_fields and name not in omitted_fields:
                other_messages = [*messages[:index], altered, *messages[index + 1 :]]
                with suppress(RecordError):  # The template has read the value.
                    if render_messages(other_messages) == text:
                        omitted_fields.append(name)
    return omitted_fields


def _alter_unknown_fields(message: Message) -> Iterator[tuple[str, Message]]:
    """Yield the name of a field, and a copy of `message` in which one of its values differs."""
    for key, value in message.items():
        if key in CALL_FIELDS:
            for call_key in sorted(list_unknown_call_keys(value)):
                if not _is_call_metadata(value, call_key):
                    yield f"{key}.{call_key}", message | {key: remove_call_key(value, call_key)}
        elif key not in KNOWN_FIELDS:
            known_texts = {
                item.strip() for item in map(message.get, KNOWN_FIELDS) if type(item) is str
            }
            for altered in _alter_texts({key: value}, known_texts | {"", *EMPTY_JSON_VALUES}):
                yield key, message | altered


def _is_call_metadata(value: Any, key: str) -> bool:
    """Gemini puts a signature into `extra_content`, but that name may also hold text."""
    if key != "extra_content":
        return bool(_METADATA_KEY.search(key))
    calls = filter(None, value if isinstance(value, list) else [value])
    return not any(_alter_texts([call.get(key) for call in calls], {""}))


def _alter_texts(value: Any, known_texts: set[str]) -> Iterator[Any]:
    """Yield copies of `value` in which one string is longer, unless it is one of `known_texts`."""
    if isinstance(value, str) and value.strip() not in known_texts:
        yield value + "x"
    elif isinstance(value, list):
        for index, item in enumerate(value):
            for altered in _alter_texts(item, known_texts):
                yield [*value[:index], altered, *value[index + 1 :]]
    elif isinstance(value, dict):
        for key, item in value.items():
            if not _METADATA_KEY.search(str(key)):
                yield from (value | {key: altered} for altered in _alter_texts(item, known_texts))
