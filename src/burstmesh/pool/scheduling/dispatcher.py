"""Decides which CPU set computes each shard of one step, and when an attempt moves.

One rule decides both: the last set should finish as early as possible. Open shards stay in one
queue, and each dispatch divides them again into *quotas* with which all sets finish together. A set
starts only what its cores can take, so the queue may grow or shrink at any time.

A dispatch estimates each CPU set once. Each retry then updates only the sets that it changes.
"""

import heapq
import math
from collections.abc import Collection, Iterable
from operator import attrgetter
from statistics import median_low

from burstmesh.pool.capacity import Throughput, divide_shards
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.cpu_sets import CpuSetState, create_states, get_task_limits
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Attempt, Task
from burstmesh.pool.workers import WorkerManager
from burstmesh.transfer.messages import CpuSet

_MOVE_FACTOR = 1.5
"""A spare must be this much faster, and again for each earlier attempt, which bounds the moves."""
_CANDIDATE_COUNT = 16
"""A retry chooses among this many of the best idle sets, busy sets and launches each."""
_WEIGHT_WAIT_TIMEOUTS = 3
"""A shorter wait for weights moves no attempt, since the probes need the flow to find its cause."""
_SERVER_DELAY = 0.25
"""In shards: what an attempt costs on a worker that holds something for others."""
_REMOTE_DELAY = 0.1
"""Relative to its work: what a retry loses on another host than the one that adds its sums."""
_GRADIENT_TRANSFER = 0.25
"""In shards: the time for which one attempt's sums occupy a link between hosts."""
_PART_TIMES = (1.0, 0.78, 0.71)
"""The time for a shard's chunks in one, two and three attempts. No number takes under 0.67."""
_MAX_PART_DELAY = 1.3
"""Relative to the best spare. It admits a server, and a slower one would cancel the gain."""


class Dispatcher:
    def __init__(
        self,
        context: PoolContext,
        manager: WorkerManager,
        estimator: Estimator,
        scheduler: Scheduler,
    ) -> None:
        self._context = context
        self._manager = manager
        self._estimator = estimator
        self._scheduler = scheduler
        self._step = scheduler.step
        self._servers: Collection[Worker] = ()
        self._states: dict[CpuSet, CpuSetState] = {}
        self._launches: list[Throughput] = []
        """Both are valid within a dispatch."""
        self._leveled_at = -math.inf
        self._median_remaining_s: float | None = None
        """Of the running attempts, once the current dispatch has needed it."""

    def dispatch_tasks(self, servers: Collection[Worker], reserved: Worker | None = None) -> None:
        """`servers` are the workers that others depend on, which get an attempt last.

        The idle worker `reserved` gets no task, and counts as computing one shard.
        """
        scheduler, self._servers = self._scheduler, servers
        scheduler.cancel_insufficient_attempts()
        self._states, self._median_remaining_s = {}, None
        late_attempts = self._list_late_attempts()
        if late_attempts or (scheduler.list_queued() and self._list_free_workers()):
            self._start_queued(reserved)
        if scheduler.list_queued() and not self._list_spares(1):
            connected_ids = {worker.name for worker in self._manager.connected.values()}
            self._manager.launches.repeat_overdue_launches(
                connected_ids, self._estimator.median_task_duration_s
            )
        if self._move_late_attempts(late_attempts) and scheduler.list_queued():
            self._start_queued(reserved)

    def estimate_capacity(self) -> tuple[int, Throughput | None]:
        """Return the usable cores and, once a shard is timed, the estimate of an idle pool."""
        states = self._create_states(self._manager.list_computing()).values()
        core_count = sum(state.core_count for state in states)
        if not (states and self._estimator.median_shard_s):
            return core_count, None
        # The last shards end between 0 and 1 shard times after a divisible load would.
        latency_s = median_low(state.single_shard_s for state in states) / 2
        rates = (s.shards_per_s * s.shard_s / (s.shard_s + s.link_delay_s) for s in states)
        return core_count, Throughput(latency_s, sum(rates))

    def estimate_remaining_s(self) -> float:
        """Return the time until every task is computed. It is infinite if one has no worker."""
        scheduler = self._scheduler
        states = self._create_states(self._manager.list_computing()).values()
        if not states:
            return math.inf
        # An attempt that is far later than a retry would be is about to move.
        shard_s = median_low(state.shard_s for state in states)
        end_times = [
            min(scheduler.estimate_remaining_s(task), 2 * shard_s * task.role.work)
            for task in scheduler.iterate_tasks()
            if task.role and task.is_awaited
        ]
        queued = scheduler.list_queued()
        if shard_count := sum(len(task.indices) for task in queued):
            work = sum(map(scheduler.estimate_work, queued)) / shard_count
            end_times.append(_estimate_end_s([s.get_throughput(work) for s in states], shard_count))
        return max(end_times, default=0.0)

    def _list_free_workers(self) -> list[Worker]:
        return [*self._scheduler.list_idle(), *self._scheduler.list_releasable()]

    def _create_states(self, workers: Collection[Worker]) -> dict[CpuSet, CpuSetState]:
        estimator, scheduler = self._estimator, self._scheduler
        delays = {
            worker: estimator.estimate_start_s(worker)
            + (worker in self._servers or scheduler.holds_open_sums(worker))
            * _SERVER_DELAY
            * estimator.estimate_shard_s(worker)
            for worker in self._list_free_workers()
        }
        return create_states(estimator, workers, self._step.step_id.step, delays)

    def _list_spares(self, count: int) -> list[CpuSetState]:
        """Return the sets with an idle worker that would end a further shard first."""
        return _list_earliest(count, (state for state in self._states.values() if state.idle))

    def _list_candidates(self, task: Task) -> list[CpuSetState]:
        homes, states = _list_homes(task), self._states.values()
        best = {
            *self._list_spares(_CANDIDATE_COUNT),
            *_list_earliest(_CANDIDATE_COUNT, (s for s in states if not s.idle)),
            *_list_earliest(_CANDIDATE_COUNT, (s for s in states if s.memory_domain in homes)),
        }
        return [state for state in states if state in best]

    def _start_queued(self, reserved: Worker | None) -> None:
        tasks = self._scheduler.list_queued()
        self._states = self._create_states(self._scheduler.list_workers())
        self._launches = self._estimate_launches()
        if reserved:
            self._take_worker(reserved, 1.0)
        queued_count = _count_queued_shards(tasks)
        for task in [task for task in tasks if task.lost_workers]:
            queued_count -= self._start_retry(task, queued_count)
        new_tasks = [task for task in tasks if not task.lost_workers]
        self._start_quotas(new_tasks, self._states.values(), range(len(self._launches)))

    def _start_retry(self, task: Task, queued_count: int) -> int:
        """Return by how many shards the queue has shrunk. `queued_count` includes `task`."""
        if not self._list_spares(1):
            return 0
        launches, shard_count = self._launches, len(task.indices)
        for part in self._split_if_late(task, queued_count):
            states = self._list_candidates(task)
            indices = heapq.nsmallest(_CANDIDATE_COUNT, range(len(launches)), launches.__getitem__)
            if any(map(self._is_lone_spare, states)):
                # A busy lone worker may stay occupied by sums that wait for this retry.
                states, indices = [s for s in states if s.idle or s.core_count > 1], []
            shard_count -= len(part.indices) - self._start_quotas([part], states, indices)
        return shard_count

    def _is_lone_spare(self, state: CpuSetState) -> bool:
        """Return whether the set has one core, and a healthy idle worker."""
        estimator = self._estimator
        return any(
            w.is_lone and estimator.can_serve(w) and not estimator.is_throttled(w)
            for w in state.idle
        )

    def _split_if_late(self, task: Task, queued_count: int) -> list[Task]:
        """Divide a retry's chunks among spares that are alone on a core, and so have no threads."""
        scheduler, spares = self._scheduler, self._list_spares(_CANDIDATE_COUNT)
        has_spares = sum(state.core_count == 1 for state in spares) >= 2 * max(1, queued_count)
        # With complete audits, each part would take another spare.
        if not has_spares or len(task.indices) > 1 or self._context.config.audit_fraction == 1:
            return [task]
        end_times = {s: self._get_throughput(s, task).estimate_end_s(1) for s in spares}
        end_s = min(end_times.values())
        # A server's delay is that of a whole shard, of which a late retry computes only a part.
        excess_delay = _SERVER_DELAY * max(0.0, 1 - scheduler.estimate_work(task))
        spare_count = sum(
            state.core_count == 1 and not self._estimator.is_throttled(state.idle[0])
            for state, time_s in end_times.items()
            if time_s < _MAX_PART_DELAY * end_s + excess_delay * state.shard_s
        )
        if self._median_remaining_s is None:
            others = [scheduler.estimate_remaining_s(a.task) for a in scheduler.running.values()]
            self._median_remaining_s = median_low(others or [0.0])
        # Each part takes an idle worker from the reducers, so use no more than end on time.
        others_s = self._median_remaining_s - self._estimator.report_interval_s
        late_count = sum(end_s * ratio > others_s for ratio in _PART_TIMES[:-1])
        part_count = min(1 + late_count, spare_count // max(1, queued_count))
        return scheduler.split_chunks(task, part_count) if part_count > 1 else [task]

    def _estimate_launches(self) -> list[Throughput]:
        if not (self._states and self._estimator.median_shard_s):
            return []
        rate = 1 / (_MOVE_FACTOR * median_low(state.shard_s for state in self._states.values()))
        return [Throughput(delay_s, rate) for delay_s in self._manager.launches.estimate_delays()]

    def _take_worker(self, worker: Worker, work: float) -> None:
        if (state := self._states.get(worker.cpu_set)) and worker in state.idle:
            state.take_worker(work, worker)

    def _start_quotas(
        self, tasks: list[Task], states: Collection[CpuSetState], launch_indices: Iterable[int]
    ) -> int:
        """Divide `tasks` among `states` and launches, and return the number of started shards.

        `tasks` are all tasks without an earlier attempt, or one with.
        """
        if not (tasks and any(state.idle for state in states)):
            return 0
        launches, started_count = self._launches, 0
        limits = get_task_limits(self._context, self._step.step_id.step)
        scheduler, is_retry = self._scheduler, bool(tasks[0].lost_workers)
        throughputs: dict[CpuSetState | int, Throughput] = {
            state: self._get_throughput(state, tasks[0]) for state in states
        }
        throughputs |= [(index, launches[index]) for index in launch_indices]
        counts = divide_shards(throughputs, sum(len(task.indices) for task in tasks))
        for key, count in counts.items():
            if isinstance(key, int):
                launches[key] = launches[key]._replace(
                    latency_s=launches[key].estimate_end_s(count)
                )
                continue
            sizes = key.choose_task_sizes(count, limits, is_retry)
            if not self._estimator.median_shard_s:
                # Until a shard has been timed, more workers and hosts may be about to arrive.
                sizes = [1] * min(len(sizes), key.core_count - key.attempt_count)
            for size in sizes:
                task = tasks.pop(0)
                if size < len(task.indices):
                    task, rest = scheduler.split_shards(task, size)
                    tasks.insert(0, rest)
                scheduler.start_attempt(task, key.take_worker(scheduler.estimate_work(task)))
                count, started_count = count - len(task.indices), started_count + len(task.indices)
            key.reserve_cores(count, is_retry)
        return started_count

    def _get_throughput(self, state: CpuSetState, task: Task) -> Throughput:
        if not task.lost_workers and not task.role:
            return state.get_throughput()
        homes = _list_homes(task)
        work = self._scheduler.estimate_work(task) / len(task.indices)
        if not homes or state.memory_domain in homes:
            return state.get_throughput(work)
        # The sums of all attempts that have left a host return to it over one link.
        queued_chunk_count = sum(
            sibling.needed.bit_count()
            for parent in task.parents
            for sibling in parent.children
            if sibling is not task
            and sibling.role
            and sibling.role.worker.memory_domain not in homes
        )
        queued = _GRADIENT_TRANSFER * queued_chunk_count / len(self._context.chunks)
        if task.total and self._estimator.max_threads > 1:
            # With threads, the transfer of its own sums takes longer than their computation.
            queued += _GRADIENT_TRANSFER * task.needed.bit_count() / len(self._context.chunks)
        # A running total that one of its attempts cannot reach is computed again.
        if task.total and not task.total.accepts_remote_inputs:
            queued += task.total.finished_shard_count
        return state.get_throughput(
            work, _REMOTE_DELAY * work * state.shard_s, queued * state.shard_s
        )

    def _list_late_attempts(self) -> dict[Attempt, bool]:
        """Return those that may move, and whether each has a cause of its own.

        The others are late only with their CPU set. Once the queue is empty, the least advanced
        one of each set is a candidate, once in a report interval.
        """
        estimator, scheduler, now = self._estimator, self._scheduler, self._context.get_time()
        running = [t.role for t in scheduler.iterate_tasks() if t.role and t.needed]
        running = [attempt for attempt in running if not attempt.task.is_audit]
        late = {a: True for a in running if a.worker.report.requested_weights}
        late |= dict.fromkeys(filter(estimator.is_impaired, running), True)
        is_due = now >= self._leveled_at + estimator.report_interval_s
        if is_due and all(task.lost_workers for task in scheduler.list_queued()):
            self._leveled_at = now
            running.sort(key=lambda a: (not a.task.lost_workers, a.remaining_work))
            last_attempts = {a.worker.cpu_set: a for a in running if a not in late}
            late |= dict.fromkeys(last_attempts.values(), False)
        return late

    def _move_late_attempts(self, attempts: dict[Attempt, bool]) -> bool:
        """Return whether any attempt has been cancelled."""
        estimator, has_moved, can_level = self._estimator, False, True
        queued_count = _count_queued_shards(self._scheduler.list_queued())
        spares = self._list_spares(_CANDIDATE_COUNT)
        # These are about to move too, so the first retries must leave them spares.
        outage_count = sum(estimator.is_in_outage(attempt.worker) for attempt in attempts)
        # Only threads make up for a wrong move, and not while the weights set the pace.
        lacks_weights = any(attempt.worker.report.requested_weights for attempt in attempts)
        can_catch_up = estimator.max_threads > 1 and not lacks_weights
        for attempt in sorted(attempts, key=estimator.estimate_remaining_s, reverse=True):
            task, worker, is_impaired = attempt.task, attempt.worker, attempts[attempt]
            outage_count -= estimator.is_in_outage(worker)
            if not (is_impaired or can_level):
                continue
            remaining_s = estimator.estimate_remaining_s(attempt)
            is_leveling = can_catch_up and not (is_impaired or worker.is_lone)
            factor = _MOVE_FACTOR ** min(len(task.lost_workers) + (not is_leveling), 32)
            limit_s = (remaining_s - estimator.timeout_s / 4) / factor
            throughputs = [self._get_throughput(s, task) for s in spares[: len(task.indices)]]
            has_spare = _estimate_end_s(throughputs, len(task.indices)) < limit_s
            if (
                spares
                and not has_spare
                and (supplied := self._find_supplied_spare(attempt, factor))
            ):
                self._cancel_attempt(attempt, remaining_s)
                self._take_worker(supplied, self._scheduler.estimate_work(task))
                self._scheduler.start_attempt(task, supplied)
                has_moved, spares = True, self._list_spares(_CANDIDATE_COUNT)
                continue
            if has_spare or (estimator.is_silent(worker) and task.parents):
                if self._needs_replacement(worker):
                    self._manager.replace_worker(worker)
            elif not (
                self._estimate_replacement_s(attempt) < limit_s
                and self._manager.replace_worker(worker)
            ):
                can_level &= is_impaired  # The step ends no sooner than this set.
                continue
            self._cancel_attempt(attempt, remaining_s)
            queued_count += len(task.indices)
            queued_count -= self._start_retry(task, queued_count + outage_count)
            has_moved, spares = True, self._list_spares(_CANDIDATE_COUNT)
        return has_moved

    def _needs_replacement(self, worker: Worker) -> bool:
        """Return whether `worker` is throttled again, or leaves its set without a spare."""
        state, estimator = self._states.get(worker.cpu_set), self._estimator
        lacks_spare = bool(state and not (state.idle or worker.is_lone))
        return estimator.is_slow_again(worker) or (lacks_spare and estimator.is_throttled(worker))

    def _cancel_attempt(self, attempt: Attempt, remaining_s: float) -> None:
        fields = self._estimator.describe_worker(attempt.worker)
        self._step.record_event("move", attempt.worker, remaining_s=remaining_s, **fields)
        self._scheduler.fail_attempt(attempt)
        if previous := self._states.pop(attempt.worker.cpu_set, None):
            workers = list(filter(self._manager.ready.__contains__, previous.workers))
            delays = {worker: previous.idle_delays[worker] for worker in previous.idle}
            self._states |= create_states(self._estimator, workers, self._step.step_id.step, delays)

    def _find_supplied_spare(self, attempt: Attempt, factor: float) -> Worker | None:
        """For an attempt that waits for weights, return a spare that has all and ends it sooner.

        The attempt is expected to wait as long again. A spare without weights may share its cause.
        If the cap holds only a window of them, a spare's finished attempt shows its own wait.
        """
        task, scheduler = attempt.task, self._scheduler
        delay_s = attempt.weight_wait_s - _WEIGHT_WAIT_TIMEOUTS * self._estimator.timeout_s
        if delay_s <= 0 or not attempt.worker.report.requested_weights:
            return None
        for spare in self._list_spares(len(self._states)):
            for worker in spare.idle:
                wait_s = self._estimate_weight_wait_s(worker, attempt.work)
                if wait_s < math.inf:
                    end_s = self._get_throughput(spare, task).estimate_end_s(len(task.indices))
                    remaining_s = scheduler.estimate_remaining_s(task) + delay_s
                    return worker if factor * (end_s + wait_s) < remaining_s else None
        return None

    def _estimate_weight_wait_s(self, worker: Worker, work: float) -> float:
        context, report = self._context, worker.report
        if report.generation == self._step.generation and len(report.held_weights) == len(
            context.layout.chunks
        ):
            return 0.0
        finished = None if context.plan.keeps_weights else self._scheduler.finished.get(worker)
        return finished.weight_wait_s if finished and finished.work >= work else math.inf

    def _estimate_replacement_s(self, attempt: Attempt) -> float:
        """Return when the task would end on a new launch in place of the attempt's worker."""
        task, worker = attempt.task, attempt.worker
        estimator, shard_s = self._estimator, self._estimator.median_shard_s
        # A new worker would need all weights, so it is no cure for a slow link.
        if not shard_s or estimator.get_link_delay_s(worker) >= estimator.timeout_s:
            return math.inf
        if not estimator.is_impaired(attempt):
            return math.inf
        if self._context.get_time() - attempt.started_at < 2 * estimator.report_interval_s:
            return math.inf  # The workers that have not reported yet may be as slow.
        launch_s = self._manager.launches.median_launch_s
        return _MOVE_FACTOR * (launch_s + self._scheduler.estimate_work(task) * shard_s)


def _list_earliest(count: int, states: Iterable[CpuSetState]) -> list[CpuSetState]:
    return heapq.nsmallest(count, states, attrgetter("end_s"))


def _list_homes(task: Task) -> set[str]:
    """Return the memory domains that add the sums of `task`."""
    if task.total:
        return {task.total.domain}
    return {p.role.worker.memory_domain for p in task.parents if p.is_local and p.role}


def _count_queued_shards(tasks: Iterable[Task]) -> int:
    return sum(len(task.indices) for task in tasks if not task.role)


def _estimate_end_s(throughputs: list[Throughput], shard_count: int) -> float:
    counts = divide_shards(dict(enumerate(throughputs)), shard_count)
    return max((throughputs[i].estimate_end_s(n) for i, n in counts.items()), default=math.inf)
