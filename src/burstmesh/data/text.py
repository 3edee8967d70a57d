"""Readers of plain text, JSON Lines and Parquet, with optional compression."""

import bz2
import gzip
import io
import lzma
import re
from collections.abc import Callable, Iterator
from functools import partial
from itertools import chain
from typing import IO, Any, NamedTuple

import msgspec

from burstmesh.data.files import File, report_errors
from burstmesh.errors import InputError

_PASSAGE_CHARACTERS = 2**14
_MAX_PASSAGE_CHARACTERS = 2**22
# Pre-tokenizers start a new token at a single space between two words.
_WORD_BOUNDARY = re.compile(r"(?<=\S) (?=\S)")
_JSON_LINES_SUFFIXES = (".jsonl", ".ndjson", ".json")


class Passage(NamedTuple):
    """A document, or a part of a long one."""

    text: str
    starts_document: bool
    ends_document: bool
    file_offset: int
    """The approximate number of stored bytes that have been read."""


def read_passages(file: File, field: str) -> Iterator[Passage]:
    """Yield the text of `file`. A plain text file is one document, as is `field` of each record."""
    with report_errors(file.location), file.open() as raw_stream:
        name, stream = file.name.lower(), raw_stream
        stem, _, suffix = name.rpartition(".")
        if suffix in _DECOMPRESSORS:
            name, stream = stem, _DECOMPRESSORS[suffix](raw_stream)
        try:
            if name.endswith(".parquet"):
                documents = _read_parquet(file, stream, field)
            else:
                text = io.TextIOWrapper(stream, encoding="utf-8-sig")
                if name.endswith(_JSON_LINES_SUFFIXES):
                    documents = _read_json_lines(file, text, field)
                else:
                    documents = _read_plain_text(file, text)
            for document in documents:
                for passage in _split_document(document):
                    yield Passage(*passage, raw_stream.tell())
        except UnicodeDecodeError as error:
            context = error.object[max(error.start - 20, 0) : error.end + 20]
            raise InputError(
                f"{file.location} is not UTF-8 near {context!r}; convert it, for example with iconv"
            ) from error


def _open_zstandard(stream: IO[bytes]) -> Any:
    import pyarrow

    return io.BufferedReader(pyarrow.CompressedInputStream(stream, "zstd"))


_DECOMPRESSORS: dict[str, Callable[[IO[bytes]], Any]] = {
    "gz": gzip.open,
    "bz2": bz2.open,
    "xz": lzma.open,
    "zst": _open_zstandard,
    "zstd": _open_zstandard,
}


def _read_plain_text(file: File, text: IO[str]) -> Iterator[Iterator[str]]:
    read_block = partial(text.read, 16 * _PASSAGE_CHARACTERS)
    if "\0" in (first_block := read_block()):
        raise InputError(f"{file.location} contains NUL bytes, so it is not UTF-8 text")
    yield chain([first_block], iter(read_block, ""))


def _read_json_lines(file: File, text: IO[str], field: str) -> Iterator[Iterator[str]]:
    for line_number, line in enumerate(text, 1):
        if line.isspace():
            continue
        location = f"{file.location}, line {line_number}"
        try:
            record = msgspec.json.decode(line, type=dict[str, Any])
        except msgspec.DecodeError as error:
            raise InputError(f"{location}: expected one JSON object a line: {error}") from error
        _check_field(location, field, list(record))
        yield _get_text(location, field, record[field])


def _read_parquet(file: File, stream: IO[bytes], field: str) -> Iterator[Iterator[str]]:
    from pyarrow.parquet import ParquetFile

    parquet_file = ParquetFile(stream, pre_buffer=False)
    _check_field(file.location, field, parquet_file.schema_arrow.names)
    for batch in parquet_file.iter_batches(1024, columns=[field], use_threads=False):
        for value in batch.column(0).to_pylist():
            yield _get_text(file.location, field, value)


def _check_field(location: str, field: str, names: list[str]) -> None:
    if field not in names:
        raise InputError(f"{location} has no field {field!r}; set --field to one of {names}")


def _get_text(location: str, field: str, value: object) -> Iterator[str]:
    if not isinstance(value, str | None):
        raise InputError(f"{location}: field {field!r} is {type(value).__name__}, not a string")
    return iter([value or ""])


def _split_document(blocks: Iterator[str]) -> Iterator[tuple[str, bool, bool]]:
    """Split between words, so that one long document is tokenized in parallel and streamed."""
    text, is_first = "", True
    for block in blocks:
        text, start = text + block, 0
        while len(text) > (search_start := start + _PASSAGE_CHARACTERS):
            limit = start + _MAX_PASSAGE_CHARACTERS
            boundary = _WORD_BOUNDARY.search(text, search_start, limit)
            if not boundary and len(text) <= limit:
                break
            stop = boundary.start() if boundary else limit
            yield text[start:stop], is_first, False
            start, is_first = stop, False
        text = text[start:]
    if text:
        yield text, is_first, True
