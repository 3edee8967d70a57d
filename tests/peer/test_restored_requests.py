"""A restore of only the lab's requests revives none that the log has replaced."""

import shutil

from burstmesh.directory.decisions import REQUEST_FILE_NAMES
from tests.peer.test_approvals import approve_rate, count_amendments, create_mesh
from tests.support.meshes import run_peers
from tests.support.runs import run_cli


def test_withdrawal_that_only_a_majority_holds_outlasts_a_restore(tmp_path):
    first, second, third = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    approve_rate(first, 100)
    with run_peers(peers, until_step=1):
        pass
    paths = [first.directory / name for name in REQUEST_FILE_NAMES]
    for path in paths:
        shutil.copy(path, tmp_path)
    with run_peers([first, second], until_step=1):
        run_cli("amend", first.directory, "--withdraw")
    for path in paths:
        shutil.copy(tmp_path / path.name, path)
    approve_rate(third, 100)
    with run_peers([first, third], until_step=3):
        assert count_amendments(third) == 0
