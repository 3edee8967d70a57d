"""The traffic and the round trip of a peer's link to each other member."""

from collections import deque
from collections.abc import Mapping
from typing import NamedTuple

import msgspec

from burstmesh.mesh.messages import Heartbeat
from burstmesh.runtime import Link, LinkStatistics

SAMPLE_COUNT = 61
"""One minute, at one sample a second."""


class LinkStatus(msgspec.Struct, frozen=True):
    """The totals count from the link's opening. The rates cover its last minute."""

    sent_bytes: int
    received_bytes: int
    sent_bytes_per_second: float
    received_bytes_per_second: float
    round_trip_s: float | None


def get_link_capacities(
    heartbeat: Heartbeat, peers: Mapping[str, Heartbeat]
) -> tuple[float | None, float | None]:
    """Return the bytes a second of a member's uplink and downlink, if they have been full.

    A member behind one relay measures its share of the relay's link, if that has been full.
    """
    uplink, downlink = heartbeat.speed.uplink.bytes_per_s, heartbeat.speed.downlink.bytes_per_s
    direct_names = list(set(heartbeat.links.live_members) - heartbeat.links.relay_names.keys())
    if heartbeat.links.relay_names and len(direct_names) == 1 and direct_names[0] in peers:
        relay_speed = peers[direct_names[0]].speed
        uplink = None if relay_speed.downlink.bytes_per_s else uplink
        downlink = None if relay_speed.uplink.bytes_per_s else downlink
    return uplink, downlink


class _Sample(NamedTuple):
    time: float
    statistics: LinkStatistics


class LinkMeter:
    def __init__(self) -> None:
        self._windows: dict[str, tuple[Link, deque[_Sample]]] = {}

    def sample_links(self, links: Mapping[str, Link], now: float) -> None:
        """Call this about once a second with the open links, by member name."""
        windows = {n: entry for n, entry in self._windows.items() if links.get(n) is entry[0]}
        for name, link in links.items():
            _, samples = windows.setdefault(name, (link, deque(maxlen=SAMPLE_COUNT)))
            samples.append(_Sample(now, link.get_statistics()))
        self._windows = windows

    def get_status(self, name: str, round_trip_s: float | None) -> LinkStatus | None:
        if name not in self._windows:
            return None
        _, samples = self._windows[name]
        (start_time, first), (end_time, last) = samples[0], samples[-1]
        duration_s = end_time - start_time or 1.0
        return LinkStatus(
            sent_bytes=last.acknowledged_bytes,
            received_bytes=last.received_bytes,
            sent_bytes_per_second=(last.acknowledged_bytes - first.acknowledged_bytes) / duration_s,
            received_bytes_per_second=(last.received_bytes - first.received_bytes) / duration_s,
            round_trip_s=round_trip_s,
        )
