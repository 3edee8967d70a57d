import os
import resource
import sys
from functools import partial

import pytest

from burstmesh.storage.files import DiskFullError, create_directory
from burstmesh.storage.votes import VoteFile
from burstmesh.testbed import faulty_peer
from burstmesh.testbed.fault_runner import _limit_file_size
from burstmesh.testbed.faulty_peer import FULL_DISK_FILE_BYTES, write_unless_full
from tests.peer.test_approvals import create_mesh
from tests.support.meshes import run_peers, wait_until
from tests.support.running_peers import kill_peer, wait_for_status


def test_full_disk_fault_fails_a_vote_write_below_the_kernels_limit(tmp_path, monkeypatch):
    data, digests = create_directory(tmp_path / "data"), create_directory(tmp_path / "digests")
    monkeypatch.setattr(os, "pwrite", partial(write_unless_full, data.path, os.pwrite))
    votes = VoteFile(data, digests)
    votes.write(b"first")
    monkeypatch.setattr(resource, "getrlimit", lambda _: (FULL_DISK_FILE_BYTES, -1))
    with pytest.raises(DiskFullError, match="vote-0"):
        votes.write(b"second")
    restarted = VoteFile(data, digests)
    assert (restarted.stored_state, restarted.is_current) == (b"first", True)


def test_full_disk_fault_fails_the_vote_write_of_a_real_peer(tmp_path):
    """Without workers no gradient is written, so another member's recovery causes the next one."""
    peer, other = create_mesh(tmp_path, [0, 0]).peers
    peer.command = [sys.executable, "-m", faulty_peer.__name__, "{}"]
    peer.start()
    try:
        wait_for_status(peer, lambda status: True)
        _limit_file_size([peer.process.pid], FULL_DISK_FILE_BYTES)
        with run_peers([], until_step=1, other_peers=[other]):
            wait_for_status(peer, lambda status: "data/vote-" in status.waiting_for)
            assert not other.has_step(0)
            _limit_file_size([peer.process.pid], resource.getrlimit(resource.RLIMIT_FSIZE)[0])
            wait_until(lambda: other.has_step(0))
    finally:
        kill_peer(peer)
