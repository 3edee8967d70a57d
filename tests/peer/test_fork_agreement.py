"""Labs whose directories hold different parts of a run make one fork of it."""

import re

import pytest

from burstmesh import api
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.monitoring.status import fetch_status
from burstmesh.storage.reader import StoredRun
from tests.peer.test_approvals import approve_list, create_mesh
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import list_checksums, run_cli


def fork_peer(peer, step, fetches=False):
    directory = peer.directory.parent.parent / "fork" / peer.name
    fork_run(peer.directory, step, directory, fetches=fetches)
    return LocalPeer(directory, [], [])


def test_lab_whose_log_ends_before_the_step_fetches_it(tmp_path):
    first, second, late = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    with run_peers([first, second], until_step=3):
        pass
    forks = [fork_peer(first, 3), fork_peer(second, 3), fork_peer(late, 3, fetches=True)]
    with run_peers(forks, until_step=5):
        assert list_checksums(forks[2].directory)[:3] == list_checksums(first.directory)


def test_fork_whose_step_no_lab_holds_commits_nothing(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    forks = [fork_peer(peer, 3, fetches=True) for peer in peers]
    with run_peers([], until_step=5, other_peers=forks):
        expected = "a member that holds step 3"
        wait_until(lambda: (s := forks[0].get_status()) and expected in s.waiting_for)
        assert fetch_status(forks[0].directory).step == 0


def test_lone_member_cannot_fetch_a_later_step(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    with run_peers([peer], until_step=1):
        pass
    with pytest.raises(InputError, match="has no record of step 3"):
        fork_peer(peer, 3, fetches=True)


def test_forks_before_and_after_a_removal_are_one_run(tmp_path):
    first, second, removed = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    for peer in peers:
        with (peer.directory / "peer.toml").open("a") as stream:
            stream.write("[storage]\nkeep_interval_steps = 1\n")
    with run_peers(peers, until_step=2):
        pass
    early = fork_peer(first, 1)
    for peer in (first, second):
        run_cli("members", "remove", peer.directory, removed.name)
    with run_peers([first, second], until_step=4):
        pass
    late = fork_peer(second, 1)
    assert len({StoredRun(fork.directory).identity.fork_id for fork in (early, late)}) == 1
    # A first start of three members needs all of them, unless one is absent.
    with run_peers([early, late], until_step=3):
        assert list_checksums(early.directory) == list_checksums(late.directory)


def test_rescue_advice_names_one_step_in_every_lab(tmp_path):
    first, second = peers = create_mesh(tmp_path, [1, 0]).peers
    with (second.directory / "peer.toml").open("a") as stream:
        stream.write("[storage]\nsnapshot_interval_steps = 1000\n")
    for peer in peers:
        approve_list(peer, "[[amendments]]\nfrom_step = 36\noptimizer.learning_rate = 1e29\n")
    for peer in peers:
        peer.start()
    assert [peer.process.wait(300) for peer in peers] == [2, 2]
    for peer in peers:
        peer.wait_for_exit()  # Another thread copies the output.
    commands = [re.findall(r"--step (\d+) \S+ \S+(.*)", peer.read_output()) for peer in peers]
    ((step, _),) = commands[0]
    assert commands == [[(step, "")], [(step, " --fetch")]]
    assert int(step) not in StoredRun(second.directory).list_kept_steps()
    assert int(step) in api.list_kept_steps(first.directory)
