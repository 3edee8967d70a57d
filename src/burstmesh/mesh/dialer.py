"""Opens the links to the other members."""

import math
from collections.abc import Callable

from burstmesh.config.members import Member
from burstmesh.mesh.consensus.membership import Membership
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.runtime import Link

REDIAL_TICK_COUNT = 3
FALLBACK_TICK_COUNT = 16
"""How long a peer leaves the dialing to the other end. It keeps simultaneous dials rare."""
MAX_HANDSHAKE_COUNT = 4
"""More handshakes at once would share the CPU until all of them time out."""
HANDSHAKE_TICK_COUNT = 15
"""An older handshake delays no other dial, since its remote process may be paused."""


class Dialer:
    """Both ends of a missing link dial, since either may hold an outdated address of the other.

    Durations are counted in ticks, which become longer on an overloaded peer.
    """

    def __init__(
        self, membership: Membership, neighbors: Neighbors, connect: Callable[[Member], Link]
    ) -> None:
        self.is_congested = False
        """A dial waits for other handshakes."""
        self._membership = membership
        self._neighbors = neighbors
        self._connect = connect
        self._tick = 0
        self._dials: dict[str, tuple[Link, int]] = {}
        self._closed_ticks: dict[str, int] = {}

    def handle_tick(self) -> None:
        self._tick += 1
        own_name, get_link = self._neighbors.name, self._neighbors.get_link
        due = [
            member
            for member in self._membership.list_dial_targets()
            if member.name not in self._dials and not get_link(member.name) and self._is_due(member)
        ]
        # Each peer begins after its own name, so that they do not all dial the same member.
        due.sort(key=lambda m: (self._closed_ticks.get(m.name, 0), m.name < own_name, m.name))
        handshake_count = self._count_handshakes() if due else 0
        dial_count = max(0, MAX_HANDSHAKE_COUNT - handshake_count)
        for member in due[:dial_count]:
            self._dials[member.name] = self._connect(member), self._tick
        self.is_congested = handshake_count > 0 and len(due) > dial_count

    def handle_close(self, link: Link) -> None:
        name = link.remote.name
        self._closed_ticks[name] = self._tick
        if self._neighbors.get_link(name) is link and link.get_statistics().relay_name:
            self._closed_ticks[name] -= REDIAL_TICK_COUNT  # Another relay is ready at once.
        if name in self._dials and self._dials[name][0] is link:
            del self._dials[name]

    def _is_due(self, member: Member) -> bool:
        if self._membership.is_first_dialer(member):
            return self._tick - self._closed_ticks.get(member.name, -math.inf) >= REDIAL_TICK_COUNT
        return (
            self._tick - self._closed_ticks.setdefault(member.name, self._tick)
            >= FALLBACK_TICK_COUNT
        )

    def _count_handshakes(self) -> int:
        return sum(
            self._tick - tick < HANDSHAKE_TICK_COUNT
            and self._neighbors.get_link(name) is not link
            and link.get_statistics().has_connected
            for name, (link, tick) in self._dials.items()
        )
