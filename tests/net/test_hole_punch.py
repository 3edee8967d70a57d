"""Direct links between members without an address: on loopback, and through real NATs."""

import contextlib
import dataclasses
import threading
import time

import pytest
import uvloop

from benchmarks.harness import nat
from burstmesh.config.members import Member, format_address
from burstmesh.net import hole_punch, relay_client
from burstmesh.net.handshake import Endpoint
from burstmesh.net.hole_punch import HolePuncher
from burstmesh.peer.mesh_protocol import LINK_TIMEOUT_S
from tests.net.nodes import PROTOCOL, Note, run_on_loop
from tests.net.test_relay import RelayNode
from tests.support import meshes
from tests.support.connect_proxy import serve_proxy
from tests.support.links import wait_until

needs_namespaces = pytest.mark.skipif(not nat.is_supported(), reason="needs root and nftables")


class PunchingNode(RelayNode):
    def __init__(self, name, is_enabled=True):
        super().__init__(name, protocol=dataclasses.replace(PROTOCOL, timeout_s=LINK_TIMEOUT_S))
        self.puncher = HolePuncher(self.transport, self.client, is_enabled)

    def handle_open(self, link):
        self.opened.append(link)
        self.links[link.remote.name] = link

    def is_punched(self, name):
        return (link := self.links.get(name)) and link.is_open and link.is_punched


def join_nodes(*nodes):
    for node in nodes:
        node.set_members(*nodes)
    return nodes


def create_punching_nodes():
    return join_nodes(*map(PunchingNode, ("relay", "a", "b")))


@run_on_loop
async def test_replacement_under_load_delivers_every_message_once():
    _, a, b = create_punching_nodes()
    relayed = await a.dial_member("b")
    await wait_until(lambda: b.links)
    sent_count, moved_bytes, payload = 0, 0, bytes(100_000)
    handle_open = a.handle_open

    def fill_queue():
        """The relayed link always has a backlog."""
        nonlocal sent_count
        if a.links["b"] is relayed:
            for node, name in ((a, "b"), (b, "a")):
                node.links[name].send(Note(sent_count), payload, fill_queue if node is a else None)
                node.links[name].send(Note(sent_count + 1))
            sent_count += 2

    def record_open(link):
        nonlocal moved_bytes
        moved_bytes = link.queued_bytes
        handle_open(link)

    received = {a: [], b: []}
    for node, indices in received.items():
        node.handle_message = lambda _, note, __, indices=indices: indices.append(note.index)
    a.handle_open = record_open
    for _ in range(400):
        fill_queue()
    await wait_until(lambda: a.is_punched("b") and b.is_punched("a"))
    await wait_until(lambda: all(len(indices) >= sent_count for indices in received.values()))
    assert moved_bytes > 0
    assert sorted(received[a]) == sorted(received[b]) == list(range(sent_count))
    assert [link.is_open for link in a.opened + b.opened] == [True] * 4


@run_on_loop
async def test_broken_link_falls_back_at_once_and_is_punched_again_with_backoff():
    _, a, b = create_punching_nodes()
    relayed = await a.dial_member("b")
    for _ in range(2):
        await wait_until(lambda: a.is_punched("b") and b.is_punched("a"))
        b.links["a"].close()
        await wait_until(lambda: a.links["b"] is relayed and b.links["a"].relay_name)
    assert [link.is_punched for link in a.opened] == [False, True, False, True, False]
    await wait_until(lambda: a.client.get_punch_backoff("b").retry_time > time.monotonic())
    relayed.send(Note(1))
    await wait_until(lambda: b.messages)


@run_on_loop
async def test_attempts_whose_circuits_the_relay_refuses_cause_no_backoff(monkeypatch):
    """A relay refuses a lab whose NAT has restarted, until that lab has registered again."""
    monkeypatch.setattr(hole_punch, "REDIAL_DELAY_S", 0)
    monkeypatch.setattr(relay_client, "MIN_BACKOFF_S", relay_client.MAX_BACKOFF_S)
    relay, a, b = create_punching_nodes()
    await a.dial_member("b")
    await wait_until(lambda: a.is_punched("b") and b.is_punched("a"))
    refused_names, accept_request = [], relay.transport.on_circuit_request
    relay.transport.on_circuit_request = lambda name, *_: refused_names.append(name) or "refused"
    a.links["b"].close()
    backoff = a.client.get_punch_backoff("b")
    await wait_until(lambda: len(refused_names) > 10 or backoff.retry_time > time.monotonic())
    assert len(refused_names) > 10
    relay.transport.on_circuit_request = accept_request
    await wait_until(lambda: a.is_punched("b") and b.is_punched("a"))


@run_on_loop
async def test_punched_link_outlives_its_relay_and_gets_another_standby():
    *relays, a, b = join_nodes(*map(PunchingNode, ("relay0", "relay1", "a", "b")))
    relay_name = (await a.dial_member("b")).relay_name
    await wait_until(lambda: a.is_punched("b") and b.is_punched("a"))
    direct = a.links["b"]
    used, other = sorted(relays, key=lambda relay: relay.member.name != relay_name)
    used.transport.close()
    await wait_until(lambda: a.has_standby(other.member.name) and b.has_standby(other.member.name))
    assert a.links["b"] is direct and direct.is_open


@pytest.mark.parametrize("name", ["a", "b"])
@pytest.mark.parametrize("setting", ["hole_punching = false", "BURSTMESH_PROXY"])
@run_on_loop
async def test_no_syn_is_sent_if_either_lab_opts_out(monkeypatch, name, setting):
    monkeypatch.setattr(hole_punch._Port, "poll_connection", lambda _: pytest.fail("a SYN"))
    relay, other = PunchingNode("relay"), PunchingNode("b" if name == "a" else "a")
    with serve_proxy({relay.member.address: relay.port}) as proxy:
        if is_proxied := setting == "BURSTMESH_PROXY":
            monkeypatch.setenv(setting, proxy.url)
        own = PunchingNode(name, is_enabled=is_proxied)
        a, b = sorted(join_nodes(relay, own, other)[1:], key=lambda node: node.member.name)
        link = await a.dial_member("b")
        await wait_until(lambda: a.client.get_punch_backoff("b").retry_time > time.monotonic())
        await wait_until(lambda: setting in b.puncher.errors.get("a", ""))
        assert a.puncher.errors == {"b": f"hole punching is off, since {name} sets {setting}"}
        assert link.is_open and a.opened == [link]
        for node in (relay, a, b):
            node.transport.close()


@pytest.mark.parametrize(
    ("host", "expected_error"),
    [("0.0.0.0", "no address of another lab"), ("::1", "IPv6"), ("lab.invalid", "IPv4 or IPv6")],
)
@run_on_loop
async def test_invalid_offer_gets_no_syn(monkeypatch, host, expected_error):
    _, a, b = create_punching_nodes()

    async def observe_endpoint(_):
        return Endpoint(host, 7000)

    a.transport.observe_endpoint = observe_endpoint
    monkeypatch.setattr(hole_punch._Port, "poll_connection", lambda _: pytest.fail("a SYN"))
    link = await a.dial_member("b")
    await wait_until(lambda: expected_error in b.puncher.errors.get("a", ""))
    assert link.is_open


@contextlib.contextmanager
def link_hosts(relay_host, *hosts):
    """Run the nodes "relay", "a" and "b" on those hosts, each with a thread, and dial b from a."""
    nodes, barrier, is_stopped = {}, threading.Barrier(3), threading.Event()

    async def run_node(name, host):
        node = nodes[name] = PunchingNode(name)
        if name == "relay":
            address = format_address(host.address, 7000)
            node.transport.listen(address)
            node.member = Member(name=name, address=address, certificate=node.member.certificate)
        barrier.wait()
        node.set_members(*nodes.values())
        if name == "a":
            await node.dial_member("b")
        await wait_until(is_stopped.is_set, timeout_s=None)
        for part in (node.puncher, node.client, node.transport):
            part.close()

    def run_thread(name, host):
        host.namespace.enter()
        uvloop.run(run_node(name, host))

    arguments = zip(("relay", "a", "b"), (relay_host, *hosts), strict=True)
    threads = [threading.Thread(target=run_thread, args=item) for item in arguments]
    for thread in threads:
        thread.start()
    try:
        meshes.wait_until(lambda: len(nodes) == 3)
        yield nodes["a"], nodes["b"]
    finally:
        is_stopped.set()
        for thread in threads:
            thread.join()


def wait_for_punched_link(a, b):
    meshes.wait_until(lambda: a.is_punched("b") and b.is_punched("a"))


@needs_namespaces
@pytest.mark.parametrize(
    ("ip_version", "first_kind", "second_kind"),
    [
        *((4, kind, kind) for kind in nat.ROUTER_KINDS if kind != "symmetric NAT"),
        (4, "resetting NAT", "rejecting firewall"),
        (4, "resetting firewall", "dropping NAT"),
        (6, "dropping firewall", "dropping firewall"),
        (6, "resetting firewall", "rejecting firewall"),
        (6, "resetting NAT", "resetting NAT"),
    ],
)
def test_link_is_punched_through(ip_version, first_kind, second_kind):
    with nat.Internet(ip_version) as internet:
        hosts = [internet.add_host(internet.add_router(k)) for k in (first_kind, second_kind)]
        with link_hosts(internet.add_host(), *hosts) as (a, b):
            wait_for_punched_link(a, b)


@needs_namespaces
def test_ttl_varies_until_it_passes_the_routers_inside_a_lab():
    with nat.Internet() as internet:
        router = internet.add_router("resetting NAT")
        for _ in range(3):
            router = internet.add_host(router).namespace
        hosts = internet.add_host(internet.add_router("resetting NAT")), internet.add_host(router)
        with link_hosts(internet.add_host(), *hosts) as (a, b):
            wait_for_punched_link(a, b)
            assert a.puncher._failure_counts["b"] >= 1


@needs_namespaces
def test_labs_behind_one_nat_use_their_local_addresses():
    with nat.Internet() as internet:
        router = internet.add_router("symmetric NAT")
        hosts = [internet.add_host(router) for _ in range(2)]
        with link_hosts(internet.add_host(), *hosts) as (a, b):
            wait_for_punched_link(a, b)
            assert a.links["b"].streams[0].connection.socket.getpeername()[0] == hosts[1].address


@needs_namespaces
def test_symmetric_nat_keeps_its_relay_and_is_named_as_the_cause():
    with nat.Internet() as internet:
        kinds = "dropping NAT", "symmetric NAT"
        hosts = [internet.add_host(internet.add_router(kind)) for kind in kinds]
        with link_hosts(internet.add_host(), *hosts) as (a, b):
            for node, name in ((a, "b"), (b, "a")):
                meshes.wait_until(lambda n=node, m=name: "symmetric" in n.puncher.errors.get(m, ""))
            assert [(link.relay_name, link.is_open) for link in a.opened] == [("relay", True)]


@needs_namespaces
def test_keepalives_outlast_a_nat_that_forgets_idle_connections():
    idle_timeout_s = 10
    with nat.Internet() as internet:
        routers = [internet.add_router("dropping NAT") for _ in range(2)]
        for router in routers:
            nat.write_sysctl(
                router, "netfilter/nf_conntrack_tcp_timeout_established", idle_timeout_s
            )
        with link_hosts(internet.add_host(), *map(internet.add_host, routers)) as (a, b):
            wait_for_punched_link(a, b)
            time.sleep(1.5 * idle_timeout_s)
            link = a.links["b"]
            link.loop.call_soon_threadsafe(link.send, Note(1), b"payload")
            meshes.wait_until(lambda: b.messages)
            assert link.is_punched and link.is_open
