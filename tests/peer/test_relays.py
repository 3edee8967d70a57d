"""Peers without an address train through relays, as separate processes, and equal the reference."""

import re
import signal
import subprocess
import sys

import pytest

from burstmesh.config.members import load_members
from tests.support.connect_proxy import serve_proxy
from tests.support.deployment import get_relays, read_output, reserve_address
from tests.support.meshes import wait_until
from tests.support.running_peers import kill_peer, wait_for_progress, wait_for_status
from tests.support.runs import CLI_COMMAND, list_checksums, run_cli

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


@pytest.fixture(autouse=True)
def disable_hole_punching(deployment):
    deployment.hole_punching = False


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


def test_links_leave_a_removed_relay_and_move_to_an_added_one(deployment):
    addresses = {name: reserve_address() for name in ("r0", "r1", "r2")}
    deployment.run_init(
        *(f"--peer={n}={addresses[n]}" for n in ("r0", "r1")), "--peer=a", "--peer=b"
    )
    r0, r1 = (deployment.start_peer(name, worker_count=0) for name in ("r0", "r1"))
    a, b = map(deployment.start_peer, "ab")
    wait_until(lambda: get_relays(a) == {"b": "r1"})
    wait_for_progress(a, b, r0, r1)
    for peer in (a, b, r0):
        run_cli("members", "remove", peer.directory, "r1")
    wait_until(lambda: get_relays(a) == {"b": "r0"})
    wait_for_progress(a, b, r0)

    founders_path = a.directory / "founders.toml"
    deployment.run_init(f"--peer=r2={addresses['r2']}", "--founders", founders_path)
    r2 = deployment.start_peer("r2", worker_count=0)
    options = ["--certificate", r2.directory / "certificate.pem", "--address", addresses["r2"]]
    for peer in (a, b):
        run_cli("members", "add", peer.directory, "r2", *options)
    wait_until(lambda: get_relays(a) == {"b": "r2"})
    wait_for_progress(a, b, r0, r2)
    kill_peer(r0)
    wait_for_progress(a, b, r2)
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


def test_members_with_closed_ports_use_a_relay_until_a_port_opens(deployment):
    addresses = {name: reserve_address() for name in "rab"}
    deployment.run_init(*(f"--peer={name}={address}" for name, address in addresses.items()))
    ports = {address: int(address.rpartition(":")[2]) for address in addresses.values()}
    open_ports = {addresses["r"]: ports[addresses["r"]]}
    proxy = deployment.cleanups.enter_context(serve_proxy(open_ports))
    r, a, b = (deployment.start_peer(name, BURSTMESH_PROXY=proxy.url) for name in "rab")
    wait_until(lambda: get_relays(a) == {"b": "r"})
    wait_for_progress(r, a, b)

    open_ports[addresses["a"]] = ports[addresses["a"]]  # Only the relayed link's callee can use it.
    wait_for_status(a, lambda status: all(m.is_reachable and not m.relay for m in status.members))
    wait_for_progress(r, a, b)
    deployment.check_reference()


def test_link_leaves_a_stopped_relay_before_its_registration_ends(deployment):
    names = {reserve_address(): name for name in ("east", "west")}
    deployment.run_init("--peer=a", "--peer=b", *(f"--relay={n}={a}" for a, n in names.items()))
    relays = {address: deployment.start_relay(name, address) for address, name in names.items()}
    a, b = map(deployment.start_peer, "ab")
    second_choice, first_choice = sorted(names)
    wait_for_progress(a, b)
    wait_until(lambda: get_relays(a) == {"b": first_choice})
    relays[first_choice].send_signal(signal.SIGSTOP)
    wait_until(lambda: get_relays(a) == {"b": second_choice})
    assert "nothing received" not in read_output(a)
    wait_for_progress(a, b)
    relays[first_choice].send_signal(signal.SIGCONT)
    deployment.check_reference()
