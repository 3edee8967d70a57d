"""Links through an HTTP CONNECT proxy. Only the proxy can resolve the name that they dial."""

import asyncio
import base64
import socket
import subprocess
import sys

import pytest

from burstmesh.errors import InputError
from burstmesh.net.proxy import open_proxy_connection
from burstmesh.net.transport import Transport
from tests.net.nodes import CREDENTIALS, PROTOCOL, Node, Note, create_worker, run_on_loop
from tests.support.connect_proxy import ConnectHandler, serve_proxy
from tests.support.links import wait_until

ADDRESS = "b.invalid:443"


@run_on_loop
async def test_member_and_worker_dial_a_peer_through_the_proxy(monkeypatch):
    peer = Node(CREDENTIALS["b"])
    with serve_proxy({ADDRESS: peer.port}) as proxy:
        monkeypatch.setenv("BURSTMESH_PROXY", proxy.url)
        for index, node in enumerate([Node(CREDENTIALS["a"]), create_worker("b")]):
            node.transport.connect(ADDRESS, peer.identity, PROTOCOL, node).send(Note(index), b"x")
        await wait_until(lambda: len(peer.messages) == 2)
        assert (await create_worker("b").connect(create_worker("b", "other"))).is_open
        assert proxy.requested_addresses == [ADDRESS] * 2


@pytest.mark.parametrize(("password", "status"), [("wrong", "407"), ("secret", "403")])
@run_on_loop
async def test_refusal_of_the_proxy_is_the_close_reason(monkeypatch, password, status):
    with serve_proxy({}) as proxy:
        monkeypatch.setenv("BURSTMESH_PROXY", proxy.url.replace("secret", password))
        node = Node(CREDENTIALS["a"])
        link = node.transport.connect(ADDRESS, node.identity, PROTOCOL, node)
        await wait_until(lambda: node.closed)
    assert f"through BURSTMESH_PROXY: {status}" in link.close_reason
    assert password not in link.close_reason
    assert not link.is_refused


@run_on_loop
async def test_standard_proxy_variables_are_ignored(monkeypatch):
    with serve_proxy({}) as proxy:
        for name in ("http_proxy", "https_proxy", "all_proxy"):
            monkeypatch.setenv(name, proxy.url)
            monkeypatch.setenv(name.upper(), proxy.url)
        assert (await Node(CREDENTIALS["a"]).connect(Node(CREDENTIALS["b"]))).is_open
        assert not proxy.requested_addresses


@pytest.mark.parametrize(
    "url",
    ["u:secret@host:1", "https://u:secret@host:1", "http://u:secret@host", "http://[secret:1"],
)
def test_invalid_url_is_refused_without_its_password(monkeypatch, url):
    monkeypatch.setenv("BURSTMESH_PROXY", url)
    with pytest.raises(InputError, match="BURSTMESH_PROXY: expected http://") as error:
        Transport(CREDENTIALS["a"])
    assert "secret" not in str(error.value)


@run_on_loop
async def test_reason_phrase_of_the_proxy_is_escaped(monkeypatch):
    monkeypatch.setitem(ConnectHandler.responses, 403, ("H\xf4te \x1b[0m", ""))
    with serve_proxy({}) as proxy, pytest.raises(ConnectionError, match="403 H") as error:
        await open_proxy_connection(proxy.url, ADDRESS)
    assert str(error.value).isascii() and str(error.value).isprintable()


async def start_scripted_proxy(segments, requests):
    """Return a server that sends `segments` separately, and then echoes."""

    async def serve_client(reader, writer):
        requests.append(await reader.readuntil(b"\r\n\r\n"))
        for segment in segments:
            writer.write(segment)
            await asyncio.sleep(0.05)
        if segments:
            writer.write(await reader.read(100))
        writer.close()

    return await asyncio.start_server(serve_client, "127.0.0.1", 0)


async def check_tunnel(segments, authority="127.0.0.1", address=ADDRESS):
    """Return the request that has opened a tunnel whose first bytes are the remote's."""
    requests, loop = [], asyncio.get_running_loop()
    async with await start_scripted_proxy(segments, requests) as server, asyncio.timeout(60):
        url = f"http://{authority}:{server.sockets[0].getsockname()[1]}"
        with await open_proxy_connection(url, address) as tunnel:
            await loop.sock_sendall(tunnel, b"echo")
            assert await loop.sock_recv(tunnel, 100) == b"echo"
    return requests[0]


@pytest.mark.parametrize(
    "segments",
    [
        [b"HTTP/1.0 200 Connection established\r\n", b"Proxy-agent: mock\r\n\r\n"],
        [b"HTTP/1.1 2", b"00 OK\r\n\r", b"\n"],
        [b"HTTP/1.0 200\n", b"\n"],
        [b"HTTP/1.1 100 Continue\r\n\r\nHTTP/1.1 204 OK\r\n", b"\r\n"],
    ],
)
@run_on_loop
async def test_tunnel_starts_after_the_empty_line_of_the_reply(segments):
    request = await check_tunnel(segments, address="[::1]:443")
    assert request.startswith(b"CONNECT [::1]:443 HTTP/1.1\r\nHost: [::1]:443\r\n")
    assert b"Authorization" not in request


@pytest.mark.parametrize(
    ("segments", "expected_text"),
    [([], "closed"), ([b"SSH-2.0\r\n"], "SSH-2.0"), ([b"HTTP/1.1 200" + b" " * 70_000], "exceeds")],
)
@run_on_loop
async def test_malformed_reply_is_an_error_of_the_proxy(segments, expected_text):
    with pytest.raises(ConnectionError, match=f"through BURSTMESH_PROXY: .*{expected_text}"):
        await check_tunnel(segments)


@pytest.mark.parametrize(
    ("login", "expected"),
    [("u:w%C3%B6rd", b"u:w\xc3\xb6rd"), ("u:w%F6:@", b"u:w\xf6:@"), ("u:\xf6", b"u:\xc3\xb6")],
)
@run_on_loop
async def test_login_is_sent_as_its_percent_decoded_bytes(login, expected):
    request = await check_tunnel([b"HTTP/1.1 200 OK\r\n\r\n"], f"{login}@127.0.0.1")
    assert b"\r\nProxy-Authorization: Basic %b\r\n" % base64.b64encode(expected) in request


@run_on_loop
async def test_second_address_of_the_proxy_is_tried(monkeypatch):
    async def resolve_address(host, port):
        assert host == "proxy.invalid"
        return [(socket.AF_INET, closed.getsockname()), (socket.AF_INET, ("127.0.0.1", port))]

    monkeypatch.setattr("burstmesh.net.sockets.resolve_address", resolve_address)
    with socket.socket() as closed:
        closed.bind(("127.0.0.1", 0))
        await check_tunnel([b"HTTP/1.1 200 OK\r\n\r\n"], "proxy.invalid")


@run_on_loop
async def test_link_through_a_local_proxy_has_the_network_address_of_its_host(monkeypatch):
    monkeypatch.setattr("burstmesh.net.link.find_network_host", lambda: "10.9.0.1")
    peer = Node(CREDENTIALS["b"])
    assert (await create_worker("b").connect(peer)).local_host == "127.0.0.1"
    with serve_proxy({ADDRESS: peer.port}) as proxy:
        monkeypatch.setenv("BURSTMESH_PROXY", proxy.url)
        worker = create_worker("b")
        link = worker.transport.connect(ADDRESS, peer.identity, PROTOCOL, worker)
        await wait_until(lambda: worker.opened)
        assert (link.local_host, link.is_same_host) == ("10.9.0.1", False)


INTERFACES = """
for name in first second; do ip link add $name type veth peer name $name-peer; done
for name in lo first first-peer second second-peer; do ip link set $name up; done
"""
TWO_NETWORKS = "ip address add 10.8.0.1/16 dev first; ip address add 10.9.0.1/24 dev second"


@pytest.mark.parametrize(
    ("commands", "expected"),
    [
        ("true", "None"),
        (TWO_NETWORKS, "10.8.0.1"),
        (f"{TWO_NETWORKS}; ip route add default via 10.9.0.2", "10.9.0.1"),
        ("ip address add fd00::1/64 dev first nodad", "fd00::1"),
    ],
)
def test_network_address_is_that_of_the_widest_route(commands, expected):
    command = ["unshare", "--net", "sh", "-ec"]
    if subprocess.run([*command, INTERFACES + commands], capture_output=True).returncode:
        pytest.skip("needs iproute2 and the right to create a network namespace")
    program = "from burstmesh.net import sockets; print(sockets.find_network_host())"
    script = f'{INTERFACES}{commands}; "$0" -c "{program}"'
    assert (
        subprocess.check_output([*command, script, sys.executable], text=True).strip() == expected
    )
