"""Real workers and pilots end in a stall."""

import signal

import pytest

from burstmesh.cli.pilot import IDLE_STATUS
from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.pool import PoolConfig
from burstmesh.local.mesh import LocalMesh, MeshSettings
from tests.support.meshes import wait_until
from tests.support.pilots import WORKER_MEMORY, ExternalPool
from tests.support.running_peers import get_status, wait_for_progress, wait_for_status
from tests.support.runs import create_run


@pytest.mark.parametrize("stopped_index", [0, 1])
def test_pilot_exits_at_its_idle_timeout_only_without_shards(tmp_path, stopped_index):
    launcher = LauncherConfig(kind="external", worker_memory=WORKER_MEMORY)
    settings = MeshSettings(worker_counts=[1, 0], launcher=launcher)
    with LocalMesh(create_run(tmp_path, steps=1_000_000), tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(0)
        pool = ExternalPool(mesh.peers[0], "rlimit")
        pilot = pool.start_pilot("worker", "--idle-timeout", 8)
        try:
            wait_until(lambda: pool.get_status().worker_seconds > 12)
            assert pilot.process.poll() is None
            mesh.peers[stopped_index].send_signal(signal.SIGSTOP)
            assert pilot.process.wait(60) == IDLE_STATUS
        finally:
            pilot.stop()


def test_local_workers_end_in_a_stall_and_return_with_the_majority(tmp_path):
    settings = MeshSettings(worker_counts=[2, 0], pool=PoolConfig(idle_timeout_s=3))
    with LocalMesh(create_run(tmp_path, steps=1_000_000), tmp_path / "mesh", settings) as mesh:
        peer, voter = mesh.peers
        wait_for_progress(peer)
        assert get_status(peer).desired_workers == 2
        voter.send_signal(signal.SIGSTOP)
        wait_for_status(peer, lambda s: s.is_pool_idle and not any(s.pool["workers"].values()))
        assert get_status(peer).desired_workers == 0
        voter.send_signal(signal.SIGCONT)
        wait_for_progress(peer)
