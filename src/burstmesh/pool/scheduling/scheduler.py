"""The tasks of one step, and their attempts. `Dispatcher` decides when those start and move."""

import dataclasses
import math
from collections.abc import Collection, Iterator

from burstmesh.pool.context import StepContext, Worker
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.work import WorkModel
from burstmesh.pool.sources import Assignment, Attempt, Task
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import Report


class Scheduler:
    def __init__(self, step: StepContext, manager: WorkerManager, estimator: Estimator) -> None:
        self.step = step
        self.assignments: list[Assignment] = []
        self.audit_tasks: list[Task] = []
        """`RepetitionRunner` starts their attempts."""
        self.attempts: dict[int, Attempt] = {}
        """Every attempt of this generation by role id, ended ones included."""
        self.running: dict[Worker, Attempt] = {}
        self.finished: dict[Worker, Attempt] = {}
        """Each worker's latest one."""
        self._context = step.pool
        self._manager = manager
        self._estimator = estimator
        self._work = WorkModel(step.pool)

    def iterate_tasks(self) -> Iterator[Task]:
        for assignment in self.assignments:
            yield from assignment.tasks
        yield from self.audit_tasks

    def list_queued(self) -> list[Task]:
        tasks = (task for assignment in self.assignments for task in assignment.tasks)
        return [task for task in tasks if task.needed and not (task.role or task.has_failed)]

    def list_workers(self, workers: list[Worker] | None = None) -> list[Worker]:
        """Return those of `workers`, by default of all trusted ones, that may compute this step."""
        workers = self._manager.list_computing() if workers is None else workers
        domains = self.step.memory_domains
        return workers if domains is None else [w for w in workers if w.memory_domain in domains]

    def remove_assignment(self, assignment: Assignment) -> None:
        for task in list(assignment.tasks):
            self.remove_task(task)
        self.assignments.remove(assignment)

    def remove_task(self, task: Task) -> None:
        (self.audit_tasks if task.is_audit else task.assignment.tasks).remove(task)
        # The last sum can arrive before the report of the attempt's end.
        self._end_attempt(task, "attempt_cancelled" if task.missing else "attempt")

    def fail_attempt(self, attempt: Attempt) -> None:
        task = attempt.task
        task.lost_workers += (attempt.worker,)
        self._end_attempt(task, "attempt_cancelled")

    def mark_as_retry(self, task: Task) -> None:
        """Give a retry's priority to a finished task whose sums have been lost."""
        if not (task.role or task.lost_workers):
            task.lost_workers = tuple(a.worker for a in task.assignment.attempts if a.task is task)

    def handle_report(self, worker: Worker) -> None:
        for report in worker.report.attempts:
            attempt = self.attempts.get(report.role_id)
            if not attempt or attempt.worker is not worker or attempt.state == "finished":
                continue
            has_advanced = report.fraction > attempt.fraction or report.state != attempt.state
            attempt.cost_s += self._estimator.measure_cost_s(attempt, report)
            attempt.busy_s = worker.report.busy_s
            attempt.report, now = report, self._context.get_time()
            if report.state == "waiting" and worker.report.requested_weights:
                attempt.weight_wait_s += now - (attempt.reported_at or now)
            attempt.reported_at = now
            if report.checkpoint_stage is not None:
                attempt.task.confirm_checkpoint(report.checkpoint_stage)
            if has_advanced:  # The CPU time of a hung attempt is no measure of its host.
                attempt.advanced_at = self._context.get_time()
                self._estimator.handle_progress(attempt)
            elif report.state == "waiting" and (
                worker.report.requested_weights or not attempt.thread_count
            ):
                attempt.advanced_at = self._context.get_time()
            if report.state == "finished":
                self.finished[worker] = attempt
                self._record_end(attempt, "attempt")

    def remove_lost_attempts(self) -> None:
        for task in list(self.iterate_tasks()):
            if task.role and task.role.worker not in self._manager.ready:
                self.fail_attempt(task.role)

    def release_workers(self, workers: Collection[Worker]) -> None:
        """End the attempts of `workers`, which leave this step and drop its sums."""
        for task in self.iterate_tasks():
            if task.role and task.role.worker in workers:
                if task.needed:
                    self.fail_attempt(task.role)
                self._end_attempt(task, "attempt")

    def cancel_insufficient_attempts(self) -> None:
        """End each attempt that lacks chunks which have since been lost with a node."""
        for task in self.iterate_tasks():
            if task.role and task.needed & ~task.role.coverage:
                self._end_attempt(task, "attempt_cancelled")

    def list_idle(self, workers: list[Worker] | None = None) -> list[Worker]:
        return [
            worker
            for worker in self.list_workers(workers)
            if not (worker in self._estimator.running or worker in self.step.bound_workers)
            and (worker.report.is_available or self._holds_only_other_sums(worker.report))
            and not self._estimator.is_silent(worker)
        ]

    def holds_open_sums(self, worker: Worker) -> bool:
        """Return whether a new attempt would make the idle `worker` drop sums of an open step."""
        report = worker.report
        return not report.is_available and report.generation in self._context.open_generations

    def estimate_remaining_s(self, task: Task) -> float:
        if not task.needed:
            return 0.0
        return self._estimator.estimate_remaining_s(task.role) if task.role else math.inf

    def estimate_work(self, task: Task) -> float:
        return self._work.estimate_work(task)

    def list_releasable(self) -> list[Worker]:
        """Return the workers that are occupied only by finished sums which nodes hold too."""
        is_needed: dict[Worker, bool] = {}
        for task in self.iterate_tasks():
            if task.role and not (worker := task.role.worker).report.is_available:
                is_needed[worker] = is_needed.get(worker, False) or bool(task.needed)
        return [
            worker
            for worker, needed in is_needed.items()
            if not (needed or worker in self.running) and worker in self._manager.ready
        ]

    def split_shards(self, task: Task, shard_count: int) -> list[Task]:
        task.assignment.tasks.remove(task)
        ranges = (task.indices[:shard_count], task.indices[shard_count:])
        return [self._add_part(task, indices, -1) for indices in ranges]

    def split_chunks(self, task: Task, part_count: int) -> list[Task]:
        """Return `task`, which keeps its earliest chunks, and new tasks with the others."""
        masks = self._work.divide_chunks(task, part_count)
        if not all(mask & task.needed for mask in masks):
            return [task]
        parts = [self._add_part(task, task.indices, mask) for mask in masks[1:]]
        for part in parts:
            part.is_part = True
        task.restrict_chunks(masks[0])
        return [task, *parts]

    def start_attempt(self, task: Task, worker: Worker) -> None:
        for report in worker.report.attempts if not worker.report.is_available else ():
            if (held := self.attempts.get(report.role_id)) and held.task.role is held:
                held.task.role = None
        now, ready, estimator = self._context.get_time(), self._manager.ready, self._estimator
        holders = tuple(
            holder
            for holder in task.checkpoint_holders
            if holder is None or (holder in ready and not estimator.is_in_outage(holder))
        )
        task.set_checkpoint_holders(holders)
        sources = holders if task.lost_workers else ()
        predecessors = (
            earlier.worker
            for earlier in (task.assignment.attempts if sources else ())
            if earlier.lineage_id == task.lineage_id and earlier.task.shards.mask & task.shards.mask
        )
        task.role = self.running[worker] = attempt = Attempt(
            self._context.create_id(),
            worker,
            task.needed,
            task,
            self.estimate_work(task),
            now,
            now,
            sources,
            task.lineage_id,
            tuple(dict.fromkeys([worker, *predecessors])),
        )
        task.assignment.attempts.append(attempt)
        self.attempts[attempt.role_id] = attempt
        self._estimator.add_attempt(attempt)
        if task.is_audit or task.lost_workers:
            name = "audit" if task.is_audit else "retry_part" if task.is_part else "retry"
            self.step.record_event(name, worker)
        if attempt.checkpoint_sources and not (attempt.chunks & 1 or task.is_part):
            self.step.record_event("resume", worker)

    def _holds_only_other_sums(self, report: Report) -> bool:
        """The state that starts a new attempt drops the sums of ended tasks and of other steps."""
        is_finished = {attempt.state for attempt in report.attempts} == {"finished"}
        attempts = (self.attempts.get(attempt.role_id) for attempt in report.attempts)
        return is_finished and not any(a and a.task.role is a for a in attempts)

    def _add_part(self, task: Task, indices: range, mask: int) -> Task:
        part = dataclasses.replace(
            task,
            input_id=self._context.create_id(),
            indices=indices,
            is_direct=False,
            parents=list(task.parents),
            received=dict(task.received),
        )
        part.restrict_chunks(mask)
        task.assignment.tasks.append(part)
        return part

    def _end_attempt(self, task: Task, event_name: str) -> None:
        if task.role:
            self._record_end(task.role, event_name)
        task.role = None

    def _record_end(self, attempt: Attempt, event_name: str) -> None:
        worker, task = attempt.worker, attempt.task
        if self.running.get(worker) is not attempt:
            return
        del self.running[worker]
        self._estimator.remove_attempt(attempt)
        self.step.record_event(
            event_name,
            worker,
            duration_s=self._context.get_time() - attempt.started_at,
            shards=list(task.indices),
            host=worker.host.name,
            cpu_s=attempt.report.cpu_s if attempt.report else 0.0,
        )
        if event_name == "attempt":
            self._manager.get_launches(worker.name).handle_success(worker.name)
