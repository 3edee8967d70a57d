"""Glob patterns for local paths. The glob module omits a directory that it fails to list."""

import os
from collections.abc import Iterator
from fnmatch import fnmatchcase
from glob import has_magic


def expand_pattern(pattern: str) -> Iterator[str]:
    """Yield the matches of `glob.glob(pattern, recursive=True)`, or raise OSError."""
    if not has_magic(pattern):
        yield from _filter_existing(pattern)
        return
    parent_pattern, name_pattern = os.path.split(pattern)
    for parent in expand_pattern(parent_pattern):
        if name_pattern == "**":
            # With a trailing separator, only a directory exists.
            for directory in _filter_existing(os.path.join(parent, "")):
                yield from _walk_tree(directory)
        elif has_magic(name_pattern):
            yield from _match_children(parent, name_pattern)
        else:
            yield from _filter_existing(os.path.join(parent, name_pattern))


def check_parents(pattern: str) -> None:
    """Raise OSError if a directory of `pattern` matches a dangling link."""
    while has_magic(pattern := os.path.dirname(pattern)):
        for parent in expand_pattern(pattern):
            os.stat(parent or os.curdir)


def _filter_existing(path: str) -> list[str]:
    try:
        os.lstat(path or os.curdir)
    except (FileNotFoundError, NotADirectoryError):
        return []
    return [path]


def _match_children(path: str, name_pattern: str) -> list[str]:
    try:
        names = os.listdir(path or os.curdir)
    except NotADirectoryError:
        return []
    if not name_pattern.startswith("."):
        names = [name for name in names if not name.startswith(".")]
    return [os.path.join(path, name) for name in names if fnmatchcase(name, name_pattern)]


def _walk_tree(path: str) -> Iterator[str]:
    yield path
    for child in _match_children(path, "*"):
        yield from _walk_tree(child)
