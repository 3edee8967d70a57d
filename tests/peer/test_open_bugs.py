"""Open bugs of a peer's start. docs/known-issues.md has a row for each."""

import pytest

from burstmesh.errors import InputError
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from tests.support.member_histories import extract_histories

NOT_RAISED = pytest.fail.Exception


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="its vote digest is still current")
def test_lone_directory_whose_copy_has_grown_on_another_machine_is_refused(tmp_path):
    """This machine has the vote digest of "backup", and has never run its copy "grown"."""
    directory = extract_histories(tmp_path)["backup"][0].directory
    with pytest.raises(InputError, match="second history"):
        OpenedPeer(directory, PeerOptions())
