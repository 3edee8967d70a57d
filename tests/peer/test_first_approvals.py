"""`fork` and `init --founders` approve only a list that the run is known to begin with."""

import shutil

from burstmesh.directory.approval_files import load_amendment_approval
from burstmesh.directory.unconfirmed_mark import has_unconfirmed_mark
from burstmesh.storage.reader import read_steps
from tests.peer.test_approvals import approve_rate, create_mesh
from tests.peer.test_fork_agreement import fork_peer
from tests.support.meshes import run_peers


def test_restored_lab_approves_no_list_for_a_fork_after_its_log(tmp_path, caplog):
    holder, restored = peers = create_mesh(tmp_path, [1, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    backup = shutil.copytree(restored.directory, tmp_path / "backup")
    for peer in peers:
        approve_rate(peer, 5)
    with run_peers(peers, until_step=3):
        pass
    shutil.rmtree(restored.directory)
    backup.rename(restored.directory)
    assert len(load_amendment_approval(fork_peer(holder, 3).directory).amendments) == 1
    directory = fork_peer(restored, 3, fetches=True).directory
    assert load_amendment_approval(directory) is None
    assert has_unconfirmed_mark(directory / "run.toml")
    assert "neither logged nor voted for step 3" in caplog.text


def test_lab_that_has_only_voted_for_the_step_of_a_fork_approves_its_list(tmp_path):
    _, voter = peers = create_mesh(tmp_path, [1, 0]).peers
    with run_peers(peers, until_step=2):
        pass
    content = (log_path := voter.directory / "data/log").read_bytes()
    with run_peers(peers, until_step=3):
        pass
    log_path.write_bytes(content)
    assert len(read_steps(voter.directory)) == 2
    assert load_amendment_approval(fork_peer(voter, 3, fetches=True).directory).amendments == ()
