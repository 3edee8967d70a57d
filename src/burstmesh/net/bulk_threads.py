"""The threads on which a peer encrypts, decrypts and frames bulk data.

journal/bulk-threads.md compares them with the alternatives.
"""

import asyncio
import threading
from typing import Any, Literal

import uvloop

STOP_TIMEOUT_S = 1.0


class BulkThreads:
    """One event loop for each direction, whose thread starts at its first use."""

    def __init__(self) -> None:
        self._loops: dict[str, asyncio.AbstractEventLoop] = {}
        self._threads: list[threading.Thread] = []

    def get_loop(self, direction: Literal["send", "receive"]) -> asyncio.AbstractEventLoop:
        """An exception on the returned loop goes to the handler of the caller's loop."""
        if direction in self._loops:
            return self._loops[direction]
        event_loop, loop = asyncio.get_running_loop(), uvloop.new_event_loop()

        def forward_exception(_: object, context: dict[str, Any]) -> None:
            try:
                event_loop.call_soon_threadsafe(event_loop.call_exception_handler, context)
            except RuntimeError:  # `event_loop` is closed.
                loop.stop()

        def run_loop() -> None:
            loop.run_forever()
            loop.close()

        loop.set_exception_handler(forward_exception)
        thread = threading.Thread(target=run_loop, name=direction, daemon=True)
        thread.start()
        self._threads.append(thread)
        self._loops[direction] = loop
        return loop

    def close(self) -> None:
        """End the threads after the callbacks that are already scheduled."""
        for loop in self._loops.values():
            loop.call_soon_threadsafe(loop.stop)
        for thread in self._threads:
            thread.join(STOP_TIMEOUT_S)
        self._loops, self._threads = {}, []
