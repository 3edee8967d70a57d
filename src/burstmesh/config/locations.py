"""Resolution of the paths in a config file against that file's directory."""

import glob
import os
from collections.abc import Iterable
from pathlib import Path


def is_url(location: str) -> bool:
    return "://" in location


def resolve_path(path: str, directory: Path) -> str:
    return os.path.abspath(directory / os.path.expanduser(path))


def resolve_patterns(patterns: Iterable[str], directory: Path) -> tuple[str, ...]:
    """Make glob patterns absolute. Wildcard characters in `directory` itself match literally."""
    base = Path(glob.escape(os.path.abspath(directory)))
    return tuple(item if is_url(item) else resolve_path(item, base) for item in patterns)


def resolve_source(source: str, directory: Path) -> str:
    """Make `source` absolute if it is a path; return a Hugging Face name unchanged."""
    path = resolve_path(source, directory)
    return path if source.startswith((".", "~")) or os.path.exists(path) else source
