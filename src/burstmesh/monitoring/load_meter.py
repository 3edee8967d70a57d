"""Measures a peer's traffic with other members, and its busiest thread, between commits."""

import contextlib
import threading
from collections.abc import Callable
from functools import partial
from pathlib import Path

from burstmesh.mesh.messages import LoadReport
from burstmesh.mesh.node import MeshNode
from burstmesh.net.runtime import JobThread
from burstmesh.runtime import Link, Runtime

BACKGROUND_THREADS = ("canary", "http", "manifest", "scrub", "snapshot", "state-cache")
"""An ordinary step does not wait for these."""


class LoadMeter:
    def __init__(
        self, runtime: Runtime, node: MeshNode, count_relayed_bytes: Callable[[], int]
    ) -> None:
        self._runtime, self._node, self._count_relayed_bytes = runtime, node, count_relayed_bytes
        self._link_totals: dict[Link, tuple[int, int]] = {}
        self._relayed_bytes = 0
        self._thread_totals_s = _read_thread_times()

    def close_step(self) -> None:
        """Give the node's heartbeats the load since the last call."""
        build_report = partial(self._build_report, *self._take_traffic())
        self._runtime.submit("metrics", build_report, partial(setattr, self._node, "load"))

    def _take_traffic(self) -> tuple[int, int]:
        neighbors, relayed_bytes = self._node.neighbors, self._count_relayed_bytes()
        sent_bytes = received_bytes = relayed_bytes - self._relayed_bytes
        previous, self._link_totals, self._relayed_bytes = self._link_totals, {}, relayed_bytes
        for link in filter(None, map(neighbors.get_link, neighbors.reachable)):
            statistics = link.get_statistics()
            self._link_totals[link] = statistics.acknowledged_bytes, statistics.received_bytes
            previous_sent, previous_received = previous.get(link, (0, 0))
            sent_bytes += statistics.acknowledged_bytes - previous_sent
            received_bytes += statistics.received_bytes - previous_received
        return sent_bytes, received_bytes

    def _build_report(self, sent_bytes: int, received_bytes: int) -> LoadReport:
        previous, self._thread_totals_s = self._thread_totals_s, _read_thread_times()
        times_s = {t: total - previous.get(t, 0.0) for t, total in self._thread_totals_s.items()}
        thread = max(times_s, key=times_s.__getitem__, default=threading.main_thread())
        name = "event" if thread is threading.main_thread() else thread.name
        return LoadReport(sent_bytes, received_bytes, name, times_s.get(thread, 0.0))


def _read_thread_times() -> dict[threading.Thread, float]:
    """Return the seconds in which each thread has run, or waited for a core."""
    times_s = {}
    for thread in threading.enumerate():
        if thread.name not in BACKGROUND_THREADS:
            with contextlib.suppress(
                OSError
            ):  # The thread has ended, or the kernel lacks the file.
                fields = Path(f"/proc/self/task/{thread.native_id}/schedstat").read_bytes().split()
                background_ns = thread.background_ns[0] if isinstance(thread, JobThread) else 0
                times_s[thread] = (sum(map(int, fields[:2])) + background_ns) / 1e9
    return times_s
