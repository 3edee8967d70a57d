"""A real peer with its workers, under idle connections and revocations."""

import contextlib
import os
import resource
import socket
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import ProxyHandler, build_opener

import pytest

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.members import parse_address
from burstmesh.config.peer import load_peer_config
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.status import fetch_status
from burstmesh.net.sockets import raise_descriptor_limit
from burstmesh.testbed.faulty_supervisor import InjectorSettings
from burstmesh.testbed.worker_events import read_events
from burstmesh.testbed.worker_faults import WorkerFaults
from tests.support.meshes import wait_until
from tests.support.runs import create_run, run_cli


@pytest.fixture
def mesh(tmp_path):
    run = create_run(tmp_path, steps=1_000_000)
    event_log = InjectorSettings(WorkerFaults(), "0", str(tmp_path / "events.jsonl"))
    settings = MeshSettings(worker_counts=[1], launcher=event_log.apply_to(LauncherConfig()))
    with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
        mesh.wait_for_step(1)
        yield mesh


def wait_for_progress(mesh):
    mesh.wait_for_step(fetch_status(mesh.peers[0].directory).step + 20)


def test_idle_connections_leave_the_peer_descriptors(mesh):
    (peer,) = mesh.peers
    raise_descriptor_limit()
    resource.prlimit(peer.process.pid, resource.RLIMIT_NOFILE, (1024, 1024))
    metrics_url = fetch_status(peer.directory).metrics_url
    with contextlib.ExitStack() as stack:
        for address in (load_peer_config(peer.directory).listen, urlsplit(metrics_url).netloc):
            connections = [
                stack.enter_context(socket.create_connection(parse_address(address), 60))
                for _ in range(1500)
            ]
            assert connections[1200].recv(1) == b""  # The peer has closed it to admit a newer one.
        assert len(os.listdir(Path("/proc", str(peer.process.pid), "fd"))) < 512
        with build_opener(ProxyHandler({})).open(f"{metrics_url}/health", timeout=60) as response:
            assert response.status == 200
        wait_for_progress(mesh)


def test_running_peer_applies_revocations_and_relaunches_its_workers(mesh, tmp_path):
    def get_exit_count():
        return sum(event.event == "exit" for event in read_events(tmp_path / "events.jsonl"))

    (peer,), path = mesh.peers, tmp_path / "credential"
    run_cli("credential", peer.directory, "--output", path)
    assert get_exit_count() == 0
    run_cli("credential", peer.directory, "--revoke-all")
    wait_until(get_exit_count)
    wait_for_progress(mesh)
    address = load_peer_config(peer.directory).listen
    arguments = ["worker", "--peer", address, "--credential-file", path, "--worker-id", "old"]
    assert "credential is revoked" in run_cli(*arguments, expected_status=70).stderr
