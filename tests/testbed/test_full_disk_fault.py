import os
import resource
from functools import partial

import pytest

from burstmesh.storage.files import DiskFullError, create_directory
from burstmesh.storage.votes import VoteFile
from burstmesh.testbed.faulty_peer import FULL_DISK_FILE_BYTES, write_unless_full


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
