"""Logging to a pipe, socket or terminal whose reader may stop reading."""

import contextlib
import logging
import os
import select
import time

MAX_BACKLOG_BYTES = 1 << 20


class NonBlockingHandler(logging.Handler):
    """Writes what `descriptor` accepts at once, and keeps a bounded backlog of the rest."""

    def __init__(self, descriptor: int) -> None:
        super().__init__()
        self._descriptor = descriptor
        # A terminal counts as writable with room for one byte, so it needs O_NONBLOCK after all.
        if os.isatty(descriptor):
            with contextlib.suppress(OSError):
                flags = os.O_WRONLY | os.O_NONBLOCK | os.O_NOCTTY
                self._descriptor = os.open(f"/proc/self/fd/{descriptor}", flags)
        self._backlog = bytearray()
        self._dropped_count = 0

    def emit(self, record: logging.LogRecord) -> None:
        self.flush(timeout_s=0)
        if self._dropped_count or len(self._backlog) > MAX_BACKLOG_BYTES:
            self._dropped_count += 1
            return
        self._backlog += f"{self.format(record)}\n".encode(errors="backslashreplace")
        self.flush(timeout_s=0)

    def flush(self, timeout_s: float = 1.0) -> None:
        # O_NONBLOCK would also apply to the other processes that share the descriptor.
        poller, deadline = select.poll(), time.monotonic() + timeout_s
        poller.register(self._descriptor, select.POLLOUT)
        with self.lock or contextlib.nullcontext(), contextlib.suppress(OSError):
            while self._backlog and poller.poll(1000 * max(0.0, deadline - time.monotonic())):
                del self._backlog[: os.write(self._descriptor, self._backlog[: select.PIPE_BUF])]
                if self._dropped_count and not self._backlog:
                    note = f"{self._dropped_count} log lines were dropped: their output was full\n"
                    self._backlog += note.encode()
                    self._dropped_count = 0
