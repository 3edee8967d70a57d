"""A pilot's own link to its peer: outages, renewals, the host's plan and the run's end."""

from collections.abc import Callable
from typing import Any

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


PILOT_PROTOCOL = WireProtocol("pilot", RunFinished | HostPlan | ReceivingPaused | WorkersNeeded)


class PilotServer:
    """The peer's LinkHandler for its pilots."""

    def __init__(self) -> None:
        self._uninformed_links: set[Link] = set()
        self._host_plan: HostPlan | None = None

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
        raise ProtocolError("a peer accepts no message from a pilot")

    def handle_close(self, link: Link) -> None:
        self._uninformed_links.discard(link)


class PilotClient:
    """The pilot's end, for one credential. `transport.credential` has its latest renewal."""

    def __init__(
        self,
        peer_address: str,
        credential: Credential,
        on_open: Callable[[], None],
        on_host_plan: Callable[[HostPlan], None],
        on_pause: Callable[[], None],
    ) -> None:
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
