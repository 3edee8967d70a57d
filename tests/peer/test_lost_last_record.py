"""A lone member's vote shows the step of a corrupt or incomplete last log record."""

import os

import msgspec
import pytest
from msgspec.structs import replace

from burstmesh.directory.amendments import read_committed_amendments
from burstmesh.directory.approval_files import load_amendment_approval, save_approval
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.voter import decode_vote_state
from burstmesh.peer.process import Peer, PeerOptions
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.reader import StoredRun, read_steps
from burstmesh.storage.votes import VoteFile
from tests.peer.test_approvals import approve_rate, create_mesh
from tests.storage.test_store import flip_byte
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli


def train_steps(peer, last_step):
    with run_peers([peer], until_step=last_step):
        wait_until(lambda: len(read_steps(peer.directory)) == last_step)
    return [step.checksum for step in read_steps(peer.directory)]


def corrupt_last_record(peer):
    log_path = peer.directory / "data/log"
    votes = VoteFile(DiskDirectory(log_path.parent), None)
    state = replace(decode_vote_state(votes), accepted=None, committed_step=3, lone_fingerprint=b"")
    votes.write(msgspec.msgpack.encode(state))  # As after a restart of commit ce3ffbc.
    flip_byte(log_path, log_path.stat().st_size - 20)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no file has the committed list")
def test_vote_without_a_fingerprint_or_its_approval_keeps_the_checksum(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    train_steps(peer, 2)
    approve_rate(peer, 3)
    expected = train_steps(peer, 3)
    save_approval(peer.directory, replace(load_amendment_approval(peer.directory), amendments=()))
    corrupt_last_record(peer)
    assert train_steps(peer, 3) == expected


def test_vote_without_a_fingerprint_keeps_its_step_reported(tmp_path):
    """The lost record commits an amendment, which only the approval can supply again."""
    (peer,) = create_mesh(tmp_path, [1]).peers
    train_steps(peer, 2)
    approve_rate(peer, 3)
    expected = train_steps(peer, 3)
    corrupt_last_record(peer)
    assert read_committed_amendments(peer.directory, counts_vote=True).step == 3
    Peer(peer.directory, PeerOptions())
    assert read_committed_amendments(peer.directory, counts_vote=True).step == 3
    with pytest.raises(InputError, match="steps 3 to 3 were committed"):
        StoredRun(peer.directory).restore_kept_state()
    assert train_steps(peer, 3) == expected


def test_incomplete_last_record_is_no_defect_but_blocks_a_default_export(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    log_path = peer.directory / "data/log"
    expected = train_steps(peer, 3)
    os.truncate(log_path, log_path.stat().st_size - 20)
    with pytest.raises(InputError, match="step 3 is committed"):
        StoredRun(peer.directory).restore_kept_state()
    assert StoredRun(peer.directory).restore_kept_state(2).head.step == 2
    assert "step 3 is committed" in run_cli("verify", peer.directory).stderr
    assert train_steps(peer, 3) == expected
    assert StoredRun(peer.directory).restore_kept_state().head.step == 3


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="a running peer has such a log"
)
def test_missing_last_record_blocks_a_default_export(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    log_path = peer.directory / "data/log"
    train_steps(peer, 2)
    size = log_path.stat().st_size
    train_steps(peer, 3)
    os.truncate(log_path, size)
    assert len(read_steps(peer.directory)) == 2
    with pytest.raises(InputError, match="step 3 is committed"):
        StoredRun(peer.directory).restore_kept_state()
