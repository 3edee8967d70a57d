"""Checks that the matches of a pattern are the data that it means. They apply to new files only.

A suspicious match is refused and never omitted, since its name may also be that of real data.
"""

import glob
import os
import re
import sys
from collections.abc import Callable, Sequence
from fnmatch import fnmatchcase

from burstmesh.config.locations import is_url
from burstmesh.data.files import FILE_LIST_SUFFIX, File
from burstmesh.data.local_glob import check_parents
from burstmesh.data.text import get_file_format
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
    locations, segments = {file.location for file in files}, pattern.split("/")
    is_job_output = any(file.name == "_SUCCESS" for file in files)
    formats = {get_file_format(f, None) for f in files if f.size and not _CARD_NAME.match(f.name)}
    is_data_set = "parquet" in formats or formats == {"jsonl"}

    def check_names(file: File, names: Sequence[str], rule: re.Pattern[str], kind: str) -> None:
        for name in filter(rule.search, names):
            if not any(rule.search(s) and (name == s or fnmatchcase(name, s)) for s in segments):
                raise InputError(
                    f"{pattern} matches {file.location}, but {name!r} marks {kind}; move it, use "
                    "a pattern that matches only data, or name the file itself if it is data"
                )

    for file in new_files:
        if not file.size or pattern.endswith(FILE_LIST_SUFFIX):
            continue
        names = file.location.split("/")
        check_names(file, names, _TEMPORARY_NAME, "the output of an unfinished job or download")
        check_names(file, names, _TABLE_NAME, "a table whose files may hold deleted or old rows")
        if _BACKUP_SUFFIX.sub("", file.location) in locations:
            check_names(file, [file.name], _BACKUP_SUFFIX, "a backup of another match")
        if is_data_set and not allows_cards:
            check_names(file, [file.name], _CARD_NAME, "the description of a data set")
        if is_job_output or os.path.splitext(file.name)[1] == ".parquet":
            check_names(file, names, _UNDERSCORE_NAME, "files that Spark and pyarrow ignore")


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
