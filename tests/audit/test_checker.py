"""The tracebacks that the checker accepts."""

import signal

import pytest

from tests.audit.checker import find_tracebacks

RUNPY = ("<frozen runpy>", "_run_module_as_main")
ENTRY = ("/burstmesh/src/burstmesh/__main__.py", "<module>")
MAIN_PATH = "/burstmesh/src/burstmesh/cli/main.py"


@pytest.mark.parametrize(
    ("frames", "is_accepted"),
    [
        ([RUNPY, ("/burstmesh/.venv/lib/python3.11/site-packages/finder.py", "find_spec")], True),
        ([RUNPY, ENTRY, (MAIN_PATH, "<module>"), ("/lib/python3.11/signal.py", "<module>")], True),
        ([RUNPY, ENTRY, (MAIN_PATH, "main"), ("/site-packages/typer/main.py", "<module>")], False),
        ([RUNPY, ENTRY, ("/site-packages/burstmesh/errors.py", "<module>")], False),
    ],
)
def test_only_a_sigint_before_main_may_print_a_traceback(frames, is_accepted):
    lines = [
        "Traceback (most recent call last):",
        *(f'  File "{path}", line 1, in {function}' for path, function in frames),
        "KeyboardInterrupt",
    ]
    events = [
        {"kind": "start", "name": "a"},
        *({"kind": "output", "name": "a", "line": line} for line in lines),
        {"kind": "stop", "name": "a", "signal": signal.SIGINT, "ready": False},
    ]
    assert bool(list(find_tracebacks(events))) != is_accepted
    assert list(find_tracebacks(events[:-1]))
