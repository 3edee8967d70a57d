"""Restricts a process that only computes a custom model to the model's declared inputs."""

import functools
import importlib
import os
import sys
import threading
import traceback
from collections.abc import Callable, Iterator
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType
from typing import Any

from burstmesh.config.model_inputs import get_model_variables, is_machine_variable
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.declared_code import DeclaredCode, is_standard_library
from burstmesh.model.engines import check_torch_installed
from burstmesh.model.factory_import import has_declared_inputs

_FILE_EVENTS = frozenset({"open", "sqlite3.connect", "ctypes.dlopen"})
_UNAUDITED_FUNCTIONS = (
    ("safetensors", "safe_open"),
    ("torch", "from_file"),
    ("torch.jit", "load"),
    ("os", "stat"),
)
"""These take a path, and raise none of `_FILE_EVENTS`."""


def isolate_process(run: RunConfig, refuses_hidden_variables: bool = False) -> None:
    """Hide undeclared variables, and end this process if the model uses an undeclared file.

    Call it before the factory is imported. With `refuses_hidden_variables`, reading such a
    variable ends it too, since the parent process, which has it, may compute another function.
    """
    if not has_declared_inputs(run):
        return
    check_torch_installed()
    variables = get_model_variables(run.model)
    hidden_values = {name: value for name, value in os.environ.items() if name not in variables}
    for name in hidden_values:
        if not is_machine_variable(name):
            del os.environ[name]
    os.environ.update(variables)
    code = DeclaredCode(run.model)
    _guard_files(code)
    _guard_imports(code)
    _guard_variables(code, hidden_values, refuses_hidden_variables)


def _guard_imports(code: DeclaredCode) -> None:
    """Unlike an entry of `sys.meta_path`, this also sees a module that is loaded by its path."""
    get_code = SourceFileLoader.get_code

    def get_declared_code(loader: SourceFileLoader, name: str) -> CodeType | None:
        if _find_caller() in code.source_paths:  # A library may import its dependencies.
            try:
                code.check_module(name, loader.path)
            except InputError as error:
                _exit_process(str(error))
        return get_code(loader, name)

    SourceFileLoader.get_code = get_declared_code  # type: ignore[assignment,method-assign]


def _guard_files(code: DeclaredCode) -> None:
    thread_state = threading.local()
    created_paths: set[Path] = set()

    def check_file(name: object, flags: int = os.O_RDONLY) -> None:
        if vars(thread_state) or not isinstance(name, str | bytes | os.PathLike):
            return
        thread_state.is_checking = True  # The check itself calls os.stat.
        try:
            if not _is_called_by_model(code):
                return
            path = Path(os.path.realpath(os.fsdecode(name)))
            if not os.path.isfile(path):
                if flags & os.O_CREAT:
                    created_paths.add(path)
            elif not flags & os.O_WRONLY and path not in created_paths:
                code.check_data_file(path, _find_caller())
        except InputError as error:
            _exit_process(str(error))
        finally:
            del thread_state.is_checking

    def handle_audit_event(event: str, arguments: tuple[Any, ...]) -> None:
        if event in _FILE_EVENTS:
            check_file(arguments[0], *arguments[2:])

    def guard_function(function: Callable[..., Any]) -> Callable[..., Any]:
        @functools.wraps(function, updated=())
        def call_function(*arguments: Any, **keywords: Any) -> Any:
            for value in arguments[:1] or keywords.values():
                check_file(value)
            return function(*arguments, **keywords)

        return call_function

    for module_name, name in _UNAUDITED_FUNCTIONS:
        module = importlib.import_module(module_name)
        setattr(module, name, guard_function(getattr(module, name)))
    sys.addaudithook(handle_audit_event)


def _guard_variables(
    code: DeclaredCode, hidden_values: dict[str, str], refuses_hidden_variables: bool
) -> None:
    """Libraries, the standard library included, still see the machine's variables."""

    def is_hidden(key: str | bytes) -> bool:
        name = os.fsdecode(key)
        if name not in hidden_values:
            return False
        caller = _find_caller(skips_standard_library=not is_machine_variable(name))
        return caller in code.source_paths

    class GuardedEnvironment(type(os.environ)):  # type: ignore[misc]
        def __getitem__(self, key: str | bytes) -> Any:
            if not is_hidden(key):
                return super().__getitem__(key)
            if refuses_hidden_variables:
                name = os.fsdecode(key)
                advice = f'add "{name}=VALUE" to model.environment'
                _exit_process(
                    f"the model reads the undeclared environment variable {name}; unset it, or "
                    + ("read one of model.environment" if is_machine_variable(name) else advice)
                )
            raise KeyError(key)

        def __iter__(self) -> Iterator[Any]:
            return iter([key for key in super().__iter__() if not is_hidden(key)])

        def __setitem__(self, key: str | bytes, value: Any) -> None:
            super().__setitem__(key, value)
            hidden_values.pop(os.fsdecode(key), None)

        def setdefault(self, key: str, value: str) -> Any:
            if hidden_values.get(key) == value:  # The parent process gets the same result.
                del hidden_values[key]
            return super().setdefault(key, value)

    os.environ.__class__ = os.environb.__class__ = GuardedEnvironment


def _exit_process(message: str) -> None:
    """The model's code could catch an exception, and then compute another function."""
    print(f"error: {message}", file=sys.stderr, flush=True)
    os._exit(2)


@functools.cache
def _resolve_source_path(file_name: str) -> Path:
    return Path(os.path.realpath(file_name))


def _is_called_by_model(code: DeclaredCode) -> bool:
    """Return whether a declared file is on the stack, with no import of a library above it."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        file_name = frame.f_code.co_filename
        if file_name.startswith("<frozen importlib._bootstrap"):
            if frame.f_code.co_name != "get_data":  # pkgutil.get_data is no import.
                return False
        elif _resolve_source_path(file_name) in code.source_paths:
            return True
    return False


def _find_caller(skips_standard_library: bool = True) -> Path | None:
    """Return the file of the innermost frame outside this module and frozen ones, such as `os`."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        file_name = frame.f_code.co_filename
        if file_name == __file__ or file_name.startswith("<"):
            continue
        path = _resolve_source_path(file_name)
        if not (skips_standard_library and is_standard_library(path)):
            return path
    return None
