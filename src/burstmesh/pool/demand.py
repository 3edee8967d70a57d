"""How many workers a pool has use for. Every launcher, and an autoscaler, follows this number."""

import logging
from collections import deque
from typing import NamedTuple

from burstmesh.pool.context import PoolContext

logger = logging.getLogger(__name__)

_DEMAND_STEPS = 8
_MIN_IDLE_STEPS = 3
"""New workers get shards only after the open steps, so a shorter timeout would starve the lab."""
_MAX_RETRY_FACTOR = 8
"""An idle pool launches again after at most this many idle timeouts, unless it is blocked."""


class MeshState(NamedTuple):
    step: int
    is_blocked: bool
    """No worker of this lab could advance the run, as without a majority."""
    has_workers: bool
    """Whether any reachable lab has one."""
    step_s: float = 0.0
    """The usual duration of a step, if that is known."""


class WorkerDemand:
    """Only a lab with workers gets shards, so an idle pool must predict when it would get any."""

    def __init__(self, context: PoolContext) -> None:
        self.is_idle = False
        self._context = context
        self._shard_counts: deque[int] = deque(maxlen=_DEMAND_STEPS)
        self._has_new_shards = self._was_used = False
        self._timer_started_at = context.runtime.get_time()
        self._retry_factor = 1
        self._idle_state = MeshState(0, False, False)
        """The step at which the pool became idle, and whether it has been blocked since."""

    def get_worker_count(self) -> int:
        """Allow two workers for each shard of a recent step: one to compute, one as a spare."""
        count = 0 if self.is_idle else self._context.config.workers
        if len(self._shard_counts) == _DEMAND_STEPS:
            count = min(count, 2 * max(self._shard_counts) + 2)
        return count

    def add_step(self, shard_count: int, worker_count: int) -> None:
        """A pool whose launches are queued gets few shards, which must not cancel the launches."""
        self._has_new_shards |= shard_count > 0
        if worker_count >= min(self.get_worker_count(), 2 * shard_count + 2) > 0:
            self._shard_counts.append(shard_count)
        elif self._shard_counts:
            self._shard_counts.append(max(shard_count, *self._shard_counts))

    def update_state(self, mesh: MeshState, shard_count: int, has_workers: bool) -> bool:
        """Call this about once a second. Return whether the pilots' idle timeouts restart.

        `shard_count` is the most that an open step waits for in this pool.
        """
        now, timeout_s = self._context.runtime.get_time(), self._context.config.idle_timeout_s
        if self._shard_counts:
            self._shard_counts[-1] = max(self._shard_counts[-1], shard_count)
        extension_s = (
            0.0 if mesh.is_blocked else max(0.0, _MIN_IDLE_STEPS * mesh.step_s - timeout_s)
        )
        is_used = self._has_new_shards or (shard_count > 0 and not mesh.is_blocked)
        self._has_new_shards, elapsed_s = False, now - self._timer_started_at
        if is_used:
            self._was_used, self._retry_factor = True, 1
        if self.is_idle:
            self._idle_state = mesh if mesh.is_blocked else self._idle_state
            has_advanced = mesh.step > self._idle_state.step
            is_needed = not mesh.is_blocked and (
                self._idle_state.is_blocked
                or (has_advanced and (self._was_used or not mesh.has_workers))
                or elapsed_s > self._retry_factor * timeout_s
            )
        else:  # Launches that wait in a queue hold no cores.
            is_needed = not (mesh.is_blocked or has_workers)
        if is_used or is_needed:
            if self.is_idle:
                logger.info("the pool requests workers again")
                self._was_used = is_used
            self.is_idle, self._timer_started_at = False, now
        elif not self.is_idle and elapsed_s > timeout_s + extension_s:
            logger.warning("the pool releases its workers after %.0f s without a shard", elapsed_s)
            self.is_idle, self._timer_started_at, self._idle_state = True, now, mesh
            self._retry_factor = min(2 * self._retry_factor, _MAX_RETRY_FACTOR)
        return is_used or is_needed or (not self.is_idle and elapsed_s < extension_s)
