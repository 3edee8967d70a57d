"""The `burstmesh` entry point. Each module in `commands` is the command of the same name.

Slow imports are inside functions, so that they follow the installation of the SIGINT handler.
"""

import errno
import os
import signal
import sys

_DISK_ERRORS = (errno.ENOSPC, errno.EDQUOT, errno.EFBIG, errno.EIO)
_INTERRUPTED_STATUS = 130


def print_version(is_requested: bool) -> None:
    if is_requested:
        import typer

        from burstmesh.version import get_version

        print(f"burstmesh {get_version()}")
        raise typer.Exit


def _open_standard_descriptors() -> None:
    """Otherwise a file or socket gets the number of a closed one, and libuv aborts."""
    while (descriptor := os.open(os.devnull, os.O_RDWR)) <= 2:
        os.set_inheritable(descriptor, True)
    os.close(descriptor)


def main() -> None:
    # In an import, KeyboardInterrupt prints a traceback, or becomes an extension's ImportError.
    if (interrupt_handler := signal.getsignal(signal.SIGINT)) is signal.default_int_handler:
        signal.signal(signal.SIGINT, lambda *_: os._exit(_INTERRUPTED_STATUS))
    import importlib.util
    import pkgutil
    from typing import Annotated

    import typer

    from burstmesh.cli import commands
    from burstmesh.errors import InputError, MiscomputationError

    _open_standard_descriptors()
    # Importing NumPy otherwise starts one spinning thread for each core, and nothing uses them.
    os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
    # Without Rich's formatting, a usage error is one unwrapped line that scripts can match.
    app = typer.Typer(
        no_args_is_help=True,
        add_completion=False,
        pretty_exceptions_enable=False,
        rich_markup_mode=None,
        context_settings={"help_option_names": ["-h", "--help"], "max_content_width": 100},
    )

    @app.callback()
    def describe_program(
        version: Annotated[
            bool, typer.Option("--version", callback=print_version, help="Print the version.")
        ] = False,
    ) -> None:
        """Train one language model across peers and their disposable workers."""

    names = [module.name for module in pkgutil.iter_modules(commands.__path__)]
    # Importing only the requested command keeps start-up short.
    requested_names = [name for name in names if name.replace("_", "-") in sys.argv[1:2]]
    try:
        for name in requested_names or ([] if sys.argv[1:] == ["--version"] else names):
            app.add_typer(importlib.import_module(f"{commands.__name__}.{name}").app)
        try:
            signal.signal(signal.SIGINT, interrupt_handler)
            app(prog_name="burstmesh")
        finally:
            _flush_output()
    except KeyboardInterrupt:  # Typer handles it only once it has built the commands.
        sys.exit(_INTERRUPTED_STATUS)
    except InputError as error:
        print(f"error: {error}", file=sys.stderr)
        sys.exit(2)
    except MiscomputationError as error:
        sys.exit(f"error: {error}; test this machine's memory and CPU, or use another machine")
    except ModuleNotFoundError as error:
        if importlib.util.find_spec("pyarrow"):  # Every full installation has it.
            raise
        hint = "a worker-only installation runs only `burstmesh worker` and `burstmesh aggregator`"
        print(f"error: {error}: {hint}", file=sys.stderr)
        sys.exit(2)
    except UnicodeEncodeError as error:
        if error.reason != "surrogates not allowed":
            raise
        # Python represents a path's other bytes as surrogates, which no stored file can hold.
        line = error.object[error.object.rfind("\n", 0, error.start) + 1 :].partition("\n")[0]
        text = os.fsencode(line).decode(errors="backslashreplace")
        print(f"error: {text}: a path or name must be valid UTF-8; rename it", file=sys.stderr)
        sys.exit(2)
    except OSError as error:
        if error.filename is None and error.errno not in _DISK_ERRORS:
            raise
        subject = "" if error.filename is None else f"{error.filename}: "
        print(f"error: {subject}{error.strerror}", file=sys.stderr)
        sys.exit(2)


def _flush_output() -> None:
    """At its exit, Python would print a traceback for output that a full disk refuses."""
    try:
        if sys.stdout:
            sys.stdout.flush()
    except OSError as error:
        os.dup2(os.open(os.devnull, os.O_WRONLY), sys.stdout.fileno())
        if error.errno in _DISK_ERRORS:
            raise
