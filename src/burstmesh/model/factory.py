"""The function that `model.factory` names, and the digest of its source code."""

import functools
import inspect
import pkgutil
from typing import Any

from blake3 import blake3

from burstmesh.errors import InputError


def import_factory(name: str) -> Any:
    try:
        return pkgutil.resolve_name(name)
    except Exception as error:
        hint = "; install it or set PYTHONPATH" if isinstance(error, ImportError) else ""
        raise InputError(f"model.factory = {name!r}: {error!r}{hint}") from error


@functools.cache  # The digest must describe the imported code, even if its file changes later.
def hash_factory_source(name: str | None) -> str | None:
    """Hash the module in `name`, and the one that defines the function. None for no factory."""
    if name is None:
        return None
    targets = (import_factory(name.partition(":")[0]), import_factory(name))
    try:
        sources = [inspect.getsource(inspect.getmodule(target) or target) for target in targets]
    except (OSError, TypeError) as error:
        raise InputError(f"model.factory = {name!r}: cannot read its source: {error}") from error
    return blake3("\0".join(sources).encode()).hexdigest(16)
