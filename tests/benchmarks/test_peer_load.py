import json
import os
import subprocess
import sys

import pytest

from benchmarks.harness.network import Network
from burstmesh.errors import InputError


@pytest.mark.skipif(len(os.sched_getaffinity(0)) < 3, reason="needs three cores")
def test_the_peer_commits_the_synthetic_gradients(tmp_path):
    try:
        with Network() as network:
            network.add_host(1000)
    except (InputError, OSError, subprocess.CalledProcessError) as error:
        pytest.skip(f"needs network namespaces and tc: {error}")
    options = ["--model=1m", "--cores=1", "--stolen=0", f"--directory={tmp_path}"]
    # It fails unless the final checksum is the reference's.
    output = subprocess.check_output([sys.executable, "-m", "benchmarks.peer_load", *options])
    figures = json.loads(output.splitlines()[-1])["stolen-0"]
    assert figures["received_mb_per_step"] > 1 and figures["thread_cpu_s_per_step"]["event"] > 0
