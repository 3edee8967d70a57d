"""Probes: a worker times one echo from another worker or from the peer. Nothing waits for one."""

import math
from collections import defaultdict
from collections.abc import Collection, Sequence
from dataclasses import dataclass

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.transfer.messages import ProbeSpec

RETRY_TIMEOUTS = 4
"""The interval between the probes that can end a verdict, in probe timeouts."""
_MAX_WAIT_TIMEOUTS = 3
"""A probe without a result after this many of its timeouts has not reached a running prober."""
CONTROL_FACTOR = 8
"""Evidence against a link must last as long as this many echoes over a good one. A dial alone
takes about four round trips."""


@dataclass(eq=False)
class Probe:
    prober: Worker
    spec: ProbeSpec
    started_at: float
    is_finished: bool = False
    duration_s: float | None = None
    """Infinite if the echo has failed or timed out, and None if the prober has not reported."""
    max_silence_s: float = 0.0
    """The longest time by which a report of `prober` has been overdue during the probe."""

    @property
    def is_behind_payloads(self) -> bool:
        """Whether an overdue probe's request still waits on the link of a prober that runs."""
        is_peer_echo = self.spec.address is None and self.spec.byte_count > 0
        return is_peer_echo and self.max_silence_s < self.spec.timeout_s

    @property
    def has_echo(self) -> bool:
        return self.duration_s is not None and self.duration_s < math.inf

    @property
    def elapsed_s(self) -> float:
        return max(1e-6, min(self.duration_s or 0.0, self.spec.timeout_s))


@dataclass(eq=False)
class PathProbe:
    """A probe between two workers. The controls are their probes of the peer at the same time."""

    probe: Probe
    target: Worker
    controls: Sequence[Probe]

    @property
    def is_finished(self) -> bool:
        return self.probe.has_echo or all(p.is_finished for p in (self.probe, *self.controls))

    @property
    def has_failed(self) -> bool:
        """A failure counts only if neither a process nor its machine's link can explain it."""
        limit_s = self.probe.spec.timeout_s / CONTROL_FACTOR
        return self.probe.duration_s == math.inf and all(
            control.duration_s is not None and control.duration_s < limit_s
            for control in self.controls
        )


class Probes:
    def __init__(self, context: PoolContext, estimator: Estimator) -> None:
        self._context = context
        self._estimator = estimator
        self._running: defaultdict[Worker, dict[int, Probe]] = defaultdict(dict)

    @property
    def timeout_s(self) -> float:
        return self._estimator.timeout_s / 2

    def list_specs(self, worker: Worker) -> tuple[ProbeSpec, ...]:
        return tuple(probe.spec for probe in self._running.get(worker, {}).values())

    def probe_peer(self, prober: Worker, byte_count: int, latency_s: float = 0.0) -> Probe:
        """Return the running probe of this kind, or a new one, whose timeout grows by `latency_s`.

        Like any change of its desired state, a new one makes a frozen `prober` count as silent.
        """
        for probe in self._running[prober].values():
            if probe.spec.address is None and probe.spec.byte_count == byte_count:
                return probe
        return self._start_probe(prober, None, "", byte_count, latency_s)

    def probe_path(self, prober: Worker, target: Worker, byte_count: int) -> PathProbe:
        registration = target.registration
        assert registration.address
        probe = self._start_probe(prober, registration.address, registration.beacon, byte_count)
        return PathProbe(probe, target, [self.probe_peer(w, byte_count) for w in (prober, target)])

    def collect_results(self, workers: Collection[Worker]) -> None:
        now = self._context.get_time()
        for worker, probes in list(self._running.items()):
            for result in worker.report.probes:
                if probe := probes.get(result.probe_id):
                    probe.duration_s = math.inf if result.duration_s is None else result.duration_s
            is_ready = worker in workers
            silence_s = self._estimator.get_silence_s(worker) if is_ready else math.inf
            for probe_id, probe in list(probes.items()):
                probe.max_silence_s = max(probe.max_silence_s, silence_s)
                is_overdue = now - probe.started_at > _MAX_WAIT_TIMEOUTS * probe.spec.timeout_s
                if is_overdue and probe.duration_s is None and probe.is_behind_payloads:
                    probe.duration_s = math.inf
                if probe.duration_s is not None or is_overdue or not is_ready:
                    probes.pop(probe_id).is_finished = True
            if not probes:
                del self._running[worker]

    def _start_probe(
        self,
        prober: Worker,
        address: str | None,
        beacon: str,
        byte_count: int,
        latency_s: float = 0.0,
    ) -> Probe:
        spec = ProbeSpec(
            self._context.create_id(), address, beacon, byte_count, self.timeout_s + latency_s
        )
        probe = self._running[prober][spec.probe_id] = Probe(prober, spec, self._context.get_time())
        return probe
