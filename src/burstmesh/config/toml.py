"""Conversion between TOML files and typed structs, with errors that name the file and the key."""

import difflib
import re
import tomllib
from pathlib import Path
from typing import Any, TypeVar

import msgspec
import tomli_w

from burstmesh.config.file_reads import retry_read
from burstmesh.errors import InputError

StructT = TypeVar("StructT", bound=msgspec.Struct)


def read_toml(path: Path) -> dict[str, Any]:
    try:
        text = retry_read(lambda: path.read_text(encoding="utf-8-sig"))
        return tomllib.loads(text)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise InputError(f"{path}: not UTF-8 at byte {error.start}; save it as UTF-8") from error
    except tomllib.TOMLDecodeError as error:
        # The representation of the line shows invisible characters.
        match = re.search(r"at line (\d+)", str(error))
        line = ": " + repr(text.split("\n")[int(match[1]) - 1][:120]) if match else ""
        raise InputError(f"{path}: invalid TOML: {error}{line}") from error


def convert_table(table: dict[str, Any], struct_type: type[StructT], path: Path) -> StructT:
    """Validate `table`, which was read from `path`, as a `struct_type`."""
    try:
        return msgspec.convert(table, struct_type)
    except msgspec.ValidationError as error:
        raise InputError(f"{path}: {_describe_error(error, table, struct_type)}") from error


def load_toml(path: Path, struct_type: type[StructT]) -> StructT:
    return convert_table(read_toml(path), struct_type, path)


def load_optional_toml(path: Path, struct_type: type[StructT]) -> StructT | None:
    """Return None if `path` does not exist. Any other failure raises InputError."""
    try:
        retry_read(path.stat)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    return load_toml(path, struct_type)


def format_toml(value: msgspec.Struct, defaults: msgspec.Struct | None = None) -> str:
    """Return `value` as TOML. Fields that are None, or equal in `defaults`, are omitted."""
    table = _remove_defaults(msgspec.to_builtins(value), msgspec.to_builtins(defaults))
    return tomli_w.dumps(_remove_none(table), multiline_strings=True)


def _remove_defaults(value: Any, defaults: Any) -> Any:
    if not isinstance(value, dict) or not isinstance(defaults, dict):
        return value
    changed = {key: item for key, item in value.items() if item != defaults.get(key)}
    return {key: _remove_defaults(item, defaults.get(key)) for key, item in changed.items()}


def _remove_none(value: Any) -> Any:
    if isinstance(value, dict):
        return {key: _remove_none(item) for key, item in value.items() if item is not None}
    if isinstance(value, list | tuple):
        return [_remove_none(item) for item in value]
    return value


def _describe_error(error: Exception, table: dict[str, Any], struct_type: type) -> str:
    """Restate a msgspec error with the dotted key, the value and the valid alternatives."""
    message, _, location = str(error).partition(" - at `$.")
    key = location.rstrip("`")
    if match := re.fullmatch(r"Object (missing required|contains unknown) field `(.*)`", message):
        key = f"{key}.{match[2]}".lstrip(".")
        if match[1] == "missing required":
            return f"missing key {key}"
        valid_keys = list_keys(msgspec.inspect.type_info(struct_type))
        if array_key := re.match(r"(.*)\[\d+\]", key):
            return f"unknown key {key}; " + _describe_array_keys(array_key[0], struct_type)
        moved_keys = [name for name in valid_keys if name.rpartition(".")[2] == match[2]]
        suggestions = moved_keys or difflib.get_close_matches(key, valid_keys, n=1, cutoff=0.75)
        return f"unknown key {key}" + (f"; did you mean {suggestions[0]}?" if suggestions else "")
    if not key:
        return message
    # msgspec writes "[...]" for the name of an entry in a table with arbitrary keys.
    key, is_in_entry, _ = key.partition("[...]")
    value: Any = table
    for name, index in re.findall(r"(\w+)|\[(\d+)\]", key):
        value = value[name or int(index)]
    key_type = list_keys(msgspec.inspect.type_info(struct_type)).get(key)
    if isinstance(key_type, msgspec.inspect.LiteralType):
        message = f"expected one of {', '.join(map(repr, key_type.values))}"
    subject = key if isinstance(value, dict) else f"{key} = {value!r}"
    if is_in_entry:
        subject = f"an entry of {key} = {value!r}"
    return f"{subject}: {message[0].lower()}{message[1:]}"


def _describe_array_keys(element_key: str, struct_type: type) -> str:
    """List the keys of an element of an array of tables, such as "a[0].b[1]"."""
    table_type: Any = msgspec.inspect.type_info(struct_type)
    for array_key in re.findall(r"\.?(.+?)\[\d+\]", element_key):
        table_type = list_keys(table_type)[array_key].item_type
    keys = [key for key, value in list_keys(table_type).items() if not hasattr(value, "fields")]
    return f"the keys of {element_key} are {', '.join(keys)}"


def list_keys(table_type: msgspec.inspect.Type, prefix: str = "") -> dict[str, Any]:
    """Return the type of every key beneath `table_type`, by dotted name."""
    keys: dict[str, Any] = {}
    for field in getattr(table_type, "fields", ()):
        field_type = getattr(field.type, "types", [field.type])[0]  # X in `X | None`
        keys[prefix + field.encode_name] = field_type
        keys |= list_keys(field_type, f"{prefix}{field.encode_name}.")
    return keys
