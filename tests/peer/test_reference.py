"""The reference run's child processes: equal results for any number, and a clean end."""

import os
import signal
import subprocess
import sys

import pytest

from burstmesh.local.processes import get_process_state, list_children
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.reader import read_steps
from tests.support.meshes import wait_until
from tests.support.runs import CLI_COMMAND, create_run, write_run


def test_checksums_are_independent_of_the_process_count(tmp_path):
    run = create_run(tmp_path, evaluation={"sequences": 2, "interval_steps": 3})
    checksums = set()
    for process_count in (1, 4, 20):
        run_reference(run, tmp_path / str(process_count), process_count)
        checksums.add(read_steps(tmp_path / str(process_count))[-1].checksum)
    assert len(checksums) == 1


@pytest.mark.parametrize(
    ("target", "signal_number", "expected_status"),
    [
        ("group", signal.SIGINT, 130),
        ("group", signal.SIGTERM, 130),
        ("group with a paused child", signal.SIGINT, 130),
        ("parent", signal.SIGKILL, -signal.SIGKILL),
        ("child", signal.SIGKILL, 2),
    ],
)
def test_signal_ends_every_process(tmp_path, target, signal_number, expected_status):
    run_path, directory = write_run(tmp_path, steps=10**6), tmp_path / "reference"
    command = [*CLI_COMMAND, "reference", run_path, "--dir", directory, "--processes=3"]
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, start_new_session=True
    ) as process:
        try:
            wait_until(lambda: read_steps(directory))
            children = list_children(process.pid)
            assert len(children) == 3
            if "paused" in target:
                os.kill(children[0], signal.SIGSTOP)
            pid = {"parent": process.pid, "child": children[0]}.get(target, -process.pid)
            os.kill(pid, signal_number)
            error_output = process.communicate(timeout=60)[1]
        finally:
            process.kill()
    assert process.returncode == expected_status
    assert b"Traceback" not in error_output
    assert (b"was killed" in error_output) == (target == "child")
    wait_until(lambda: not any(map(get_process_state, children)))


@pytest.mark.parametrize(
    ("hook", "expected_status"),
    [
        ("after_in_parent=lambda: os.killpg(0, signal.SIGINT)", 130),
        ("after_in_parent=lambda: os.killpg(0, signal.SIGTERM)", 130),
        ("after_in_child=lambda: os.kill(os.getpid(), signal.SIGKILL)", 2),
    ],
)
def test_signal_during_a_fork_ends_every_process(tmp_path, hook, expected_status):
    script = f"import os, signal, burstmesh.cli.main as m; os.register_at_fork({hook}); m.main()"
    arguments = [write_run(tmp_path), "--dir", tmp_path / "reference", "--processes=3"]
    # The output pipes close only when the children have ended too.
    result = subprocess.run(
        [sys.executable, "-c", script, "reference", *arguments],
        capture_output=True,
        start_new_session=True,
        timeout=60,
    )
    assert result.returncode == expected_status
    assert b"Traceback" not in result.stderr
