"""A pilot's own link to its peer: outages, renewals, the host's plan and the run's end."""

import secrets
import time
from collections.abc import Callable
from typing import Annotated, Any

import msgspec

from burstmesh.errors import ProtocolError
from burstmesh.launch.host_plan import HostPlan
from burstmesh.net.credential import Credential
from burstmesh.net.frames import WireProtocol
from burstmesh.net.link import SocketLink
from burstmesh.net.transport import Transport
from burstmesh.runtime import Buffer, Identity, Link


class RunFinished(msgspec.Struct, tag=True):
    pass


class ReceivingPaused(msgspec.Struct, tag=True):
    """Repeated while a full disk keeps the peer from reading its workers' links."""


class WorkersNeeded(msgspec.Struct, tag=True):
    """Repeated while the pool has shards, or waits for its first worker."""


class Allocation(msgspec.Struct, tag=True):
    """A pilot's first message on each link."""

    pilot_id: Annotated[str, msgspec.Meta(max_length=32)]
    core_count: Annotated[float, msgspec.Meta(ge=0, le=1e7)]
    age_s: Annotated[float, msgspec.Meta(ge=0, le=1e9)]


PILOT_PROTOCOL = WireProtocol(
    "pilot", RunFinished | HostPlan | ReceivingPaused | WorkersNeeded | Allocation
)
MAX_PILOT_COUNT = 2048
"""The peer remembers the ages of this many of the latest pilots."""
_PILOT_ID = secrets.token_hex(8)
_STARTED_AT = time.monotonic() - time.process_time()


class PilotServer:
    """The peer's LinkHandler for its pilots."""

    def __init__(self) -> None:
        self._uninformed_links: set[Link] = set()
        self._host_plan: HostPlan | None = None
        self.counted_ages_s: dict[str, float] = {}
        """By pilot id. With those of an earlier process, the time between the two counts once."""
        self._allocations: dict[Link, tuple[Allocation, float]] = {}
        self._held_s = 0.0

    def measure_held_s(self) -> float:
        """Return the core-seconds of the pilots that this process has counted."""
        for allocation, received_at in self._allocations.values():
            age_s = allocation.age_s + time.monotonic() - received_at
            counted_s = self.counted_ages_s.pop(allocation.pilot_id, 0.0)
            self._held_s += allocation.core_count * max(0.0, age_s - counted_s)
            self.counted_ages_s[allocation.pilot_id] = max(age_s, counted_s)
        while len(self.counted_ages_s) > max(MAX_PILOT_COUNT, len(self._allocations)):
            del self.counted_ages_s[next(iter(self.counted_ages_s))]
        return self._held_s

    def close_links(self) -> None:
        for link in list(self._uninformed_links):
            link.close()

    def announce_host_plan(self, plan: HostPlan) -> None:
        if plan != self._host_plan:
            self._host_plan = plan
            self.send_message(plan)

    def send_message(self, message: HostPlan | ReceivingPaused | WorkersNeeded) -> None:
        for link in self._uninformed_links:
            link.send(message)

    def announce_finished_run(self) -> None:
        while self._uninformed_links:
            self._uninformed_links.pop().send(RunFinished())

    def handle_open(self, link: Link) -> None:
        self._uninformed_links.add(link)
        if self._host_plan:
            link.send(self._host_plan)

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        if not isinstance(message, Allocation) or link in self._allocations:
            raise ProtocolError("a peer accepts only one Allocation from a pilot")
        self._allocations[link] = message, time.monotonic()

    def handle_close(self, link: Link) -> None:
        self._uninformed_links.discard(link)
        self.measure_held_s()
        self._allocations.pop(link, None)


class PilotClient:
    """The pilot's end, for one credential. `transport.credential` has its latest renewal."""

    def __init__(
        self,
        peer_address: str,
        credential: Credential,
        on_open: Callable[[], None],
        on_host_plan: Callable[[HostPlan], None],
        on_pause: Callable[[], None],
        core_count: float = 0.0,
    ) -> None:
        self._core_count = core_count
        self.transport = Transport(credential)
        self.is_run_finished = False
        self.idle_s = 0.0
        """The pilot adds to this, and the peer resets it."""
        self.failed_link: SocketLink | None = None
        """The latest link, unless one has opened since it closed."""
        self._peer_address = peer_address
        self._on_open = on_open
        self._on_host_plan = on_host_plan
        self._on_pause = on_pause
        self._link = self._dial_peer()

    @property
    def is_peer_unreachable(self) -> bool:
        return not (self._link.is_open or (self.failed_link and self.failed_link.is_refused))

    def restore_link(self) -> None:
        if self._link.close_reason is not None:
            self.failed_link, self._link = self._link, self._dial_peer()

    def handle_open(self, link: Link) -> None:
        link.send(Allocation(_PILOT_ID, self._core_count, time.monotonic() - _STARTED_AT))
        self._on_open()
        self.failed_link = None

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        if isinstance(message, HostPlan):
            self._on_host_plan(message)
        elif isinstance(message, ReceivingPaused):
            self._on_pause()
        elif isinstance(message, WorkersNeeded):
            self.idle_s = 0.0
        else:
            self.is_run_finished = True

    def handle_close(self, link: Link) -> None:
        pass

    def _dial_peer(self) -> SocketLink:
        peer = Identity("member", self.transport.credential.peer_name)
        return self.transport.connect(self._peer_address, peer, PILOT_PROTOCOL, self)
