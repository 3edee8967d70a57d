"""A founder of a run that an earlier release has grown is restored from its lone period."""

import shutil
import socket

import pytest

from burstmesh.cli import decisions
from burstmesh.cli.commands.amend import approve_amendments
from burstmesh.config.members import format_members, load_members, load_membership_step
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.storage.reader import read_steps
from tests.peer.test_approvals import approve_list
from tests.support.member_histories import STORED_PORTS, extract_histories
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import list_checksums, run_cli

BACKUP_STEP, LAST_STEP = 2, 8


@pytest.fixture
def peers(tmp_path):
    """The restored founder, which has its old members.toml, and the members that have joined."""
    histories = extract_histories(tmp_path)
    return [*histories["backup"], *histories["grown"][1:]]


def test_founder_that_lacks_the_change_of_members_confirms_no_withdrawal(peers, monkeypatch):
    founder, joiner, _ = peers
    approve_list(founder, "[[amendments]]\nfrom_step = 100\nsteps = 2000\n")
    shutil.copy(joiner.directory / "members.toml", founder.directory)
    monkeypatch.setattr(decisions, "WITHDRAWAL_TIMEOUT_S", 3.0)
    with run_peers([founder], until_step=BACKUP_STEP):
        wait_until(founder.get_status)
        with pytest.raises(InputError, match=r"not logged yet.*can still commit"):
            approve_amendments(founder.directory, is_withdrawal=True)


def test_founder_uses_the_later_members_that_its_machine_still_has(peers, tmp_path):
    founder, joiner, _ = peers
    OpenedPeer(tmp_path / "grown/a", PeerOptions())
    with socket.socket() as second, socket.socket() as third:
        # After its catch-up, the founder may dial the committed addresses.
        for reservation, port in zip((second, third), STORED_PORTS[1:], strict=True):
            reservation.bind(("127.0.0.1", port))
        with run_peers(peers, until_step=LAST_STEP):
            wait_until(lambda: load_membership_step(founder.directory / "members.toml"))
    assert list_checksums(founder.directory) == list_checksums(joiner.directory)


def test_notice_stops_a_founder_whose_run_has_grown_on_another_machine(peers):
    founder, *others = peers
    with run_peers([], until_step=LAST_STEP, other_peers=others):  # No worker races the notice.
        error = run_cli("peer", founder.directory, "--workers", 0, expected_status=2, timeout_s=60)
    assert "this directory is an old copy" in error.stderr
    assert len(read_steps(founder.directory)) == BACKUP_STEP


def test_notice_does_not_stop_another_mesh_with_equal_keys(peers):
    founder, *others = peers
    path = founder.directory / "founders.toml"
    path.write_text(f'founders_id = "{16 * "0"}"\n{path.read_text()}')
    with run_peers([], until_step=LAST_STEP, other_peers=others):
        wait_until(lambda: all(peer.get_status() for peer in others))
        with run_peers([founder], until_step=BACKUP_STEP + 1):
            pass
    assert not load_membership_step(founder.directory / "members.toml")


def test_founder_that_has_trained_alone_does_not_rejoin(peers):
    founder, joiner, _ = peers
    with run_peers([founder], until_step=LAST_STEP + 1):
        pass
    shutil.copy(joiner.directory / "members.toml", founder.directory)
    with pytest.raises(InputError, match="has trained apart from those members"):
        OpenedPeer(founder.directory, PeerOptions())

    shutil.rmtree(founder.directory / "data")
    with run_peers(peers, until_step=LAST_STEP + 1):
        assert len(read_steps(founder.directory)) == LAST_STEP + 1


def test_founder_whose_own_steps_end_before_the_change_exits_with_instructions(peers):
    founder, joiner, _ = peers
    with run_peers([founder], until_step=BACKUP_STEP + 1):
        pass
    shutil.copy(joiner.directory / "members.toml", founder.directory)
    with run_peers([], until_step=LAST_STEP, other_peers=[joiner]):
        result = run_cli("peer", founder.directory, "--workers", 1, expected_status=2)
    assert "has trained apart from the other members" in result.stderr


def test_fetched_fork_has_the_members_of_its_step(peers, tmp_path):
    founder, joiner, _ = peers
    members = load_members(joiner.directory / "members.toml")
    path = founder.directory / "members.toml"
    path.write_text(format_members(members, LAST_STEP + 1))
    with pytest.raises(InputError, match=f"does not show the members of step {LAST_STEP}"):
        fork_run(founder.directory, LAST_STEP, tmp_path / "refused", fetches=True)
    assert not (tmp_path / "refused").exists()

    shutil.copy(joiner.directory / "members.toml", path)
    forks = [tmp_path / "forks" / name for name in ("founder", "joiner")]
    for peer, directory in zip((founder, joiner), forks, strict=True):
        fork_run(peer.directory, LAST_STEP, directory, fetches=True)
    assert load_members(forks[0] / "members.toml") == members
    for name in ("founders.toml", "members.toml"):
        assert (forks[0] / name).read_text() == (forks[1] / name).read_text()
