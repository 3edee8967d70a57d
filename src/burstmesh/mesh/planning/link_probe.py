"""Fills a lab's links with padding in both directions, so that its peer can measure them.

A probe is requested in a heartbeat. While a mesh waits for its first plan, each peer requests its
own. Later the leader requests one at a time.
"""

import math
import sys
from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial

from burstmesh.mesh.messages import Heartbeat, Padding, Plan
from burstmesh.mesh.neighbors import Neighbors
from burstmesh.mesh.planning.delivery import count_received_chunks
from burstmesh.runtime import Link, Runtime

PROBE_S = 3.0
PROBE_GRADIENTS = 4
"""A probe sends at most this many gradients' bytes in each direction."""
MAX_PADDING_BYTES = 1 << 18
OUTSTANDING_COUNT = 2
FAST_SHARE = 0.8
"""A lab is among the fastest if both of its estimates have this share of the highest one."""
IDLE_INTERVAL_S = PROBE_S + 1.0
"""Before the first sums of a long step, the links are idle, and probes cost nothing."""
MIN_INTERVAL_S = 20.0
NON_OWNER_INTERVAL_S = 120.0
INTERVAL_S = 600.0
"""A lab without shards or chunks is probed more often, since its work does not fill its link."""

_LOWEST_PRIORITY = (sys.maxsize,)
_PADDING = memoryview(bytes(MAX_PADDING_BYTES))


@dataclass
class _Stream:
    link: Link
    max_bytes: int
    ends_at: float
    sent_bytes: int = 0


class PaddingSender:
    def __init__(self, runtime: Runtime, neighbors: Neighbors) -> None:
        self._runtime = runtime
        self._neighbors = neighbors
        self._streams: dict[str, _Stream] = {}

    def is_sending(self, name: str) -> bool:
        stream, now = self._streams.get(name), self._runtime.get_time()
        return bool(stream and stream.sent_bytes < stream.max_bytes and now < stream.ends_at)

    def fill_link(self, name: str, max_bytes: int) -> None:
        if link := self._neighbors.get_link(name):
            stream = _Stream(link, max_bytes, self._runtime.get_time() + PROBE_S)
            if self.is_sending(name) and (previous := self._streams[name]).link is link:
                previous.max_bytes = previous.sent_bytes + max_bytes
                previous.ends_at = stream.ends_at
                return
            self._streams[name] = stream
            for _ in range(OUTSTANDING_COUNT):
                self._send_padding(name, stream)

    def _send_padding(self, name: str, stream: _Stream) -> None:
        """The sizes grow with the bytes sent, so that little stays queued on a slow link."""
        if self._streams[name] is stream and self.is_sending(name):
            size = min(MAX_PADDING_BYTES, max(1, stream.max_bytes // 256, stream.sent_bytes // 10))
            stream.sent_bytes += size
            on_sent = partial(self._send_padding, name, stream)
            stream.link.send(Padding(), _PADDING[:size], on_sent, _LOWEST_PRIORITY)


class ProbeSchedule:
    """Selects the lab that the leader probes next."""

    def __init__(self) -> None:
        self._probed_at: dict[str, float] = {}
        self._step, self._is_first_step = 0, True
        self._first_at = self._step_started_at = self._previous_step_s = math.inf
        self._is_step_checked = False

    def select_lab(
        self, peers: Mapping[str, Heartbeat], step: int, next_plan: Plan | None, now: float
    ) -> str | None:
        """Probe at most one lab at the start of each `step`, but several in this leader's first."""
        if step != self._step:
            self._is_first_step = self._is_step_checked = not self._step
            self._previous_step_s, self._step_started_at = now - self._step_started_at, now
            self._step, self._first_at = step, min(self._first_at, now)
        if len(peers) == 1 or not next_plan or (self._is_step_checked and not self._is_first_step):
            return None
        self._is_step_checked = True
        is_long = self._is_first_step or self._previous_step_s > MIN_INTERVAL_S
        is_idle = is_long and all(_is_link_idle(heartbeat, step) for heartbeat in peers.values())
        last_probe_at = max(self._probed_at.values(), default=-math.inf)
        if now < last_probe_at + (IDLE_INTERVAL_S if is_idle else MIN_INTERVAL_S):
            return None
        if self._is_first_step and not is_idle:
            return None
        if name := self._find_due_lab(peers, next_plan, is_idle, now):
            self._probed_at[name] = now
        return name

    def _find_due_lab(
        self, peers: Mapping[str, Heartbeat], plan: Plan, is_idle: bool, now: float
    ) -> str | None:
        """The steps themselves lower an estimate, so each of the fastest labs is probed only once.

        It may be much faster than the others, which limit it while all of them exchange data.
        """

        def get_interval_s(name: str) -> float:
            if peers[name].pool.capacity.worker_count and not plan.count_shards(name):
                return MIN_INTERVAL_S
            return INTERVAL_S if name in plan.owners else NON_OWNER_INTERVAL_S

        rates = {
            name: [rate.bytes_per_s or math.inf for rate in (h.speed.uplink, h.speed.downlink)]
            for name, h in peers.items()
        }
        min_rate = FAST_SHARE * max(map(max, rates.values()))
        min_count = FAST_SHARE * max(map(len, plan.owners.values()), default=0)

        def is_slow(name: str) -> bool:
            """On busy links, a probe is worth its delay only if the estimate has cost chunks."""
            has_full_share = len(plan.owners.get(name, ())) >= min_count and plan.count_shards(name)
            return min(rates[name]) < min_rate and (is_idle or not has_full_share)

        due_times = {
            name: self._probed_at.get(name, -math.inf) + get_interval_s(name)
            for name, heartbeat in peers.items()
            if is_slow(name) or not heartbeat.speed.is_probed
        }
        for name in peers.keys() - due_times.keys() - self._probed_at.keys():
            if min(rates[name]) < math.inf:
                due_times[name] = self._first_at + INTERVAL_S * (not is_idle)
        due_names = [name for name in peers if due_times.get(name, math.inf) <= now]
        return min(due_names, key=lambda n: (due_times[n], get_interval_s(n)), default=None)


def _is_link_idle(heartbeat: Heartbeat, step: int) -> bool:
    capacity = heartbeat.pool.capacity
    is_loading = capacity.core_count and not capacity.has_weights
    return not (heartbeat.speed.probe or is_loading or count_received_chunks(heartbeat, step))
