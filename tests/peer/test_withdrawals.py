"""A withdrawal reports success only if it came in time, and supersedes what it withdraws."""

import errno
import time
from pathlib import Path

import pytest

from burstmesh.cli import withdrawal
from burstmesh.cli.commands.amend import approve_amendments
from burstmesh.directory.approval_files import (
    load_all_approvals,
    load_amendment_approval,
    save_ledger,
)
from burstmesh.directory.pending_changes import read_pending_changes
from burstmesh.errors import InputError
from tests.peer.test_approvals import approve_list, approve_rate, count_amendments, create_mesh
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import append_text, run_cli


def test_withdrawal_supersedes_its_approval_after_the_clock_was_set_back(tmp_path, monkeypatch):
    (peer,) = create_mesh(tmp_path, [0]).peers
    approve_rate(peer, 100)
    approval = load_amendment_approval(peer.directory)
    monkeypatch.setattr(time, "time_ns", lambda: approval.sequence - 60 * 10**9)
    approve_amendments(peer.directory, is_withdrawal=True)
    assert load_amendment_approval(peer.directory).sequence > approval.sequence


def test_withdrawal_of_a_list_that_was_committed_and_extended_is_too_late(tmp_path):
    first, second, third = create_mesh(tmp_path, [0, 1, 0]).peers
    for peer in (first, second, third):
        approve_rate(peer, 100)
    with run_peers([first, second, third], until_step=1):
        pass
    for peer in (second, third):
        append_text(peer.directory / "run.toml", "[[amendments]]\nfrom_step = 200\nsteps = 2000")
        run_cli("amend", peer.directory)
    # An approval counts only while its lab is reachable, so step 2 must need both.
    with run_peers([second, third], until_step=2):
        pass
    with run_peers([first, second, third], until_step=3):
        assert count_amendments(first) == 2
        result = run_cli("amend", first.directory, "--withdraw", expected_status=2)
    assert "too late" in result.stderr


def test_withdrawal_is_not_confirmed_without_a_majority(tmp_path, monkeypatch):
    first, *_ = create_mesh(tmp_path, [0, 0, 0]).peers
    approve_list(first, "[[amendments]]\nfrom_step = 100\nsteps = 2000\n")
    monkeypatch.setattr(withdrawal, "CONFIRMATION_TIMEOUT_S", 3.0)
    with run_peers([], until_step=1, other_peers=[first]):
        wait_until(first.get_status)
        assert "cannot tell" in approve_list(first, "[[amendments]]\nfrom_step = 9\nsteps = 99\n")
        with pytest.raises(InputError, match="reaches 1 of 3 members"):
            approve_amendments(first.directory, is_withdrawal=True)
    assert load_amendment_approval(first.directory).is_withdrawn


def test_withdrawal_names_a_member_whose_proposals_are_unknown(tmp_path):
    """A later leader inherits the vote of a leader that stopped before anyone else had voted."""
    first, _, third = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    for count in (3, 2):
        approve_list(first, "[[amendments]]\nfrom_step = 100\nsteps = 2000\n")
        with run_peers(peers[:count], until_step=1):
            wait_until(lambda count=count: count_reachable_members(first) == count)
            output = run_cli("amend", first.directory, "--withdraw").stdout
        assert (f"cannot tell whether {third.name} " in output) == (count == 2)


def count_reachable_members(peer):
    status = peer.get_status()
    return status and sum(member.is_reachable for member in status.members)


@pytest.mark.parametrize("has_amendment", [False, True])
def test_withdrawal_takes_back_a_change_of_members_that_approve_joined(tmp_path, has_amendment):
    first, second, third = create_mesh(tmp_path, [0, 0, 0]).peers
    if has_amendment:
        approve_rate(first, 100)
    run_cli("members", "remove", second.directory, third.name)
    run_cli("amend", second.directory, "--withdraw", expected_status=2)
    save_ledger(first.directory, load_all_approvals(second.directory))
    (change,) = read_pending_changes(second.directory).changes
    run_cli("amend", first.directory, "--approve", change.digest)
    run_cli("amend", first.directory, "--withdraw")
    assert read_pending_changes(first.directory).changes == [change]


def test_failed_access_to_an_approval_file_is_an_input_error(tmp_path, monkeypatch):
    def fail_access(path, **options):
        raise OSError(errno.EIO, "Input/output error")

    with monkeypatch.context() as patch, pytest.raises(InputError, match="Input/output error"):
        patch.setattr(Path, "stat", fail_access)
        load_all_approvals(tmp_path)
