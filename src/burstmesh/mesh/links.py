"""Keeps one link to each member, and passes on only the messages of that link."""

from typing import Any, Protocol

from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.dialer import Dialer
from burstmesh.runtime import Buffer, Link


class MemberListener(Protocol):
    def handle_link_open(self, name: str) -> None: ...

    def handle_link_close(self, name: str) -> None: ...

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

    def handle_open(self, link: Link) -> None:
        name = link.remote.name
        if old_link := self._neighbors.get_link(name):
            self._remove_link(name)
            old_link.close()
        self._neighbors.add_link(link)
        self._listener.handle_link_open(name)

    def handle_close(self, link: Link) -> None:
        self.dialer.handle_close(link)
        if self._neighbors.get_link(link.remote.name) is link:
            self._remove_link(link.remote.name)
            self._schedule_update()

    def handle_message(self, link: Link, message: Any, payload: Buffer) -> None:
        if self._neighbors.get_link(link.remote.name) is link:
            self._listener.handle_message(link.remote.name, message, payload)

    def _remove_link(self, name: str) -> None:
        self._neighbors.remove_link(name)
        self._listener.handle_link_close(name)
