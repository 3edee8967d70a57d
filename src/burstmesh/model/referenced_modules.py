"""The modules that a custom model's code loads by a computed name or by their paths.

Like those of imported_modules.py, its results must not change.
"""

import inspect
from collections.abc import Iterable, Iterator
from types import FunctionType, ModuleType
from typing import Any, TypeAlias

Namespace: TypeAlias = dict[str, Any]
"""The global variables of a module. One that is loaded by its path may not be in sys.modules."""


def list_namespaces(values: Iterable[object]) -> Iterator[Namespace]:
    """Yield the namespaces of the modules, functions and classes among `values`."""
    for value in values:
        if issubclass(type(value), ModuleType):
            yield vars(value)
        elif type(value) is FunctionType:
            yield getattr(inspect.unwrap(value), "__globals__", value.__globals__)
        elif issubclass(type(value), type):
            members = (item for base in value.__mro__ for item in vars(base).values())  # type: ignore[attr-defined]
            yield from list_namespaces(item for item in members if type(item) is FunctionType)


def list_referenced_namespaces(namespace: Namespace) -> Iterator[Namespace]:
    """Omit submodules, which a package gets as attributes whoever imports them."""
    prefix = f"{namespace.get('__name__')}."
    return list_namespaces(
        value
        for name, value in list(namespace.items())
        if not (type(value) is ModuleType and value.__name__ == prefix + name)
    )
