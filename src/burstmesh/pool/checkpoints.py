"""Decides where each task's boundary values are copied, and how often."""

import math

from burstmesh.pool.records import WorkerRecord
from burstmesh.pool.speed import SpeedModel
from burstmesh.pool.state import PoolState

_PEER_CHECKPOINT_DEATHS = 3
"""After this many deaths in one task, workers are too short-lived to hold its checkpoints."""


class CheckpointPolicy:
    def __init__(self, state: PoolState, speed: SpeedModel) -> None:
        self._state = state
        self._speed = speed
        self._holder_cursor = 0

    def update_tasks(self) -> None:
        interval_s = self._state.config.checkpoint_interval_s
        has_deaths = any(task.has_repeated_deaths for task in self._state.tasks)
        is_useless = self._speed.has_short_tasks and interval_s > 0 and not has_deaths
        if not (math.isinf(interval_s) or is_useless):
            self._assign_holders()

    def _assign_holders(self) -> None:
        """Give each running task a live holder: a worker in a relayed pool, or else the peer."""
        state = self._state
        helpers: list[WorkerRecord] | None = None
        for task in state.tasks:
            holder = task.checkpoint_holder
            workers = [a.worker for a in task.attempts if a.worker.running is a]
            if task.checkpoints_on_peer or not workers:
                continue
            is_short_lived = task.death_count >= _PEER_CHECKPOINT_DEATHS
            is_usable = holder and holder.is_connected and holder.is_healthy
            if is_usable and holder not in workers and not is_short_lived:
                continue
            if helpers is None:
                helpers = state.get_helpers()
                idle = [worker for worker in helpers if not worker.attempts]
                helpers = idle if 4 * len(idle) >= len(state.tasks) else helpers
            candidates = [worker for worker in helpers if worker not in workers]
            if state.is_relayed and candidates and not is_short_lived:
                if (worker := workers[0]).checkpoint_holder not in candidates:
                    self._holder_cursor += 1
                    worker.checkpoint_holder = candidates[self._holder_cursor % len(candidates)]
                task.checkpoint_holder = worker.checkpoint_holder
            else:
                task.checkpoints_on_peer = True
            task.saved_stage = None
            state.mark_task_outdated(task)
