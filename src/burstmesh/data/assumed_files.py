"""The remote files of a manifest, located without a request for each and without an index.

Every read is compared with the manifest, so an absent or different file fails at its first use.
"""

import dataclasses
import glob
import re
from collections.abc import Sequence
from fnmatch import fnmatchcase

from burstmesh.config.locations import is_url
from burstmesh.data.files import (
    FILE_LIST_SUFFIX,
    File,
    list_file_list_locations,
    map_files,
    open_backend,
    stat_listed_file,
)
from burstmesh.data.manifest import FileEntry
from burstmesh.data.remote import is_http_backend
from burstmesh.errors import InputError, UnavailableError

CHECKED_FILE_COUNT = 64
_PLAIN_NAME = re.compile(r"[\w.-]+", re.ASCII)
"""The manifest does not state whether any other name is percent-encoded."""


def assume_files(patterns: Sequence[str], entries: Sequence[FileEntry]) -> list[File] | None:
    """Return the file of each entry, or None if that needs a listing of `patterns`."""
    files: list[File] = []
    try:
        for pattern in patterns:
            if not (is_url(pattern) and (located := _locate_files(pattern, entries, len(files)))):
                return None
            files += located
        if len(files) != len(entries):
            return None
        files = [dataclasses.replace(f, size=e.size) for f, e in zip(files, entries, strict=True)]
        return files if has_sampled_sizes(files) else None
    except UnavailableError:
        raise
    except InputError:  # The listing reports it.
        return None


def has_sampled_sizes(files: Sequence[File]) -> bool:
    """Return whether up to CHECKED_FILE_COUNT evenly spaced files exist with their sizes."""

    def has_size(file: File) -> bool:
        current = file.find_sibling("")
        return bool(current and current.size == file.size)

    steps = range(CHECKED_FILE_COUNT) if files else ()
    indices = {step * (len(files) - 1) // (CHECKED_FILE_COUNT - 1) for step in steps}
    return all(map_files(has_size, [files[index] for index in sorted(indices)]))


def _locate_files(pattern: str, entries: Sequence[FileEntry], start: int) -> list[File]:
    """Return the matches of `pattern` with a size of 0. Their entries begin at index `start`."""
    filesystem, path = open_backend(pattern)
    location = filesystem.unstrip_protocol(path)
    directory, _, name_pattern = location.rpartition("/")
    is_file_list, locations = pattern.endswith(FILE_LIST_SUFFIX), []
    if not glob.has_magic(path):
        locations = [location]
        if is_file_list:
            locations = list(list_file_list_locations(stat_listed_file(location, filesystem)))
    elif is_http_backend(filesystem) and not (is_file_list or glob.has_magic(directory)):
        previous_name = ""
        for name in (entry.name for entry in entries[start:]):
            if name <= previous_name or not fnmatchcase(name, name_pattern):
                break
            locations.append(f"{directory}/{(previous_name := name)}")
        if "**" in name_pattern or not all(_PLAIN_NAME.fullmatch(e.name) for e in entries):
            return []
    return [File(location, 0, filesystem) for location in locations]
