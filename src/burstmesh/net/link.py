"""Links over non-blocking sockets.

Stream 0 carries the messages without a payload. Each other stream takes the next payload from
one shared queue when it has finished its last, so a slow stream carries less. A link with only
stream 0 sends payloads there whenever no message is waiting.

On a peer, the first large payload in either direction moves the TLS streams that carry payloads to
the bulk thread.
"""

import asyncio
import contextlib
import ipaddress
import logging
import math
from collections.abc import Callable
from datetime import UTC, datetime
from typing import Any

import msgspec

from burstmesh.errors import ProtocolError
from burstmesh.net.bulk_thread import BulkThread
from burstmesh.net.connection import Connection, RemoteCertificate
from burstmesh.net.credential import CredentialUpdate
from burstmesh.net.frames import FieldHistory, FrameParser, WireProtocol, encode_credential_update
from burstmesh.net.sockets import (
    avoid_bbr,
    count_arrived_bytes,
    count_retransmission_timeouts,
    find_network_host,
    is_local,
    measure_round_trip,
)
from burstmesh.net.streams import NO_BYTES, Frame, FrameQueue, Stream
from burstmesh.runtime import Buffer, Identity, LinkHandler, LinkStatistics, Priority

logger = logging.getLogger(__name__)

MIN_BULK_PAYLOAD_BYTES = 1 << 14
"""A smaller payload costs less than passing it between threads."""

MAX_RETRANSMISSION_TIMEOUTS = 4
"""They take 3 s or more, and a full queue hardly drops one segment so often."""

TICKS_PER_TIMEOUT = 5
"""Silence is counted in timer ticks, so that a pause of this process does not count."""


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
        bulk_thread: BulkThread | None,
    ) -> None:
        self.remote = remote
        self.close_reason: str | None = None
        self.local_host = ""
        """This end's IP address, once a TCP link is open."""
        self.is_same_host = False
        self.is_proxied = False
        """Its sockets end at BURSTMESH_PROXY, so their addresses say nothing of the remote."""
        self.relay_name: str | None = None
        self.is_punched = False
        self.process_id = b""
        """The remote transport's random id, once the link is open."""
        self.bulk_stream_count = 0
        self.protocol, self.handler = protocol, handler
        self.is_outbound = is_outbound
        self.is_open = self.has_connected = False
        self.is_standby = False
        """The handler learns of the link only at `activate`, or at the remote's first message."""
        self.successor: SocketLink | None = None
        """While that link is open, it delivers this standby's messages, which activate nothing."""
        self._is_announced = False
        self.is_refused = False
        """The remote answered this end's dial, but one end did not accept the other."""
        self.expiry_time = math.inf
        """When the credential of a remote worker expires, in seconds since the epoch."""
        self._payload_bytes = self._acknowledged_bytes = 0
        self._final_sent_bytes = self._final_received_bytes = 0
        self._round_trip_s: float | None = None
        self.loop = asyncio.get_running_loop()
        self.streams: dict[int, Stream] = {}
        self.certificates: list[RemoteCertificate] = []
        """That of each stream."""
        self.on_credential_update: Callable[[CredentialUpdate], None] | None = None
        """Set before the first connection is added, and only on a worker's link to its peer."""
        self._expiry_timer: asyncio.TimerHandle | None = None
        self._on_close = on_close
        self._messages, self._payloads = FrameQueue(), FrameQueue()
        self._history = FieldHistory(protocol.repeated_fields)
        self._payload_streams: list[Stream] = []
        self._bulk_thread = bulk_thread
        """None if the streams stay on the event thread."""
        self._has_bulk_data = self._has_new_payloads = False
        self._is_flush_scheduled = False
        self._timer = self.loop.call_later(protocol.timeout_s, self.abort, "connecting timed out")

    @property
    def queued_bytes(self) -> int:
        flushed_bytes = sum(stream.writer.flushed_payload_bytes for stream in self._payload_streams)
        return self._payload_bytes - flushed_bytes

    @property
    def sent_bytes(self) -> int:
        return self._final_sent_bytes + sum(s.writer.byte_count for s in self.streams.values())

    @property
    def received_bytes(self) -> int:
        return self._final_received_bytes + sum(s.reader.byte_count for s in self.streams.values())

    @property
    def has_broken_stream(self) -> bool:
        sockets = (stream.connection.socket for stream in self.streams.values())
        counts = list(map(count_retransmission_timeouts, sockets)) or [0]
        return min(counts) == 0 and max(counts) >= MAX_RETRANSMISSION_TIMEOUTS

    def add_connection(
        self, stream_index: int, connection: Connection, certificate: RemoteCertificate
    ) -> None:
        parser = FrameParser(self.protocol, self.on_credential_update is not None)
        stream = self.streams[stream_index] = Stream(self, connection, parser)
        self.certificates.append(certificate)
        if self.is_open:
            self._start_stream(stream, carries_payloads=True)

    def open(self, timeout_s: float) -> None:
        control = self.streams[0]
        control_socket = control.connection.socket
        self.is_same_host = is_local(control_socket)
        if self.is_same_host:
            self._bulk_thread = None  # Without TLS, a payload takes one system call.
        else:
            if self.protocol.avoids_bbr:
                avoid_bbr(control_socket)
            self.local_host = control_socket.getsockname()[0]
            if not self.is_proxied:
                with contextlib.suppress(OSError):  # The remote may have reset the connection.
                    self.is_same_host = control_socket.getpeername()[0] == self.local_host
            elif ipaddress.ip_address(self.local_host).is_loopback:
                self.local_host = find_network_host() or self.local_host
        self.is_open = True
        control.writer.queues.append(self._messages)
        for stream in self.streams.values():
            self._start_stream(stream, stream is not control or len(self.streams) == 1)
        self._timer.cancel()
        self._timer = self.loop.call_later(
            timeout_s / TICKS_PER_TIMEOUT, self._check_streams, timeout_s
        )
        if self.remote.role == "worker":
            self.set_expiry(min(certificate.expiry_time for certificate in self.certificates))
        if not self.is_standby:
            self.activate()

    def _start_stream(self, stream: Stream, carries_payloads: bool) -> None:
        if carries_payloads:
            self._payload_streams.append(stream)
            stream.writer.queues.append(self._payloads)
        # A worker's messages can announce sums in shared memory.
        is_bulk = carries_payloads or self.remote.role == "worker"
        stream.reader.carries_bulk_data = is_bulk and self.protocol.max_payload_bytes > 0
        stream.reader.start_reading()
        self._schedule_flush()

    def activate(self) -> None:
        """Pass an open link to its handler."""
        self.is_standby, self._is_announced = False, True
        self._call_handler(self.handler.handle_open)

    def hand_over(self, successor: "SocketLink") -> None:
        """Become a standby. The frames that have begun still arrive, and the others move."""
        self.is_standby, self.successor = True, successor
        while frame := self._payloads.pop_frame():
            self._payload_bytes -= len(frame.payload)
            successor._queue_frame(frame, ())

    def send(
        self,
        message: msgspec.Struct,
        payload: Buffer | None = None,
        on_sent: Callable[[], None] | None = None,
        priority: Priority = (),
    ) -> None:
        if self.close_reason is None:
            view = NO_BYTES if payload is None else memoryview(payload).cast("B")
            history = None if view or priority else self._history  # Those frames are reordered.
            frame = Frame(self.protocol.encode_head(message, len(view), history), view, on_sent)
            self._queue_frame(frame, priority)

    def cancel_payloads(self, is_obsolete: Callable[[Priority], bool]) -> list[Priority]:
        removed = self._payloads.remove_frames(is_obsolete)
        self._payload_bytes -= sum(len(frame.payload) for _, frame in removed)
        self._has_new_payloads = True  # A writer may have found the queue empty meanwhile.
        self._schedule_flush()
        return [priority for priority, _ in removed]

    def _queue_frame(self, frame: Frame, priority: Priority) -> None:
        byte_count = len(frame.payload)
        (self._payloads if byte_count else self._messages).push_frame(frame, priority)
        self._payload_bytes += byte_count
        self._has_new_payloads |= bool(byte_count)
        self._has_bulk_data |= byte_count >= MIN_BULK_PAYLOAD_BYTES
        self._schedule_flush()

    def set_expiry(self, expiry_time: float) -> None:
        if self._expiry_timer:
            self._expiry_timer.cancel()
        self.expiry_time = expiry_time
        lifetime_s = expiry_time - datetime.now(UTC).timestamp()
        self._expiry_timer = self.loop.call_later(lifetime_s, self.abort, "its credential expired")

    def send_credential_update(self, update: CredentialUpdate) -> None:
        self._messages.push_frame(Frame(encode_credential_update(update)))
        self._schedule_flush()

    def get_statistics(self) -> LinkStatistics:
        """The kernel is asked for acknowledgements only while sent bytes are unacknowledged."""
        sent_bytes, arrived_bytes = self.sent_bytes, 0
        if self.is_open and self.remote.role == "member":
            arrived_bytes = sum(
                count_arrived_bytes(s.connection.socket) for s in self.streams.values()
            )
        if self.is_open and (self._round_trip_s is None or sent_bytes != self._acknowledged_bytes):
            sockets = (stream.connection.socket for stream in self.streams.values())
            self._round_trip_s = min(map(measure_round_trip, sockets))
            self.measure_acknowledged_bytes()
        return LinkStatistics(
            sent_bytes,
            self.received_bytes,
            self._round_trip_s if self.is_open else None,
            self._acknowledged_bytes,
            self.is_same_host,
            self.has_connected,
            self.relay_name,
            arrived_bytes,
            self.process_id,
            self.is_punched,
            self.is_standby,
        )

    def measure_acknowledged_bytes(self, tolerance_bytes: int = 0) -> int:
        """Up to `tolerance_bytes` sent since the last call count without a system call."""
        if (sent_bytes := self.sent_bytes) - self._acknowledged_bytes <= tolerance_bytes:
            self._acknowledged_bytes = sent_bytes
        elif self.is_open:
            counts = (s.writer.measure_acknowledged_bytes() for s in self.streams.values())
            # The kernel's unacknowledged bytes include the overhead of TLS, so the sum can fall.
            self._acknowledged_bytes = max(self._acknowledged_bytes, sum(counts))
        return self._acknowledged_bytes

    def close(self) -> None:
        if self.is_open:
            self._payloads.clear()
            writer = self.streams[0].writer
            writer.call_on_loop(writer.write_frames)  # Last messages usually arrive, but need not.
        self.abort("closed by this end")

    def abort(self, reason: str) -> None:
        if self.close_reason is not None:
            return
        self.close_reason = reason
        self.is_open = False
        self._timer.cancel()
        if self._expiry_timer:
            self._expiry_timer.cancel()
        for stream in self.streams.values():
            stream.close()
        self._final_sent_bytes, self._final_received_bytes = self.sent_bytes, self.received_bytes
        self.streams, self._payload_streams, self._payload_bytes = {}, [], 0
        self._messages = FrameQueue()  # A writer on the bulk thread still sends the last ones.
        self._payloads.clear()
        self._on_close(self)  # The handler receives a standby before it loses this link.
        if self._is_announced or (self.is_outbound and not self.is_standby):
            self.loop.call_soon(self.handler.handle_close, self)

    def deliver_message(self, message: Any, payload: Buffer) -> None:
        if self.is_standby:
            if self.successor and self.successor.is_open:
                self.successor.deliver_message(message, payload)
                return
            self.activate()
        if not self._has_bulk_data and len(payload) >= MIN_BULK_PAYLOAD_BYTES:
            self._has_bulk_data = True
            self._schedule_flush()
        if self.on_credential_update and isinstance(message, CredentialUpdate):
            self.on_credential_update(message)
        else:
            self._call_handler(self.handler.handle_message, message, payload)

    def handle_error(self, error: OSError | ProtocolError) -> None:
        if not isinstance(error, ProtocolError):
            self.abort(str(error))
            return
        logger.warning("closing the link to %s %s: %s", *self.remote, error)
        self.abort(f"protocol error: {error}")

    def run_sent_callback(self, on_sent: Callable[[], None]) -> None:
        if self.is_open:
            on_sent()

    def _call_handler(self, method: Callable[..., None], *arguments: Any) -> None:
        try:
            method(self, *arguments)
        except ProtocolError as error:
            self.handle_error(error)

    def _schedule_flush(self) -> None:
        if self.is_open and not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self.loop.call_soon(self._flush_streams)

    def _flush_streams(self) -> None:
        self._is_flush_scheduled = False
        if self._bulk_thread and self._has_bulk_data:
            for stream in self._payload_streams:
                if stream.reader.loop is self.loop:
                    stream.move_to_thread(self._bulk_thread)
        has_payloads, self._has_new_payloads = self._has_new_payloads, False
        for index, stream in self.streams.items():
            if self.is_open and (has_payloads or index == 0):
                stream.writer.call_on_loop(stream.writer.start_writing)

    def _check_streams(self, timeout_s: float) -> None:
        self._timer = self.loop.call_later(
            timeout_s / TICKS_PER_TIMEOUT, self._check_streams, timeout_s
        )
        for stream in self.streams.values():
            if self.is_open and stream.count_silent_tick() > TICKS_PER_TIMEOUT:
                self.abort(f"nothing received for {timeout_s:g} s")
