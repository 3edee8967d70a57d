"""The conversation in one record of `prepare --format chat`."""

import json
from typing import Any, NamedTuple, TypeAlias

Message: TypeAlias = dict[str, Any]

MESSAGES_FIELD = "messages"
OTHER_FIELDS = ("prompt", "completion", "system", "tools", "documents", "chat_template_kwargs")
_ROLES = ("system", "developer", "user", "assistant", "tool", "function", "ipython")


class RecordError(Exception):
    """One record is unusable. The reader adds its location."""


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
    if not field and not record.get(name) and record.keys() >= {"prompt", "completion"}:
        prompt, completion = record["prompt"], record["completion"]
        if is_text_pair := isinstance(prompt, str) and isinstance(completion, str):
            prompt = [{"role": "user", "content": prompt}]
            completion = [{"role": "assistant", "content": completion}]
        if not (isinstance(prompt, list) and isinstance(completion, list)):
            raise RecordError("'prompt' and 'completion' must be two strings or two message lists")
        items, first_answer_index = prompt + completion, len(prompt)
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


def _parse_message(item: object, number: int) -> Message:
    if not isinstance(item, dict) or "role" not in item:
        found = f"the keys {list(item)}" if isinstance(item, dict) else type(item).__name__
        raise RecordError(f"message {number} needs the keys 'role' and 'content', got {found}")
    # Parquet gives every message the keys of all others, as nulls.
    message = {key: value for key, value in item.items() if value is not None}
    if item["role"] not in _ROLES:
        raise RecordError(f"message {number} has the role {item['role']!r}, not one of {_ROLES}")
    if message.get("weight", 1) not in (0, 1):
        raise RecordError(f"message {number} has the weight {message['weight']!r}, not 0 or 1")
    content = message.get("content")
    if isinstance(content, list):
        if not all(isinstance(p, dict) and isinstance(p.get("text"), str) for p in content):
            raise RecordError(f"the 'content' of message {number} has a part that is not text")
        message["content"] = "".join(part["text"] for part in content)
    elif not isinstance(content, str) and not (content is None and message.get("tool_calls")):
        raise RecordError(f"the 'content' of message {number} is {content!r:.40}, not a string")
    return message


def _parse_variables(record: dict[str, Any]) -> dict[str, Any]:
    variables: dict[str, Any] = {}
    for name, kind in (("chat_template_kwargs", dict), ("tools", list), ("documents", list)):
        if value := record.get(name):
            try:
                value = json.loads(value) if isinstance(value, str) else value
            except ValueError as error:
                raise RecordError(f"field {name!r} is a string, but not JSON: {error}") from None
            if not isinstance(value, kind):
                raise RecordError(f"field {name!r} is {type(value).__name__}, not {kind.__name__}")
            variables |= value if isinstance(value, dict) else {name: value}
    return variables
