"""Paths and URLs: their validation, and their resolution against a config file's directory."""

import glob
import os
import re
from collections.abc import Callable, Iterable
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError

# In other schemes than HTTP, a user name alone is no secret, and "?" alone is a wildcard.
_CREDENTIAL_PATTERNS = (
    re.compile(r"(://)[^/:\[\s]*:(?!\d+/).*@"),
    re.compile(r"(https?://)[^/\s]*@"),
    re.compile(r"(https?://[^?\s]*)\?[^\s'\"]*"),
    re.compile(r"(://[^?\s]*)\?\w+=[^\s'\"]*"),
)


def is_url(location: str) -> bool:
    return "://" in location


def remove_url_credentials(text: str) -> str:
    """Remove the password and the query string from every URL in `text`."""
    for pattern in _CREDENTIAL_PATTERNS:
        text = pattern.sub(r"\1", text)
    return text


def check_url(url: str) -> None:
    """Reject credentials, because locations are logged, stored and sent to other labs."""
    if (public_url := remove_url_credentials(url)) != url:
        raise InputError(
            f"{public_url}: a URL must not contain credentials or a query string; "
            "set them in fsspec's configuration (see docs/data.md)"
        )


def check_local_path(path: Path | str, name: str) -> None:
    """Reject a URL as the value of option or key `name`. `Path` reduces its "://" to ":/"."""
    if match := re.match(r"([\w:]+):/", str(path)):
        raise InputError(f"{name} must be a local path, not a URL with scheme {match[1]!r}")


def resolve_path(path: str, directory: Path) -> str:
    """Make `path` absolute. Links stay, except before "..", which names their target's parent."""
    resolved = Path()
    for name in (directory / os.path.expanduser(path)).absolute().parts:
        if name == os.pardir and os.path.islink(resolved):
            resolved = Path(os.path.realpath(resolved))
        resolved = resolved.parent if name == os.pardir else resolved / name
    return str(resolved)


def resolve_patterns(patterns: Iterable[str], directory: Path) -> tuple[str, ...]:
    """Make glob patterns absolute. Wildcard characters in `directory` itself match literally."""
    return tuple(item if is_url(item) else _resolve_pattern(item, directory) for item in patterns)


def _resolve_pattern(pattern: str, directory: Path) -> str:
    names = Path(pattern).parts
    index = next((i for i, name in enumerate(names) if glob.has_magic(name)), len(names))
    prefix = glob.escape(resolve_path(os.path.join("", *names[:index]), directory))
    return str(Path(prefix, os.path.normpath(os.path.join("", *names[index:]))))


def resolve_source(source: str, directory: Path) -> str:
    """Make `source` absolute if it is a path; return a Hugging Face name unchanged."""
    path = resolve_path(source, directory)
    is_path = source.startswith((".", "~")) or source.endswith(".json") or os.path.exists(path)
    return path if is_path else source


def map_sources(run: RunConfig, resolve: Callable[[str], str]) -> RunConfig:
    """Apply `resolve` to `model.init_from` and `data.tokenizer`."""
    base, tokenizer = (s and resolve(s) for s in (run.model.init_from, run.data.tokenizer))
    model, data = replace(run.model, init_from=base), replace(run.data, tokenizer=tokenizer)
    return replace(run, model=model, data=data)


def resolve_stored_sources(run: RunConfig) -> RunConfig:
    return map_sources(run, lambda source: resolve_stored_source(source, run.numerics_version))


def resolve_stored_source(source: str, numerics_version: object) -> str:
    """The releases of earlier numerics versions stored paths relative to the working directory."""
    is_path = numerics_version in range(6) and not os.path.isabs(source) and os.path.exists(source)
    return resolve_path(source, Path.cwd()) if is_path else source
