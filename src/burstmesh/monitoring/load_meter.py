"""Measures a peer's traffic with other members, and its busiest thread, between commits."""

import contextlib
import math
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
PAUSE_SAMPLE_INTERVAL_S = 0.2
MIN_PAUSE_S = 0.2
"""A shorter delay of a timer is ordinary load."""
PAUSE_TIME_CONSTANT_S = 10.0


class LoadMeter:
    def __init__(
        self, runtime: Runtime, node: MeshNode, count_relayed_bytes: Callable[[], int]
    ) -> None:
        self._runtime, self._node, self._count_relayed_bytes = runtime, node, count_relayed_bytes
        self._link_totals: dict[Link, tuple[int, int]] = {}
        self._relayed_bytes = 0
        self._thread_totals_s = _read_thread_times()
        self._paused_share = 0.0
        self._sample_pause(runtime.get_time())

    def _sample_pause(self, scheduled_at: float) -> None:
        """Count the delay of this timer as a pause of the peer."""
        now = self._runtime.get_time()
        self._runtime.call_later(PAUSE_SAMPLE_INTERVAL_S, partial(self._sample_pause, now))
        elapsed_s = now - scheduled_at
        delay_s = elapsed_s - PAUSE_SAMPLE_INTERVAL_S
        share = delay_s / elapsed_s if delay_s >= MIN_PAUSE_S else 0.0
        weight = -math.expm1(-elapsed_s / PAUSE_TIME_CONSTANT_S)
        self._paused_share += weight * (share - self._paused_share)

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
        thread_s = times_s.get(thread, 0.0)
        return LoadReport(sent_bytes, received_bytes, name, thread_s, round(self._paused_share, 3))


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
