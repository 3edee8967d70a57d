"""Real workers under the rlimits, with mappings that the memory plan does not know."""

import os
import re
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import load_peer_config
from burstmesh.local.mesh import LocalMesh, MeshSettings
from tests.support.runs import run_cli, write_run

SOURCE = """
import mmap, os
from torch import nn

class Head(nn.Linear):
    def forward(self, inputs):
        logits = super().forward(inputs)
        if logits.requires_grad and "BURSTMESH_WORKER_ID" in os.environ:
            logits.register_hook(lambda _: mmap.mmap(-1, 2 << 30, mmap.MAP_SHARED).close())
        return logits

def create_stages(model):
    return [nn.Embedding(model.vocab_size, 8), Head(8, model.vocab_size)]
"""


@pytest.mark.parametrize("enforcement", ["rlimit", "address-space"])
def test_shared_mapping_above_the_cap_fails_and_ends_the_pilot(tmp_path, monkeypatch, enforcement):
    (tmp_path / "mapping_model.py").write_text(SOURCE)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    monkeypatch.syspath_prepend(tmp_path)
    model = {"family": "custom", "factory": "mapping_model:create_stages"}
    run = load_run_config(write_run(tmp_path, steps=2, model=model))
    launcher = LauncherConfig(kind="external", worker_memory="1GiB")
    settings = MeshSettings(worker_counts=[1], launcher=launcher)
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(0)
        directory, credential_path = mesh.peers[0].directory, tmp_path / "credential"
        run_cli("credential", directory, "--output", credential_path)
        options = ["--peer", load_peer_config(directory).listen, "--enforcement", enforcement]
        options += ["--credential-file", credential_path, "--worker-memory", "1GiB"]
        result = run_cli("worker", *options, "--failure-timeout", 0, expected_status=70)
    assert "OSError: [Errno 12] Cannot allocate memory" in result.stderr


def test_smallest_accepted_cap_trains_under_the_address_space_limit(tmp_path):
    command = ["local", write_run(tmp_path, steps=2), "--dir", tmp_path / "mesh", "--peers", 1]
    command += ["--workers", 1, "--enforcement", "address-space", "--worker-memory"]
    refusal = run_cli(*command, "10MiB", expected_status=2)
    run_cli(*command, re.search(r"needs at least (\d+MiB)", refusal.stderr)[1])


@pytest.mark.parametrize("name", ["SharedMappingLimit", "AddressLimit"])
def test_libraries_and_read_only_files_are_exempt_and_leave_no_room(tmp_path, name):
    program = f"""
import mmap
from burstmesh.worker.address_limit import {name}
{name}()
import numpy
with open({str(tmp_path / "table")!r}, "w+b") as file:
    file.truncate(1 << 30)
    table = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
within_cap = mmap.mmap(-1, 100 << 20)
table.close()
print("mapped")
mmap.mmap(-1, 100 << 20)
"""
    environment = {"BURSTMESH_MEMORY_CAP": str(200 << 20)}
    environment = os.environ | environment | {"OPENBLAS_NUM_THREADS": "1"}
    command = [sys.executable, "-c", program]
    result = subprocess.run(command, env=environment, capture_output=True, text=True)
    assert result.stdout == "mapped\n" and "Cannot allocate memory" in result.stderr


def run_native_mapping(tmp_path, protection, timeout_s):
    """Map 1 GiB of a file without Python's `mmap`, under a cap of 200 MiB."""
    program = f"""
import ctypes, mmap, time
from burstmesh.worker.address_limit import SharedMappingLimit
map_file = ctypes.CDLL(None).mmap
map_file.restype = ctypes.c_ssize_t
map_file.argtypes = [ctypes.c_void_p, ctypes.c_size_t, *[ctypes.c_int] * 3, ctypes.c_long]
SharedMappingLimit()
with open({str(tmp_path / "table")!r}, "w+b") as file:
    file.truncate(1 << 30)
    assert map_file(None, 1 << 30, {protection}, mmap.MAP_SHARED, file.fileno(), 0) != -1
time.sleep({timeout_s})
"""
    environment = os.environ | {"BURSTMESH_MEMORY_CAP": str(200 << 20)}
    command = [sys.executable, "-c", program]
    return subprocess.run(command, env=environment, capture_output=True, text=True)


def test_read_only_mapping_of_native_code_is_exempt_beside_rlimit_data(tmp_path):
    result = run_native_mapping(tmp_path, "mmap.PROT_READ", timeout_s=0.5)
    assert (result.returncode, result.stderr) == (0, "")


def test_shared_mapping_of_native_code_above_the_cap_ends_the_process(tmp_path):
    result = run_native_mapping(tmp_path, "mmap.PROT_WRITE", timeout_s=60)
    assert result.returncode == 1 and "writable mappings exceed the cap" in result.stderr


UNCOUNTED_ALLOCATIONS = {
    "child_processes": """
code = "import sys; values = b'1' * (32 << 20); print(flush=True); sys.stdin.read()"
pipes = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
children = [subprocess.Popen([sys.executable, "-c", code], **pipes) for _ in range(3)]
assert all(child.stdout.readline() for child in children)
""",
    "tmpfs_file": """
descriptor = os.memfd_create("table")
for _ in range(96):
    os.write(descriptor, bytes(1 << 20))
""",
    "socket_buffers": """
pairs, byte_count = [], 0
while byte_count < 72 << 20:
    pairs.append(socket.socketpair())
    byte_count += sum(end.send(bytes(1 << 20), socket.MSG_DONTWAIT) for end in pairs[-1])
""",
    "closed_tmpfs_files": """
for index in range(96):
    with open(f"{sys.argv[1]}/{index}.partial", "wb") as file:
        file.write(bytes(1 << 20))
    os.rename(file.name, f"{sys.argv[1]}/{index}")
""",
}


@pytest.fixture
def tmpfs_directory():
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        if shutil.disk_usage(directory).free < 256 << 20:
            pytest.skip("/dev/shm has less than 256 MiB free")
        yield directory


def run_allocation(allocation, *arguments):
    """Run `allocation` under a cap of 64 MiB, and then let the limit sleep once, for up to 0.1 s.

    The status is 0 if the limit has not ended the process before its next sleep, and 3 if one of
    its sleeps is longer.
    """
    program = f"""
import os, resource, socket, subprocess, sys, threading, time, types
from burstmesh.worker import address_limit
resource.setrlimit(resource.RLIMIT_DATA, (64 << 20, 64 << 20))
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
is_allocated, is_measured, later_sleeps_s = threading.Event(), threading.Event(), []
def sleep(duration_s):
    later_sleeps_s.extend([duration_s] * is_allocated.is_set())
    if duration_s > 0.1:
        os._exit(3)
    if len(later_sleeps_s) > 1:
        is_measured.set()
        threading.Event().wait()
    time.sleep(duration_s)
address_limit.time = types.SimpleNamespace(sleep=sleep)
address_limit.SharedMappingLimit()
{allocation}
is_allocated.set()
is_measured.wait()
"""
    environment = os.environ | {"BURSTMESH_MEMORY_CAP": str(64 << 20)}
    command = [sys.executable, "-c", program, *arguments]
    return subprocess.run(command, env=environment, capture_output=True, text=True, timeout=120)


@pytest.mark.parametrize("allocation", UNCOUNTED_ALLOCATIONS)
def test_memory_outside_the_address_space_counts_against_the_cap(allocation, request):
    needs_directory = allocation == "closed_tmpfs_files"
    arguments = [request.getfixturevalue("tmpfs_directory")] if needs_directory else []
    result = run_allocation(UNCOUNTED_ALLOCATIONS[allocation], *arguments)
    assert result.returncode and "MemoryError: processes, tmpfs files and" in result.stderr


def test_memory_that_is_shared_or_only_read_counts_at_most_once(tmpfs_directory):
    Path(tmpfs_directory, "table").write_bytes(bytes(96 << 20))
    allocation = """
table, values, (read_end, write_end) = open(f"{sys.argv[1]}/table"), b"1" * (32 << 20), os.pipe()
for _ in range(2):
    if not os.fork():
        os.close(write_end)
        os._exit(len(os.read(read_end, 1)))
for _ in range(300):
    subprocess.run(["true"])
"""
    result = run_allocation(allocation, tmpfs_directory)
    assert result.returncode == 0, result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only a cgroup owns a closed file")
def test_closed_tmpfs_file_of_a_child_counts_against_the_cap(tmpfs_directory):
    allocation = """
for index in range(96):
    subprocess.run(["sh", "-c", f"head -c 1048576 /dev/zero > {sys.argv[1]}/{index}"])
"""
    assert run_allocation(allocation, tmpfs_directory).returncode == 1
