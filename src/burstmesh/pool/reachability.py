"""Which machines can connect to which, from a sample of the paths between them.

A machine is a memory domain. Each one dials a few others and is dialled by a few, as soon as it
joins. Each failed path is explained by one of its ends: its source is isolated, or its target
accepts no connections. Failed paths are dialled again for as long as they fail.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from itertools import islice
from typing import NamedTuple

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.probes import RETRY_TIMEOUTS, PathProbe, Probes
from burstmesh.pool.scheduling.estimates import Estimator

_PARTNER_COUNT = 2
"""For each machine and direction. With one, a failure could not be attributed to either end."""
_MAX_INCONCLUSIVE_RETRIES = 16
"""Running at once. A probe is inconclusive if its ends lack CPU time, which a retry's handshake
takes from the step."""


class Pair(NamedTuple):
    source: str
    target: str


@dataclass(eq=False)
class _Path:
    running: PathProbe | None = None
    latest: PathProbe | None = None
    """The latest conclusive probe."""
    due_at: float | None = 0.0
    """When to start the next probe."""
    is_inconclusive: bool = False

    @property
    def has_failed(self) -> bool:
        return self.latest is not None and self.latest.has_failed


def classify_machines(
    working: Collection[Pair], failed: Collection[Pair]
) -> tuple[set[str], set[str]]:
    """Return the isolated machines, and those that accept connections from all others.

    The largest set of machines that working paths connect is the pool's main network. A machine is
    isolated if it has failed to reach a machine there that others reach, and reaches none itself.
    """
    main = _find_largest_component(working)
    dialers = {pair.source for pair in working if pair.source in main}
    reached = {pair.target for pair in working if pair.target in main}
    isolated = {pair.source for pair in failed if pair.target in reached} - dialers
    rejecting = {pair.target for pair in failed if pair.source not in isolated}
    return isolated, reached - rejecting - isolated


class Reachability:
    def __init__(self, context: PoolContext, estimator: Estimator, probes: Probes) -> None:
        self.isolated: set[str] = set()
        """The machines that cannot connect to those that accept connections."""
        self._accepting: set[str] | None = None
        """None while no path has failed. Until then, no role waits for a probe."""
        self._context = context
        self._estimator = estimator
        self._probes = probes
        self._paths: dict[Pair, _Path] = {}
        self._is_sample_complete = False
        self._machines: tuple[list[str], list[str]] = ([], [])

    def is_accepting(self, machine: str) -> bool:
        return self._accepting is None or machine in self._accepting

    def check_path(self, client: Worker, server: Worker, byte_count: int) -> None:
        """Probe the path of a flow that is slow."""
        path = self._paths.setdefault(Pair(client.memory_domain, server.memory_domain), _Path())
        if not path.running and server.registration.address:
            path.running = self._probes.probe_path(client, server, byte_count)

    def update_workers(self, workers: Collection[Worker]) -> None:
        members: defaultdict[str, list[Worker]] = defaultdict(list)
        for worker in workers:
            members[worker.memory_domain].append(worker)
        listening = [m for m, group in members.items() if any(map(_has_address, group))]
        if self._machines != (machines := (list(members), listening)):
            self._machines, self._is_sample_complete = machines, False
            self._paths = {
                pair: path
                for pair, path in self._paths.items()
                if pair.source in members and pair.target in members
            }
        for path in self._paths.values():
            if path.running and path.running.is_finished:
                self._finish_probe(path, path.running)
        if not self._is_sample_complete:
            self._update_verdicts()
            self._extend_sample(*machines)
        now = self._context.get_time()
        retry_count = sum(p.is_inconclusive for p in self._paths.values() if p.running)
        due_times = {
            pair: path.due_at
            for pair, path in self._paths.items()
            if not path.running and path.due_at is not None and path.due_at <= now
        }
        for pair in sorted(due_times, key=due_times.__getitem__):
            path = self._paths[pair]
            if not path.is_inconclusive or retry_count < _MAX_INCONCLUSIVE_RETRIES:
                self._start_probe(path, members[pair.source], members[pair.target])
                retry_count += path.is_inconclusive and path.running is not None

    def _start_probe(self, path: _Path, sources: list[Worker], targets: list[Worker]) -> None:
        """Repeat a failed probe exactly, since a firewall may single out a port or a size."""
        failed = path.latest if path.has_failed else None
        previous = (failed.probe.prober, failed.target) if failed else ()
        source, target = (
            min(
                (worker for worker in group if self._estimator.can_serve(worker)),
                key=lambda worker: (worker not in previous, not worker.registration.is_aggregator),
                default=None,
            )
            for group in (sources, filter(_has_address, targets))
        )
        if source and target:
            byte_count = failed.probe.spec.byte_count if failed else 0
            path.running = self._probes.probe_path(source, target, byte_count)

    def _finish_probe(self, path: _Path, result: PathProbe) -> None:
        path.running, had_failed, was_known = None, path.has_failed, path.latest is not None
        retry_at = self._context.get_time() + RETRY_TIMEOUTS * self._probes.timeout_s
        path.due_at = None if result.probe.has_echo else retry_at
        path.is_inconclusive = not (result.probe.has_echo or result.has_failed)
        if path.is_inconclusive:
            return
        path.latest = result
        if was_known and had_failed == path.has_failed:
            return
        self._is_sample_complete = False
        if path.has_failed:
            self._context.record_event("path_failed", result.probe.prober, to=result.target.name)
        if was_known or result.probe.spec.byte_count:  # The network may have changed elsewhere too.
            for other in self._paths.values():
                if other.has_failed == had_failed:
                    other.due_at = 0.0

    def _update_verdicts(self) -> None:
        failed = [pair for pair, path in self._paths.items() if path.has_failed]
        working = [
            pair for pair, path in self._paths.items() if path.latest and not path.has_failed
        ]
        self.isolated, self._accepting = (
            classify_machines(working, failed) if failed else (set(), None)
        )

    def _extend_sample(self, machines: list[str], listening: list[str]) -> None:
        """Give each machine paths from and to machines that no verdict rules out."""
        self._is_sample_complete = True
        dialers = [machine for machine in machines if machine not in self.isolated]
        for target, source in choose_partners(listening, dialers, (p[::-1] for p in self._paths)):
            self._paths[Pair(source, target)] = _Path()
        accepting = list(filter(self.is_accepting, listening))
        for source, target in choose_partners(machines, accepting, self._paths):
            self._paths[Pair(source, target)] = _Path()


def choose_partners(
    machines: list[str], partners: list[str], pairs: Iterable[tuple[str, ...]]
) -> list[tuple[str, str]]:
    """Return the (machine, partner) pairs to add to `pairs`.

    A machine takes the partners that precede it in a ring, so the sample is a connected graph.
    Machines join at the ring's end, so those that follow would be the same for all of them.
    """
    indices = {partner: index for index, partner in enumerate(partners)}
    known: defaultdict[str, set[str]] = defaultdict(set)
    for machine, partner in pairs:
        if partner in indices:
            known[machine].add(partner)
    added = []
    for index, machine in enumerate(machines):
        if (count := _PARTNER_COUNT - len(known[machine])) > 0 and partners:
            start = indices.get(machine, index % len(partners))
            ring = (partners[start - offset] for offset in range(1, len(partners) + 1))
            candidates = (p for p in ring if p != machine and p not in known[machine])
            added += [(machine, partner) for partner in islice(candidates, count)]
    return added


def _has_address(worker: Worker) -> bool:
    return worker.registration.address is not None


def _find_largest_component(pairs: Iterable[Pair]) -> set[str]:
    components: dict[str, set[str]] = {}
    for pair in pairs:
        small, large = sorted((components.setdefault(m, {m}) for m in pair), key=len)
        if small is not large:
            large |= small
            components |= dict.fromkeys(small, large)
    return max(components.values(), key=len, default=set())
