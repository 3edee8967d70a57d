"""SIGTERM stops a founder between the end of its founding and the start of its event loop."""

import subprocess
import sys

import pytest

PROGRAM = """
import os, pathlib, signal
from burstmesh.cli.process import exit_on_signal
from burstmesh.peer import process

async def complete_founding(directory):
    return True

def send_signal(directory):
    print("sending SIGTERM", flush=True)
    signal.raise_signal(signal.SIGTERM)
    os._exit(3)

process.is_founding = lambda directory: True
process.complete_founding, process.lock_peer_directory = complete_founding, send_signal
with exit_on_signal(0):
    process.run_peer(pathlib.Path(), None)
"""


def test_sigterm_after_founding_stops_the_peer():
    result = subprocess.run([sys.executable, "-c", PROGRAM], capture_output=True, text=True)
    if "sending SIGTERM" not in result.stdout:
        pytest.fail(result.stderr)
    assert result.returncode == 0
