"""Restricts a process that only computes a custom model to the model's declared inputs."""

import os
import sys
import traceback
from importlib.machinery import SourceFileLoader
from pathlib import Path
from types import CodeType

from burstmesh.config.model_inputs import get_model_variables, is_machine_variable
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.declared_code import DeclaredCode, is_standard_library
from burstmesh.model.factory_import import has_declared_inputs


def isolate_process(run: RunConfig, refuses_removed_variables: bool = False) -> None:
    """Remove undeclared variables, and end this process at any later undeclared import.

    Call it before the factory is imported. With `refuses_removed_variables`, reading such a
    variable ends it too, since the parent process, which has it, may compute another function.
    """
    if not has_declared_inputs(run):
        return
    variables = get_model_variables(run.model)
    removed_names = {name for name in os.environ if not is_machine_variable(name)} - {*variables}
    removed_values = {name: os.environ.pop(name) for name in removed_names}
    os.environ.update(variables)
    code = DeclaredCode(run.model)
    _guard_imports(code)
    if refuses_removed_variables:
        _guard_variables(code, removed_values)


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


def _guard_variables(code: DeclaredCode, removed_values: dict[str, str]) -> None:
    class GuardedEnvironment(type(os.environ)):  # type: ignore[misc]
        def __getitem__(self, name: str) -> str:
            if (
                name in removed_values
                and name not in set(self)
                and _find_caller() in code.source_paths
            ):
                _exit_process(
                    f"the model reads the undeclared environment variable {name}; "
                    f'unset it, or add "{name}=VALUE" to model.environment'
                )
            return str(super().__getitem__(name))

        def setdefault(self, name: str, value: str) -> str:
            if removed_values.get(name) == value:  # The same call has set it in the parent process.
                del removed_values[name]
            return str(super().setdefault(name, value))

    os.environ.__class__ = GuardedEnvironment


def _exit_process(message: str) -> None:
    """The model's code could catch an exception, and then compute another function."""
    print(f"error: {message}", file=sys.stderr, flush=True)
    os._exit(2)


def _find_caller() -> Path | None:
    """Return the file of the innermost frame outside this module and the standard library."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        file_name = frame.f_code.co_filename
        if file_name == __file__ or file_name.startswith("<"):
            continue
        if not is_standard_library(path := Path(file_name).resolve()):
            return path
    return None
