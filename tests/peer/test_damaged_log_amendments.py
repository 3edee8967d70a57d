"""No command takes the amendments of a log that has lost its end for the committed ones."""

import os
import shutil

import pytest
from msgspec.structs import replace

from burstmesh import api
from burstmesh.config.members import Member, format_members, load_members
from burstmesh.directory import fork as fork_module
from burstmesh.directory.amendments import load_amended_run, read_committed_amendments
from burstmesh.directory.decisions import REQUEST_FILE_NAMES
from burstmesh.directory.unconfirmed_mark import UNCONFIRMED_MARK, has_unconfirmed_mark
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalPeer
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.fork_tag import IDENTITY_NAMES
from burstmesh.storage.log_entries import scan_entries
from burstmesh.storage.reader import StoredRun, find_lost_log_end, read_steps
from burstmesh.storage.votes import VOTE_FILE_NAMES
from burstmesh.training.record import hash_bytes
from tests.peer.test_approvals import approve_rate, create_mesh
from tests.support.decisions import load_amendment_approval
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli


def test_commands_report_a_log_that_has_lost_its_end(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    with run_peers(peers, until_step=3):
        pass
    directory = peers[0].directory
    content = (path := directory / "data/log").read_bytes()
    end = next(scan_entries(DiskDirectory(directory / "data"), "log")).end
    for tail in (b"", b"\xff" * (len(content) - end)):
        path.write_bytes(content[:end] + tail)
        with pytest.raises(InputError, match=r"step 1; .*amendments"):
            load_amended_run(directory)
        assert "as of step 1" in run_cli("amend", directory, "--list", expected_status=2).stdout
    path.write_bytes(content + content[: end // 2])  # An append is in progress.
    load_amended_run(directory)
    for name in IDENTITY_NAMES:
        (directory / "data" / name).write_bytes(b"corrupt")
    with pytest.raises(InputError, match="identity is corrupt"):
        load_amended_run(directory)


def test_commands_report_a_lone_members_log_that_ends_before_its_snapshot(tmp_path):
    (peer,) = peers = create_mesh(tmp_path, [1]).peers
    with run_peers(peers, until_step=3):
        pass
    backup = shutil.copytree(peer.directory / "data", tmp_path / "backup")
    with run_peers(peers, until_step=16):
        wait_until((peer.directory / "data/snapshot-16").exists)
    shutil.copytree(backup, peer.directory / "data", dirs_exist_ok=True)
    with pytest.raises(InputError, match=r"ends at step 3; .*amendments"):
        load_amended_run(peer.directory)
    with run_peers(peers, until_step=16):
        pass
    load_amended_run(peer.directory)


def create_corrupt_parent(tmp_path, is_amended=True):
    """Return a member's directory. The record of step 4 is corrupt, and `log-tail` is lost."""
    peers = create_mesh(tmp_path, [1, 0]).peers
    with run_peers(peers, until_step=3):
        pass
    for peer in peers if is_amended else ():
        approve_rate(peer, 4)
    with run_peers(peers, until_step=4):
        pass
    directory = peers[0].directory
    assert len(read_committed_amendments(directory).amendments) == is_amended
    content = bytearray((path := directory / "data/log").read_bytes())
    content[-40] ^= 1
    path.write_bytes(content)
    (directory / "data/log-tail").unlink()
    assert read_committed_amendments(directory) == (3, ())
    members = [m for m in load_members(directory / "members.toml") if m.name == peers[0].name]
    (tmp_path / "members.toml").write_text(format_members(members))
    return directory


def fork_parent(directory, target):
    options = "--step", 3, "--dir", target, "--members", target.with_name("members.toml")
    return run_cli("fork", directory, *options).stderr


def remove_votes(directory):
    for name in VOTE_FILE_NAMES:
        (directory / "data" / name).unlink()


@pytest.mark.parametrize("truncated_bytes", [0, 40])
def test_fork_approves_no_list_if_a_later_vote_has_another(tmp_path, truncated_bytes):
    """The truncated log looks like that of a lab whose voted step was never chosen."""
    directory = create_corrupt_parent(tmp_path)
    os.truncate(path := directory / "data/log", path.stat().st_size - truncated_bytes)
    assert bool(find_lost_log_end(directory)) == (not truncated_bytes)
    expected_step = read_steps(tmp_path / "mesh/peer-1")[-1]
    output = fork_parent(directory, fork := tmp_path / "fork")
    assert load_amendment_approval(fork) is None
    assert "[[amendments]]" not in (fork / "run.toml").read_text()
    assert ("corrupt after step 3" in output) == (not truncated_bytes)
    with open(fork / "run.toml", "a") as file:
        file.write(output[output.index("\n[[amendments]]") :])
    run_cli("amend", fork)
    with run_peers([LocalPeer(fork, [], ["--workers", "1"])], until_step=4):
        assert read_steps(fork)[-1].checksum == expected_step.checksum


def test_fork_ignores_an_approval_that_a_later_vote_lacks(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    with run_peers(peers, until_step=3):
        pass
    approve_rate(peers[0], 1000)
    backup = shutil.copytree(directory := peers[0].directory, tmp_path / "backup")
    with run_peers(peers, until_step=6):
        pass
    for name in VOTE_FILE_NAMES:
        shutil.copy(directory / "data" / name, backup / "data")
    assert "ends at step 3" in run_cli("fork", backup, "--step=3", "--dir", tmp_path / "f").stderr
    assert load_amendment_approval(tmp_path / "f").amendments == ()


@pytest.mark.parametrize("has_corrupt_approvals", [False, True])
def test_fork_approves_no_list_if_a_lost_step_may_have_changed_it(tmp_path, has_corrupt_approvals):
    remove_votes(directory := create_corrupt_parent(tmp_path))
    for name in REQUEST_FILE_NAMES if has_corrupt_approvals else ():
        (directory / name).write_text("corrupt")
    output = fork_parent(directory, fork := tmp_path / "fork")
    assert load_amendment_approval(fork) is None
    assert "`burstmesh amend`" in output
    approve_rate(peer := LocalPeer(fork, [], ["--workers", "1"]), 4)
    with run_peers([peer], until_step=4):
        assert read_steps(fork)[-1].checksum == read_steps(tmp_path / "mesh/peer-1")[-1].checksum


def test_fork_heeds_the_approvals_if_its_vote_for_the_corrupt_step_has_lost(tmp_path, monkeypatch):
    directory = create_corrupt_parent(tmp_path)
    votes = fork_module.read_stored_vote_state(DiskDirectory(directory / "data"))
    ballot, record, *other_fields = votes.accepted
    assert (record.step, len(record.amendments)) == (4, 1)
    losing_record = replace(StoredRun(directory).store.log.read_record(3), step=4)
    accepted = ballot, losing_record, *other_fields
    votes = replace(votes, accepted=accepted, committed_step=3)
    monkeypatch.setattr(fork_module, "read_stored_vote_state", lambda _: votes)
    api.fork_directory(directory, tmp_path / "fork", step=3)
    assert load_amendment_approval(tmp_path / "fork") is None


def test_fork_of_a_lone_member_takes_the_list_of_its_vote(tmp_path):
    (peer,) = peers = create_mesh(tmp_path, [1]).peers
    with run_peers(peers, until_step=3):
        pass
    sizes = {path: path.stat().st_size for path in peer.directory.glob("data/log*")}
    approve_rate(peer, 4)
    with run_peers(peers, until_step=6):
        pass
    expected_checksum = read_steps(peer.directory)[-1].checksum
    for path, size in sizes.items():
        os.truncate(path, size)
    assert read_committed_amendments(peer.directory) == (3, ())
    run_cli("fork", peer.directory, "--step", 3, "--dir", fork := tmp_path / "fork")
    assert len(load_amendment_approval(fork).amendments) == 1
    with run_peers([LocalPeer(fork, [], ["--workers", "1"])], until_step=6):
        assert read_steps(fork)[-1].checksum == expected_checksum


def test_fork_of_a_lone_member_with_a_corrupt_tail_ignores_a_pending_approval(tmp_path):
    (peer,) = peers = create_mesh(tmp_path, [1]).peers
    with run_peers(peers, until_step=4):
        pass
    sizes = {
        path: path.stat().st_size
        for path in peer.directory.glob("data/log*")
        if "tail" not in path.name
    }
    with run_peers(peers, until_step=6):
        pass
    approve_rate(peer, 20)
    for path, size in sizes.items():
        content = bytearray(path.read_bytes())
        for offset in (size + 60, -40):
            content[offset] ^= 1
        path.write_bytes(content)
    result = run_cli("fork", peer.directory, "--step", 4, "--dir", tmp_path / "fork")
    assert "corrupt after step 4" in result.stderr
    assert load_amendment_approval(tmp_path / "fork").amendments == ()


def test_fork_approves_no_list_after_a_start_has_dropped_a_fetched_corrupt_record(tmp_path):
    remove_votes(directory := create_corrupt_parent(tmp_path))  # As if it had fetched step 4.
    with run_peers([], until_step=4, other_peers=[peer := LocalPeer(directory, [], [])]):
        wait_until(peer.get_status)
    fork_parent(directory, tmp_path / "fork")
    assert load_amendment_approval(tmp_path / "fork") is None


def test_fork_ignores_a_dropped_record_that_is_logged_again(tmp_path):
    remove_votes(directory := create_corrupt_parent(tmp_path, is_amended=False))
    peers = [LocalPeer(path, [], []) for path in (directory, tmp_path / "mesh/peer-1")]
    with run_peers(peers, until_step=4):
        pass
    assert (directory / "data/dropped-record-4").exists()
    approve_rate(peers[0], 20)
    result = run_cli("fork", directory, "--step", 4, "--dir", tmp_path / "fork")
    assert "dropped" not in result.stderr.replace(str(tmp_path), "")
    assert load_amendment_approval(tmp_path / "fork").amendments == ()


def test_new_lab_approves_no_list_for_a_fork_that_waits(tmp_path):
    directory = create_corrupt_parent(tmp_path)
    run_cli("keygen", "new", "--dir", tmp_path / "mesh")
    certificate = (tmp_path / "mesh/new/certificate.pem").read_text()
    new_member = Member(name="new", address="127.0.0.1:1", certificate=certificate)
    path = tmp_path / "members.toml"
    path.write_text(format_members([*load_members(path), new_member]))
    if "approves no list" not in fork_parent(directory, fork := tmp_path / "fork"):
        pytest.fail("the fork does not wait")
    options = "--peer", "new=127.0.0.1:1", "--founders", fork / "founders.toml"
    run_cli("init", fork / "run.toml", "--dir", tmp_path / "mesh", *options)
    assert load_amendment_approval(tmp_path / "mesh/new") is None
    assert has_unconfirmed_mark(tmp_path / "mesh/new/run.toml")  # A further lab may get this copy.


def test_only_a_successful_amend_removes_the_unconfirmed_mark(tmp_path):
    fork_parent(create_corrupt_parent(tmp_path), fork := tmp_path / "fork")
    path = (fork / "run.toml").rename(tmp_path / "linked.toml")
    (fork / "run.toml").symlink_to(path)
    run_text = path.read_text().removeprefix(UNCONFIRMED_MARK)
    amendment_text = "[[amendments]]\nfrom_step = {}\noptimizer.learning_rate = 0.05\n"
    path.write_text(UNCONFIRMED_MARK + run_text + amendment_text.format(2))
    run_cli("amend", fork, expected_status=2)
    assert has_unconfirmed_mark(path)
    run_text += amendment_text.format(4)
    path.write_text(UNCONFIRMED_MARK + run_text, encoding="utf-8-sig", newline="\r\n")
    run_cli("amend", fork)
    expected_digest = hash_bytes(run_text.replace("\n", "\r\n").encode("utf-8-sig"))
    assert hash_bytes(path.read_bytes()) == expected_digest
    assert (fork / "run.toml").is_symlink()


@pytest.mark.parametrize("decision", ["none", "amended", "withdrawn", "corrupt"])
def test_fork_of_an_unstarted_fork_approves_no_unconfirmed_list(tmp_path, decision):
    fork_parent(create_corrupt_parent(tmp_path), fork := tmp_path / "fork")
    assert load_amendment_approval(fork) is None
    if decision != "none":
        approve_rate(LocalPeer(fork, [], []), 4)
    if decision == "withdrawn":
        run_cli("amend", fork, "--withdraw")
    for name in REQUEST_FILE_NAMES if decision == "corrupt" else ():
        (fork / name).write_text("corrupt")
    output = fork_parent(fork, second_fork := tmp_path / "second")
    assert load_amendment_approval(second_fork) is None
    assert has_unconfirmed_mark(second_fork / "run.toml")
    assert ("from_step = 4" in output) == (decision == "amended")


@pytest.mark.parametrize("is_started", [False, True])
def test_fork_of_a_fork_with_a_confirmed_list_needs_no_further_command(tmp_path, is_started):
    fork_parent(create_corrupt_parent(tmp_path, is_amended=is_started), fork := tmp_path / "fork")
    if is_started:
        approve_rate(peer := LocalPeer(fork, [], ["--workers", "1"]), 4)
        with run_peers([peer], until_step=4):
            pass
    run_cli("fork", fork, "--step", 3 + is_started, "--dir", second_fork := tmp_path / "second")
    assert len(load_amendment_approval(second_fork).amendments) == is_started
    assert not has_unconfirmed_mark(second_fork / "run.toml")


def test_fork_of_a_corrupt_log_without_approvals_needs_no_further_command(tmp_path):
    remove_votes(directory := create_corrupt_parent(tmp_path, is_amended=False))
    assert "corrupt after step 3" in fork_parent(directory, fork := tmp_path / "fork")
    assert load_amendment_approval(fork).amendments == ()
