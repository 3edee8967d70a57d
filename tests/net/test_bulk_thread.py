"""A peer's payloads move on another thread than its event thread."""

import asyncio
import contextlib
import os
import random
import re
import select
import socket
import threading
import time
from functools import partial

import pytest

from burstmesh.net import bulk_thread, openssl
from burstmesh.net.connection import RECORD_BYTES, TlsConnection
from burstmesh.net.frames import HEADER
from burstmesh.net.streams import MAX_UNDELIVERED_BYTES
from tests.net.nodes import CREDENTIALS, Node, Note, create_worker, run_on_loop
from tests.support.links import wait_until

PAYLOAD = os.urandom(1 << 20)
RECORD_ERROR = "BAD_RECORD_MAC|RECORD_LAYER_FAILURE"
"""`ssl` names the last error, and newer versions of OpenSSL add the second."""


def block_event_thread_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.01)


async def open_bulk_link(source, target, bulk_stream_count):
    link = await source.connect(target, bulk_stream_count)
    link.send(Note(-1), PAYLOAD)
    await wait_until(lambda: target.messages and not link.queued_bytes)
    target.messages.clear()
    return link


@pytest.mark.parametrize("bulk_stream_count", [0, 1])
@run_on_loop
async def test_blocked_event_thread_receives_a_bounded_backlog(bulk_stream_count):
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link = await open_bulk_link(a, b, bulk_stream_count)
    for index in range(64):
        link.send(Note(index), PAYLOAD)
    await asyncio.sleep(0)
    block_event_thread_until(lambda: b.opened[0].received_bytes > MAX_UNDELIVERED_BYTES)
    time.sleep(0.2)
    assert b.opened[0].received_bytes < MAX_UNDELIVERED_BYTES + 3 * len(PAYLOAD)
    assert not b.messages
    await wait_until(lambda: len(b.messages) == 64)
    assert b.messages == [(Note(index), PAYLOAD) for index in range(64)]


@run_on_loop
async def test_callbacks_run_on_the_event_thread():
    a, b, threads = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"]), []
    link = await open_bulk_link(a, b, 1)
    b.handle_message = b.handle_close = lambda *_: threads.append(threading.current_thread())
    link.send(Note(0), PAYLOAD, b.handle_message)
    await wait_until(lambda: len(threads) == 2)
    link.close()
    await wait_until(lambda: len(threads) == 3)
    assert set(threads) == {threading.current_thread()}


@run_on_loop
async def test_payloads_leave_by_priority_and_then_in_order():
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link = await a.connect(b, 1)
    for index, priority in enumerate([(2, 0), (1, 7), (1, 3), (2, 0), ()]):
        link.send(Note(index), PAYLOAD, priority=priority)
    await wait_until(lambda: len(b.messages) == 5)
    assert [note.index for note, _ in b.messages] == [4, 2, 1, 0, 3]


@run_on_loop
async def test_workers_start_no_thread():
    threads = set(threading.enumerate())
    await open_bulk_link(create_worker("a"), create_worker("a"), 0)
    assert "bulk" not in {thread.name for thread in set(threading.enumerate()) - threads}


@run_on_loop
async def test_malformed_frame_closes_the_link_after_the_earlier_frames():
    a, worker = Node(CREDENTIALS["a"]), create_worker("a")
    link = await open_bulk_link(worker, a, 0)
    link.streams[0].connection.write(a.protocol.encode_head(Note(1)) + HEADER.pack(1 << 31, 0))
    await wait_until(lambda: a.closed and worker.closed)
    assert a.messages == [(Note(1), b"")]
    assert a.closed[0].close_reason.startswith("protocol error")


@run_on_loop
async def test_closed_transport_has_sent_its_last_message_and_leaves_nothing():
    threads, descriptor_count = set(threading.enumerate()), len(os.listdir("/proc/self/fd"))
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    for turn_count in range(20):  # Close at every stage of a transfer.
        link = await a.connect(b, 2)
        for index in range(8):
            link.send(Note(index), PAYLOAD)
        await asyncio.sleep(turn_count / 4000)
        link.close()
    await wait_until(lambda: len(b.closed) == len(b.opened))
    link = await open_bulk_link(a, b, 0)
    link.send(Note(99))
    a.transport.close()
    await wait_until(lambda: (Note(99), b"") in b.messages)
    b.transport.close()
    await wait_until(lambda: len(os.listdir("/proc/self/fd")) <= descriptor_count)
    await wait_until(lambda: set(threading.enumerate()) <= threads)


def test_exception_on_a_bulk_thread_is_fatal(monkeypatch):
    @run_on_loop
    async def send_payload():
        link = await open_bulk_link(Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"]), 1)
        monkeypatch.setattr(TlsConnection, "start_send", lambda *_: 1 / 0)
        link.send(Note(0), PAYLOAD)
        await asyncio.sleep(60)

    with pytest.raises(ZeroDivisionError):
        send_payload()


@pytest.mark.parametrize("has_handle", [True, False])
@run_on_loop
async def test_payloads_of_any_size_cross_small_socket_buffers_both_ways(has_handle, monkeypatch):
    """Each full or empty socket needs an edge, and each partial record a further call."""
    if not has_handle:
        monkeypatch.setattr(openssl, "find_handle", lambda session: 0)
    a, b, generator = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"]), random.Random(1)
    links = [await open_bulk_link(a, b, 3), b.opened[0]]
    for stream in (stream for link in links for stream in link.streams.values()):
        stream.connection.socket.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, 1 << 16)
    sizes = [count * RECORD_BYTES + extra for count in (1, 2, 4, 8, 63) for extra in range(-20, 20)]
    expected = {index: PAYLOAD[:size] for index, size in enumerate(sizes)}
    for index in generator.sample(list(expected), len(expected)):
        for link in links:
            link.send(Note(index), expected[index])
    await wait_until(lambda: len(a.messages) == len(b.messages) == len(expected))
    for node in (a, b):
        assert {note.index: payload for note, payload in node.messages} == expected
    await wait_until(lambda: not any(link.queued_bytes for link in links))
    assert [link.sent_bytes for link in links] == [link.received_bytes for link in links[::-1]]


@run_on_loop
async def test_corrupt_record_closes_only_its_link():
    a, b, worker = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"]), create_worker("b")
    bad_link, good_link = await open_bulk_link(a, b, 1), await open_bulk_link(worker, b, 0)
    bad_link.streams[1].connection.socket.send(b"\x17\x03\x03\x00\x20" + bytes(32))
    await wait_until(lambda: b.closed)
    assert re.search(RECORD_ERROR, b.closed[0].close_reason)
    good_link.send(Note(1), PAYLOAD)
    await wait_until(lambda: b.messages)
    assert b.messages == [(Note(1), PAYLOAD)] and len(b.closed) == 1


def test_ready_transfers_share_their_batches(monkeypatch):
    batch_sizes, thread = [], bulk_thread.BulkThread()

    @contextlib.contextmanager
    def record_batch():
        batch_sizes.append(0)
        yield

    def transfer(call_count):
        for _ in range(call_count):
            yield True
            batch_sizes[-1] += 1
            yield True

    monkeypatch.setattr(bulk_thread, "batch_kernels", record_batch)
    for call_count in (2, 0, 3, 1):
        thread.add_transfer(partial(transfer, call_count))
    thread.run_transfers()
    assert batch_sizes == [3, 2, 1]


@pytest.mark.parametrize("is_corrupt", [False, True])
@run_on_loop
async def test_frames_that_were_read_ahead_arrive_before_the_error(is_corrupt):
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    sender, receiver = (await a.connect(b)).streams[0], b.opened[0].streams[0]
    for stream in (sender, receiver):
        stream.reader.stop_reading()
    sender.connection.write(data := PAYLOAD[:28_000])
    assert not sender.connection.unsent_bytes
    if is_corrupt:
        sender.connection.socket.send(b"\x17\x03\x03\x00\x20" + bytes(32))
    sender.connection.socket.shutdown(socket.SHUT_WR)
    poller = select.poll()
    poller.register(receiver.connection.socket, select.POLLRDHUP)
    assert poller.poll(60_000)
    received, buffer = b"", memoryview(bytearray(7000))
    with pytest.raises(OSError, match=RECORD_ERROR if is_corrupt else "closed by the remote"):
        while True:
            receiver.connection.start_receive(buffer, 1 << 20)
            received += buffer[: receiver.connection.finish_receive(buffer)]
    assert received == data


@run_on_loop
async def test_frames_that_share_a_write_arrive_and_are_confirmed_in_order():
    a, b, sent_indices = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"]), []
    link, generator = await open_bulk_link(a, b, 1), random.Random(0)
    sizes = generator.choices([1, 999, RECORD_BYTES, 20_000, 175_000, len(PAYLOAD)], k=200)
    expected = [(Note(index), PAYLOAD[-size:]) for index, size in enumerate(sizes)]
    for index, (note, payload) in enumerate(expected):
        link.send(note, payload, partial(sent_indices.append, index))
    await wait_until(lambda: len(b.messages) == len(sent_indices) == len(sizes))
    assert b.messages == expected and sent_indices == list(range(len(sizes)))
    assert not link.queued_bytes
