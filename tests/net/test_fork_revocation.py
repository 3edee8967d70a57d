"""The parent's credentials in a fork that commit 4aa466f6 wrote, after `--revoke-all` in either."""

import shutil

import pytest

from burstmesh.net import revocation_file
from tests.net.nodes import CREDENTIALS, Node, run_on_loop
from tests.net.test_revocation import issue_credential, shift_clock


def write_ancestors(directory):
    (directory / revocation_file.ANCESTORS_FILE_NAME).write_text('fork_ids = [""]\n')


@pytest.mark.parametrize("is_file_copied", [True, False])
@run_on_loop
async def test_fork_needs_its_parents_file_to_admit_a_new_credential(tmp_path, is_file_copied):
    """The generations of two directories have no order, so the fork cannot tell it is new."""
    parent, fork = tmp_path / "parent", tmp_path / "fork"
    old_worker = Node(issue_credential(fork_id=""))
    for directory in (fork, parent):
        directory.mkdir()
        revocation_file.revoke_all_credentials(directory)
    write_ancestors(fork)
    generation = revocation_file.load_revocations(parent).generation
    new_worker, peer = Node(issue_credential(600, generation, fork_id="")), Node(CREDENTIALS["a"])
    if is_file_copied:
        shutil.copy(parent / revocation_file.REVOCATIONS_FILE_NAME, fork)
    peer.transport.set_revocations(revocation_file.load_revocations(fork, "fork"))
    assert not (await old_worker.connect(peer)).is_open
    assert (await new_worker.connect(peer)).is_open == is_file_copied


@pytest.mark.parametrize("clock_offset_days", [0, 365])
@run_on_loop
async def test_fork_revokes_the_generations_that_its_parent_had_by_then(
    tmp_path, monkeypatch, clock_offset_days
):
    parent, fork, peer = tmp_path / "parent", tmp_path / "fork", Node(CREDENTIALS["a"])
    parent.mkdir()
    fork.mkdir()
    write_ancestors(fork)
    shift_clock(monkeypatch, days=clock_offset_days)
    workers = []
    for _ in range(8):
        revocation_file.revoke_all_credentials(parent)
        shift_clock(monkeypatch, days=0)
        workers.append(
            Node(issue_credential(600, revocation_file.load_revocations(parent).generation))
        )
    for is_revoked in (False, True):
        if is_revoked:
            revocation_file.revoke_all_credentials(fork)
        peer.transport.set_revocations(revocation_file.load_revocations(fork, "fork"))
        for worker in workers:
            assert (await worker.connect(peer)).is_open != is_revoked


@run_on_loop
async def test_own_credentials_of_a_fork_do_not_depend_on_the_clock(tmp_path, monkeypatch):
    peer = Node(CREDENTIALS["a"])
    write_ancestors(tmp_path)
    shift_clock(monkeypatch, days=365)
    revocation_file.revoke_all_credentials(tmp_path)
    generation = revocation_file.load_revocations(tmp_path).generation
    (tmp_path / revocation_file.REVOCATIONS_FILE_NAME).unlink()
    shift_clock(monkeypatch, days=0)
    revocation_file.revoke_all_credentials(tmp_path)
    peer.transport.set_revocations(revocation_file.load_revocations(tmp_path, "fork"))
    assert not (await Node(issue_credential(600, generation, fork_id="fork")).connect(peer)).is_open


@run_on_loop
async def test_fork_of_an_earlier_release_admits_credentials_of_the_original_run(tmp_path):
    peer = Node(CREDENTIALS["a"])
    peer.transport.set_revocations(revocation_file.load_revocations(tmp_path, "fork"))
    assert (await Node(issue_credential(fork_id="")).connect(peer)).is_open
    assert not (await Node(issue_credential(fork_id="sibling")).connect(peer)).is_open
