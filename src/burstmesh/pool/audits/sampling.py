"""Chooses the attempts that idle workers repeat, so that each host is audited in its turn."""

import math
from collections import Counter
from collections.abc import Container

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Attempt
from burstmesh.pool.workers import WorkerManager


class AuditSampler:
    def __init__(self, context: PoolContext, manager: WorkerManager, scheduler: Scheduler) -> None:
        self._context = context
        self._manager = manager
        self._scheduler = scheduler
        self._credit_shards = 0.0
        self._audited_generations: Counter[str] = Counter()
        """By memory domain and by worker id."""
        self._period_starts: dict[str, int] = {}
        """For each host, the generation of its latest audit, or the one before its first task."""
        self._overdue_hosts: set[str] = set()
        """The hosts that have had their binding sample in this generation."""
        self._shard_count = 0

    def start_generation(self) -> None:
        self._overdue_hosts, self._shard_count = set(), 0
        names = {name for w in self._manager.ready for name in (w.name, w.memory_domain)}
        self._audited_generations = Counter({n: self._audited_generations[n] for n in names})
        self._period_starts = {n: g for n, g in self._period_starts.items() if n in names}

    def add_demand(self, shard_count: int) -> None:
        self._shard_count += shard_count
        credit = self._credit_shards + self._context.config.audit_fraction * shard_count
        self._credit_shards = min(credit, shard_count)

    def mark_audited(self, worker: Worker) -> None:
        self._period_starts[worker.memory_domain] = self._context.generation
        for name in (worker.name, worker.memory_domain):
            self._audited_generations[name] = self._context.generation

    def choose_attempts(self, audited_ids: Container[int]) -> dict[Attempt, bool]:
        """Return new samples, each with whether its host is overdue.

        They are attempts that have just begun, on the longest unchecked hosts.
        """
        last_audits, scheduler = self._audited_generations, self._scheduler
        if not self._context.config.audit_fraction * self._shard_count:
            return {}
        candidates = [
            attempt
            for attempt in scheduler.running.values()
            if not attempt.task.is_audit and attempt.role_id not in audited_ids
            if not attempt.produced and attempt.fraction < 0.1
        ]
        candidates.sort(
            key=lambda a: (last_audits[a.worker.memory_domain], last_audits[a.worker.name])
        )
        idle_count = len(scheduler.list_idle()) - len(scheduler.list_queued())
        if not candidates or idle_count < 1:
            return {}
        samples = dict.fromkeys(self._choose_overdue(candidates), True)
        for attempt in [a for a in candidates[:idle_count] if a not in samples]:
            if len(attempt.task.indices) > self._credit_shards:
                break
            self._credit_shards -= len(attempt.task.indices)
            samples[attempt] = False
        return samples

    def _choose_overdue(self, candidates: list[Attempt]) -> list[Attempt]:
        """Optional samples end with their step, so on slow or dependent spares none concludes."""
        generation, fraction = self._context.generation, self._context.config.audit_fraction
        host_count = len({worker.memory_domain for worker in self._manager.list_computing()})
        period, chosen = math.ceil(host_count / (fraction * self._shard_count)), []
        for attempt in candidates:
            host = attempt.worker.memory_domain
            period_start = self._period_starts.setdefault(host, generation - 1)
            if generation - period_start > period and host not in self._overdue_hosts:
                self._overdue_hosts.add(host)
                chosen.append(attempt)
        return chosen
