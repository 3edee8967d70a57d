"""An operator's approval is used once, and its withdrawal lasts."""

import shutil

import pytest

from burstmesh.directory.amendments import load_amended_run, read_committed_amendments
from burstmesh.directory.members import read_membership
from burstmesh.local.mesh import PEER_COMMAND, LocalMesh, MeshSettings
from burstmesh.storage.reader import read_steps
from tests.support.decisions import load_amendment_approval, wait_for_logs
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import create_run, run_cli

HIGH_RATE = 0.05


def create_mesh(tmp_path, worker_counts):
    run = create_run(tmp_path, steps=1000, model={"layers": 1})
    settings = MeshSettings(worker_counts=worker_counts)
    return LocalMesh(run, tmp_path / "mesh", settings)


def approve_list(peer, text):
    path = peer.directory / "run.toml"
    path.write_text(path.read_text().split("[[amendments]]")[0] + text)
    return run_cli("amend", peer.directory).stdout


def approve_rate(peer, from_step):
    approve_list(
        peer, f"[[amendments]]\nfrom_step = {from_step}\noptimizer.learning_rate = {HIGH_RATE}\n"
    )


def count_amendments(peer):
    return len(read_committed_amendments(peer.directory).amendments)


def read_membership_step(peer):
    return read_membership(peer.directory)[0]


def copy_directory(source, target):
    shutil.rmtree(target, ignore_errors=True)
    shutil.copytree(source, target)


def test_revoked_amendment_stays_revoked_after_a_restore(tmp_path):
    first, second, third = peers = create_mesh(tmp_path, [0, 1, 0]).peers
    for peer in peers:
        approve_rate(peer, 8)
    with run_peers(peers, until_step=2):
        assert count_amendments(first) == 1
    copy_directory(second.directory, tmp_path / "backup")
    for peer in (second, third):
        assert "Revoked" in approve_list(peer, "")
    with run_peers([second, third], until_step=3):
        assert count_amendments(second) == 0
    with run_peers(peers, until_step=4):
        assert count_amendments(first) == 0
    assert "waits" not in run_cli("amend", first.directory, "--list").stdout
    copy_directory(tmp_path / "backup", second.directory)
    with run_peers(peers, until_step=8):
        assert read_steps(first.directory)[-1].learning_rate < HIGH_RATE / 2


@pytest.mark.parametrize("subject", ["amendments", "members"])
def test_withdrawal_outlasts_a_restore(tmp_path, subject):
    first, second, third = peers = create_mesh(tmp_path, [1, 0, 0]).peers

    def approve_change(peer):
        if subject == "members":
            run_cli("members", "remove", peer.directory, third.name)
        else:
            approve_rate(peer, 100)

    approve_change(first)
    copy_directory(first.directory, tmp_path / "backup")
    with run_peers(peers, until_step=2):
        if subject == "members":
            run_cli("members", "withdraw", first.directory)
        else:
            run_cli("amend", first.directory, "--withdraw")
    copy_directory(tmp_path / "backup", first.directory)
    approve_change(second)
    with run_peers(peers, until_step=5):
        assert (count_amendments(second), read_membership_step(second)) == (0, 0)
    approve_change(first)
    with run_peers([first, second], until_step=6):
        assert count_amendments(second) or read_membership_step(second)
    withdrawal = ["members", "withdraw"] if subject == "members" else ["amend", "--withdraw"]
    assert "too late" in run_cli(*withdrawal, second.directory, expected_status=2).stderr


@pytest.mark.parametrize("subject", ["amendments", "members"])
def test_change_commits_beside_a_non_approver_once_the_late_approver_starts(tmp_path, subject):
    run = create_run(tmp_path, steps=100_000, model={"layers": 1})
    peers = LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1, 0, 0])).peers
    non_approver, early, late = peers
    with run_peers(peers, until_step=1):
        pass
    for peer in (early, late):
        if subject == "members":
            run_cli("members", "remove", peer.directory, early.name)
        else:
            approve_rate(peer, 99_999)
    has_change = read_membership_step if subject == "members" else count_amendments
    with run_peers([], until_step=100_000, other_peers=[non_approver, early]):
        wait_until(lambda: non_approver.has_step(4))
        assert not has_change(non_approver)
        with run_peers([], until_step=100_000, other_peers=[late]):
            wait_until(lambda: has_change(non_approver) and has_change(late))
            step = len(read_steps(late.directory)) + 2
            wait_until(lambda: non_approver.has_step(step))


def test_revoked_extension_is_not_said_to_commit(tmp_path):
    run = create_run(tmp_path, steps=2, amendments=[{"from_step": 3, "steps": 4}])
    (peer,) = LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])).peers
    with run_peers([peer], until_step=2):
        pass
    assert "No further step commits, and the run ends at step 2" in approve_list(peer, "")


def create_peer_with_revoked_extension(tmp_path):
    run = create_run(tmp_path, steps=2, amendments=[{"from_step": 3, "steps": 4}])
    (peer,) = LocalMesh(run, tmp_path / "mesh", MeshSettings(worker_counts=[1])).peers
    with run_peers([peer], until_step=2):
        pass
    assert load_amended_run(peer.directory).last_step == 4
    approve_list(peer, "")
    with run_peers([peer], until_step=2):
        wait_for_logs(peer.directory)
    return peer


def test_commands_omit_an_extension_revoked_at_the_last_step(tmp_path):
    peer = create_peer_with_revoked_extension(tmp_path)
    assert load_amended_run(peer.directory).last_step == 2
    listing = run_cli("amend", peer.directory, "--list").stdout
    assert "[[amendments]]" not in listing
    assert "waits for a majority" not in listing
    run_cli("fork", peer.directory, "--step", "2", "--dir", tmp_path / "fork")
    assert load_amendment_approval(tmp_path / "fork").amendments == ()


def test_withdrawal_of_another_extension_keeps_the_revocation(tmp_path):
    peer = create_peer_with_revoked_extension(tmp_path)
    approve_list(peer, "[[amendments]]\nfrom_step = 3\nsteps = 5\n")
    run_cli("amend", peer.directory, "--withdraw")
    with run_peers([peer], until_step=2):
        wait_for_logs(peer.directory)
    assert load_amended_run(peer.directory).last_step == 2


def test_amendment_that_is_revoked_during_its_step_has_no_effect(tmp_path):
    mesh = create_mesh(tmp_path, [0, 0, 0])
    first, second, third = mesh.peers
    for peer in (first, second):
        approve_list(peer, "[[amendments]]\nfrom_step = 1\nsteps = 2000\n")
    with mesh:
        # No pool has a worker, so step 1 stays open with the approved list.
        wait_until(lambda: (status := third.get_status()) and status.last_step == 2000)
        wait_for_logs(first.directory, second.directory, third.directory)
        assert (
            "too late" in run_cli("amend", second.directory, "--withdraw", expected_status=2).stderr
        )
        approve_list(first, "")
        assert "so it is committed" in approve_list(second, "")
        third.process.terminate()
        third.wait_for_exit()
        third.command = [*PEER_COMMAND, "--workers", "1"]
        third.start()
        mesh.wait_for_step(2)
    assert count_amendments(first) == 0
