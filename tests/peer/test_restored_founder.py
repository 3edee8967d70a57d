"""A founder is restored from a backup of its lone period, and gets the current members.toml."""

import shutil

import pytest

from burstmesh.config.members import load_membership_step
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.peer.process import Peer, PeerOptions
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import read_steps
from tests.peer.test_approvals import create_mesh
from tests.peer.test_directory_copies import stop_peer
from tests.support.meshes import run_peers
from tests.support.running_peers import start_joiner
from tests.support.runs import run_cli

LAST_STEP = 5


@pytest.fixture
def peers(tmp_path):
    """The restored founder, which has its old members.toml, and the member that has joined."""
    mesh = create_mesh(tmp_path, [1])
    (founder,) = mesh.peers
    with run_peers([founder], until_step=1):
        pass
    backup = shutil.copytree(founder.directory, tmp_path / "backups" / "peers" / founder.name)
    stop_peer(joiner := start_joiner(mesh, "joiner"))
    certificate_path = joiner.directory / "certificate.pem"
    run_cli("members", "add", founder.directory, "joiner", "--certificate", certificate_path)
    with run_peers([founder, joiner], until_step=LAST_STEP):
        pass
    assert 1 < load_membership_step(joiner.directory / "members.toml") < LAST_STEP
    shutil.rmtree(get_vote_digest_path(founder.directory))
    return LocalPeer(backup, [], ["--workers", "1"]), joiner


def test_founder_that_has_trained_alone_does_not_rejoin(peers):
    founder, joiner = peers
    with run_peers([founder], until_step=LAST_STEP + 1):
        pass
    shutil.copy(joiner.directory / "members.toml", founder.directory)
    with pytest.raises(InputError, match="has trained apart from those members"):
        Peer(founder.directory, PeerOptions())

    shutil.rmtree(founder.directory / "data")
    with run_peers(peers, until_step=LAST_STEP + 1):
        assert len(read_steps(founder.directory)) == LAST_STEP + 1
