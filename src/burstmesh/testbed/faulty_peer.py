"""Runs `burstmesh peer` with fault points, a slow disk, a movable wall clock, and proxies.

Usage: python -m burstmesh.testbed.faulty_peer '{"PORT": PROXY_PORT, ...}' PEER_DIR [OPTIONS]

While PEER_DIR/kill-trigger holds "EVENT N", the peer's Nth next EVENT removes that file and
SIGKILLs the peer, before the code that recorded the event continues. While PEER_DIR/clock-offset
exists, its number of seconds is added to `time.time`. While PEER_DIR/fsync-delay exists, each fsync
first waits for its number of seconds. While PEER_DIR/flip-trigger holds "EVENT TARGET SEED", the
next EVENT flips a bit of TARGET and removes that file. While RLIMIT_FSIZE is FULL_DISK_FILE_BYTES,
every write to a file in PEER_DIR/data/ fails, also one below that limit.
"""

import contextlib
import errno
import os
import random
import resource
import runpy
import signal
import socket
import sys
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any, cast
from unittest.mock import patch

import msgspec

from burstmesh.mesh.node import MeshNode
from burstmesh.net.runtime import AsyncioRuntime
from burstmesh.storage.reader import DATA_DIRECTORY_NAME
from burstmesh.testbed.memory_faults import flip_bit, miscompute_next_evaluation
from burstmesh.testbed.schedule import MemoryTarget

TRIGGER_NAME = "kill-trigger"
CLOCK_NAME = "clock-offset"
FSYNC_DELAY_NAME = "fsync-delay"
FLIP_TRIGGER_NAME = "flip-trigger"
CONTROL_FILE_NAMES = (TRIGGER_NAME, CLOCK_NAME, FSYNC_DELAY_NAME, FLIP_TRIGGER_NAME)
FULL_DISK_FILE_BYTES = 4096
"""The offset beyond which the kernel fails every write of a peer during a `full_disk` fault.

It is not 0, since TLS loads its key from a memory file, which a real full disk does not affect.
"""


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


def _handle_flip_trigger(path: Path, node: MeshNode, event_name: str) -> None:
    with contextlib.suppress(FileNotFoundError, ValueError):
        point, target, seed = path.read_text().split()
        if event_name == point and target == "evaluation":
            miscompute_next_evaluation(node, random.Random(seed), lambda: None)
            path.unlink()
        elif event_name == point and flip_bit(
            node, cast(MemoryTarget, target), random.Random(seed)
        ):
            path.unlink()


def _sync_after_delay(path: Path, sync: Callable[[int], None], descriptor: int) -> None:
    started_at = time.monotonic()
    with contextlib.suppress(FileNotFoundError, ValueError):
        while time.monotonic() - started_at < float(path.read_text()):
            time.sleep(0.01)
    sync(descriptor)


def write_unless_full(
    data_path: Path,
    write: Callable[[int, Any, int], int],
    descriptor: int,
    data: Any,
    offset: int,
) -> int:
    is_full = resource.getrlimit(resource.RLIMIT_FSIZE)[0] == FULL_DISK_FILE_BYTES
    if is_full and Path(f"/proc/self/fd/{descriptor}").readlink().parent == data_path.resolve():
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
    return write(descriptor, data, offset)


def run_faulty_peer(redirects: dict[int, int], arguments: list[str]) -> None:
    trigger = KillTrigger(Path(arguments[0], TRIGGER_NAME))
    record_event, connect = AsyncioRuntime.record_event, socket.socket.connect
    start_node, nodes = MeshNode.start, list[MeshNode]()
    delay_path = Path(arguments[0], FSYNC_DELAY_NAME)
    data_path = Path(arguments[0], DATA_DIRECTORY_NAME)

    def register_and_start_node(node: MeshNode) -> None:
        nodes.append(node)
        start_node(node)

    def inject_and_record(runtime: AsyncioRuntime, name: str, step: int, **fields: Any) -> None:
        trigger.handle_event(name)
        for node in nodes:
            _handle_flip_trigger(Path(arguments[0], FLIP_TRIGGER_NAME), node, name)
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
        patch.object(AsyncioRuntime, "record_event", inject_and_record),
        patch.object(socket.socket, "connect", connect_to_proxy),
        patch.object(MeshNode, "start", register_and_start_node),
        patch.object(os, "fsync", partial(_sync_after_delay, delay_path, os.fsync)),
        patch.object(os, "fdatasync", partial(_sync_after_delay, delay_path, os.fdatasync)),
        patch.object(os, "pwrite", partial(write_unless_full, data_path, os.pwrite)),
        patch.object(sys, "argv", ["burstmesh", "peer", *arguments]),
    ):
        runpy.run_module("burstmesh", run_name="__main__")


if __name__ == "__main__":
    run_faulty_peer(msgspec.json.decode(sys.argv[1], type=dict[int, int]), sys.argv[2:])
