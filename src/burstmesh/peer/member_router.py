"""Chooses each link's route: direct where that works, and otherwise through a relay."""

import asyncio
import logging
import math
from collections import Counter

from burstmesh.config.members import Member
from burstmesh.mesh.decisions.commands import ApproveMembers
from burstmesh.mesh.node import MeshNode
from burstmesh.net.frames import WireProtocol
from burstmesh.net.link import SocketLink
from burstmesh.net.member_network import MemberNetwork
from burstmesh.peer.stream_scaler import StreamScaler
from burstmesh.runtime import Identity, Link, LinkStatistics

logger = logging.getLogger(__name__)

MAX_BULK_STREAM_COUNT = 4
TOTAL_BULK_STREAM_COUNT = 12
"""A long link needs several streams, but many flows overrun the queue of the peer's own link."""
REROUTE_TICK_COUNT = 25
"""Both ends have dialled directly after this many of the node's ticks without a link. Durations
are counted in ticks, so that neither a pause of this process nor its overload counts."""
RELAYS_PER_LINK = 4
"""Both ends of a missing link register with this many members that have direct links to both."""


def get_bulk_stream_count(member_count: int) -> int:
    return min(MAX_BULK_STREAM_COUNT, math.ceil(TOTAL_BULK_STREAM_COUNT / max(1, member_count - 1)))


class MemberRouter:
    """Dials a second route beside the present one. The link that opens replaces the other."""

    def __init__(self, node: MeshNode, network: MemberNetwork, protocol: WireProtocol) -> None:
        self._node, self._transport = node, network.transport
        self._relays, self._protocol = network.relays, protocol
        self._relay_server = network.relay_server
        self._scaler = StreamScaler(node.neighbors, network)
        self._indirect_ticks: dict[str, int] = {}
        """For how long each other member has had no link to an open port."""
        self._usable_names: set[str] = set()
        """The members that have an address, and a direct link to this peer."""
        self._relay_names: set[str] = set()
        self._second_dials: dict[str, Link] = {}
        self._received_bytes: Counter[str] = Counter()
        self._silent_ticks: dict[str, int] = {}
        self._progress: dict[Link, tuple[int, int, int]] = {}
        """The bytes that TCP has moved on each link, the ticks since they changed, and its age."""
        self._relays.is_relay_needed = self._is_relay_needed

    def connect_member(self, member: Member, is_relayed: bool = False) -> Link:
        stream_count = get_bulk_stream_count(len(self._node.membership.names))
        arguments = self._protocol, self._node.links, stream_count
        if is_relayed or not member.address:
            return self._relays.connect(member.name, *arguments)
        return self._transport.connect(member.address, Identity("member", member.name), *arguments)

    async def monitor_routes(self) -> None:
        neighbors = self._node.neighbors
        while True:
            await asyncio.sleep(self._node.ticker.interval_s)
            self._report_approval()
            members = self._node.membership.pinned_members
            routes = neighbors.get_relay_names()
            links = filter(None, map(neighbors.get_link, neighbors.list_names()))
            statistics = {link: link.get_statistics() for link in links}
            direct_names = {
                k.remote.name for k, s in statistics.items() if not (s.relay_name or s.is_punched)
            }
            increment = not self._node.links.dialer.is_congested
            self._indirect_ticks = {
                name: 0 if name in direct_names else self._indirect_ticks.get(name, 0) + increment
                for name in {member.name for member in members} - {neighbors.name}
            }
            self._usable_names = direct_names.intersection(m.name for m in members if m.address)
            # A relay in use stays, since its circuits end with the registration.
            self._relay_names = set(routes.values())
            for name, tick_count in self._indirect_ticks.items():
                if tick_count >= REROUTE_TICK_COUNT / 2:
                    self._relay_names.update(self._select_relays(name))
            self._dial_second_routes()
            self._detect_silent_relays(routes)
            self._close_broken_links(statistics)
            self._scaler.handle_tick()
            # A backlog on few links shows a bottleneck at their other ends.
            backlog_count = sum(link.queued_bytes > 0 for link in statistics)
            self._relay_server.has_own_backlog = 2 * backlog_count > max(2, len(statistics))

    def _select_relays(self, name: str) -> list[str]:
        """Both ends select the same ones, and none for a member that no other one reaches."""
        return sorted(
            relay_name
            for relay_name, heartbeat in self._node.neighbors.reachable.items()
            if relay_name in self._usable_names
            and name in heartbeat.links.live_members
            and name not in heartbeat.links.relay_names
        )[:RELAYS_PER_LINK]

    def _report_approval(self) -> None:
        membership = self._node.membership
        approval = self._node.decisions.own.find_approval("members")
        base = (membership.pinned_members_step, 0)
        if isinstance(approval, ApproveMembers) and approval.base == base:
            self._relays.set_approved_members(approval.members)
        else:
            self._relays.set_approved_members(())

    def _is_relay_needed(self, name: str) -> bool:
        """A guest may find this peer's port closed too."""
        return name in self._usable_names and (name in self._relay_names or self._relays.has_guests)

    def _dial_second_routes(self) -> None:
        membership = self._node.membership
        for member in membership.list_dial_targets():
            name, tick_count = member.name, self._indirect_ticks[member.name]
            link, dial = self._node.neighbors.get_link(name), self._second_dials.get(name)
            is_pending = dial and dial is not link and dial.close_reason is None
            if not member.address or is_pending or tick_count < REROUTE_TICK_COUNT:
                continue
            is_due = tick_count % REROUTE_TICK_COUNT == 0
            if link and is_due:
                self._second_dials[name] = self.connect_member(member)
            elif (
                not link
                and (is_due or not dial)
                and membership.is_first_dialer(member)
                and self._relays.list_relays(name)
            ):
                self._second_dials[name] = self.connect_member(member, is_relayed=True)

    def _close_broken_links(self, statistics: dict[Link, LinkStatistics]) -> None:
        """A NAT that has lost a mapping drops its packets, and a link's own timeout is long.

        Unlike heartbeats, TCP's acknowledgements continue while a link or a process is busy.
        """
        previous, self._progress = self._progress, {}
        for link, item in statistics.items():
            byte_count = item.acknowledged_bytes + (item.arrived_bytes or item.received_bytes)
            previous_count, tick_count, age = previous.get(link, (0, 0, 0))
            tick_count = (tick_count + 1) * (byte_count == previous_count)
            self._progress[link] = byte_count, tick_count, age + 1
        max_tick_count = self._node.neighbors.timeout_s / self._node.ticker.interval_s
        broken = [link for link, (_, count, _) in self._progress.items() if count > max_tick_count]
        closing = [link for link in broken if statistics[link].is_punched]
        # A link that has opened during the silence has a new mapping, and so disproves no restart.
        silent_ticks = max((self._progress[link][1] for link in broken), default=0)
        older_count = sum(age >= silent_ticks for _, _, age in self._progress.values())
        if len(broken) == older_count > 0 and not (
            closing or self._node.membership.own_member.address
        ):
            self._relays.close_registrations()  # Its own NAT has probably restarted.
            closing = broken
        for link, (_, tick_count, _) in self._progress.items():
            if not tick_count and isinstance(link, SocketLink) and link.has_broken_stream:
                closing.append(link)
        for link in closing:
            logger.info("closing the silent link to %s", link.remote.name)
            link.close()

    def _detect_silent_relays(self, routes: dict[str, str]) -> None:
        """Suspect a relay after half the members' timeout, so that its links move before that.

        Every link through a relay carries heartbeats, and so does the link to its own peer.
        """
        previous_bytes, self._received_bytes = self._received_bytes, Counter()
        for name in {*routes, *routes.values()}:
            if link := self._node.neighbors.get_link(name):
                item = link.get_statistics()
                self._received_bytes[routes.get(name, name)] += (
                    item.arrived_bytes or item.received_bytes
                )
        self._silent_ticks = {
            name: self._silent_ticks.get(name, 0) + 1
            for name in set(routes.values())
            if self._received_bytes[name] == previous_bytes[name]
        }
        for name, tick_count in self._silent_ticks.items():
            if tick_count * self._node.ticker.interval_s >= self._node.neighbors.timeout_s / 2:
                self._relays.suspect_relay(name)
