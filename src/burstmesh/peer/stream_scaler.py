"""Adds streams to a link that packet loss keeps below its rate (journal/congestion-control.md)."""

import logging
from weakref import WeakKeyDictionary

from burstmesh.mesh.neighbors import Neighbors
from burstmesh.net.link import SocketLink
from burstmesh.net.member_network import MemberNetwork
from burstmesh.net.sockets import is_limited_by_loss

logger = logging.getLogger(__name__)

MAX_SCALED_STREAM_COUNT = 16
LIMITED_TICK_COUNT = 5
"""The streams double when a link has been limited for this many more ticks than it has not."""


class StreamScaler:
    """Only the end that has dialled a link can add to it, so heartbeats name the limited links."""

    def __init__(self, neighbors: Neighbors, network: MemberNetwork) -> None:
        self._neighbors, self._network = neighbors, network
        self._states: WeakKeyDictionary[SocketLink, tuple[int, int]] = WeakKeyDictionary()
        """Each link's requested bulk streams, and its limited ticks since that request."""

    def handle_tick(self) -> None:
        neighbors, limited_names = self._neighbors, []
        for name, heartbeat in neighbors.reachable.items():
            link = neighbors.get_link(name)
            assert isinstance(link, SocketLink)
            sockets = [s.connection.socket for index, s in link.streams.items() if index]
            if link.queued_bytes and sockets and all(map(is_limited_by_loss, sockets)):
                limited_names.append(name)
            stream_count, tick_count = self._states.get(link, (link.bulk_stream_count, 0))
            if name in limited_names or neighbors.name in heartbeat.links.loss_limited_names:
                tick_count += 1
            elif link.queued_bytes or neighbors.name in heartbeat.speed.backlogged_members:
                tick_count = max(0, tick_count - 1)
            added_count = min(stream_count, MAX_SCALED_STREAM_COUNT - stream_count)
            if tick_count >= LIMITED_TICK_COUNT and link.is_outbound and added_count > 0:
                stream_count, tick_count = stream_count + added_count, 0
                logger.info("packet loss: the link to %s gets %d streams", name, stream_count)
                self._network.add_streams(link, added_count)
            self._states[link] = stream_count, tick_count
        neighbors.loss_limited_names = tuple(limited_names)
