"""Chooses between the direct and the relayed topology, and when to restart a step for that."""

from burstmesh.pool.fleet import Fleet
from burstmesh.pool.speed import SpeedModel
from burstmesh.pool.state import PoolState

_MAX_DIRECT_WORKERS = 16
_MAX_RESTART_FRACTION = 0.15
"""A step is restarted only until some attempt has done this share of its work."""


def should_relay(worker_count: int, is_link_bound: bool) -> bool:
    """Relaying costs the workers CPU time, so small pools relay only behind a slow link."""
    return worker_count > _MAX_DIRECT_WORKERS or (worker_count > 2 and is_link_bound)


class TopologyPolicy:
    def __init__(self, state: PoolState, speed: SpeedModel, fleet: Fleet) -> None:
        self._state = state
        self._speed = speed
        self._fleet = fleet
        self._epoch_worker_count = 0

    def start_epoch(self) -> None:
        self._state.is_relayed = self._prefers_relaying()
        self._epoch_worker_count = max(1, self._count_workers())

    def should_restart(self, shard_count: int) -> bool:
        """Return whether the topology or task sizes of a step just begun no longer suit the pool.

        Workers that others launch arrive unannounced, and a link shows its rate only under load.
        """
        state, worker_count = self._state, self._epoch_worker_count
        has_grown = len(state.workers) >= 1.5 * worker_count and shard_count > worker_count
        if not state.tasks or not (has_grown or self._prefers_relaying() > state.is_relayed):
            return False
        fractions = [attempt.fraction for task in state.tasks for attempt in task.attempts]
        return max(fractions, default=0.0) < _MAX_RESTART_FRACTION

    def _prefers_relaying(self) -> bool:
        if (topology := self._state.config.topology) != "auto":
            return topology == "relayed"
        return should_relay(self._count_workers(), self._speed.is_link_bound)

    def _count_workers(self) -> int:
        return len(self._state.workers) + self._fleet.launching_count
