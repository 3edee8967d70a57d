"""Checks that the patterns of a new source match a finished output of `prepare`, whole."""

import glob
import os
from collections import defaultdict
from collections.abc import Sequence
from fnmatch import fnmatchcase

from blake3 import blake3

from burstmesh.data.files import FILE_LIST_SUFFIX, REQUEST_CONCURRENCY, File
from burstmesh.data.parallel import map_in_threads
from burstmesh.data.prepare_state import (
    STATE_FILE_NAME,
    TOKEN_FILE_NAME,
    get_shares_name,
    get_token_file_name,
    read_prepare_state,
)
from burstmesh.errors import InputError

_PIECE_BYTES = 2**22
_REMEDY = "run its prepare command again, or copy the finished directory again"


def check_prepared_files(
    patterns: Sequence[str], pattern_matches: Sequence[list[File]], masks_records: bool
) -> None:
    """Refuse patterns that would match other files in a complete copy of a prepared directory.

    With `masks_records`, also refuse records that document masking would divide.
    """
    files: dict[str, dict[str, File]] = defaultdict(dict)
    name_patterns: dict[str, set[str]] = defaultdict(set)
    for pattern, matches in zip(patterns, pattern_matches, strict=True):
        for file in matches:
            if TOKEN_FILE_NAME.fullmatch(file.name):
                files[directory := os.path.dirname(file.location)][file.name] = file
                name_pattern = os.path.basename(pattern)
                if glob.has_magic(name_pattern) or pattern.endswith(FILE_LIST_SUFFIX):
                    name_patterns[directory].add(name_pattern)
    for directory, directory_files in files.items():
        _check_directory(directory, directory_files, name_patterns[directory], masks_records)


def check_prepared_hashes(files: Sequence[File]) -> None:
    """Refuse those of `files` that differ from what the prepare.json beside them records."""
    directory_hashes: dict[str, dict[str, str]] = {}
    for file in files:
        directory = os.path.dirname(file.location)
        if TOKEN_FILE_NAME.match(file.name) and directory not in directory_hashes:
            state_file = file.find_sibling(STATE_FILE_NAME, file.name)
            parts = read_prepare_state(state_file).parts if state_file else []
            directory_hashes[directory] = {k: v for p in parts for k, v in p.file_hashes.items()}

    def check_file(file: File) -> None:
        if expected := directory_hashes.get(os.path.dirname(file.location), {}).get(file.name):
            hasher = blake3()
            for offset in range(0, file.size, _PIECE_BYTES):
                hasher.update(file.read_range(offset, min(_PIECE_BYTES, file.size - offset)))
            if not hasher.hexdigest().startswith(expected):
                raise InputError(
                    f"{file.location} differs from the file that its {STATE_FILE_NAME} describes, "
                    f"as after an incomplete copy; delete it, and {_REMEDY}. If you edited it, "
                    f'set its hash in {STATE_FILE_NAME} to ""'
                )

    list(map_in_threads(check_file, files, REQUEST_CONCURRENCY))


def _check_directory(
    directory: str, files: dict[str, File], name_patterns: set[str], masks_records: bool
) -> None:
    def is_missing(name: str) -> bool:
        return name not in files and any(fnmatchcase(name, item) for item in name_patterns)

    file = next(iter(files.values()))
    if not (state_file := file.find_sibling(STATE_FILE_NAME, file.name)):
        # The job arrays of earlier releases wrote their state after their last token file.
        if not file.filesystem and os.path.isdir(os.path.join(directory, get_shares_name(0))):
            raise InputError(f"burstmesh prepare has not finished {directory}; {_REMEDY}")
        return
    state = read_prepare_state(state_file)
    parts = [part for part in state.parts if not files.keys().isdisjoint(part.file_hashes)]
    if masks_records and (count := sum(part.inner_separator_count for part in parts)):
        raise InputError(
            f"data.document_masking: the records in {directory} contain their separator "
            f"{state.eos_token!r} {count:,} times, so an answer could not attend to its question; "
            "prepare chats with --format chat or with another --eos-token, or set "
            f"data.separator_token_id = {state.eos_id} to divide the records there"
        )
    for list_name, names in state.build_file_lists().items():
        # A copy of the list may be truncated.
        if list_name in name_patterns and file.find_sibling(list_name, file.name):
            name_patterns.update(set(names) - files.keys())
    recorded_names = {
        name for part in state.parts for name in part.file_hashes if TOKEN_FILE_NAME.fullmatch(name)
    }
    unrecorded_names = files.keys() - recorded_names if state.version > 1 else set()
    if not state.is_complete:
        indices = range(len(state.parts), max(len(state.parts), len(files)) + 1)
        next_names = [get_token_file_name(s, i) for s in ("train", "held-out") for i in indices]
        if unrecorded_names or any(map(is_missing, next_names)):
            raise InputError(f"burstmesh prepare has not finished {directory}; {_REMEDY}")
    if missing_names := sorted(filter(is_missing, recorded_names)):
        raise InputError(
            f"{directory} lacks {len(missing_names)} of the files that its {STATE_FILE_NAME} "
            f"lists, such as {missing_names[0]}; {_REMEDY}, or use patterns that exclude them"
        )
    if unrecorded_names:
        raise InputError(
            f"{state_file.location} does not list {min(unrecorded_names)}, so the command that "
            f"wrote that file has not finished; {_REMEDY}"
        )
