"""Measures the flows of weights and sums from the backlogs that their ends report."""

from collections import Counter, defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from statistics import median_low
from typing import Literal, NamedTuple

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.estimates import Estimator

LATE_FACTOR = 2.0
"""A transfer that takes more than this many task durations delays the step."""
_STALL_TIMEOUTS = 3


class Transfer(NamedTuple):
    """A flow of chunks between a worker and its server. The server None is the peer."""

    kind: Literal["weights", "sums"]
    flow_id: int
    client: Worker
    server: Worker | None

    def list_remote_ends(self) -> list[Worker]:
        """Return the workers whose machines' links carry the flow."""
        if self.server is None:
            return [self.client]
        is_local = self.server.memory_domain == self.client.memory_domain
        return [] if is_local else [self.client, self.server]


class Backlog(NamedTuple):
    mask: int
    """The chunks that the sender has and the receiver needs."""
    total_count: int
    remaining_count: int


@dataclass
class _Measurement:
    mask: int
    created_at: float
    started_at: float
    total_count: int = 0
    delivered_count: int = 0
    """Since `started_at`, as `total_count` is since `created_at`."""
    duration_s: float = 0.0
    """What the whole flow would take at the latest rate; 0 until there is one."""


class FlowMonitor:
    def __init__(self, context: PoolContext, estimator: Estimator) -> None:
        self.peer_link_s = 0.0
        """The time that the peer's own link needs for the rest of this generation's transfers."""
        self.late: list[Transfer] = []
        """The flows that stand still or would delay the step, for whatever reason."""
        self.stalls_s: dict[Worker, float] = {}
        """One end of each flow, if all have stood still for `_STALL_TIMEOUTS` for a cause that no
        probe has found. In this generation it has that delay, and talks only to the peer."""
        self._context = context
        self._estimator = estimator
        self._measurements: dict[Transfer, _Measurement] = {}
        self._advanced_at = 0.0
        self._stall_counts: Counter[Worker] = Counter()

    def start_generation(self) -> None:
        self._measurements, self.late, self.stalls_s = {}, [], {}
        self._stall_counts.clear()

    def update_transfers(self, backlogs: Mapping[Transfer, Backlog]) -> None:
        late_servers = {(transfer.kind, transfer.server) for transfer in self.late}
        previous, self._measurements, self.late = self._measurements, {}, []
        peer_times: defaultdict[str, list[float]] = defaultdict(list)
        for transfer, backlog in backlogs.items():
            known = previous.get(transfer)
            # A flow with a small window delivers whole backlogs, and so has no lasting measurement.
            is_delivered = known and not known.mask & backlog.mask
            if is_delivered and (transfer.kind, transfer.server) in late_servers:
                self._advanced_at = self._context.get_time()
            chunk_s = self._measure_flow(transfer, backlog, known) if backlog.mask else 0.0
            if not transfer.server:
                peer_times[transfer.kind].append(chunk_s * backlog.remaining_count)
        self.peer_link_s = sum(map(median_low, peer_times.values()))
        self._detect_stall()

    def handle_congestion(self) -> None:
        """All flows may wait behind payloads that belong to none, such as a dead worker's."""
        self._advanced_at = self._context.get_time()

    def _detect_stall(self) -> None:
        """One flow may stand still for long because others come first, so all of them must."""
        now = self._context.get_time()
        if not self.late:
            self._advanced_at = now
        if (stall_s := now - self._advanced_at) > _STALL_TIMEOUTS * self._estimator.timeout_s:
            self._advanced_at = now
            self._attribute_delay(stall_s)

    def _attribute_delay(self, stall_s: float) -> None:
        """Choose the end that has been part of more stalled flows. In a tie, try another server."""
        ends = [[w for w in (transfer.server, transfer.client) if w] for transfer in self.late]
        self._stall_counts.update(worker for pair in ends for worker in pair)
        for worker in dict.fromkeys(max(pair, key=self._stall_counts.__getitem__) for pair in ends):
            self.stalls_s[worker] = self.stalls_s.get(worker, 0.0) + stall_s
            self._context.record_event("flow_stalled", worker)

    def _measure_flow(
        self, transfer: Transfer, backlog: Backlog, known: _Measurement | None
    ) -> float:
        """Return the mean time for a chunk since the flow has had a backlog, or 0 at first.

        Whether the flow is late depends only on the latest half timeout.
        """
        now, estimator = self._context.get_time(), self._estimator
        flow = (
            known if known and known.mask & backlog.mask else _Measurement(backlog.mask, now, now)
        )
        self._measurements[transfer] = flow
        if count := (flow.mask & ~backlog.mask).bit_count():
            flow.delivered_count += count
            flow.total_count += count
            self._advanced_at = now
        flow.mask, is_idle = backlog.mask, False
        if (elapsed_s := now - flow.started_at) > estimator.timeout_s / 2:
            flow.duration_s = backlog.total_count * elapsed_s / max(flow.delivered_count, 0.25)
            is_idle = not flow.delivered_count
            if flow.delivered_count:
                flow.started_at, flow.delivered_count = now, 0
        if is_idle or flow.duration_s > LATE_FACTOR * estimator.median_task_duration_s:
            self.late.append(transfer)
        return (now - flow.created_at) / max(1, flow.total_count) if flow.duration_s else 0.0
