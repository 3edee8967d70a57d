"""A founder is restored from a backup of its lone period, and gets the current members.toml."""

import shutil

import pytest

from burstmesh.cli import withdrawal
from burstmesh.cli.commands.amend import approve_amendments
from burstmesh.config.members import format_members, load_members, load_membership_step
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.peer.process import Peer, PeerOptions
from burstmesh.peer.vote_digest import get_vote_digest_path
from burstmesh.storage.reader import read_steps
from tests.peer.test_approvals import approve_list, create_mesh
from tests.peer.test_directory_copies import stop_peer
from tests.support.meshes import run_peers, wait_until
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


def test_founder_that_lacks_the_change_of_members_confirms_no_withdrawal(peers, monkeypatch):
    founder, joiner = peers
    approve_list(founder, "[[amendments]]\nfrom_step = 100\nsteps = 2000\n")
    shutil.copy(joiner.directory / "members.toml", founder.directory)
    monkeypatch.setattr(withdrawal, "CONFIRMATION_TIMEOUT_S", 3.0)
    with run_peers([founder], until_step=1):
        wait_until(founder.get_status)
        with pytest.raises(InputError, match="1 of 1 members of an outdated list"):
            approve_amendments(founder.directory, is_withdrawal=True)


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


def test_founder_whose_own_steps_end_before_the_change_exits_with_instructions(tmp_path):
    mesh = create_mesh(tmp_path, [1])
    (founder,) = mesh.peers
    backup = shutil.copytree(founder.directory, tmp_path / "backups" / "peers" / founder.name)
    approve_list(founder, "[[amendments]]\nfrom_step = 1\nskip_batches = 1\n")
    with run_peers([founder], until_step=2):
        pass
    stop_peer(joiner := start_joiner(mesh, "joiner"))
    certificate_path = joiner.directory / "certificate.pem"
    run_cli("members", "add", founder.directory, "joiner", "--certificate", certificate_path)
    with run_peers([founder, joiner], until_step=LAST_STEP):
        pass
    shutil.rmtree(get_vote_digest_path(founder.directory))
    restored = LocalPeer(backup, [], ["--workers", "1"])
    with run_peers([restored], until_step=1):
        pass
    shutil.copy(joiner.directory / "members.toml", backup)
    with run_peers([], until_step=LAST_STEP, other_peers=[joiner]):
        result = run_cli("peer", backup, expected_status=2)
    assert "has trained apart from the other members" in result.stderr


def test_fetched_fork_has_the_members_of_its_step(peers, tmp_path):
    founder, joiner = peers
    members = load_members(joiner.directory / "members.toml")
    path = founder.directory / "members.toml"
    path.write_text(format_members(members, LAST_STEP + 1))
    with pytest.raises(InputError, match=f"does not show the members of step {LAST_STEP}"):
        fork_run(founder.directory, LAST_STEP, tmp_path / "refused", fetches=True)
    assert not (tmp_path / "refused").exists()

    shutil.copy(joiner.directory / "members.toml", path)
    forks = [tmp_path / "forks" / name for name in ("founder", "joiner")]
    for peer, directory in zip(peers, forks, strict=True):
        fork_run(peer.directory, LAST_STEP, directory, fetches=True)
    assert load_members(forks[0] / "members.toml") == members
    for name in ("founders.toml", "members.toml"):
        assert (forks[0] / name).read_text() == (forks[1] / name).read_text()
