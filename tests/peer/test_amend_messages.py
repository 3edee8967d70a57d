"""`amend` reports what becomes of its approval when the log is ahead of it or behind it."""

import msgspec
import pytest
from msgspec.structs import replace

from burstmesh.cli.commands.amend import approve_amendments
from burstmesh.config.loader import load_run_config
from burstmesh.directory import amendments
from burstmesh.directory.decisions import read_decisions
from burstmesh.directory.fork import fork_run
from burstmesh.errors import InputError
from burstmesh.mesh.consensus.paxos import Ballot, Proposal, VoteState
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.reader import DATA_DIRECTORY_NAME, StoredRun, read_steps
from burstmesh.storage.votes import VoteFile
from burstmesh.training.record import extend_fingerprint
from tests.peer.test_approvals import approve_list, approve_rate, count_amendments, create_mesh
from tests.peer.test_fork_agreement import fork_peer
from tests.storage.test_store import flip_byte
from tests.support.decisions import load_amendment_approval
from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers
from tests.support.runs import append_text, run_cli

TABLE = "[[amendments]]\nfrom_step = {}\nsteps = 2000\n"


def test_vote_for_another_list_does_not_make_an_approval_a_late_withdrawal(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    approve_rate(peer, 100)
    with run_peers([peer], until_step=2):
        assert count_amendments(peer) == 1
    append_text(peer.directory / "run.toml", TABLE.format(200))
    record = StoredRun(peer.directory).store.log.read_record(2)
    voted_list = load_run_config(peer.directory / "run.toml").amendments
    fingerprint = extend_fingerprint(record.run_fingerprint, voted_list)
    state = VoteState(accepted=Proposal(Ballot(), replace(record, step=3, fingerprint=fingerprint)))
    vote_file = VoteFile(DiskDirectory(peer.directory / DATA_DIRECTORY_NAME), None)
    vote_file.write(msgspec.msgpack.encode(state))
    assert amendments.read_committed_amendments(peer.directory, counts_vote=True) == (3, voted_list)
    append_text(peer.directory / "run.toml", TABLE.format(300))
    assert "This commits" in run_cli("amend", peer.directory).stdout


@pytest.mark.parametrize(
    ("has_earlier_approval", "from_step", "expected"),
    [(True, 200, "another list .* repeat"), (False, 2, "from_step must be at least 3")],
)
def test_approval_that_lapses_during_the_scan_is_refused(
    tmp_path, monkeypatch, has_earlier_approval, from_step, expected
):
    def train_during_scan(*arguments):
        approved = prepare_amendments(*arguments)
        with run_peers([peer], until_step=2):
            return approved

    (peer,) = create_mesh(tmp_path, [1]).peers
    if has_earlier_approval:
        approve_rate(peer, 100)
    previous = read_decisions(peer.directory).file
    append_text(peer.directory / "run.toml", TABLE.format(from_step))
    prepare_amendments = amendments.prepare_amendments
    monkeypatch.setattr(amendments, "prepare_amendments", train_during_scan)
    with pytest.raises(InputError, match=expected):
        approve_amendments(peer.directory)
    assert read_decisions(peer.directory).file == previous


def test_fork_whose_log_ends_before_its_step_names_no_past_step(tmp_path):
    peer, _ = peers = create_mesh(tmp_path, [1, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    fork = fork_peer(peer, 5, fetches=True)
    output = approve_list(fork, TABLE.format(3))
    assert "lapses if step 6 commits" in output and "only if the parent" in output
    output = approve_list(fork, TABLE.format(8))
    assert "lapses if step 8 commits" in output and "only if the parent" not in output


def test_list_after_a_corrupt_gradient_is_printed_and_forked(tmp_path):
    (peer,) = create_mesh(tmp_path, [1]).peers
    append_text(peer.directory / "peer.toml", "[storage]\nsnapshot_interval_steps = 100\n")
    with run_peers([peer], until_step=3):
        pass
    approve_rate(peer, 5)
    with run_peers([peer], until_step=5):
        pass
    committed = amendments.read_committed_amendments(peer.directory).amendments
    flip_byte(peer.directory / "data/gradient-2", 100)
    with run_peers([peer], until_step=2):
        assert len(read_steps(peer.directory)) == 5
    assert count_amendments(peer) == 1
    output = run_cli("amend", peer.directory, "--list").stdout
    assert "as of step 5: 1" in output and "waits for a majority" not in output
    fork_directory = fork_peer(peer, 5).directory
    assert amendments.read_committed_amendments(fork_directory).amendments == committed != ()


def test_list_of_a_discarded_step_is_printed_and_forked(tmp_path):
    (peer,) = extract_histories(tmp_path)["discarded"]
    assert count_amendments(peer) == 0
    output = run_cli("amend", peer.directory, "--list").stdout
    assert "as of step 8: 1" in output and "waits for a majority" not in output
    fork_run(peer.directory, 2, tmp_path / "new-fork")
    forked = load_amendment_approval(tmp_path / "new-fork").amendments
    assert [amendment.from_step for amendment in forked] == [5]
    with run_peers([peer], until_step=8):
        pass
    assert forked == amendments.read_committed_amendments(peer.directory).amendments
