"""A restore that leaves `data/` untouched, as rsync does for an idle peer, is still a restore."""

import shutil

from burstmesh.monitoring.status import fetch_status
from tests.peer.test_approvals import approve_rate, count_amendments, create_mesh
from tests.support.meshes import run_peers, wait_until
from tests.support.runs import run_cli


def test_withdrawal_that_only_a_majority_holds_outlasts_a_restore(tmp_path):
    first, second, third = peers = create_mesh(tmp_path, [1, 0, 0]).peers
    approve_rate(first, 100)
    with run_peers(peers, until_step=1):
        pass
    paths = [first.directory / name for name in ("approvals.json", "own-approvals.json")]
    for path in paths:
        shutil.copy(path, tmp_path)
    with run_peers([first, second], until_step=1):
        run_cli("amend", first.directory, "--withdraw")
    for path in paths:
        shutil.copy(tmp_path / path.name, path)
    approve_rate(third, 100)
    with run_peers([], until_step=3, other_peers=[first, third]):
        wait_until(lambda: (s := first.get_status()) and (s.step > 1 or "recover" in s.waiting_for))
        assert (fetch_status(first.directory).step, count_amendments(first)) == (1, 0)
        with run_peers([second], until_step=3):
            assert count_amendments(second) == 0
