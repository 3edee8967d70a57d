"""The files that the arguments of `prepare` stand for."""

import glob
import os
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

from burstmesh.data.files import (
    File,
    NoMatchError,
    find_duplicate,
    get_file_identity,
    list_matches,
    report_errors,
)
from burstmesh.data.listing_checks import check_http_listing, check_matches, check_text_side_files
from burstmesh.data.prepare_state import (
    STATE_FILE_NAME,
    PrepareState,
    count_legacy_groups,
    identify_input,
    parse_prepare_state,
)
from burstmesh.data.text import TextFormat
from burstmesh.errors import InputError


class InputListing(NamedTuple):
    files: list[File]
    is_legacy: bool = False
    """Whether `files` is the listing of earlier releases, and the current one differs from it."""


def list_inputs(
    arguments: Sequence[str], output_directory: Path, text_format: TextFormat | None = None
) -> InputListing:
    """A corpus keeps the listing rules that it began with, so a repeated command adds no input."""
    patterns = [f"{glob.escape(item)}/**" if os.path.isdir(item) else item for item in arguments]
    matches = list_matches(patterns, expands_directories=True)
    files = _merge_matches(patterns, matches)
    state = _read_state(output_directory)
    groups = state.groups if state else []
    has_legacy_listing = state and state.has_legacy_listing
    if has_legacy_listing:
        matches = list(map(_list_legacy_matches, patterns, matches))
    recorded = {item for group in groups for item in group.inputs}

    def is_new(file: File) -> bool:
        return identify_input(file) not in recorded

    if count_legacy_groups(state, output_directory) <= len(groups):
        is_version_4_group, is_version_5_group = (
            count_legacy_groups(state, output_directory, version) > len(groups)
            for version in (4, 5)
        )
        for pattern, pattern_files in zip(patterns, matches, strict=True):
            check_matches(
                pattern,
                pattern_files,
                is_new,
                allows_dangling_links=is_version_4_group,
                allows_cards=is_version_4_group,
            )
            if not is_version_5_group:
                check_text_side_files(pattern, pattern_files, is_new, text_format)
    elif groups or not (state and state.is_complete):  # Finished text reveals an omitted file.
        for pattern, pattern_files in zip(patterns, matches, strict=True):
            check_http_listing(pattern, list(filter(is_new, pattern_files)))
    if not has_legacy_listing:
        return InputListing(files)
    legacy_files = [file for pattern_files in matches for file in pattern_files]
    locations, legacy_locations = ([f.location for f in item] for item in (files, legacy_files))
    # An input directory may contain the output directory.
    omitted, included = (
        [item for item in difference if not _is_beneath(item, output_directory)]
        for difference in ({*locations} - {*legacy_locations}, {*legacy_locations} - {*locations})
    )
    subject = f"an earlier release began {output_directory}, and its listing"
    if omitted:
        raise InputError(
            f"{subject} omits {len(omitted)} files, such as {min(omitted)}; to add them, name them "
            "or their directories after the other inputs; to keep the corpus as it is, use "
            "patterns that do not match them"
        )
    if included:
        print(
            f"warning: {subject} includes {len(included)} files, such as {min(included)}; a new "
            "--output omits them",
            file=sys.stderr,
        )
    return InputListing(legacy_files, is_legacy=locations != legacy_locations)


def _merge_matches(patterns: Sequence[str], matches: list[list[File]]) -> list[File]:
    """Omit a file in a matched directory if another pattern matches that file itself."""
    files = [file for pattern_files in matches for file in pattern_files]
    if not find_duplicate(map(get_file_identity, files)):
        return files
    direct_identities = [
        set(map(get_file_identity, _list_legacy_matches(pattern, pattern_files)))
        for pattern, pattern_files in zip(patterns, matches, strict=True)
    ]
    all_direct_identities = set().union(*direct_identities)
    return [
        file
        for pattern_files, identities in zip(matches, direct_identities, strict=True)
        for file in pattern_files
        if (key := get_file_identity(file)) in identities or key not in all_direct_identities
    ]


def _list_legacy_matches(pattern: str, current_matches: list[File]) -> list[File]:
    """Return `current_matches` for a pattern that earlier releases refused, or took for a file."""
    if not glob.has_magic(pattern):
        return current_matches
    try:
        return list_matches([pattern], is_legacy=True)[0]
    except NoMatchError:
        return current_matches


def _read_state(output_directory: Path) -> PrepareState | None:
    with report_errors(str(path := output_directory / STATE_FILE_NAME), "read"):
        return parse_prepare_state(path.read_bytes(), str(path)) if path.exists() else None


def _is_beneath(location: str, directory: Path) -> bool:
    return Path(os.path.realpath(location)).is_relative_to(os.path.realpath(directory))
