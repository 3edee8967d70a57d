"""A lone member that trains steps again keeps the amendments that it had committed."""

import os

import pytest

from burstmesh.directory.amendments import read_amendment_history
from burstmesh.directory.approval_files import load_amendment_approval
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.peer.process import Peer, PeerOptions
from burstmesh.storage.reader import StoredRun, read_steps
from tests.peer.test_approvals import approve_rate, create_mesh
from tests.storage.test_store import flip_byte
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli


def test_steps_are_trained_again_with_amendments_whose_approval_is_replaced(tmp_path):
    peers = create_mesh(tmp_path, [1]).peers
    directory = peers[0].directory

    def train_steps(last_step):
        with run_peers(peers, until_step=last_step):
            wait_until(lambda: len(read_steps(directory)) == last_step)
        return [step.checksum for step in read_steps(directory)]

    def approve_amendment(from_step):
        with (directory / "run.toml").open("a") as file:
            file.write(f"\n[[amendments]]\nfrom_step = {from_step}\n")
            file.write(f"optimizer.learning_rate = {from_step}e-5\n")
        run_cli("amend", directory)

    train_steps(2)
    approve_amendment(4)
    expected = train_steps(5)
    amendments = StoredRun(directory).store.log.read_amendments()
    approve_amendment(6)
    run_cli("amend", directory, "--withdraw")
    flip_byte(directory / "data/gradient-2", 100)
    assert train_steps(6)[:5] == expected
    assert (directory / "data/log-discarded").exists()
    assert StoredRun(directory).store.log.read_amendments() == amendments != ()


def test_amend_refuses_to_change_a_discarded_step(tmp_path):
    peers = create_mesh(tmp_path, [1]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=5):
        wait_until(lambda: len(read_steps(directory)) == 5)
    flip_byte(directory / "data/gradient-2", 100)
    with run_peers(peers, until_step=2):
        wait_until(lambda: len(read_steps(directory)) == 2)
    with (directory / "run.toml").open("a") as file:
        file.write("\n[[amendments]]\nfrom_step = 4\noptimizer.learning_rate = 1e-5\n")
    assert "must be at least 6" in run_cli("amend", directory, expected_status=2).stderr


def test_first_step_of_a_fork_is_trained_again_without_an_approval(tmp_path):
    (parent,) = create_mesh(tmp_path, [1]).peers
    with run_peers([parent], until_step=17):
        wait_until(lambda: len(read_steps(parent.directory)) == 17)
    run_cli("fork", parent.directory, "--step", 16, "--dir", directory := tmp_path / "fork")
    fork = LocalPeer(directory, [], [])

    def train_steps():
        with run_peers([fork], until_step=19):
            wait_until(lambda: read_steps(directory)[-1].step == 19)
        return [step.checksum for step in read_steps(directory)]

    approve_rate(fork, 18)
    expected = train_steps()
    with (directory / "run.toml").open("a") as file:
        file.write("\n[[amendments]]\nfrom_step = 100\nskip_batches = 1\n")
    run_cli("amend", directory)
    run_cli("amend", directory, "--withdraw")
    flip_byte(directory / "data/gradient-17", 100)
    assert train_steps() == expected
    assert (directory / "data/log-discarded").exists()


def test_readers_report_steps_that_are_not_trained_again_yet(tmp_path):
    peers = create_mesh(tmp_path, [1]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=5):
        wait_until(lambda: len(read_steps(directory)) == 5)
    flip_byte(directory / "data/gradient-3", 100)
    with run_peers(peers, until_step=2):
        wait_until(lambda: len(read_steps(directory)) == 2)
    with pytest.raises(InputError, match="steps 3 to 5 were committed"):
        StoredRun(directory).restore_kept_state()
    assert StoredRun(directory).restore_kept_state(2).head.step == 2
    assert "steps 3 to 5 were committed" in run_cli("verify", directory, expected_status=1).stdout

    with run_peers(peers, until_step=5):
        wait_until(lambda: len(read_steps(directory)) == 5)
    assert StoredRun(directory).restore_kept_state().head.step == 5
    assert "5 steps, intact" in run_cli("verify", directory).stdout


def test_commands_before_a_start_see_the_amendments_of_a_lost_end_of_the_log(tmp_path):
    peers = create_mesh(tmp_path, [1]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=2):
        wait_until(lambda: len(read_steps(directory)) == 2)
    log_bytes = (directory / "data/log").stat().st_size
    approve_rate(peers[0], 3)
    with run_peers(peers, until_step=5):
        wait_until(lambda: len(read_steps(directory)) == 5)
    expected = read_amendment_history(directory)
    os.truncate(directory / "data/log", log_bytes)
    history = read_amendment_history(directory)
    assert (history.step, history.amendments) == (5, expected.amendments)
    run_cli("fork", directory, "--step", 2, "--dir", tmp_path / "fork")
    assert load_amendment_approval(tmp_path / "fork").amendments == expected.amendments != ()


def test_start_that_drops_a_corrupt_last_record_keeps_its_step_reported(tmp_path):
    peers = create_mesh(tmp_path, [1]).peers
    directory = peers[0].directory
    with run_peers(peers, until_step=3):
        wait_until(lambda: len(read_steps(directory)) == 3)
    flip_byte(directory / "data/log", (directory / "data/log").stat().st_size - 20)
    Peer(directory, PeerOptions())
    with pytest.raises(InputError, match="steps 3 to 3 were committed"):
        StoredRun(directory).restore_kept_state()
    with run_peers(peers, until_step=3):
        wait_until(lambda: len(read_steps(directory)) == 3)
    assert StoredRun(directory).restore_kept_state().head.step == 3
