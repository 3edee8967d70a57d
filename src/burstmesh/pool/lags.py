"""Detects the workers whose sums arrive late, from the lags that senders report."""

import math
from statistics import median_low

from burstmesh.pool.records import WorkerRecord
from burstmesh.pool.speed import SpeedModel
from burstmesh.pool.state import PoolState


class LagDetector:
    def __init__(self, state: PoolState, speed: SpeedModel) -> None:
        self._state = state
        self._speed = speed
        self._epoch, self._tolerance = 0, 1.0

    def mark_lagging_workers(self) -> None:
        """Mark a node's holder if most of its senders lag, and a sender if it lags alone."""
        state = self._state
        base_s = self._speed.timescale_s / 8 + 0.5
        if self._epoch != state.epoch:
            self._epoch, self._tolerance = state.epoch, math.sqrt(self._tolerance)
        nodes = [node for wave in state.waves for node in wave.nodes if node.lags]
        node_lags = {node: median_low(node.lags.values()) for node in nodes}
        usual_s = median_low(node_lags.values()) if len(nodes) > 2 else 0.0
        ratios: list[tuple[float, WorkerRecord]] = []
        for node, lag_s in node_lags.items():
            # A new holder first has to receive everything that its senders retain.
            limit_s = (base_s + 3 * usual_s) * (1 if node.replaced_at is None else 2)
            ratios.append((lag_s / limit_s, node.holder))
            ratios += [
                (own_s / (limit_s + 3 * lag_s), w) for w, own_s in node.lags.items() if own_s
            ]
        for assignment in state.assignments:
            lags = assignment.lags
            limit_s = base_s + 3 * median_low(lags.values() or [0.0])
            ratios += [(lag_s / limit_s, worker) for worker, lag_s in lags.items() if lag_s]
        for ratio, worker in sorted(ratios, key=lambda entry: -entry[0]):
            if ratio > self._tolerance and worker.is_connected and not worker.lags_sums:
                worker.lags_sums = True
                # Many lags at once mean congestion, which moving roles would only add to.
                self._tolerance *= 1.1
                state.record_event("lagging_worker", worker)
