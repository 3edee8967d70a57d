"""A recording link handler, and polling, for tests that run an event loop."""

import asyncio
from collections.abc import Callable
from typing import Any

from burstmesh.runtime import Buffer, Link


class RecordingHandler:
    def __init__(self) -> None:
        self.opened: list[Link] = []
        self.closed: list[Link] = []
        self.messages: list[tuple[Any, Buffer]] = []

    def handle_open(self, link: Link) -> None:
        self.opened.append(link)

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        self.messages.append((message, payload))

    def handle_close(self, link: Link) -> None:
        self.closed.append(link)


async def wait_until(condition: Callable[[], object], timeout_s: float = 60.0) -> None:
    async with asyncio.timeout(timeout_s):
        while not condition():
            await asyncio.sleep(0.005)
