"""Links over non-blocking sockets.

Stream 0 carries the messages without a payload. Each other stream takes the next payload from
one shared queue when it has finished its last, so a slow stream carries less. A link with only
stream 0 sends payloads there whenever no message is waiting.
"""

import asyncio
import contextlib
import logging
import math
from collections import deque
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any, NamedTuple

import msgspec

from burstmesh.errors import ProtocolError
from burstmesh.net.connection import RECORD_BYTES, Connection, RemoteCertificate
from burstmesh.net.credential import CredentialUpdate
from burstmesh.net.frames import (
    KEEPALIVE_FRAME,
    FrameParser,
    WireProtocol,
    encode_credential_update,
)
from burstmesh.net.sockets import is_local, measure_round_trip
from burstmesh.runtime import Buffer, Identity, LinkHandler, LinkStatistics

logger = logging.getLogger(__name__)

TURN_BYTES = 1 << 20
"""What one stream may read or write before the loop serves the others."""

MIN_READ_COST_BYTES = 1 << 10
"""What a smaller read is charged to TURN_BYTES, which bounds the messages of one turn."""

TICKS_PER_TIMEOUT = 5
"""Silence is counted in timer ticks, so that a pause of this process does not count."""

_NO_BYTES = memoryview(b"")


class _Frame(NamedTuple):
    head: bytes
    payload: memoryview = _NO_BYTES
    on_sent: Callable[[], None] | None = None


class SocketLink:
    """Implements Link. The Transport creates it, adds its connections and opens it."""

    def __init__(
        self,
        remote: Identity,
        protocol: WireProtocol,
        handler: LinkHandler,
        on_close: Callable[["SocketLink"], None],
        *,
        is_outbound: bool,
    ) -> None:
        self.remote = remote
        self.close_reason: str | None = None
        self.queued_bytes = 0
        self.local_host = ""
        """This end's IP address, once a TCP link is open."""
        self.is_same_host = False
        self.relay_name: str | None = None
        self.protocol = protocol
        self.is_outbound = is_outbound
        self.is_open = self.has_connected = False
        self.is_refused = False
        """The remote answered this end's dial, but one end did not accept the other."""
        self.expiry_time = math.inf
        """When the credential of a remote worker expires, in seconds since the epoch."""
        self.sent_bytes = self.received_bytes = self._acknowledged_bytes = 0
        self.loop = asyncio.get_running_loop()
        self.streams: dict[int, _Stream] = {}
        self.certificates: list[RemoteCertificate] = []
        """That of each stream."""
        self.on_credential_update: Callable[[CredentialUpdate], None] | None = None
        """Set before the first connection is added, and only on a worker's link to its peer."""
        self._expiry_timer: asyncio.TimerHandle | None = None
        self._handler = handler
        self._on_close = on_close
        self._messages: deque[_Frame] = deque()
        self._payloads: deque[_Frame] = deque()
        self._is_flush_scheduled = False
        self._timer = self.loop.call_later(protocol.timeout_s, self.abort, "connecting timed out")

    def add_connection(
        self, stream_index: int, connection: Connection, certificate: RemoteCertificate
    ) -> None:
        self.streams[stream_index] = _Stream(self, connection)
        self.certificates.append(certificate)

    def open(self, timeout_s: float) -> None:
        control = self.streams[0]
        control_socket = control.connection.socket
        self.is_same_host = is_local(control_socket)
        if not self.is_same_host:
            self.local_host = control_socket.getsockname()[0]
            with contextlib.suppress(OSError):  # The remote may have reset the connection already.
                self.is_same_host = control_socket.getpeername()[0] == self.local_host
        self.is_open = True
        for stream in self.streams.values():
            stream.queues = [self._payloads]
            stream.start_reading()
        control.queues = [self._messages] + (control.queues if len(self.streams) == 1 else [])
        self._timer.cancel()
        self._timer = self.loop.call_later(
            timeout_s / TICKS_PER_TIMEOUT, self._check_streams, timeout_s
        )
        if self.remote.role == "worker":
            self.set_expiry(min(certificate.expiry_time for certificate in self.certificates))
        self._schedule_flush()
        self._call_handler(self._handler.handle_open)

    def send(
        self,
        message: msgspec.Struct,
        payload: Buffer | None = None,
        on_sent: Callable[[], None] | None = None,
    ) -> None:
        if self.close_reason is None:
            view = _NO_BYTES if payload is None else memoryview(payload).cast("B")
            frame = _Frame(self.protocol.encode_head(message, len(view)), view, on_sent)
            (self._payloads if view else self._messages).append(frame)
            self.queued_bytes += len(view)
            self._schedule_flush()

    def set_expiry(self, expiry_time: float) -> None:
        if self._expiry_timer:
            self._expiry_timer.cancel()
        self.expiry_time = expiry_time
        lifetime_s = expiry_time - datetime.now(UTC).timestamp()
        self._expiry_timer = self.loop.call_later(lifetime_s, self.abort, "its credential expired")

    def send_credential_update(self, update: CredentialUpdate) -> None:
        self._messages.append(_Frame(encode_credential_update(update)))
        self._schedule_flush()

    def get_statistics(self) -> LinkStatistics:
        streams = self.streams.values() if self.is_open else ()
        round_trips_s = [measure_round_trip(stream.connection.socket) for stream in streams]
        return LinkStatistics(
            self.sent_bytes,
            self.received_bytes,
            min(round_trips_s, default=None),
            self.measure_acknowledged_bytes(),
            self.is_same_host,
            self.has_connected,
            self.relay_name,
        )

    def measure_acknowledged_bytes(self, tolerance_bytes: int = 0) -> int:
        """Up to `tolerance_bytes` sent since the last call count without a system call."""
        if self.sent_bytes - self._acknowledged_bytes <= tolerance_bytes:
            self._acknowledged_bytes = self.sent_bytes
        elif self.is_open:
            counts = (s.connection.count_unacknowledged_bytes() for s in self.streams.values())
            self._acknowledged_bytes = self.sent_bytes - sum(counts)
        return self._acknowledged_bytes

    def close(self) -> None:
        if self.is_open:
            self._payloads.clear()
            self.streams[0].write_frames()  # Last messages usually arrive, but need not.
        self.abort("closed by this end")

    def abort(self, reason: str) -> None:
        if self.close_reason is not None:
            return
        if self.is_open or self.is_outbound:
            self.loop.call_soon(self._handler.handle_close, self)
        self.close_reason = reason
        self.is_open = False
        self._timer.cancel()
        if self._expiry_timer:
            self._expiry_timer.cancel()
        for stream in self.streams.values():
            stream.close()
        self.streams = {}
        self._messages.clear()
        self._payloads.clear()
        self.queued_bytes = 0
        self._on_close(self)

    def deliver_message(self, message: Any, payload: Buffer) -> None:
        if self.on_credential_update and isinstance(message, CredentialUpdate):
            self.on_credential_update(message)
        else:
            self._call_handler(self._handler.handle_message, message, payload)

    def reject(self, error: ProtocolError) -> None:
        logger.warning("closing the link to %s %s: %s", *self.remote, error)
        self.abort(f"protocol error: {error}")

    def run_sent_callback(self, on_sent: Callable[[], None]) -> None:
        if self.is_open:
            on_sent()

    def _call_handler(self, method: Callable[..., None], *arguments: Any) -> None:
        try:
            method(self, *arguments)
        except ProtocolError as error:
            self.reject(error)

    def _schedule_flush(self) -> None:
        if self.is_open and not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self.loop.call_soon(self._flush_streams)

    def _flush_streams(self) -> None:
        self._is_flush_scheduled = False
        for stream in self.streams.values():
            if self.is_open and not stream.is_writing:
                stream.write_frames()

    def _check_streams(self, timeout_s: float) -> None:
        self._timer = self.loop.call_later(
            timeout_s / TICKS_PER_TIMEOUT, self._check_streams, timeout_s
        )
        for stream in self.streams.values():
            if self.is_open and stream.count_silent_tick() > TICKS_PER_TIMEOUT:
                self.abort(f"nothing received for {timeout_s:g} s")


class _Stream:
    """One connection of a link."""

    def __init__(self, link: SocketLink, connection: Connection) -> None:
        self.connection = connection
        self.queues: list[deque[_Frame]] = []
        self.is_writing = False
        self._link = link
        self._descriptor = connection.socket.fileno()
        self._parser = FrameParser(link.protocol, link.on_credential_update is not None)
        self._has_written = self._is_read_scheduled = False
        self._silent_tick_count = 0
        self._head, self._payload = b"", _NO_BYTES
        self._on_sent: list[Callable[[], None]] = []
        self._taken_payload_bytes = 0
        """The part of the link's `queued_bytes` that is in `_head` or in the connection."""

    def close(self) -> None:
        self._link.loop.remove_reader(self._descriptor)
        self._link.loop.remove_writer(self._descriptor)
        self.connection.socket.close()

    def count_silent_tick(self) -> int:
        """Send a keepalive if idle, and return the number of ticks since data last arrived."""
        if not self._has_written and not self.is_writing:
            self._head = KEEPALIVE_FRAME
            self.write_frames()
        if self._silent_tick_count:
            self._read_frames()  # Data below the low-water mark does not make the socket readable.
        self._has_written = False
        self._silent_tick_count += 1
        return self._silent_tick_count

    def start_reading(self) -> None:
        self._link.loop.add_reader(self._descriptor, self._read_frames)
        self._schedule_read()

    def _schedule_read(self) -> None:
        """Data that the connection has buffered does not make the socket readable."""
        if not self._is_read_scheduled:
            self._is_read_scheduled = True
            self._link.loop.call_soon(self._run_scheduled_read)

    def _run_scheduled_read(self) -> None:
        self._is_read_scheduled = False
        self._read_frames()

    def _read_frames(self) -> None:
        link, parser = self._link, self._parser
        budget = TURN_BYTES
        while link.is_open:
            if budget <= 0:
                self._schedule_read()
                return
            try:
                if not (count := self.connection.receive_into(parser.get_buffer())):
                    return
                frame = parser.advance(count)
            except OSError as error:
                link.abort(str(error))
                return
            except ProtocolError as error:
                link.reject(error)
                return
            self._silent_tick_count = 0
            link.received_bytes += count
            budget -= max(count, MIN_READ_COST_BYTES)
            if frame:
                link.deliver_message(*frame)

    def write_frames(self) -> None:
        link, connection = self._link, self.connection
        budget = TURN_BYTES
        try:
            connection.flush()
            while connection.is_flushed:
                self._finish_write()
                if budget <= 0 or not (self._head or self._payload or self._take_frames()):
                    break
                batch_bytes = connection.batch_bytes
                head, self._head = self._head[:batch_bytes], self._head[batch_bytes:]
                batch = self._payload[: 0 if self._head else batch_bytes]
                self._payload = self._payload[len(batch) :] or _NO_BYTES
                connection.write(head, batch)
                self._has_written = True
                self._taken_payload_bytes += len(batch)
                link.sent_bytes += len(head) + len(batch)
                budget -= len(head) + len(batch)
            else:
                budget = 0
        except OSError as error:
            link.abort(str(error))
            return
        if self.is_writing != (budget <= 0):
            self.is_writing = budget <= 0
            if self.is_writing:
                link.loop.add_writer(self._descriptor, self.write_frames)
            else:
                link.loop.remove_writer(self._descriptor)

    def _take_frames(self) -> bool:
        """Join small frames, and the head of at most one large frame, into one write."""
        parts: list[bytes | memoryview] = []
        size = 0
        for queue in self.queues:
            while queue and size < RECORD_BYTES and not self._payload:
                head, payload, on_sent = queue.popleft()
                copied = payload[: max(0, RECORD_BYTES - size - len(head))]
                parts += (head, copied)
                size += len(head) + len(copied)
                self._taken_payload_bytes += len(copied)
                self._payload = payload[len(copied) :]
                if on_sent:
                    self._on_sent.append(on_sent)
        self._head = b"".join(parts)
        return size > 0

    def _finish_write(self) -> None:
        link = self._link
        link.queued_bytes -= self._taken_payload_bytes
        self._taken_payload_bytes = 0
        if not (self._head or self._payload):
            for on_sent in self._on_sent:
                link.loop.call_soon(link.run_sent_callback, on_sent)
            self._on_sent.clear()
