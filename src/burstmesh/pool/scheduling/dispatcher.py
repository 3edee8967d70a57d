"""Decides which CPU set computes each shard, when an attempt moves, and who gets idle cores.

Open shards stay in one queue, and are divided again whenever a worker could start one. One rule
for moves covers stragglers, silent and hung workers, and slow links.
"""

import math
from collections.abc import Collection
from itertools import islice
from statistics import median_low

from burstmesh.pool.capacity import Throughput, divide_shards
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.cpu_sets import CpuSetState, create_states, get_task_limits
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.scheduling.threads import divide_threads, prefer_late_attempts
from burstmesh.pool.sources import Attempt, Task
from burstmesh.pool.workers import WorkerManager

_MOVE_FACTOR = 1.5
"""A spare must be this much faster, and again for each earlier attempt, which bounds the moves."""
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
        self._servers: Collection[Worker] = ()

    def dispatch_tasks(self, servers: Collection[Worker]) -> None:
        """`servers` are the workers that others depend on, which get an attempt last."""
        scheduler, self._servers = self._scheduler, servers
        scheduler.cancel_insufficient_attempts()
        states = self._start_queued()
        if scheduler.list_queued() and not any(state.idle for state in states):
            connected_ids = {worker.name for worker in self._manager.connected.values()}
            self._manager.launches.repeat_overdue_launches(
                connected_ids, self._estimator.median_task_duration_s
            )
        self._move_late_attempts(states)
        self._assign_threads(
            is_last_round=all(t.lost_workers or t.is_audit for t in scheduler.list_queued())
        )

    def estimate_capacity(self) -> tuple[int, Throughput | None]:
        """Return the usable cores and, once a shard is timed, the estimate of an idle pool."""
        states = self._create_states()
        core_count = sum(state.core_count for state in states)
        if not (states and self._estimator.median_shard_s):
            return core_count, None
        # The last shards end between 0 and 1 shard times after a divisible load would.
        latency_s = median_low(state.single_shard_s for state in states) / 2
        rates = (s.shards_per_s * s.shard_s / (s.shard_s + s.link_delay_s) for s in states)
        return core_count, Throughput(latency_s, sum(rates))

    def estimate_remaining_s(self) -> float:
        """Return the time until every task is computed. It is infinite if one has no worker."""
        scheduler, states = self._scheduler, self._create_states()
        if not states:
            return math.inf
        # An attempt that is far later than a retry would be is about to move.
        shard_s = median_low(state.shard_s for state in states)
        end_times = [
            min(scheduler.estimate_remaining_s(task), 2 * shard_s * task.role.work)
            for task in scheduler.iterate_tasks()
            if task.role
        ]
        queued = scheduler.list_queued()
        if shard_count := sum(len(task.indices) for task in queued):
            work = sum(map(scheduler.estimate_work, queued)) / shard_count
            end_times.append(_estimate_end_s([s.get_throughput(work) for s in states], shard_count))
        return max(end_times, default=0.0)

    def _create_states(self, workers: Collection[Worker] | None = None) -> list[CpuSetState]:
        """Return the states of the CPU sets with only `workers`, or else with all workers."""
        estimator, scheduler = self._estimator, self._scheduler
        holders = scheduler.list_releasable()
        delays = {
            worker: estimator.estimate_start_s(worker)
            + (worker in self._servers or worker in holders)
            * _SERVER_DELAY
            * estimator.estimate_shard_s(worker)
            for worker in (*scheduler.list_idle(), *holders)
        }
        workers = self._manager.list_computing() if workers is None else workers
        return create_states(estimator, workers, scheduler.running, delays)

    def _start_queued(self) -> list[CpuSetState]:
        """Return the states of the CPU sets afterwards."""
        states, queued = self._create_states(), self._scheduler.list_queued()
        tasks = [task for task in queued if not task.is_audit]
        for task in [task for task in queued if task.is_audit]:
            self._start_audit(task, states)
        launches = self._estimate_launches(states) if tasks else {}
        for task in [task for task in tasks if task.lost_workers]:
            for part in self._split_if_late(task, states):
                if any(map(self._is_lone_spare, states)):
                    # A busy lone worker may stay occupied by sums that wait for this retry.
                    usable = [state for state in states if state.idle or state.core_count > 1]
                    self._start_shards([part], usable, {})
                else:
                    self._start_shards([part], states, launches)
        self._start_shards([task for task in tasks if not task.lost_workers], states, launches)
        return states

    def _is_lone_spare(self, state: CpuSetState) -> bool:
        """Return whether the set has one core, and a healthy idle worker."""
        estimator = self._estimator
        return any(
            w.is_lone and estimator.can_serve(w) and not estimator.is_throttled(w)
            for w in state.idle
        )

    def _split_if_late(self, task: Task, states: list[CpuSetState]) -> list[Task]:
        """Divide a retry's chunks among spares that are alone on a core, and so have no threads."""
        scheduler, spares = self._scheduler, _rank_spares(states)
        # With complete audits, each part would take another spare.
        if not spares or len(task.indices) > 1 or self._context.config.audit_fraction == 1:
            return [task]
        end_times = {s: self._get_throughput(s, task).estimate_end_s(1) for s in spares}
        end_s = min(end_times.values())
        others = [scheduler.estimate_remaining_s(a.task) for a in scheduler.running.values()]
        spare_count = sum(
            state.core_count == 1 and not self._estimator.is_throttled(state.idle[0])
            for state, time_s in end_times.items()
            if time_s < _MAX_PART_DELAY * end_s
        )
        queued_count = sum(len(t.indices) for t in scheduler.list_queued())
        # Each part takes an idle worker from the reducers, so use no more than end on time.
        others_s = median_low(others or [0.0]) - self._estimator.report_interval_s
        late_count = sum(end_s * ratio > others_s for ratio in _PART_TIMES[:-1])
        part_count = min(1 + late_count, spare_count // max(1, queued_count))
        return scheduler.split_chunks(task, part_count) if part_count > 1 else [task]

    def _estimate_launches(self, states: list[CpuSetState]) -> dict[int, Throughput]:
        if not (states and self._estimator.median_shard_s):
            return {}
        rate = 1 / (_MOVE_FACTOR * median_low(state.shard_s for state in states))
        delays = self._manager.launches.estimate_delays()
        return {index: Throughput(delay_s, rate) for index, delay_s in enumerate(delays)}

    def _start_audit(self, task: Task, states: list[CpuSetState]) -> None:
        """A state prefers its fast workers, so it is created from the independent ones alone."""
        scheduler = self._scheduler
        if not (any(state.idle for state in states) or scheduler.list_idle()):
            return
        eligible = scheduler.list_eligible(task.avoided_workers)
        for spare in _rank_spares(self._create_states(eligible))[:1]:
            worker = spare.idle[0]
            for state in [state for state in states if worker in state.idle]:
                state.take_worker(scheduler.estimate_work(task), worker)
            scheduler.start_attempt(task, worker)

    def _start_shards(
        self, tasks: list[Task], states: list[CpuSetState], launches: dict[int, Throughput]
    ) -> None:
        """`tasks` are all tasks without an earlier attempt, or one with."""
        if not (tasks and any(state.idle for state in states)):
            return
        scheduler, is_retry = self._scheduler, bool(tasks[0].lost_workers)
        throughputs: dict[CpuSetState | int, Throughput] = {
            state: self._get_throughput(state, tasks[0]) for state in states
        }
        throughputs |= launches.items()
        counts = divide_shards(throughputs, sum(len(task.indices) for task in tasks))
        for key, count in counts.items():
            if isinstance(key, int):
                launches[key] = launches[key]._replace(
                    latency_s=launches[key].estimate_end_s(count)
                )
                continue
            sizes = key.choose_task_sizes(count, get_task_limits(self._context), is_retry)
            if not self._estimator.median_shard_s:
                # Until a shard has been timed, more workers and hosts may be about to arrive.
                sizes = [1] * min(len(sizes), key.core_count - key.attempt_count)
            for size in sizes:
                task = tasks.pop(0)
                if size < len(task.indices):
                    task, rest = scheduler.split_shards(task, size)
                    tasks.insert(0, rest)
                scheduler.start_attempt(task, key.take_worker(scheduler.estimate_work(task)))
                count -= len(task.indices)
            key.reserve_cores(count, is_retry)

    def _get_throughput(self, state: CpuSetState, task: Task) -> Throughput:
        if not task.lost_workers and not task.role:
            return state.get_throughput()
        homes = {p.role.worker.memory_domain for p in task.parents if p.is_local and p.role}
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
        # A running total that one of its attempts cannot reach is computed again.
        queued += sum(p.released_shard_count for p in task.parents if not p.accepts_remote_inputs)
        return state.get_throughput(work, (_REMOTE_DELAY * work + queued) * state.shard_s)

    def _move_late_attempts(self, states: list[CpuSetState]) -> None:
        estimator, scheduler, spares = self._estimator, self._scheduler, _rank_spares(states)
        tasks = [t for t in scheduler.iterate_tasks() if t.role and t.needed]
        for task in sorted(tasks, key=scheduler.estimate_remaining_s, reverse=True):
            assert task.role
            worker, remaining_s = task.role.worker, scheduler.estimate_remaining_s(task)
            factor = _MOVE_FACTOR ** min(1 + len(task.lost_workers), 32)
            limit_s = (remaining_s - estimator.timeout_s / 4) / factor
            # A move that only balances the load delays the task's next sum, so it needs free cores.
            is_impaired = estimator.is_impaired(task.role)
            eligible = self._list_audit_spares(task) if task.is_audit and spares else spares
            usable = (s for s in eligible if is_impaired or 2 * s.attempt_count <= s.core_count)
            throughputs = [self._get_throughput(s, task) for s in islice(usable, len(task.indices))]
            has_spare = _estimate_end_s(throughputs, len(task.indices)) < limit_s
            if spares and not has_spare and self._move_if_starved(task.role, factor):
                spares = _rank_spares(self._start_queued())
                continue
            if has_spare or (estimator.is_silent(worker) and task.parents):
                if estimator.is_slow_again(worker):
                    self._manager.replace_worker(worker)
            elif task.is_audit or not (
                self._estimate_replacement_s(task.role) < limit_s
                and self._manager.replace_worker(worker)
            ):
                continue
            self._context.record_event("move", worker, remaining_s=remaining_s)
            scheduler.fail_attempt(task.role)
            spares = _rank_spares(self._start_queued())

    def _move_if_starved(self, attempt: Attempt, factor: float) -> bool:
        """Move an attempt that waits for weights to a spare that has all, if that ends it sooner.

        The attempt is expected to wait as long again. A spare without weights may share its cause.
        If the cap holds only a window of them, a spare's finished attempt shows its own wait.
        """
        task, scheduler, context = attempt.task, self._scheduler, self._context
        delay_s = attempt.weight_wait_s - _WEIGHT_WAIT_TIMEOUTS * self._estimator.timeout_s
        if delay_s <= 0 or not attempt.worker.report.requested_weights:
            return False
        waits_s = {
            other.worker: other.weight_wait_s
            for other in (scheduler.attempts.values() if not context.plan.keeps_weights else ())
            if other.state == "finished" and other.work >= attempt.work
        }
        waits_s |= {
            worker: 0.0
            for worker in self._manager.list_computing()
            if worker.report.generation == context.generation
            and len(worker.report.held_weights) == len(context.layout.chunks)
        }
        supplied = [w for w in scheduler.list_eligible(task.avoided_workers) if w in waits_s]
        remaining_s = scheduler.estimate_remaining_s(task) + delay_s
        for spare in _rank_spares(self._create_states(supplied))[:1]:
            end_s = self._get_throughput(spare, task).estimate_end_s(len(task.indices))
            end_s += waits_s[spare.idle[0]]
            if factor * end_s < remaining_s:
                context.record_event("move", attempt.worker, remaining_s=remaining_s)
                scheduler.fail_attempt(attempt)
                scheduler.start_attempt(task, spare.idle[0])
                return True
        return False

    def _list_audit_spares(self, task: Task) -> list[CpuSetState]:
        return _rank_spares(
            self._create_states(self._scheduler.list_eligible(task.avoided_workers))
        )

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

    def _assign_threads(self, is_last_round: bool) -> None:
        estimator, running = self._estimator, self._scheduler.running
        thread_counts: dict[Attempt, int] = {}
        for cpu_set in dict.fromkeys(worker.cpu_set for worker in running):
            attempts = estimator.get_remaining_works(cpu_set)
            works, limits = list(attempts.values()), (cpu_set.core_count, estimator.max_threads)
            counts = divide_threads(works, *limits)
            indices = [
                index
                for index, attempt in enumerate(attempts)
                if self._can_use_threads(attempt)
                if not estimator.is_impaired(attempt)
            ]
            if is_last_round and indices:
                retry_indices = [i for i, a in enumerate(attempts) if a.task.lost_workers]
                prefer_late_attempts(works, counts, indices, *limits, retry_indices)
            thread_counts |= zip(attempts, counts, strict=True)
        for attempt in running.values():
            attempt.thread_count = thread_counts.get(attempt, 1)

    def _can_use_threads(self, attempt: Attempt) -> bool:
        """A new attempt computes a report interval before its first report, if it has weights."""
        report = attempt.worker.report
        is_current = report.generation == self._context.generation
        is_starting = attempt.report is None and is_current and not report.requested_weights
        return is_starting or attempt.state == "computing" or not attempt.thread_count


def _rank_spares(states: list[CpuSetState]) -> list[CpuSetState]:
    spares = (state for state in states if state.idle)
    return sorted(spares, key=lambda state: state.get_throughput().estimate_end_s(1))


def _estimate_end_s(throughputs: list[Throughput], shard_count: int) -> float:
    counts = divide_shards(dict(enumerate(throughputs)), shard_count)
    return max((throughputs[i].estimate_end_s(n) for i, n in counts.items()), default=math.inf)
