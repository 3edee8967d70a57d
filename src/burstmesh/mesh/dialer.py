"""Opens the links to the other members."""

from collections.abc import Callable

from burstmesh.config.members import Member
from burstmesh.mesh.consensus.membership import Membership
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.runtime import Link, Runtime

REDIAL_DELAY_S = 0.5
FALLBACK_DELAY_S = 3.0
"""How long a peer leaves the dialing to the other end. It keeps simultaneous dials rare."""


class Dialer:
    """Both ends of a missing link dial, since either may hold an outdated address of the other."""

    def __init__(
        self,
        runtime: Runtime,
        membership: Membership,
        neighbors: Neighbors,
        connect: Callable[[Member], Link],
    ) -> None:
        self._runtime = runtime
        self._membership = membership
        self._neighbors = neighbors
        self._connect = connect
        self._dials: dict[str, Link] = {}
        self._closed_at: dict[str, float] = {}

    def dial_members(self) -> None:
        now = self._runtime.get_time()
        for member in self._membership.list_dial_targets():
            name = member.name
            if name in self._dials or self._neighbors.get_link(name):
                continue
            if self._membership.is_first_dialer(member):
                is_due = name not in self._closed_at or now - self._closed_at[name] > REDIAL_DELAY_S
            else:
                is_due = now - self._closed_at.setdefault(name, now) > FALLBACK_DELAY_S
            if is_due:
                self._dials[name] = self._connect(member)

    def handle_close(self, link: Link) -> None:
        name = link.remote.name
        self._closed_at[name] = self._runtime.get_time()
        if self._neighbors.get_link(name) is link and link.get_statistics().relay_name:
            self._closed_at[name] -= REDIAL_DELAY_S  # Another relay is ready at once.
        if self._dials.get(name) is link:
            del self._dials[name]
