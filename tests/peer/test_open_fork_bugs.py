"""Open bugs in the first approval of `init --founders` and `fork`.

Preconditions use `pytest.fail`, since the xfail marks would hide a failed `assert`.
"""

import os
import subprocess

import numpy as np
import pytest

from burstmesh.config.members import load_members
from burstmesh.directory.fork import fork_run
from burstmesh.directory.unconfirmed_mark import has_unconfirmed_mark
from burstmesh.storage.reader import read_steps
from tests.peer.test_amended_sources import RATE
from tests.peer.test_approvals import approve_list, approve_rate, count_amendments, create_mesh
from tests.peer.test_first_approvals import format_source
from tests.peer.test_fork_members import create_member, fork_peer, write_members
from tests.support.decisions import load_amendment_approval
from tests.support.member_histories import extract_histories
from tests.support.meshes import run_peers
from tests.support.runs import CLI_COMMAND, append_text, generate_tokens, run_cli, write_run


def initialize_founder(run_path, founders_path, member, directory, standard_input=None):
    """Return the approval that `init` saves, or None. A refusal (status 2) is a valid fix."""
    options = "--founders", founders_path, "--peer", f"{member.name}={member.address}"
    command = [*CLI_COMMAND, "init", run_path, "--dir", directory, *options]
    result = subprocess.run(command, input=standard_input, timeout=600)
    if result.returncode not in (0, 2):
        pytest.fail(f"`init` has exit status {result.returncode}")
    return load_amendment_approval(directory / member.name)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no `# initial-amendments` comment")
def test_founder_with_a_hand_written_founders_file_approves_the_initial_amendments(tmp_path):
    append_text(run_path := write_run(tmp_path, steps=12), RATE)
    members = [create_member(name, tmp_path / "mesh") for name in "ab"]
    founders_path = write_members(tmp_path / "founders.toml", members)
    approval = initialize_founder(run_path, founders_path, members[0], tmp_path / "mesh")
    is_refused = not (tmp_path / "mesh/a/peer.toml").exists()
    assert is_refused or (approval and len(approval.amendments) == 1)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`amend` writes no `# source-digest`")
def test_new_lab_approves_no_incomplete_copy_of_a_source_that_amend_adds_to_a_fork(tmp_path):
    (parent,), root = extract_histories(tmp_path)["shrunk"], tmp_path / "fork"
    new_member = create_member("new", root)
    members = [*load_members(parent.directory / "members.toml"), new_member]
    fork = fork_peer(parent, root / "old", members)
    tokens = generate_tokens(3000, vocab_size=11).astype(np.uint16)
    np.save(source_path := tmp_path / "code.npy", tokens)
    approve_list(fork, format_source(source_path, from_step=10))
    expected_digest = load_amendment_approval(fork.directory).digest
    np.save(source_path, tokens[:2000])
    run_path, founders_path = fork.directory / "run.toml", fork.directory / "founders.toml"
    approval = initialize_founder(run_path, founders_path, new_member, root)
    assert approval is None or approval.digest == expected_digest


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="`init` reads no comment of a pipe")
def test_new_lab_approves_no_unconfirmed_list_from_a_pipe(tmp_path):
    histories, root = extract_histories(tmp_path), tmp_path / "fork"
    holder, lagging = histories["grown"][1], histories["backup"][0]
    new_member = create_member("new", root)
    members = [*load_members(holder.directory / "members.toml"), new_member]
    founders_path = fork_peer(holder, root / "holder", members).directory / "founders.toml"
    fork_run(lagging.directory, 8, root / "lagging", fetches=True, members_path=founders_path)
    if not has_unconfirmed_mark(run_path := root / "lagging/run.toml"):
        pytest.fail(f"{run_path} lacks `# unconfirmed-amendments`")
    content = run_path.read_bytes()
    assert initialize_founder("/dev/stdin", founders_path, new_member, root, content) is None


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="it looks like an unfinished append")
def test_fork_approves_no_list_without_the_amendment_of_a_fetched_truncated_record(tmp_path):
    first, second, lagging = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    with run_peers(peers, until_step=1):
        pass
    for peer in (first, second):
        approve_rate(peer, 2)
    # `lagging` starts after the commit of step 2, so it fetches that step without a vote.
    with run_peers([first, second], until_step=2), run_peers([lagging], until_step=2):
        pass
    if count_amendments(lagging) != 1:
        pytest.fail("the fetched step 2 has committed no amendment")
    os.truncate(log_path := lagging.directory / "data/log", log_path.stat().st_size - 40)
    if len(read_steps(lagging.directory)) != 1:
        pytest.fail("the truncated log does not end at step 1")
    run_cli("fork", lagging.directory, "--step", 1, "--dir", tmp_path / "fork")
    approval = load_amendment_approval(tmp_path / "fork")
    assert approval is None or len(approval.amendments) == 1
