"""Open bugs of a peer's start. docs/known-issues.md has a row for each."""

import errno
import os
import select
import subprocess
import sys
from pathlib import Path
from unittest.mock import Mock

import msgspec
import pytest

from burstmesh.config.approvals import ApprovalSet
from burstmesh.directory.approval_files import LEDGER_FILE_NAME, load_ledger
from burstmesh.errors import InputError
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.peer.process import run_peer
from tests.peer.test_superseded_approvals import APPROVALS
from tests.support.member_histories import extract_histories

NOT_RAISED = pytest.fail.Exception
INTERRUPTED_IMPORT = """
import runpy, signal, sys

def interrupt_import(event, arguments):
    if event == "import" and arguments[0] == "typer":
        signal.raise_signal(signal.SIGINT)

signal.signal(signal.SIGINT, signal.default_int_handler)
sys.addaudithook(interrupt_import)
runpy.run_module("burstmesh", run_name="__main__")
"""
EXIT_DURING_VERSION_CHECK = """
import sys
from burstmesh.peer.upgrade import start_version_check

start_version_check(sys.argv[1])
open(sys.argv[2]).close()
"""
SIGNAL_BEFORE_LOOP_CLOSES = """
import asyncio, signal
from burstmesh.net.runtime import run_process

async def main(_):
    close = (loop := asyncio.get_running_loop()).close
    loop.close = lambda: (signal.raise_signal(signal.SIGTERM), close())
    return "program"

print(run_process(main))
"""


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="its vote digest is still current")
def test_lone_directory_whose_copy_has_grown_on_another_machine_is_refused(tmp_path):
    """This machine has the vote digest of "backup", and has never run its copy "grown"."""
    directory = extract_histories(tmp_path)["backup"][0].directory
    with pytest.raises(InputError, match="second history"):
        OpenedPeer(directory, PeerOptions())


@pytest.mark.xfail(strict=True, raises=InputError, reason="a configuration file is read once")
def test_start_repeats_a_failed_read_of_its_configuration(tmp_path, monkeypatch):
    directory, read_text = extract_histories(tmp_path)["grown"][0].directory, Path.read_text
    read_config = Mock(side_effect=[OSError(errno.EIO, os.strerror(errno.EIO)), SystemExit])

    def read_failing_file(path, **options):
        return read_config() if path.name == "run.toml" else read_text(path, **options)

    monkeypatch.setattr(Path, "read_text", read_failing_file)
    with pytest.raises(SystemExit):
        run_peer(directory, PeerOptions())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no handler covers the imports")
def test_sigint_during_the_imports_prints_no_traceback(tmp_path):
    command = [sys.executable, "-c", INTERRUPTED_IMPORT, "peer", str(tmp_path)]
    assert "Traceback" not in subprocess.run(command, capture_output=True, text=True).stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="commit ce3ffbc wrote no checksum")
def test_flipped_bit_in_a_ledger_without_a_checksum_changes_no_sequence(tmp_path):
    content = bytearray(msgspec.json.encode(APPROVALS))
    content[content.index(b'"sequence":') + len(b'"sequence":')] ^= 2
    (tmp_path / LEDGER_FILE_NAME).write_bytes(content)
    assert load_ledger(tmp_path) in (APPROVALS, ApprovalSet())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the loop no longer reads signals")
def test_sigterm_before_the_event_loop_closes_cancels_an_upgrade():
    command = [sys.executable, "-c", SIGNAL_BEFORE_LOOP_CLOSES]
    assert "program" not in subprocess.run(command, capture_output=True, text=True).stdout


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a daemon thread would kill it")
def test_hung_version_check_ends_with_its_peer(tmp_path):
    """The program blocks on the FIFO "input", and holds "output" open until it ends."""
    input_path, output_path, started_path = paths = [
        tmp_path / n for n in ("input", "output", "started")
    ]
    for path in paths:
        os.mkfifo(path)
    program = tmp_path / "program"
    program.write_text(
        f"#!/bin/sh\nexec <{input_path} 3>{output_path} 4>{started_path}\nread line\n"
    )
    program.chmod(0o755)
    output = os.open(output_path, os.O_RDONLY | os.O_NONBLOCK)
    with open(input_path, "r+b", buffering=0), open(output, "rb"):
        command = [sys.executable, "-c", EXIT_DURING_VERSION_CHECK, program, started_path]
        subprocess.run(command, check=True)
        assert select.select([output], [], [], 2)[0]
