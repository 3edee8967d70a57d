"""Runs `burstmesh peer` with kill points, a movable wall clock, and connections through proxies.

Usage: python -m burstmesh.testbed.faulty_peer '{"PORT": PROXY_PORT, ...}' PEER_DIR [OPTIONS]

While PEER_DIR/kill-trigger holds "EVENT N", the peer's Nth next EVENT removes that file and
SIGKILLs the peer, before the code that recorded the event continues. While PEER_DIR/clock-offset
exists, its number of seconds is added to `time.time`.
"""

import contextlib
import os
import runpy
import signal
import socket
import sys
import time
from pathlib import Path
from typing import Any
from unittest.mock import patch

import msgspec

from burstmesh.net.runtime import AsyncioRuntime

TRIGGER_NAME = "kill-trigger"
CLOCK_NAME = "clock-offset"


class KillTrigger:
    def __init__(self, path: Path) -> None:
        self._path = path
        self._event_count = 0

    def handle_event(self, name: str) -> None:
        with contextlib.suppress(FileNotFoundError, ValueError):
            point, occurrence = self._path.read_text().split()
            self._event_count += name == point
            if self._event_count >= int(occurrence):
                self._path.unlink()
                os.kill(os.getpid(), signal.SIGKILL)


def run_faulty_peer(redirects: dict[int, int], arguments: list[str]) -> None:
    trigger = KillTrigger(Path(arguments[0], TRIGGER_NAME))
    record_event, connect = AsyncioRuntime.record_event, socket.socket.connect

    def record_event_or_kill(runtime: AsyncioRuntime, name: str, step: int, **fields: Any) -> None:
        trigger.handle_event(name)
        record_event(runtime, name, step, **fields)

    def connect_to_proxy(connection: socket.socket, address: Any) -> None:
        if connection.family == socket.AF_INET:
            address = (address[0], redirects.get(address[1], address[1]))
        connect(connection, address)

    def get_shifted_time() -> float:
        with contextlib.suppress(FileNotFoundError, ValueError):
            return time.time_ns() / 1e9 + int(Path(arguments[0], CLOCK_NAME).read_text())
        return time.time_ns() / 1e9

    with (
        patch.object(time, "time", get_shifted_time),
        patch.object(AsyncioRuntime, "record_event", record_event_or_kill),
        patch.object(socket.socket, "connect", connect_to_proxy),
        patch.object(sys, "argv", ["burstmesh", "peer", *arguments]),
    ):
        runpy.run_module("burstmesh", run_name="__main__")


if __name__ == "__main__":
    run_faulty_peer(msgspec.json.decode(sys.argv[1], type=dict[int, int]), sys.argv[2:])
