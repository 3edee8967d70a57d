"""Amendments of a rotary model's context length and base."""

import json
import math
import signal

import numpy as np
import pytest
from msgspec.structs import replace

from burstmesh import api
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.loader import load_run_config
from burstmesh.config.peer import format_peer_config, load_peer_config
from burstmesh.config.pool import PoolConfig
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from burstmesh.model.engines import create_engine
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.log_entries import LogEntry, abbreviate_record
from burstmesh.storage.reader import StoredRun, read_steps, summarize_step
from burstmesh.testbed.worker_events import count_faults, read_events
from burstmesh.worker.planner import get_smallest_cap
from tests.support.meshes import STANDARD_TABLE, run_peers, run_schedule, wait_until
from tests.support.oracle import compute_masked_losses, load_pretrained
from tests.support.pilots import run_external_pool
from tests.support.runs import append_text, generate_tokens, list_checksums, run_cli, write_run

RECIPE = {
    "steps": 9,
    "data": {"document_masking": True, "separator_token_id": 2},
    "loss": {"z_loss": 1e-3},
    "optimizer": {"schedule": "wsd", "decay_steps": 4, "decay_type": "sqrt"},
    "evaluation": {"sequences": 3, "interval_steps": 4},
    "amendments": [
        {"from_step": 4, "model": {"context_length": 70, "rope_theta": 50.0}},
        {"from_step": 7, "model": {"context_length": 9}},
    ],
}
LONG_CONTEXT = "[[amendments]]\nfrom_step = 3\nsteps = 5\nmodel.context_length = 4096\n"
SMALL_CAP = "200MiB"


@pytest.mark.parametrize("engine", ["native", "torch"])
def test_amended_step_and_export_agree_with_transformers(tmp_path, engine):
    model = {"family": "llama", "engine": engine, "max_context_length": 32}
    path, directory = write_run(tmp_path, precision="full", model=model, **RECIPE), tmp_path / "run"
    run_reference(load_run_config(path), directory, 2, 4)
    api.export_model(directory, tmp_path / "model")
    config = json.loads((tmp_path / "model/config.json").read_text())
    assert (config["max_position_embeddings"], config["rope_theta"]) == (70, 50)

    run_reference(load_run_config(path), directory, 3)
    steps = read_steps(directory)
    assert [step.tokens // 7 for step in steps] == [16] * 3 + [70] * 3 + [9] * 3
    run_cli("batch", path, "--step", 5, "--output", tmp_path / "batch.npz")
    batch = np.load(tmp_path / "batch.npz")
    expected_loss, _ = compute_masked_losses(load_pretrained(tmp_path / "model"), **batch)
    assert steps[4].loss == pytest.approx(expected_loss.item(), abs=2e-6)
    archived = abbreviate_record(StoredRun(directory).store.log.read_record(5))
    assert summarize_step(load_run_config(path), LogEntry(archived, 0)).tokens == 7 * 70


def test_faulty_mesh_at_the_smallest_cap_equals_the_reference(tmp_path):
    amendments = [table | {"from_step": 15 * table["from_step"]} for table in RECIPE["amendments"]]
    data = RECIPE["data"] | {"files": ["corpus/train-1.bin", "masked.ds"]}
    recipe = RECIPE | {"steps": 150, "data": data, "amendments": amendments}
    path = write_run(tmp_path, model={"family": "llama"}, **recipe)
    generate_tokens(9000, 101, seed=5).astype("<u2").tofile(tmp_path / "masked.ds")
    (np.arange(9000) % 100 < 15).tofile(tmp_path / "masked.ds.loss")
    longest = load_run_config(path).apply_model_amendments(60)
    cap = f"{math.ceil(get_smallest_cap(longest, create_engine(longest)) / 2**20)}MiB"
    kill = {"kind": "kill", "peers": [0], "step": 75, "duration_s": 0.5}
    options = ["--peers", 3, "--workers", 2, "--worker-memory", cap]
    history = run_schedule(path, tmp_path, {"workers": STANDARD_TABLE, "faults": [kill]}, *options)
    assert history.faults[0].exit_statuses == [-signal.SIGKILL]
    events = [e for log in tmp_path.glob("mesh/peer-*/workers.jsonl") for e in read_events(log)]
    assert count_faults(events).kills
    run_cli("verify", tmp_path / "mesh/peer-1", "--recompute", 150)
    run_cli("batch", path, "--step", 70, "--output", tmp_path / "batch.npz")
    assert np.load(tmp_path / "batch.npz")["loss_mask"].mean(axis=1).min() < 0.3


def test_pilot_workers_are_replaced_for_another_model(tmp_path):
    path = write_run(tmp_path, model={"family": "llama"}, **RECIPE)
    with run_external_pool(path, pool_config=PoolConfig(audit_fraction=1)) as pool:
        pool.start_pilot("worker", "--workers", 2)
        wait_until(lambda: pool.get_step() == 9)
        status = pool.get_status()
        assert status.counters["audit_match"] and status.counters["model_change"] == 2
        assert not (status.excluded_hosts or status.suspect_hosts)


def test_samples_continue_after_the_context_length_has_grown(tmp_path):
    model = {"context_length": 700, "rope_theta": 50.0}
    amendments = [{"from_step": 3, "model": model}]
    path = write_run(
        tmp_path,
        steps=9999,
        model={"family": "llama"},
        batch={"sequences": 1},
        amendments=amendments,
    )
    with run_external_pool(path, pool_config=PoolConfig(audit_fraction=0.9)) as pool:
        pool.start_pilot("worker", "--workers", 2)
        wait_until(lambda: pool.get_step() >= 3)
        initial_count = pool.get_status().counters.get("audit_match", 0)
        wait_until(lambda: pool.get_status().counters.get("audit_match", 0) > initial_count)
        assert "audit_mismatch" not in pool.get_status().counters


def write_wide_run(directory):
    model = {"family": "llama", "layers": 1, "vocab_size": 4096}
    return write_run(directory, steps=2, model=model, batch={"sequences": 2})


def test_length_that_exceeds_the_cap_is_refused(tmp_path):
    path, peer_directory = write_wide_run(tmp_path), tmp_path / "mesh/peer-0"
    options = ["--peers", 1, "--workers", 1, "--worker-memory", SMALL_CAP]
    run_cli("local", path, "--dir", tmp_path / "mesh", *options)
    for config_path in (path, peer_directory / "run.toml"):
        append_text(config_path, LONG_CONTEXT)
    for command in (
        ["local", path, "--dir", tmp_path / "mesh", *options],
        ["local", path, "--dir", tmp_path / "new", *options],
        ["amend", peer_directory],
        ["plan", path, "--worker-memory", SMALL_CAP],
    ):
        assert "cap of 200MiB is too small" in run_cli(*command, expected_status=2).stderr
    assert "4096" not in run_cli("amend", peer_directory, "--pending").stdout


def test_outvoted_lab_with_a_small_cap_follows_the_run(tmp_path):
    path = write_wide_run(tmp_path)
    settings = MeshSettings(worker_counts=[1] * 3, launcher=LauncherConfig(worker_memory="1GiB"))
    with LocalMesh(load_run_config(path), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step()
        *approvers, small = mesh.peers
        small.send_signal(signal.SIGTERM)
        small.wait_for_exit()
        config_path = small.directory / "peer.toml"
        config_path.write_text(config_path.read_text().replace("1GiB", SMALL_CAP))
        small.start()
        for peer in approvers:
            append_text(peer.directory / "run.toml", LONG_CONTEXT)
            run_cli("amend", peer.directory)
        mesh.wait_for_step(5)
        wait_until(lambda: "cap of 200MiB is too small" in small.read_output())
    append_text(path, LONG_CONTEXT)
    run_reference(load_run_config(path), tmp_path / "reference", 1)
    assert list_checksums(small.directory) == list_checksums(tmp_path / "reference")


def test_outvoted_lab_at_the_smallest_cap_starts_after_a_larger_batch(tmp_path):
    path = write_run(tmp_path, steps=4, model={"vocab_size": 4096}, batch={"sequences": 2})
    run = load_run_config(path)
    cap_mib = math.ceil(get_smallest_cap(run, create_engine(run)) / 2**20)
    amendment = "[[amendments]]\nfrom_step = 3\nbatch.sequences = 256\n"
    launcher = LauncherConfig(worker_memory=f"{cap_mib}MiB")
    settings = MeshSettings(worker_counts=[1] * 3, launcher=launcher, until_step=1)
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(1)
    *approvers, small = peers = [LocalPeer(peer.directory, [], []) for peer in mesh.peers]
    for peer in approvers:
        config_path = peer.directory / "peer.toml"
        config_path.write_text(config_path.read_text().replace(f"{cap_mib}MiB", "1GiB"))
        append_text(peer.directory / "run.toml", amendment)
        run_cli("amend", peer.directory)
    with run_peers(peers, until_step=3):
        pass
    for config_path in (path, small.directory / "run.toml"):
        append_text(config_path, amendment)
    run = load_run_config(path)
    assert get_smallest_cap(run, create_engine(run)) > cap_mib << 20
    for peer in approvers:
        peer.command = [*peer.command, "--workers", "0"]
    with run_peers(peers, until_step=4):
        pass
    run_reference(run, tmp_path / "reference", 1)
    assert list_checksums(small.directory) == list_checksums(tmp_path / "reference")


def test_fork_starts_with_a_later_length_that_exceeds_its_cap(tmp_path):
    path, fork = write_wide_run(tmp_path), tmp_path / "fork"
    options = {"peer_count": 1, "worker_count": 1, "keep_interval_steps": 1}
    api.run_local_mesh(load_run_config(path), tmp_path / "mesh", **options)
    append_text(path, LONG_CONTEXT)
    api.run_local_mesh(load_run_config(path), tmp_path / "mesh", until_step=3, **options)
    run_cli("fork", tmp_path / "mesh/peer-0", "--step", 1, "--dir", fork)
    assert "4096" in (fork / "run.toml").read_text()
    config = load_peer_config(fork)
    config = replace(config, launcher=replace(config.launcher, worker_memory=SMALL_CAP))
    (fork / "peer.toml").write_text(format_peer_config(config))
    with run_peers([LocalPeer(fork, [], [])], until_step=2):
        pass
    assert len(list_checksums(fork)) == 2
