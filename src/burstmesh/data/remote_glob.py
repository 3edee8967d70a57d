"""Glob patterns for fsspec URLs. fsspec's `glob` omits a directory that it fails to list."""

import glob
import re
from fnmatch import fnmatchcase
from functools import partial
from typing import Any, NamedTuple, TypeAlias
from urllib.parse import urlsplit

from burstmesh.data.parallel import map_in_threads
from burstmesh.data.remote import (
    REQUEST_CONCURRENCY,
    fetch_entry,
    fetch_metadata,
    guard_listing_cache,
    is_http_backend,
)

Entry: TypeAlias = dict[str, Any]

_INDEX_TIMEOUT_S = 30.0
_PERCENT_ENCODED_BYTES = re.compile(r"(?:%[0-9A-Fa-f]{2})+")


def fetch_matches(
    filesystem: Any,
    url: str,
    path: str,
    expands_directories: bool = False,
    is_legacy: bool = False,
) -> list[Entry]:
    """Return the files that match the glob pattern `path`, sorted by their decoded paths.

    With `expands_directories`, a matching directory stands for its files. As in a local pattern,
    a wildcard does not match a leading dot, unless `is_legacy`.
    """
    segments = path.split("/")
    index = next(index for index, segment in enumerate(segments) if glob.has_magic(segment))
    root, pattern = "/".join([*segments[:index], ""]), "/".join(segments[index:])
    if is_http_backend(filesystem):
        from burstmesh.data.http_index import decode_path

        pattern = _PERCENT_ENCODED_BYTES.sub(lambda m: glob.escape(decode_path(m[0])), pattern)
    parsed_pattern = _Pattern(pattern.split("/"), includes_hidden=is_legacy)
    entries = _match_entries(filesystem, url, root, parsed_pattern, is_legacy)
    if expands_directories and segments[-1] != "**":
        for name, entry in list(entries.items()):
            if entry["type"] == "directory":
                children = _match_entries(filesystem, url, entry["name"], _Pattern(["**"]))
                entries |= {name + child: item for child, item in children.items()}
    return _sort_files(entries)


def fetch_legacy_matches(filesystem: Any, url: str, path: str) -> list[Entry]:
    """Return the listing that the manifests of earlier releases describe.

    It has hidden files, and no object that has the name of a directory. For HTTP it is that of
    fsspec's parser, sorted by encoded path.
    """
    if not is_http_backend(filesystem):
        return fetch_matches(filesystem, url, path, is_legacy=True)
    request = partial(filesystem.glob, path, detail=True, on_error="raise")
    return _sort_files(fetch_metadata(url, request))


def _sort_files(entries: dict[str, Entry]) -> list[Entry]:
    return [entries[name] for name in sorted(entries) if entries[name]["type"] != "directory"]


class _Pattern(NamedTuple):
    segments: list[str]
    includes_hidden: bool = False

    def matches_path(self, path: str) -> bool:
        return len(self.segments) in self._find_next_indices(path)

    def matches_parent(self, path: str) -> bool:
        """Return whether a path beneath the directory `path` may match."""
        return any(index < len(self.segments) for index in self._find_next_indices(path))

    def _find_next_indices(self, path: str) -> set[int]:
        """Return each index at which the pattern can continue after `path`."""
        indices = {0}
        for name in path.split("/"):
            is_visible = self.includes_hidden or not name.startswith(".")
            next_indices = set()
            for index, segment in enumerate(self.segments):
                if index in indices and segment == "**":
                    indices.add(index + 1)  # It may match no directory.
                    next_indices |= {index, index + 1} if is_visible else set()
                elif index in indices and fnmatchcase(name, segment):
                    next_indices |= {index + 1} if is_visible or segment[0] == "." else set()
            indices = next_indices
        return indices


def _match_entries(
    filesystem: Any, url: str, root: str, pattern: _Pattern, is_legacy: bool = False
) -> dict[str, Entry]:
    """Return the matches of `pattern` beneath the directory `root`, by relative path.

    That of a directory ends with a slash, since an object store can have both `x` and `x/`.
    Such an object `x` of 0 bytes only marks the directory.
    """
    if "**" in pattern.segments and not is_http_backend(filesystem):
        entries = fetch_metadata(url, partial(_list_tree, filesystem, root))
    else:
        entries = _list_matching_directories(filesystem, url, root, pattern)
    return {
        name: entry
        for name, entry in entries.items()
        if pattern.matches_path(name.removesuffix("/"))
        and not (f"{name}/" in entries and (is_legacy or not entry["size"]))
    }


def _list_matching_directories(
    filesystem: Any, url: str, root: str, pattern: _Pattern
) -> dict[str, Entry]:
    """Return the entries of `root`, and of each directory that may contain a match."""

    def list_directory(item: tuple[str, str]) -> dict[str, Entry]:
        prefix, path = item
        children = fetch_metadata(url, partial(_list_directory, filesystem, path))
        return {prefix + name: entry for name, entry in children.items()}

    entries: dict[str, Entry] = {}
    directories, is_http = {"": root}, is_http_backend(filesystem)
    while directories:
        listings = list(map_in_threads(list_directory, directories.items(), REQUEST_CONCURRENCY))
        children = {name: entry for listing in listings for name, entry in listing.items()}
        if is_http:
            resolve_link = partial(_resolve_link_type, filesystem, pattern)
            children = dict(map_in_threads(resolve_link, children.items(), REQUEST_CONCURRENCY))
        entries |= children
        directories = {
            name: entry["name"] if is_http else entry["name"].rstrip("/")
            for name, entry in children.items()
            if entry["type"] == "directory" and pattern.matches_parent(name.removesuffix("/"))
        }
    return entries


def _resolve_link_type(
    filesystem: Any, pattern: _Pattern, item: tuple[str, Entry]
) -> tuple[str, Entry]:
    """Request a link that `pattern` may need. Some indices show a directory only by a redirect."""
    from burstmesh.data.http_index import decode_path

    name, entry = item
    if entry["type"] == "directory" or not (
        pattern.matches_path(name) or pattern.matches_parent(name)
    ):
        return item
    try:
        metadata = fetch_entry(filesystem, entry["name"])
    except FileNotFoundError:  # The caller reports a dangling link only if it matches.
        return item
    final_path = decode_path(urlsplit(str(metadata.get("url"))).path)
    if final_path.endswith(f"/{name.rpartition('/')[2]}/"):
        return f"{name}/", entry | {"name": entry["name"] + "/", "type": "directory"}
    return name, metadata | {"name": entry["name"]}


def _list_directory(filesystem: Any, path: str) -> dict[str, Entry]:
    if is_http_backend(filesystem):
        from fsspec.asyn import sync

        from burstmesh.data.http_index import fetch_index

        index = sync(filesystem.loop, fetch_index, filesystem, path, _INDEX_TIMEOUT_S)
        children = list(index.items())
    else:
        with guard_listing_cache(filesystem):
            entries = filesystem.ls(path, detail=True)
        children = [
            (name.rpartition("/")[2], entry)
            for entry in entries
            # An object store may list a directory's own marker.
            if (name := entry["name"].rstrip("/")) != path.rstrip("/")
        ]
    return {name + "/" * (entry["type"] == "directory"): entry for name, entry in children}


def _list_tree(filesystem: Any, root: str) -> dict[str, Entry]:
    """Object stores and the Hub list a whole tree with few requests."""
    from fsspec import AbstractFileSystem
    from fsspec.asyn import AsyncFileSystem

    # Only the default `find` omits failed listings. Other implementations reject the parameter.
    if isinstance(filesystem, AsyncFileSystem):
        is_default = type(filesystem)._find is AsyncFileSystem._find
    else:
        is_default = type(filesystem).find is AbstractFileSystem.find
    options = {"on_error": "raise"} if is_default else {}
    # With `withdirs`, a directory would replace an object of the same name in the result.
    with guard_listing_cache(filesystem):
        # huggingface-hub 0 and 1 would complete a cached tree, and omit `en.noclean` beside `en`.
        filesystem.invalidate_cache(root)
        entries = filesystem.find(root, withdirs=False, detail=True, **options)
        # The backend may spell `root` differently, as the Hub does with a revision.
        prefix = filesystem.info(root)["name"].rstrip("/") + "/" if root and entries else root
    files = {
        name.removeprefix(prefix): entry
        for name, entry in entries.items()
        if name.startswith(prefix) and not name.endswith("/")
    }
    parents = {name[: match.start()] for name in files for match in re.finditer("/", name)}
    return files | {f"{name}/": {"name": prefix + name, "type": "directory"} for name in parents}
