"""Estimates the rate of this peer's own link from the bytes that its recipients acknowledge.

The weights fill the link for longer than the all-reduce does, so the traffic to the pool counts,
unless it seems to use another network. journal/wan-traffic.md compares other measures.
"""

from collections import deque
from dataclasses import dataclass
from statistics import median
from typing import NamedTuple

WINDOW_TICKS = 5
"""Rates are averaged over this many ticks, since acknowledgements and shapers come in bursts."""
PEAK_COUNT = 256
"""A peak rate expires after this many ticks with full send queues."""
SHARED_LINK_RATIO = 2.0
"""A total rate above this multiple of the members' fastest tick includes another network."""
EXPIRY_RATIO = 2.0
"""The rate is unknown again once the link carries this multiple of what it did with full queues."""
EXPIRY_ASSIGNMENT_COUNT = 2
"""It is also unknown after this many assignments in a row that did not fill the queues."""
DELAY_COUNT = 3
"""The delay is the median of this many assignments, of which the last may be in progress."""
LONG_DELAY_SHARE = 1 / 3
"""A single delay counts if it exceeds this share of its assignment's duration."""


class Traffic(NamedTuple):
    """Bytes, or bytes per second."""

    to_members: float
    to_all: float
    """To members, and to workers on other hosts."""
    from_members: float


@dataclass
class _Assignment:
    is_open: bool = False
    duration_s: float = 0.0
    delay_s: float = 0.0
    """The longest wait in full queues until the next assignment."""


class LinkRate:
    def __init__(self) -> None:
        self.bytes_per_s: float | None = None
        """None unless the link has been a bottleneck."""
        self._ticks: deque[tuple[float, ...]] = deque(maxlen=WINDOW_TICKS)
        self._peaks = deque([Traffic(0.0, 0.0, 0.0)], maxlen=PEAK_COUNT)
        self._max_member_tick_rate = 0.0
        self._limited_rate = 0.0
        self._limited_tick_count = self._unlimited_assignment_count = 0
        self._assignments = deque((_Assignment() for _ in range(DELAY_COUNT)), DELAY_COUNT)

    @property
    def delay_s(self) -> float:
        """How long the sums of this peer's recent assignments waited in full queues.

        Short queues make `bytes_per_s` the rate at which the pool produces sums, which is far below
        the link's. This delay tells such a link from one that holds up the step. Recipients and
        bursts cause delays too, so a short one has to recur.
        """
        latest = (self._assignments[-2], self._assignments[-1])
        long_delays_s = [a.delay_s for a in latest if a.delay_s > LONG_DELAY_SHARE * a.duration_s]
        return max([median(assignment.delay_s for assignment in self._assignments), *long_delays_s])

    def start_assignment(self) -> None:
        """An assignment that has queued no gradient says nothing of the link, and is replaced."""
        if self._assignments[-1].is_open and not self._assignments[-1].delay_s:
            self._assignments.pop()
        self._assignments.append(_Assignment(is_open=True))

    def finish_assignment(self) -> None:
        """Note that this peer has queued a whole gradient for the owners."""
        self._assignments[-1].is_open = False
        self._unlimited_assignment_count += 1
        if self._unlimited_assignment_count >= EXPIRY_ASSIGNMENT_COUNT:
            self._limited_rate = 0.0

    def add_tick(self, elapsed_s: float, traffic: Traffic, delay_s: float | None) -> None:
        """Record a tick's bytes. `delay_s` is None unless most members' send queues stayed full."""
        is_limited = delay_s is not None
        assignment = self._assignments[-1]
        assignment.duration_s += elapsed_s * assignment.is_open
        assignment.delay_s = max(assignment.delay_s, delay_s or 0.0)
        self._ticks.append((elapsed_s, *traffic))
        window_s, *byte_counts = map(sum, zip(*self._ticks, strict=True))
        rates = Traffic(*(byte_count / window_s for byte_count in byte_counts))
        # A peer that is left out never fills its link, so only full queues make a peak expire.
        if is_limited:
            self._peaks.append(rates)
            self._unlimited_assignment_count = 0
        else:
            self._peaks[-1] = Traffic(*map(max, self._peaks[-1], rates))
        peak = Traffic(*map(max, zip(*self._peaks, strict=True)))
        self._max_member_tick_rate = max(self._max_member_tick_rate, traffic.to_members / elapsed_s)
        is_shared = peak.to_all < SHARED_LINK_RATIO * self._max_member_tick_rate
        rate = peak.to_all if is_shared else peak.to_members
        highest_rate = max(rate, peak.from_members)
        # The average of a burst shorter than the window is too low, unless the weights add to it.
        self._limited_tick_count = self._limited_tick_count + 1 if is_limited else 0
        if is_limited and (rate > peak.to_members or self._limited_tick_count >= WINDOW_TICKS - 1):
            self._limited_rate = highest_rate
        is_known = rate > 0 and highest_rate < EXPIRY_RATIO * self._limited_rate
        self.bytes_per_s = rate if is_known else None
