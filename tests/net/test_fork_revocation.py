"""The parent's new credential, after `--revoke-all` in a fork and then in its parent."""

import shutil

import pytest

from burstmesh.net import revocation_file
from tests.net.nodes import CREDENTIALS, Node, run_on_loop
from tests.net.test_revocation import issue_credential

UNKNOWN_ORDER = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the fork cannot tell which revocation was later"
)


@pytest.mark.parametrize("is_file_copied", [True, pytest.param(False, marks=UNKNOWN_ORDER)])
@run_on_loop
async def test_fork_admits_only_the_new_credential_of_its_parent(tmp_path, is_file_copied):
    parent, fork = tmp_path / "parent", tmp_path / "fork"
    old_worker = Node(issue_credential(fork_id=""))
    for directory in (fork, parent):
        directory.mkdir()
        revocation_file.revoke_all_credentials(directory)
    revocation_file.inherit_credentials(parent, "", fork)
    generation = revocation_file.load_revocations(parent).generation
    new_worker, peer = Node(issue_credential(600, generation, fork_id="")), Node(CREDENTIALS["a"])
    if is_file_copied:
        shutil.copy(parent / revocation_file.REVOCATIONS_FILE_NAME, fork)
    peer.transport.set_revocations(revocation_file.load_revocations(fork, "fork"))
    assert not (await old_worker.connect(peer)).is_open
    assert (await new_worker.connect(peer)).is_open
