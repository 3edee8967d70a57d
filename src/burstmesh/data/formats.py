"""Token file formats. Each one is a header of some length followed by one array of integers."""

import dataclasses
import io
import math
import os
import re
import struct
import threading
from collections.abc import Collection, Iterable

import msgspec
import numpy as np
from numpy.typing import NDArray

from burstmesh.data.files import FILE_LIST_SUFFIX, File, list_matches, report_errors
from burstmesh.data.signatures import SAMPLE_BYTES, identify_foreign_format, identify_header
from burstmesh.errors import InputError

MASK_SUFFIX = ".loss"
"""Of a file with one byte for each token: 0 if that token is no target."""
INDEX_SUFFIX = ".index"
"""Of a file with the end of each document, in tokens, as uint64."""
CHAT_FORMAT = "chat"
CHAT_COMMENT = b"# burstmesh chats"
"""In the header of a .npy file that needs its mask and index, so no copy can lose them silently."""

_COMPANION_SUFFIXES = (
    ".idx",
    ".ds.index",
    ".ds.metadata",
    ".ds.loss",
    ".npy.loss",
    ".npy.index",
    FILE_LIST_SUFFIX,
)
_TEXT_SUFFIXES = (
    ".txt",
    ".md",
    ".json",
    ".jsonl",
    ".csv",
    ".parquet",
    ".gz",
    ".zst",
    ".xz",
    ".bz2",
)
_CONTROL_CHARACTER = re.compile(rb"[\x00-\x08\x0e-\x1f]")
_MIN_TEXT_BYTES = 64
_LLMC_HEADER_BYTES = 1024
_LLMC_DTYPES = {struct.pack("<2i", 20240520, 1): "<u2", struct.pack("<2i", 20240801, 7): "<u4"}
_MEGATRON_HEADER = struct.Struct("<9sQBQQ")
_MEGATRON_DTYPES = {1: "|u1", 2: "|i1", 3: "<i2", 4: "<i4", 5: "<i8", 8: "<u2"}
_HEADER_LOCK = threading.Lock()
"""NumPy parses a header with `ast`, which in Python 3.11 can raise SystemError in two threads."""


class TokenArray(msgspec.Struct, frozen=True, array_like=True):
    """The position and type of the tokens in a file."""

    format: str
    offset: int
    dtype: str
    token_count: int

    @property
    def token_bytes(self) -> int:
        return int(self.dtype[2:])


def list_token_matches(patterns: Iterable[str], is_legacy: bool = False) -> list[File]:
    """Return the matches of `patterns`, without the index files that accompany them."""
    matches = (file for files in list_matches(patterns, is_legacy=is_legacy) for file in files)
    return list(filter(is_token_file, matches))


def is_token_file(file: File) -> bool:
    return not file.name.endswith(_COMPANION_SUFFIXES)


def find_companion(file: File, suffix: str) -> File | None:
    """Return the file with `suffix` appended, beside `file` or beside the target of that link."""
    companion = file.find_sibling(suffix)
    if companion or file.filesystem:
        return companion
    return dataclasses.replace(file, location=os.path.realpath(file.location)).find_sibling(suffix)


def read_tokenizer_name(file: File) -> str | None:
    """Return the tokenizer that the metadata of a datatrove file names."""
    if not file.name.endswith(".ds") or not (metadata := find_companion(file, ".metadata")):
        return None
    line = metadata.read_range(0, metadata.size).decode(errors="replace").partition("\n")[0]
    name = re.sub(r"\|\d$", "", line.strip())
    return None if name == "Unknown Tokenizer" else name


def list_token_files(patterns: Iterable[str], is_legacy: bool = False) -> list[File]:
    """Return the files of a split. A location counts once, even if several patterns match it."""
    return list({file.location: file for file in list_token_matches(patterns, is_legacy)}.values())


def describe_tokens(file: File, default_dtype: str | None) -> TokenArray:
    """Identify the format of `file` and check its size. `default_dtype` is for bare arrays."""
    if file.name.lower().endswith(_TEXT_SUFFIXES):
        raise InputError(f"{file.location} is not a token file; tokenize it with burstmesh prepare")
    sample = file.read_range(0, min(file.size, SAMPLE_BYTES))
    with report_errors(file.location):
        array = (
            _describe_npy(sample)
            or _describe_llmc(sample)
            or _describe_megatron(file)
            or (_describe_datatrove(file) if file.size else None)
            or _describe_bare(file, sample, default_dtype)
        )
    _check_size(file, array)
    return array


def describe_companions(
    file: File, array: TokenArray, reads_datatrove_mask: bool
) -> list[tuple[File, TokenArray]]:
    """Return the loss mask and the index that training reads. Their format is their suffix."""
    is_chat, companions = array.format == CHAT_FORMAT, []
    suffixes = [MASK_SUFFIX] if reads_datatrove_mask and file.name.endswith(".ds") else []
    for suffix in (MASK_SUFFIX, INDEX_SUFFIX) if is_chat else suffixes:
        companion = find_companion(file, suffix)
        if is_chat and not (companion and companion.size):
            raise InputError(
                f"{file.location} holds chats, which need their loss mask and index, but "
                f"{file.name}{suffix} is missing or empty; copy it, or run prepare again"
            )
        if companion:
            layout = (
                ("|u1", array.token_count)
                if suffix == MASK_SUFFIX
                else ("<u8", companion.size // 8)
            )
            companions.append((companion, TokenArray(suffix, 0, *layout)))
            _check_size(*companions[-1])
    return companions


def _check_size(file: File, array: TokenArray) -> None:
    expected_size = array.offset + array.token_count * array.token_bytes
    if file.size != expected_size:
        raise InputError(
            f"{file.location} is {'truncated' if file.size < expected_size else 'too long'}: "
            f"it has {file.size} bytes, but {array.token_count} {np.dtype(array.dtype).name} "
            f"tokens in {array.format} format need {expected_size}"
        )


def check_empty_file(file: File, token_suffixes: Collection[str]) -> None:
    """Refuse a file of 0 bytes that had a header or tokens. Old runs need not pass this.

    `token_suffixes` are the name suffixes of the other files that are not empty.
    """
    with report_errors(file.location):
        array = _describe_datatrove(file)
    if array:
        _check_size(file, array)
    elif (suffix := os.path.splitext(file.name)[1]) and suffix in (".npy", *token_suffixes):
        raise InputError(
            f"{file.location} is truncated: it has 0 bytes, unlike other {suffix} files; "
            "copy it again, or delete it if it never had tokens"
        )


def check_bare_file(file: File, array: TokenArray, vocab_size: int) -> None:
    """Refuse a header or wider ids. This is apart from `describe_tokens`, which old runs pass."""
    sample = file.read_range(0, min(file.size, SAMPLE_BYTES))
    if header := identify_header(sample, file.size, array.token_bytes):
        raise InputError(
            f"{file.location} begins with {header}, which would be trained on as tokens; "
            "read it with the tool that wrote it, and save the tokens with numpy.save"
        )
    tokens = np.frombuffer(sample, array.dtype)
    _check_width(file, tokens, (vocab_size - 1) >> (8 * array.token_bytes))


def _check_width(file: File, tokens: NDArray[np.integer], max_upper_half: int) -> None:
    """Wider tokens read as narrow ones are all valid ids, but every second one is (nearly) zero."""
    lower_halves, upper_halves = tokens[::2], tokens[1::2]
    is_conclusive = len(tokens) >= 64 and len(set(lower_halves[:256].tolist())) > 2
    if is_conclusive and 0 <= upper_halves.max() <= max_upper_half < 8:
        raise InputError(
            f"{file.location} has tokens wider than data.dtype = {tokens.dtype.name!r}: "
            "every second value is the upper half of an id; numpy.save stores ids of any width"
        )


def _describe_npy(sample: bytes) -> TokenArray | None:
    if not sample.startswith(np.lib.format.MAGIC_PREFIX):
        return None
    stream = io.BytesIO(sample)
    with _HEADER_LOCK:
        if np.lib.format.read_magic(stream) == (1, 0):
            shape, is_column_major, dtype = np.lib.format.read_array_header_1_0(stream)
        else:
            shape, is_column_major, dtype = np.lib.format.read_array_header_2_0(stream)
    if dtype.kind not in "iu" or is_column_major:
        raise ValueError(f"expected integers in C order, got {dtype}, {is_column_major=}")
    format_name = CHAT_FORMAT if CHAT_COMMENT in sample[: stream.tell()] else "npy"
    return TokenArray(format_name, stream.tell(), dtype.str, math.prod(shape))


def _describe_llmc(sample: bytes) -> TokenArray | None:
    if not any(sample[:4] == header[:4] for header in _LLMC_DTYPES) or any(sample[5:8]):
        return None
    if not (dtype := _LLMC_DTYPES.get(sample[:8])):
        raise ValueError(f"unknown llm.c version {int.from_bytes(sample[4:8], 'little')}")
    return TokenArray("llm.c", _LLMC_HEADER_BYTES, dtype, int.from_bytes(sample[8:12], "little"))


def _describe_megatron(file: File) -> TokenArray | None:
    if not file.name.endswith(".bin") or not (index := file.find_sibling(".idx", ".bin")):
        return None
    header = index.read_range(0, _MEGATRON_HEADER.size)
    magic, version, dtype_code, sequence_count, _ = _MEGATRON_HEADER.unpack(header)
    if (magic, version) != (b"MMIDIDX\0\0", 1) or dtype_code not in _MEGATRON_DTYPES:
        raise InputError(f"{index.location} is not a version 1 Megatron index of integer tokens")
    dtype, token_count = _MEGATRON_DTYPES[dtype_code], 0
    if sequence_count:
        # The header is followed by an int32 length, and then an int64 offset, for each sequence.
        (length,) = struct.unpack("<i", index.read_range(len(header) + 4 * sequence_count - 4, 4))
        (offset,) = struct.unpack("<q", index.read_range(len(header) + 12 * sequence_count - 8, 8))
        token_count = offset // np.dtype(dtype).itemsize + length
    return TokenArray("Megatron", 0, dtype, token_count)


def _describe_datatrove(file: File) -> TokenArray | None:
    if not file.name.endswith(".ds"):
        return None
    if metadata := file.find_sibling(".metadata"):
        # The lines are "TOKENIZER|BYTES_PER_TOKEN" and the token count.
        lines = metadata.read_range(0, metadata.size).splitlines()
        token_count = int(lines[1])
        is_wide = lines[0].endswith(b"|4")
    elif (index := file.find_sibling(".index")) and index.size >= 8:
        # The index lists the end of each document, in tokens.
        token_count = int.from_bytes(index.read_range(index.size - 8, 8), "little")
        is_wide = file.size > 2 * token_count
    else:
        return None
    return TokenArray("datatrove", 0, "<u4" if is_wide else "<u2", token_count)


def _is_text(sample: bytes) -> bool:
    """Two ASCII characters are a valid 16-bit id, so the range of the ids does not reveal text."""
    if len(sample) < _MIN_TEXT_BYTES or _CONTROL_CHARACTER.search(sample):
        return False
    # The sample may end within a character.
    return "\ufffd" not in sample.decode(errors="replace")[:-1]


def _describe_bare(file: File, sample: bytes, dtype_name: str | None) -> TokenArray:
    if not file.size:
        return TokenArray("empty", 0, "<u2", 0)
    description = identify_foreign_format(file.name, sample) or (_is_text(sample) and "text")
    if description:
        raise InputError(
            f"{file.location} is {description}, not a token file; "
            "docs/data.md lists the formats, and burstmesh prepare tokenizes text"
        )
    if dtype_name is None:
        raise InputError(
            f'{file.location} does not state its token width: set data.dtype = "uint16" or "uint32"'
        )
    dtype = np.dtype(dtype_name)
    if file.size % dtype.itemsize:
        raise InputError(
            f"{file.location} is truncated or data.dtype = {dtype_name!r} is wrong: "
            f"its {file.size} bytes are not a multiple of {dtype.itemsize}"
        )
    tokens = np.frombuffer(sample, dtype)
    _check_width(file, tokens, int(tokens[::2].max()) >> 13)
    return TokenArray("bare", 0, dtype.str, file.size // dtype.itemsize)
