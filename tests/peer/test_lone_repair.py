"""A lone member keeps each record twice, recomputes lost gradients, and decides no step twice."""

import os
import shutil
from pathlib import Path

import msgspec
import pytest
from msgspec.structs import replace

from burstmesh.directory.amendments import read_reported_amendments
from burstmesh.directory.decisions import open_log
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.mesh.consensus.voter import decode_vote_state
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from burstmesh.reference.verify import verify_directory
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.log_entries import scan_entries
from burstmesh.storage.reader import StoredRun
from burstmesh.storage.votes import VoteFile
from tests.peer.test_approvals import approve_rate, create_mesh
from tests.peer.test_stored_member_histories import STEP_12_CHECKSUMS
from tests.storage.test_store import flip_byte
from tests.support.decisions import load_amendment_approval
from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers
from tests.support.runs import append_text, list_checksums, run_cli

LAST_STEP = 5


def train_steps(directory, last_step):
    with run_peers([LocalPeer(directory, [], ["--workers", "1"])], until_step=last_step):
        pass
    return list_checksums(directory)


def replace_approval(directory):
    append_text(directory / "run.toml", "[[amendments]]\nfrom_step = 100\nskip_batches = 1\n")
    run_cli("amend", directory)
    run_cli("amend", directory, "--withdraw")


@pytest.fixture(scope="module")
def original(tmp_path_factory):
    """The last record commits an amendment of its own step, which no approval has any more."""
    (peer,) = create_mesh(tmp_path_factory.mktemp("original"), [1]).peers
    (peer.directory / "peer.toml").write_text(f'name = "{peer.name}"\n')  # Any free port.
    train_steps(peer.directory, LAST_STEP - 1)
    approve_rate(peer, LAST_STEP)
    train_steps(peer.directory, LAST_STEP)
    replace_approval(peer.directory)
    return peer.directory


@pytest.fixture
def directory(original, tmp_path):
    return shutil.copytree(original, tmp_path / "peer")


def find_entry(directory, name, step):
    entries = scan_entries(DiskDirectory(directory / "data"), name)
    return next(scanned for scanned in entries if scanned.entry.record.step == step)


def corrupt_record(directory, step, names=("log", "log-copy")):
    for name in names:
        flip_byte(directory / "data" / name, find_entry(directory, name, step).end - 20)


def remove_accepted_record(directory):
    """Write the vote that a restart leaves."""
    votes = VoteFile(DiskDirectory(directory / "data"), None)
    state = replace(decode_vote_state(votes), accepted=None, committed_step=LAST_STEP)
    votes.write(msgspec.msgpack.encode(state))


def list_defects(directory):
    return verify_directory(directory)[2]


def test_lost_gradient_is_recomputed_and_its_steps_stay_committed(directory, original):
    flip_byte(directory / "data/gradient-2", 100)
    assert train_steps(directory, 2) == list_checksums(original)
    flip_byte(directory / "data/gradient-4", 100)
    with pytest.raises(InputError, match="logs step 5, but its files reconstruct only step 3"):
        StoredRun(directory).restore_kept_state()
    assert list_defects(directory)
    run_path = directory / "run.toml"
    run_path.write_text(run_path.read_text().replace("from_step = 5", "from_step = 4"))
    assert "must be at least 6" in run_cli("amend", directory, expected_status=2).stderr

    assert train_steps(directory, LAST_STEP + 1)[:-1] == list_checksums(original)
    changes = [
        open_log(path).list_amendment_changes(LAST_STEP + 1) for path in (directory, original)
    ]
    assert changes[0] == changes[1]
    assert not list_defects(directory)


def test_first_step_of_a_fork_is_recomputed_without_an_approval(original, tmp_path):
    fork_run(original, LAST_STEP, fork := tmp_path / "fork")
    append_text(fork / "run.toml", "[[amendments]]\nfrom_step = 7\nskip_batches = 1\n")
    run_cli("amend", fork)
    expected = train_steps(fork, 8)
    replace_approval(fork)
    flip_byte(fork / "data/gradient-6", 100)
    assert train_steps(fork, 9)[:-1] == expected
    assert not list_defects(fork)


@pytest.mark.parametrize("source", ["copy", "vote"])
@pytest.mark.parametrize("damage", ["missing", "incomplete", "corrupt"])
def test_damaged_last_record_stays_committed(directory, original, tmp_path, damage, source):
    if source == "copy":
        remove_accepted_record(directory)
    else:  # As in a directory of an earlier release.
        (directory / "data/log-copy").unlink()
    if damage == "corrupt":
        corrupt_record(directory, LAST_STEP, ["log"])
    else:
        _, offset, end = find_entry(directory, "log", LAST_STEP)
        os.truncate(directory / "data/log", offset if damage == "missing" else end - 20)

    assert StoredRun(directory).restore_kept_state().head.step == LAST_STEP
    assert (history := read_reported_amendments(directory)) == read_reported_amendments(original)
    fork_run(directory, LAST_STEP, tmp_path / "fork")
    assert load_amendment_approval(tmp_path / "fork").amendments == history.amendments != ()
    is_unfinished_commit = source == "vote" and damage != "corrupt"
    assert bool(list_defects(directory)) != is_unfinished_commit
    assert train_steps(directory, LAST_STEP) == list_checksums(original)
    assert not list_defects(directory)


@pytest.mark.parametrize("name", ["log", "log-copy"])
def test_start_repairs_either_log_from_the_other(directory, original, name):
    for step in (2, 3):
        corrupt_record(directory, step, [name])
    assert list_checksums(directory) == list_checksums(original)
    assert f"the file {name} is corrupt" in list_defects(directory)[0]
    OpenedPeer(directory, PeerOptions())
    assert not list_defects(directory)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`fork` only warns")
def test_fork_repeats_an_amendment_whose_record_vote_and_approval_are_lost(directory, tmp_path):
    remove_accepted_record(directory)
    corrupt_record(directory, LAST_STEP)
    for path in directory.glob("data/log-tail*"):
        path.unlink()
    fork_run(directory, LAST_STEP - 1, tmp_path / "fork")
    assert "[[amendments]]" in (tmp_path / "fork/run.toml").read_text()


@pytest.mark.parametrize("lost_steps", [[LAST_STEP], [2, 3]])
def test_member_without_a_record_names_a_fork_that_works(directory, original, tmp_path, lost_steps):
    remove_accepted_record(directory)
    for step in lost_steps:
        corrupt_record(directory, step)
    step = lost_steps[0] - 1
    for _ in range(2):
        error = run_cli("peer", directory, "--workers", 1, expected_status=2).stderr
        assert f"burstmesh fork PEER_DIR --step {step} --dir NEW_DIR" in error
    fork_run(directory, step, tmp_path / "fork")
    assert train_steps(tmp_path / "fork", step + 1)[:-1] == list_checksums(original)[:step]


def test_empty_copy_does_not_stay_open(tmp_path):
    """A descriptor for writing would prevent a read-only remount."""
    (directory,) = (peer.directory for peer in create_mesh(tmp_path, [1]).peers)
    _peer = OpenedPeer(directory, PeerOptions())
    assert (path := directory / "data/log-copy").exists()
    assert str(path) not in map(os.path.realpath, Path("/proc/self/fd").iterdir())


def test_member_that_commit_123f9b9_left_alone_trains_without_the_record_of_that_removal(tmp_path):
    (peer,) = extract_histories(tmp_path)["shrunk"]
    corrupt_record(peer.directory, 4, names=["log"])
    assert list_defects(peer.directory)
    with run_peers([peer], until_step=12):
        pass
    assert StoredRun(peer.directory).store.log.head.checksum.hex() == STEP_12_CHECKSUMS["shrunk"]


def test_steps_that_commit_123f9b9_discarded_stay_committed(tmp_path):
    (peer,) = extract_histories(tmp_path)["discarded"]
    with pytest.raises(InputError, match="steps 3 to 8 were committed"):
        StoredRun(peer.directory).restore_kept_state()
    assert "steps 3 to 8 were committed" in list_defects(peer.directory)[0]
    assert read_reported_amendments(peer.directory).step == 8
