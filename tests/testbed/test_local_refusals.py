"""A refused `local` changes nothing, and no process imports from the working directory."""

import shutil
import subprocess
import sys
from pathlib import Path

import numpy as np
import pytest

from burstmesh import api
from burstmesh.config.loader import load_run_config
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, LocalPeer, MeshSettings
from tests.support.custom_models import requires_cgroups
from tests.support.meshes import run_peers
from tests.support.runs import create_run, list_checksums, run_cli, write_run


def read_files(directory):
    return {path: path.read_bytes() for path in directory.rglob("*") if path.is_file()}


@pytest.fixture(scope="module")
def mesh_directory(tmp_path_factory):
    root = tmp_path_factory.mktemp("mesh")
    api.run_local_mesh(create_run(root), root / "mesh", peer_count=1, worker_count=1, until_step=2)
    return root / "mesh"


@pytest.mark.parametrize("difference", ["size", "tokens", "weights"])
def test_other_corpus_or_initial_model_changes_no_file(mesh_directory, tmp_path, difference):
    overrides, token_path = {}, tmp_path / "corpus/train-0.bin"
    if difference == "weights":
        api.export_model(mesh_directory, tmp_path / "base")
        overrides = {"model": {"init_from": "base"}}
    run_path = write_run(tmp_path, **overrides)
    tokens = np.fromfile(token_path, np.uint16)
    {"size": tokens[1:], "tokens": tokens[::-1], "weights": tokens}[difference].tofile(token_path)
    expected = read_files(mesh_directory)
    error = run_cli("local", run_path, "--dir", mesh_directory, expected_status=2).stderr
    assert ("initial_weights" if difference == "weights" else "does not match") in error
    assert read_files(mesh_directory) == expected


@pytest.mark.parametrize("has_run_path", [False, True])
def test_mesh_cannot_nest_in_a_peer_directory(mesh_directory, has_run_path):
    arguments = [mesh_directory.parent / "run.toml"] * has_run_path
    expected = read_files(mesh_directory)
    result = run_cli("local", *arguments, "--dir", mesh_directory / "peer-0", expected_status=2)
    assert "is a peer's directory" in result.stderr
    assert read_files(mesh_directory) == expected


def test_fork_of_a_mesh_ignores_other_directories_in_it(tmp_path):
    run = create_run(tmp_path)
    api.run_local_mesh(run, tmp_path / "mesh", peer_count=1, worker_count=1, until_step=2)
    api.fork_directory(tmp_path / "mesh/peer-0", tmp_path / "mesh/peer-0-fork", step=2)
    api.fork_directory(tmp_path / "mesh", tmp_path / "fork", step=2)
    assert [path.name for path in (tmp_path / "fork").iterdir()] == ["peer-0"]
    (tmp_path / "mesh/peer-0-fork").rename(tmp_path / "mesh/peer-1")
    with pytest.raises(InputError, match="another run or fork"):
        api.fork_directory(tmp_path / "mesh", tmp_path / "mixed", step=2)


@pytest.mark.parametrize("faults", ["none", "standard"])
def test_module_in_the_working_directory_is_not_executed(tmp_path, faults):
    run_path = write_run(tmp_path, steps=1)
    (tmp_path / "tokenize.py").write_text("open('executed', 'w'); raise SystemExit(1)")
    command = [sys.executable, "-P", "-m", "burstmesh", "local", run_path, "--dir", "mesh"]
    options = ["--peers", "3" if faults == "standard" else "1", "--workers", "1"]
    subprocess.run([*command, *options, "--faults", faults], cwd=tmp_path, check=True, timeout=300)
    assert list_checksums(tmp_path / "mesh/peer-0")
    assert not (tmp_path / "executed").exists()


@pytest.mark.parametrize(
    ("overrides", "key"),
    [({"seed": 2**64}, "seed"), ({"optimizer": {"warmup_steps": 2**64}}, "warmup_steps")],
)
def test_integer_that_no_message_can_hold_is_refused(tmp_path, overrides, key):
    with pytest.raises(InputError, match=key):
        load_run_config(write_run(tmp_path, **overrides))


def test_reference_leaves_a_data_directory_of_the_user_alone(tmp_path):
    run_path = write_run(tmp_path, data={"files": ["data/*.bin"]})
    (tmp_path / "corpus").rename(tmp_path / "data")
    expected = read_files(tmp_path)
    result = run_cli("reference", run_path, "--dir", tmp_path, expected_status=2)
    assert "and no run" in result.stderr
    assert read_files(tmp_path) == expected


def test_step_0_is_not_listed_as_kept(tmp_path):
    run_cli("reference", write_run(tmp_path), "--dir", tmp_path / "run", "--until-step", 0)
    assert api.list_kept_steps(tmp_path / "run") == []


@requires_cgroups
def test_script_trains_the_custom_model_beside_it(tmp_path):
    shutil.copy(Path(__file__).parents[2] / "examples/custom_model/gated_convolution.py", tmp_path)
    write_run(
        tmp_path, steps=1, model={"family": "custom", "factory": "gated_convolution:create_stages"}
    )
    (tmp_path / "train.py").write_text(
        "from burstmesh import api\n"
        "api.run_local_mesh(api.load_config('run.toml'), 'mesh', peer_count=1, worker_count=1)\n"
    )
    subprocess.run([sys.executable, "train.py"], cwd=tmp_path, check=True, timeout=600)
    assert list_checksums(tmp_path / "mesh/peer-0")


def test_peer_with_a_relative_path_uses_its_own_members(tmp_path, monkeypatch):
    LocalMesh(create_run(tmp_path), tmp_path / "mesh", MeshSettings(worker_counts=[1]))
    monkeypatch.chdir(tmp_path)
    with run_peers([peer := LocalPeer(Path("mesh/peer-0"), [], [])], until_step=1):
        assert "lacks the change of members" not in peer.read_output()


def test_other_files_of_an_effective_source_are_refused(tmp_path):
    for name, seed in (("old", 1), ("copy", 1), ("new", 2)):
        np.save(tmp_path / f"{name}.npy", np.random.default_rng(seed).integers(0, 50, 5000, "u2"))

    def write_amended_run(name, *later_amendments):
        source = {"name": "code", "files": [str(tmp_path / f"{name}.npy")], "weight": 1}
        amendment = {"from_step": 2, "data": {"sources": [source]}}
        return write_run(tmp_path, amendments=[amendment, *later_amendments])

    options = ("--dir", tmp_path / "mesh", "--peers", 1, "--workers", 1, "--until-step")
    stored_path, message = tmp_path / "mesh/peer-0/run.toml", "'code' in the run config hold other"
    run_cli("local", write_amended_run("old"), *options, 2)
    stored_text = stored_path.read_text()
    result = run_cli("local", write_amended_run("new"), *options, 3, expected_status=2)
    assert message in result.stderr
    assert stored_path.read_text() == stored_text

    # A lab whose proposal lost has such a table, and must be able to approve later amendments.
    stored_path.write_text(stored_text.replace("old.npy", "new.npy"))
    assert message in run_cli("amend", stored_path.parent).stderr

    assert message not in run_cli("local", write_amended_run("copy"), *options, 3).stderr
    removal = {"from_step": 4, "data": {"sources": [{"name": "default", "weight": 1}]}}
    run_cli("local", write_amended_run("new", removal), *options, 4)
    assert len(api.read_log(tmp_path / "mesh")) == 4
