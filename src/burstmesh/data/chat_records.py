"""The conversation in one record of `prepare --format chat`."""

import json
import sys
from collections.abc import Iterator
from contextlib import suppress
from itertools import chain, product
from typing import Any, NamedTuple, TypeAlias

Message: TypeAlias = dict[str, Any]

MESSAGES_FIELD = "messages"
OTHER_FIELDS = (
    *("prompt", "completion", "system"),
    *("tools", "functions", "documents", "chat_template_kwargs"),
)
REASONING_FIELDS = ("reasoning_content", "thinking", "reasoning")
CALL_FIELDS = ("tool_calls", "function_call")
EMPTY_JSON_VALUES = ("[]", "{}", "null")
_ROLES = ("system", "developer", "user", "assistant", "tool", "function", "ipython")
_FIELD_ROLES = {"system": "system", "prompt": "user", "completion": "assistant"}
_TEXT_PART_TYPES = ("text", "input_text", "output_text")
_FOREIGN_MASK_FIELDS = ("train", "training", "masked", "loss", "loss_mask")
"""Other trainers' forms of "weight"."""


class RecordError(Exception):
    """One record is unusable. The reader adds its location."""


class OmittedFieldError(Exception):
    """The template omits a field of a record. The reader adds its location, and never skips it."""


class Conversation(NamedTuple):
    messages: list[Message]
    answer_indices: list[int]
    """The messages that are trained on."""
    variables: dict[str, Any]
    """Further arguments of the template."""
    is_text_pair: bool = False
    """Whether the record's prompt and completion are strings."""


def parse_conversation(record: dict[str, Any], field: str | None) -> Conversation | None:
    """Return None if the record's messages are null or empty. `field` is that of --field."""
    name, first_answer_index, is_text_pair = field or MESSAGES_FIELD, 0, False
    repeated_fields = ["prompt"] if field else ["prompt", "completion"]
    if not field and not record.get(name) and record.keys() >= {"prompt", "completion"}:
        prompt, completion = record["prompt"], record["completion"]
        if is_text_pair := isinstance(prompt, str) and isinstance(completion, str):
            prompt = [{"role": "user", "content": prompt}]
            completion = [{"role": "assistant", "content": completion}]
        if not (isinstance(prompt, list) and isinstance(completion, list)):
            raise RecordError("'prompt' and 'completion' must be two strings or two message lists")
        items, first_answer_index, repeated_fields = prompt + completion, len(prompt), []
    elif name not in record:
        raise RecordError(
            f"expected the field {name!r}, or 'prompt' and 'completion'; "
            f"set --field to one of {list(record)}"
        )
    elif (items := record[name]) is None or items == []:
        return None
    elif not isinstance(items, list):
        raise RecordError(f"field {name!r} is {type(items).__name__}, not a list of messages")
    messages = [_parse_message(item, number) for number, item in enumerate(items, 1)]
    if record.get("system") and all(message["role"] != "system" for message in messages):
        messages.insert(0, _parse_message({"role": "system", "content": record["system"]}, 0))
        first_answer_index += 1
    for key in ("system", *repeated_fields):
        if not _contains_texts(messages, record.get(key), _FIELD_ROLES[key]):
            raise RecordError(
                f"the messages lack the text of the field {key!r}; move it into them, name two "
                "lists of messages 'prompt' and 'completion', or remove that field"
            )
    answer_indices = [
        index
        for index, message in enumerate(messages)
        if message.pop("weight", 1)
        and message["role"] == "assistant"
        and index >= first_answer_index
    ]
    if not answer_indices:
        raise RecordError("the conversation has no message with the role 'assistant' to train on")
    return Conversation(messages, answer_indices, _parse_variables(record), is_text_pair)


def iterate_message_forms(
    messages: list[Message], prefers_objects: bool
) -> Iterator[list[Message]]:
    """Yield `messages`, and the same messages in the other forms that templates require.

    In those, one text part is a string, JSON arguments are an object, or absent content is "" or
    None. With `prefers_objects`, the forms with objects come first. The last ones join all parts.
    """
    forms, decodings = [], (prefers_objects, not prefers_objects)
    contents = (..., "", None)
    for content, max_joined_count, decodes_arguments in chain(
        product(contents, (-1, 1), decodings), product(contents, [sys.maxsize], decodings)
    ):
        form = []
        for message in map(dict, messages):
            if content is not ...:
                message.setdefault("content", content)
            if isinstance(parts := message.get("content"), list) and len(parts) <= max_joined_count:
                message["content"] = "".join(part["text"] for part in parts)
            if decodes_arguments:
                message |= {k: _decode_arguments(message[k]) for k in CALL_FIELDS if k in message}
            form.append(message)
        if form not in forms:
            forms.append(form)
            yield form


def _decode_arguments(value: Any) -> Any:
    if isinstance(value, list):
        return list(map(_decode_arguments, value))
    if isinstance(value.get("function"), dict):
        return value | {"function": _decode_arguments(value["function"])}
    if isinstance(value.get("arguments"), str):
        with suppress(RecordError):
            return value | {"arguments": _decode_json(value["arguments"], dict, "")}
    return value


def _contains_texts(messages: list[Message], value: Any, role: str) -> bool:
    """Return whether `messages` repeat `value`: a list of messages, or a text of `role`."""
    if isinstance(value, list):
        return all(_contains_texts(messages, item, role) for item in value)
    role = value.get("role", role) if isinstance(value, dict) else role
    roles = ("user", "system") if role == "user" else (role,)
    texts = _list_texts([message for message in messages if message["role"] in roles])
    return all(any(text.strip() in other for other in texts) for text in _list_texts(value) if text)


def _list_texts(value: Any) -> list[str]:
    """Return the texts of a string, of messages or of content parts."""
    if isinstance(value, dict):
        return _list_texts(value.get("content", value.get("text")))
    if isinstance(value, list):
        return [text for item in value for text in _list_texts(item)]
    return [value] if isinstance(value, str) else []


def _decode_json(value: Any, kind: type, subject: str) -> Any:
    """Data sets store nested values as JSON strings, so that Parquet needs no schema for them."""
    try:
        value = json.loads(value) if isinstance(value, str) else value
    except ValueError as error:
        raise RecordError(f"{subject} is a string, but not JSON: {error}") from None
    if not isinstance(value, kind):
        raise RecordError(f"{subject} is {type(value).__name__}, not {kind.__name__}")
    return value


def _parse_message(item: object, number: int) -> Message:
    if not isinstance(item, dict) or "role" not in item:
        found = f"the keys {list(item)}" if isinstance(item, dict) else type(item).__name__
        raise RecordError(f"message {number} needs the keys 'role' and 'content', got {found}")
    # Parquet gives every message the keys of all others, as nulls.
    message = {key: value for key, value in item.items() if value is not None}
    if item["role"] not in _ROLES:
        raise RecordError(f"message {number} has the role {item['role']!r}, not one of {_ROLES}")
    if (weight := message.get("weight", 1)) not in (0, 1):
        raise RecordError(f"message {number} has the weight {message['weight']!r}, not 0 or 1")
    for key in _FOREIGN_MASK_FIELDS if item["role"] == "assistant" and weight else ():
        if message.get(key) == (key == "masked"):
            raise RecordError(
                f'message {number} has "{key}": {json.dumps(message[key])}, which would be '
                'ignored; replace it with "weight": 0'
            )
    if calls := message.get("tool_calls"):
        subject = f"'tool_calls' in message {number}"
        calls = _decode_json(calls, list, subject)
        message["tool_calls"] = [_parse_call(call, f"an item of {subject}") for call in calls]
    if call := message.get("function_call"):
        message["function_call"] = _parse_call(call, f"'function_call' in message {number}")
    for key in CALL_FIELDS:
        if not message.get(key, True):  # Some templates only test for the key.
            del message[key]
    if reasoning := [message[key] for key in REASONING_FIELDS if key in message]:
        # As in transformers, templates find the reasoning under both usual names.
        for key in ("thinking", "reasoning_content"):
            message[key] = message.get(key) or max(reasoning, key=bool)
    content = message.get("content")
    if isinstance(content, list):
        message["content"] = [_parse_part(part, number) for part in content]
        for part in content if item["role"] == "assistant" and weight else ():
            keys = ("weight", *_FOREIGN_MASK_FIELDS)
            if any(part.get(key) == (key == "masked") for key in keys):
                raise RecordError(
                    f"message {number} excludes a part of its 'content' from training, which would "
                    'be ignored; move that part to a message with "weight": 0, or remove the key'
                )
    elif not isinstance(content, str) and (
        content is not None or message.keys().isdisjoint(CALL_FIELDS)
    ):
        raise RecordError(f"the 'content' of message {number} is {content!r:.40}, not a string")
    return message


def _parse_part(part: object, number: int) -> dict[str, str]:
    if not (
        isinstance(part, dict)
        and isinstance(part.get("text"), str)
        and (part.get("type") or "text") in _TEXT_PART_TYPES
    ):
        raise RecordError(f"the 'content' of message {number} has a part that is not text")
    return {"type": "text", "text": part["text"]}


def _parse_call(value: object, subject: str) -> dict[str, Any]:
    call: dict[str, Any] = _decode_json(value, dict, subject)
    if "function" in call:
        return call | {"function": _parse_call(call["function"], subject)}
    if not (isinstance(name := call.get("name"), str) and name.strip()):
        raise RecordError(f"{subject} needs a 'name', but has the keys {list(call)}")
    if not isinstance(arguments := call.get("arguments"), dict | str | None):
        raise RecordError(f"the 'arguments' of {subject} are not an object or a JSON string")
    return call | {"arguments": "{}"} if arguments == "" else call


def read_variables(record: dict[str, Any]) -> dict[str, Any]:
    """Return the template variables without decoding their items, as prepare format 4 did."""
    variables: dict[str, Any] = {}
    for name, kind in (("chat_template_kwargs", dict), ("tools", list), ("documents", list)):
        if value := record.get(name):
            value = _decode_json(value, kind, f"field {name!r}")
            variables |= value if isinstance(value, dict) else {name: value}
    return variables


def _parse_variables(record: dict[str, Any]) -> dict[str, Any]:
    functions = record.get("functions")
    if functions and functions not in EMPTY_JSON_VALUES and not record.get("tools"):
        raise RecordError("templates do not receive the field 'functions'; convert it to 'tools'")
    variables = read_variables(record)
    for name in ("tools", "documents"):
        if items := variables.get(name):
            items = _decode_json(items, list, f"field {name!r}")
            variables[name] = [_decode_json(item, dict, f"an item of {name!r}") for item in items]
    return variables
