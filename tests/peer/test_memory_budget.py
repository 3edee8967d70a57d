"""A peer trains within its memory budget with the reference's bits, or refuses to start."""

import contextlib
import json
import mmap
import re
import shutil
import subprocess
import sys
from pathlib import Path
from types import SimpleNamespace

import pytest

from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import StorageConfig
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from tests.support.custom_models import requires_cgroups
from tests.support.running_peers import kill_peer, wait_for_progress, wait_for_status
from tests.support.runs import append_text, create_run, run_cli, write_run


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


def find_smallest_budget(directory):
    with pytest.raises(InputError) as refusal:
        OpenedPeer(directory, PeerOptions(memory_bytes=1))
    return int(re.search(r"at least (\d+)MiB", str(refusal.value))[1]) << 20


def test_a_context_that_exceeds_the_budget_leaves_a_running_lab_voting(tmp_path):
    run = create_run(tmp_path, steps=10_000, model={"family": "llama"}, batch={"sequences": 2})
    mesh = LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1, 1]))
    options = ["--peer-memory", f"{(find_smallest_budget(mesh.peers[1].directory) >> 20) + 1}MiB"]
    small = mesh.peers[1] = LocalPeer(mesh.peers[1].directory, [], options)
    with contextlib.ExitStack() as resources:
        resources.callback(mesh.__exit__)
        small.start()  # No step commits without the other member.
        wait_for_status(small, lambda _: True)
        amendment = "[[amendments]]\nfrom_step = 3\nmodel = {context_length = 2048}\n"
        for peer in mesh.peers:
            append_text(peer.directory / "run.toml", amendment)
            run_cli("amend", peer.directory)
        mesh.peers[0].start()
        mesh.wait_for_step(4)
        refusal = r"only votes: .*too small: model.context_length = 2048 at step \d+ needs at least"
        assert re.search(refusal, small.read_output())
        kill_peer(small)
        small.start()
        wait_for_progress(*mesh.peers)
        assert len(re.findall(refusal, small.read_output())) == 2


def test_a_longer_context_takes_its_memory_from_the_allocator(tmp_path):
    run_path = write_run(tmp_path, model={"family": "llama"})
    run_cli("init", run_path, "--dir", tmp_path / "mesh", "--peer", "a=127.0.0.1:1")
    append_text(run_path, "[[amendments]]\nfrom_step = 2\nmodel = {context_length = 2048}\n")
    budget = OpenedPeer(tmp_path / "mesh/a", PeerOptions(memory_bytes=2 << 30)).budget
    old_limit_bytes = budget.sizing.limit_bytes
    with mmap.mmap(-1, old_limit_bytes) as state:
        budget.allocator.add_resident(state)
        with pytest.raises(InputError, match=r"context_length = 2048 .* restart the peer"):
            budget.admit_model(load_run_config(run_path), 2)
    del state
    budget.admit_model(load_run_config(run_path), 2)
    assert budget.sizing.limit_bytes < old_limit_bytes


def test_a_peer_gives_up_checkpoints_for_spill_files_only_if_that_is_enough(tmp_path, monkeypatch):
    storage = StorageConfig(snapshot_interval_steps=1, keep_interval_steps=2)
    settings = MeshSettings(worker_counts=[1], storage=storage)
    with LocalMesh(create_run(tmp_path, steps=12), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step()
    directory = mesh.peers[0].directory
    options = PeerOptions(memory_bytes=find_smallest_budget(directory))
    budget = OpenedPeer(directory, options).budget
    assert not budget.poll_disk_shortage()

    def list_sizes(pattern="*"):
        return {path.name: path.stat().st_size for path in (directory / "data").glob(pattern)}

    def limit_disk(missing_bytes):
        total_bytes = sum(list_sizes().values()) + budget.sizing.spilled_bytes - missing_bytes
        monkeypatch.setattr(
            shutil,
            "disk_usage",
            lambda _: SimpleNamespace(free=total_bytes - sum(list_sizes().values())),
        )

    old_sizes = list_sizes()
    limit_disk(sum(old_sizes.values()))
    assert budget.poll_disk_shortage()
    with pytest.raises(InputError, match=r"of spill files .* has room for"):
        OpenedPeer(directory, options)
    assert list_sizes() == old_sizes
    permanent_sizes = list_sizes("permanent-*")
    limit_disk(max(permanent_sizes.values()))
    run_text = (run_path := directory / "run.toml").read_text()
    run_path.write_text(re.sub(r"layers = \d+", "layers = 1", run_text))
    with pytest.raises(InputError, match=r"holds another run: .*model\.layers"):
        OpenedPeer(directory, PeerOptions(memory_bytes=find_smallest_budget(directory)))
    assert list_sizes() == old_sizes
    run_path.write_text(run_text)
    assert OpenedPeer(directory, options).stored.restored.head.step == 12
    assert sum(list_sizes().values()) < sum(old_sizes.values())
    assert list_sizes("permanent-*").items() >= permanent_sizes.items()


@requires_cgroups
def test_peers_in_small_cgroups_train_through_a_wiped_peer(tmp_path):
    arguments = "--parts 18m=570MB --workers 1 --worker-memory 256MiB --sequences 3 --steps 4"
    arguments += " --kill-step 3 --wipe --snapshot-interval-steps 1"
    command = [sys.executable, "-m", "benchmarks.large", f"--directory={tmp_path}"]
    output = subprocess.check_output([*command, *arguments.split()], cwd=Path(__file__).parents[2])
    figures = json.loads(output.splitlines()[-1])["18m"]
    assert figures["equals_reference"] and figures["peer_kills"] and figures["fetched_snapshot"]
    assert figures["peer_memory_kills"] == figures["worker_memory_kills"] == 0
    state_gb = 12 * 18e6 / 1e9  # The weights, the momentum and two versions.
    assert figures["peak_spilled_gb"] > state_gb and figures["peak_unreclaimable_gb"] < 0.4
