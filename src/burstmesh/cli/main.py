"""The `burstmesh` entry point."""

import importlib
import pkgutil
import sys

import typer

from burstmesh.cli import commands
from burstmesh.errors import InputError


def main() -> None:
    app = typer.Typer(no_args_is_help=True, add_completion=False, pretty_exceptions_enable=False)

    @app.callback()
    def describe_program() -> None:
        """Train one language model across peers and their disposable workers."""

    names = [module.name for module in pkgutil.iter_modules(commands.__path__)]
    # Importing only the requested command keeps start-up short.
    for name in [name for name in names if name in sys.argv[1:2]] or names:
        app.add_typer(importlib.import_module(f"{commands.__name__}.{name}").app)
    try:
        app(prog_name="burstmesh")
    except InputError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
