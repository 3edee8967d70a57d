"""Which members get a heartbeat, when, and which of its fields.

A link to the leader carries one in each tick of its slower end. Two followers exchange fewer, so
that a follower's rate does not grow with the members. A change on which the recipient must act
leaves at once. Each heartbeat announces the next, and the recipient's timeout follows from that.
A heartbeat to a follower does not grow with the members: see also `REPEATED_FIELDS`.
"""

import math
from collections.abc import Callable
from typing import NamedTuple

from msgspec.structs import replace

from burstmesh.mesh.messages import Heartbeat, StepReport
from burstmesh.mesh.neighbors import Neighbors

FOLLOWERS_PER_TICK = 5
"""A follower's mean number of heartbeats to others. Up to 16 members then have MIN_TIMEOUT_S."""


class _Announcement(NamedTuple):
    urgent_fields: tuple[object, ...] = ()
    next_due_at: float = -math.inf


class HeartbeatSender:
    def __init__(
        self, neighbors: Neighbors, build_step_reports: Callable[[str], dict[int, StepReport]]
    ) -> None:
        """`build_step_reports` returns reports whose receipts confirm only that member's sums."""
        self._neighbors = neighbors
        self._build_step_reports = build_step_reports
        self._broadcast_fields: tuple[object, ...] = ()
        self._announcements: dict[str, _Announcement] = {}

    def request_heartbeat(self, name: str) -> None:
        self._announcements.pop(name, None)

    def request_broadcast(self) -> None:
        self._announcements.clear()

    def send_due(self, heartbeat: Heartbeat, is_tick: bool) -> None:
        neighbors, links = self._neighbors, heartbeat.links
        if (broadcast_fields := _get_broadcast_fields(heartbeat)) != self._broadcast_fields:
            self._broadcast_fields = broadcast_fields
            self.request_broadcast()
        horizon = links.sent_at + links.tick_interval_s / 2 if is_tick else -math.inf
        names, backlogged_names = neighbors.list_names(), set(heartbeat.speed.backlogged_members)
        follower_tick_count = max(1, math.ceil((len(names) - 1) / FOLLOWERS_PER_TICK))
        for name in names:
            received = neighbors.received.get(name)
            is_to_leader = bool(received and received.vote.ballot)
            urgent_fields = (
                received is not None,
                is_to_leader and links.live_members,
                name in backlogged_names,
                name in heartbeat.fetch.recipients,
            )
            previous = self._announcements.get(name, _Announcement())
            if urgent_fields == previous.urgent_fields and previous.next_due_at > horizon:
                continue
            interval_s = max(links.tick_interval_s, (received or heartbeat).links.tick_interval_s)
            interval_s *= 1 if is_to_leader or heartbeat.vote.ballot else follower_tick_count
            self._announcements[name] = _Announcement(urgent_fields, links.sent_at + interval_s)
            report = replace(links, interval_s=interval_s, delay_s=neighbors.get_delay_s(name))
            message = replace(heartbeat, links=report)
            if not is_to_leader:  # Only a leader needs the state of the links to other members.
                backlog = (name,) if name in backlogged_names else ()
                speed = replace(heartbeat.speed, backlogged_members=backlog)
                message = replace(message, speed=speed, steps=self._build_step_reports(name))
            neighbors.send(name, message)


def _get_broadcast_fields(heartbeat: Heartbeat) -> tuple[object, ...]:
    """Return the fields whose change every member must learn of at once."""
    return (
        heartbeat.role,
        heartbeat.committed_step,
        heartbeat.membership,
        heartbeat.decisions.approval_ids,
        heartbeat.faults,
    )
