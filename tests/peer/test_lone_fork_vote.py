"""A lone fork's vote is a commit, whichever members its parent's records name."""

import os

from burstmesh.config.members import load_members
from burstmesh.directory.amendments import read_committed_amendments, read_reported_amendments
from burstmesh.storage.reader import find_lost_log_end, read_steps
from tests.peer.test_fork_members import fork_peer
from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers
from tests.support.runs import run_cli


def test_commands_count_the_unlogged_vote_of_a_lone_fork(tmp_path):
    parent = extract_histories(tmp_path)["grown"][1]
    peer = fork_peer(
        parent, tmp_path / "lone", load_members(parent.directory / "members.toml")[1:2]
    )
    with run_peers([peer], until_step=9):
        pass
    sizes = {path: path.stat().st_size for path in peer.directory.glob("data/log*")}
    with open(peer.directory / "run.toml", "a") as file:
        file.write("[[amendments]]\nfrom_step = 11\nskip_batches = 7\n")
    run_cli("amend", peer.directory)
    with run_peers([peer], until_step=10):
        pass
    expected = read_committed_amendments(peer.directory)
    assert (expected.step, expected.amendments[-1].from_step) == (10, 11)
    for path, size in sizes.items():
        os.truncate(path, size)
    assert len(read_steps(peer.directory)) == 9
    assert read_committed_amendments(peer.directory) == expected
    assert read_reported_amendments(peer.directory) == expected
    assert find_lost_log_end(peer.directory) is None
