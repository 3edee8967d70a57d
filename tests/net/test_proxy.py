"""Links through an HTTP CONNECT proxy. Only the proxy can resolve the name that they dial."""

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
