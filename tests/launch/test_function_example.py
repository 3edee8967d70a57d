"""The function handler in examples/, with a mock of the platform's context."""

import os
import runpy
import subprocess
import sys
import zipfile
from pathlib import Path
from types import SimpleNamespace

import pytest

from burstmesh.config.pool import PoolConfig
from tests.support.meshes import wait_until
from tests.support.pilots import run_external_pool
from tests.support.runs import write_run

HANDLER = runpy.run_path(str(Path(__file__).parents[2] / "examples/function/handler.py"))
MODEL = {"layers": 8, "width": 128, "heads": 4, "context_length": 512}
BUILD_PACKAGE_PATH = Path(__file__).parents[2] / "examples/function/build-package"
PIP_SOURCE = """
import os, pathlib, py_compile, sys

target = pathlib.Path(sys.argv[sys.argv.index("--target") + 1])
(target / "bin").mkdir(exist_ok=True)
(path := target / "module.py").write_text("")
os.utime(path, (1_700_000_001, 1_700_000_001))
py_compile.compile(path, invalidation_mode=py_compile.PycInvalidationMode.TIMESTAMP)
"""
"""A mock of `pip install --target`, which writes bytecode with its source's time in seconds."""


def invoke_handler(is_near_deadline):
    def get_remaining_ms():
        return HANDLER["HAND_OFF_MARGIN_MS"] if is_near_deadline() else 900_000

    HANDLER["handle_invocation"]({}, SimpleNamespace(get_remaining_time_in_millis=get_remaining_ms))


def test_function_hands_off_its_task_before_the_deadline(tmp_path, monkeypatch):
    def invoke_until_computing():
        invoke_handler(lambda: pool.get_status().workers["computing"])
        return pool.get_status().counters["checkpoint_bytes_received"]

    run_path = write_run(tmp_path, steps=100_000, model=MODEL)
    # No periodic checkpoint is due, so only a hand-off sends one.
    with run_external_pool(run_path, pool_config=PoolConfig(checkpoint_interval_s=1e6)) as pool:
        monkeypatch.setenv("BURSTMESH_PEER", pool.address)
        monkeypatch.setenv("BURSTMESH_CREDENTIAL", pool.credential_path.read_text())
        wait_until(invoke_until_computing)
        last_step = pool.get_step() + 1
        invoke_handler(lambda: pool.get_step() >= last_step)
        assert pool.get_status().counters["retry"] > 0


def test_function_raises_if_its_worker_fails(monkeypatch):
    monkeypatch.delenv("BURSTMESH_PEER", raising=False)
    with pytest.raises(RuntimeError, match="status 2"):
        invoke_handler(lambda: False)


def test_deadline_during_the_start_of_a_worker_is_no_failure(tmp_path, monkeypatch):
    started_path = tmp_path / "started"
    (tmp_path / "sitecustomize.py").write_text(
        f"import signal\nopen({str(started_path)!r}, 'w').close()\nsignal.pause()\n"
    )
    monkeypatch.syspath_prepend(tmp_path)
    invoke_handler(started_path.exists)
    assert started_path.exists()


@pytest.mark.parametrize("statement", ["os._exit(137)", "os.kill(os.getpid(), 9)"])
def test_function_raises_if_its_worker_is_killed(tmp_path, monkeypatch, statement):
    (tmp_path / "sitecustomize.py").write_text(f"import os\n{statement}\n")
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(RuntimeError, match="too little memory"):
        invoke_handler(lambda: False)


def test_bytecode_in_a_functions_package_stays_valid(tmp_path):
    (tmp_path / "pip.py").write_text(PIP_SOURCE)
    path = f"{Path(sys.executable).parent}:{os.environ['PATH']}"
    command = [BUILD_PACKAGE_PATH, tmp_path / "package"]
    subprocess.run(command, cwd=tmp_path, env={"PATH": path}, check=True)
    with zipfile.ZipFile(tmp_path / "package.zip") as archive:
        header = archive.read(f"__pycache__/module.{sys.implementation.cache_tag}.pyc")
        source_second = archive.getinfo("module.py").date_time[5]
    is_hash_based, compiled_time = header[4] & 1, int.from_bytes(header[8:12], "little")
    assert is_hash_based or compiled_time % 60 == source_second
