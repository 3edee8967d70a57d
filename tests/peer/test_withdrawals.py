"""A withdrawal reports success only if it came in time, and supersedes what it withdraws."""

import pytest

from burstmesh.cli import decisions
from burstmesh.cli.commands.amend import approve_amendments
from burstmesh.errors import InputError
from tests.peer.test_approvals import approve_list, approve_rate, count_amendments, create_mesh
from tests.support.decisions import (
    list_pending_changes,
    load_amendment_approval,
    wait_for_logs,
)
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import append_text, run_cli


def test_withdrawal_of_a_list_that_was_committed_and_extended_is_too_late(tmp_path):
    first, second, third = create_mesh(tmp_path, [0, 1, 0]).peers
    for peer in (first, second, third):
        approve_rate(peer, 100)
    with run_peers([first, second, third], until_step=1):
        pass
    for peer in (second, third):
        append_text(peer.directory / "run.toml", "[[amendments]]\nfrom_step = 200\nsteps = 2000")
        run_cli("amend", peer.directory)
    with run_peers([second, third], until_step=2):
        pass
    with run_peers([first, second, third], until_step=3):
        assert count_amendments(first) == 2
        result = run_cli("amend", first.directory, "--withdraw", expected_status=2)
    assert "too late" in result.stderr


def test_withdrawal_is_not_confirmed_without_a_majority(tmp_path, monkeypatch):
    first, *_ = create_mesh(tmp_path, [0, 0, 0]).peers
    approve_list(first, "[[amendments]]\nfrom_step = 100\nsteps = 2000\n")
    monkeypatch.setattr(decisions, "WITHDRAWAL_TIMEOUT_S", 3.0)
    with run_peers([], until_step=1, other_peers=[first]):
        wait_until(first.get_status)
        approve_list(first, "[[amendments]]\nfrom_step = 9\nsteps = 99\n")
        with pytest.raises(InputError, match="reaches 1 of 3 members"):
            approve_amendments(first.directory, is_withdrawal=True)
    assert load_amendment_approval(first.directory) is None


@pytest.mark.parametrize("has_amendment", [False, True])
def test_withdrawal_takes_back_a_change_of_members_that_approve_joined(tmp_path, has_amendment):
    first, second, third = peers = create_mesh(tmp_path, [0, 0, 0]).peers
    if has_amendment:
        approve_rate(first, 100)
    run_cli("members", "remove", second.directory, third.name)
    run_cli("amend", second.directory, "--withdraw", expected_status=2)
    with run_peers(peers, until_step=0):
        wait_for_logs(first.directory, second.directory)
        expected = list_pending_changes(second.directory)
        (change,) = [change for change, names in expected if names == [second.name]]
        run_cli("amend", first.directory, "--approve", change.digest)
        assert (change, [first.name, second.name]) in list_pending_changes(first.directory)
        run_cli("amend", first.directory, "--withdraw")
    assert list_pending_changes(first.directory) == [(change, [second.name])]
