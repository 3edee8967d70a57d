"""Measures this peer's WAN link in each direction, its LAN and its CPU, each by itself.

Data that waits between two members shows a full link at one of their ends. A peer takes it for its
own only if data waits on nearly all of its links, and their other ends are not known to be slower.
"""

import math
from collections import deque
from collections.abc import Callable, Mapping
from dataclasses import dataclass, field

from burstmesh.mesh.context import MeshContext
from burstmesh.mesh.messages import Heartbeat, Plan, ProbeRequest, RateReport, SpeedReport
from burstmesh.mesh.planning.cpu_meter import CpuMeter
from burstmesh.mesh.planning.link_probe import PROBE_GRADIENTS, PROBE_S, PaddingSender
from burstmesh.mesh.planning.peer_estimate import NOISE_RATIO
from burstmesh.mesh.planning.rate_estimate import REFUTATION_RATIO, LanRate, LinkRate
from burstmesh.runtime import Link

SLOW_START_ROUND_TRIPS = 8
"""TCP needs about this long to reach the rate of a link that was idle."""
MAX_SLOW_START_S = 0.8
SATURATED_LINK_SHARE = 0.75
FULL_SHARE = 0.75
"""A link is full while it carries this share of its estimate."""
MAX_POOL_SHARE = 0.25
"""With more pool traffic, or in an optimizer pass, a backlog may be due to the peer itself."""


@dataclass
class _LinkState:
    link: Link
    acknowledged_bytes: int = 0
    received_bytes: int = 0
    is_relayed: bool = False
    unacknowledged: deque[tuple[float, int]] = field(default_factory=deque)
    """The time of each tick and the bytes given to the link by then, until those have arrived."""
    backlog_since: float = math.inf


class SpeedMeter:
    def __init__(self, context: MeshContext, get_plans: Callable[[], Mapping[int, Plan]]) -> None:
        self._context, self._get_plans = context, get_plans
        self._runtime, self._neighbors = context.runtime, context.neighbors
        self._uplink, self._downlink, self._lan = LinkRate(), LinkRate(), LanRate()
        self._cpu, self._is_in_pass = CpuMeter(), False
        self._clocks = (self._runtime.get_time(), context.ports.measure_cpu_s())
        self._links: dict[str, _LinkState] = {}
        self._backlogged_names: list[str] = []
        self._ticked_at = self._step_started_at = self._runtime.get_time()
        self._step = context.replica.step
        self._other_totals = (0, 0, 0)
        """The bytes sent to the pool, received from it, and relayed."""
        self._padding = PaddingSender(context.runtime, context.neighbors)
        self._request: ProbeRequest | None = None
        self._seen_requests: dict[str, ProbeRequest] = {}
        self._probed_until: float | None = None
        self._is_probed = False
        self._startup_links: set[tuple[str, bool]] | None = set()
        """The first probe's members, and whether each was relayed. None after the first plan."""

    def build_report(self) -> SpeedReport:
        return SpeedReport(
            uplink=self._uplink.report,
            downlink=self._downlink.report,
            lan_bytes_per_s=self._lan.bytes_per_s,
            cpu=self._cpu.report,
            backlogged_members=tuple(self._backlogged_names),
            is_probed=self._is_probed,
            probe=self._request,
        )

    def has_backlog(self, name: str) -> bool:
        """Return whether data for member `name` has been unacknowledged for two round trips."""
        return name in self._links and self._links[name].backlog_since < math.inf

    def follow_optimizer_pass(self) -> None:
        """Call this whenever a pass may have begun or ended."""
        if self._is_in_pass != self._context.replica.is_in_optimizer_pass:
            self._sample_cpu(0)
            self._is_in_pass = not self._is_in_pass
            if not self._is_in_pass:
                self._cpu.finish_pass()

    def request_probe(self, name: str) -> None:
        self._request = ProbeRequest(name, self._runtime.get_time())
        self._start_probe(name)
        self._context.schedule_heartbeat()

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        request = heartbeat.speed.probe
        if request and sender in self._neighbors.reachable:
            if request != self._seen_requests.get(sender):
                self._start_probe(request.name)
            self._seen_requests[sender] = request

    def handle_tick(self) -> None:
        now, ports = self._runtime.get_time(), self._context.ports
        elapsed_s, self._ticked_at = now - self._ticked_at, now
        previous_totals = self._other_totals
        pool = ports.measure_pool_bytes()
        self._other_totals = (*pool[:2], ports.measure_relayed_bytes())
        to_pool, from_pool, relayed_bytes = (
            max(0, total - previous)
            for total, previous in zip(self._other_totals, previous_totals, strict=True)
        )
        to_members = self._sample_wan(elapsed_s, (to_pool, from_pool), relayed_bytes, now)
        has_backlog = pool.queued_bytes > 0 and to_pool >= MAX_POOL_SHARE * to_members
        self._lan.add_tick(elapsed_s, to_pool + to_members * has_backlog, has_backlog)
        self._sample_step()
        if self._request and now > self._request.requested_at + PROBE_S:
            self._request = None
        self._probe_at_startup()

    def _sample_cpu(self, byte_count: int) -> None:
        clocks = (self._runtime.get_time(), self._context.ports.measure_cpu_s())
        elapsed_s, cpu_s = clocks[0] - self._clocks[0], clocks[1] - self._clocks[1]
        self._clocks = clocks
        if elapsed_s < self._neighbors.timeout_s:  # Otherwise this process was paused.
            self._cpu.add_sample(elapsed_s, cpu_s, byte_count, self._is_in_pass)

    def _sample_wan(
        self, elapsed_s: float, pool_bytes: tuple[int, int], relayed_bytes: int, now: float
    ) -> int:
        """Return the bytes sent to members."""
        own_name, reachable = self._neighbors.name, self._neighbors.reachable
        sent_bytes, received_bytes = self._sample_links(now)
        self._sample_cpu(sent_bytes + received_bytes + 2 * relayed_bytes + sum(pool_bytes))
        previous_rate = self._downlink.report.bytes_per_s or math.inf
        partners = self._list_partners()
        # For each partner with a backlog, its end of that direction.
        outbound = {n: reachable[n].speed.downlink for n in partners if n in self._backlogged_names}
        inbound = {
            name: reachable[name].speed.uplink
            for name in partners
            if own_name in reachable[name].speed.backlogged_members
        }
        # The last tick of a probe precedes the end of its padding.
        ends_probe = self._probed_until is not None and now + 2 * elapsed_s >= self._probed_until
        min_count = 2 if len(self._list_direct_names()) > 1 else 1
        for rate, byte_count, pool_count, ends in (
            (self._uplink, sent_bytes + relayed_bytes, pool_bytes[0], outbound),
            (self._downlink, received_bytes + relayed_bytes, pool_bytes[1], inbound),
        ):
            count = sum(
                self._is_own_limit(rate.report, *end, len(partners)) for end in ends.items()
            )
            if ends_probe:
                rate.finish_probe(has_backlog=2 * count > len(partners))
            is_saturated = count >= max(SATURATED_LINK_SHARE * len(partners), min_count)
            is_alone = pool_count <= MAX_POOL_SHARE * byte_count and not self._is_in_pass
            rate.add_tick(elapsed_s, byte_count, is_saturated and is_alone)
        if ends_probe:
            self._probed_until, self._is_probed = None, True
        elif (self._downlink.report.bytes_per_s or 0.0) > REFUTATION_RATIO * previous_rate:
            self.request_probe(own_name)  # Without shards, nothing else fills a recovered uplink.
        return sent_bytes + relayed_bytes

    def _is_own_limit(self, own: RateReport, name: str, remote: RateReport, count: int) -> bool:
        """Return whether a backlog with member `name`, one of `count` partners, is due to this end.

        A member with many more partners may just be giving this peer its share. A full end that
        was once as fast as this one may show a slowdown of both.
        """
        links = self._neighbors.reachable[name].links
        remote_count = max(1, len(links.live_members) - len(links.relay_names))
        rate, remote_rate = own.recent_bytes_per_s, remote.recent_bytes_per_s
        # Only in a probe are all of that member's flows known, since no circuit has padding.
        min_rate = FULL_SHARE * remote_rate * count / remote_count if self._probed_until else 0.0
        if NOISE_RATIO * count < remote_count and min_rate <= rate < remote_rate / NOISE_RATIO:
            return False
        is_full = remote_rate >= FULL_SHARE * (remote.bytes_per_s or math.inf)
        return not is_full or NOISE_RATIO * remote.peak_bytes_per_s > (own.bytes_per_s or 0.0)

    def _sample_links(self, now: float) -> tuple[int, int]:
        """Return the bytes that members have acknowledged and sent since the last tick."""
        previous_links, self._links, self._backlogged_names = self._links, {}, []
        sent_bytes = received_bytes = 0
        for name in self._neighbors.list_names():
            link = self._neighbors.get_link(name)
            assert link
            state = previous_links.get(name)
            state = self._links[name] = state if state and state.link is link else _LinkState(link)
            statistics = link.get_statistics()
            sent_bytes += statistics.acknowledged_bytes - state.acknowledged_bytes
            arrived_bytes = statistics.arrived_bytes or statistics.received_bytes
            received_bytes += arrived_bytes - state.received_bytes
            state.acknowledged_bytes = statistics.acknowledged_bytes
            state.received_bytes = arrived_bytes
            state.is_relayed = statistics.relay_name is not None
            # Socket buffers can hold seconds of a slow link's traffic, so they count as its queue.
            pending, round_trip_s = state.unacknowledged, statistics.round_trip_s or 0.0
            pending.append((now, statistics.sent_bytes + link.queued_bytes))
            while pending and min(pending[0][1], pending[-1][1]) <= statistics.acknowledged_bytes:
                pending.popleft()
            if self._padding.is_sending(name):
                state.backlog_since = min(state.backlog_since, now)
            elif pending and now - pending[0][0] > 2 * round_trip_s:
                state.backlog_since = min(state.backlog_since, pending[0][0])
            else:
                state.backlog_since = math.inf
            slow_start_s = min(MAX_SLOW_START_S, SLOW_START_ROUND_TRIPS * round_trip_s)
            if now - state.backlog_since > slow_start_s:
                self._backlogged_names.append(name)
        return max(0, sent_bytes), received_bytes

    def _list_direct_names(self) -> list[str]:
        """Return the reachable members whose links are not relayed, or all if there are none."""
        names = [name for name in self._links if name in self._neighbors.reachable]
        return [name for name in names if not self._links[name].is_relayed] or names

    def _list_partners(self) -> list[str]:
        """Return the members with which this peer exchanges bulk data."""
        names, plan = self._list_direct_names(), self._get_plans().get(self._context.replica.step)
        if self._probed_until or not plan or self._neighbors.name in plan.owners:
            return names
        return [name for name in names if name in plan.owners]

    def _sample_step(self) -> None:
        replica = self._context.replica
        if replica.step != self._step:
            self._lan.end_step(replica.gradient_bytes, self._ticked_at - self._step_started_at)
            self._step, self._step_started_at = replica.step, self._ticked_at

    def _probe_at_startup(self) -> None:
        """Begin again whenever a link opens or becomes direct, so that the last probe has all."""
        reachable = self._neighbors.reachable
        links = {(n, state.is_relayed) for n, state in self._links.items() if n in reachable}
        if self._startup_links is None or links <= self._startup_links:
            return
        if any(r.plan_version for h in reachable.values() for r in h.steps.values()):
            self._startup_links = None
        else:
            self._startup_links |= links
            self.request_probe(self._neighbors.name)

    def _start_probe(self, probed_name: str) -> None:
        names = self._list_direct_names()
        max_bytes = PROBE_GRADIENTS * self._context.replica.gradient_bytes
        if probed_name == self._neighbors.name:
            self._probed_until = self._runtime.get_time() + PROBE_S
            for rate in (self._uplink, self._downlink):
                rate.start_probe()
            for name in names:
                self._padding.fill_link(name, max_bytes // len(names))
        elif heartbeat := self._neighbors.reachable.get(probed_name):
            live_names = set(heartbeat.links.live_members)
            senders = live_names - heartbeat.links.relay_names.keys() or live_names
            if self._neighbors.name in senders:
                self._padding.fill_link(probed_name, max_bytes // len(senders))
