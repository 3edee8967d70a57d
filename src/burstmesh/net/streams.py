"""One connection of a link: a reader and a writer of frames.

Both begin on the event thread, which may move them to the bulk threads, once. The state of each is
only changed on the thread of its own `loop`. The link's methods only run on the event thread.
"""

import asyncio
import heapq
import itertools
import threading
from collections.abc import Callable
from typing import Any, NamedTuple, Protocol

from burstmesh.errors import ProtocolError
from burstmesh.memory import RETRY_DELAY_S, is_receiving_paused, was_receiving_paused
from burstmesh.net.bulk_threads import BulkThreads
from burstmesh.net.connection import RECORD_BYTES, Connection
from burstmesh.net.frames import KEEPALIVE_FRAME, FrameParser
from burstmesh.runtime import Buffer, Priority

TURN_BYTES = 1 << 20
"""What one stream may read or write before its loop serves the others."""
MIN_READ_COST_BYTES = 1 << 10
"""What a smaller read or frame is charged, so that limits on bytes also bound messages."""
MAX_UNDELIVERED_BYTES = 1 << 22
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
        self.loop = link.loop
        self.byte_count = 0
        self._link = link
        self._connection = connection
        self._descriptor = connection.socket.fileno()

    def call_on_loop(self, callback: Callable[..., object], *arguments: Any) -> None:
        """For the event thread."""
        if self.loop is self._link.loop:
            callback(*arguments)
        else:
            self.loop.call_soon_threadsafe(callback, *arguments)

    def _call_link(self, method: Callable[..., None], *arguments: Any) -> None:
        if self.loop is self._link.loop:
            method(*arguments)
        else:
            self._link.loop.call_soon_threadsafe(method, *arguments)


class FrameReader(_Direction):
    def __init__(self, link: StreamOwner, connection: Connection, parser: FrameParser) -> None:
        super().__init__(link, connection)
        self.carries_bulk_data = False
        """If so, it pauses while neither the memory budget nor the disk has room."""
        self._parser = parser
        self._is_reading = False
        self._scheduled_read: asyncio.Handle | None = None
        self._frame_count = 0
        self._delivered_position = 0
        """Only the event thread changes this."""

    def start_reading(self) -> None:
        self._is_reading = True
        self.loop.add_reader(self._descriptor, self.read_frames)
        self._schedule_read()

    def stop_reading(self) -> None:
        self._is_reading = False
        self.loop.remove_reader(self._descriptor)
        if self._scheduled_read:
            self._scheduled_read.cancel()
            self._scheduled_read = None

    def read_frames(self) -> None:
        parser, budget = self._parser, TURN_BYTES
        while self._is_reading:
            if budget <= 0:
                self._schedule_read()
                return
            if self.carries_bulk_data and is_receiving_paused():
                self.stop_reading()
                self._scheduled_read = self.loop.call_later(RETRY_DELAY_S, self._end_pause)
                return
            try:
                if not (count := self._connection.receive_into(parser.get_buffer())):
                    return
                frame = parser.advance(count)
            except (OSError, ProtocolError) as error:
                self.stop_reading()
                self._call_link(self._link.handle_error, error)
                return
            self.byte_count += count
            budget -= max(count, MIN_READ_COST_BYTES)
            if frame:
                self._frame_count += 1
                position = self.byte_count + self._frame_count * MIN_READ_COST_BYTES
                self._call_link(self._deliver_frame, position, *frame)
                if position - self._delivered_position > MAX_UNDELIVERED_BYTES:
                    self.stop_reading()
                    self._call_link(self._resume_reading)

    def _deliver_frame(self, position: int, message: Any, payload: Buffer) -> None:
        self._delivered_position = position
        if self._link.is_open:
            self._link.deliver_message(message, payload)

    def _resume_reading(self) -> None:
        if self._link.is_open:
            self.call_on_loop(self.start_reading)

    def _end_pause(self) -> None:
        self._scheduled_read = None
        self.start_reading()

    def _schedule_read(self) -> None:
        """Data that the connection has buffered does not make the socket readable."""
        if not self._scheduled_read:
            self._scheduled_read = self.loop.call_soon(self._run_scheduled_read)

    def _run_scheduled_read(self) -> None:
        self._scheduled_read = None
        self.read_frames()


class FrameWriter(_Direction):
    def __init__(self, link: StreamOwner, connection: Connection) -> None:
        super().__init__(link, connection)
        self.queues: list[FrameQueue] = []
        self.flushed_payload_bytes = 0
        self._taken_payload_bytes = 0
        self._is_waiting = self._has_written = False
        self._head, self._payload = b"", NO_BYTES
        self._on_sent: list[Callable[[], None]] = []
        self._acknowledged_bytes = 0
        self._count_lock = threading.Lock()
        """Held while `byte_count` and the connection's buffers disagree."""

    def measure_acknowledged_bytes(self) -> int:
        """For the event thread. During a write, it gets the previous result and does not wait."""
        if self._count_lock.acquire(blocking=False):
            unacknowledged_bytes = self._connection.count_unacknowledged_bytes()
            self._acknowledged_bytes = self.byte_count - unacknowledged_bytes
            self._count_lock.release()
        return self._acknowledged_bytes

    def start_writing(self) -> None:
        if not self._is_waiting:
            self.write_frames()

    def stop_writing(self) -> None:
        self._is_waiting = False
        self.loop.remove_writer(self._descriptor)

    def send_keepalive(self) -> None:
        """Do nothing if there has been a write since the last call."""
        if not self._has_written and not self._is_waiting:
            self._head = KEEPALIVE_FRAME
            self.write_frames()
        self._has_written = False

    def write_frames(self) -> None:
        connection, budget = self._connection, TURN_BYTES
        try:
            with self._count_lock:
                connection.flush()
            while connection.is_flushed:
                self._finish_write()
                if budget <= 0 or not (self._head or self._payload or self._take_frames()):
                    break
                batch_bytes = connection.batch_bytes
                head, self._head = self._head[:batch_bytes], self._head[batch_bytes:]
                batch = self._payload[: 0 if self._head else batch_bytes]
                self._payload = self._payload[len(batch) :] or NO_BYTES
                with self._count_lock:
                    self.byte_count += len(head) + len(batch)
                    connection.write(head, batch)
                self._has_written = True
                self._taken_payload_bytes += len(batch)
                budget -= len(head) + len(batch)
            else:
                budget = 0
        except OSError as error:
            self.stop_writing()
            self._call_link(self._link.handle_error, error)
            return
        if self._is_waiting != (budget <= 0):
            self._is_waiting = budget <= 0
            if self._is_waiting:
                self.loop.add_writer(self._descriptor, self.write_frames)
            else:
                self.stop_writing()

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
        self.flushed_payload_bytes = self._taken_payload_bytes
        if self._on_sent and not (self._head or self._payload):
            for on_sent in self._on_sent:
                self._link.loop.call_soon_threadsafe(self._link.run_sent_callback, on_sent)
            self._on_sent.clear()


class Stream:
    """All methods are for the event thread."""

    def __init__(self, link: StreamOwner, connection: Connection, parser: FrameParser) -> None:
        self.connection = connection
        self.reader = FrameReader(link, connection, parser)
        self.writer = FrameWriter(link, connection)
        self._silent_tick_count = self._received_bytes = 0

    def move_to_threads(self, threads: BulkThreads) -> None:
        """The caller must not be inside a call of the reader or the writer."""
        reader, writer = self.reader, self.writer
        reader.stop_reading()
        writer.stop_writing()
        reader.loop, writer.loop = threads.get_loop("receive"), threads.get_loop("send")
        reader.call_on_loop(reader.start_reading)
        writer.call_on_loop(writer.start_writing)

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
        """The second direction to stop closes the socket, so that none uses a stale descriptor."""
        stop_counts = itertools.count(1)

        def stop_direction(stop: Callable[[], None]) -> None:
            stop()
            if next(stop_counts) == 2:
                self.connection.socket.close()

        self.reader.call_on_loop(stop_direction, self.reader.stop_reading)
        self.writer.call_on_loop(stop_direction, self.writer.stop_writing)
