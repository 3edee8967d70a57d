"""Finds slow and broken links from what their ends report, and decides which end is at fault."""

import math
from collections import Counter, defaultdict
from collections.abc import Collection, Mapping
from dataclasses import dataclass
from statistics import median_low
from typing import Literal, NamedTuple

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.estimates import Estimator

_SLOW_FACTOR = 2.0
_MAX_DELAYED_SHARE = 1 / 8
"""With more workers behind slow links, avoiding another would only load the rest further."""


class Transfer(NamedTuple):
    """A flow of chunks between a worker and its server. The server None is the peer."""

    kind: Literal["weights", "sums"]
    flow_id: int
    client: Worker
    server: Worker | None


class Backlog(NamedTuple):
    mask: int
    """The chunks that the sender has and the receiver needs."""
    total_count: int
    remaining_count: int


@dataclass
class _Measurement:
    mask: int
    started_at: float
    delivered_count: int = 0
    duration_s: float = 0.0
    """What the whole flow would take at the latest rate; 0 until the link has been the limit."""


class LinkMonitor:
    def __init__(self, context: PoolContext, estimator: Estimator) -> None:
        self.peer_link_s = 0.0
        """The time that the peer's own link needs for the rest of this generation's transfers."""
        self._context = context
        self._estimator = estimator
        self._measurements: dict[Transfer, _Measurement] = {}
        self._involvements: Counter[Worker] = Counter()
        self._blames: Counter[Worker] = Counter()

    def list_bypassing(self) -> set[Worker]:
        """Return the workers that have been at fault even after they stopped serving others."""
        return {worker for worker, count in self._blames.items() if count > 1}

    def start_generation(self, workers: Collection[Worker]) -> None:
        self._measurements, self._involvements = {}, Counter()
        self._blames = Counter({w: c - 1 for w, c in self._blames.items() if c and w in workers})

    def update_transfers(
        self, backlogs: Mapping[Transfer, Backlog], workers: Collection[Worker]
    ) -> None:
        previous, self._measurements = self._measurements, {}
        measured = [
            transfer
            for transfer, backlog in backlogs.items()
            if backlog.mask and self._measure_flow(transfer, backlog, previous.get(transfer))
        ]
        durations: defaultdict[str, list[float]] = defaultdict(list)
        peer_times: defaultdict[str, list[float]] = defaultdict(list)
        for transfer, backlog in backlogs.items():
            duration_s = self._measurements[transfer].duration_s if backlog.mask else 0.0
            if not transfer.server:
                peer_times[transfer.kind].append(
                    duration_s * backlog.remaining_count / backlog.total_count
                )
            elif duration_s or (backlog.remaining_count and not backlog.mask):
                durations[transfer.kind].append(duration_s)
        self.peer_link_s = sum(map(median_low, peer_times.values()))
        behind_counts = Counter(t.kind for t in self._measurements if not t.server)
        median_task_duration_s, excesses = self._estimator.median_task_duration_s, {}
        for transfer in measured:
            if transfer.server:  # Congestion slows all flows alike, and is nobody's fault.
                typical_s = max(median_task_duration_s, median_low(durations[transfer.kind]))
            else:  # All flows share the peer's link, so one is at fault only if it alone is behind.
                is_alone = len(peer_times[transfer.kind]) > 1 == behind_counts[transfer.kind]
                typical_s = median_task_duration_s if is_alone else math.inf
            duration_s = self._measurements[transfer].duration_s
            if duration_s > _SLOW_FACTOR * typical_s or self._is_broken(transfer):
                excesses[transfer] = max(duration_s - typical_s, 2 * self._estimator.timeout_s)
        if excesses:
            self._blame_workers(excesses, workers)

    def _measure_flow(
        self, transfer: Transfer, backlog: Backlog, known: _Measurement | None
    ) -> bool:
        """Return whether the flow has a new rate, after a timeout in which it was always behind."""
        now = self._context.get_time()
        measurement = (
            known if known and known.mask & backlog.mask else _Measurement(backlog.mask, now)
        )
        self._measurements[transfer] = measurement
        measurement.delivered_count += (measurement.mask & ~backlog.mask).bit_count()
        measurement.mask, elapsed_s = backlog.mask, now - measurement.started_at
        if elapsed_s <= self._estimator.timeout_s:
            return False
        count = measurement.delivered_count
        measurement.duration_s = backlog.total_count * elapsed_s / max(count, 0.25)
        if count:
            measurement.started_at, measurement.delivered_count = now, 0
        return True

    def _is_broken(self, transfer: Transfer) -> bool:
        idle_s = self._context.get_time() - self._measurements[transfer].started_at
        return transfer.server is not None and idle_s > 2 * self._estimator.timeout_s

    def _blame_workers(self, excesses: dict[Transfer, float], workers: Collection[Worker]) -> None:
        """Blame the end that is part of more slow flows. In a tie, try another server."""
        estimator, timeout_s = self._estimator, self._estimator.timeout_s
        limit = self._context.get_time() - timeout_s / 2
        behind = [t for t, m in self._measurements.items() if m.duration_s or m.started_at < limit]
        scores = self._involvements + Counter(w for t in behind for w in (t.client, t.server) if w)
        delayed = {worker for worker in workers if estimator.get_link_delay_s(worker) > timeout_s}
        server_count = sum(worker.registration.address is not None for worker in workers)
        faulty_workers: set[Worker] = set()
        for transfer, excess_s in excesses.items():
            client, server = transfer.client, transfer.server
            is_server = server is not None and scores[server] >= scores[client]
            faulty_worker = server if server and is_server else client
            max_count = _MAX_DELAYED_SHARE * (server_count if is_server else len(workers))
            max_count = max(max_count, not is_server)
            if len(delayed | {faulty_worker}) > max_count and not self._is_broken(transfer):
                continue
            del self._measurements[transfer]
            self._involvements.update(filter(None, (client, server)))
            if faulty_worker not in faulty_workers:
                faulty_workers.add(faulty_worker)
                delayed.add(faulty_worker)
                self._blames[faulty_worker] += server is not None
                estimator.add_link_delay(faulty_worker, min(excess_s, 16 * timeout_s))
                self._context.record_event("slow_link", faulty_worker)
