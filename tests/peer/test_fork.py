"""Forks of reference runs and of meshes of real processes, and the rescue of a diverged run."""

import errno
import os
import re
import shlex
import shutil
from pathlib import Path
from types import SimpleNamespace

import pytest

from burstmesh.config.peer import StorageConfig
from burstmesh.directory.divergence_report import find_healthy_step, format_fork_advice
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.reference.trainer import run_reference
from burstmesh.storage import reads
from burstmesh.storage.reader import read_steps
from tests.support.meshes import wait_until, write_reference
from tests.support.runs import append_text, create_run, list_checksums, run_cli, write_run

OPERATIONS_PAGE = Path(__file__).parents[2] / "docs/operations.md"


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


def test_fork_repeats_its_parent_and_never_talks_to_it(tmp_path):
    amendments = [{"from_step": 5, "batch": {"sequences": 4}}]
    run = create_run(tmp_path, steps=9, model={"layers": 1}, amendments=amendments)
    settings = MeshSettings(worker_counts=[1] * 3, storage=StorageConfig(keep_interval_steps=4))
    with LocalMesh(run, tmp_path / "parent", settings) as parent:
        parent.wait_for_step()
    parent_files = read_files(parent.directory)
    for peer, options in zip(parent.peers, ([], [], ["--fetch"]), strict=True):
        target = tmp_path / "fork" / peer.name
        run_cli("fork", peer.directory, "--step", 4, "--dir", target, *options)
    assert read_files(parent.directory) == parent_files

    fork = LocalMesh(run, tmp_path / "fork", settings)
    first, second, third = fork.peers
    intruder = parent.peers[2]  # It has the third member's key and address.
    try:
        for peer in (first, second, intruder):
            peer.start()
        for peer in (first, second, intruder):
            wait_until(lambda peer=peer: "fork_id" in str(peer.get_status()))
        assert [member.is_reachable for member in intruder.get_status().members].count(True) == 1
        assert (first.get_status().step, first.get_status().role) == (4, "recovering")
        intruder.process.terminate()
        intruder.wait_for_exit()
        third.start()
        fork.wait_for_step()
    finally:
        parent.__exit__()
        fork.__exit__()
    assert "fetching the snapshot of step 4" in third.read_output()
    for peer in fork.peers:
        assert list_checksums(peer.directory) == list_checksums(intruder.directory)
    run_cli("verify", *(peer.directory for peer in fork.peers), "--recompute", 5)

    shutil.rmtree(first.directory / "data")
    shutil.copytree(parent.peers[0].directory / "data", first.directory / "data")
    assert "another fork" in run_cli("peer", first.directory, expected_status=2).stderr


def test_fork_of_a_reference_run_is_independent_of_its_parent(tmp_path):
    run, parent = create_run(tmp_path, steps=20, model={"layers": 1}), tmp_path / "parent"
    run_reference(run, parent, 1)
    expected = list_checksums(parent)
    for options, expected_message in (
        (["--step", 15, "--dir", tmp_path / "fork"], "the kept steps are 16, 20"),
        (["--step", 16, "--dir", tmp_path / "corpus"], "already exists"),
        (["--step", 16, "--dir", parent / "fork"], "is inside"),
    ):
        assert expected_message in run_cli("fork", parent, *options, expected_status=2).stderr
    run_cli("fork", parent, "--step", 16, "--dir", tmp_path / "fork")
    shutil.rmtree(parent)
    assert "16 steps, intact" in run_cli("verify", tmp_path / "fork").stdout
    run_reference(run, tmp_path / "fork", 1)
    assert list_checksums(tmp_path / "fork") == expected
    run_cli("verify", tmp_path / "fork", "--recompute", 17)


def test_unreadable_new_snapshot_is_an_input_error(tmp_path, monkeypatch):
    run, parent = create_run(tmp_path, steps=16, model={"layers": 1}), tmp_path / "parent"
    run_reference(run, parent, 1, 15)
    pread = os.pread

    def fail_partial_snapshots(descriptor, *arguments):
        if "/partial-snapshot-" in os.readlink(f"/proc/self/fd/{descriptor}"):
            raise OSError(errno.EIO, os.strerror(errno.EIO))
        return pread(descriptor, *arguments)

    monkeypatch.setattr(os, "pread", fail_partial_snapshots)
    monkeypatch.setattr(reads, "RETRY_DELAYS_S", ())
    with pytest.raises(InputError, match="partial-snapshot-15 is unreadable"):
        fork_run(parent, 15, tmp_path / "fork")
    assert not (tmp_path / "fork").exists()
    with pytest.raises(InputError, match="partial-snapshot-16 is unreadable"):
        run_reference(run, parent, 1)


def test_documented_commands_rescue_a_diverged_mesh(tmp_path, monkeypatch):
    section = OPERATIONS_PAGE.read_text().split("\n## Rescue")[1].split("\n## ")[0]
    amendments, commands = re.findall(r"(?s)```\w+\n(.*?)```", section)
    monkeypatch.chdir(tmp_path)
    run_path = write_run(tmp_path, steps=1000, model={"layers": 1})
    base_text = run_path.read_text()
    append_text(run_path, "[[amendments]]\nfrom_step = 20\noptimizer.learning_rate = 1e4\n")
    options = ["--dir", "runs/first", "--workers", 1]
    message = run_cli("local", run_path, *options, expected_status=2).stderr
    assert "step 19 last looked healthy" in message
    assert f"burstmesh fork {tmp_path}/runs/first --step 16 --dir " in message

    run_path.write_text(base_text + amendments)
    for command in commands.splitlines():
        run_cli(*shlex.split(command)[1:])
    steps = read_steps(tmp_path / "runs/second/peer-2")
    assert [step.checksum for step in steps] == list_checksums(write_reference(run_path))
    assert (len(steps), steps[-1].learning_rate) == (40, pytest.approx(1.9e-4))
    assert steps[-1].loss < steps[0].loss - 1
    weights = [Path(f"model-{name}/model.safetensors").read_bytes() for name in ("16", "last")]
    assert weights[0] != weights[1]


@pytest.mark.parametrize("faulty_step", [21, 32], ids=["after a kept step", "at a kept step"])
def test_advice_for_a_delayed_run_excludes_the_faulty_update(tmp_path, faulty_step):
    amendments = [
        {"from_step": 3, "optimizer": {"gradient_delay": 1}},
        {"from_step": faulty_step, "optimizer": {"learning_rate": 1e4}},
    ]
    run_path = write_run(tmp_path, steps=1000, model={"layers": 1}, amendments=amendments)
    options = ["--dir", tmp_path / "first", "--processes", 1]
    message = run_cli("reference", run_path, *options, expected_status=2).stderr
    assert "step 16 is the last kept one" in message
    assert int(re.search(r"step (\d+) last looked healthy", message)[1]) < faulty_step
    assert max(map(float, re.findall(r"learning_rate = ([\d.e-]+)\s", message))) < 1


def test_advice_compares_only_losses_of_the_latest_context_length(tmp_path, monkeypatch):
    amendments = [{"from_step": 12, "model": {"context_length": 8}}]
    run = create_run(
        tmp_path, steps=20, model={"family": "llama", "layers": 1}, amendments=amendments
    )
    run_reference(run, tmp_path / "first", 1)
    losses = [3.0] * 11 + [4.0] * 7 + [80.0] * 2
    steps = [SimpleNamespace(step=step, loss=loss) for step, loss in enumerate(losses, 1)]
    monkeypatch.setattr("burstmesh.directory.divergence_report.read_steps", lambda path: steps)
    advice = format_fork_advice(tmp_path / "first", amendments=run.amendments)
    assert "step 17 last looked healthy, and step 16" in advice  # Step 18 used its weights.


@pytest.mark.parametrize(
    ("losses", "expected_step"),
    [
        ([5.0, 4.0, 3.0, 3.1, 9.0, 80.0], 3),
        ([3.0] * 20 + [6.0, 3.1, 3.0, 7.0], 22),
        ([3.0] * 20 + [3.0 + 0.04 * index for index in range(200)], 27),
        ([3.0] * 20 + [5.0] * 20 + [3.2, 5.0, 9.0], 19),
        ([], 0),
        ([5.0, 0.0] + [3.0] * 20 + [0.0, 80.0], 21),
    ],
    ids=["jump", "recovered spike", "slow rise", "easy batch after a rise", "no step", "no target"],
)
def test_last_healthy_step_precedes_the_final_rise(tmp_path, losses, expected_step):
    steps = [SimpleNamespace(step=step, loss=loss) for step, loss in enumerate(losses, 1)]
    assert find_healthy_step(create_run(tmp_path), steps) == expected_step
