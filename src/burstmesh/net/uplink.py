"""Paces all of a peer's traffic to other labs with one token bucket.

Each TCP flow estimates its own rate, and the sum of many BBR estimates exceeds the link that they
share. So payloads stay in user space until the bucket has tokens. Messages never wait, but their
bytes count. See journal/congestion-control.md.
"""

import asyncio
import math
import socket
import sys
from collections import deque
from collections.abc import Callable

from burstmesh.net.sockets import SentCounts, count_sent_bytes

GRANT_INTERVAL_S = 0.005
BUCKET_S = 0.02
"""The bucket holds the tokens of this long, which is about the shortest queue of a router."""
MIN_BUCKET_BYTES, MAX_GRANT_BYTES = 1 << 11, 1 << 20
MAX_WAIT_S = 1.0
"""A flow yields to those of an earlier step for this long, so its remote end sees no silence."""
SAMPLE_INTERVAL_S = 0.25
MIN_SAMPLE_SEGMENTS = 300
"""Fewer would not show a loss of `MAX_LOSS`."""
MAX_LOSS = 0.02
"""More than this above the least recent loss shows that the uplink's queue overflows."""
LOSS_SAMPLE_COUNT, RATE_SAMPLE_COUNT = 16, 4
BACKOFF_RATIO = 0.98
MIN_GROWTH, MAX_GROWTH, GROWTH_RATIO = 0.002, 0.5, 1.5
"""Each sample without congestion raises the rate by a share that grows by `GROWTH_RATIO`."""
MIN_PAYLOAD_SHARE = 0.1
"""Payloads get this much of the limit, whatever messages and TCP's acknowledgements take."""


class CapacityEstimate:
    """The rate that the uplink carries without congestion, or infinity if none is recent."""

    def __init__(self) -> None:
        self.bytes_per_s = math.inf
        self._growth = MIN_GROWTH
        self._losses = deque([0.0], maxlen=LOSS_SAMPLE_COUNT)
        self._rates = deque[float](maxlen=RATE_SAMPLE_COUNT)

    def add_sample(self, counts: SentCounts, duration_s: float, was_paced: bool) -> None:
        """Loss that a lower rate does not remove is random, and soon no longer counts."""
        loss = counts.repeated_bytes / counts.data_bytes
        self._rates.append((counts.data_bytes - counts.repeated_bytes) / duration_s)
        if loss > min(self._losses) + MAX_LOSS:
            self.bytes_per_s = BACKOFF_RATIO * min(self.bytes_per_s, max(self._rates))
            self._growth = MIN_GROWTH
        elif was_paced:
            self.bytes_per_s *= 1 + self._growth if self._growth < MAX_GROWTH else math.inf
            self._growth = min(MAX_GROWTH, self._growth * GROWTH_RATIO)
        self._losses.append(loss)


class Flow:
    """One writer's credit. `resume` runs on the event thread after each grant."""

    def __init__(
        self,
        uplink: "Uplink",
        resume: Callable[[], None],
        get_step: Callable[[], int | None] = lambda: None,
    ) -> None:
        self.resume, self.get_step = resume, get_step
        self.granted_bytes = self._used_bytes = 0
        self.is_waiting = False
        self._uplink, self._loop = uplink, asyncio.get_running_loop()

    def request_credit(self) -> int:
        """For the writer's thread. Return the bytes that it may send, or 0 until `resume`."""
        if self._uplink.bytes_per_s == math.inf:
            return sys.maxsize
        credit = max(0, self.granted_bytes - self._used_bytes)
        if not (credit or self.is_waiting):
            self.is_waiting = True
            self._loop.call_soon_threadsafe(self._uplink.add_request, self)
        return credit

    def use_credit(self, byte_count: int) -> None:
        """Later grants repay what exceeds the credit."""
        if self._uplink.bytes_per_s < math.inf:
            self._used_bytes += byte_count


class Uplink:
    """All methods are for the event thread."""

    def __init__(self, max_bytes_per_s: float = math.inf) -> None:
        self.max_bytes_per_s = self.bytes_per_s = max_bytes_per_s
        self.capacity = CapacityEstimate()
        self._counts: dict[socket.socket, SentCounts] = {}
        self._sample, self._sample_s = SentCounts(), 0.0
        self._sampled_at = self._refilled_at = self._tokens = self._overhead_bytes_per_s = 0.0
        self._granted_bytes, self._was_paced = 0, False
        self._requests: dict[Flow, float] = {}
        """Since when each flow has waited."""
        self._grant_timer: asyncio.TimerHandle | None = None

    def add_socket(self, connection: socket.socket) -> None:
        """Count what `connection` sends, until it is closed."""
        if not self._counts:
            self._loop = asyncio.get_running_loop()
            self._sampled_at = self._loop.time()
            self._loop.call_later(SAMPLE_INTERVAL_S, self._sample_sockets)
        self._counts[connection] = count_sent_bytes(connection)

    def add_request(self, flow: Flow) -> None:
        self._requests[flow] = self._loop.time()
        if not self._grant_timer:
            self._grant_requests()

    def _grant_requests(self) -> None:
        """The flows of the earliest step take turns, with those that have no step."""
        now, rate, self._grant_timer = self._loop.time(), self.bytes_per_s, None
        max_tokens = max(MIN_BUCKET_BYTES, rate * BUCKET_S)
        added = math.inf if rate == math.inf else rate * (now - self._refilled_at)
        self._tokens, self._refilled_at = min(max_tokens, self._tokens + added), now
        steps = {flow: flow.get_step() for flow in self._requests}
        first_step = min(filter(None, steps.values()), default=0)
        flows = sorted(
            steps,
            key=lambda f: (steps[f] or 0) > first_step and now < self._requests[f] + MAX_WAIT_S,
        )
        for flow in flows:
            if self._tokens <= 0:
                self._was_paced = True
                delay_s = max(GRANT_INTERVAL_S, -self._tokens / rate)
                self._grant_timer = self._loop.call_later(delay_s, self._grant_requests)
                return
            byte_count = int(min(MAX_GRANT_BYTES, max_tokens / min(4, len(flows))))
            self._tokens -= byte_count
            self._granted_bytes += byte_count
            del self._requests[flow]
            flow.granted_bytes += byte_count
            flow.is_waiting = False
            flow.resume()

    def _sample_sockets(self) -> None:
        previous, now = self._counts, self._loop.time()
        self._counts = {s: count_sent_bytes(s) for s in previous if s.fileno() >= 0}
        if not self._counts:
            return
        self._loop.call_later(SAMPLE_INTERVAL_S, self._sample_sockets)
        elapsed_s, self._sampled_at = now - self._sampled_at, now
        added = SentCounts(
            *(sum(c[i] - previous[s][i] for s, c in self._counts.items()) for i in range(4))
        )
        overhead_rate = (added.get_wire_bytes() - self._granted_bytes) / elapsed_s
        self._overhead_bytes_per_s += (overhead_rate - self._overhead_bytes_per_s) / 4
        self._granted_bytes = 0
        self._sample = SentCounts(*map(sum, zip(self._sample, added, strict=True)))
        self._sample_s += elapsed_s
        if self._sample.data_segment_count >= MIN_SAMPLE_SEGMENTS:
            self.capacity.add_sample(self._sample, self._sample_s, self._was_paced)
            self._sample, self._sample_s, self._was_paced = SentCounts(), 0.0, False
        limit = self.max_bytes_per_s
        limit = max(MIN_PAYLOAD_SHARE * limit, limit - max(0.0, self._overhead_bytes_per_s))
        self.bytes_per_s = min(limit, self.capacity.bytes_per_s)
