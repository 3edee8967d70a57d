"""The credentials that a fork of commit 4aa466f6 or an earlier one admits."""

from burstmesh.directory.migration import ANCESTORS_FILE_NAME, list_admitted_fork_ids
from burstmesh.net.credential import Revocations
from tests.net.nodes import CREDENTIALS, Node, run_on_loop
from tests.net.test_revocation import issue_credential


@run_on_loop
async def test_fork_admits_the_credentials_of_its_ancestors_until_it_revokes_all(tmp_path):
    (tmp_path / ANCESTORS_FILE_NAME).write_text('fork_ids = ["parent"]\n')
    peer, fork_ids = Node(CREDENTIALS["a"]), list_admitted_fork_ids(tmp_path, "fork")
    for generation in (0, 1):
        peer.transport.set_revocations(Revocations(generation, fork_ids=fork_ids))
        for fork_id in ("", "parent", "sibling"):
            link = await Node(issue_credential(fork_id=fork_id)).connect(peer)
            assert link.is_open == (not generation and fork_id != "sibling")
