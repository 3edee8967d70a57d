"""Gives idle workers the chunks that no timely attempt will deliver.

Workers have no queues. Each decision is made when a worker is idle, from the latest measurements,
so the first assignment, a retry, a hedge and the split of a straggler's task are one rule.
"""

import heapq
import math
from collections import deque

from burstmesh.pool.assistance import assist_late_attempts
from burstmesh.pool.division import MAX_ASSISTANTS, estimate_assisted_time, estimate_resumed_share
from burstmesh.pool.fleet import Fleet
from burstmesh.pool.records import Attempt, Task, WorkerRecord
from burstmesh.pool.speed import SpeedModel
from burstmesh.pool.state import PoolState
from burstmesh.training.shards import ChunkSet

_MAX_TASK_ATTEMPTS = 6
_MIN_HEALTHY_WORKERS = 6
_MIN_SPEEDUP = 1.2
"""Work is repeated only if that is predicted to be this many times faster."""


class Scheduler:
    def __init__(self, state: PoolState, speed: SpeedModel, fleet: Fleet, max_shards: int) -> None:
        self._max_shards = max_shards
        self.has_backlog = False
        """Whether a worker that becomes idle may find work."""
        self._state = state
        self._speed = speed
        self._fleet = fleet

    def dispatch_tasks(self) -> None:
        state = self._state
        self._cancel_useless_attempts()
        idle = [w for w in state.workers if not w.running and not w.is_silent]
        healthy_count = sum(worker.is_healthy for worker in idle)
        backlog = [task for task in state.tasks if self._get_needed_chunks(task, healthy_count)]
        self.has_backlog = bool(backlog) or not all(worker.is_healthy for worker in state.workers)
        if backlog:
            self._dispatch_backlog(backlog, idle)
        self.has_backlog |= assist_late_attempts(state, self._speed)

    def _dispatch_backlog(self, backlog: list[Task], idle: list[WorkerRecord]) -> None:
        state, healthy_count = self._state, sum(worker.is_healthy for worker in idle)
        is_retry = all(task.started_at is not None for task in backlog)
        idle.sort(
            key=lambda worker: (
                self._speed.estimate_shard_time(worker),
                is_retry and not self._speed.has_most_weights(worker),
                len(worker.nodes) + len(worker.attempts),
                round(5 * worker.relative_time),
                -worker.weight_count * is_retry,
            )
        )
        queue = deque(sorted(backlog, key=lambda task: (bool(task.attempts), not task.is_routed)))
        shard_count = sum(len(task.shards) for task in queue)
        for worker, quota in self._compute_quotas(idle, shard_count).items():
            task = next((task for task in queue if self._may_run(worker, task)), None)
            if task is None or quota == 0:
                continue
            chunks = self._get_needed_chunks(task, healthy_count)
            size = math.ceil(quota / math.ceil(quota / self._max_shards))
            # A split cancels the task's attempts, so it must not have a useful one.
            if size < len(task.shards) and chunks == task.get_undelivered_chunks():
                task = state.split_task(task, size)
            else:
                queue.remove(task)
            self._record_repetition(task, worker, chunks)
            if len(task.attempts) >= _MAX_TASK_ATTEMPTS:
                state.remove_attempt(max(task.attempts, key=self._speed.estimate_remaining_time))
            state.start_attempt(task, worker, chunks, estimate_resumed_share(state.layout, task))
        self._replace_stragglers(queue)

    def _compute_quotas(
        self, idle: list[WorkerRecord], shard_count: int
    ) -> dict[WorkerRecord, int]:
        """Return how many shards each idle worker finishes by the pool's earliest finish time."""
        finish_s = self._estimate_finish_time(shard_count)
        times = {worker: self._speed.estimate_shard_time(worker) for worker in idle}
        quotas = {worker: int(finish_s / shard_s + 1e-6) for worker, shard_s in times.items()}
        # A direct pool has no role for spares, so as few workers as possible run the last round.
        excess_count = 0 if self._state.is_relayed else sum(quotas.values()) - shard_count
        for worker in [w for w in reversed(idle) if quotas[w] > 1][: max(0, excess_count)]:
            quotas[worker] -= 1
        return quotas

    def _get_needed_chunks(self, task: Task, idle_count: int) -> ChunkSet:
        covered = ChunkSet()
        for attempt in task.attempts:
            if attempt.worker.is_healthy or not self._is_late(attempt, idle_count):
                covered |= attempt.chunks
        return ChunkSet() if task.missing <= covered else task.get_undelivered_chunks() - covered

    def _is_late(self, attempt: Attempt, idle_count: int) -> bool:
        """Return whether `idle_count` usual workers would finish the attempt's task sooner."""
        rounds = math.ceil(len(attempt.task.shards) / max(idle_count, 1))
        shard_s = self._speed.shard_s or self._speed.timescale_s
        share = estimate_resumed_share(self._state.layout, attempt.task)
        resumed_s = rounds * share * shard_s
        return self._speed.estimate_remaining_time(attempt) > _MIN_SPEEDUP * resumed_s

    def _may_run(self, worker: WorkerRecord, task: Task) -> bool:
        if task.attempts and not worker.is_healthy:
            # An unhealthy worker only takes what no responsive attempt will deliver.
            attempts = [a for a in task.attempts if a.worker.is_responsive or a.worker is worker]
            uncovered = task.get_undelivered_chunks()
            for attempt in attempts:
                uncovered -= attempt.chunks
            if not uncovered:
                return False
        return worker not in task.range_errors or len(self._state.workers) == 1

    def _estimate_finish_time(self, shard_count: int) -> float:
        """Return when all workers, also launching ones, can add `shard_count` shards."""
        speed = self._speed
        usual_s = speed.shard_s or speed.timescale_s
        delays = self._fleet.estimate_launch_delays()
        heap = [(delay_s * bool(speed.shard_s) + usual_s, usual_s) for delay_s in delays]
        for worker in self._state.workers:
            if not worker.is_silent and (not worker.running or worker.running.is_advancing):
                shard_s = speed.estimate_shard_time(worker)
                busy_s = speed.estimate_remaining_time(worker.running) if worker.running else 0.0
                heap.append((busy_s + shard_s, shard_s))
        heapq.heapify(heap)
        finish_s = 0.0
        for _ in range(shard_count if heap else 0):
            finish_s, shard_s = heap[0]
            heapq.heapreplace(heap, (finish_s + shard_s, shard_s))
        return finish_s if math.isfinite(finish_s) else 0.0

    def _record_repetition(self, task: Task, worker: WorkerRecord, chunks: ChunkSet) -> None:
        if task.started_at is not None:
            is_hedge = any(attempt.chunks & chunks for attempt in task.attempts)
            self._state.record_event("hedge" if is_hedge else "retry", worker)
            if task.has_checkpoint_holder and len(chunks) < len(self._state.layout.gradient_chunks):
                self._state.record_event("resume", worker)

    def _cancel_useless_attempts(self) -> None:
        """Cancel the attempts whose chunks others have delivered."""
        for worker in self._state.workers:
            if worker.running and not worker.running.chunks & worker.running.task.missing:
                self._state.remove_attempt(worker.running)

    def _replace_stragglers(self, queue: deque[Task]) -> None:
        """Terminate stragglers whose replacements would start long before any worker is idle."""
        speed = self._speed
        if not queue or not speed.shard_s:
            return
        self._fleet.repeat_overdue_launches()
        busy_times = [
            speed.estimate_remaining_time(worker.running) if worker.running else 0.0
            for worker in self._state.workers
            if worker.is_healthy
        ]
        # If many workers are slow, the cause is shared, and replacements would be slow too.
        if len(busy_times) < max(_MIN_HEALTHY_WORKERS, 0.75 * len(self._state.workers)):
            return
        for task in queue:
            # Others would share the task's shards, where a replacement takes them all.
            shards = len(task.shards) - estimate_assisted_time(1.0, 1.0, MAX_ASSISTANTS)
            replaced_s = 1.5 * self._fleet.launch_s + shards * speed.shard_s
            if replaced_s < min(busy_times):
                for worker in [attempt.worker for attempt in task.attempts]:
                    if not worker.is_healthy:
                        self._fleet.replace_worker(worker)
