"""Readers of plain text, JSON, CSV and Parquet, with optional compression."""

import io
import json
import math
import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from typing import IO, Any, Literal, NamedTuple, TypeAlias

from burstmesh.data.chat_records import MESSAGES_FIELD, OTHER_FIELDS, OmittedFieldError, RecordError
from burstmesh.data.compression import DECOMPRESSORS
from burstmesh.data.files import File, report_errors
from burstmesh.data.passages import PASSAGE_CHARACTERS, Passage, split_document
from burstmesh.data.record_streams import (
    MalformedRecord,
    is_json_array,
    read_array_elements,
    read_csv_records,
)
from burstmesh.data.signatures import SAMPLE_BYTES, identify_foreign_format
from burstmesh.errors import InputError

TextFormat = Literal["text", "jsonl", "parquet", "csv", "chat"]

DEFAULT_FIELD = "text"
_SURROGATE = re.compile("[\ud800-\udfff]")
_HTML_SUFFIXES = (".html", ".htm")
_JSON_LINES_SUFFIXES = (".jsonl", ".ndjson", ".json")
_CSV_SUFFIXES = (".csv", ".tsv")
_FORMAT_NAMES = {"text": "plain text", "jsonl": "JSON Lines", "csv": "CSV"}
_PARQUET_BATCH_BYTES = 2**20
_PARQUET_BUFFER_BYTES = 2**22
"""For each column. Without a buffer, pyarrow reads a whole row group's column at once."""


class TextOptions(NamedTuple):
    field: str | None
    format: TextFormat | None
    has_special_tokens: bool
    render_chat: Callable[[dict[str, Any]], Passage | None] | None = None
    """For the format "chat"."""


_Document: TypeAlias = Iterator[str] | Passage | MalformedRecord
_ParseRecord: TypeAlias = Callable[[str, dict[str, Any]], _Document]
"""Takes the location of a record, and its fields."""


def is_splittable(file: File, text_format: TextFormat | None) -> bool:
    """Return whether `read_passages` can read a range of the bytes of `file`."""
    name, compression = _split_compression_suffix(file)
    if compression or get_file_format(file, text_format) not in ("jsonl", "parquet"):
        return False
    return not _has_json_array(name, partial(file.read_range, 0, min(file.size, SAMPLE_BYTES)))


def _has_json_array(name: str, read_sample: Callable[[], bytes]) -> bool:
    return name.endswith(".json") and is_json_array(read_sample())


def check_text_options(file: File, field: str | None, text_format: TextFormat | None) -> None:
    if field is not None and get_file_format(file, text_format) == "text":
        raise InputError(
            f"--field {field} has no effect on {file.location}, which is read as plain text; "
            "remove one of them, or set --format"
        )


def read_passages(
    file: File,
    options: TextOptions,
    byte_range: range | None = None,
    on_malformed: Callable[[str], None] | None = None,
) -> Iterator[Passage]:
    """Yield the text of `file`. A plain text file is one document, as is a field of each record.

    Adjacent values of `byte_range` give every record once. With `on_malformed`, which receives the
    reason, a malformed record is skipped.
    """
    text_format = get_file_format(file, options.format)
    if options.render_chat:
        fields = [options.field or MESSAGES_FIELD, *OTHER_FIELDS]
        parse_record = partial(_parse_chat, options.render_chat)
    else:
        fields = [DEFAULT_FIELD if options.field is None else options.field]
        parse_record = partial(_parse_text, fields[0])
    name, compression = _split_compression_suffix(file)
    if compression and not file.size:
        raise InputError(f"{file.location} is truncated: it has 0 bytes, which no archive has")
    with report_errors(file.location, "read"), file.open() as raw_stream:
        stream = DECOMPRESSORS[compression](raw_stream) if compression else raw_stream
        if options.format in (None, "chat") and text_format != "parquet":
            _check_signature(file, name, stream.peek(SAMPLE_BYTES), text_format)
        if text_format == "parquet":
            row_range = byte_range or range(file.size)
            documents = _read_parquet(file, stream, fields, parse_record, row_range)
        elif text_format == "csv":
            documents = _read_csv(file, stream, fields, parse_record)
        elif text_format == "jsonl" and _has_json_array(name, partial(stream.peek, SAMPLE_BYTES)):
            documents = _read_json_array(file, stream, fields[0], parse_record)
        elif text_format == "jsonl":
            documents = _read_json_lines(file, stream, parse_record, byte_range)
        else:
            documents = iter([_read_plain_text(file, stream)])
        # `tell` is a system call, after which this thread waits for the encoders' GIL.
        offsets = (item for offset in iter(raw_stream.tell, None) for item in [offset] * 32)
        for document in documents:
            if isinstance(document, Passage):
                yield document._replace(file_offset=next(offsets))
            elif not isinstance(document, MalformedRecord):
                yield from split_document(document, options.has_special_tokens, offsets.__next__)
            elif on_malformed:
                on_malformed(document.reason)
            else:
                raise InputError(f"{document.reason}; --skip-malformed skips such records")


def _split_compression_suffix(file: File) -> tuple[str, str | None]:
    stem, _, suffix = file.name.lower().rpartition(".")
    return (stem, suffix) if suffix in DECOMPRESSORS else (file.name.lower(), None)


def get_file_format(file: File, text_format: TextFormat | None) -> TextFormat:
    """Return the format of the records, also for chats. "jsonl" includes a JSON array."""
    if text_format and text_format != "chat":
        return text_format
    name, _ = _split_compression_suffix(file)
    if name.endswith(".parquet"):
        return "parquet"
    if name.endswith(_CSV_SUFFIXES):
        return "csv"
    return "jsonl" if text_format or name.endswith(_JSON_LINES_SUFFIXES) else "text"


def _check_signature(file: File, name: str, sample: bytes, text_format: TextFormat) -> None:
    description = identify_foreign_format(name, sample)
    is_html = description == "HTML" and name.endswith(_HTML_SUFFIXES)
    is_expected = (description, text_format) in (("JSON", "jsonl"), ("a table", "csv"))
    if description and not (is_html or is_expected):
        raise InputError(
            f"{file.location} is {description}, but its name says {_FORMAT_NAMES[text_format]}; "
            "convert or rename it, or set --format"
        )


def _describe_encoding_error(location: str, error: UnicodeDecodeError) -> str:
    context = error.object[max(error.start - 20, 0) : error.end + 20]
    return f"{location} is not UTF-8 near {context!r}; convert it, for example with iconv"


@contextmanager
def _decode_text(file: File, stream: IO[bytes]) -> Iterator[IO[str]]:
    text = io.TextIOWrapper(stream, encoding="utf-8-sig")
    try:
        yield text
    except UnicodeDecodeError as error:
        raise InputError(_describe_encoding_error(file.location, error)) from error
    text.detach()  # Its finalizer would close `stream`.


def _read_plain_text(file: File, stream: IO[bytes]) -> Iterator[str]:
    with _decode_text(file, stream) as text:
        yield from _refuse_nul(file, iter(partial(text.read, 16 * PASSAGE_CHARACTERS), ""))


def _refuse_nul(file: File, blocks: Iterator[str]) -> Iterator[str]:
    for block in blocks:
        if "\0" in block:
            raise InputError(f"{file.location} contains NUL bytes, so it is not UTF-8 text")
        yield block


def _read_csv(
    file: File, stream: IO[bytes], fields: list[str], parse_record: _ParseRecord
) -> Iterator[_Document]:
    with _decode_text(file, stream) as text:
        for item in read_csv_records(file.location, _refuse_nul(file, text), fields):
            yield item if isinstance(item, MalformedRecord) else parse_record(*item)


def _read_json_array(
    file: File, stream: IO[bytes], field: str, parse_record: _ParseRecord
) -> Iterator[_Document]:
    """An element that is no object stands for the value of `field`."""
    with _decode_text(file, stream) as text:
        for location, value in read_array_elements(file.location, text):
            yield parse_record(location, value if isinstance(value, dict) else {field: value})


def _read_json_lines(
    file: File, stream: IO[bytes], parse_record: _ParseRecord, byte_range: range | None
) -> Iterator[_Document]:
    """Yield the records whose lines begin in `byte_range`."""
    offset = stream.seek(byte_range.start - 1) if byte_range and byte_range.start else None
    # Latin-1 has one character for each byte, so this only splits at all three kinds of line end.
    lines = io.TextIOWrapper(stream, encoding="latin-1", newline="")
    offset = 0 if offset is None else offset + len(lines.readline())
    origin = f" from byte {offset}" if offset else ""
    for line_number, line in enumerate(lines, 1):
        if byte_range and offset >= byte_range.stop:
            break
        offset += len(line)
        location = f"{file.location}, line {line_number}{origin}"
        yield _parse_json_line(location, line.encode("latin-1"), parse_record)
    lines.detach()  # Its finalizer would close `stream`.


def _parse_json_line(location: str, content: bytes, parse_record: _ParseRecord) -> _Document:
    try:
        # Concatenated files have a byte order mark at the start of each.
        if (line := content.decode().lstrip("\ufeff")).isspace() or not line:
            return iter([])
        # Unlike stricter parsers, this one reads all that json.dumps writes, such as NaN.
        record = json.loads(line)
    except UnicodeDecodeError as error:
        return MalformedRecord(_describe_encoding_error(location, error))
    except (ValueError, RecursionError) as error:
        reason = getattr(error, "msg", error)
        return MalformedRecord(f"{location}: expected one JSON object a line: {reason}")
    if not isinstance(record, dict):
        reason = f"got {type(record).__name__}"
        return MalformedRecord(f"{location}: expected one JSON object a line: {reason}")
    return parse_record(location, record)


def _read_parquet(
    file: File, stream: IO[bytes], fields: list[str], parse_record: _ParseRecord, byte_range: range
) -> Iterator[_Document]:
    """Yield the row groups that would begin in `byte_range` if all rows had one size."""
    from pyarrow.parquet import ParquetFile

    # Columns are read in turn, and an archive is decompressed again for each backward seek.
    has_seeks = len(fields) > 1 and _split_compression_suffix(file)[1]
    parquet_file = ParquetFile(
        stream,
        buffer_size=0 if has_seeks else _PARQUET_BUFFER_BYTES,
        pre_buffer=False,
        page_checksum_verification=True,
    )
    names = parquet_file.schema_arrow.names
    if not (columns := [name for name in names if name in fields]):
        raise InputError(_describe_missing_field(file.location, fields[0], names))
    metadata, row_count, first_row, row_groups = parquet_file.metadata, 0, 0, list[int]()
    # Some writers leave `metadata.num_rows` unchanged when they append.
    group_sizes = [metadata.row_group(index).num_rows for index in range(metadata.num_row_groups)]
    total_count = max(sum(group_sizes), 1)
    for index, group_size in enumerate(group_sizes):
        if row_count * file.size // total_count in byte_range:
            first_row = first_row if row_groups else row_count
            row_groups.append(index)
        row_count += group_size

    def read_row_group(index: int) -> Any:
        row_bytes = metadata.row_group(index).total_byte_size // max(group_sizes[index], 1)
        batch_size = 1 + _PARQUET_BATCH_BYTES // max(row_bytes, _PARQUET_BATCH_BYTES // 256)
        return parquet_file.iter_batches(batch_size, [index], columns, use_threads=False)

    batches = (batch for index in row_groups for batch in read_row_group(index))
    column_types = {name: parquet_file.schema_arrow.field(name).type for name in columns}
    rows = (row for batch in batches for row in zip(*batch.columns, strict=True))
    for number, row in enumerate(rows, first_row + 1):
        location = f"{file.location}, row {number}"
        try:
            record = {name: value.as_py() for name, value in zip(columns, row, strict=True)}
            for name, value in record.items():
                if isinstance(value, list | dict):
                    record[name] = _convert_arrow_value(value, column_types[name])
            yield parse_record(location, record)
        except UnicodeDecodeError as error:
            yield MalformedRecord(_describe_encoding_error(location, error))
        except (json.JSONDecodeError, RecursionError) as error:
            yield MalformedRecord(f"{location}: a value of the type JSON is invalid: {error}")


def _convert_arrow_value(value: Any, arrow_type: Any) -> Any:
    """Return the JSON value that `value` stores. A struct has all other rows' keys, as nulls."""
    if isinstance(value, dict):
        return {
            key: _convert_arrow_value(item, arrow_type.field(key).type)
            for key, item in value.items()
            if item is not None
        }
    if isinstance(value, list):
        if hasattr(arrow_type, "key_type"):
            return {key: _convert_arrow_value(item, arrow_type.item_type) for key, item in value}
        return [_convert_arrow_value(item, arrow_type.value_type) for item in value]
    is_json = value and getattr(arrow_type, "extension_name", None) == "arrow.json"
    return json.loads(value) if is_json else value


def _describe_missing_field(location: str, field: str, names: list[str]) -> str:
    if field == DEFAULT_FIELD and (MESSAGES_FIELD in names or "completion" in names):
        return f"{location} has no field {field!r}, but {names}; set --format chat, or --field"
    return f"{location} has no field {field!r}; set --field to one of {names}"


def _parse_text(field: str, location: str, record: dict[str, Any]) -> _Document:
    if field not in record:
        return MalformedRecord(_describe_missing_field(location, field, list(record)))
    # pandas writes a missing string as NaN.
    if (value := record[field]) is None or (isinstance(value, float) and math.isnan(value)):
        return iter([])
    if not isinstance(value, str):
        hint = " (a list of messages needs --format chat)" if isinstance(value, list) else ""
        kind = type(value).__name__
        return MalformedRecord(f"{location}: field {field!r} is {kind}, not a string{hint}")
    return iter([replace_surrogates(value)])


def _parse_chat(
    render_chat: Callable[[dict[str, Any]], Passage | None], location: str, record: dict[str, Any]
) -> _Document:
    try:
        passage = render_chat(record)
        return passage._replace(location=location) if passage else iter([])
    except (RecordError, RecursionError) as error:
        return MalformedRecord(f"{location}: {error}")
    except OmittedFieldError as error:
        raise InputError(f"{location}: {error}") from None


def replace_surrogates(text: str) -> str:
    """Half of a surrogate pair is no character, and has no UTF-8 form."""
    try:
        text.encode()
    except UnicodeEncodeError:
        return _SURROGATE.sub("\ufffd", text)
    return text
