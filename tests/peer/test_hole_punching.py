"""Peers behind real NATs train over punched links, and equal the reference."""

import subprocess

import pytest

from benchmarks.harness import nat
from tests.support.deployment import get_relays
from tests.support.meshes import wait_until
from tests.support.running_peers import get_status, kill_peer, wait_for_progress, wait_for_status
from tests.support.runs import run_cli

pytestmark = pytest.mark.skipif(not nat.is_supported(), reason="needs root and nftables")


def list_punched(peer):
    members = status.members if (status := get_status(peer)) else []
    return [member.name for member in members if member.is_reachable and member.is_punched]


def start_labs(deployment, kinds):
    """Return the standalone relays by address, and the peers and their routers by name."""
    internet = deployment.cleanups.enter_context(nat.Internet())
    routers = {name: internet.add_router(kind) for name, kind in kinds.items()}
    hosts = {name: internet.add_host(routers.get(name)) for name in (*kinds, "east", "west")}
    deployment.command_prefixes = {n: host.namespace.command_prefix for n, host in hosts.items()}
    addresses = {name: f"{hosts[name].address}:7000" for name in ("east", "west")}
    options = (f"--relay={name}={address}" for name, address in addresses.items())
    deployment.run_init(*(f"--peer={name}" for name in kinds), *options)
    relays = {address: deployment.start_relay(name, address) for name, address in addresses.items()}
    return relays, {name: deployment.start_peer(name) for name in kinds}, routers


def test_nats_restart_and_a_relay_is_killed_during_training(deployment):
    kinds = {"a": "dropping NAT", "b": "resetting NAT", "c": "symmetric NAT"}
    relays, peers, routers = start_labs(deployment, kinds)
    a, b, c = peers.values()
    wait_until(lambda: list_punched(a) == ["b"] and get_relays(a).keys() == {"c"})
    wait_for_progress(a, b, c)
    wait_until(lambda: "may be symmetric" in run_cli("status", a.directory, "--links").stdout)
    assert "link to b: direct, by hole punching" in run_cli("doctor", a.directory).stdout

    kill_peer(relays[address := get_relays(a)["c"]])
    wait_until(lambda: get_relays(a).get("c", address) != address)
    wait_for_progress(a, b, c)
    for router in routers.values():
        nat.forget_connections(router)
    wait_until(lambda: not list_punched(a))
    wait_for_progress(a, b, c)
    wait_until(lambda: list_punched(a) == ["b"] and list_punched(b) == ["a"])
    wait_for_progress(a, b, c)
    deployment.check_reference()


def test_blocked_direct_path_falls_back_to_the_relay_before_the_link_times_out(deployment):
    _, peers, routers = start_labs(deployment, dict.fromkeys("ab", "dropping firewall"))
    a, b = peers.values()
    wait_until(lambda: list_punched(a) == ["b"] and list_punched(b) == ["a"])
    wait_for_progress(a, b)
    rule = "insert rule inet router forward tcp sport > 7000 tcp dport > 7000 drop"
    nat.run_in_namespace(routers["b"], "nft", rule)
    wait_until(lambda: get_relays(a) and get_relays(b))
    wait_for_progress(a, b)
    outputs = [peer.read_output() for peer in (a, b)]
    assert all(
        "closing the silent link" in text
        and "to relay" not in text.partition("closing the silent")[2]
        for text in outputs
    )
    wait_until(lambda: "no SYN has passed" in (get_status(b).members[0].punch_error or ""))
    deployment.check_reference()


def test_link_is_replaced_before_its_timeout_if_a_nat_forgets_one_stream(deployment):
    _, peers, routers = start_labs(deployment, dict.fromkeys("ab", "dropping NAT"))
    a, b = peers.values()
    wait_until(lambda: list_punched(a) == ["b"] and list_punched(b) == ["a"])
    wait_for_progress(a, b)
    command = [*deployment.command_prefixes["a"], "ss", "-Htn", "state", "established"]
    rows = map(str.split, subprocess.check_output(command, text=True).splitlines())
    port = next(
        local.rpartition(":")[2]
        for *_, local, remote in rows
        if remote.startswith("198.") and not remote.endswith(":7000")
    )
    nat.forget_connections(routers["a"], "--sport", port)
    wait_until(lambda: any("closing the silent link" in peer.read_output() for peer in (a, b)))
    wait_until(lambda: list_punched(a) == ["b"] and list_punched(b) == ["a"])
    wait_for_progress(a, b)
    assert not any("nothing received" in peer.read_output() for peer in (a, b))
    deployment.check_reference()


def test_members_with_closed_ports_punch_until_a_port_opens(deployment):
    internet = deployment.cleanups.enter_context(nat.Internet())
    routers = {name: internet.add_router("dropping firewall") for name in "ab"}
    hosts = {name: internet.add_host(routers.get(name)) for name in "rab"}
    deployment.command_prefixes = {n: host.namespace.command_prefix for n, host in hosts.items()}
    deployment.run_init(*(f"--peer={name}={host.address}:7000" for name, host in hosts.items()))
    r, a, b = (deployment.start_peer(name, worker_count=int(name == "r")) for name in "rab")
    wait_until(lambda: list_punched(a) == ["b"] and list_punched(b) == ["a"])
    wait_for_progress(r, a, b)
    nat.run_in_namespace(routers["a"], "nft", "flush ruleset")
    wait_for_status(
        a, lambda s: all(m.is_reachable and not (m.relay or m.is_punched) for m in s.members)
    )
    wait_for_progress(r, a, b)
    deployment.check_reference()
