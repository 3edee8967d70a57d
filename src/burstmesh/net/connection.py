"""One connection on a non-blocking socket, with or without TLS."""

import contextlib
import socket
import ssl
import threading
from typing import Any, NamedTuple

import numpy as np

from burstmesh.memory import has_spill_files
from burstmesh.net import sockets
from burstmesh.net.credential import Revocations
from burstmesh.net.frames import FrameParser, WireProtocol
from burstmesh.net.short_calls import RecordCipher, receive_bytes, send_bytes, write_all
from burstmesh.runtime import Buffer

BATCH_BYTES = 1 << 17
"""The most payload bytes that one system call sends or receives under TLS. A busy
connection retains a buffer of about this size for each direction."""
MEMBER_BATCH_BYTES = 1 << 19
"""The same on a peer, which has the memory, and whose threads wait for the GIL after each
call (journal/peer-event-thread.md)."""
RECORD_BYTES = 1 << 14
"""The most content in one TLS record."""
_MIN_LOW_WATER_BYTES = 1 << 16
"""Below this, changing SO_RCVLOWAT costs more than the wake-ups that it saves."""

_thread_state = threading.local()


def _get_scratch(byte_count: int) -> memoryview:
    """Return the buffer that the calling thread's connections share."""
    if len(getattr(_thread_state, "scratch", b"")) < byte_count:
        _thread_state.scratch = bytearray(byte_count)
    return memoryview(_thread_state.scratch)[:byte_count]


class RemoteCertificate(NamedTuple):
    der: bytes
    subject: dict[str, str]
    expiry_time: float
    """In seconds since the epoch."""
    context: ssl.SSLContext
    """The context that verified the certificate."""

    @property
    def renewal_lifetime_s(self) -> int:
        """For a worker's certificate: the lifetime that a renewal gives it, or 0 if none may."""
        return int(self.subject.get("dnQualifier", 0))

    def is_revoked(self, revocations: Revocations) -> bool:
        """For a worker's certificate."""
        return revocations.includes_certificate(self.der, self.subject)

    def is_of_other_fork(self, revocations: Revocations) -> bool:
        return revocations.is_of_other_fork(self.subject)


class Connection:
    """Owns `plain_socket`, and moves bytes directly between it and the caller's buffers."""

    batch_bytes = 1 << 22
    """The most payload bytes to pass to one `write`."""

    def __init__(self, plain_socket: socket.socket, received_data: bytes = b"") -> None:
        self.socket = plain_socket
        self._unsent: list[Buffer] = []
        self._received_data = received_data

    async def send_message(self, protocol: WireProtocol, message: Any) -> None:
        self.write(protocol.encode_head(message))
        await self.wait_until_flushed()

    async def receive_message(self, protocol: WireProtocol) -> Any:
        """Return the next message, and leave the data after it unread."""
        parser = FrameParser(protocol)
        while True:
            if not (count := self.receive_into(parser.get_buffer())):
                await sockets.wait_until_readable(self.socket)
            elif frame := parser.advance(count):
                return frame[0]

    def write(self, *parts: Buffer) -> None:
        """Start sending `parts`, which must not change until the connection is flushed."""
        self._unsent += filter(None, parts)
        self.flush()

    def flush(self) -> None:
        """Send as much of the written data as the kernel accepts."""
        if unsent := self._unsent:
            try:
                count = self._write_socket(unsent)
            except BlockingIOError:
                return
            while unsent and count >= len(unsent[0]):
                count -= len(unsent.pop(0))
            if count:
                unsent[0] = memoryview(unsent[0])[count:]

    async def wait_until_flushed(self) -> None:
        while not self.is_flushed:
            await sockets.wait_until_writable(self.socket)
            self.flush()

    @property
    def is_flushed(self) -> bool:
        return not self._unsent

    def count_unacknowledged_bytes(self) -> int:
        return sum(map(len, self._unsent)) + sockets.count_unacknowledged_bytes(self.socket)

    def receive_into(self, buffer: memoryview) -> int:
        """Fill the start of `buffer` and return the byte count. At 0, wait for the socket."""
        if data := self._received_data[: len(buffer)]:
            buffer[: len(data)], self._received_data = data, self._received_data[len(data) :]
            return len(data)
        return self._read_socket(buffer, keeps_gil=len(buffer) < RECORD_BYTES)

    def _write_socket(self, parts: list[Buffer]) -> int:
        if sum(map(len, parts)) <= RECORD_BYTES:
            return send_bytes(self.socket, b"".join(parts))
        return self.socket.sendmsg(parts, (), socket.MSG_NOSIGNAL)

    def _read_socket(self, buffer: memoryview, keeps_gil: bool) -> int:
        """A payload may be in a spill file, whose page faults must not hold the GIL."""
        try:
            count = (receive_bytes if keeps_gil else socket.socket.recv_into)(self.socket, buffer)
        except BlockingIOError:
            return 0
        if not count:
            raise ConnectionError("closed by the remote")
        return count


class TlsConnection(Connection):
    """TLS through memory BIOs, so that a system call moves a batch instead of one record.

    All other methods need a completed `perform_handshake`. One thread may then receive while
    another sends. journal/transport.md has the measurements.
    """

    def __init__(self, plain_socket: socket.socket, batch_bytes: int) -> None:
        super().__init__(plain_socket)
        self.batch_bytes = batch_bytes
        self._session_lock = threading.Lock()
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._low_water_bytes = 1
        self._plaintext = memoryview(b"")
        """The unread rest of the latest record."""
        self._is_drained = False
        """The latest system call emptied the socket, so another one would probably fail."""

    async def perform_handshake(
        self, context: ssl.SSLContext, server_name: str | None
    ) -> RemoteCertificate:
        """Act as the client if there is a `server_name`."""
        sockets.configure_connection(self.socket)
        session = context.wrap_bio(self._incoming, self._outgoing, server_name is None, server_name)
        self._session = session
        while True:
            try:
                session.do_handshake()
                break
            except ssl.SSLWantReadError:
                pass
            except ssl.SSLError:
                with contextlib.suppress(OSError):
                    self.write()  # The alert tells the remote the cause.
                raise
            self.write()
            await self.wait_until_flushed()
            await sockets.wait_until_readable(self.socket)
            self._receive_ciphertext()
        self.write()
        await self.wait_until_flushed()
        self._cipher = RecordCipher(session)
        certificate: Any = session.getpeercert()
        if not certificate:  # The context verifies none, so the remote has no identity.
            return RemoteCertificate(b"", {}, 0.0, session.context)
        return RemoteCertificate(
            session.getpeercert(binary_form=True) or b"",
            dict(attributes[0] for attributes in certificate["subject"]),
            ssl.cert_time_to_seconds(certificate["notAfter"]),
            session.context,
        )

    def get_remote_der(self) -> bytes:
        """Return the certificate whose key the remote holds, also if the context verifies none."""
        return self._session.getpeercert(binary_form=True) or b""

    def remove_encryption(self) -> Connection:
        """Continue without TLS. Both ends call this at the same position of both directions."""
        return Connection(self.socket, bytes(self._plaintext) + self._incoming.read())

    def write(self, *parts: Buffer) -> None:
        with self._session_lock:
            for part in filter(None, parts):
                if len(part) <= RECORD_BYTES or not has_spill_files():
                    self._cipher.encrypt_records(part)
                else:
                    write_all(self._session, part)
            ciphertext = self._outgoing.read()
        super().write(ciphertext)

    def receive_into(self, buffer: memoryview) -> int:
        count = self._decrypt_into(buffer)
        if not count and not self._is_drained and self._receive_ciphertext():
            count = self._decrypt_into(buffer)
        if not count:
            self._is_drained = False
            # OpenSSL may hold up to one record of the expected bytes.
            self._set_low_water_mark(len(buffer) - RECORD_BYTES)
        return count

    def _write_socket(self, parts: list[Buffer]) -> int:
        return send_bytes(self.socket, parts[0] if len(parts) == 1 else b"".join(parts))

    def _decrypt_into(self, buffer: memoryview) -> int:
        plaintext = self._plaintext or self._decrypt_records(len(buffer))
        count = min(len(buffer), len(plaintext))
        if count < RECORD_BYTES or not has_spill_files():
            buffer[:count] = plaintext[:count]
        else:  # This releases the GIL, as `_read_socket` does.
            np.copyto(np.frombuffer(buffer, np.uint8, count), plaintext[:count])
        rest = plaintext[count:]
        self._plaintext = rest if self._plaintext and rest else memoryview(bytes(rest))
        return count

    def _decrypt_records(self, byte_count: int) -> memoryview:
        """Return a view of the thread's scratch, with whole records until `byte_count` is met."""
        scratch = _get_scratch(self.batch_bytes + RECORD_BYTES)
        count, limit = 0, min(byte_count, self.batch_bytes)
        with self._session_lock, contextlib.suppress(ssl.SSLWantReadError):
            while count < limit and self._incoming.pending:
                if not (record_bytes := self._cipher.decrypt_record(scratch[count:])):
                    raise ConnectionError("closed by the remote")
                count += record_bytes
        return scratch[:count]

    def _receive_ciphertext(self) -> int:
        scratch = _get_scratch(self.batch_bytes)
        count = self._read_socket(scratch, keeps_gil=True)
        self._is_drained = count < len(scratch)
        with self._session_lock:
            return self._incoming.write(scratch[:count])

    def _set_low_water_mark(self, expected_bytes: int) -> None:
        """Make the socket readable only when a batch of the `expected_bytes` has arrived."""
        byte_count = min(expected_bytes, BATCH_BYTES)
        byte_count = byte_count if byte_count >= _MIN_LOW_WATER_BYTES else 1
        if byte_count != self._low_water_bytes:
            self._low_water_bytes = byte_count
            sockets.set_tuning_option(
                self.socket, socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count
            )
