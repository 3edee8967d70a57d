"""Decides which CPU set computes each shard of one step, and when an attempt moves.

Open shards stay in one queue, and are divided again whenever a worker could start one. One rule
for moves covers stragglers, silent and hung workers, and slow links.

A dispatch estimates each CPU set once. Each retry then updates only the sets that it changes.
"""

import math
from collections.abc import Collection, Iterable
from itertools import islice
from statistics import median_low

from burstmesh.pool.capacity import Throughput, divide_shards
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.cpu_sets import CpuSetState, create_states, get_task_limits
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.ranking import CpuSetRanking
from burstmesh.pool.scheduling.scheduler import Scheduler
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
        self._step = scheduler.step
        self._servers: Collection[Worker] = ()
        self._median_remaining_s: float | None = None
        """Of the running attempts, once the current dispatch has needed it."""

    def dispatch_tasks(self, servers: Collection[Worker], reserved: Worker | None = None) -> None:
        """`servers` are the workers that others depend on, which get an attempt last.

        The idle worker `reserved` gets no task, and counts as computing one shard.
        """
        scheduler, self._servers = self._scheduler, servers
        scheduler.cancel_insufficient_attempts()
        self._median_remaining_s = None
        ranking = self._start_queued(reserved)
        if scheduler.list_queued() and not ranking.has_spare:
            connected_ids = {worker.name for worker in self._manager.connected.values()}
            self._manager.launches.repeat_overdue_launches(
                connected_ids, self._estimator.median_task_duration_s
            )
        if self._move_late_attempts(ranking) and scheduler.list_queued():
            self._start_queued(reserved)

    def estimate_capacity(self) -> tuple[int, Throughput | None]:
        """Return the usable cores and, once a shard is timed, the estimate of an idle pool."""
        states = self._create_states(self._manager.list_computing())
        core_count = sum(state.core_count for state in states)
        if not (states and self._estimator.median_shard_s):
            return core_count, None
        # The last shards end between 0 and 1 shard times after a divisible load would.
        latency_s = median_low(state.single_shard_s for state in states) / 2
        rates = (s.shards_per_s * s.shard_s / (s.shard_s + s.link_delay_s) for s in states)
        return core_count, Throughput(latency_s, sum(rates))

    def estimate_remaining_s(self) -> float:
        """Return the time until every task is computed. It is infinite if one has no worker."""
        scheduler, states = self._scheduler, self._create_states(self._manager.list_computing())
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

    def _create_states(self, workers: Collection[Worker] | None = None) -> list[CpuSetState]:
        """Return the states of the CPU sets with only `workers`, or else with all workers."""
        estimator, scheduler = self._estimator, self._scheduler
        holders = scheduler.list_releasable()
        delays = {
            worker: estimator.estimate_start_s(worker)
            + (worker in self._servers or scheduler.holds_open_sums(worker))
            * _SERVER_DELAY
            * estimator.estimate_shard_s(worker)
            for worker in (*scheduler.list_idle(), *holders)
        }
        workers = scheduler.list_workers() if workers is None else workers
        return create_states(estimator, workers, self._step.step_id.step, delays)

    def _start_queued(self, reserved: Worker | None) -> CpuSetRanking:
        """Return the states of the CPU sets afterwards."""
        states, tasks = self._create_states(), self._scheduler.list_queued()
        for state in [state for state in states if reserved and reserved in state.idle]:
            state.take_worker(1.0, reserved)
        ranking = CpuSetRanking(states, self._estimate_launches(states))
        queued_count = _count_queued_shards(tasks)
        for task in [task for task in tasks if task.lost_workers]:
            queued_count -= self._start_retry(task, ranking, queued_count)
        new_tasks = [task for task in tasks if not task.lost_workers]
        self._start_shards(new_tasks, ranking, states, list(ranking.launches))
        return ranking

    def _start_retry(self, task: Task, ranking: CpuSetRanking, queued_count: int) -> int:
        """Return by how many shards the queue has shrunk. `queued_count` includes `task`."""
        homes, shard_count = _list_homes(task), len(task.indices)
        for part in self._split_if_late(task, ranking.list_best(homes), queued_count):
            states, launch_indices = ranking.list_best(homes), ranking.list_best_launches()
            if any(map(self._is_lone_spare, states)):
                # A busy lone worker may stay occupied by sums that wait for this retry.
                states, launch_indices = [s for s in states if s.idle or s.core_count > 1], []
            started_count = self._start_shards([part], ranking, states, launch_indices)
            shard_count -= len(part.indices) - started_count
        return shard_count

    def _is_lone_spare(self, state: CpuSetState) -> bool:
        """Return whether the set has one core, and a healthy idle worker."""
        estimator = self._estimator
        return any(
            w.is_lone and estimator.can_serve(w) and not estimator.is_throttled(w)
            for w in state.idle
        )

    def _split_if_late(
        self, task: Task, states: list[CpuSetState], queued_count: int
    ) -> list[Task]:
        """Divide a retry's chunks among spares that are alone on a core, and so have no threads."""
        scheduler, spares = self._scheduler, [state for state in states if state.idle]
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

    def _estimate_launches(self, states: list[CpuSetState]) -> dict[int, Throughput]:
        if not (states and self._estimator.median_shard_s):
            return {}
        rate = 1 / (_MOVE_FACTOR * median_low(state.shard_s for state in states))
        delays = self._manager.launches.estimate_delays()
        return {index: Throughput(delay_s, rate) for index, delay_s in enumerate(delays)}

    def _start_on_worker(self, task: Task, worker: Worker, ranking: CpuSetRanking) -> None:
        if (state := ranking.find_state(worker.cpu_set)) and worker in state.idle:
            state.take_worker(self._scheduler.estimate_work(task), worker)
            ranking.update_state(state)
        self._scheduler.start_attempt(task, worker)

    def _start_shards(
        self,
        tasks: list[Task],
        ranking: CpuSetRanking,
        states: list[CpuSetState],
        launch_indices: list[int],
    ) -> int:
        """Divide `tasks` among `states` and launches, and return the number of started shards.

        `tasks` are all tasks without an earlier attempt, or one with.
        """
        if not (tasks and ranking.has_spare):
            return 0
        launches, started_count = ranking.launches, 0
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
            ranking.update_state(key)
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
            queued += _GRADIENT_TRANSFER * 2 * task.needed.bit_count() / len(self._context.chunks)
        # A running total that one of its attempts cannot reach is computed again.
        if task.total and not task.total.accepts_remote_inputs:
            queued += task.total.finished_shard_count
        return state.get_throughput(work, (_REMOTE_DELAY * work + queued) * state.shard_s)

    def _move_late_attempts(self, ranking: CpuSetRanking) -> bool:
        """Return whether any attempt has been cancelled."""
        estimator, scheduler, has_moved = self._estimator, self._scheduler, False
        queued_count = _count_queued_shards(scheduler.list_queued())
        tasks = [t for t in scheduler.iterate_tasks() if t.role and t.needed and not t.is_audit]
        # These are about to move too, so the first retries must leave them spares.
        impaired = {t for t in tasks if t.role and estimator.is_in_outage(t.role.worker)}
        for task in sorted(tasks, key=scheduler.estimate_remaining_s, reverse=True):
            assert task.role
            impaired.discard(task)
            worker, remaining_s = task.role.worker, scheduler.estimate_remaining_s(task)
            factor = _MOVE_FACTOR ** min(1 + len(task.lost_workers), 32)
            limit_s = (remaining_s - estimator.timeout_s / 4) / factor
            # A move that only balances the load delays the task's next sum, so it needs free cores.
            usable = ranking.iterate_spares(needs_free_cores=not estimator.is_impaired(task.role))
            throughputs = [self._get_throughput(s, task) for s in islice(usable, len(task.indices))]
            has_spare = _estimate_end_s(throughputs, len(task.indices)) < limit_s
            if (
                ranking.has_spare
                and not has_spare
                and (supplied := self._find_supplied_spare(task.role, factor, ranking))
            ):
                self._cancel_attempt(task.role, remaining_s, ranking)
                self._start_on_worker(task, supplied, ranking)
                has_moved = True
                continue
            if has_spare or (estimator.is_silent(worker) and task.parents):
                if estimator.is_slow_again(worker):
                    self._manager.replace_worker(worker)
            elif not (
                self._estimate_replacement_s(task.role) < limit_s
                and self._manager.replace_worker(worker)
            ):
                continue
            self._cancel_attempt(task.role, remaining_s, ranking)
            has_moved = True
            queued_count += len(task.indices)
            queued_count -= self._start_retry(task, ranking, queued_count + len(impaired))
        return has_moved

    def _cancel_attempt(self, attempt: Attempt, remaining_s: float, ranking: CpuSetRanking) -> None:
        fields = self._estimator.describe_worker(attempt.worker)
        self._step.record_event("move", attempt.worker, remaining_s=remaining_s, **fields)
        self._scheduler.fail_attempt(attempt)
        if previous := ranking.find_state(attempt.worker.cpu_set):
            ranking.remove_state(previous)
            workers = list(filter(self._manager.ready.__contains__, previous.workers))
            delays = {worker: previous.idle_delays[worker] for worker in previous.idle}
            for state in create_states(self._estimator, workers, self._step.step_id.step, delays):
                ranking.update_state(state)

    def _find_supplied_spare(
        self, attempt: Attempt, factor: float, ranking: CpuSetRanking
    ) -> Worker | None:
        """For an attempt that waits for weights, return a spare that has all and ends it sooner.

        The attempt is expected to wait as long again. A spare without weights may share its cause.
        If the cap holds only a window of them, a spare's finished attempt shows its own wait.
        """
        task, scheduler = attempt.task, self._scheduler
        delay_s = attempt.weight_wait_s - _WEIGHT_WAIT_TIMEOUTS * self._estimator.timeout_s
        if delay_s <= 0 or not attempt.worker.report.requested_weights:
            return None
        for spare in ranking.iterate_spares():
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
