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


class TaskLimits(NamedTuple):
    """Shard counts of one task."""

    preferred: int
    largest: int
    has_next_step: bool = False
    """That step will use the cores which a last round leaves idle."""


def get_task_limits(context: PoolContext, step: int) -> TaskLimits:
    """Prefer several shards a task only if that repeats no forward pass, or if one shard does."""
    plan, token_bytes = context.plan, 4 * (context.model.context_length + 2)
    limit = max(1, min(plan.max_shards, MAX_TOKEN_BYTES // token_bytes))
    preferred = min(limit, plan.max_shards_without_recomputation or limit)
    has_next_step = context.overlaps_next_step(step)
    return TaskLimits(preferred, min(limit, preferred + (not has_next_step)), has_next_step)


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
        steps = [running[worker].step for worker in workers if worker in running]
        # A blocked attempt waits for a link, which further attempts would only load more.
        self.attempt_count = sum(other <= step for other in steps)
        self.later_attempt_count = len(steps) - self.attempt_count
        self._has_earlier_attempts = min(steps, default=step) < step
        self.work = sum(works.values())
        threads_each = max(1, self.core_count / len(workers))
        self._speedup = self.core_count / threads_each * get_speedup(threads_each)
        self.single_shard_s = self.shard_s / get_speedup(min(self.core_count, max_threads))
        self._worker_count = len(workers)
        self.idle_delays = idle_delays
        self._busy_s = min(
            (
                estimator.estimate_release_s(worker, running.get(worker))
                for worker in ([] if self.idle else workers)
            ),
            default=self.single_shard_s,
        )

    @property
    def has_free_cores(self) -> bool:
        """Whether half of them have no attempt of any step."""
        return 2 * (self.attempt_count + self.later_attempt_count) <= self.core_count

    @property
    def shards_per_s(self) -> float:
        return self._speedup / self.shard_s

    def get_throughput(self, work: float = 1.0, delay_s: float = 0.0) -> Throughput:
        """Return the estimate for further shards, each of which needs `work`."""
        rate = self.shards_per_s
        wait_s = self.idle_delays[self.idle[0]] if self.idle else self._busy_s
        # The last attempt's serial part follows the work that all cores share.
        serial_s = SERIAL_FRACTION * work * (self.shard_s - 1 / rate)
        latency_s = max(self.work / rate, wait_s) + serial_s + delay_s
        # However many threads it gets, a shard that waits for a worker has no time for its sums.
        single_s = self.single_shard_s if self.idle else max(self.single_shard_s, self.shard_s / 2)
        return Throughput(latency_s, rate / work, wait_s + work * single_s + delay_s)

    def choose_task_sizes(self, shard_count: int, limits: TaskLimits, is_urgent: bool) -> list[int]:
        """Return the tasks to start now, out of `shard_count` shards that this set will compute.

        About one attempt runs on each core, and the rest wait. A remainder that would not fill the
        cores again starts at once, since single threads are more efficient than several. If it
        lacks workers, it joins other tasks: a forward pass costs less than a further round's sums.
        If a next step can fill the cores, only a small remainder starts, which leaves spares.
        """
        size = max(1, min(limits.preferred, int((shard_count + self.work) / self.core_count)))
        free_count = max(0, self.core_count - self.attempt_count)
        is_remainder = shard_count < (free_count + self.core_count) * size
        if limits.has_next_step:
            is_remainder = shard_count <= (free_count + self.core_count // 4) * size
        is_last = is_urgent or (is_remainder and not self._has_earlier_attempts)
        task_count = min(len(self.idle), math.ceil(shard_count / size))
        task_count = task_count if is_last else min(task_count, free_count)
        if is_last and not (self.attempt_count or self.later_attempt_count):
            size = limits.largest if task_count == self._worker_count else limits.preferred
        total = min(shard_count, task_count * size)
        return [len(range(index, total, task_count)) for index in range(task_count)]

    def reserve_cores(self, shard_count: int, is_urgent: bool) -> None:
        """Count shards that wait for this set. They leave no core for a retry's threads."""
        self.work += shard_count * is_urgent
        if shard_count:
            self.single_shard_s = self.shard_s

    def take_worker(self, work: float, worker: Worker | None = None) -> Worker:
        """Count an attempt with `work` that starts on `worker`, or on the best idle one."""
        worker = worker or self.idle[0]
        self.idle.remove(worker)
        self.attempt_count, self.work = self.attempt_count + 1, self.work + work
        return worker


def create_states(
    estimator: Estimator,
    workers: Iterable[Worker],
    step: int,
    idle_delays: Mapping[Worker, float],
) -> list[CpuSetState]:
    members: defaultdict[CpuSet, list[Worker]] = defaultdict(list)
    for worker in workers:
        if not estimator.is_silent(worker):
            members[worker.cpu_set].append(worker)
    return [CpuSetState(estimator, group, step, idle_delays) for group in members.values()]
