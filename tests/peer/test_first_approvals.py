"""`fork` and `init --founders` approve only a list that the run is known to begin with."""

import re
import shutil

import pytest

from burstmesh.config.amendments import list_added_streams
from burstmesh.config.members import load_members
from burstmesh.directory import amendments
from burstmesh.directory.unconfirmed_mark import has_unconfirmed_mark
from burstmesh.storage.reader import read_steps
from tests.peer import test_fork_members
from tests.peer.test_amended_sources import RATE, format_mixture, write_tokens
from tests.peer.test_approvals import approve_list, approve_rate, create_mesh
from tests.peer.test_fork_agreement import fork_peer
from tests.support.decisions import load_amendment_approval
from tests.support.guests import call_command
from tests.support.meshes import run_peers
from tests.support.runs import append_text, run_cli, write_run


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


def format_source(path, from_step=4):
    return format_mixture(from_step, f'name = "code", files = "{path}"')


@pytest.mark.parametrize("change", [None, "proposal", "other-tokens", "deleted-source"])
def test_founder_approves_exactly_the_initial_amendments(tmp_path, change):
    run_path, mesh = write_run(tmp_path, steps=12), tmp_path / "mesh"
    write_tokens(source_path := tmp_path / "code.npy", 1)
    append_text(run_path, format_source(source_path))
    run_cli("init", run_path, "--dir", mesh, "--peer", "a=127.0.0.1:1", "--peer", "b")
    (directory := tmp_path / "lab/b").mkdir(parents=True)
    for name in ("key.pem", "certificate.pem"):
        shutil.copy(mesh / "b" / name, directory)
    if change == "proposal":
        append_text(run_path, "[[amendments]]\nfrom_step = 9\noptimizer.learning_rate = 0.5\n")
    elif change == "other-tokens":
        write_tokens(source_path, 2)
    elif change == "deleted-source":
        source_path.unlink()
    options = "--dir", directory.parent, "--founders", mesh / "a/founders.toml"
    result = run_cli("init", run_path, *options, "--peer", "b")
    assert (directory / "founders.toml").read_text() == (mesh / "a/founders.toml").read_text()
    assert ("approves no list" in result.stderr) == bool(change)
    approval, expected = load_amendment_approval(directory), load_amendment_approval(mesh / "b")
    if change:
        assert approval is None
        return
    assert approval.digest == expected.digest and approval.is_default
    run_cli("init", run_path, *options, "--peer", "joiner")
    assert load_amendment_approval(tmp_path / "lab/joiner") is None


def test_new_lab_of_a_fork_needs_the_tokens_of_each_added_source(tmp_path):
    (peer,), root = create_mesh(tmp_path, [1]).peers, tmp_path / "fork"
    write_tokens(source_path := tmp_path / "code.npy", 1)
    approve_list(peer, format_source(source_path))
    with run_peers([peer], until_step=2):
        pass
    new_members = [test_fork_members.create_member(name, root) for name in "xyz"]
    members = [*load_members(peer.directory / "members.toml"), *new_members]
    fork = test_fork_members.fork_peer(peer, root / "old", members, step=2)

    def initialize_lab(member, source, expected_status=0):
        options = "--dir", root, "--founders", fork.directory / "founders.toml"
        options += "--peer", f"{member.name}={member.address}"
        return run_cli("init", source / "run.toml", *options, expected_status=expected_status)

    initialize_lab(new_members[0], fork.directory)
    expected_digest = load_amendment_approval(fork.directory).digest
    assert load_amendment_approval(root / "x").digest == expected_digest
    run_cli("amend", fork.directory)
    write_tokens(source_path, 2)
    for source in (fork.directory, root / "x"):
        assert "other tokens" in initialize_lab(new_members[1], source, expected_status=2).stderr
    assert sorted(path.name for path in (root / "y").iterdir()) == ["certificate.pem", "key.pem"]

    # Other `files` still replace a source that is not in effect.
    approve_list(fork, format_source(source_path.rename(tmp_path / "other.npy")))
    initialize_lab(new_members[2], fork.directory)
    new_digest = load_amendment_approval(fork.directory).digest
    assert load_amendment_approval(root / "z").digest == new_digest != expected_digest


@pytest.mark.parametrize("change", [None, "no-approval", "other-location"])
def test_amend_in_a_fork_keeps_the_tokens_of_a_source_committed_after_its_step(tmp_path, change):
    (peer,) = create_mesh(tmp_path, [1]).peers
    append_text(peer.directory / "peer.toml", "[storage]\nkeep_interval_steps = 1\n")
    with run_peers([peer], until_step=1):
        pass
    write_tokens(source_path := tmp_path / "code.npy", 1)
    approve_list(peer, format_source(source_path))
    with run_peers([peer], until_step=2):
        pass
    if change == "other-location":
        path = peer.directory / "run.toml"
        path.write_text(path.read_text().replace("code.npy", "moved.npy"))
        source_path = source_path.rename(tmp_path / "moved.npy")
    directory = fork_peer(peer, 1).directory
    inherited = load_amendment_approval(directory)
    if change == "no-approval":
        for path in directory.glob("requests*.json"):
            path.unlink()
    previous, run_path = load_amendment_approval(directory), directory / "run.toml"
    append_text(run_path, RATE)
    run_text = run_path.read_text()
    write_tokens(source_path, 2)
    assert "`# source-digest: code`" in run_cli("amend", directory, expected_status=2).stderr
    assert (load_amendment_approval(directory), run_path.read_text()) == (previous, run_text)

    def approve_streams():
        run_cli("amend", directory)
        return [s.digest for s in list_added_streams(load_amendment_approval(directory).amendments)]

    expected_digests = [stream.digest for stream in list_added_streams(inherited.amendments)]
    write_tokens(source_path, 1)
    assert approve_streams() == expected_digests and run_path.read_text() == run_text
    write_tokens(source_path, 2)
    run_path.write_text(re.sub("# source-digest: code .*\n", "", run_text))
    assert approve_streams() != expected_digests


def test_amend_replaces_a_source_that_is_pending_at_the_end_of_a_forks_partial_log(
    tmp_path, monkeypatch
):
    (peer,) = create_mesh(tmp_path, [1]).peers
    write_tokens(tmp_path / "code.npy", 1)
    write_tokens(tmp_path / "other.npy", 2)
    approve_list(peer, format_source(tmp_path / "code.npy"))
    with run_peers([peer], until_step=1):
        pass
    (pending,) = list_added_streams(load_amendment_approval(peer.directory).amendments)
    run_path = peer.directory / "run.toml"
    run_path.write_text(run_path.read_text().replace("code.npy", "other.npy"))
    monkeypatch.setattr(amendments, "_find_fork_step", lambda path: 100)
    call_command("amend", peer.directory)
    (approved,) = list_added_streams(load_amendment_approval(peer.directory).amendments)
    assert approved.digest != pending.digest
