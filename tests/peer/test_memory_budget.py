"""A peer trains within its memory budget with the reference's bits, or refuses to start."""

import _multiprocessing
import contextlib
import errno
import json
import mmap
import os
import re
import shutil
import subprocess
import sys
import threading
from pathlib import Path
from types import SimpleNamespace

import pytest

from burstmesh import memory
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import StorageConfig
from burstmesh.directory import memory_budget
from burstmesh.errors import InputError
from burstmesh.launch import caps
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from burstmesh.model import factory_probe
from burstmesh.model.engines import create_engine, get_layout
from burstmesh.peer.memory_use import estimate_worker_bytes
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.peer.state_cache import StateCache
from burstmesh.reference.trainer import run_reference
from burstmesh.reference.verify import verify_directory
from burstmesh.storage.gradients import GradientFiles
from tests.support.custom_models import requires_cgroups
from tests.support.running_peers import kill_peer, wait_for_progress, wait_for_status
from tests.support.runs import append_text, create_run, run_cli, write_run

WIDE_MODEL_SOURCE = """
from torch import nn

def create_stages(model):
    blocks = [nn.Linear(1024, 1024) for _ in range(100)]
    return [nn.Embedding(model.vocab_size, 1024), *blocks, nn.Linear(1024, model.vocab_size)]
"""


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


def test_planned_disk_space_holds_the_first_spill_file(peer_directory):
    budget_bytes = find_smallest_budget(peer_directory)
    options = ["--peer-memory", f"{budget_bytes >> 20}MiB", "--gflops", 1, "--json"]
    planned_bytes = json.loads(run_cli("plan", peer_directory, *options).stdout)["disk"][
        "spill_bytes"
    ]
    assert planned_bytes > memory.SLAB_BYTES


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


def test_a_small_model_needs_no_room_for_windows(peer_directory, monkeypatch):
    limit_bytes = find_smallest_budget(peer_directory)
    monkeypatch.setattr(memory_budget, "get_memory_limit_bytes", lambda: limit_bytes)
    sizing = OpenedPeer(peer_directory, PeerOptions(workers=4)).budget.sizing
    assert sizing.budget_bytes == sizing.memory.min_budget_bytes
    with pytest.raises(InputError, match="for the peer and 40 local workers"):
        OpenedPeer(peer_directory, PeerOptions(workers=40))


def get_worker_bytes(opened):
    fields = (create_engine(opened.run), opened.memory_plan, len(opened.membership.members))
    return estimate_worker_bytes(opened.run, *fields)


def test_the_default_budget_leaves_room_for_the_local_workers(tmp_path, monkeypatch):
    run_path = write_run(tmp_path, model={"width": 512, "vocab_size": 4096})
    run_cli("init", run_path, "--dir", tmp_path / "mesh", "--peer", "a=127.0.0.1:1")
    peer_directory = tmp_path / "mesh/a"
    limit_bytes = find_smallest_budget(peer_directory)
    monkeypatch.setattr(memory_budget, "get_memory_limit_bytes", lambda: limit_bytes)
    assert (
        OpenedPeer(peer_directory, PeerOptions(workers=0)).budget.sizing.budget_bytes == limit_bytes
    )
    with pytest.raises(InputError, match="for the peer and 4 local workers") as refusal:
        OpenedPeer(peer_directory, PeerOptions(workers=4))
    limit_bytes = int(re.search(r"at least (\d+)MiB", str(refusal.value))[1]) << 20
    opened = OpenedPeer(peer_directory, PeerOptions(workers=4))
    sizing = opened.budget.sizing
    assert sizing.budget_bytes + 4 * get_worker_bytes(opened) == limit_bytes
    assert sizing.budget_bytes >= sizing.memory.min_budget_bytes


def test_an_audit_worker_takes_only_memory_that_the_state_does_not_need(tmp_path, monkeypatch):
    run_path = write_run(tmp_path, model={"width": 512, "vocab_size": 4096})
    run_cli("init", run_path, "--dir", tmp_path / "mesh", "--peer", "a=127.0.0.1:1")
    limit_bytes = find_smallest_budget(tmp_path / "mesh/a")
    monkeypatch.setattr(memory_budget, "get_memory_limit_bytes", lambda: limit_bytes)
    with pytest.raises(InputError, match=r"cannot hold .* for a worker"):
        OpenedPeer(tmp_path / "mesh/a", PeerOptions(workers=0)).budget.reserve_audit_worker()
    limit_bytes = 8 << 30
    opened = OpenedPeer(tmp_path / "mesh/a", PeerOptions(workers=0))
    for _ in range(2):
        opened.budget.reserve_audit_worker()
        reserved_bytes = opened.budget.sizing.limit_bytes - opened.budget.allocator._limit_bytes
        assert reserved_bytes == pytest.approx(get_worker_bytes(opened), rel=0.1)


def test_the_peers_of_a_local_mesh_divide_one_limit(tmp_path, monkeypatch):
    mesh = LocalMesh(create_run(tmp_path), tmp_path / "mesh", MeshSettings(worker_counts=[1, 2, 4]))
    mesh.__exit__()
    monkeypatch.setattr(memory_budget, "get_memory_limit_bytes", lambda: 6 << 30)
    used_bytes = 0
    for peer, worker_count in zip(mesh.peers, mesh.settings.worker_counts, strict=True):
        monkeypatch.setattr(os, "environ", {**os.environ, **peer.environment})
        opened = OpenedPeer(peer.directory, PeerOptions())
        used_bytes += opened.budget.sizing.budget_bytes + worker_count * get_worker_bytes(opened)
    assert 0 <= (6 << 30) - used_bytes < len(mesh.peers)


def test_the_smallest_budget_covers_the_tokens_of_a_step(tmp_path):
    run_path = write_run(tmp_path, model={"context_length": 1024})
    run_cli("init", run_path, "--dir", tmp_path / "mesh", "--peer", "a=127.0.0.1:1")
    old_budget_bytes = find_smallest_budget(directory := tmp_path / "mesh/a")
    append_text(directory / "run.toml", "[[amendments]]\nfrom_step = 2\nbatch.sequences = 20480\n")
    assert find_smallest_budget(directory) > old_budget_bytes + 3 * 4 * 20480 * 1024


def test_the_smallest_budget_covers_the_first_start_of_a_custom_model(tmp_path, monkeypatch):
    (tmp_path / "wide_model.py").write_text(WIDE_MODEL_SOURCE)
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)
    run_path = write_run(
        tmp_path, model={"family": "custom", "factory": "wide_model:create_stages"}
    )
    error = run_cli("plan", run_path, "--peer-memory", "100MB", expected_status=2).stderr
    needed_bytes = int(re.search(r"at least (\d+)MiB", error)[1]) << 20
    assert needed_bytes > 20 * get_layout(load_run_config(run_path)).size
    run_cli("init", run_path, "--dir", tmp_path / "mesh", "--peer", "a=127.0.0.1:1")
    with pytest.raises(InputError, match=f"at least {needed_bytes >> 20}MiB"):
        OpenedPeer(tmp_path / "mesh/a", PeerOptions(workers=0, memory_bytes=needed_bytes // 2))


def test_one_process_at_a_time_builds_a_whole_custom_model(tmp_path, monkeypatch):
    model = SimpleNamespace(factory="model:create_stages", init_from=None)
    run = SimpleNamespace(model=model, numerics_version=6)
    threads, description = [], factory_probe._FactoryDescription("", {}, [])

    def describe_factory(*_):
        threads.append(threading.current_thread())
        if len(threads) == 3:
            raise InputError("the last call")
        return description

    monkeypatch.setattr(factory_probe, "has_legacy_stages", lambda _: False)
    for name in ("_probe_factory", "_describe_factory"):
        monkeypatch.setattr(factory_probe, name, describe_factory)
    with pytest.raises(InputError, match="the last call"):
        factory_probe.check_factory_is_reproducible(run)
    assert threads == [threading.current_thread()] * 3


def test_a_peer_enters_its_leaf_cgroup_before_it_starts_a_child(peer_directory, monkeypatch):
    """Under cgroup v2, a group that still has a process cannot cap its children."""
    calls = []
    monkeypatch.setattr(caps, "get_own_cgroup", lambda: calls.append("leaf"))
    monkeypatch.setattr(StateCache, "__enter__", lambda _: calls.append("child"))
    with contextlib.ExitStack() as resources:
        OpenedPeer(peer_directory, PeerOptions(), resources)
    assert calls == ["leaf", "child"]


def test_verify_reads_whole_gradients_only_within_its_budget(tmp_path, monkeypatch):
    run_reference(create_run(tmp_path), tmp_path / "run", 1, 2)
    read_chunks, has_budgets = GradientFiles.read_chunks, []

    def read_and_record(*arguments):
        has_budgets.append(bool(memory._budgets))
        return read_chunks(*arguments)

    monkeypatch.setattr(GradientFiles, "read_chunks", read_and_record)
    assert verify_directory(tmp_path / "run")[1:] == (2, [])
    assert has_budgets == [True, True]


def test_reference_names_a_full_dev_shm(tmp_path, monkeypatch):
    import multiprocessing.synchronize  # noqa: F401  It reads the original class.

    def refuse_semaphore(*_):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))

    run = create_run(tmp_path)
    monkeypatch.setattr(_multiprocessing, "SemLock", refuse_semaphore)
    with pytest.raises(InputError, match="/dev/shm: No space left"):
        run_reference(run, tmp_path / "run", 1, 1)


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
