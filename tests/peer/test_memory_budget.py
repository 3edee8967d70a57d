"""A peer trains within its memory budget with the reference's bits, or refuses to start."""

import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from burstmesh.errors import InputError
from burstmesh.peer.process import Peer, PeerOptions
from tests.support.custom_models import requires_cgroups
from tests.support.runs import run_cli, write_run


@pytest.fixture
def peer_directory(tmp_path):
    run_cli("init", write_run(tmp_path), "--dir", tmp_path / "mesh", "--peer", "a=127.0.0.1:1")
    return tmp_path / "mesh/a"


def test_peer_and_plan_name_the_smallest_budget(peer_directory):
    errors = {
        run_cli(command, peer_directory, "--peer-memory", "100MB", expected_status=2).stderr
        for command in ("peer", "plan")
    }
    (smallest,) = {re.search(r"too small.* at least (\w+)", error)[1] for error in errors}
    plan = run_cli("plan", peer_directory, "--peer-memory", smallest, "--gflops", 1).stdout
    assert "Memory of a peer" in plan and "from spill files" in plan
    error = run_cli("peer", peer_directory, "--peer-memory", "x", expected_status=2).stderr
    assert "--peer-memory: invalid size" in error


def test_the_smallest_budget_covers_an_amended_context_length(tmp_path):
    amendments = [{"from_step": 2, "model": {"context_length": 2048}}]
    run_path = write_run(tmp_path, model={"family": "llama"}, amendments=amendments)
    run_cli("init", run_path, "--dir", tmp_path / "mesh", "--peer", "a=127.0.0.1:1")
    errors = [
        run_cli(command, tmp_path / "mesh/a", "--peer-memory", "100MB", expected_status=2).stderr
        for command in ("peer", "plan")
    ]
    peer_budget, plan_budget = (re.search(r"at least (\w+)", error)[1] for error in errors)
    assert peer_budget == plan_budget


def test_a_peer_refuses_spill_files_that_exceed_its_disk(peer_directory, monkeypatch):
    with pytest.raises(InputError) as refusal:
        Peer(peer_directory, PeerOptions(memory_bytes=1))
    smallest_bytes = int(re.search(r"at least (\d+)MiB", str(refusal.value))[1]) << 20
    usage = shutil.disk_usage(peer_directory)._replace(free=0)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    with pytest.raises(InputError, match=r"of spill files .* has room for 0 B"):
        Peer(peer_directory, PeerOptions(memory_bytes=smallest_bytes))


@requires_cgroups
def test_peers_in_small_cgroups_train_through_a_wiped_peer(tmp_path):
    arguments = "--parts 12m=560MB --workers 1 --worker-memory 256MiB --sequences 3 --steps 4"
    arguments += " --kill-step 3 --wipe --snapshot-interval-steps 1"
    command = [sys.executable, "-m", "benchmarks.large", f"--directory={tmp_path}"]
    output = subprocess.check_output([*command, *arguments.split()], cwd=Path(__file__).parents[2])
    figures = json.loads(output.splitlines()[-1])["12m"]
    assert figures["equals_reference"] and figures["peer_kills"] and figures["fetched_snapshot"]
    assert figures["peer_memory_kills"] == figures["worker_memory_kills"] == 0
    state_gb = 12 * 12e6 / 1e9  # The weights, the momentum and two versions.
    assert figures["peak_spilled_gb"] > state_gb and figures["peak_unreclaimable_gb"] < 0.4
