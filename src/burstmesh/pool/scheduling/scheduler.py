"""Starts attempts on idle workers, and moves an attempt when a spare would finish it sooner.

Workers have no queues. One rule covers stragglers, silent and hung workers, and slow links.
"""

import dataclasses
import math
from collections import Counter
from collections.abc import Collection, Iterator
from statistics import median_low

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.allocation import allocate_shards
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.sources import Assignment, Attempt, Task
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import MAX_TOKEN_BYTES

_MOVE_FACTOR = 1.5
"""A spare must be this much faster, and again for each earlier attempt, which bounds the moves."""
_SERVER_DELAY = 0.25
"""In shards: what an attempt costs on a worker that other workers depend on."""


class Scheduler:
    def __init__(self, context: PoolContext, manager: WorkerManager, estimator: Estimator) -> None:
        self.assignments: list[Assignment] = []
        self.attempts: dict[int, Attempt] = {}
        """Every attempt of this generation by role id, ended ones included."""
        self.running: dict[Worker, Attempt] = {}
        self._context = context
        self._manager = manager
        self._estimator = estimator
        token_bytes = 4 * (context.run.model.context_length + 1)
        self._max_shards = min(context.plan.max_shards, max(1, MAX_TOKEN_BYTES // token_bytes))

    def iterate_tasks(self) -> Iterator[Task]:
        for assignment in self.assignments:
            yield from assignment.tasks
            yield from assignment.audits

    def list_queued(self) -> list[Task]:
        return [task for task in self.iterate_tasks() if task.needed and not task.role]

    def remove_assignment(self, assignment: Assignment) -> None:
        for task in assignment.tasks + assignment.audits:
            self.remove_task(task)
        self.assignments.remove(assignment)

    def remove_task(self, task: Task) -> None:
        (task.assignment.audits if task.is_audit else task.assignment.tasks).remove(task)
        # The last sum can arrive before the report of the attempt's end.
        self._end_attempt(task, "attempt_cancelled" if task.missing else "attempt")

    def fail_attempt(self, attempt: Attempt) -> None:
        task = attempt.task
        task.lost_workers += (attempt.worker,)
        self._end_attempt(task, "attempt_cancelled")
        if task.is_optional:
            self.remove_task(task)

    def handle_report(self, worker: Worker) -> None:
        for report in worker.report.attempts:
            attempt = self.attempts.get(report.role_id)
            if not attempt or attempt.worker is not worker or attempt.state == "finished":
                continue
            has_advanced = report.fraction > attempt.fraction or report.state != attempt.state
            attempt.report = report
            attempt.task.has_checkpoint |= report.has_checkpoint
            if has_advanced:  # The CPU time of a hung attempt is no measure of its host.
                attempt.advanced_at = self._context.get_time()
                self._estimator.handle_progress(attempt)
            elif report.state == "waiting" and worker.report.requested_weights:
                attempt.advanced_at = self._context.get_time()
            if report.state == "finished":
                self._record_end(attempt, "attempt")

    def remove_lost_attempts(self) -> None:
        for task in list(self.iterate_tasks()):
            if task.role and task.role.worker not in self._manager.ready:
                self.fail_attempt(task.role)

    def dispatch_tasks(self, servers: Collection[Worker]) -> None:
        """`servers` are the workers that others depend on, which get an attempt last."""
        for task in self.iterate_tasks():
            if task.role and task.needed & ~task.role.chunks:  # A node has died with its sums.
                self._end_attempt(task, "attempt_cancelled")
        self._start_queued(servers)
        if queued_count := sum(len(t.indices) for t in self.list_queued() if not t.is_optional):
            self._release_workers(queued_count)
            for task in [task for task in self.iterate_tasks() if task.is_optional]:
                self.remove_task(task)
            connected_ids = {worker.name for worker in self._manager.connected.values()}
            timescale_s = self._estimator.timescale_s
            self._manager.launches.repeat_overdue_launches(connected_ids, timescale_s)
        self._move_late_attempts(servers)

    def list_idle(self) -> list[Worker]:
        return [
            worker
            for worker in self._manager.list_computing()
            if worker not in self.running
            and worker.report.is_available
            and not self._estimator.is_silent(worker)
        ]

    def estimate_remaining_s(self, task: Task) -> float:
        if not task.needed:
            return 0.0
        return self._estimator.estimate_remaining_s(task.role) if task.role else math.inf

    def estimate_work(self, task: Task) -> float:
        """The backward pass computes only input gradients in the stages above the needed ones."""
        needed_share = task.needed.bit_count() / len(self._context.chunks)
        share = needed_share if task.has_checkpoint else 1 - (1 - needed_share) / 3
        return share * self._estimator.get_task_work(len(task.indices))

    def _release_workers(self, count: int) -> None:
        """Drop finished sums that fill their workers, if nodes hold them too."""
        tasks = [
            task
            for task in self.iterate_tasks()
            if task.role and not task.needed and not task.role.worker.report.is_available
            if task.role.worker not in self.running
        ]
        for task in tasks[:count]:
            task.role = None

    def _start_queued(self, servers: Collection[Worker]) -> None:
        estimator, queued = self._estimator, self.list_queued()
        delays = {
            worker: estimator.estimate_start_s(worker)
            + (worker in servers) * _SERVER_DELAY * estimator.estimate_shard_s(worker)
            for worker in (self.list_idle() if queued else ())
        }
        checks = [task for task in queued if task.avoided_workers]
        self._start_checks([task for task in checks if not task.is_optional], delays)
        self._start_shards([task for task in queued if not task.avoided_workers], delays)
        self._start_checks([task for task in checks if task.is_optional], delays)

    def _start_checks(self, tasks: list[Task], delays: dict[Worker, float]) -> None:
        for task in tasks:
            eligible = self._manager.list_independent(task.avoided_workers) or list(delays)
            end_times = {
                worker: delays[worker] + self._estimator.estimate_shard_s(worker, 1)
                for worker in eligible
                if worker in delays
            }
            if end_times:
                worker = min(end_times, key=end_times.__getitem__)
                del delays[worker]
                self._start_attempt(task, worker)

    def _start_shards(self, tasks: list[Task], delays: dict[Worker, float]) -> None:
        if not (tasks and delays):
            return
        estimator, shard_s = self._estimator, self._estimator.median_shard_s
        later = []
        for worker in self._manager.list_computing():
            attempt = self.running.get(worker)
            if attempt and attempt.state != "blocked":
                start_s = estimator.estimate_remaining_s(attempt)
                later.append((start_s, estimator.estimate_shard_s(worker)))
            elif not attempt and not worker.report.is_available:
                start_s = estimator.estimate_release_s(worker) + estimator.get_delay_s(worker)
                later.append((start_s, estimator.estimate_shard_s(worker, 1)))
        if shard_s:
            # A launched worker shares its host as the busy ones do.
            launched_s = _MOVE_FACTOR * median_low([s for _, s in later] or [shard_s])
            later += [(delay_s, launched_s) for delay_s in self._manager.launches.estimate_delays()]
        # Until a shard has been timed, more workers and hosts may be about to arrive.
        max_shards = self._max_shards if shard_s else 1
        shard_count = sum(len(task.indices) for task in tasks)
        counts = allocate_shards(estimator, shard_count, delays, later, max_shards)
        if not shard_s:
            counts = self._limit_to_cores(counts)
        tasks.sort(key=lambda task: not task.lost_workers)
        for worker, count in counts.items():
            # A retry on the same host keeps its traffic there.
            local = (
                t for t in tasks if t.lost_workers and t.lost_workers[-1].cpu_set == worker.cpu_set
            )
            if (task := next(local, tasks[0] if tasks else None)) is None:
                break
            if count < len(task.indices):
                index = tasks.index(task)
                task, tasks[index] = self._split_task(task, count)
            else:
                tasks.remove(task)
            del delays[worker]
            self._start_attempt(task, worker)

    def _limit_to_cores(self, counts: dict[Worker, int]) -> dict[Worker, int]:
        loads, limited = Counter(worker.cpu_set for worker in self.running), {}
        for worker, count in counts.items():
            loads[worker.cpu_set] += 1
            if loads[worker.cpu_set] <= worker.cpu_set.core_count:
                limited[worker] = count
        return limited

    def _split_task(self, task: Task, shard_count: int) -> list[Task]:
        parts = [
            dataclasses.replace(
                task,
                input_id=self._context.create_id(),
                indices=indices,
                is_direct=False,
                parents=list(task.parents),
                received=dict(task.received),
            )
            for indices in (task.indices[:shard_count], task.indices[shard_count:])
        ]
        task.assignment.tasks.remove(task)
        task.assignment.tasks += parts
        return parts

    def _move_late_attempts(self, servers: Collection[Worker]) -> None:
        estimator, spares = self._estimator, self._rank_spares()
        tasks = [t for t in self.iterate_tasks() if t.role and t.needed and not t.is_optional]
        for task in sorted(tasks, key=self.estimate_remaining_s, reverse=True):
            assert task.role
            worker, remaining_s = task.role.worker, self.estimate_remaining_s(task)
            spare_s = self._estimate_retry_s(task, spares)
            factor = _MOVE_FACTOR ** min(1 + len(task.lost_workers), 32)
            is_silent = estimator.is_silent(worker) and task.parents
            if not is_silent and remaining_s <= factor * spare_s + estimator.timeout_s / 4:
                continue
            # A new worker would need all weights, so it is no cure for a slow link.
            is_replaceable = estimator.get_link_delay_s(worker) < estimator.timeout_s
            launches = self._manager.launches
            if spares or is_silent or (is_replaceable and launches.terminate_worker(worker.name)):
                self._context.record_event("move", worker, remaining_s=remaining_s)
                self.fail_attempt(task.role)
                self._start_queued(servers)
                spares = self._rank_spares()

    def _rank_spares(self) -> list[tuple[float, float]]:
        """Return the time for a shard and the start delay of each idle worker, fastest first.

        The fastest ones are left out, one for each queued task.
        """
        estimator = self._estimator
        spares = [
            (estimator.estimate_shard_s(worker, 1), estimator.estimate_start_s(worker))
            for worker in self.list_idle()
        ]
        return sorted(spares, key=sum)[sum(not task.is_optional for task in self.list_queued()) :]

    def _estimate_retry_s(self, task: Task, spares: list[tuple[float, float]]) -> float:
        """Without spares, the alternative is a new launch in place of the task's worker."""
        work, shard_s = self.estimate_work(task), self._estimator.median_shard_s
        if not spares:
            launch_s = self._manager.launches.median_launch_s
            return _MOVE_FACTOR * (launch_s + work * shard_s) if shard_s else math.inf
        shard_count = len(task.indices)
        return min(
            start_s + math.ceil(shard_count / count) / shard_count * work * spare_shard_s
            for count, (spare_shard_s, start_s) in enumerate(spares[:shard_count], 1)
        )

    def _start_attempt(self, task: Task, worker: Worker) -> None:
        now, ready = self._context.get_time(), self._manager.ready
        holders = tuple(h for h in task.checkpoint_holders if h is None or h in ready)
        task.has_checkpoint &= bool(holders)
        task.role = self.running[worker] = attempt = Attempt(
            self._context.create_id(),
            worker,
            task.needed,
            task,
            self.estimate_work(task),
            now,
            now,
            holders if task.lost_workers else (),
        )
        self.attempts[attempt.role_id] = attempt
        self._estimator.add_load(worker, 1)
        if task.is_audit or task.lost_workers:
            self._context.record_event("audit" if task.is_audit else "retry", worker)
        if attempt.checkpoint_sources and not attempt.chunks & 1:
            self._context.record_event("resume", worker)

    def _end_attempt(self, task: Task, event_name: str) -> None:
        if task.role:
            self._record_end(task.role, event_name)
        task.role = None

    def _record_end(self, attempt: Attempt, event_name: str) -> None:
        worker, task = attempt.worker, attempt.task
        if self.running.get(worker) is not attempt:
            return
        del self.running[worker]
        self._estimator.add_load(worker, -1)
        self._context.record_event(
            event_name,
            worker,
            duration_s=self._context.get_time() - attempt.started_at,
            shards=list(task.indices),
            host=worker.host.name,
            cpu_s=attempt.report.cpu_s if attempt.report else 0.0,
        )
        if event_name == "attempt":
            self._manager.launches.handle_success(worker.name)
            if task.avoided_workers and not task.is_audit:
                reason = "computed a gradient that is not finite, and another worker did not"
                self._manager.exclude_host(task.avoided_workers[0], reason)
