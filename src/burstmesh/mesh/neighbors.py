"""The links to other members, and the failure detector that their heartbeats feed."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

import msgspec

from burstmesh.mesh.messages import Heartbeat
from burstmesh.runtime import Buffer, Link, Runtime

MIN_TIMEOUT_S = 2.0
MAX_TIMEOUT_S = 30.0
GAP_DECAY = 0.99
"""The factor by which each heartbeat reduces the longest remembered gap."""
TIMEOUT_ROUND_TRIPS = 30
"""TCP needs about this long to deliver a heartbeat that a full queue drops four times."""
BULK_BYTES = 1 << 15
"""A member that delivers this much within a tick is alive, even if its heartbeats are late."""

RECIPIENT_TIMEOUT_S = 60.0
"""A member counts as a recipient for this long after bulk data was sent to it."""
RATE_SAMPLE_COUNT = 256
RATE_WINDOW_TICKS = 6
"""Within one tick, socket buffers accept several times what a slow link carries."""


@dataclass
class _Neighbor:
    link: Link
    heard_at: float
    transferred_at: float = -math.inf
    sent_at: float = -math.inf
    heartbeat: Heartbeat | None = None
    longest_gap_s: float = 0.0
    round_trip_s: float = 0.0
    byte_counts: tuple[int, int] = (0, 0)
    was_backlogged: bool = False

    @property
    def timeout_s(self) -> float:
        expected_s = max(3 * self.longest_gap_s, TIMEOUT_ROUND_TRIPS * self.round_trip_s)
        return min(MAX_TIMEOUT_S, max(MIN_TIMEOUT_S, expected_s))


class Neighbors:
    """A member is reachable while each of the two hears the other's heartbeats."""

    def __init__(
        self, runtime: Runtime, name: str, deliver_locally: Callable[[msgspec.Struct, Buffer], None]
    ) -> None:
        self.name = name
        self.heard: dict[str, Heartbeat] = {}
        """The latest heartbeat of each other peer that has not timed out."""
        self.reachable: dict[str, Heartbeat] = {}
        self.link_bytes_per_s: float | None = None
        self._runtime = runtime
        self._deliver_locally = deliver_locally
        self._neighbors: dict[str, _Neighbor] = {}
        self._ticked_at = runtime.get_time()
        self._limited_rate = 0.0
        self._tick_rates: deque[float] = deque(maxlen=RATE_WINDOW_TICKS)
        self._rate_samples: deque[float] = deque(maxlen=RATE_SAMPLE_COUNT)

    @property
    def timeout_s(self) -> float:
        """The longest silence that any link is currently allowed."""
        return max((n.timeout_s for n in self._neighbors.values()), default=MIN_TIMEOUT_S)

    def get_link(self, name: str) -> Link | None:
        neighbor = self._neighbors.get(name)
        return neighbor.link if neighbor else None

    def add_link(self, link: Link) -> None:
        """Use `link` for its remote member. The caller has removed any earlier one."""
        self._neighbors[link.remote.name] = _Neighbor(link, self._runtime.get_time())

    def remove_link(self, name: str) -> None:
        del self._neighbors[name]
        self.heard.pop(name, None)
        self.reachable.pop(name, None)

    def send(self, name: str, message: msgspec.Struct, payload: Buffer = b"") -> None:
        if name == self.name:
            self._runtime.call_later(0, partial(self._deliver_locally, message, payload))
        elif link := self.get_link(name):
            link.send(message, payload or None)

    def broadcast(self, message: msgspec.Struct) -> None:
        for neighbor in self._neighbors.values():
            neighbor.link.send(message)

    def handle_heartbeat(self, name: str, heartbeat: Heartbeat) -> bool:
        """Record `heartbeat`. Return False if a later one has already arrived."""
        neighbor, now = self._neighbors[name], self._runtime.get_time()
        if neighbor.heartbeat and heartbeat.sequence <= neighbor.heartbeat.sequence:
            return False
        # A partition is no sample of the link's delay, so a gap counts up to the timeout only.
        gap_s = min(now - neighbor.heard_at, neighbor.timeout_s)
        neighbor.longest_gap_s = max(gap_s, neighbor.longest_gap_s * GAP_DECAY)
        neighbor.heartbeat, neighbor.heard_at = heartbeat, now
        self.heard[name] = heartbeat
        if self.name in heartbeat.hears:
            self.reachable[name] = heartbeat
        else:
            self.reachable.pop(name, None)
        return True

    def update_links(self) -> None:
        now = self._runtime.get_time()
        elapsed_s, self._ticked_at = now - self._ticked_at, now
        for name, neighbor in self._neighbors.items():
            if elapsed_s > MIN_TIMEOUT_S / 2:
                # This process was paused, and the others' heartbeats may be waiting unread.
                neighbor.heard_at = min(now, neighbor.heard_at + elapsed_s)
            if neighbor.link.get_statistics().received_bytes - neighbor.byte_counts[1] > BULK_BYTES:
                neighbor.transferred_at = now
            if now - max(neighbor.heard_at, neighbor.transferred_at) > neighbor.timeout_s:
                self.heard.pop(name, None)
                self.reachable.pop(name, None)
        if elapsed_s > 0:
            self._sample_link_rate(elapsed_s)

    def _sample_link_rate(self, elapsed_s: float) -> None:
        """Estimate the rate as the recent peak throughput, if most send queues were ever full."""
        now = self._ticked_at
        sent_bytes = received_bytes = backlog_count = recipient_count = 0
        for name, neighbor in self._neighbors.items():
            statistics = neighbor.link.get_statistics()
            link_sent_bytes = statistics.sent_bytes - neighbor.byte_counts[0]
            sent_bytes += link_sent_bytes
            received_bytes += statistics.received_bytes - neighbor.byte_counts[1]
            neighbor.byte_counts = (statistics.sent_bytes, statistics.received_bytes)
            neighbor.round_trip_s = statistics.round_trip_s or 0.0
            is_backlogged = neighbor.link.queued_bytes > 0 and name in self.reachable
            if is_backlogged or link_sent_bytes > BULK_BYTES:
                neighbor.sent_at = now
            recipient_count += now - neighbor.sent_at < RECIPIENT_TIMEOUT_S
            backlog_count += is_backlogged and neighbor.was_backlogged
            neighbor.was_backlogged = is_backlogged
        self._tick_rates.append(max(sent_bytes, received_bytes) / elapsed_s)
        rate = sum(self._tick_rates) / len(self._tick_rates)
        # One full queue among several members may only show that its recipient is slow.
        is_limited = 2 * backlog_count > max(recipient_count, min(2, len(self.reachable)))
        # A peer that owns no chunks rarely fills its link, so only full queues lower the estimate.
        if is_limited or rate > (self.link_bytes_per_s or 0):
            self._rate_samples.append(rate)
            peak_rate = max(self._rate_samples)
            if is_limited:
                self._limited_rate = peak_rate
            self.link_bytes_per_s = peak_rate if 0 < peak_rate < 2 * self._limited_rate else None
