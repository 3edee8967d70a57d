"""Commands must refuse the `data/` of another mesh, as a start does."""

import shutil
from functools import partial

import pytest

from burstmesh.directory.amendments import read_committed_amendments
from burstmesh.directory.fork import fork_run
from burstmesh.directory.members import read_membership
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.log_entries import LogEntry
from burstmesh.storage.reader import StoredRun, read_steps
from tests.support.runs import create_run


@pytest.fixture
def peer_directory(tmp_path):
    """Return a peer's directory with the `data/` of b/peer-0, of another mesh, at step 1."""
    run, settings = create_run(tmp_path, steps=4), MeshSettings(worker_counts=[1, 0])
    run_reference(run, tmp_path / "reference", 1, 1)
    entry = LogEntry(StoredRun(tmp_path / "reference").store.log.read_record(1), 0.0)
    own, foreign = (LocalMesh(run, tmp_path / n, settings).peers[0].directory for n in "ab")
    OpenedPeer(foreign, PeerOptions()).stored.store.log.add_entries([entry])
    shutil.copytree(foreign / "data", own / "data", dirs_exist_ok=True)
    return own


def test_fork_refuses_the_data_directory_of_another_mesh(tmp_path, peer_directory):
    with pytest.raises(InputError, match="belongs to another mesh"):
        fork_run(peer_directory, 1, tmp_path / "fork", fetches=True)


def test_reader_of_log_verify_and_export_refuses_that_data_directory(peer_directory):
    for read in (StoredRun, read_steps, read_membership, read_committed_amendments):
        with pytest.raises(InputError, match="belongs to another mesh"):
            read(peer_directory)


def test_steps_are_readable_without_an_intact_founders_file(tmp_path, peer_directory):
    shutil.copytree(peer_directory / "data", tmp_path / "bare/data")
    (peer_directory / "founders.toml").write_text("corrupt")
    assert StoredRun(tmp_path / "bare").step == StoredRun(peer_directory).step == 1


def test_data_directory_of_a_reference_run_is_refused(tmp_path, peer_directory):
    shutil.rmtree(peer_directory / "data")
    shutil.copytree(tmp_path / "reference/data", peer_directory / "data")
    for open_directory in (StoredRun, partial(OpenedPeer, options=PeerOptions())):
        with pytest.raises(InputError, match="or to a reference run"):
            open_directory(peer_directory)


def test_fork_refuses_the_data_directory_of_another_fork(tmp_path, peer_directory):
    parent = tmp_path / "b" / peer_directory.name
    fork_run(parent, 1, tmp_path / "sibling", fetches=True)
    shutil.rmtree(parent / "data")
    shutil.copytree(tmp_path / "sibling/data", parent / "data")
    with pytest.raises(InputError, match="belongs to another fork"):
        fork_run(parent, 1, tmp_path / "fork", fetches=True)


def test_fork_of_a_local_mesh_refuses_a_whole_peer_directory_of_another_mesh(tmp_path):
    run, settings = create_run(tmp_path, steps=4), MeshSettings(worker_counts=[1, 0])
    own = LocalMesh(run, tmp_path / "a", settings).peers[0].directory
    with (foreign_mesh := LocalMesh(run, tmp_path / "b", settings)):
        foreign_mesh.wait_for_step(4)
    shutil.rmtree(own)
    shutil.copytree(foreign_mesh.peers[0].directory, own)
    with pytest.raises(InputError, match="another mesh"):
        fork_run(tmp_path / "a", 4, tmp_path / "fork")
