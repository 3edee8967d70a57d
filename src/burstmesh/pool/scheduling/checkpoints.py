"""Chooses who holds each attempt's boundary values, and how often they are saved."""

import heapq
import math
from collections import Counter
from collections.abc import Collection, Sequence

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.domains import is_same_domain
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.sources import Attempt, Task
from burstmesh.pool.topology import Topology
from burstmesh.transfer.messages import CheckpointSpec, Host

_MAX_DEATHS = 2
"""After this many in one task, every boundary goes to the peer. A task then finishes even if no
worker lives as long as one shard takes."""


def _saves_every_boundary(topology: Topology, estimator: Estimator, attempt: Attempt) -> bool:
    """A small pool whose workers die young does not wait for the deaths in each task."""
    is_exposed = estimator.has_short_lifetimes and topology.is_small(attempt.worker)
    return is_exposed or attempt.task.death_count >= _MAX_DEATHS


class _HolderQueue:
    """Finds the least loaded of `candidates`. The caller may only increase `loads`."""

    def __init__(
        self,
        candidates: Collection[Worker],
        loads: Counter[Worker | None],
        running: Collection[Worker],
    ) -> None:
        self._workers = list(candidates)
        self._loads = loads
        self._running = running
        self._heap = sorted(map(self._rank_worker, range(len(self._workers))))
        self._unserved: set[tuple[Host, str, bool]] = set()

    def find_remote(self, worker: Worker) -> Worker | None:
        """Return one outside the failure domain of `worker`, or else outside its machine."""
        return self._find_holder(worker, True) or self._find_holder(worker, False)

    def _find_holder(self, worker: Worker, needs_other_domain: bool) -> Worker | None:
        key, holder, visited = (worker.host, worker.memory_domain, needs_other_domain), None, []
        while self._heap and not (holder or key in self._unserved):
            if self._heap[0] != (rank := self._rank_worker(self._heap[0][-1])):
                heapq.heapreplace(self._heap, rank)
                continue
            visited.append(heapq.heappop(self._heap))
            other = self._workers[rank[-1]]
            is_remote = other.machine_id != worker.machine_id
            if needs_other_domain:
                is_remote = not is_same_domain(other.host, worker.host)
            holder = other if is_remote and other.memory_domain != worker.memory_domain else None
        for rank in visited:
            heapq.heappush(self._heap, rank)
        if not holder:
            self._unserved.add(key)
        return holder

    def _rank_worker(self, index: int) -> tuple[float, bool, int]:
        worker = self._workers[index]
        load = (self._loads[worker] + 1) / worker.plan.checkpoint_bytes
        return load, worker in self._running, index


def assign_holders(
    context: PoolContext, topology: Topology, estimator: Estimator, tasks: Sequence[Task]
) -> None:
    """Give each running task a holder.

    A host's aggregator process holds the boundaries of first attempts, which saves a third of the
    host's traffic. If the whole host is lost, threads elsewhere repeat its shards in a few seconds.
    All other attempts get a holder on another host.
    """
    if context.config.checkpoint_interval_s == math.inf:
        return
    loads = Counter(holder for task in tasks for holder in task.checkpoint_holders)
    candidates = {
        worker: None
        for worker in topology.servers
        if topology.is_listening(worker)
        and worker.plan.held_checkpoint_bytes >= worker.plan.boundary_size
    }
    local = {
        worker.memory_domain: worker
        for worker in topology.servers
        if worker.registration.is_aggregator and context.plan.max_threads > 1
    }
    queue = _HolderQueue(candidates, loads, estimator.running)
    for task in tasks:
        if (
            not task.role
            or task.role.state == "finished"
            or (task.is_audit and not task.lost_workers)
        ):
            continue
        worker, holder = task.role.worker, None
        if not (
            _saves_every_boundary(topology, estimator, task.role) or topology.is_direct(worker)
        ):
            aggregator = None if task.lost_workers else local.get(worker.memory_domain)
            current = task.checkpoint_holders[0] if task.checkpoint_holders else None
            if current and (current in candidates or current is aggregator):
                continue
            needs_remote = not (aggregator or topology.is_isolated(worker))
            holder = queue.find_remote(worker) if needs_remote else aggregator
        # The peer's link cannot carry the boundaries of a large pool.
        is_affordable = holder or task.lost_workers or topology.is_small(task.role.worker)
        holders = (holder,) if is_affordable else ()
        if holders != task.checkpoint_holders:
            task.set_checkpoint_holders(holders)
            loads[holder] += len(task.indices)


def build_checkpoint_spec(
    context: PoolContext,
    topology: Topology,
    estimator: Estimator,
    attempt: Attempt,
    address: str | None,
) -> CheckpointSpec:
    """The best interval is proportional to the root of the speed at which a retry repeats work."""
    worker, (holder,) = attempt.worker, attempt.task.checkpoint_holders
    is_urgent = _saves_every_boundary(topology, estimator, attempt)
    is_local = (
        holder.memory_domain == worker.memory_domain if holder else topology.is_beside_peer(worker)
    )
    factor = math.sqrt(min(worker.cpu_set.core_count, context.plan.max_threads))
    interval_s = 0 if is_urgent else factor * context.config.checkpoint_interval_s
    return CheckpointSpec(address, interval_s, is_urgent, not is_local)
