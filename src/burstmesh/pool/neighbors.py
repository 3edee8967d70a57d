"""The graph along which workers relay weights.

It is the union of a few random cycles through the listening workers, so it is regular and its
diameter is logarithmic. A worker that joins or leaves changes one edge of each cycle, so the
other workers keep their connections.
"""

import random

from burstmesh.pool.records import WorkerRecord
from burstmesh.pool.state import PoolState

_CYCLE_COUNT = 3


class NeighborGraph:
    def __init__(self, state: PoolState) -> None:
        self._state = state
        self._cycles: list[list[WorkerRecord]] = [[] for _ in range(_CYCLE_COUNT)]
        self._listening: list[WorkerRecord] = []
        self._random = random.Random(1)

    def update_neighbors(self) -> None:
        """Bring each worker's `neighbors` up to date with the pool's workers."""
        state, now = self._state, self._state.runtime.get_time()
        listening = [worker for worker in state.workers if worker.accepts_connections(now)]
        if listening != self._listening:
            self._update_cycles(listening)
        if len(listening) < len(state.workers):
            members = set(listening)
            for worker in state.workers:
                if worker not in members:
                    self._choose_random_neighbors(worker, members)

    def _update_cycles(self, listening: list[WorkerRecord]) -> None:
        members, previous = set(listening), set(self._listening)
        self._listening = listening
        predecessors: dict[WorkerRecord, dict[WorkerRecord, None]] = {w: {} for w in listening}
        for cycle in self._cycles:
            cycle[:] = [worker for worker in cycle if worker in members]
            for worker in listening:
                if worker not in previous:
                    cycle.insert(self._random.randint(0, len(cycle)), worker)
            for index, worker in enumerate(cycle if len(cycle) > 1 else ()):
                predecessors[worker][cycle[index - 1]] = None
        for worker, neighbors in predecessors.items():
            self._set_neighbors(worker, list(neighbors))

    def _choose_random_neighbors(self, worker: WorkerRecord, members: set[WorkerRecord]) -> None:
        """A worker that only dials out is in no cycle."""
        neighbors = [other for other in worker.neighbors if other in members]
        while len(neighbors) < min(_CYCLE_COUNT, len(members)):
            if (other := self._random.choice(self._listening)) not in neighbors:
                neighbors.append(other)
        self._set_neighbors(worker, neighbors)

    def _set_neighbors(self, worker: WorkerRecord, neighbors: list[WorkerRecord]) -> None:
        if neighbors != worker.neighbors:
            worker.neighbors = neighbors
            self._state.mark_outdated(worker)
