"""Keeps one link to each member, and passes on only the messages of that link."""

import math
from typing import Any, Protocol

from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.dialer import Dialer
from burstmesh.runtime import Buffer, Link

DRAIN_S = 60.0
"""For this long, a link that has handed over to another may still carry messages."""


class MemberListener(Protocol):
    def handle_link_open(self, name: str) -> None: ...

    def handle_link_close(self, name: str) -> None:
        """Messages to and from `name` may have been lost. It may have another link already."""

    def handle_message(self, sender: str, message: Any, payload: Buffer) -> None: ...


class MemberLinks:
    """The LinkHandler of member links."""

    def __init__(self, context: MeshContext, listener: MemberListener) -> None:
        self.dialer: Dialer = Dialer(
            context.membership,
            context.neighbors,
            lambda member: context.ports.connect(member, self),
        )
        self._neighbors = context.neighbors
        self._schedule_update = context.schedule_update
        self._listener = listener
        self._get_time = context.runtime.get_time
        self._drained_at: dict[Link, float] = {}

    def handle_open(self, link: Link) -> None:
        """A change of route to the same process is no failure of that member."""
        name = link.remote.name
        if old_link := self._neighbors.get_link(name):
            old = old_link.get_statistics()
            if old.is_standby:
                self._drained_at[old_link] = self._get_time() + DRAIN_S
            else:
                if not old.process_id or old.process_id != link.get_statistics().process_id:
                    self._neighbors.remove_link(name)
                self._listener.handle_link_close(name)
                old_link.close()
        self._neighbors.add_link(link)
        self._listener.handle_link_open(name)

    def handle_close(self, link: Link) -> None:
        self.dialer.handle_close(link)
        name, drained_at = link.remote.name, self._drained_at.pop(link, -math.inf)
        if self._neighbors.get_link(name) is link:
            self._neighbors.remove_link(name)
            self._listener.handle_link_close(name)
            self._schedule_update()
        elif self._get_time() < drained_at:
            self._listener.handle_link_close(name)

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        if self._neighbors.get_link(link.remote.name) is link:
            self._listener.handle_message(link.remote.name, message, payload)
