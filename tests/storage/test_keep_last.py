"""`storage.keep_last` removes the oldest permanent checkpoints, and nothing else."""

import shutil

import pytest

from burstmesh.config.peer import StorageConfig, load_peer_config
from burstmesh.directory.startup import open_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.model.engines import get_layout
from burstmesh.storage.snapshots import PERMANENT_PREFIX
from burstmesh.storage.space import free_space
from tests.support.runs import create_run, run_cli


def train_peer(run, directory, until_step, **storage):
    storage = StorageConfig(snapshot_interval_steps=2, **storage)
    settings = MeshSettings(worker_counts=[1], storage=storage, until_step=until_step)
    with LocalMesh(run, directory, settings) as mesh:
        mesh.wait_for_step()
    return mesh.peers[0].directory


def list_permanent_steps(directory):
    paths = directory.glob(f"data/{PERMANENT_PREFIX}*")
    return sorted(int(path.name.removeprefix(PERMANENT_PREFIX)) for path in paths)


@pytest.fixture(scope="module")
def trained(tmp_path_factory):
    root = tmp_path_factory.mktemp("trained")
    run = create_run(root, steps=60, batch={"sequences": 1}, model={"layers": 1})
    directory = train_peer(run, root / "mesh", 28, keep_interval_steps=5)
    assert list_permanent_steps(directory)[:4] == [5, 10, 15, 20]
    return run, root / "mesh"


def test_peer_keeps_the_latest_multiples_and_those_of_an_earlier_interval(trained, tmp_path):
    mesh = shutil.copytree(trained[1], tmp_path / "mesh")
    directory = train_peer(trained[0], mesh, 59, keep_interval_steps=10, keep_last=2)
    assert list_permanent_steps(directory) == [5, 15, 25, 40, 50]
    run_cli("verify", directory, "--recompute", 41)


@pytest.mark.parametrize(
    ("snapshot_step", "corrupt_steps", "expected_steps"),
    [
        (20, (), [15, 20]),
        (19, (), [10, 15, 20]),
        (20, (20,), [10, 15, 20]),
        (9, (), [5, 10, 15, 20]),
    ],
)
def test_full_disk_expires_a_step_only_behind_enough_intact_ones(
    trained, tmp_path, snapshot_step, corrupt_steps, expected_steps
):
    run, directory = trained[0], shutil.copytree(trained[1], tmp_path / "mesh") / "peer-0"
    options = {"member_count": 1, "keep_interval_steps": 5, "keep_last": 2}
    store = open_run(run, get_layout(run), directory, **options).store
    store.corrupt_permanent_steps.update(corrupt_steps)
    free_space(store, snapshot_step)
    assert [step for step in list_permanent_steps(directory) if step <= 20] == expected_steps


def test_keep_last_needs_an_interval(tmp_path):
    (tmp_path / "peer.toml").write_text('name = "a"\nstorage.keep_last = 3\n')
    with pytest.raises(InputError, match=r"peer\.toml.*keep_interval_steps"):
        load_peer_config(tmp_path)
