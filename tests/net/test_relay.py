"""Links through relays, on one event loop."""

import asyncio
import dataclasses
import itertools
import os
import ssl
from collections import Counter

import pytest

from burstmesh.config.members import Member
from burstmesh.net import relay_client, relay_server
from burstmesh.net.credential import parse_token
from burstmesh.net.handshake import CircuitRequest
from burstmesh.net.identity import create_member_credential, issue_worker_token
from burstmesh.net.relay_client import RelayClient
from burstmesh.net.relay_protocol import RELAY_TIMEOUT_S, create_relay_protocol
from burstmesh.net.relay_server import MAX_CIRCUITS_PER_PAIR, RelayServer
from burstmesh.net.transport import Transport
from tests.net.nodes import PROTOCOL, Node, Note, run_on_loop
from tests.support.links import wait_until


@pytest.fixture(autouse=True)
def shorten_poll_interval(monkeypatch):
    monkeypatch.setattr(relay_client, "POLL_INTERVAL_S", 0.05)


class RelayNode(Node):
    def __init__(self, name, fork_id="", standalone_addresses=(), protocol=PROTOCOL):
        super().__init__(credential := create_member_credential(name), protocol)
        address = f"127.0.0.1:{self.port}" if name.startswith("relay") else None
        self.member = Member(name=name, address=address, certificate=credential.certificate)
        self.server = RelayServer(self.transport, create_relay_protocol(fork_id))
        self.client = RelayClient(
            self.transport, create_relay_protocol(fork_id), standalone_addresses
        )
        self.links = {}

    def set_members(self, *nodes):
        members = [node.member for node in nodes]
        self.transport.set_members(members)
        self.client.set_members(members, 0)

    def handle_open(self, link):
        super().handle_open(link)
        if previous := self.links.get(link.remote.name):
            previous.close()
        self.links[link.remote.name] = link

    def has_standby(self, relay_name):
        links = (link for link in self.transport._links if link.is_standby and link.is_open)
        return any(link.relay_name == relay_name for link in links)

    async def dial_member(self, name):
        """Return the first link for which a relay was available, once it is open or closed."""
        async with asyncio.timeout(60):
            while not (link := self.client.connect(name, self.protocol, self, 1)).relay_name:
                await asyncio.sleep(0.01)
        await wait_until(lambda: link.is_open or link.close_reason)
        return link


def create_nodes(*names):
    nodes = [RelayNode(name) for name in names]
    for node in nodes:
        node.set_members(*nodes)
    return nodes


def request_circuit(transport, relay, name):
    return transport.open_circuit(relay.member.address, CircuitRequest(name, os.urandom(16)))


def intercept_forwarded_data(monkeypatch, transform):
    """Only a relay calls `sock_sendall`."""
    loop_type = type(asyncio.get_running_loop())
    send_all = loop_type.sock_sendall
    monkeypatch.setattr(
        loop_type, "sock_sendall", lambda loop, sock, data: send_all(loop, sock, transform(data))
    )


@run_on_loop
async def test_relay_forwards_both_directions_and_sees_no_plaintext(monkeypatch):
    forwarded = []
    intercept_forwarded_data(monkeypatch, lambda data: forwarded.append(data) or data)
    relay, a, b = create_nodes("relay", "a", "b")
    payload = b"plaintext" * 300_000
    (await a.dial_member("b")).send(Note(1), payload)
    await wait_until(lambda: b.messages)
    b.links["a"].send(Note(2), payload)
    await wait_until(lambda: a.messages)
    assert (a.messages, b.messages) == ([(Note(2), payload)], [(Note(1), payload)])
    assert [link.get_statistics().relay_name for link in a.opened + b.opened] == ["relay"] * 2
    assert sum(map(len, forwarded)) > 2 * len(payload)
    assert b"plaintext" not in b"".join(forwarded)
    assert not relay.opened


@run_on_loop
async def test_outsider_and_worker_are_refused():
    relay, a, b = create_nodes("relay", "a", "b")
    link = await a.dial_member("b")
    outsider = RelayNode("a")
    outsider.set_members(relay, outsider, b)
    await wait_until(lambda: outsider.client.errors)
    assert "certificate is not accepted" in relay.transport.refusals["127.0.0.1"]
    tokens = [issue_worker_token(node.transport.credential, "a") for node in (relay, a)]
    for transport in [outsider.transport, *(Transport(parse_token(token)) for token in tokens)]:
        with pytest.raises((ssl.SSLError, ConnectionError)):
            await request_circuit(transport, relay, "b")
    assert link.is_open


@run_on_loop
async def test_removed_member_loses_its_circuits_and_is_refused():
    relay, a, b, c = create_nodes("relay", "a", "b", "c")
    removed_links = [await a.dial_member("b"), await c.dial_member("a")]
    kept_link = await b.dial_member("c")
    relay.set_members(relay, b, c)
    await wait_until(lambda: all(link.close_reason for link in removed_links))
    with pytest.raises((ssl.SSLError, ConnectionError)):
        await request_circuit(a.transport, relay, "b")
    with pytest.raises(ConnectionError, match="'a' is not registered"):
        await request_circuit(b.transport, relay, "a")
    assert kept_link.is_open


@run_on_loop
async def test_member_refuses_a_removed_one_that_the_relay_still_admits():
    relay, a, b, c = create_nodes("relay", "a", "b", "c")
    b.set_members(relay, b, c)
    assert (await a.dial_member("b")).close_reason
    await wait_until(lambda: b.transport.refusals)
    assert "certificate is not accepted" in b.transport.refusals["relay relay"]
    assert not b.opened


@run_on_loop
async def test_member_of_another_fork_is_refused():
    relay, a, b = RelayNode("relay"), RelayNode("a", fork_id="1"), RelayNode("b")
    for node in (relay, a):
        node.set_members(relay, a, b)
    await wait_until(lambda: a.client.errors)
    link = a.client.connect("b", PROTOCOL, a)
    await wait_until(lambda: link.close_reason)
    assert "fork_id differs" in link.close_reason


@pytest.mark.parametrize(
    "damage_data",
    [lambda data: data[:-1] + bytes([data[-1] ^ 1]), lambda data: data * 2, lambda data: data[1:]],
    ids=["corrupt", "repeat", "drop"],
)
@run_on_loop
async def test_damaged_bytes_are_never_delivered_and_the_link_moves(monkeypatch, damage_data):
    faults = []
    intercept_forwarded_data(
        monkeypatch, lambda data: faults.pop()(data) if faults and len(data) > 1000 else data
    )
    _, _, a, b = create_nodes("relay-0", "relay-1", "a", "b")
    await a.dial_member("b")
    await wait_until(lambda: a.links["b"].relay_name == "relay-1")
    link, payload = a.links["b"], os.urandom(5000)
    for index in (0, 2):
        assert link.relay_name == "relay-1"
        faults.append(damage_data)
        link.send(Note(index), payload)
        await wait_until(lambda: not faults)
        link.send(Note(index + 1), payload)
        await wait_until(lambda link=link: link.close_reason)
        link = await a.dial_member("b")
    assert link.is_open and link.relay_name == "relay-0"
    intact_indexes = (0, 2) if damage_data(payload).startswith(payload) else ()
    assert b.messages == [(Note(index), payload) for index in intact_indexes]


@run_on_loop
async def test_links_spread_evenly_and_move_to_a_relay_that_starts_late():
    nodes = create_nodes("relay-0", "relay-1", "relay-2", *"abcdef")
    nodes[2].transport.set_members([])
    pairs = [(node, other.member.name) for node, other in itertools.combinations(nodes[3:], 2)]

    def count_links():
        return Counter(n.links[name].relay_name for n, name in pairs if n.links[name].is_open)

    for node, name in pairs:
        await node.dial_member(name)
    assert "relay-2" not in count_links()
    nodes[2].set_members(*nodes)
    await wait_until(lambda: list(count_links().values()) == [5, 5, 5])


@run_on_loop
async def test_link_leaves_a_relay_that_is_no_longer_a_member():
    kept_relay, _, a, b = create_nodes("relay-0", "relay-1", "a", "b")
    await a.dial_member("b")
    await wait_until(lambda: a.links["b"].relay_name == "relay-1")
    a.set_members(kept_relay, a, b)
    await wait_until(lambda: a.links["b"].close_reason)
    assert (await a.dial_member("b")).relay_name == "relay-0"


@run_on_loop
async def test_link_leaves_a_relay_that_forwards_nothing(monkeypatch):
    _, _, a, _ = create_nodes("relay-0", "relay-1", "a", "b")
    await a.dial_member("b")
    await wait_until(lambda: a.links["b"].relay_name == "relay-1")
    with monkeypatch.context() as patches:
        intercept_forwarded_data(patches, lambda data: b"")
        for _ in range(2):
            link = a.client.connect("b", dataclasses.replace(PROTOCOL, timeout_s=0.3), a)
            await wait_until(lambda link=link: link.close_reason)
            assert (link.relay_name, link.close_reason) == ("relay-1", "connecting timed out")
    link = await a.dial_member("b")
    assert link.is_open and link.relay_name == "relay-0"


async def open_link_with_standby():
    """Return the relays and two members, who open no further circuit."""
    relays, (a, b) = (nodes := create_nodes("relay-0", "relay-1", "a", "b"))[:2], nodes[2:]
    await a.dial_member("b")
    await wait_until(lambda: a.links["b"].relay_name == "relay-1" and a.links["b"].is_open)
    await wait_until(lambda: all(node.has_standby("relay-0") for node in (a, b)))
    b.transport.accept_circuit = lambda *arguments: None
    return relays, a, b


@run_on_loop
async def test_standby_replaces_the_link_of_an_ended_relay_without_a_new_circuit():
    relays, a, b = await open_link_with_standby()
    assert not any(link.is_standby for link in a.opened + b.opened + a.closed + b.closed)
    relays[1].transport.close()
    await wait_until(lambda: a.links["b"].relay_name == b.links["a"].relay_name == "relay-0")
    b.links["a"].send(Note(1), b"payload")
    await wait_until(lambda: a.messages == [(Note(1), b"payload")])


@run_on_loop
async def test_first_message_activates_a_standby_whose_end_has_seen_no_failure(monkeypatch):
    relays, a, b = await open_link_with_standby()
    monkeypatch.setattr(relays[1].server, "_close_circuit", lambda *arguments: None)
    silent_link = b.links["a"]
    a.links["b"].abort("the relay is silent")
    await wait_until(lambda: a.links["b"].relay_name == "relay-0")
    assert silent_link.is_open
    a.links["b"].send(Note(1))
    await wait_until(lambda: b.messages)
    assert b.links["a"].relay_name == "relay-0"


@run_on_loop
async def test_direct_link_ends_the_standby():
    _, a, b = await open_link_with_standby()
    direct_link = await a.connect(b)
    await wait_until(lambda: not any(node.has_standby("relay-0") for node in (a, b)))
    direct_link.send(Note(1))
    await wait_until(lambda: b.messages)
    assert a.links["b"] is direct_link and not b.links["a"].relay_name


def answer_without_reading(node):
    """Return the tasks that hold the sockets with which `node` answers from now on."""
    tasks = []
    node.transport.accept_circuit = lambda _, address, answer: tasks.append(
        asyncio.create_task(node.transport.open_circuit(address, answer))
    )
    return tasks


@run_on_loop
async def test_receiver_that_does_not_read_blocks_its_sender():
    relay, a, b = create_nodes("relay", "a", "b")
    await a.dial_member("b")
    answers, loop = answer_without_reading(b), asyncio.get_running_loop()
    with await request_circuit(a.transport, relay, "b") as sender, await answers[0] as receiver:
        sent_bytes = blocked_count = 0
        while blocked_count < 50:
            try:
                sent_bytes, blocked_count = sent_bytes + sender.send(bytes(1 << 18)), 0
            except BlockingIOError:
                blocked_count += 1
            await asyncio.sleep(0.002)
            assert sent_bytes < 1 << 28, "more than the buffers of four sockets hold"
        while sent_bytes:
            data = await loop.sock_recv(receiver, 1 << 20)
            assert data
            sent_bytes -= len(data)


@run_on_loop
async def test_relay_with_its_own_backlog_pauses_payloads_but_not_messages(monkeypatch):
    monkeypatch.setattr(relay_server, "YIELD_S", 1000)
    relay, a, b = create_nodes("relay", "a", "b")
    relay.server.has_own_backlog = True
    link = await a.dial_member("b")
    link.send(Note(0), bytes(1 << 20))
    await wait_until(lambda: relay.server.forwarded_bytes >= relay_server.YIELD_BYTES)
    for index in range(1, 20):
        link.send(Note(index))
        await wait_until(lambda index=index: (Note(index), b"") in b.messages)
    assert relay.server.forwarded_bytes < 3 * relay_server.YIELD_BYTES


@run_on_loop
async def test_circuits_of_one_pair_are_limited():
    relay, a, b, _ = create_nodes("relay", "a", "b", "c")
    await b.dial_member("a")
    circuits = [
        await request_circuit(a.transport, relay, "b") for _ in range(MAX_CIRCUITS_PER_PAIR)
    ]
    assert "circuits to b are the most" in (await a.dial_member("b")).close_reason
    assert (await a.dial_member("c")).is_open
    for circuit in circuits:
        circuit.close()
    assert (await a.dial_member("b")).is_open


@run_on_loop
async def test_circuit_ends_only_when_both_directions_are_silent(monkeypatch):
    relay, a, b = create_nodes("relay", "a", "b")
    (await a.dial_member("b")).close()
    monkeypatch.setattr(relay_server, "SILENCE_TIMEOUT_FACTOR", 1 / RELAY_TIMEOUT_S)
    loop, answers = asyncio.get_running_loop(), []
    b.transport.accept_circuit = lambda _, address, answer: answers.append(
        asyncio.create_task(b.transport.open_circuit(address, answer))
    )
    with await request_circuit(a.transport, relay, "b") as caller, await answers[0] as callee:
        for _ in range(50):  # 2.5 timeouts
            await loop.sock_sendall(callee, b"x")
            assert await loop.sock_recv(caller, 1) == b"x"
            await asyncio.sleep(0.05)
        assert await asyncio.wait_for(loop.sock_recv(caller, 1), 60) == b""


@pytest.mark.parametrize("host", ["127.0.0.1", "localhost"])
@run_on_loop
async def test_member_among_the_standalone_relays_gets_one_registration(host):
    relay = RelayNode("relay")
    address = f"{host}:{relay.port}"
    a, b = (RelayNode(name, standalone_addresses=[address]) for name in "ab")
    for node in (relay, a, b):
        node.set_members(relay, a, b)
    await wait_until(
        lambda: all("member relay" in n.client.errors.get(address, "") for n in (a, b))
    )
    await wait_until(lambda: a.client.list_relays("b") and b.client.list_relays("a"))
    link = await a.dial_member("b")
    await asyncio.sleep(10 * relay_client.POLL_INTERVAL_S)
    assert link.is_open and link.relay_name == "relay"
