"""Commands must refuse the `data/` of another mesh, as a start does."""

import shutil

import pytest

from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.reference.trainer import run_reference
from burstmesh.storage.log_entries import LogEntry
from burstmesh.storage.reader import StoredRun
from tests.support.runs import create_run


@pytest.fixture
def peer_directory(tmp_path):
    """Return a peer's directory with the `data/` of another mesh, at step 1."""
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


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="it reads no founders.toml")
def test_reader_of_log_verify_and_export_refuses_that_data_directory(peer_directory):
    with pytest.raises(InputError, match="belongs to another mesh"):
        StoredRun(peer_directory)
