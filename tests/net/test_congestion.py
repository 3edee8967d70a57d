"""Each link's congestion control, and the streams that packet loss adds."""

import asyncio
import socket
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from types import SimpleNamespace

import pytest

from benchmarks.cliffs.wan import Wan, WanSettings
from burstmesh.mesh.messages import LinkReport, SpeedReport
from burstmesh.net import sockets
from burstmesh.peer import stream_scaler
from tests.net.nodes import CREDENTIALS, Node, Note, run_on_loop
from tests.net.test_hole_punch import create_punching_nodes, needs_namespaces
from tests.net.test_relay import create_nodes
from tests.support.links import wait_until

CONGESTION_OPTION = (socket.IPPROTO_TCP, socket.TCP_CONGESTION)


def get_algorithm(connection):
    return connection.getsockopt(*CONGESTION_OPTION, 16).rstrip(b"\0").decode()


def require_bbr():
    with socket.socket() as unused, suppress(OSError):
        return unused.setsockopt(*CONGESTION_OPTION, b"bbr")
    pytest.skip("BBR is not allowed")


@pytest.mark.parametrize("is_long_path", [False, True])
@run_on_loop
async def test_only_long_paths_use_bbr_whatever_the_other_members_are(monkeypatch, is_long_path):
    require_bbr()
    monkeypatch.setattr(sockets, "_MIN_BBR_RTT_S", 0 if is_long_path else 1000)
    monkeypatch.setattr(sockets, "_MAX_RENO_RTT_S", 1000)
    relay, a, b = create_nodes("relay", "a", "b")
    await a.dial_member("b")
    await a.connect(relay, 1)
    for link in a.opened + b.opened + relay.opened:
        for stream in link.streams.values():
            assert (get_algorithm(stream.connection.socket) == "bbr") == is_long_path


@pytest.mark.parametrize("route", ["direct", "relayed", "punched"])
@run_on_loop
async def test_added_streams_carry_payloads_in_both_directions(route):
    relay, a, b = create_punching_nodes() if route == "punched" else create_nodes("relay", "a", "b")
    if route == "direct":
        await a.connect(b := relay, 1)
    else:
        await a.dial_member("b")
    await wait_until(lambda: route != "punched" or (a.is_punched("b") and b.is_punched("a")))
    await wait_until(lambda: b.links)
    links = a.links[b.member.name], b.links["a"]
    async with asyncio.timeout(60):
        while route == "punched" and not a.puncher._attempts["b", True].done():
            await asyncio.sleep(0.01)
    (a.puncher if route == "punched" else a.transport).add_streams(links[0], 2)
    await wait_until(lambda: all(len(link.streams) == 4 for link in links))
    payload, sent_count = bytes(range(256)) * 8192, 0
    while not all(
        s.reader.byte_count > len(payload) for k in links for i, s in k.streams.items() if i
    ):
        for link in links * 16:
            link.send(Note(0), payload)
        sent_count += 16
        await wait_until(lambda count=sent_count: len(a.messages) == len(b.messages) == count)
        assert sent_count < 200
    assert all(message == (Note(0), payload) for message in a.messages + b.messages)


@run_on_loop
async def test_stream_that_cannot_be_added_leaves_its_link_open():
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link = await a.connect(b, 31)
    await asyncio.gather(*a.transport.add_streams(link, 2))
    assert "not a valid Hello" in b.transport.refusals["a"]
    assert len(link.streams) == 33
    link.send(Note(1), b"payload")
    await wait_until(lambda: b.messages)


@run_on_loop
async def test_dialling_end_doubles_the_streams_while_the_other_end_is_limited(monkeypatch):
    monkeypatch.setattr(stream_scaler, "is_limited_by_loss", lambda _: True)
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link, heartbeat = (
        await a.connect(b, 3),
        SimpleNamespace(links=LinkReport(), speed=SpeedReport()),
    )
    own = SimpleNamespace(name="a", reachable={"b": heartbeat}, get_link=lambda _: link)
    other = SimpleNamespace(name="b", reachable={"a": heartbeat}, get_link=lambda _: b.opened[0])
    added_counts = []
    network = SimpleNamespace(add_streams=lambda _, count: added_counts.append(count))
    scalers = [stream_scaler.StreamScaler(neighbors, network) for neighbors in (other, own)]
    for expected_counts in ([], [3, 6, 4]):
        for scaler in scalers * 10 * stream_scaler.LIMITED_TICK_COUNT:
            scaler.handle_tick()
            heartbeat.links = LinkReport(loss_limited_names=other.loss_limited_names)
        assert added_counts == expected_counts
        b.opened[0].send(Note(0), b"backlog")


@needs_namespaces
@pytest.mark.parametrize("algorithm", ["cubic", "bbr"])
def test_loss_on_a_long_path_limits_only_cubic(tmp_path, algorithm):
    require_bbr()

    def create_socket(host):
        with ThreadPoolExecutor(1, initializer=host.namespace.enter) as executor:
            return stack.enter_context(executor.submit(socket.socket).result())

    with ExitStack() as stack:
        wan = Wan(stack, tmp_path, 2, WanSettings(megabits_per_s=20, round_trip_s=0.1))
        hosts = [site.add_host(None) for site in wan.sites]
        sender, listener = map(create_socket, hosts)
        listener.bind((hosts[1].address, 7000))
        listener.listen()
        sender.setsockopt(*CONGESTION_OPTION, algorithm.encode())
        sender.connect(listener.getsockname())
        receiver = stack.enter_context(listener.accept()[0])
        assert not sockets.is_limited_by_loss(sender)
        wan.set_loss(0.02)
        threading.Thread(target=sender.sendall, args=[bytes(700_000)], daemon=True).start()
        samples, byte_count = [], 0
        while byte_count < 700_000:
            byte_count += len(receiver.recv(1 << 16))
            samples.append(sockets.is_limited_by_loss(sender))
        assert any(samples) == (algorithm == "cubic")
