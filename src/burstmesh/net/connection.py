"""One connection on a non-blocking socket, with or without TLS."""

import contextlib
import errno
import os
import socket
import ssl
import threading
from array import array
from collections import deque
from typing import Any, NamedTuple

import numpy as np

from burstmesh.kernels.selected import kernels
from burstmesh.memory import Bytes
from burstmesh.net import openssl, sockets
from burstmesh.net.credential import Revocations
from burstmesh.net.frames import FrameParser, WireProtocol
from burstmesh.runtime import Buffer

BATCH_BYTES = 1 << 17
"""The most ciphertext of one system call. A busy connection retains about this much for each
direction."""
RECORD_BYTES = 1 << 14
"""The most content in one TLS record. A transfer of less keeps the GIL."""
_SENT_PART_COUNT = 12
"""The buffers of one kernel call."""
_MIN_LOW_WATER_BYTES = 1 << 16
"""Below this, changing SO_RCVLOWAT costs more than the wake-ups that it saves."""
_MAX_LOW_WATER_BYTES = 1 << 19
"""About one chunk. Unread bytes take their size from TCP's window."""
READ_AHEAD_BYTES = 1 << 21
"""Without this, a stream with a backlog would get one frame for each wait for the GIL."""

_EMPTY: Bytes = np.empty(0, np.uint8)
_thread_state = threading.local()
_spare_buffers: deque[Bytes] = deque(maxlen=32)
"""For reading ahead. Most reads leave theirs unused, and a large `malloc` is slow on a peer."""


def _get_scratch(transfer_bytes: int) -> memoryview:
    """Return the buffer that the calling thread's connections share.

    A kernel releases the GIL with the larger one, since a payload may be in a spill file.
    """
    if not hasattr(_thread_state, "scratches"):
        scratch = memoryview(bytearray(BATCH_BYTES))
        _thread_state.scratches = scratch[: 2 * RECORD_BYTES], scratch
    return _thread_state.scratches[transfer_bytes >= RECORD_BYTES]  # type: ignore[no-any-return]


def _check_transfer(transfer: "array[int]") -> int:
    """Return the byte count of a `Transfer` of sockets.h, or raise its error."""
    byte_count, error_number, tls_error = transfer
    if error_number < 0:
        reason = openssl.describe_error(tls_error) if tls_error else "closed by the remote"
        raise ConnectionError(reason)
    if error_number not in (0, errno.EAGAIN):
        raise OSError(error_number, os.strerror(error_number))
    return byte_count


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
    """Owns `plain_socket`, and moves bytes directly between it and the caller's buffers.

    A `start_` method may be in a batch of kernels, and its `finish_` method follows that batch.
    """

    part_bytes = 1 << 20
    """The most payload bytes to queue at once."""

    def __init__(self, plain_socket: socket.socket, received_data: bytes = b"") -> None:
        self.socket = plain_socket
        self._unsent: list[Buffer] = []
        self.received_data: Buffer = received_data
        """It precedes the socket's, and takes no kernel call."""
        self._read_ahead = _EMPTY
        self._handle = 0
        """The `SSL *` with which the kernels encrypt and decrypt, if they do."""
        self._sending, self._receiving = array("q", [0, 0, 0]), array("q", [0, 0, 0])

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

    def queue_parts(self, *parts: Buffer) -> None:
        """`parts` must not change until the connection is flushed."""
        self._unsent += filter(None, parts)

    def write(self, *parts: Buffer) -> None:
        """Queue `parts`, and send as much as the kernel accepts."""
        self.queue_parts(*parts)
        self.start_send()
        self.finish_send()

    async def wait_until_flushed(self) -> None:
        while self.unsent_bytes:
            await sockets.wait_until_writable(self.socket)
            self.write()

    @property
    def unsent_bytes(self) -> int:
        return sum(map(len, self._unsent))

    @property
    def is_full(self) -> bool:
        """Whether the socket has refused bytes in the latest send."""
        return bool(self._sending[1])

    @property
    def is_drained(self) -> bool:
        """Whether the latest receive has emptied the socket."""
        return self._receiving[1] == errno.EAGAIN

    def count_unacknowledged_bytes(self) -> int:
        return sockets.count_unacknowledged_bytes(self.socket)

    def start_send(self) -> None:
        parts = self._unsent[:_SENT_PART_COUNT]
        arguments = self._list_arguments(self._sending, sum(map(len, parts)) - 1)
        kernels.send_bytes(*arguments, *parts, *[b""] * (_SENT_PART_COUNT - len(parts)))

    def finish_send(self) -> None:
        count, unsent = _check_transfer(self._sending), self._unsent
        while unsent and count >= len(unsent[0]):
            count -= len(unsent.pop(0))
        if count:
            unsent[0] = memoryview(unsent[0])[count:]

    def start_receive(self, buffer: memoryview, reads_ahead: bool = False) -> None:
        """Once `buffer` is full, `reads_ahead` puts further bytes in `received_data`."""
        if not self.received_data and self._receiving[1] in (0, errno.EAGAIN):
            if reads_ahead:
                self._read_ahead = (
                    _spare_buffers.pop() if _spare_buffers else np.empty(READ_AHEAD_BYTES, np.uint8)
                )
            arguments = self._list_arguments(self._receiving, len(buffer))
            kernels.receive_bytes(*arguments, buffer, self._read_ahead)

    def finish_receive(self, buffer: memoryview) -> int:
        """Return the number of bytes now at the start of `buffer`. An error follows all bytes."""
        if data := self.received_data[: len(buffer)]:
            if self.is_drained:  # More may have arrived since.
                self._receiving[1] = 0
            buffer[: len(data)] = data
            self.received_data = self.received_data[len(data) :] or b""
            self._release_read_ahead()
            return len(data)
        count, self._receiving[0] = self._receiving[0], 0
        if count > len(buffer):
            self.received_data = self._read_ahead.data[: count - len(buffer)]
        self._release_read_ahead()
        return min(count, len(buffer)) or _check_transfer(self._receiving)

    def _release_read_ahead(self) -> None:
        if self._read_ahead.size and not self.received_data:
            _spare_buffers.append(self._read_ahead)
            self._read_ahead = _EMPTY

    def receive_into(self, buffer: memoryview) -> int:
        self.start_receive(buffer)
        return self.finish_receive(buffer)

    def _list_arguments(self, transfer: "array[int]", byte_count: int) -> tuple[Any, ...]:
        fields = transfer, openssl.FUNCTION_ADDRESSES, self.socket.fileno(), self._handle
        return *fields, _get_scratch(byte_count)


class TlsConnection(Connection):
    """TLS through memory BIOs, so that a system call moves a batch instead of one record.

    All other methods need a completed `perform_handshake`. Until `use_kernels`, `ssl` encrypts and
    decrypts, and the base class moves the ciphertext. Only one thread may use it at a time.
    """

    def __init__(self, plain_socket: socket.socket) -> None:
        super().__init__(plain_socket)
        self._incoming, self._outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        self._low_water_bytes = 1

    async def perform_handshake(
        self, context: ssl.SSLContext, server_name: str | None
    ) -> RemoteCertificate:
        """Act as the client if there is a `server_name`."""
        sockets.configure_connection(self.socket)
        session = context.wrap_bio(self._incoming, self._outgoing, server_name is None, server_name)
        self._session: Any = session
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
        return Connection(self.socket, self._incoming.read())

    def use_kernels(self) -> None:
        """Call this while nothing is unsent. It does nothing if `ssl` gives no access."""
        self._handle = openssl.find_handle(self._session)
        self._receiving[1] = 0  # The BIO's records precede a close, which the socket reports again.
        if not self._handle:  # `queue_parts` then keeps a part's ciphertext.
            self.part_bytes = BATCH_BYTES

    def retain_record_buffers(self) -> None:
        if self._handle:
            openssl.retain_record_buffers(self._handle)

    @property
    def unsent_bytes(self) -> int:
        return super().unsent_bytes + (self._outgoing.pending if self._handle else 0)

    def queue_parts(self, *parts: Buffer) -> None:
        if self._handle:
            super().queue_parts(*parts)
            return
        for part in parts:
            while part:
                part = memoryview(part)[self._session.write(part[:BATCH_BYTES]) :]
                super().queue_parts(self._outgoing.read())
        super().queue_parts(self._outgoing.read())

    def start_receive(self, buffer: memoryview, reads_ahead: bool = False) -> None:
        if self._handle:
            super().start_receive(buffer, reads_ahead)

    def finish_receive(self, buffer: memoryview) -> int:
        if self._handle:
            count = super().finish_receive(buffer)
        elif (count := self._decrypt_into(buffer)) < len(buffer):
            self._receive_ciphertext()
            count += self._decrypt_into(buffer[count:])
        if count < len(buffer):  # OpenSSL may hold up to one record of the expected bytes.
            self._set_low_water_mark(len(buffer) - count - RECORD_BYTES)
        return count

    def _decrypt_into(self, buffer: memoryview) -> int:
        count = 0
        with contextlib.suppress(ssl.SSLWantReadError):
            while count < len(buffer):
                if not (record_bytes := self._session.read(len(buffer) - count, buffer[count:])):
                    raise ConnectionError("closed by the remote")
                count += record_bytes
        return count

    def _receive_ciphertext(self) -> None:
        super().start_receive(scratch := _get_scratch(BATCH_BYTES))
        self._incoming.write(scratch[: super().finish_receive(scratch)])

    def _set_low_water_mark(self, expected_bytes: int) -> None:
        """Make the socket readable only when most of the `expected_bytes` have arrived."""
        byte_count = min(expected_bytes, _MAX_LOW_WATER_BYTES)
        byte_count = byte_count if byte_count >= _MIN_LOW_WATER_BYTES else 1
        if byte_count != self._low_water_bytes:
            self._low_water_bytes = byte_count
            sockets.set_tuning_option(
                self.socket, socket.SOL_SOCKET, socket.SO_RCVLOWAT, byte_count
            )
