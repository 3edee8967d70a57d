"""Peers without an address train through relays, as separate processes, and equal the reference."""

import re
import signal
import subprocess
import sys
from contextlib import ExitStack

import pytest

from burstmesh.config.members import load_members
from burstmesh.local.mesh import LocalMesh, LocalPeer
from tests.support.connect_proxy import serve_proxy
from tests.support.meshes import wait_until, write_reference
from tests.support.running_peers import get_status, kill_peer, wait_for_progress, wait_for_status
from tests.support.runs import CLI_COMMAND, list_checksums, run_cli, write_run

FAULTY_RELAY = """
import itertools, uvloop
from burstmesh.cli.main import main

send_all, counter = uvloop.Loop.sock_sendall, itertools.count(1)

def send_damaged(loop, connection, data):
    index = next(counter) if len(data) > 3000 else 0
    if index in range(10, 70, 10):
        fault = "corrupted" if index % 20 else "repeated"
        print(fault, flush=True)
        data = data[:-1] + bytes([data[-1] ^ 1]) if index % 20 else data * 2
    return send_all(loop, connection, data)

uvloop.Loop.sock_sendall = send_damaged
main()
"""


class Deployment:
    def __init__(self, directory, cleanups):
        self.run_path = write_run(directory, steps=100_000)
        self.directory = directory / "mesh"
        self.cleanups = cleanups
        self.peers = []

    def run_init(self, *arguments):
        return run_cli("init", self.run_path, "--dir", self.directory, *arguments).stdout

    def start_peer(self, name, worker_count=1, **environment):
        peer = LocalPeer(self.directory / name, [], ["--workers", str(worker_count)])
        peer.environment = environment
        self.peers.append(peer)
        return self.start_process(peer)

    def start_relay(self, name, address, command=CLI_COMMAND):
        relay = LocalPeer(self.directory / name, [], ["--listen", address])
        relay.command = [*command, "relay"]
        return self.start_process(relay)

    def start_process(self, process):
        process.start()
        self.cleanups.callback(process.wait_for_exit)
        self.cleanups.callback(process.send_signal, signal.SIGTERM)
        return process

    def add_member(self, name, approvers, *options):
        founders_path = approvers[0].directory / "founders.toml"
        self.run_init("--peer", name, "--founders", founders_path, *options)
        joiner = self.start_peer(name)
        for peer in approvers:
            certificate_path = joiner.directory / "certificate.pem"
            run_cli("members", "add", peer.directory, name, "--certificate", certificate_path)
        return joiner

    def check_reference(self):
        self.cleanups.close()
        logs = [list_checksums(peer.directory) for peer in self.peers]
        reference = write_reference(self.run_path, "--until-step", max(map(len, logs)))
        expected = list_checksums(reference)
        for checksums in logs:
            assert checksums and checksums == expected[: len(checksums)]


@pytest.fixture
def deployment(tmp_path):
    with ExitStack() as cleanups:
        yield Deployment(tmp_path, cleanups)


def reserve_address():
    return f"127.0.0.1:{LocalMesh._reserve_port(None)}"


def get_relays(peer):
    """Return the relay of each reachable member that has one."""
    members = status.members if (status := get_status(peer)) else []
    return {member.name: member.relay for member in members if member.is_reachable and member.relay}


def read_output(process):
    path = process.directory / "peer.log"
    return path.read_text() if path.exists() else ""


def test_killed_member_relay_fails_over_and_a_firewalled_lab_joins(deployment):
    reachable = [f"--peer={name}={reserve_address()}" for name in ("r0", "r1")]
    deployment.run_init(*reachable, "--peer=a", "--peer=b")
    r0, r1 = (deployment.start_peer(name, worker_count=0) for name in ("r0", "r1"))
    a, b = map(deployment.start_peer, "ab")
    wait_until(lambda: get_relays(a) == {"b": "r1"})
    wait_for_progress(a, b, r0, r1)

    kill_peer(r1)
    wait_until(lambda: get_relays(a) == {"b": "r0"})
    wait_for_progress(a, b, r0)

    c = deployment.add_member("c", [a, b, r0])
    wait_until(lambda: get_relays(c) == {"a": "r0", "b": "r0"})
    wait_for_progress(a, b, c, r0)  # The recovery of c needs three of the other members.
    kill_peer(b)  # The majority now needs c.
    wait_for_progress(a, c, r0)
    assert (
        "through relay r0" in run_cli("status", a.directory, environment={"COLUMNS": "300"}).stdout
    )
    deployment.check_reference()


def test_standalone_relays_fail_over_and_follow_changes_of_members(deployment):
    addresses = {"east": reserve_address(), "west": reserve_address()}
    options = [f"--relay={name}={address}" for name, address in addresses.items()]
    deployment.run_init("--peer=a", "--peer=b", *options)
    east = deployment.start_relay("east", addresses["east"])
    a, b = map(deployment.start_peer, "ab")
    wait_for_progress(a, b)
    c = deployment.add_member("c", [a, b], *options)
    wait_for_progress(a, b, c)

    # The second relay starts with the founders only.
    west = deployment.start_relay("west", addresses["west"])
    kill_peer(east)
    wait_until(lambda: get_relays(c) == dict.fromkeys("ab", addresses["west"]))
    wait_for_progress(a, b, c)

    for peer in (a, c):
        run_cli("members", "remove", peer.directory, "b")
    wait_until(
        lambda: [m.name for m in load_members(west.directory / "members.toml")] == ["a", "c"]
    )
    kill_peer(west)
    output_length = len(read_output(west))
    west.start()
    wait_until(lambda: "certificate is not accepted" in read_output(west)[output_length:])
    wait_for_progress(a, c)
    assert not get_relays(b)
    west.send_signal(signal.SIGTERM)
    assert west.wait_for_exit() == 0
    deployment.check_reference()
    options = ["--dir", deployment.directory / "fork", "--members", a.directory / "members.toml"]
    run_cli("fork", a.directory, "--step", len(list_checksums(a.directory)), *options)


def test_relay_that_corrupts_and_repeats_bytes_changes_no_result(deployment):
    address = reserve_address()
    deployment.run_init("--peer=a", "--peer=b", f"--relay=faulty={address}")
    relay = deployment.start_relay("faulty", address, [sys.executable, "-c", FAULTY_RELAY])
    a, b = map(deployment.start_peer, "ab")
    expected_faults = ["corrupted", "repeated"] * 3
    wait_until(lambda: re.findall("corrupted|repeated", read_output(relay)) == expected_faults)
    wait_for_progress(a, b)
    deployment.check_reference()


def test_peer_and_pilot_dial_through_a_proxy(deployment, tmp_path, monkeypatch):
    address = reserve_address()
    deployment.run_init(f"--peer=r={address}", "--peer=a", "--peer=b")
    ports = dict.fromkeys([address, "peer.invalid:443"], int(address.rpartition(":")[2]))
    proxy = deployment.cleanups.enter_context(serve_proxy(ports))
    with open(deployment.directory / "r/peer.toml", "a") as config:
        config.write('[launcher]\nkind = "external"\n')
    r, b = (deployment.start_peer(name, worker_count=0) for name in "rb")
    a = deployment.start_peer("a", BURSTMESH_PROXY=proxy.url)
    wait_until(lambda: get_relays(a) == {"b": "r"})
    wait_for_progress(a, b, r)  # The only worker is a's, whose port the proxy would refuse.

    run_cli("credential", r.directory, "--output", tmp_path / "credential")
    monkeypatch.setenv("BURSTMESH_PROXY", proxy.url)
    options = ["--peer=peer.invalid:443", "--workers=1", f"--credential-file={tmp_path}/credential"]
    pilot = deployment.cleanups.enter_context(subprocess.Popen([*CLI_COMMAND, "worker", *options]))
    deployment.cleanups.callback(pilot.terminate)
    wait_for_status(r, lambda status: any(m.name == "r" and m.worker_count for m in status.members))
    wait_for_progress(a, b, r)
    assert set(proxy.requested_addresses) == set(ports)
    deployment.check_reference()
