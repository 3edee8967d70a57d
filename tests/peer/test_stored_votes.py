"""What a peer and `verify` conclude from a stored vote that the other files have moved past."""

import os
import signal

from burstmesh.config.peer import StorageConfig
from burstmesh.local.mesh import LocalMesh, MeshSettings
from tests.support.meshes import wait_until
from tests.support.runs import create_run, run_cli


def train_single_peer(tmp_path, until_step):
    settings = MeshSettings(worker_counts=[1], until_step=until_step)
    with LocalMesh(create_run(tmp_path), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step()
    return mesh.peers[0].directory


def test_restart_after_fetching_a_snapshot_needs_no_recovery(tmp_path):
    """The snapshot replaces the gradient of the last record that the peer voted for."""
    run = create_run(tmp_path, steps=60, model={"layers": 1})
    settings = MeshSettings(
        worker_counts=[1, 1, 0], storage=StorageConfig(snapshot_interval_steps=4)
    )
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        first, second, lagging = mesh.peers
        mesh.wait_for_step(2)
        lagging.send_signal(signal.SIGSTOP)
        wait_until(lambda: first.has_step(60) and second.has_step(60))
        lagging.send_signal(signal.SIGCONT)
        mesh.wait_for_step()
        for peer in mesh.peers:
            peer.send_signal(signal.SIGKILL)
            peer.wait_for_exit()
        assert "fetching the snapshot" in lagging.read_output()
        lagging.start()
        wait_until(lagging.get_status)
        assert lagging.get_status().role == "follower"


def test_vote_for_step_1_of_another_run_is_refused(tmp_path):
    directory = train_single_peer(tmp_path, 1)
    for name in ("log", "log-copy"):  # As after a kill between the vote and the commit.
        os.truncate(directory / "data" / name, 0)
    run_path = directory / "run.toml"
    run_path.write_text(run_path.read_text().replace("rate = 0.01", "rate = 0.02"))
    error = run_cli("peer", directory, expected_status=2, timeout_s=60).stderr
    assert "holds another run: optimizer.learning_rate is 0.01 there and 0.02 here" in error


def test_verify_reports_a_log_that_ends_before_the_vote(tmp_path):
    directory = train_single_peer(tmp_path, 4)
    run_cli("verify", directory)
    for name in ("log", "log-copy"):
        os.truncate(directory / "data" / name, 100)
    assert "log ends at step 0" in run_cli("verify", directory, expected_status=1).stdout
