"""Real workers under the rlimits, with mappings that the memory plan does not know."""

import os
import re
import subprocess
import sys

from tests.support.runs import run_cli, write_run


def test_smallest_accepted_cap_trains_under_the_address_space_limit(tmp_path):
    command = ["local", write_run(tmp_path, steps=2), "--dir", tmp_path / "mesh", "--peers", 1]
    command += ["--workers", 1, "--enforcement", "address-space", "--worker-memory"]
    refusal = run_cli(*command, "10MiB", expected_status=2)
    run_cli(*command, re.search(r"needs at least (\d+MiB)", refusal.stderr)[1])


def test_libraries_and_read_only_files_are_exempt_and_leave_no_room(tmp_path):
    program = f"""
import mmap
from burstmesh.worker.address_limit import AddressLimit
AddressLimit()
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
