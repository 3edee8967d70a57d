"""Readers of CSV and of a JSON array, whose records do not end with a line.

After a syntax error no later record can be found, so they raise InputError instead of skipping it.
"""

import csv
import json
import re
from collections.abc import Iterator, Sequence
from itertools import chain, islice
from typing import IO, Any, NamedTuple

from burstmesh.errors import InputError

_DELIMITERS = (",", "\t", ";", "|")
_NO_DELIMITER = "\uffff"
"""For a table of one column, whose writer may have left any delimiter unquoted."""
_MAX_HEADER_LINE = 16
_MAX_CELL_CHARACTERS = 2**28
_BLOCK_CHARACTERS = 2**20
_MAX_TOKEN_CHARACTERS = 16
"""A JSON error at most this far from the end of a block may be a cut number, literal or escape."""
_WHITE_SPACE = re.compile(r"[ \t\r\n\ufeff]*")
_NEXT_SYMBOLS = {"": "[", "]": "[", "[": "]", ",": "", "value": ",]"}
"""After each element of the syntax. Files of several arrays result from concatenation."""


class MalformedRecord(NamedTuple):
    reason: str


def read_csv_records(
    location: str, text: Iterator[str], fields: Sequence[str]
) -> Iterator[tuple[str, dict[str, Any]] | MalformedRecord]:
    """Yield the location of each row, and its cells in those of `fields` that the header has."""
    csv.field_size_limit(_MAX_CELL_CHARACTERS)
    if not "".join(lines := list(islice(text, _MAX_HEADER_LINE))).strip():
        return
    title_count, dialect = _find_header(location, lines, fields)
    rows = csv.reader(chain(lines[title_count:], text), strict=True, **dialect)
    line_number = title_count + 1
    try:
        header = _normalize_names(next(rows))
        indices = {f: header.index(f.casefold()) for f in fields if f.casefold() in header}
        if repeated := [field for field in indices if header.count(field.casefold()) > 1]:
            raise InputError(f"{location} has several columns named {repeated[0]!r}; rename one")
        column_count, line_number = len(header), title_count + rows.line_num + 1
        for row in rows:
            row_location = f"{location}, line {line_number}"
            line_number = title_count + rows.line_num + 1
            # Concatenated files repeat their header.
            if not any(map(str.strip, row)) or _is_header(row, header):
                continue
            if any(row[column_count:]) or any(header[len(row) :]):
                yield MalformedRecord(
                    f"{row_location}: expected {column_count} cells, got {len(row)}; a cell with "
                    f"{dialect['delimiter']!r} or a line end needs quotes"
                )
            else:
                yield row_location, {field: row[index] or None for field, index in indices.items()}
    except csv.Error as error:
        raise InputError(
            f"{location}, line {line_number}: invalid CSV: {error}; enclose a cell that begins "
            "with a quote in quotes, and double those within it"
        ) from None


def _find_header(
    location: str, lines: list[str], fields: Sequence[str]
) -> tuple[int, dict[str, Any]]:
    """Return the number of lines above the header, and the options of `csv.reader`.

    The delimiter is the one by which a line has a field. Titles with fewer cells may precede it.
    """
    names, columns = {field.casefold() for field in fields}, list[str]()
    for index, line in enumerate(lines):
        rows = {
            d: next(csv.reader([line], delimiter=d, skipinitialspace=True)) for d in _DELIMITERS
        }
        for delimiter, row in rows.items():
            if names.intersection(_normalize_names(row)) and len(columns) < max(len(row), 2):
                is_spaced = line.count(f"{delimiter} ") == len(row) - 1 > 0
                delimiter = delimiter if len(row) > 1 else _NO_DELIMITER
                return index, {"delimiter": delimiter, "skipinitialspace": is_spaced}
        columns = max(columns, *(list(filter(None, row)) for row in rows.values()), key=len)
    raise InputError(
        f"{location} has no column {fields[0]!r}; add a header, or set --field to one of "
        f"{[name[:40] for name in columns]}"
    )


def _normalize_names(row: Sequence[str]) -> list[str]:
    return [name.lstrip("\ufeff").strip().strip('"').casefold() for name in row]


def _is_header(row: Sequence[str], header: list[str]) -> bool:
    return (
        len(header) > 1
        and row[-1].strip().casefold() == header[-1]
        and _normalize_names(row) == header
    )


def is_json_array(sample: bytes) -> bool:
    return sample.removeprefix("\ufeff".encode()).lstrip().startswith(b"[")


def read_array_elements(location: str, text: IO[str]) -> Iterator[tuple[str, Any]]:
    """Yield the location and the value of each element, holding one block in memory."""
    decoder, block, offset, previous, number = json.JSONDecoder(), "", 0, "", 1

    def extend_block() -> bool:
        nonlocal block, offset
        if addition := text.read(max(_BLOCK_CHARACTERS, len(block) - offset)):
            block, offset = block[offset:] + addition, 0
        return bool(addition)

    def create_error(reason: object) -> InputError:
        return InputError(f"{location}, element {number}: invalid JSON array: {reason}")

    while True:
        offset = match.end() if (match := _WHITE_SPACE.match(block, offset)) else offset
        if offset == len(block):
            if not extend_block():
                break
        elif block[offset] in _NEXT_SYMBOLS[previous]:
            previous, offset = block[offset], offset + 1
        elif previous not in ("[", ","):
            raise create_error(f"unexpected {block[offset : offset + 20]!r}")
        else:
            try:
                value, stop = decoder.raw_decode(block, offset)
            except json.JSONDecodeError as error:
                is_near_end = error.pos > len(block) - _MAX_TOKEN_CHARACTERS
                if (is_near_end or error.msg.startswith("Unterminated")) and extend_block():
                    continue
                raise create_error(error.msg) from None
            if stop <= len(block) - _MAX_TOKEN_CHARACTERS or not extend_block():
                yield f"{location}, element {number}", value
                previous, offset, number = "value", stop, number + 1
    if previous != "]":
        raise create_error("the file is truncated")
