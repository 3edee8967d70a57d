"""What each CPU set can take on now, and in which tasks."""

import math
from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

from burstmesh.pool.capacity import Throughput
from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.threads import SERIAL_FRACTION, get_speedup
from burstmesh.transfer.messages import MAX_TOKEN_BYTES, CpuSet

_HANDOVER_S = 0.5
"""This long before a step's attempts end, their set may start those of the next step."""


class TaskLimits(NamedTuple):
    """Shard counts of one task."""

    preferred: int
    largest: int


def get_task_limits(context: PoolContext, step: int) -> TaskLimits:
    """Prefer several shards a task only if that repeats no forward pass, or if one shard does."""
    plan, token_bytes = context.plan, 4 * (context.model.context_length + 2)
    limit = max(1, min(plan.max_shards, MAX_TOKEN_BYTES // token_bytes))
    preferred = min(limit, plan.max_shards_without_recomputation or limit)
    return TaskLimits(preferred, min(limit, preferred + (not context.overlaps_next_step(step))))


class CpuSetState:
    """A snapshot for `step`, to which the attempts of a later step yield their cores.

    `idle_delays` has what each idle worker of the pool loses before it computes.
    """

    def __init__(
        self,
        estimator: Estimator,
        workers: list[Worker],
        step: int,
        idle_delays: Mapping[Worker, float],
    ) -> None:
        cpu_set = self.cpu_set = workers[0].cpu_set
        self.workers = workers
        fast = [worker for worker in workers if not estimator.is_throttled(worker)]
        max_threads, workers = estimator.max_threads if fast else 1, fast or workers
        self.memory_domain = workers[0].memory_domain
        self.idle = sorted(filter(idle_delays.__contains__, workers), key=idle_delays.__getitem__)
        self.core_count = min(cpu_set.core_count, len(workers) * max_threads)
        self.shard_s = min(map(estimator.estimate_shard_s, workers))
        self.link_delay_s = min(map(estimator.get_link_delay_s, workers))
        works, running = estimator.get_remaining_works(cpu_set, step), estimator.running
        # A blocked attempt waits for a link, which further attempts would only load more.
        self.attempt_count = len(works)
        self.work = sum(works.values())
        threads_each = max(1, self.core_count / len(workers))
        self._speedup = self.core_count / threads_each * get_speedup(threads_each)
        self.single_shard_s = self.shard_s / get_speedup(min(self.core_count, max_threads))
        self._worker_count = len(workers)
        earlier = [a for a in works if a.step < step and a.task.is_awaited and a.state != "blocked"]
        is_ending = sum(works[a] for a in earlier) < _HANDOVER_S * self.shards_per_s
        self._earlier_count = len(earlier)
        self._earlier_thread_count = 0 if is_ending else len(earlier) * (max_threads - 1)
        """The further cores that the attempts of an earlier step can use."""
        self.idle_delays = idle_delays
        self._busy_s = min(
            (
                estimator.estimate_release_s(worker, running.get(worker))
                for worker in ([] if self.idle else workers)
            ),
            default=self.single_shard_s,
        )
        self.update_end()

    def update_end(self) -> None:
        self.end_s = self.get_throughput().estimate_end_s(1)
        """When one further shard would end."""

    @property
    def shards_per_s(self) -> float:
        return self._speedup / self.shard_s

    def get_throughput(
        self, work: float = 1.0, delay_s: float = 0.0, transfer_s: float = 0.0
    ) -> Throughput:
        """Return the estimate for further shards, each of which needs `work`.

        Their transfers overlap the work that the set already has.
        """
        rate = self.shards_per_s
        wait_s = self.idle_delays[self.idle[0]] if self.idle else self._busy_s
        # The last attempt's serial part follows the work that all cores share.
        serial_s = SERIAL_FRACTION * work * (self.shard_s - 1 / rate)
        latency_s = max(self.work / rate, wait_s) + serial_s + delay_s
        min_s = wait_s + work * self.single_shard_s + delay_s + transfer_s
        return Throughput(latency_s, rate / work, min_s)

    def choose_task_sizes(self, shard_count: int, limits: TaskLimits, is_urgent: bool) -> list[int]:
        """Return the tasks to start now, out of the set's quota of `shard_count`.

        A task starts when a core is free, or when one thread just ends it by the set's finish time.
        Until then another set can take it. If an idle set has too few workers for one round, its
        tasks take a further shard: a forward pass costs less than a further round's sums.
        """
        work, idle_count = shard_count + self.work, len(self.idle)
        size = max(1, min(limits.preferred, int(work / self.core_count)))
        task_count = math.ceil(shard_count / size)
        is_due = work <= self.core_count and not self._earlier_count
        if self._worker_count == idle_count < task_count < 2 * self.core_count:
            size, is_due = limits.largest, shard_count <= limits.largest * idle_count
        if not (is_urgent or is_due):
            free_count = self.core_count - self.attempt_count - self._earlier_thread_count
            task_count = min(task_count, max(0, free_count))
        task_count = min(task_count, idle_count)
        total = min(shard_count, task_count * size)
        return [len(range(index, total, task_count)) for index in range(task_count)]

    def reserve_cores(self, shard_count: int, is_urgent: bool) -> None:
        """Count shards that wait for this set. They leave no core for a retry's threads."""
        self.work += shard_count * is_urgent
        if shard_count:
            self.single_shard_s = self.shard_s
        self.update_end()

    def take_worker(self, work: float, worker: Worker | None = None) -> Worker:
        """Count an attempt with `work` that starts on `worker`, or on the best idle one."""
        worker = worker or self.idle[0]
        self.idle.remove(worker)
        self.attempt_count, self.work = self.attempt_count + 1, self.work + work
        self.update_end()
        return worker


def create_states(
    estimator: Estimator,
    workers: Iterable[Worker],
    step: int,
    idle_delays: Mapping[Worker, float],
) -> dict[CpuSet, CpuSetState]:
    members: defaultdict[CpuSet, list[Worker]] = defaultdict(list)
    for worker in workers:
        if not estimator.is_silent(worker):
            members[worker.cpu_set].append(worker)
    return {key: CpuSetState(estimator, group, step, idle_delays) for key, group in members.items()}
