"""Open bugs of a peer's start. docs/known-issues.md has a row for each."""

import msgspec
import pytest

from burstmesh.config.approvals import ApprovalSet
from burstmesh.directory.approval_files import LEDGER_FILE_NAME, load_ledger
from burstmesh.errors import InputError
from burstmesh.peer.opened_peer import OpenedPeer, PeerOptions
from tests.peer.test_superseded_approvals import APPROVALS
from tests.support.member_histories import extract_histories

NOT_RAISED = pytest.fail.Exception


@pytest.mark.xfail(strict=True, raises=NOT_RAISED, reason="its vote digest is still current")
def test_lone_directory_whose_copy_has_grown_on_another_machine_is_refused(tmp_path):
    """This machine has the vote digest of "backup", and has never run its copy "grown"."""
    directory = extract_histories(tmp_path)["backup"][0].directory
    with pytest.raises(InputError, match="second history"):
        OpenedPeer(directory, PeerOptions())


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="commit ce3ffbc wrote no checksum")
def test_flipped_bit_in_a_ledger_without_a_checksum_changes_no_sequence(tmp_path):
    content = bytearray(msgspec.json.encode(APPROVALS))
    content[content.index(b'"sequence":') + len(b'"sequence":')] ^= 2
    (tmp_path / LEDGER_FILE_NAME).write_bytes(content)
    assert load_ledger(tmp_path) in (APPROVALS, ApprovalSet())
