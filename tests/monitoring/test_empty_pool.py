import json

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.empty_pool import EmptyPoolDetector
from burstmesh.monitoring.status import fetch_status
from tests.monitoring.test_monitoring import fetch_url
from tests.support.meshes import wait_until
from tests.support.pilots import ExternalPool
from tests.support.runs import create_run


@pytest.mark.parametrize(
    ("samples", "expected"),
    [
        ([(0, True)], False),
        ([(0, True)] * 2, True),
        ([(0, False)] * 3, False),
        ([(0, True), (0, True), (1, True), (0, True)], False),
        ([(1, False), (0, False), (0, False)], False),
    ],
)
def test_only_a_lasting_lack_of_expected_workers_counts(samples, expected):
    detector = EmptyPoolDetector(now=0)
    for index, (worker_count, has_work) in enumerate(samples, 1):
        detector.record_sample(worker_count, has_work, now=40 * index)
    assert detector.lacks_workers == expected


@pytest.fixture
def zero_timeout(tmp_path, monkeypatch):
    (tmp_path / "sitecustomize.py").write_text(
        "import sys\n"
        "if 'peer' in sys.orig_argv:\n"
        "    from burstmesh.monitoring import empty_pool\n"
        "    empty_pool.TIMEOUT_S = 0.0\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")


def test_lab_that_only_votes_lacks_no_workers(tmp_path, zero_timeout):
    run, settings = create_run(tmp_path, steps=100_000), MeshSettings(worker_counts=[0, 1])
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(3)
        voter, other = (peer.read_output() for peer in mesh.peers)
    assert "has had no workers" in other and "has had no workers" not in voter


def test_lab_without_workers_is_unhealthy_until_a_pilot_joins(tmp_path, zero_timeout):
    settings = MeshSettings(worker_counts=[0], launcher=LauncherConfig(kind="external"))
    run = create_run(tmp_path, steps=100_000)
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(0)
        (peer,) = mesh.peers
        wait_until(lambda: "has had no workers" in peer.read_output())
        url = fetch_status(peer.directory).metrics_url
        code, body = fetch_url(url, "/health")
        assert code == 503 and json.loads(body)["lacks_workers"]
        pilot = ExternalPool(peer, "auto").start_pilot("worker")
        try:
            wait_until(lambda: fetch_url(url, "/health")[0] == 200)
        finally:
            pilot.stop()
