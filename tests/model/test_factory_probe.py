"""A process that checks a custom model ends with the command that started it."""

import contextlib
import os
import select
import signal
import subprocess
import sys

from tests.support.meshes import wait_until
from tests.support.runs import write_run

SOURCE = """import os, pathlib, signal

def create_stages(model):
    pathlib.Path(f"probe-{os.getpid()}").touch()
    signal.pause()
"""
COMMAND_SOURCE = """import pathlib, sys
from burstmesh.config.loader import load_run_config
from burstmesh.model.factory_probe import check_factory_function
check_factory_function(load_run_config(pathlib.Path(sys.argv[1])))
"""


def test_probe_ends_with_its_command(tmp_path):
    (tmp_path / "blocking_model.py").write_text(SOURCE)
    model = {"family": "custom", "factory": "blocking_model:create_stages"}
    run_path = write_run(tmp_path, model=model)
    command = subprocess.Popen([sys.executable, "-c", COMMAND_SOURCE, run_path], cwd=tmp_path)
    try:
        wait_until(lambda: list(tmp_path.glob("probe-*")))
        (marker_path,) = tmp_path.glob("probe-*")
        pidfd = os.pidfd_open(int(marker_path.name.removeprefix("probe-")))
    finally:
        command.kill()
        command.wait()
    try:
        assert select.select([pidfd], [], [], 60)[0], "the probe has outlived its command"
    finally:
        with contextlib.suppress(ProcessLookupError):
            signal.pidfd_send_signal(pidfd, signal.SIGKILL)
        os.close(pidfd)
