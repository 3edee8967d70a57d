"""The thread on which a peer encrypts, decrypts and frames bulk data.

It waits for the GIL twice for all streams that are ready, so its rate hardly depends on the length
of that wait. uvloop would wait once for each socket (journal/peer-data-path.md).
"""

import asyncio
import contextlib
import select
import socket
import threading
from collections import deque
from collections.abc import Callable, Iterator
from functools import partial
from typing import Any, TypeAlias

from burstmesh.net.connection import Connection
from burstmesh.training.batches import batch_kernels

STOP_TIMEOUT_S = 1.0

Transfer: TypeAlias = Callable[[], Iterator[bool]]
"""It yields True before and after each long kernel call, which then joins those of the others."""


class BulkThread:
    """Has the methods of an asyncio loop that streams use. It starts with the first socket.

    Sockets are edge-triggered: a callback must continue until its socket is empty or full.
    """

    def __init__(self) -> None:
        self._callbacks: deque[Callable[[], object]] = deque()
        self._readers: dict[int, Callable[[], None]] = {}
        self._writers: dict[int, Callable[[], None]] = {}
        self._transfers: dict[Transfer, None] = {}
        self._thread: threading.Thread | None = None
        self._is_polling = False

    def add_socket(self, descriptor: int) -> None:
        """For the event thread, whose loop also receives any exception. A close removes it."""
        if not self._thread:
            self._epoll = select.epoll()
            self._wake_receiver, self._wake_sender = map(Connection, socket.socketpair())
            self._epoll.register(self._wake_receiver.socket, select.EPOLLIN)
            run = partial(self._run_loop, asyncio.get_running_loop())
            self._thread = threading.Thread(target=run, name="bulk", daemon=True)
            self._thread.start()
        self._epoll.register(descriptor, select.EPOLLIN | select.EPOLLOUT | select.EPOLLET)

    def close(self) -> None:
        """End the thread after the callbacks that are already scheduled."""
        if thread := self._thread:
            self.call_soon(setattr, self, "_thread", None)
            thread.join(STOP_TIMEOUT_S)
            if not thread.is_alive():
                for resource in (self._epoll, self._wake_receiver.socket, self._wake_sender.socket):
                    resource.close()

    def call_soon(self, callback: Callable[..., object], *arguments: Any) -> None:
        """Any thread may call this."""
        self._callbacks.append(partial(callback, *arguments))
        if self._is_polling:
            self._is_polling = False
            self._wake_sender.write(b"\0")

    def add_reader(self, descriptor: int, callback: Callable[[], None]) -> None:
        self._readers[descriptor] = callback

    def remove_reader(self, descriptor: int) -> None:
        self._readers.pop(descriptor, None)

    def add_writer(self, descriptor: int, callback: Callable[[], None]) -> None:
        self._writers[descriptor] = callback

    def remove_writer(self, descriptor: int) -> None:
        self._writers.pop(descriptor, None)

    def add_transfer(self, transfer: Transfer) -> None:
        """Run `transfer` once, at the end of this iteration of the loop."""
        self._transfers[transfer] = None

    def run_transfers(self) -> None:
        running, self._transfers = [transfer() for transfer in self._transfers], {}
        while running := [steps for steps in running if next(steps, False)]:
            with batch_kernels():
                for steps in running:
                    next(steps)

    def _run_loop(self, event_loop: asyncio.AbstractEventLoop) -> None:
        try:
            while self._thread:
                self._run_iteration()
        except Exception as error:
            with contextlib.suppress(RuntimeError):  # `event_loop` is closed.
                context = {"exception": error, "message": "the bulk thread has failed"}
                event_loop.call_soon_threadsafe(event_loop.call_exception_handler, context)

    def _run_iteration(self) -> None:
        self._is_polling = True  # Set before the test of `_callbacks`, so that none is missed.
        events = self._epoll.poll(0 if self._callbacks else None)
        self._is_polling = False
        for descriptor, mask in events:
            if descriptor == self._wake_receiver.socket.fileno():
                self._wake_receiver.receive_into(memoryview(bytearray(64)))
            if mask & ~select.EPOLLOUT and (read := self._readers.get(descriptor)):
                read()
            if mask & ~select.EPOLLIN and (write := self._writers.get(descriptor)):
                write()
        for _ in range(len(self._callbacks)):
            self._callbacks.popleft()()
        self.run_transfers()
