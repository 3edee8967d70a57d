"""Checks that the matches of a pattern are the data that it means. They apply to new files only.

A suspicious match is refused and never omitted, since its name may also be that of real data.
"""

import glob
import os
import re
import sys
from collections.abc import Callable, Iterable, Sequence
from fnmatch import fnmatchcase
from functools import partial
from heapq import nlargest
from operator import attrgetter

from burstmesh.config.locations import is_url
from burstmesh.data.files import FILE_LIST_SUFFIX, File
from burstmesh.data.formats import is_token_file
from burstmesh.data.local_glob import check_parents
from burstmesh.data.text import TextFormat, get_file_format
from burstmesh.errors import InputError

_TEMPORARY_NAME = re.compile(
    r"^(_temporary|_staging|_impala_insert_staging|_(task_)?tmp(\..*)?|__magic.*|beam-temp-.*)$"
    r"|\.(tmp|part|partial|filepart|crdownload|incomplete|inprogress|gstmp|aria2|_COPYING_)$"
)
# Delta Lake, Spark's streaming sink, Iceberg and Hudi.
_TABLE_NAME = re.compile(
    r"^(_delta_log|_spark_metadata|(v\d+|\d{5}-[0-9a-f-]{36})(\.gz)?\.metadata\.json)$"
    r"|_\d+-\d+-\d+_\d{14,17}\.parquet$"
)
_BACKUP_SUFFIX = re.compile(r"(~|\.bak|\.orig|\.old)$")
_CARD_NAME = re.compile(r"^(readme|licen[cs]e)(\.(md|txt|rst))?$", re.IGNORECASE)
_UNDERSCORE_NAME = re.compile(r"^_[^=]*$")  # "_key=value" is a partition.
_SYSTEM_NAME = re.compile(r"^(\._.*|\.DS_Store|Thumbs\.db|desktop\.ini)$|:Zone\.Identifier$")
_CHECKSUM_NAME = re.compile(r"(?i)(^|\.)(md5|sha\d{1,3}|b[23]sum|checksum)(sum)?s?(\.txt)?$")
_SIDE_SUFFIX = re.compile(r"\.(crc|sig|asc|idx|idx\.info|index|meta|metadata|lock|dvc|done)$")
_METADATA_NAME = re.compile(
    r"(^|[-_.])(info|infos|dict|state|stats|index|manifest|metadata|files|file_?list)\.json$"
)
_PROSE_NAME = re.compile(r"(?i)\.(txt|text|md|rst|tex|html?)(\.\w+)?$")
# Megatron, NeMo, nanotron, OLMo and many scripts end the name of such an array with its content.
_AUXILIARY_ARRAY_NAME = re.compile(
    r"(?i)_indexmap_|(^|[-_.])(idx|index|indices|masks?|labels|offsets|lengths|lens|sizes|"
    r"(position|doc|document|segment|token_type)_ids)([-_](part|epoch|of|[0-9a-f*?]+)\d*)*"
    r"\.(npy|bin|\*)$"
)
_TOKEN_SUFFIXES = (".npy", ".bin", ".ds")
_UNSHUFFLED_NAME = re.compile(r"_unshuffled\.ds$")


def check_matches(
    pattern: str,
    files: Sequence[File],
    is_new: Callable[[File], bool] = lambda file: True,
    allows_dangling_links: bool = False,
    allows_cards: bool = False,
) -> None:
    """Refuse those of `files`, the matches of `pattern`, that are probably no data."""
    new_files = list(filter(is_new, files))
    check_http_listing(pattern, new_files)
    if new_files and not (is_url(pattern) or os.path.isfile(pattern)):
        try:
            check_parents(pattern)
        except OSError as error:
            message = (
                f"{pattern}: cannot list {error.filename}: {error.strerror}; mount the target of "
                "that link, or remove the link"
            )
            if not allows_dangling_links:
                raise InputError(message) from None
            print(f"warning: {message}", file=sys.stderr)
    locations = {file.location for file in files}
    is_job_output = any(file.name == "_SUCCESS" for file in files)
    formats = {get_file_format(f, None) for f in files if f.size and not _CARD_NAME.match(f.name)}
    is_data_set = "parquet" in formats or (bool(formats) and "text" not in formats)

    check_names = partial(_check_names, pattern)
    for file in _list_selected_files(pattern, new_files):
        names = file.location.split("/")
        check_names(file, names, _TEMPORARY_NAME, "the output of an unfinished job or download")
        check_names(file, names, _TABLE_NAME, "a table whose files may hold deleted or old rows")
        if _BACKUP_SUFFIX.sub("", file.location) in locations:
            check_names(file, [file.name], _BACKUP_SUFFIX, "a backup of another match")
        if is_data_set and not allows_cards:
            check_names(file, [file.name], _CARD_NAME, "the description of a data set")
        if is_job_output or os.path.splitext(file.name)[1] == ".parquet":
            check_names(file, names, _UNDERSCORE_NAME, "files that Spark and pyarrow ignore")


def check_text_side_files(
    pattern: str,
    files: Sequence[File],
    is_new: Callable[[File], bool],
    text_format: TextFormat | None,
) -> None:
    """Refuse the matches of `pattern` that describe its data, and could be read as data."""
    locations = {file.location for file in files}
    plain_files = [file for file in files if get_file_format(file, text_format) == "text"]
    total_bytes = sum(file.size for file in files)
    are_most_records = 2 * sum(file.size for file in plain_files) < total_bytes
    for file in _list_selected_files(pattern, filter(is_new, files)):
        if 2 * file.size < total_bytes and text_format != "text":
            _check_names(pattern, file, [file.name], _METADATA_NAME, "a data set's metadata")
    for file in _list_selected_files(pattern, filter(is_new, plain_files)):
        _check_names(pattern, file, [file.name], _SYSTEM_NAME, "a file manager's metadata")
        _check_names(pattern, file, [file.name], _CHECKSUM_NAME, "a list of checksums")
        if _SIDE_SUFFIX.sub("", file.location) in locations:
            _check_names(pattern, file, [file.name], _SIDE_SUFFIX, "another match's side file")
        if are_most_records and not _PROSE_NAME.search(file.name):
            _check_suffix(pattern, file, "a file that is neither records nor prose")


def check_token_side_files(pattern: str, files: Sequence[File]) -> None:
    """Refuse the matches of `pattern` that accompany token files, and could pass for such."""
    files = list(filter(is_token_file, files))
    suffixes = (*_TOKEN_SUFFIXES, *(_get_suffix(f) for f in nlargest(1, files, attrgetter("size"))))
    shuffled_directories = {
        os.path.dirname(file.location) for file in files if file.name.endswith("_shuffled.ds")
    }
    for file in files:  # A file list may have been made from a listing.
        _check_names(pattern, file, [file.name], _SYSTEM_NAME, "a file manager's metadata")
    for file in _list_selected_files(pattern, files):
        _check_names(pattern, file, [file.name], _AUXILIARY_ARRAY_NAME, "an index or a mask")
        if os.path.dirname(file.location) in shuffled_directories:
            _check_names(pattern, file, [file.name], _UNSHUFFLED_NAME, "a shuffled file's source")
        if _get_suffix(file) not in suffixes:
            _check_suffix(
                pattern, file, "another type than the largest match's, so not a token file"
            )


def _list_selected_files(pattern: str, files: Iterable[File]) -> list[File]:
    """Omit empty files, and those that a file list names."""
    return [] if pattern.endswith(FILE_LIST_SUFFIX) else [file for file in files if file.size]


def _get_suffix(file: File) -> str:
    """Omit its digits, which may number the parts of one file."""
    return re.sub(r"\d", "", os.path.splitext(file.name)[1])


def _check_suffix(pattern: str, file: File, kind: str) -> None:
    ending = os.path.splitext(file.name)[1] or file.name
    _check_names(pattern, file, [file.name], re.compile(re.escape(ending) + "$"), kind)


def _check_names(
    pattern: str, file: File, names: Sequence[str], rule: re.Pattern[str], kind: str
) -> None:
    """Refuse `file` if `rule` matches one of `names`, unless a segment of `pattern` spells it."""
    for name in filter(rule.search, names):
        segments = pattern.split("/")
        if not any(rule.search(s) and (name == s or fnmatchcase(name, s)) for s in segments):
            raise InputError(
                f"{pattern} matches {file.location}, but {name!r} marks {kind}; move it, use "
                "a pattern that matches only data, or name the file itself if it is data"
            )


def check_http_listing(pattern: str, files: Sequence[File]) -> None:
    """No client can tell an empty directory's index from a login page, or from a partial index."""
    url = pattern.rpartition("::")[2]
    prefix = url.rstrip("/") + "/"
    if re.match("https?://", url) and any(
        glob.has_magic(url) or file.location.startswith(prefix) for file in files
    ):
        raise InputError(
            f"{pattern} needs the directory index of an HTTP server, which can omit files "
            "unnoticed; instead of a wildcard or a directory, name each file, sorted by path, or a "
            f"file list such as the train{FILE_LIST_SUFFIX} that burstmesh prepare writes"
        )
