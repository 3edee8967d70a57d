"""Divides a peer's uplink among its connections to other labs, with the kernel's TCP pacing.

Each TCP flow estimates its own rate, and the sum of many BBR estimates exceeds the link that they
share. Streams that carry only messages are never paced, but their bytes count.
See journal/congestion-control.md.
"""

import asyncio
import math
import operator
import socket
from collections import deque
from dataclasses import dataclass

from burstmesh.net.sockets import SentCounts, count_sent_bytes, limit_pacing_rate

PACED_INTERVAL_S, SAMPLE_S = 0.05, 0.25
MIN_SAMPLE_SEGMENTS = 100
RATE_SAMPLE_COUNT = 24
MAX_LOSS = 0.05
"""A higher share of repeated bytes shows that the uplink's queue overflows."""
MAX_LOSSY_SAMPLE_COUNT = 28
"""Loss that the pacing has not removed within this many samples suspends it for as many."""
BACKOFF_RATIO = 0.97
MIN_GROWTH, MAX_GROWTH, GROWTH_RATIO = 0.002, 0.5, 1.4
"""Each sample without congestion raises the rate by a share that grows by `GROWTH_RATIO`."""
USAGE_WEIGHT = 0.15
"""Of the latest interval, in a flow's `usage`."""
FULL_USAGE = 0.85
"""BBR's probing keeps a flow below its maximum. From this share on, it counts as using it."""
IDLE_FLOW_COUNT = 8
"""An idle flow may begin with at most one of this many shares of the rate."""
REPAYMENT_S, MIN_LIMIT_SHARE = 1.0, 0.1
"""Bytes beyond the limit lower the rate for this long, but not below that share of the limit."""


class CapacityEstimate:
    """The rate that the uplink carries without congestion, or infinity if none is recent."""

    def __init__(self) -> None:
        self.bytes_per_s = math.inf
        self._growth, self._lossy_count = MIN_GROWTH, 0
        self._delivery_rates = deque[float](maxlen=RATE_SAMPLE_COUNT)

    def add_sample(self, counts: SentCounts, duration_s: float) -> None:
        """The estimate errs upward, since every lab waits for one that sends too slowly.

        TCP's slow start loses segments before the link is full, so a first limit takes longer.
        """
        segment_bytes = counts.data_bytes / counts.data_segment_count
        self._delivery_rates.append(counts.delivered_segment_count * segment_bytes / duration_s)
        is_lossy = counts.repeated_bytes > MAX_LOSS * counts.data_bytes
        self._lossy_count = (self._lossy_count + 1) * is_lossy
        if self._lossy_count > MAX_LOSSY_SAMPLE_COUNT or self._growth > MAX_GROWTH:
            self.bytes_per_s, self._growth = math.inf, MIN_GROWTH
            self._lossy_count *= -1
        elif self._lossy_count > 1 + (self.bytes_per_s == math.inf):
            rates = list(self._delivery_rates)
            rate = max(min(rates[-2:]), sorted(rates)[len(rates) * 3 // 4])
            self.bytes_per_s = BACKOFF_RATIO * rate or math.inf
            self._growth = MIN_GROWTH
        elif not is_lossy:
            self.bytes_per_s *= 1 + self._growth
            if counts.data_bytes > FULL_USAGE * self.bytes_per_s * duration_s:
                self._growth *= GROWTH_RATIO


@dataclass
class _Flow:
    is_paced: bool
    counts: SentCounts
    max_bytes_per_s: float = math.inf
    usage: float = 1.0
    """The share of that rate which it uses while it has a backlog. A slow receiver lowers it."""


class Uplink:
    def __init__(self) -> None:
        self.max_bytes_per_s = math.inf
        self.capacity = CapacityEstimate()
        self._flows: dict[socket.socket, _Flow] = {}
        self._sample, self._sample_s = SentCounts(), 0.0
        self._ticked_at = self._excess_bytes = 0.0

    def set_limit(self, megabits_per_s: float | None) -> None:
        self.max_bytes_per_s = (megabits_per_s or math.inf) * 1e6 / 8

    def add_socket(self, connection: socket.socket, is_paced: bool) -> None:
        """Count what `connection` sends, until it is closed."""
        if not self._flows:
            self._ticked_at = asyncio.get_running_loop().time()
            asyncio.get_running_loop().call_later(PACED_INTERVAL_S, self._handle_tick)
        self._flows[connection] = _Flow(is_paced, count_sent_bytes(connection))
        self._divide_rate()

    def _handle_tick(self) -> None:
        self._flows = {s: flow for s, flow in self._flows.items() if s.fileno() >= 0}
        if not self._flows:
            return
        loop = asyncio.get_running_loop()
        elapsed_s, self._ticked_at = max(1e-3, loop.time() - self._ticked_at), loop.time()
        added = self._sample_flows(elapsed_s)
        if any(flow.counts.unsent_bytes for flow in self._flows.values()):
            self._sample = SentCounts(*map(sum, zip(self._sample, added, strict=True)))
            self._sample_s += elapsed_s
        if self._sample_s >= SAMPLE_S and self._sample.data_segment_count >= MIN_SAMPLE_SEGMENTS:
            self.capacity.add_sample(self._sample, self._sample_s)
            self._sample, self._sample_s = SentCounts(), 0.0
        limit = self.max_bytes_per_s
        excess_bytes = max(0.0, self._excess_bytes + added.get_wire_bytes() - limit * elapsed_s)
        self._excess_bytes = min(excess_bytes, limit * REPAYMENT_S)
        self._divide_rate()
        is_paced = min(limit, self.capacity.bytes_per_s) < math.inf
        loop.call_later(PACED_INTERVAL_S if is_paced else SAMPLE_S, self._handle_tick)

    def _sample_flows(self, elapsed_s: float) -> SentCounts:
        """Return what all flows have sent since the last call."""
        changes = []
        for connection, flow in self._flows.items():
            previous, flow.counts = flow.counts, count_sent_bytes(connection)
            if flow.counts != previous:
                change = SentCounts(*map(operator.sub, flow.counts, previous))
                if min(change._replace(unsent_bytes=0)) < 0:
                    continue  # A 32-bit count has wrapped, or the socket has just closed.
                changes.append(change)
            if previous.unsent_bytes and flow.counts.unsent_bytes:
                rate = (flow.counts.data_bytes - previous.data_bytes) / elapsed_s
                usage = rate / flow.max_bytes_per_s if flow.max_bytes_per_s < math.inf else 1.0
                flow.usage += USAGE_WEIGHT * (usage - flow.usage)
        return SentCounts(*map(sum, zip(*changes, strict=True)))

    def _divide_rate(self) -> None:
        """All flows with a backlog get one maximum, at which their rates add up to the total."""
        limit = self.max_bytes_per_s
        limit = max(MIN_LIMIT_SHARE * limit, limit - self._excess_bytes / REPAYMENT_S)
        rate = min(limit, self.capacity.bytes_per_s)
        flows = {s: flow for s, flow in self._flows.items() if flow.is_paced}
        usages = (f.usage for f in flows.values() if f.counts.unsent_bytes)
        busy_count = max(1.0, sum(min(1.0, usage / FULL_USAGE) for usage in usages))
        idle_count = max(busy_count, min(IDLE_FLOW_COUNT, len(flows)))
        for connection, flow in flows.items():
            max_rate = rate / (busy_count if flow.counts.unsent_bytes else idle_count)
            if max_rate != flow.max_bytes_per_s:
                flow.max_bytes_per_s = max_rate
                limit_pacing_rate(connection, max_rate)
