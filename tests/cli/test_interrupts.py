"""SIGINT before a command has installed its own handler."""

import subprocess
import sys

import pytest

INTERRUPTED_IMPORT = """
import runpy, signal, sys

def interrupt_import(event, arguments):
    if event == "import" and arguments[0] == module_name:
        signal.raise_signal(signal.SIGINT)

module_name = sys.argv.pop(1)
signal.signal(signal.SIGINT, signal.default_int_handler)
sys.addaudithook(interrupt_import)
runpy.run_module("burstmesh", run_name="__main__")
"""


@pytest.mark.parametrize("module_name", ["typer", "burstmesh.cli.process"])
def test_sigint_during_the_imports_prints_no_traceback(tmp_path, module_name):
    command = [sys.executable, "-c", INTERRUPTED_IMPORT, module_name, "peer", str(tmp_path)]
    result = subprocess.run(command, capture_output=True, text=True)
    assert (result.returncode, result.stderr) == (130, "")
