from burstmesh.monitoring.status import fetch_status
from tests.peer.test_approvals import create_mesh
from tests.support.meshes import run_peers, wait_until


def test_peer_is_unhealthy_while_the_others_pause_at_their_last_step(tmp_path):
    first, *others = create_mesh(tmp_path, [1, 0, 0]).peers
    with run_peers([], until_step=9, other_peers=[first]), run_peers(others, until_step=2):
        wait_until(lambda: first.has_step(2))
        wait_until(lambda: all(m.is_reachable for m in fetch_status(first.directory).members))
        status = fetch_status(first.directory)
        assert status.waiting_for.startswith("no majority") and not status.is_healthy
