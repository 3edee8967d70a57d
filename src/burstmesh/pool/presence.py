"""Remembers which hosts the pool has had, so that a restarting worker does not shrink the pool."""

from collections.abc import Callable, Collection, Iterable

from burstmesh.pool.check_failures import CheckFailures
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import Level, get_unit

ABSENCE_TIMEOUT_S = 120.0
"""How much longer than a sample a required check waits for an independent host to return."""


class HostPresence:
    """Records the units of each level while at least two of them respond."""

    def __init__(
        self, context: PoolContext, failure_domains: Iterable[str], failures: CheckFailures
    ) -> None:
        """`failure_domains` are those that the pool had before the peer started."""
        self._context = context
        self._failures = failures
        self._responsive: list[set[object]] = [set() for _ in range(Level.NONE)]
        self._seen_at: list[dict[object, float]] = [{} for _ in range(Level.NONE)]
        self._seen_at[Level.FAILURE_DOMAIN] = dict.fromkeys(failure_domains, context.get_time())
        self._latest_workers: list[dict[object, Worker]] = [{} for _ in range(Level.NONE)]
        self._recent = [set(seen_at) for seen_at in self._seen_at]
        """The units that a sample waits for."""
        self._unusable: list[set[object]] = [set() for _ in range(Level.NONE)]
        """The failing units that a required check does not wait for."""
        self._has_awaited_start = False
        """Whether a starting host has been counted since two hosts last responded."""

    def list_failure_domains(self) -> list[str]:
        return sorted(map(str, self._seen_at[Level.FAILURE_DOMAIN]))

    def update_workers(self, responsive: Collection[Worker], sample_timeout_s: float) -> None:
        """The units of the previous call count as present until now."""
        now = self._context.get_time()
        for level in map(Level, range(Level.NONE)):
            workers, seen_at = {get_unit(w, level): w for w in responsive}, self._seen_at[level]
            units = set(workers)
            for present in (self._responsive[level], units):
                seen_at |= dict.fromkeys(present if len(present) > 1 or seen_at else (), now)
            oldest_time = now - sample_timeout_s - ABSENCE_TIMEOUT_S
            seen_at = {unit: time for unit, time in seen_at.items() if time >= oldest_time}
            recent = {unit for unit, time in seen_at.items() if now - time <= sample_timeout_s}
            self._responsive[level], self._recent[level] = units, recent | units
            self._seen_at[level] = seen_at if len(seen_at) > 1 else {}
            earlier = {u: w for u, w in self._latest_workers[level].items() if u in seen_at}
            self._latest_workers[level] = earlier | workers
            self._omit_failing(level, sample_timeout_s)

    def add_starting_host(self, starting: Iterable[Worker]) -> None:
        """Count a second host whose workers are not ready yet, like one that has just left.

        That happens once until two hosts respond, so failing starts cannot renew the wait.
        """
        level = Level.FAILURE_DOMAIN
        responsive = self._responsive[level]
        self._has_awaited_start &= len(responsive) < 2
        if len(responsive) != 1 or self._seen_at[level] or self._has_awaited_start:
            return
        if units := {get_unit(worker, level): worker for worker in starting}:
            self._has_awaited_start = not responsive.issuperset(units)
        if self._has_awaited_start:
            self._seen_at[level] = dict.fromkeys((*responsive, *units), self._context.get_time())
            self._latest_workers[level] = units | self._latest_workers[level]

    def forget_workers(self, is_excluded: Callable[[Worker], bool]) -> None:
        """Stop waiting for the units whose latest worker is excluded, even if it left earlier."""
        for level in map(Level, range(Level.NONE)):
            units = {u for u, w in self._latest_workers[level].items() if is_excluded(w)}
            self._responsive[level] -= units
            self._recent[level] -= units
            self._seen_at[level] = {u: t for u, t in self._seen_at[level].items() if u not in units}

    def get_level(self, is_sample: bool) -> Level:
        """Return the widest level at which the pool has two units."""
        pairs = zip(self._seen_at, self._unusable, strict=True)
        units = self._recent if is_sample else (s.keys() - unusable for s, unusable in pairs)
        return Level(next((i for i, known in enumerate(units) if len(known) > 1), Level.NONE))

    def has_independent(self, workers: Iterable[Worker], level: Level) -> bool:
        """Return whether a unit without any of `workers` has responded recently."""
        if level is Level.NONE:
            return True
        return bool(self._recent[level] - {get_unit(worker, level) for worker in workers})

    def _omit_failing(self, level: Level, timeout_s: float) -> None:
        failures, latest = self._failures, self._latest_workers[level]
        absent = {unit: w for unit, w in latest.items() if failures.is_absent(w, timeout_s)}
        self._recent[level] -= absent.keys()
        self._unusable[level] = {
            unit
            for unit, worker in absent.items()
            if failures.is_unusable(worker, timeout_s, timeout_s + ABSENCE_TIMEOUT_S)
        }
