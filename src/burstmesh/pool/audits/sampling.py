"""Chooses the attempts that are repeated as samples, so that each host is audited in its turn."""

import math
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Mapping
from heapq import nlargest

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import Level
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Attempt
from burstmesh.pool.workers import WorkerManager

_MAX_KEY_COUNT = 3 * 4096
"""Beyond this, the audit steps of the hosts that have been absent for longest are dropped."""
_SAVE_INTERVAL_S = 60.0
"""After a restart, an audit step that was not saved only makes its host overdue sooner."""


class AuditSampler:
    """A host's turn starts again once each chunk of its results has been confirmed in one step.

    Turns are kept for each failure domain and machine, and for each level of confirmation. So
    neither a new worker nor an audit on the same host postpones the audit on another host.
    """

    def __init__(self, context: PoolContext, manager: WorkerManager, scheduler: Scheduler) -> None:
        self._context = context
        self._manager = manager
        self._scheduler = scheduler
        self._credit_shards = 0.0
        self._audited_generations: Counter[str] = Counter()
        """Of the latest confirmed gradient chunk, by machine id and by worker id."""
        self._audited_steps = dict(manager.ledger.evidence.audited_steps)
        """For each key, the step of its latest audit, or the one before its first task."""
        self._confirmed_positions: defaultdict[str, int] = defaultdict(int)
        """For each key, in this generation."""
        self._all_positions = (1 << len(context.chunks)) - 1
        self._saved_at = -math.inf
        self._shard_count = 0
        self._turn_steps = 1

    def start_generation(self) -> None:
        self._shard_count = 0
        self._confirmed_positions.clear()
        names = {name for w in self._manager.ready for name in (w.name, w.machine_id)}
        self._audited_generations = Counter({n: self._audited_generations[n] for n in names})
        if self._context.get_time() > self._saved_at + _SAVE_INTERVAL_S:
            self._save_audited_steps()

    def add_demand(self, shard_count: int) -> None:
        self._shard_count += shard_count
        credit = self._credit_shards + self._context.config.audit_fraction * shard_count
        self._credit_shards = min(credit, shard_count)

    def add_confirmation(self, worker: Worker, position: int, level: Level) -> None:
        for name in (worker.name, worker.machine_id) if position else ():
            self._audited_generations[name] = self._context.generation
        for key in [k for i in range(level, Level.NONE) for k in _list_keys(worker, i)]:
            self._confirmed_positions[key] |= 1 << position
            if self._confirmed_positions[key] == self._all_positions:
                del self._confirmed_positions[key]
                self._audited_steps[key] = self._context.step_id.step

    def add_past_confirmations(
        self, step: int, confirmations: Iterable[tuple[Worker, int, Level]]
    ) -> None:
        """Restart turns at the earlier `step`, since its results say nothing about later ones."""
        positions: defaultdict[str, int] = defaultdict(int)
        for worker, position, level in confirmations:
            for key in [k for i in range(level, Level.NONE) for k in _list_keys(worker, i)]:
                positions[key] |= 1 << position
        for key in [key for key, mask in positions.items() if mask == self._all_positions]:
            self._audited_steps[key] = max(step, self._audited_steps.get(key, step))

    def choose_samples(self, is_audited: Callable[[Attempt], bool]) -> list[Attempt]:
        """Return samples for idle workers: attempts that have just begun, on unchecked hosts."""
        last_audits, scheduler = self._audited_generations, self._scheduler
        if self._credit_shards < 1:
            return []
        candidates = [
            attempt
            for attempt in scheduler.running.values()
            if not (attempt.task.is_audit or is_audited(attempt))
            if not attempt.produced and attempt.fraction < 0.1
        ]
        candidates.sort(
            key=lambda a: (last_audits[a.worker.machine_id], last_audits[a.worker.name])
        )
        idle_count = len(scheduler.list_idle()) - len(scheduler.list_queued()) if candidates else 0
        samples = []
        for attempt in candidates[: max(0, idle_count)]:
            if len(attempt.task.indices) > self._credit_shards:
                break
            self._credit_shards -= len(attempt.task.indices)
            samples.append(attempt)
        return samples

    def choose_overdue(self, positions: Mapping[Attempt, int]) -> list[Attempt]:
        """Return the first attempts whose `positions` cover what the overdue hosts lack.

        Optional samples need idle workers and end with their step, so none may ever conclude.
        """
        step, level = self._context.step_id.step, self._manager.presence.get_level(is_sample=True)
        audits_per_step = self._context.config.audit_fraction * self._shard_count
        if not (audits_per_step and positions) or level is Level.NONE:
            return []
        workers = dict.fromkeys(worker for attempt in positions for worker in attempt.lineage)
        self._start_turns([k for w in workers for i in range(Level.NONE) for k in _list_keys(w, i)])
        host_count = len({worker.machine_id for worker in self._manager.list_computing()})
        period, chosen = math.ceil(max(1, host_count) / audits_per_step), []
        self._turn_steps = period
        covered: defaultdict[str, int] = defaultdict(int)
        for attempt, mask in positions.items():
            keys = [key for worker in attempt.lineage for key in _list_keys(worker, level)]
            if any(
                step - self._audited_steps[key] > period
                and mask & ~(covered[key] | self._confirmed_positions[key])
                for key in keys
            ):
                chosen.append(attempt)
                # The earlier workers of the lineage may have contributed nothing.
                covered |= {key: covered[key] | mask for key in _list_keys(attempt.worker, level)}
        return chosen

    def count_unaudited_turns(self, worker: Worker) -> float:
        """Return the turns since the latest audit of the host of `worker`."""
        step, level = self._context.step_id.step, self._manager.presence.get_level(is_sample=True)
        audited_step = min(self._audited_steps.get(key, step) for key in _list_keys(worker, level))
        return (step - audited_step) / self._turn_steps

    def _start_turns(self, keys: list[str]) -> None:
        """A saved step is ahead of the current one after a fork or a restore."""
        step = self._context.step_id.step
        if new_keys := [key for key in keys if self._audited_steps.get(key, math.inf) > step]:
            self._audited_steps |= dict.fromkeys(new_keys, step - 1)
            self._save_audited_steps()

    def _save_audited_steps(self) -> None:
        steps = self._audited_steps
        if len(steps) > 2 * _MAX_KEY_COUNT:
            ready = self._manager.ready
            keys = {k for w in ready for i in range(Level.NONE) for k in _list_keys(w, i)}
            kept = nlargest(_MAX_KEY_COUNT, steps, key=lambda key: (key in keys, steps[key]))
            steps = self._audited_steps = {key: steps[key] for key in kept}
        self._saved_at = self._context.get_time()
        saved_steps = {key: step for key, step in steps.items() if key.startswith("domain")}
        self._manager.ledger.update_evidence(audited_steps=saved_steps)


def _list_keys(worker: Worker, level: int) -> tuple[str, str]:
    return f"domain {level} {worker.host.failure_domain}", f"machine {level} {worker.machine_id}"
