"""Addresses that other machines could not reach."""

import socket

from burstmesh.config.launcher import LauncherConfig
from burstmesh.config.members import get_listen_address
from burstmesh.config.peer import PeerConfig, format_peer_config
from burstmesh.doctor.machine import MachineChecks
from tests.support.runs import run_cli, write_run


def list_problems(directory, config):
    (directory / "peer.toml").write_text(format_peer_config(config))
    findings = MachineChecks(directory, None, is_running=True).run_checks()
    return " ".join(finding.text for finding in findings if finding.level != "ok")


def test_host_with_only_an_ipv6_address_needs_an_ipv6_listener(tmp_path, monkeypatch):
    families = {"six": [socket.AF_INET6], "both": [socket.AF_INET6, socket.AF_INET]}
    monkeypatch.setattr(socket, "getaddrinfo", lambda host, _: [(f,) for f in families[host]])
    assert get_listen_address("six:7000") == "[::]:7000"
    assert get_listen_address("both:7000") == "0.0.0.0:7000"
    run_cli("init", write_run(tmp_path), "--dir", tmp_path / "mesh", "--peer", "ada")
    launcher = LauncherConfig(kind="external", peer_address="six:7000")
    config = PeerConfig(name="ada", listen="0.0.0.0:7000", launcher=launcher)
    assert 'set listen = "[::]:7000"' in list_problems(tmp_path / "mesh/ada", config)


def test_workers_of_a_lab_without_an_address(tmp_path):
    run_cli("init", write_run(tmp_path), "--dir", tmp_path / "mesh", "--peer", "ada")
    launcher = LauncherConfig(kind="command", command=("true",))
    config = PeerConfig(name="ada", listen="0.0.0.0:7000", launcher=launcher)
    assert "launcher.peer_address" in list_problems(tmp_path / "mesh/ada", config)
    config = PeerConfig(name="ada", listen="0.0.0.0:7000", launcher=LauncherConfig(kind="slurm"))
    assert config.get_worker_address(None, "127.0.0.1:7000") == f"{socket.gethostname()}:7000"
