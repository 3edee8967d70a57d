"""A dropped corrupt tail can hold several records."""

import shutil

import pytest

from burstmesh import api
from burstmesh.storage.reader import read_steps
from tests.peer.test_approvals import approve_rate, create_mesh
from tests.peer.test_damaged_log_amendments import remove_votes
from tests.support.decisions import load_amendment_approval
from tests.support.meshes import run_peers


class MissingAmendmentError(AssertionError):
    pass


@pytest.mark.xfail(
    strict=True, raises=MissingAmendmentError, reason="dropped-record-K covers only step K"
)
def test_fork_approves_no_list_while_the_second_dropped_record_is_missing(tmp_path):
    peers = create_mesh(tmp_path, [1, 0]).peers
    directory, other_directory = (peer.directory for peer in peers)
    with run_peers(peers, until_step=3):
        pass
    intact_size = (log_path := directory / "data/log").stat().st_size
    with run_peers(peers, until_step=4):
        pass
    backup = shutil.copytree(other_directory / "data", tmp_path / "backup")
    for peer in peers:
        approve_rate(peer, 5)
    with run_peers(peers, until_step=5):
        pass
    content = bytearray(log_path.read_bytes())
    for offset in range(intact_size + 40, len(content), 50):
        content[offset] ^= 1
    log_path.write_bytes(content)
    remove_votes(directory)  # As if it had fetched steps 4 and 5.
    shutil.rmtree(other_directory / "data")
    backup.rename(other_directory / "data")  # A lagging member.
    with run_peers(peers, until_step=4):
        pass
    assert (directory / "data/dropped-record-4").exists()
    assert read_steps(directory)[-1].step == 4
    api.fork_directory(directory, tmp_path / "fork", step=4)
    if (approval := load_amendment_approval(tmp_path / "fork")) and not approval.amendments:
        raise MissingAmendmentError
