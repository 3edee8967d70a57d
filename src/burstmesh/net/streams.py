"""One connection of a link: a reader and a writer of frames.

Both begin on the event thread, which may move them to the bulk thread, once. Their state is only
changed on the thread of their `loop`. The link's methods only run on the event thread.
"""

import asyncio
import contextlib
import heapq
import itertools
from collections.abc import Callable, Iterator
from typing import Any, NamedTuple, Protocol

from burstmesh.errors import ProtocolError
from burstmesh.memory import (
    RETRY_DELAY_S,
    has_spill_files,
    is_receiving_paused,
    was_receiving_paused,
)
from burstmesh.net.bulk_thread import BulkThread, Transfer
from burstmesh.net.connection import RECORD_BYTES, Connection, TlsConnection
from burstmesh.net.frames import KEEPALIVE_FRAME, FrameParser
from burstmesh.runtime import Buffer, Priority

TURN_BYTES = 1 << 20
"""What one stream may read or write before its loop serves the others."""
MIN_READ_COST_BYTES = 1 << 10
"""What a smaller read or frame is charged, so that limits on bytes also bound messages."""
MAX_UNDELIVERED_BYTES = 1 << 23
"""A reader pauses when this much of its stream waits for the event thread."""

NO_BYTES = memoryview(b"")


class Frame(NamedTuple):
    head: bytes
    payload: memoryview = NO_BYTES
    on_sent: Callable[[], None] | None = None


class FrameQueue:
    """Orders frames by priority, then by arrival. Each method is atomic under the GIL."""

    def __init__(self) -> None:
        self._heap: list[tuple[Priority, int, Frame]] = []
        self._sequence_numbers = itertools.count()

    def push_frame(self, frame: Frame, priority: Priority = ()) -> None:
        heapq.heappush(self._heap, (priority, next(self._sequence_numbers), frame))

    def pop_frame(self) -> Frame | None:
        try:
            return heapq.heappop(self._heap)[2]
        except IndexError:
            return None

    def remove_frames(
        self, is_obsolete: Callable[[Priority], bool]
    ) -> list[tuple[Priority, Frame]]:
        """For the thread that pushes. Another one may pop meanwhile, and find no frame."""
        if not any(is_obsolete(entry[0]) for entry in self._heap[:]):
            return []
        entries = []
        with contextlib.suppress(IndexError):
            while True:
                entries.append(heapq.heappop(self._heap))
        self._heap += [entry for entry in entries if not is_obsolete(entry[0])]
        return [(priority, frame) for priority, _, frame in entries if is_obsolete(priority)]

    def clear(self) -> None:
        self._heap.clear()


class StreamOwner(Protocol):
    loop: asyncio.AbstractEventLoop
    is_open: bool

    def deliver_message(self, message: Any, payload: Buffer) -> None: ...

    def run_sent_callback(self, on_sent: Callable[[], None]) -> None: ...

    def handle_error(self, error: OSError | ProtocolError) -> None: ...


class _Direction:
    def __init__(self, link: StreamOwner, connection: Connection) -> None:
        self.loop: asyncio.AbstractEventLoop | BulkThread = link.loop
        self.byte_count = 0
        self._link = link
        self._connection = connection
        self._descriptor = connection.socket.fileno()
        self._is_scheduled = False

    def call_on_loop(self, callback: Callable[..., object], *arguments: Any) -> None:
        """For the event thread."""
        if self.loop is self._link.loop:
            callback(*arguments)
        else:
            self.loop.call_soon(callback, *arguments)

    def _call_link(self, method: Callable[..., object], *arguments: Any) -> None:
        if self.loop is self._link.loop:
            method(*arguments)
        else:
            self._link.loop.call_soon_threadsafe(method, *arguments)

    def _schedule_call(self, callback: Callable[[], None]) -> None:
        """The stream may move to the bulk thread before `callback` is due."""

        def run_callback() -> None:
            self._is_scheduled = False
            self.call_on_loop(callback)

        if self.loop is not self._link.loop:
            self.loop.call_soon(callback)
        elif not self._is_scheduled:
            self._is_scheduled = True
            self.loop.call_soon(run_callback)

    def _run_transfer(self, transfer: Transfer) -> None:
        if isinstance(self.loop, BulkThread):
            self.loop.add_transfer(transfer)
        else:
            all(transfer())


class FrameReader(_Direction):
    def __init__(self, link: StreamOwner, connection: Connection, parser: FrameParser) -> None:
        super().__init__(link, connection)
        self.carries_bulk_data = False
        """If so, it pauses while neither the memory budget nor the disk has room."""
        self._parser = parser
        self._is_reading = False
        self._frame_count = 0
        self._delivered_position = 0
        """Only the event thread changes this."""

    def start_reading(self) -> None:
        """Data that the connection has buffered does not make the socket readable."""
        self._is_reading = True
        self.loop.add_reader(self._descriptor, self.read_frames)
        self._schedule_call(self.read_frames)

    def stop_reading(self) -> None:
        self._is_reading = False
        self.loop.remove_reader(self._descriptor)

    def read_frames(self) -> None:
        self._run_transfer(self._receive_frames)

    def _receive_frames(self) -> Iterator[bool]:
        connection, parser, budget = self._connection, self._parser, TURN_BYTES
        while self._is_reading:
            if budget <= 0:
                self._schedule_call(self.read_frames)
                return
            if self.carries_bulk_data and is_receiving_paused():
                self.stop_reading()
                self._call_link(self._link.loop.call_later, RETRY_DELAY_S, self._resume_reading)
                return
            buffer = parser.get_buffer()[:TURN_BYTES]
            is_copy = bool(connection.received_data)
            if is_long := len(buffer) >= RECORD_BYTES and not is_copy:
                yield True
            # The copy from that buffer holds the GIL, so it must not touch a spill file.
            reads_ahead = is_long and self.loop is not self._link.loop and not has_spill_files()
            connection.start_receive(buffer, reads_ahead)
            if is_long:
                yield True
            try:
                frame = parser.advance(count := connection.finish_receive(buffer))
            except (OSError, ProtocolError) as error:
                self.stop_reading()
                self._call_link(self._link.handle_error, error)
                return
            self.byte_count += count
            budget -= MIN_READ_COST_BYTES if is_copy else max(count, MIN_READ_COST_BYTES)
            if frame:
                self._frame_count += 1
                position = self.byte_count + self._frame_count * MIN_READ_COST_BYTES
                self._call_link(self._deliver_frame, position, *frame)
                if position - self._delivered_position > MAX_UNDELIVERED_BYTES:
                    self.stop_reading()
                    self._call_link(self._resume_reading)
            elif count < len(buffer) and connection.is_drained:
                return

    def _deliver_frame(self, position: int, message: Any, payload: Buffer) -> None:
        self._delivered_position = position
        if self._link.is_open:
            self._link.deliver_message(message, payload)

    def _resume_reading(self) -> None:
        if self._link.is_open:
            self.call_on_loop(self.start_reading)


class FrameWriter(_Direction):
    def __init__(self, link: StreamOwner, connection: Connection) -> None:
        super().__init__(link, connection)
        self.queues: list[FrameQueue] = []
        self.flushed_payload_bytes = 0
        self._taken_bytes = self._taken_payload_bytes = 0
        self._write_bytes = 0
        """What the socket will probably accept in the next write."""
        self._is_waiting = self._has_written = False
        self._head, self._payload = b"", NO_BYTES
        self._on_sent: list[Callable[[], None]] = []

    def measure_acknowledged_bytes(self) -> int:
        """For the event thread. During a write, the result is too low."""
        return self.byte_count - self._connection.count_unacknowledged_bytes()

    def start_writing(self) -> None:
        if not self._is_waiting:
            self.write_frames()

    def stop_writing(self) -> None:
        self._is_waiting = False
        self.loop.remove_writer(self._descriptor)

    def send_keepalive(self) -> None:
        """Do nothing if there has been a write since the last call."""
        if not (self._has_written or self._is_waiting or self._payload):
            self._head = KEEPALIVE_FRAME
            self.write_frames()
        self._has_written = False

    def write_frames(self) -> None:
        self._run_transfer(self._send_frames)

    def _send_frames(self) -> Iterator[bool]:
        connection, budget = self._connection, TURN_BYTES
        while connection.socket.fileno() >= 0:
            if budget <= 0:
                self._schedule_call(self.write_frames)
                return
            try:
                if not (connection.unsent_bytes or self._queue_parts()):
                    break
                if is_long := (unsent_bytes := connection.unsent_bytes) > RECORD_BYTES:
                    yield True
                connection.start_send()
                if is_long:
                    yield True
                connection.finish_send()
            except OSError as error:
                self.stop_writing()
                self._call_link(self._link.handle_error, error)
                return
            self.byte_count = max(self.byte_count, self._taken_bytes - connection.unsent_bytes)
            budget -= unsent_bytes
            self._write_bytes = 0 if connection.is_full else 2 * unsent_bytes
            if connection.is_full:
                if not self._is_waiting:
                    self._is_waiting = True
                    self.loop.add_writer(self._descriptor, self.write_frames)
                return
        if self._is_waiting:
            self.stop_writing()

    def _queue_parts(self) -> bool:
        """Call this once the connection is flushed. Return False if nothing is left to send.

        The bulk thread waits for the GIL after each write, so there one has several frames.
        """
        self._finish_write()
        is_bulk, first_byte = self.loop is not self._link.loop, self._taken_bytes
        stop_byte = first_byte + is_bulk * min(self._write_bytes, self._connection.part_bytes)
        while self._queue_next_part() and self._taken_bytes < stop_byte:
            pass
        return self._taken_bytes > first_byte

    def _queue_next_part(self) -> bool:
        if not (self._head or self._payload or self._take_frames()):
            return False
        head, part = self._head, self._payload[: self._connection.part_bytes]
        self._head, self._payload = b"", self._payload[len(part) :] or NO_BYTES
        self._connection.queue_parts(head, part)
        self._has_written |= head is not KEEPALIVE_FRAME
        self._taken_bytes += len(head) + len(part)
        self._taken_payload_bytes += len(part)
        return True

    def _take_frames(self) -> bool:
        """Join small frames, and the head of at most one large frame, into one write."""
        parts: list[bytes | memoryview] = []
        size = 0
        for queue in self.queues:
            while size < RECORD_BYTES and not self._payload and (frame := queue.pop_frame()):
                head, payload, on_sent = frame
                copied = payload[: max(0, RECORD_BYTES - size - len(head))]
                parts += (head, copied)
                size += len(head) + len(copied)
                self._taken_payload_bytes += len(copied)
                self._payload = payload[len(copied) :] or NO_BYTES
                if on_sent:
                    self._on_sent.append(on_sent)
        self._head = b"".join(parts)
        return size > 0

    def _finish_write(self) -> None:
        """Only the last frame can be unfinished."""
        self.flushed_payload_bytes = self._taken_payload_bytes
        while len(self._on_sent) > bool(self._payload):
            self._link.loop.call_soon_threadsafe(self._link.run_sent_callback, self._on_sent.pop(0))


class Stream:
    """All methods are for the event thread."""

    def __init__(self, link: StreamOwner, connection: Connection, parser: FrameParser) -> None:
        if isinstance(connection, TlsConnection):
            connection.use_kernels()
        self.connection = connection
        self.reader = FrameReader(link, connection, parser)
        self.writer = FrameWriter(link, connection)
        self._silent_tick_count = self._received_bytes = 0

    def move_to_thread(self, thread: BulkThread) -> None:
        """The caller must not be inside a call of the reader or the writer."""
        reader, writer = self.reader, self.writer
        reader.stop_reading()
        writer.stop_writing()
        assert isinstance(self.connection, TlsConnection)
        self.connection.retain_record_buffers()
        thread.add_socket(self.connection.socket.fileno())
        reader.loop = writer.loop = thread
        thread.call_soon(reader.start_reading)
        thread.call_soon(writer.start_writing)

    def count_silent_tick(self) -> int:
        """Send a keepalive if idle, and return the number of ticks since data last arrived."""
        reader = self.reader
        self.writer.call_on_loop(self.writer.send_keepalive)
        if reader.byte_count == self._received_bytes:
            # Data below the low-water mark does not make the socket readable.
            reader.call_on_loop(reader.read_frames)
        is_paused = reader.carries_bulk_data and was_receiving_paused()
        if is_paused or reader.byte_count != self._received_bytes:
            self._received_bytes, self._silent_tick_count = reader.byte_count, 0
        self._silent_tick_count += 1
        return self._silent_tick_count

    def close(self) -> None:
        def close_socket() -> None:
            self.reader.stop_reading()
            if isinstance(self.writer.loop, BulkThread):
                self.writer.loop.run_transfers()  # One may have the link's last messages.
            self.writer.stop_writing()
            self.connection.socket.close()

        self.reader.call_on_loop(close_socket)
