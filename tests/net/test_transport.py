import asyncio
import dataclasses
import errno
import fcntl
import itertools
import os
import random
import resource
import socket
import ssl
import sys

import msgspec
import pytest

from burstmesh.config.members import Member
from burstmesh.errors import ProtocolError
from burstmesh.net import openssl, sockets
from burstmesh.net import transport as transport_module
from burstmesh.net.connection import BATCH_BYTES
from burstmesh.net.credential import parse_token
from burstmesh.net.frames import HEADER
from burstmesh.net.identity import issue_worker_token
from burstmesh.net.sockets import MAX_MEMBER_SEGMENT_BYTES
from burstmesh.net.streams import TURN_BYTES
from burstmesh.runtime import Identity
from burstmesh.training.shards import ShardSet
from tests.net.nodes import CREDENTIALS, MEMBERS, PROTOCOL, Node, Note, create_worker, run_on_loop
from tests.support.links import wait_until


@pytest.mark.parametrize("bulk_stream_count", [0, 1, 3])
@pytest.mark.parametrize("is_local", [False, True])
@run_on_loop
async def test_messages_and_payloads_arrive_in_both_directions(bulk_stream_count, is_local):
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    links = [await a.connect(b, bulk_stream_count, is_local=is_local), b.opened[0]]
    assert [link.remote for link in links] == [b.identity, a.identity]
    generator = random.Random(1)
    sizes = [0, 1, 100, 16_350, 16_384, 16_385, 1 << 20, 3_000_001]
    payloads = [generator.randbytes(generator.choice(sizes)) for _ in range(80)]
    sent = []
    for link in links:
        for index, payload in enumerate(payloads):
            link.send(Note(index, ShardSet(1 << index)), payload, lambda: sent.append(1))
        assert link.queued_bytes == sum(map(len, payloads))
    await wait_until(lambda: len(a.messages) == len(b.messages) == 80 and len(sent) == 160)
    for node in (a, b):
        assert {note.index: data for note, data in node.messages} == dict(enumerate(payloads))
        assert all(list(note.shards) == [note.index] for note, _ in node.messages)
    statistics = links[0].get_statistics()
    assert statistics.sent_bytes == links[1].get_statistics().received_bytes
    assert (statistics.round_trip_s == 0) == is_local and statistics.round_trip_s < 60
    assert links[0].queued_bytes == 0
    await wait_until(lambda: links[0].measure_acknowledged_bytes() == links[0].sent_bytes)
    links[0].close()
    await wait_until(lambda: a.closed and b.closed)
    assert a.closed + b.closed == links
    assert a.transport.get_byte_counts()[0] == statistics.sent_bytes


@pytest.mark.parametrize("bulk_stream_count", [0, 1])
@pytest.mark.parametrize("is_local", [False, True])
@run_on_loop
async def test_messages_up_to_the_limit_of_the_protocol_arrive(bulk_stream_count, is_local):
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link, generator = await a.connect(b, bulk_stream_count, is_local=is_local), random.Random(1)
    token_sizes = [10, 16_370, 60_000, BATCH_BYTES, 400_000, 4 * BATCH_BYTES]
    token_sizes.append(PROTOCOL.max_message_bytes - 100)
    payload_sizes = [0, 1, 2 * BATCH_BYTES + 1, TURN_BYTES + 1]
    expected, sent = {}, []
    for index, sizes in enumerate(itertools.product(token_sizes, payload_sizes)):
        tokens, payload = expected[index] = tuple(map(generator.randbytes, sizes))
        link.send(Note(index, tokens=tokens), payload, lambda: sent.append(1))
    await wait_until(lambda: len(b.messages) == len(sent) == len(expected))
    assert {note.index: (note.tokens, payload) for note, payload in b.messages} == expected
    assert link.queued_bytes == 0


@pytest.mark.parametrize("limit_bytes", [0, 20, 500])
@run_on_loop
async def test_opening_a_link_writes_no_file(limit_bytes):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (limit_bytes, limits[1]))
    try:
        link = await Node(CREDENTIALS["a"]).connect(Node(CREDENTIALS["b"]))
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert link.is_open


@run_on_loop
async def test_messages_overtake_queued_payloads():
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    for bulk_stream_count in (0, 2):
        link = await a.connect(b, bulk_stream_count)
        b.messages.clear()
        for index in range(100):
            link.send(Note(index), bytes(1 << 20))
        await wait_until(lambda: b.messages)
        queued_count = link.queued_bytes >> 20
        link.send(Note(-1))
        await wait_until(lambda: len(b.messages) == 101)
        assert queued_count > 20
        assert b.messages.index((Note(-1), b"")) < 100 - queued_count + 20


@run_on_loop
async def test_workers_reach_only_their_own_pool():
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    first, second = create_worker("a", "first"), create_worker("a", "second")
    assert (await first.connect(a)).remote == a.identity
    assert a.opened[0].remote == Identity("worker", "first")
    assert (await first.connect(second, expected=Identity("worker", ""))).remote.name == "second"
    foreign = create_worker("b")
    for source, target in [(first, b), (foreign, a), (foreign, second), (first, foreign)]:
        assert "certificate" in (await source.connect(target)).close_reason
    assert "not a" in (await first.connect(second, expected=a.identity)).close_reason
    assert not b.opened and not foreign.opened


@run_on_loop
async def test_worker_cannot_pass_as_a_member():
    b = Node(CREDENTIALS["b"])
    worker = parse_token(issue_worker_token(CREDENTIALS["a"], "a"))
    # It claims the member role, under which the issuer of its certificate is trusted.
    impostor = Node(msgspec.structs.replace(worker, peer_certificate=worker.certificate))
    assert (await impostor.connect(b)).close_reason
    assert b.transport.refusals == {"127.0.0.1": "its certificate is not in the member list"}
    assert not b.opened


@run_on_loop
async def test_expired_worker_is_refused_until_renewed():
    a, worker = Node(CREDENTIALS["a"]), create_worker("a", lifetime_s=-10)
    assert (await worker.connect(a)).close_reason
    assert "expired" in a.transport.refusals["127.0.0.1"]
    assert (await create_worker("a").connect(a)).close_reason is None
    assert not a.transport.refusals


@run_on_loop
async def test_member_list_changes_at_run_time():
    a, c = Node(CREDENTIALS["a"]), Node(CREDENTIALS["c"])
    assert (await c.connect(a)).close_reason
    a.transport.set_members([*MEMBERS, Member(name="c", certificate=CREDENTIALS["c"].certificate)])
    link = await c.connect(a, 1)
    assert link.close_reason is None
    a.transport.set_members(MEMBERS)
    await wait_until(lambda: link in c.closed)
    assert (await c.connect(a)).close_reason
    assert len(a.opened) == 1


@run_on_loop
async def test_differing_field_is_named_on_both_ends():
    a = Node(CREDENTIALS["a"])
    b = Node(CREDENTIALS["b"], dataclasses.replace(PROTOCOL, fields={"seed": "2"}))
    link = await b.connect(a, 2)
    assert a.transport.refusals == {"b": "seed differs: 1 on a, 2 on b"}
    assert link.close_reason.endswith("refused: seed differs: 1 on a, 2 on b")
    assert not a.opened and not a.closed


@pytest.mark.parametrize(
    "data", [HEADER.pack(1 << 31, 0), HEADER.pack(1, 1 << 31), HEADER.pack(1, 0) + b"\xc1"]
)
@pytest.mark.parametrize("is_local", [False, True])
@run_on_loop
async def test_malformed_frame_closes_only_its_link(data, is_local):
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    bad_link, good_link = await a.connect(b, is_local=is_local), await a.connect(b)
    bad_link.streams[0].connection.write(data)
    await wait_until(lambda: b.closed and a.closed)
    assert b.closed[0].close_reason.startswith("protocol error")
    good_link.send(Note(1))
    await wait_until(lambda: b.messages)
    assert a.closed == [bad_link]


@run_on_loop
async def test_protocol_error_in_handler_closes_the_link():
    def reject_message(link, message, payload):
        raise ProtocolError("unexpected note")

    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    b.handle_message = reject_message
    (await a.connect(b)).send(Note(1))
    await wait_until(lambda: a.closed)
    assert b.closed[0].close_reason == "protocol error: unexpected note"


@run_on_loop
async def test_idle_link_survives_and_silent_link_closes():
    a = Node(CREDENTIALS["a"])
    b = Node(CREDENTIALS["b"], dataclasses.replace(PROTOCOL, timeout_s=0.5))
    link = await a.connect(b, 1)
    await asyncio.sleep(1.5)
    assert not a.closed and not b.closed
    link._timer.cancel()  # The dialling end stops sending keepalives, as a paused process does.
    await wait_until(lambda: b.closed)
    assert b.closed[0].close_reason == "nothing received for 0.5 s"


@pytest.mark.parametrize("role", ["worker", "member"])
@run_on_loop
async def test_pause_of_receiving_does_not_count_as_silence(monkeypatch, role):
    sender = create_worker("a") if role == "worker" else Node(CREDENTIALS["b"])
    peer = Node(CREDENTIALS["a"])
    link = await sender.connect(peer, int(role == "member"))
    await wait_until(lambda: peer.opened)
    for name in ("is_receiving_paused", "was_receiving_paused"):
        monkeypatch.setattr(f"burstmesh.net.streams.{name}", lambda: True)
    link.send(Note(1), b"sum")
    stream = peer.opened[0].streams[int(role == "member")]
    assert [stream.count_silent_tick() for _ in range(20)] == [1] * 20
    assert not peer.messages
    monkeypatch.undo()
    await wait_until(lambda: peer.messages)
    assert peer.messages == [(Note(1), b"sum")]
    assert [stream.count_silent_tick() for _ in range(20)][-1] > 10


@run_on_loop
async def test_payload_that_arrives_slowly_keeps_its_link_open():
    a = Node(CREDENTIALS["a"])
    b = Node(CREDENTIALS["b"], dataclasses.replace(PROTOCOL, timeout_s=0.5))
    link = await a.connect(b)
    link._timer.cancel()  # A keepalive would become part of the payload.
    connection = link.streams[0].connection
    connection.write(PROTOCOL.encode_head(Note(1), 1 << 17))
    for _ in range(32):  # Each part is far below the receiver's low-water mark.
        await asyncio.sleep(0.05)
        connection.write(bytes(1 << 12))
    await wait_until(lambda: b.messages or b.closed)
    assert b.messages == [(Note(1), bytes(1 << 17))]


@run_on_loop
async def test_unauthenticated_connections_are_bounded(monkeypatch):
    monkeypatch.setattr(transport_module, "MAX_PENDING_HANDSHAKES", 4)
    a, b = Node(CREDENTIALS["a"], handshake_timeout_s=600), Node(CREDENTIALS["b"])
    silent = [await asyncio.open_connection("127.0.0.1", a.port) for _ in range(6)]
    assert [await reader.read() for reader, _ in silent[:2]] == [b"", b""]
    assert (await b.connect(a)).close_reason is None

    c = Node(CREDENTIALS["c"], handshake_timeout_s=0.1)
    reader, _ = await asyncio.open_connection("127.0.0.1", c.port)
    assert await reader.read() == b""


@run_on_loop
async def test_tls_1_2_is_refused():
    a = Node(CREDENTIALS["a"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.maximum_version = ssl.TLSVersion.TLSv1_2
    with pytest.raises(ssl.SSLError, match="PROTOCOL_VERSION"):
        await asyncio.open_connection("127.0.0.1", a.port, ssl=context)


@run_on_loop
async def test_links_leave_no_descriptors():
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    (await a.connect(b)).close()
    await wait_until(lambda: b.closed)
    descriptor_count = len(os.listdir("/proc/self/fd"))
    for turn_count in range(40):  # Close at every stage of connecting.
        link = a.transport.connect(f"127.0.0.1:{b.port}", b.identity, PROTOCOL, a)
        for _ in range(turn_count):
            await asyncio.sleep(0)
        link.close()
    await wait_until(lambda: len(os.listdir("/proc/self/fd")) <= descriptor_count)
    await wait_until(lambda: len(a.closed) == 41 and len(b.closed) == len(b.opened))


@run_on_loop
async def test_both_ends_of_a_link_between_members_limit_their_segments():
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    for link in [await a.connect(b, 1), b.opened[0]]:
        for stream in link.streams.values():
            segment_bytes = stream.connection.socket.getsockopt(
                socket.IPPROTO_TCP, socket.TCP_MAXSEG
            )
            assert segment_bytes <= MAX_MEMBER_SEGMENT_BYTES


@run_on_loop
async def test_both_ends_of_a_pool_link_replace_bbr():
    protocol = dataclasses.replace(PROTOCOL, avoids_bbr=True)
    a, b = Node(CREDENTIALS["a"], protocol), Node(CREDENTIALS["b"], protocol)
    option = (socket.IPPROTO_TCP, socket.TCP_CONGESTION, 16)
    with socket.socket() as unused:
        if not unused.getsockopt(*option).startswith(b"bbr"):
            pytest.skip("the default congestion control is not BBR")
    for link in (await a.connect(b), b.opened[0]):
        assert link.streams[0].connection.socket.getsockopt(*option)[:4] in (b"cubi", b"reno")


@run_on_loop
async def test_only_workers_on_other_hosts_count_as_pool_traffic():
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    await create_worker("a").connect(a)
    worker_link, member_link = a.opened[0], await a.connect(b)
    for link in (worker_link, member_link):
        link.send(Note(0), bytes(1 << 22))
    await wait_until(lambda: worker_link.measure_acknowledged_bytes() > 1 << 22)
    assert a.transport.measure_remote_worker_bytes()[0] == 0
    worker_link.is_same_host = member_link.is_same_host = False
    assert a.transport.measure_remote_worker_bytes()[0] == worker_link.measure_acknowledged_bytes()


@run_on_loop
async def test_small_messages_count_as_pool_traffic_without_a_system_call(monkeypatch):
    a, worker = Node(CREDENTIALS["a"]), create_worker("a")
    await worker.connect(a)
    link = a.opened[0]
    link.is_same_host = False
    monkeypatch.delattr(sockets, "count_unacknowledged_bytes")
    link.send(Note(0))
    await wait_until(lambda: worker.messages)
    assert a.transport.measure_remote_worker_bytes()[0] == link.sent_bytes > 0


@pytest.fixture
def conda_socket_module(monkeypatch):
    monkeypatch.delattr(socket, "TCP_NOTSENT_LOWAT", raising=False)


@pytest.mark.usefixtures("conda_socket_module")
@run_on_loop
async def test_link_opens_without_the_socket_constant_that_conda_lacks():
    assert (await Node(CREDENTIALS["a"]).connect(Node(CREDENTIALS["b"]))).is_open


@run_on_loop
async def test_kernel_may_refuse_statistics_and_tuning_options(monkeypatch):
    refused = set()

    def refuse_call(name):
        def raise_error(*_):
            refused.add(name)
            raise OSError(errno.ENOTTY, os.strerror(errno.ENOTTY))

        return raise_error

    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    monkeypatch.setattr(fcntl, "ioctl", refuse_call("ioctl"))
    monkeypatch.setattr(socket.socket, "setsockopt", refuse_call("setsockopt"))
    link = await a.connect(b)
    link.send(Note(1), bytes(1 << 22))
    await wait_until(lambda: b.messages or a.closed)
    monkeypatch.setattr(socket.socket, "getsockopt", refuse_call("getsockopt"))
    assert link.get_statistics().acknowledged_bytes == link.sent_bytes > 1 << 22
    assert refused == {"ioctl", "setsockopt", "getsockopt"}


@run_on_loop
async def test_changed_ciphertext_closes_the_link():
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link = await a.connect(b)
    link.streams[0].connection.socket.send(bytes([23, 3, 3, 0, 40]) + bytes(40))
    await wait_until(lambda: b.closed)
    # OpenSSL 3.6 queues a general error after the cause, and Python names the last one.
    reasons = ["BAD_RECORD_MAC", *["RECORD_LAYER_FAILURE"] * (ssl.OPENSSL_VERSION_INFO >= (3, 1))]
    assert any(reason in b.closed[0].close_reason for reason in reasons)
    assert not b.messages


@run_on_loop
async def test_local_link_has_no_tls_after_its_handshake():
    a, worker = Node(CREDENTIALS["a"]), create_worker("a")
    # This frame follows the Welcome at once, so the dialling end reads them together.
    a.handle_open = lambda link: (a.opened.append(link), link.send(Note(0)), link.close())
    await worker.connect(a, is_local=True)
    await wait_until(lambda: worker.closed)
    assert worker.messages == [(Note(0), b"")]
    del a.handle_open
    link = await worker.connect(a, is_local=True)
    assert link.is_same_host and link.remote == a.identity
    link.streams[0].connection.socket.send(PROTOCOL.encode_head(Note(1)))
    await wait_until(lambda: a.messages)
    assert a.messages == [(Note(1), b"")] and a.opened[-1].remote == worker.identity


@run_on_loop
async def test_local_link_is_refused_for_another_pool():
    own, foreign = create_worker("a"), create_worker("b")
    for source, target in [(foreign, own), (foreign, Node(CREDENTIALS["a"]))]:
        assert "certificate" in (await source.connect(target, is_local=True)).close_reason
        assert not target.opened


@run_on_loop
async def test_both_ends_of_a_local_link_refuse_another_user(monkeypatch):
    a, worker, user_id = Node(CREDENTIALS["a"]), create_worker("a"), os.geteuid()
    monkeypatch.setattr(os, "geteuid", lambda: user_id + 1)
    link = await worker.connect(a, is_local=True)
    await wait_until(lambda: a.transport.refusals)
    expected = f"its user id is {user_id}, not {user_id + 1}"
    assert link.close_reason.endswith(expected) and a.transport.refusals == {"this host": expected}


@run_on_loop
async def test_worker_connections_leave_descriptors_for_members(monkeypatch):
    monkeypatch.setattr(sockets, "get_descriptor_limit", lambda: 16)
    a, worker = Node(CREDENTIALS["a"]), create_worker("a")
    links = [await worker.connect(a) for _ in range(7)]
    assert [link.is_open for link in links] == [True] * 6 + [False]
    assert "RLIMIT_NOFILE = 16" in links[-1].close_reason
    assert (await Node(CREDENTIALS["b"]).connect(a)).is_open


@run_on_loop
async def test_a_partial_write_of_ssl_loses_no_byte(monkeypatch):
    monkeypatch.setattr(openssl, "find_handle", lambda session: 0)
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link, write = await a.connect(b), ssl.SSLObject.write
    monkeypatch.setattr(ssl.SSLObject, "write", lambda session, data: write(session, data[:100]))
    link.send(Note(1), payload := os.urandom(5000))
    await wait_until(lambda: b.messages)
    assert bytes(b.messages[0][-1]) == payload


def test_an_untested_python_is_not_read_through_a_pointer(monkeypatch):
    monkeypatch.setattr(sys, "version_info", (3, openssl.NEWEST_TESTED_PYTHON[1] + 1, 0))
    assert openssl._load_library() == (None, b"")


@pytest.mark.parametrize("has_handle", [True, False])
@run_on_loop
async def test_kernels_decrypt_unless_openssl_is_linked_statically(has_handle, monkeypatch):
    if not has_handle:
        monkeypatch.setattr(openssl, "find_handle", lambda session: 0)
    elif "_ssl" in sys.builtin_module_names:
        pytest.skip("this Python links OpenSSL statically")
    elif sys.version_info[:2] > openssl.NEWEST_TESTED_PYTHON:
        pytest.skip("this Python is too new for the handle")
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link, record_sizes = await a.connect(b), []
    read_record = ssl.SSLObject.read

    def record_read(session, *arguments):
        record_sizes.append(count := read_record(session, *arguments))
        return count

    monkeypatch.setattr(ssl.SSLObject, "read", record_read)
    link.send(Note(1))
    await wait_until(lambda: b.messages)
    assert sum(record_sizes) == (not has_handle) * len(PROTOCOL.encode_head(Note(1)))
    link.send(Note(2), payload := os.urandom(1_234_567))
    await wait_until(lambda: len(b.messages) == 2)
    assert bytes(b.messages[1][-1]) == payload and bool(record_sizes) != has_handle


@run_on_loop
async def test_cancelled_payloads_never_arrive_and_all_others_do():
    a, b = Node(CREDENTIALS["a"]), Node(CREDENTIALS["b"])
    link, cancelled = await a.connect(b, 2), []
    for index in range(300):
        link.send(Note(index), bytes(100_000), None, (index,))
        if index % 10 == 9:
            cancelled += link.cancel_payloads(lambda priority: priority[0] % 3 == 0)
            await asyncio.sleep(0)
    await wait_until(lambda: len(b.messages) + len(cancelled) == 300 and not link.queued_bytes)
    assert sorted([(note.index,) for note, _ in b.messages] + cancelled) == [
        (i,) for i in range(300)
    ]
    assert cancelled and all(index % 3 == 0 for (index,) in cancelled)


@pytest.mark.parametrize("bulk_stream_count", [0, 2])
@run_on_loop
async def test_omitted_fields_and_shared_read_buffers_change_no_message(bulk_stream_count):
    """Successive links of one pair carry messages between reordered and cancelled payloads."""
    protocol = dataclasses.replace(PROTOCOL, repeated_fields=((Note, "tokens"),))
    a, b = (Node(CREDENTIALS[name], protocol=protocol) for name in "ab")
    generator = random.Random(bulk_stream_count)
    data, fields = generator.randbytes(1 << 21), [b"", b"a" * 99, b"b" * 99, b"b" * 99]
    for _ in range(3):
        links, expected = [await a.connect(b, bulk_stream_count), b.opened[-1]], [{}, {}]
        for index, side in itertools.product(range(150), range(2)):
            start, size = generator.randrange(1 << 20), int(2 ** generator.uniform(0, 20))
            payload, tokens = (data[start : start + size], b"") if index % 2 else (b"", None)
            tokens = generator.choice(fields) if tokens is None else tokens
            priority = (generator.randrange(9), index) if payload else ()
            links[side].send(Note(index, tokens=tokens), payload, None, priority)
            expected[side][index] = tokens, payload
            if index % 25 == 24:
                for _, cancelled_index in links[side].cancel_payloads(lambda p: p[0] == 8):
                    del expected[side][cancelled_index]
                await asyncio.sleep(0)
        for node, sent in zip((b, a), expected, strict=True):
            await wait_until(lambda node=node, sent=sent: len(node.messages) == len(sent))
            assert {note.index: (note.tokens, payload) for note, payload in node.messages} == sent
            node.messages.clear()
        links[0].close()
        await wait_until(lambda links=links: all(link.close_reason for link in links))
        b.opened.clear()
