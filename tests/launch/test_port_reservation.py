"""The ports that a local mesh reserves for its peers."""

import socket

import pytest

from burstmesh.config.members import parse_address
from burstmesh.config.peer import load_peer_config
from burstmesh.errors import InputError
from burstmesh.local import mesh as mesh_module
from burstmesh.local.mesh import LocalMesh, MeshSettings
from tests.support.runs import create_run


def test_a_mesh_that_has_ended_keeps_its_port_until_the_test_ends(tmp_path):
    mesh = LocalMesh(create_run(tmp_path), tmp_path / "mesh", MeshSettings(worker_counts=[0]))
    mesh.__exit__()
    address = parse_address(load_peer_config(mesh.peers[0].directory).listen)
    with socket.socket(type=socket.SOCK_DGRAM) as lock, pytest.raises(OSError, match="in use"):
        lock.bind(address)


def test_reserved_port_admits_a_server_but_no_other_mesh(tmp_path, monkeypatch):
    run, settings = create_run(tmp_path), MeshSettings(worker_counts=[0])
    mesh = LocalMesh(run, tmp_path / "first", settings)
    try:
        address = parse_address(load_peer_config(mesh.peers[0].directory).listen)
        socket.create_server(address).close()
        monkeypatch.setattr(mesh_module.random.SystemRandom, "sample", lambda *_: [address[1]])
        with pytest.raises(InputError, match="cannot bind any port"):
            LocalMesh(run, tmp_path / "second", settings)
    finally:
        mesh.__exit__()


def test_mesh_resumes_while_other_processes_listen_on_its_ports(tmp_path):
    run, settings = create_run(tmp_path), MeshSettings(worker_counts=[1, 0, 0])
    mesh = LocalMesh(run, tmp_path / "mesh", settings)
    mesh.__exit__()
    addresses = [load_peer_config(peer.directory).listen for peer in mesh.peers]
    first, second, third = map(parse_address, addresses)
    with socket.create_server(first), socket.create_server(second):
        with LocalMesh(run, tmp_path / "mesh", settings) as mesh:
            mesh.wait_for_step()
        with socket.create_server(third), pytest.raises(InputError, match="one of these ports"):
            LocalMesh(run, tmp_path / "mesh", settings)
    LocalMesh(run, tmp_path / "mesh", settings).__exit__()
    assert [load_peer_config(peer.directory).listen for peer in mesh.peers] == addresses
