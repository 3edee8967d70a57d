"""Imports the function that `model.factory` names."""

import pkgutil
from typing import Any

from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError


def has_legacy_stages(run: RunConfig) -> bool:
    """Return whether a custom model is built as up to numerics version 3, for its checksums."""
    return run.numerics_version < 4


def has_declared_inputs(run: RunConfig) -> bool:
    """Return whether `run` has a custom model that may use only what its config declares."""
    return bool(run.model.factory) and run.numerics_version >= 5


def import_factory(name: str) -> Any:
    try:
        return pkgutil.resolve_name(name)
    except Exception as error:
        hint = "; install it or set PYTHONPATH" if isinstance(error, ImportError) else ""
        raise InputError(f"model.factory = {name!r}: {error!r}{hint}") from error
