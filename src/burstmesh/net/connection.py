"""One TLS 1.3 connection on a non-blocking socket.

OpenSSL performs the handshake and verifies the certificates. Its key log then yields the
application traffic secrets, and `records` protects all further data.
"""

import contextlib
import os
import socket
import ssl
import weakref
from typing import Any, NamedTuple

from burstmesh.net import sockets
from burstmesh.net.frames import FrameParser, WireProtocol
from burstmesh.net.records import (
    MAX_CONTENT_BYTES,
    OVERHEAD_BYTES,
    RecordCipher,
    get_record_bytes,
)
from burstmesh.runtime import Buffer

BATCH_BYTES = 1 << 18
"""The most payload bytes that one system call sends or receives."""
_MIN_LOW_WATER_BYTES = 1 << 16
"""Below this, changing SO_RCVLOWAT costs more than the wake-ups that it saves."""


class TlsWorkspace:
    """What the connections of one thread share: buffers, and a pipe for the key log.

    A pipe stores no secret once it is read, and no limit on file sizes fails its writes.
    """

    def __init__(self) -> None:
        self.ciphertext = memoryview(bytearray(BATCH_BYTES + 3 * MAX_CONTENT_BYTES))
        self.plaintext = memoryview(bytearray(MAX_CONTENT_BYTES + 1))
        self._key_log_reader, self._key_log_writer = os.pipe2(os.O_NONBLOCK | os.O_CLOEXEC)
        for descriptor in (self._key_log_reader, self._key_log_writer):
            weakref.finalize(self, os.close, descriptor)

    def attach_key_log(self, context: ssl.SSLContext) -> None:
        context.keylog_filename = f"/proc/self/fd/{self._key_log_writer}"

    def take_secrets(self) -> dict[str, bytes]:
        """Return the secrets logged since the last call, by label, and erase them."""
        try:
            text = os.read(self._key_log_reader, 1 << 14).decode()
        except BlockingIOError:
            return {}
        lines = [line.split() for line in text.splitlines() if not line.startswith("#")]
        return {label: bytes.fromhex(secret) for label, _, secret in lines}


class RemoteCertificate(NamedTuple):
    der: bytes
    subject_name: str
    context: ssl.SSLContext
    """The context that verified the certificate."""


class TlsConnection:
    """Owns `plain_socket`. All other methods need a completed `perform_handshake`."""

    def __init__(self, plain_socket: socket.socket, workspace: TlsWorkspace) -> None:
        self.socket = plain_socket
        self.has_more_input = False
        """Whether another call of `receive` may return data although the socket is not readable."""
        self._workspace = workspace
        self._unsent: Buffer = b""
        self._undecrypted = b""
        self._low_water_bytes = 1

    async def perform_handshake(
        self, context: ssl.SSLContext, server_name: str | None
    ) -> RemoteCertificate:
        """Act as the client if there is a `server_name`. `context` must have the key log."""
        sockets.configure_connection(self.socket)
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = context.wrap_bio(incoming, outgoing, server_name is None, server_name)
        secrets: dict[str, bytes] = {}
        while True:
            try:
                session.do_handshake()
                break
            except ssl.SSLWantReadError:
                pass
            except ssl.SSLError:
                with contextlib.suppress(OSError):
                    self.socket.send(outgoing.read())  # The alert tells the remote the cause.
                raise
            finally:
                # No other handshake can run between `do_handshake` and this call.
                secrets |= self._workspace.take_secrets()
            self._unsent = outgoing.read()
            await self.wait_until_flushed()
            await sockets.wait_until_readable(self.socket)
            incoming.write(self._workspace.ciphertext[: self._receive_ciphertext(0)])
        suite: Any = session.cipher()
        client, server = (
            RecordCipher(suite[0], secrets[f"{side}_TRAFFIC_SECRET_0"])
            for side in ("CLIENT", "SERVER")
        )
        self._writer, self._reader = (server, client) if session.server_side else (client, server)
        self._unsent, self._undecrypted = outgoing.read(), incoming.read()
        await self.wait_until_flushed()
        certificate: Any = session.getpeercert()
        der = session.getpeercert(binary_form=True) or b""
        return RemoteCertificate(der, certificate["subject"][0][0][1], session.context)

    async def send_message(self, protocol: WireProtocol, message: Any) -> None:
        self.write(protocol.encode_head(message))
        await self.wait_until_flushed()

    async def receive_message(self, protocol: WireProtocol) -> Any:
        """Return the next message, and leave the records after it unread."""
        parser = FrameParser(protocol)
        while not (frames := self.receive(parser, stops_at_frame=True)[1]):
            await sockets.wait_until_readable(self.socket)
        return frames[0][0]

    def write(self, *parts: Buffer) -> None:
        """Encrypt `parts`, of at most BATCH_BYTES and one record in all, and start sending them.

        The connection must be flushed.
        """
        output, scratch, size = self._workspace.ciphertext, self._workspace.plaintext, 0
        for part in parts:
            size += self._writer.encrypt(memoryview(part), output[size:], scratch)
        self._unsent = output[:size]
        try:
            self.flush()
        finally:
            self._unsent = bytes(self._unsent)  # The next connection reuses the workspace.

    def flush(self) -> None:
        """Send as much of the written data as the kernel accepts."""
        if self._unsent:
            try:
                count = self.socket.send(self._unsent)
            except BlockingIOError:
                return
            self._unsent = memoryview(self._unsent)[count:] if count < len(self._unsent) else b""

    async def wait_until_flushed(self) -> None:
        self.flush()
        while not self.is_flushed:
            await sockets.wait_until_writable(self.socket)
            self.flush()

    @property
    def is_flushed(self) -> bool:
        return not self._unsent

    def count_unacknowledged_bytes(self) -> int:
        return len(self._unsent) + sockets.count_unacknowledged_bytes(self.socket)

    def receive(
        self, parser: FrameParser, stops_at_frame: bool = False
    ) -> tuple[int, list[tuple[Any, Buffer]]]:
        """Pass the available data to `parser`. Return its size and the completed frames."""
        ciphertext, scratch = self._workspace.ciphertext, self._workspace.plaintext
        size = len(self._undecrypted)
        ciphertext[:size] = self._undecrypted
        self.has_more_input = bool(get_record_bytes(ciphertext[:size]))
        if not self.has_more_input:
            size += self._receive_ciphertext(size)
            self.has_more_input = size == len(ciphertext)
        data, total_bytes = ciphertext[:size], 0
        frames: list[tuple[Any, Buffer]] = []
        while (record_bytes := get_record_bytes(data)) and not (stops_at_frame and frames):
            record, data, target = data[:record_bytes], data[record_bytes:], parser.get_buffer()
            if record_bytes - OVERHEAD_BYTES < len(target):
                count = self._reader.decrypt(record, target)
                parser.advance(count)  # At least one byte of the target remains.
            else:
                count = self._reader.decrypt(record, scratch)
                frames += parser.feed(scratch[:count])
            total_bytes += count
        self._undecrypted = bytes(data)
        self._set_low_water_mark(len(parser.get_buffer()) - len(data))
        return total_bytes, frames

    def _set_low_water_mark(self, expected_bytes: int) -> None:
        """Make the socket readable only when a batch of the `expected_bytes` has arrived."""
        byte_count = min(expected_bytes, BATCH_BYTES)
        byte_count = byte_count if byte_count >= _MIN_LOW_WATER_BYTES else 1
        if byte_count != self._low_water_bytes:
            self._low_water_bytes = byte_count
            self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count)

    def _receive_ciphertext(self, offset: int) -> int:
        try:
            count = self.socket.recv_into(self._workspace.ciphertext[offset:])
        except BlockingIOError:
            return 0
        if not count:
            raise ConnectionError("closed by the remote")
        return count
