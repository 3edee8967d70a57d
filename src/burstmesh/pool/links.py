"""Finds the machines whose links are slow enough to delay a step.

A late flow proves nothing: it may wait for a CPU, for memory or for its other end. So it only
starts a round of probes, in which its ends and a third machine each time an echo from the peer.
So does the peer's own machine, which is the reference if all remote links are slow.
A machine with a slow link takes part in further rounds until it passes one under load.
"""

import math
from collections import Counter, defaultdict, deque
from collections.abc import Collection, Iterable
from dataclasses import dataclass

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.flows import LATE_FACTOR, FlowMonitor, Transfer
from burstmesh.pool.probes import CONTROL_FACTOR, RETRY_TIMEOUTS, Probe, Probes
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.topology import Topology

_SLOW_FACTOR = 4.0
"""A link counts as slow only if another machine's echo had this many times its rate."""
_MAX_ROUND_FLOWS = 2
_PROBE_DIVISOR = 64
"""An echo moves at most a chunk, and at most a machine's traffic of one step over this."""
_INITIAL_WINDOW_BYTES = 14_600
"""TCP's congestion window after an idle period (RFC 6928). It doubles in each round trip."""
_MAX_BACKOFF_EXPONENT = 7
_OVERLAP_FACTOR = 4
"""A verdict takes this much longer if the echoes share the peer's link with the labs' exchange."""
_BUSY_FACTOR = 4
"""In payloads of an echo: a link that has carried more than two echoes in a round was not idle."""


@dataclass
class _SlowLink:
    traffic_s: float = 0.0
    """The time for one step's weights and gradient."""
    measured_s: float = 0.0
    """The total duration of the consecutive probes that have found the link slow."""
    is_confirmed: bool = False
    backoff_ends_at: float = math.inf
    """From then on, an echo that TCP's slow start can explain ends the verdict."""
    trial_generation: int | None = None
    """An echo has passed in this generation, so the next one runs behind the weights of this or a
    later one. A traffic shaper lets a short burst through an idle link at any rate."""


@dataclass
class _LinkHistory:
    verdict_count: int = 0
    min_round_trip_s: float = math.inf
    has_idle_ping: bool = False
    """A ping has crossed the idle link under a verdict, so the minimum has no queueing delay."""
    saturated_bytes: int = 0
    saturated_s: float = 0.0
    """The totals of this generation's consecutive rounds in which the echo has timed out."""


class LinkMonitor:
    """Sizes assume one byte a value, the mean of a weight delta and a sum."""

    def __init__(
        self,
        context: PoolContext,
        estimator: Estimator,
        topology: Topology,
        probes: Probes,
        flows: FlowMonitor,
    ) -> None:
        self._context = context
        self._estimator = estimator
        self._topology = topology
        self._probes = probes
        self._flows = flows
        self._probe_bytes = (
            context.layout.size // max(_PROBE_DIVISOR, len(context.layout.chunks)) + 1
        )
        self._round: list[Probe] = []
        self._round_trips: dict[Probe, Probe] = {}
        """For each echo of the round, the probe without payload that directly precedes it."""
        self._pings: list[Probe] | None = None
        self._round_started_at = -math.inf
        self._initial_bytes: dict[Worker, int] = {}
        """Each worker's `remote_bytes` at the start of the round."""
        self._probed_at: dict[Worker, float] = {}
        self._best_rates: deque[float] = deque(maxlen=8)
        """The rate of the fastest remote echo in each of the latest rounds."""
        self._local_rate = 0.0
        """The rate of the latest echo on the peer's own machine."""
        self._histories: defaultdict[str, _LinkHistory] = defaultdict(_LinkHistory)
        self._slow_links: dict[str, _SlowLink] = {}
        self._generation, self._task_s = 0, math.inf
        """The shortest task duration of this generation. The estimate grows in a long step, so it
        would excuse the link that has made the step long."""

    def update_workers(self, workers: Collection[Worker]) -> None:
        """Finish and start rounds, and set each worker's link delay."""
        estimator, counts = self._estimator, Counter(worker.memory_domain for worker in workers)
        for worker in estimator.presumed_silent:
            self._probes.probe_peer(worker, 0)
        if self._generation != self._context.generation:
            self._generation, self._task_s = self._context.generation, math.inf
            for history in self._histories.values():
                history.saturated_bytes, history.saturated_s = 0, 0.0
        self._task_s = min(self._task_s, estimator.median_task_duration_s)
        if self._are_finished(self._round) and self._refresh_counters(workers):
            self._finish_round(workers)
            for machine in self._histories.keys() - counts.keys():
                del self._histories[machine]
            self._slow_links = {m: link for m, link in self._slow_links.items() if m in counts}
            if self._is_round_due():
                self._start_round(workers)
        for worker in workers:
            link = self._slow_links.get(worker.memory_domain)
            delay_s = self._flows.stalls_s.get(worker, 0.0)
            if link and link.is_confirmed:  # It has no aggregator, so each worker has this traffic.
                traffic_s = counts[worker.memory_domain] * link.traffic_s
                delay_s = max(traffic_s, 2 * estimator.timeout_s)
            is_on_trial = link is not None and link.trial_generation is not None
            is_prober = self._probed_at.get(worker) == self._round_started_at
            estimator.set_link_delay(worker, delay_s, may_preload=is_on_trial and is_prober)

    def has_slow_link(self, worker: Worker) -> bool:
        link = self._slow_links.get(worker.memory_domain)
        return link is not None and link.is_confirmed

    def _are_finished(self, probes: list[Probe]) -> bool:
        """A slow link's queue makes its prober late, so only a longer silence ends the wait."""
        return all(probe.is_finished or self._estimator.is_silent(probe.prober) for probe in probes)

    def _is_unresponsive(self, worker: Worker) -> bool:
        """A distant worker is always late. A verdict cannot end unless a round includes it."""
        if self.has_slow_link(worker):
            return self._estimator.is_silent(worker)
        return self._estimator.get_silence_s(worker) > 0

    def _refresh_counters(self, workers: Collection[Worker]) -> bool:
        """Return whether the byte counters of the machines that may get a verdict are recent.

        A worker without a role sends no heartbeats, although its links may still carry payloads.
        """
        if self._pings is None:
            probers = {
                probe.prober.memory_domain: probe.prober
                for probe in self._round
                if probe.duration_s == math.inf and not self._topology.is_beside_peer(probe.prober)
            }
            self._pings = [
                self._probes.probe_peer(worker, 0)
                for worker in workers
                if probers.get(worker.memory_domain, worker) is not worker
                and not (
                    worker.report.promises_heartbeat or self._estimator.get_link_delay_s(worker)
                )
            ]
        return self._are_finished(self._pings)

    def _is_round_due(self) -> bool:
        timeouts = (self._context.get_time() - self._round_started_at) / self._probes.timeout_s
        return (
            any(not link.is_confirmed for link in self._slow_links.values())
            or (bool(self._flows.late) and timeouts > 1)
            or (any(link.trial_generation for link in self._slow_links.values()) and timeouts > 1)
            or (bool(self._slow_links) and timeouts > RETRY_TIMEOUTS)
        )

    def _start_round(self, workers: Collection[Worker]) -> None:
        now, estimator = self._context.get_time(), self._estimator
        self._probed_at = {worker: self._probed_at.get(worker, -1.0) for worker in workers}
        late = [
            t for t in self._flows.late if t.client in workers and (t.server or t.client) in workers
        ]
        # An idle server sends no heartbeats, so only a probe shows that it is frozen.
        for server in dict.fromkeys(transfer.server for transfer in late if transfer.server):
            self._probes.probe_peer(server, 0)
        ends = []
        # An end without CPU time explains a flow, and each payload also loads the peer's link.
        unexplained = [
            t for t in late if not any(map(estimator.is_throttled, t.list_remote_ends()))
        ]
        for transfer in self._choose_transfers(unexplained):
            ends += transfer.list_remote_ends()
            if transfer.server:
                reachability = self._topology.reachability
                reachability.check_path(transfer.client, transfer.server, self._probe_bytes)
        # A worker that lacks CPU time is no measure of its machine's link.
        probers: dict[str, Worker] = {}
        local_probers = []
        for worker in [*ends, *sorted(workers, key=self._probed_at.__getitem__)]:
            if self._is_unresponsive(worker) or estimator.is_throttled(worker):
                continue
            if self._topology.is_beside_peer(worker):
                local_probers.append(worker)
            else:
                probers.setdefault(worker.memory_domain, worker)
        suspects = self._slow_links.keys() | {worker.memory_domain for worker in ends}
        chosen = [worker for machine, worker in probers.items() if machine in suspects]
        others = [worker for machine, worker in probers.items() if machine not in suspects]
        chosen += [*others[:1], *local_probers[:1]] if chosen else []
        self._round_trips, self._round_started_at, self._pings = {}, now, None
        for worker in chosen:
            ping = self._probes.probe_peer(worker, 0)
            latency_s = self._get_slow_start_s(worker.memory_domain)
            self._round_trips[self._probes.probe_peer(worker, self._probe_bytes, latency_s)] = ping
        self._round = list(self._round_trips)
        self._probed_at |= dict.fromkeys([*ends, *chosen], now)
        self._initial_bytes = {worker: worker.report.remote_bytes for worker in workers}

    def _choose_transfers(self, late: list[Transfer]) -> list[Transfer]:
        """Return the late flows between machines whose ends have waited longest for a probe."""
        probed_at = {
            transfer: min(self._probed_at[worker] for worker in ends)
            for transfer in late
            if (ends := transfer.list_remote_ends())
        }
        return sorted(probed_at, key=probed_at.__getitem__)[:_MAX_ROUND_FLOWS]

    def _finish_round(self, workers: Collection[Worker]) -> None:
        probes, self._round = [p for p in self._round if p.duration_s is not None], []
        is_beside_peer = self._topology.is_beside_peer
        local_rate = _get_best_rate(p for p in probes if is_beside_peer(p.prober))
        self._local_rate = local_rate or self._local_rate
        probes = [probe for probe in probes if not is_beside_peer(probe.prober)]
        if best_rate := _get_best_rate(probes):
            self._best_rates.append(best_rate)
        elif probes:  # The timeout of an echo grows in a long step, so this cannot last.
            self._flows.handle_congestion()
        remote = {worker.memory_domain for worker in workers if not is_beside_peer(worker)}
        for probe in probes:
            machine, latency_s = probe.prober.memory_domain, self._estimate_latency_s(probe)
            link, reference_rates = self._slow_links.get(machine), (best_rate, local_rate)
            is_confirmed = link is not None and link.is_confirmed
            is_idle = link is not None and link.is_confirmed and not link.trial_generation
            if is_idle and not probe.has_echo and latency_s < probe.elapsed_s:
                continue
            if is_idle or (is_confirmed and not (probe.has_echo and any(reference_rates))):
                # Other machines' echoes vary with their load, and a mistake here costs a step.
                reference_rates = (max(self._best_rates, default=0.0), self._local_rate)
            rate, sustained_rate = self._estimate_rates(probe, latency_s)
            traffic_s = 2 * self._context.layout.size / sustained_rate
            # A local echo does not cross the peer's link, whose congestion delays all remote
            # machines alike. So it counts only if a step would end sooner without all of them.
            for reference_rate, absent in zip(reference_rates, ({machine}, remote), strict=True):
                is_slow = rate * _SLOW_FACTOR < reference_rate
                if is_slow and traffic_s > self._estimate_step_s(absent, workers):
                    self._add_slow_probe(probe, link or _SlowLink(), traffic_s, reference_rate)
                    break
            else:
                if link and is_idle:
                    link.trial_generation = self._context.generation
                else:
                    self._slow_links.pop(machine, None)

    def _estimate_latency_s(self, probe: Probe) -> float:
        """Return the part of the echo's duration that does not count against the link's rate.

        On a busy link a ping waits in the same queue as the echo, so it overstates the latency.
        An idle connection needs several round trips for an echo at any rate. Such an echo cannot
        show that a distant link has recovered, so that verdict ends after its backoff.
        """
        machine, ping = probe.prober.memory_domain, self._round_trips[probe]
        history, link = self._histories[machine], self._slow_links.get(machine)
        if not ping.has_echo:
            return 0.0
        history.min_round_trip_s = min(history.min_round_trip_s, ping.elapsed_s)
        is_comparable = probe.has_echo and ping.started_at >= self._round_started_at
        latency_s = ping.elapsed_s if is_comparable else 0.0
        if (
            probe.prober.report.requested_weights
            or self._count_round_bytes(machine) > _BUSY_FACTOR * self._probe_bytes
        ):
            return min(latency_s, history.min_round_trip_s) if history.has_idle_ping else 0.0
        if link and link.is_confirmed:
            history.has_idle_ping = True
        return max(latency_s, self._get_slow_start_s(machine))

    def _get_slow_start_s(self, machine: str) -> float:
        """Return the round trips of an echo on an idle link, once its verdict's backoff is over."""
        link, history = self._slow_links.get(machine), self._histories[machine]
        if not (link and history.has_idle_ping and link.backoff_ends_at < self._context.get_time()):
            return 0.0
        window_count = math.ceil(math.log2(1 + self._probe_bytes / _INITIAL_WINDOW_BYTES))
        return 2 * window_count * history.min_round_trip_s

    def _add_slow_probe(
        self, probe: Probe, link: _SlowLink, traffic_s: float, reference_rate: float
    ) -> None:
        """One short echo may be late by chance, so a verdict takes at least a timeout of them."""
        self._slow_links[probe.prober.memory_domain] = link
        link.traffic_s, link.trial_generation = traffic_s, None
        link.measured_s += probe.elapsed_s
        reference_s = 2 * probe.spec.byte_count / reference_rate
        required_s = max(probe.spec.timeout_s, CONTROL_FACTOR * reference_s)
        if self._context.overlaps_next_step(self._context.step_id.step):
            required_s *= _OVERLAP_FACTOR
        if not link.is_confirmed and link.measured_s >= required_s:
            history = self._histories[probe.prober.memory_domain]
            history.verdict_count += 1
            timeout_count = RETRY_TIMEOUTS << min(history.verdict_count, _MAX_BACKOFF_EXPONENT)
            link.backoff_ends_at = self._context.get_time() + timeout_count * probe.spec.timeout_s
            link.is_confirmed = True
            self._context.record_event("slow_link", probe.prober, traffic_s=traffic_s)

    def _estimate_rates(self, probe: Probe, latency_s: float) -> tuple[float, float]:
        """Return the most that the link can carry, by this round and by its consecutive timeouts.

        The echo has shared the link with other traffic. One timeout is too short to show that a
        step's traffic takes longer than a few tasks.
        """
        byte_count = self._count_round_bytes(probe.prober.memory_domain)
        elapsed_s = max(probe.elapsed_s, self._context.get_time() - self._round_started_at)
        rate = max(_get_echo_rate(probe, latency_s), byte_count / elapsed_s)
        history = self._histories[probe.prober.memory_domain]
        if probe.has_echo or latency_s >= probe.elapsed_s:
            history.saturated_bytes, history.saturated_s = 0, 0.0
            return rate, rate
        history.saturated_bytes += byte_count
        history.saturated_s += elapsed_s
        max_bytes = history.saturated_bytes + 2 * probe.spec.byte_count
        return rate, min(rate, max_bytes / history.saturated_s)

    def _count_round_bytes(self, machine: str) -> int:
        return sum(
            worker.report.remote_bytes - initial_bytes
            for worker, initial_bytes in self._initial_bytes.items()
            if worker.memory_domain == machine
        )

    def _estimate_step_s(self, absent: Collection[str], workers: Collection[Worker]) -> float:
        """Return the time above which traffic costs more than a step without `absent` machines."""
        computing = [worker for worker in workers if not worker.registration.is_aggregator]
        others = [w for w in computing if not (w.memory_domain in absent or self.has_slow_link(w))]
        slowdown = len(computing) / len(others) if others else math.inf
        return LATE_FACTOR * self._task_s * slowdown


def _get_best_rate(probes: Iterable[Probe]) -> float:
    return max((_get_echo_rate(probe, 0.0) for probe in probes if probe.has_echo), default=0.0)


def _get_echo_rate(probe: Probe, latency_s: float) -> float:
    """Return the bytes a second in both directions. For a timeout it is an upper bound."""
    return 2 * probe.spec.byte_count / max(1e-6, probe.elapsed_s - latency_s)
