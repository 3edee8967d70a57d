"""The links to other members, and the failure detector that their heartbeats feed."""

import math
from collections import deque
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial

import msgspec

from burstmesh.mesh.messages import Heartbeat, LinkReport
from burstmesh.runtime import Buffer, Link, Runtime

MIN_TIMEOUT_S = 2.0
MAX_TIMEOUT_S = 30.0
"""Only the announced interval of a link's heartbeats can raise its timeout above this."""
TIMEOUT_GAP_COUNT = 3
MAX_TICK_LATENESS_S = 0.8
LATENESS_DECAY = 0.99
"""The factor by which each heartbeat reduces the greatest remembered lateness."""
TIMEOUT_ROUND_TRIPS = 30
"""TCP needs about this long to deliver a heartbeat that a full queue drops four times."""
BULK_BYTES = 1 << 15
"""A member that delivers this much after a heartbeat is alive, even if the next one is late."""
DELAY_SAMPLE_COUNT = 16
"""The least delay of this many heartbeats counts, since queues and busy processes only add."""


@dataclass
class _Neighbor:
    link: Link
    last_heartbeat_at: float
    relay_name: str | None
    transferred_at: float = -math.inf
    heartbeat: Heartbeat | None = None
    max_lateness_s: float = 0.0
    """Of a heartbeat, after the interval that the previous one has announced."""
    round_trip_s: float = 0.0
    received_bytes: int = 0
    delays_s: deque[float] = field(default_factory=lambda: deque(maxlen=DELAY_SAMPLE_COUNT))
    """Those of the latest heartbeats. Each includes the offset between the two clocks."""

    @property
    def interval_s(self) -> float:
        return self.heartbeat.links.interval_s if self.heartbeat else 0.0

    @property
    def timeout_s(self) -> float:
        announced_s = TIMEOUT_GAP_COUNT * self.interval_s
        observed_s = announced_s + TIMEOUT_GAP_COUNT * self.max_lateness_s
        expected_s = max(observed_s, TIMEOUT_ROUND_TRIPS * self.round_trip_s)
        return max(MIN_TIMEOUT_S, announced_s, min(MAX_TIMEOUT_S, expected_s))


class Neighbors:
    """A member is reachable while each of the two hears the other's heartbeats."""

    def __init__(
        self, runtime: Runtime, name: str, deliver_locally: Callable[[msgspec.Struct, Buffer], None]
    ) -> None:
        self.name = name
        self.received: dict[str, Heartbeat] = {}
        """The latest heartbeat of each other peer that has not timed out."""
        self.reachable: dict[str, Heartbeat] = {}
        self.timeout_s = MIN_TIMEOUT_S
        """The longest silence that any link was allowed at the latest tick."""
        self.loss_limited_names: tuple[str, ...] = ()
        self._runtime = runtime
        self._deliver_locally = deliver_locally
        self._neighbors: dict[str, _Neighbor] = {}
        self._round_trips_s: dict[str, float] = {}
        self._ticked_at, self._tick_interval_s = runtime.get_time(), 0.0
        self._sequence = 0

    def build_report(self, majority: int) -> LinkReport:
        self._sequence += 1
        return LinkReport(
            sequence=self._sequence,
            live_members=tuple(self.received),
            sent_at=self._runtime.get_time(),
            tick_interval_s=self._tick_interval_s,
            round_trip_s=self.estimate_round_trip_s(majority),
            relay_names=self.get_relay_names(),
            loss_limited_names=self.loss_limited_names,
        )

    def get_relay_names(self) -> dict[str, str]:
        """See `LinkReport.relay_names`."""
        return {name: n.relay_name for name, n in self._neighbors.items() if n.relay_name}

    def estimate_round_trip_s(self, member_count: int) -> float:
        """Return the round trip to the nearest `member_count` members, including this one."""
        return max([0.0, *sorted(self.get_round_trips_s().values())[: member_count - 1]])

    def get_round_trips_s(self) -> dict[str, float]:
        """Return the round trip to each reachable member.

        The clocks' offset cancels in the sum of both directions. Unlike TCP's own measure, this one
        includes the path behind a proxy or a tunnel.
        """
        return {name: s for name, s in self._round_trips_s.items() if name in self.reachable}

    def get_delay_s(self, name: str) -> float | None:
        """See `LinkReport.delay_s`."""
        return min(self._neighbors[name].delays_s, default=None)

    def list_names(self) -> list[str]:
        return list(self._neighbors)

    def get_link(self, name: str) -> Link | None:
        neighbor = self._neighbors.get(name)
        return neighbor.link if neighbor else None

    def add_link(self, link: Link) -> None:
        """Use `link` for its member, which stays reachable unless an earlier link was removed."""
        new = _Neighbor(link, self._runtime.get_time(), link.get_statistics().relay_name)
        if earlier := self._neighbors.get(link.remote.name):
            new.heartbeat, new.max_lateness_s = earlier.heartbeat, earlier.max_lateness_s
        self._neighbors[link.remote.name] = new

    def remove_link(self, name: str) -> None:
        del self._neighbors[name]
        self._round_trips_s.pop(name, None)
        self.received.pop(name, None)
        self.reachable.pop(name, None)

    def send(self, name: str, message: msgspec.Struct, payload: Buffer = b"") -> None:
        if name == self.name:
            self._runtime.call_later(0, partial(self._deliver_locally, message, payload))
        elif neighbor := self._neighbors.get(name):
            neighbor.link.send(message, payload or None)

    def broadcast(self, message: msgspec.Struct) -> None:
        for neighbor in self._neighbors.values():
            neighbor.link.send(message)

    def handle_heartbeat(self, name: str, heartbeat: Heartbeat) -> bool:
        """Record `heartbeat`. Return False if a later one has already arrived."""
        neighbor, now = self._neighbors[name], self._runtime.get_time()
        if neighbor.heartbeat and heartbeat.links.sequence <= neighbor.heartbeat.links.sequence:
            return False
        # A partition is no sample of the link's delay, so a gap counts up to the timeout only.
        gap_s = min(now - neighbor.last_heartbeat_at, neighbor.timeout_s)
        remembered_s = neighbor.max_lateness_s * LATENESS_DECAY
        neighbor.max_lateness_s = max(gap_s - neighbor.interval_s, remembered_s)
        neighbor.heartbeat, neighbor.last_heartbeat_at = heartbeat, now
        neighbor.delays_s.append(now - heartbeat.links.sent_at)
        if heartbeat.links.delay_s is not None:
            self._round_trips_s[name] = min(neighbor.delays_s) + heartbeat.links.delay_s
        self.received[name] = heartbeat
        if self.name in heartbeat.links.live_members:
            self.reachable[name] = heartbeat
        else:
            self.reachable.pop(name, None)
        return True

    def update_links(self, tick_interval_s: float) -> None:
        """`tick_interval_s` is the time until the next call."""
        now, self.timeout_s = self._runtime.get_time(), MIN_TIMEOUT_S
        elapsed_s, self._ticked_at = now - self._ticked_at, now
        is_late = elapsed_s - self._tick_interval_s > MAX_TICK_LATENESS_S
        self._tick_interval_s = tick_interval_s
        for name, neighbor in self._neighbors.items():
            if is_late:
                # This process was paused, and the others' heartbeats may be waiting unread.
                neighbor.last_heartbeat_at = min(now, neighbor.last_heartbeat_at + elapsed_s)
            statistics = neighbor.link.get_statistics()
            byte_count = statistics.arrived_bytes or statistics.received_bytes
            if byte_count - neighbor.received_bytes > BULK_BYTES:
                neighbor.transferred_at = now
            if neighbor.transferred_at == now or neighbor.last_heartbeat_at >= now - elapsed_s:
                neighbor.received_bytes = byte_count
            neighbor.round_trip_s = statistics.round_trip_s or 0.0
            self.timeout_s = max(self.timeout_s, timeout_s := neighbor.timeout_s)
            if now - max(neighbor.last_heartbeat_at, neighbor.transferred_at) > timeout_s:
                self.received.pop(name, None)
                self.reachable.pop(name, None)
