"""Open bugs of the workers' platforms. docs/known-issues.md has a row for each."""

import os
import subprocess
import sys
import zipfile
from pathlib import Path

import pytest

from burstmesh.launch import cgroups
from burstmesh.launch.caps import CgroupCaps
from burstmesh.launch.cgroups import Cgroup
from tests.launch.test_cgroups import write_files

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


@pytest.mark.xfail(strict=True, raises=OSError, reason="the cpu controller is required too")
def test_delegated_memory_controller_suffices_for_a_cgroup(tmp_path, monkeypatch):
    write_files(tmp_path, {"cgroup.controllers": "memory pids", "cgroup.procs": ""})
    monkeypatch.setattr(cgroups, "_find_own_directories", lambda: {"": tmp_path})
    assert cgroups.get_own_cgroup().version == 2


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the peak includes the page cache")
def test_enclosing_kill_of_a_worker_whose_page_cache_fills_its_cap_is_no_exceeded_cap(tmp_path):
    caps = CgroupCaps(Cgroup(1, {"memory": tmp_path}), 2 << 30)
    texts = {
        "memory.oom_control": "oom_kill 1",
        "memory.max_usage_in_bytes": 2 << 30,
        "memory.stat": f"total_cache {7 << 28}\ntotal_rss 0\ntotal_shmem 0",
    }
    write_files(tmp_path, texts)
    assert not caps.is_out_of_memory("")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a zip file has only even seconds")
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
