"""TlsConnection against OpenSSL's own record layer."""

import asyncio
import random
import socket

import msgspec
import pytest
import uvloop

from burstmesh.errors import ProtocolError
from burstmesh.net import records, sockets
from burstmesh.net.connection import BATCH_BYTES, TlsConnection, TlsWorkspace
from burstmesh.net.credential import create_tls_context
from burstmesh.net.frames import FrameParser, WireProtocol
from burstmesh.net.identity import create_member_credential
from burstmesh.net.records import MAX_CONTENT_BYTES, RecordCipher


class Note(msgspec.Struct, tag=True):
    index: int


PROTOCOL = WireProtocol("test", Note, max_payload_bytes=1 << 22)
CREDENTIAL = create_member_credential("a")
SUITES = ["TLS_AES_128_GCM_SHA256", "TLS_AES_256_GCM_SHA384", "TLS_CHACHA20_POLY1305_SHA256"]


def echo_with_openssl(plain_socket, server_side, byte_count):
    context = create_tls_context(CREDENTIAL, [CREDENTIAL.certificate], server_side=server_side)
    plain_socket.settimeout(60)
    connection = context.wrap_socket(plain_socket, server_side=server_side)
    with connection, connection.makefile("rb") as stream:
        connection.sendall(stream.read(byte_count))


@pytest.mark.parametrize("is_server", [False, True])
def test_openssl_echoes_frames_across_key_updates(is_server, monkeypatch):
    monkeypatch.setattr(records, "KEY_UPDATE_RECORDS", 20)
    sizes = [0, 1, *range(16_360, 16_390), 70_000, 1_000_003]
    payloads = [random.Random(size).randbytes(size) for size in sizes]
    data = b"".join(PROTOCOL.encode_head(Note(len(p)), len(p)) + p for p in payloads)

    async def exchange_frames(own_socket, remote_socket):
        echo = asyncio.to_thread(echo_with_openssl, remote_socket, not is_server, len(data))
        echo_task = asyncio.create_task(echo)
        workspace = TlsWorkspace()
        context = create_tls_context(CREDENTIAL, [CREDENTIAL.certificate], server_side=is_server)
        workspace.attach_key_log(context)
        connection = TlsConnection(own_socket, workspace)
        certificate = await connection.perform_handshake(context, None if is_server else "member")
        assert certificate.subject_name == "a"
        assert workspace.take_secrets() == {}
        for start in range(0, len(data), BATCH_BYTES):
            connection.write(data[start : start + BATCH_BYTES])
            await connection.wait_until_flushed()
        parser, frames = FrameParser(PROTOCOL), []
        while len(frames) < len(payloads):
            await sockets.wait_until_readable(own_socket)
            frames += connection.receive(parser)[1]
        await echo_task
        return frames

    with socket.create_server(("127.0.0.1", 0)) as listener:
        own_socket = socket.create_connection(listener.getsockname())
        with own_socket, listener.accept()[0] as remote_socket:
            frames = uvloop.run(exchange_frames(own_socket, remote_socket))
    assert frames == [(Note(len(payload)), payload) for payload in payloads]


def encrypt_records(cipher, content):
    output, scratch = (memoryview(bytearray(size)) for size in (1 << 16, MAX_CONTENT_BYTES + 1))
    data, result = output[: cipher.encrypt(memoryview(content), output, scratch)], []
    while size := records.get_record_bytes(data):
        result.append(data[:size])
        data = data[size:]
    return result


@pytest.mark.parametrize("suite", SUITES)
def test_reader_follows_a_key_update(suite, monkeypatch):
    monkeypatch.setattr(records, "KEY_UPDATE_RECORDS", 1)
    writer, reader = (RecordCipher(suite, bytes(32)) for _ in range(2))
    output, contents = memoryview(bytearray(100)), []
    for content in (b"first", b"second\0"):
        for record in encrypt_records(writer, content):
            contents.append(bytes(output[: reader.decrypt(record, output)]))
    assert contents == [b"first", b"", b"second\0"]


def test_changed_or_repeated_record_is_rejected():
    writer, reader = (RecordCipher(SUITES[1], bytes(48)) for _ in range(2))
    (record,), output = encrypt_records(writer, b"content"), memoryview(bytearray(100))
    for index in range(len(record)):
        changed = bytearray(record)
        changed[index] ^= 1
        with pytest.raises(ProtocolError, match="authentication"):
            reader.decrypt(memoryview(changed), output)
    assert reader.decrypt(record, output) == len(b"content")
    with pytest.raises(ProtocolError, match="authentication"):
        reader.decrypt(record, output)


@pytest.mark.parametrize("size", [0, 16, MAX_CONTENT_BYTES + 18])
def test_record_size_is_checked_before_the_record_arrives(size):
    with pytest.raises(ProtocolError, match="invalid size"):
        records.get_record_bytes(memoryview(bytes([23, 3, 3]) + size.to_bytes(2)))
