"""One name that does not resolve, or one address that does not answer, delays no other."""

import asyncio
import socket
import threading

from burstmesh.net import sockets
from tests.net.nodes import CREDENTIALS, Node, run_on_loop


def replace_resolver(monkeypatch, resolve_name):
    get_addresses = socket.getaddrinfo

    def resolve_host(host, port, **options):
        if options.get("flags"):
            return get_addresses(host, port, **options)
        return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", item) for item in resolve_name(host)]

    monkeypatch.setattr(socket, "getaddrinfo", resolve_host)


@run_on_loop
async def test_hanging_lookups_delay_no_other_name(monkeypatch):
    released, hanging_names = threading.Event(), []

    def resolve_name(host):
        if host != "healthy.invalid":
            hanging_names.append(host)
            released.wait()
        return [listener.getsockname()]

    with socket.create_server(("127.0.0.1", 0)) as listener:
        replace_resolver(monkeypatch, resolve_name)
        names = [f"offline-{index % 8}.invalid:1" for index in range(40)]
        dials = [asyncio.create_task(sockets.open_connection(name, None)) for name in names]
        await asyncio.sleep(0)
        dials.pop(0).cancel()
        (await sockets.open_connection("healthy.invalid:1", None)).close()
        released.set()
        for connection in await asyncio.gather(*dials):
            connection.close()
    assert len(hanging_names) == 8


@run_on_loop
async def test_second_address_is_tried_while_the_first_is_silent(monkeypatch):
    # A listener whose queue is full drops every further SYN.
    with (
        socket.create_server(("127.0.0.1", 0), backlog=0) as silent,
        socket.create_connection(silent.getsockname()),
        socket.create_server(("127.0.0.1", 0)) as listener,
    ):
        replace_resolver(monkeypatch, lambda _: [silent.getsockname(), listener.getsockname()])
        async with asyncio.timeout(60):
            connection = await sockets.open_connection("member.invalid:1", None)
        with connection:
            assert connection.getpeername() == listener.getsockname()


@run_on_loop
async def test_outbound_link_ends_an_earlier_refusal():
    first, second = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    first.transport.refusals["b"] = "seed differs"
    assert (await first.connect(second)).is_open
    assert not first.transport.refusals
