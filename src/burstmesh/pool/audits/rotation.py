"""Sets the rate of samples, and the order in which hosts and their workers get one."""

from collections.abc import Iterable
from weakref import WeakKeyDictionary

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.transfer.messages import Host

_MAX_HOST_COUNT = 4096
_IDLE_TASK_COUNT = 1.2


class SampleRotation:
    def __init__(self, context: PoolContext) -> None:
        self.was_cancelled = False
        """Whether the latest sample that has ended was cancelled."""
        self.idle_s = 0.0
        """The time from the pool's last sum to the end of its latest step with shards."""
        self._context = context
        self._credit_shards: float | None = None
        self._host_times: dict[Host, float] = {}
        self._worker_times: WeakKeyDictionary[Worker, float] = WeakKeyDictionary()
        """When each was last part of a sample, or else first seen."""

    @property
    def is_due(self) -> bool:
        return (self._credit_shards or 0) >= 1

    def can_defer_samples(self, task_s: float) -> bool:
        """Return whether a duplicate that begins after the last task is expected to finish."""
        return not self.was_cancelled and self.idle_s > _IDLE_TASK_COUNT * task_s

    def add_shards(self, step: int, shard_count: int) -> None:
        """The first credit depends on `step`, so that restarts of the peer prevent no sample."""
        rate = self._context.config.audit_fraction % 1 * shard_count
        credit = (step - 1) * rate % 1 if self._credit_shards is None else self._credit_shards
        self._credit_shards = min(credit + rate, 2 + 2 * rate)

    def get_rank(self, worker: Worker) -> tuple[float, float]:
        """The worker with the lowest rank is next."""
        now = self._context.get_time()
        host_time = self._host_times.setdefault(worker.host, now)
        return host_time, self._worker_times.setdefault(worker, now)

    def add_sample(self, shard_count: int, worker: Worker, skipped: Iterable[Worker]) -> None:
        """The hosts of `skipped` had a lower rank than `worker`, but no task."""
        self._credit_shards = (self._credit_shards or 0) - shard_count
        for other in (*skipped, worker):
            self._move_host_to_end(other.host)
        self.add_participant(worker)

    def add_participant(self, worker: Worker) -> None:
        self._move_host_to_end(worker.host)
        self._worker_times[worker] = self._context.get_time()

    def cancel_sample(self, shard_count: int, workers: Iterable[Worker]) -> None:
        """Draw `workers` next. Only the first of consecutive cancellations returns its credit."""
        if not self.was_cancelled:
            self._credit_shards = (self._credit_shards or 0) + shard_count
            for worker in workers:
                self._host_times[worker.host] = self._worker_times[worker] = float("-inf")
        self.was_cancelled = True

    def _move_host_to_end(self, host: Host) -> None:
        self._host_times.pop(host, None)
        self._host_times[host] = self._context.get_time()
        if len(self._host_times) > _MAX_HOST_COUNT:
            del self._host_times[next(iter(self._host_times))]
