"""Chooses each worker's sources of weights.

The chunks are divided into stripes, and each stripe has a tree of relays. A relay forwards only its
own stripe, to about as many workers as there are stripes, so it sends about what it receives. The
peer sends each chunk once. The other workers of a relay's host read from its shared memory.
"""

import functools
import math
from collections import Counter
from collections.abc import Collection, Iterator, Sequence

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.flows import Backlog, Transfer
from burstmesh.pool.topology import Topology
from burstmesh.training.shards import ChunkSet
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import WeightSpec

_STRIPE_COUNTS = range(4, 49)
"""More stripes than the first count are used if a relay has no memory for so large a stripe."""


def count_stripes(plan: MemoryPlan, sizes: Sequence[int]) -> int:
    """Return the stripe count for chunks of `sizes`, or 0 if no stripe fits a relay's memory."""
    fitting_counts = (
        count
        for count in _STRIPE_COUNTS
        if plan.keeps_weights
        or max(sum(sizes[start::count]) for start in range(count)) <= plan.relay_bytes
    )
    return min(len(sizes), next(fitting_counts, 0))


class RelayTrees:
    def __init__(self, context: PoolContext, topology: Topology, sizes: Sequence[int]) -> None:
        self._context = context
        self._topology = topology
        self._chunk_count = len(sizes)
        self._count_stripes = functools.cache(functools.partial(count_stripes, sizes=sizes))
        self._max_stripe_count = self._count_stripes(context.plan)
        self._relays: list[Worker] = []
        """Relay i forwards stripe i % stripe count. Its source in that stripe is an earlier one."""
        self._stripes: dict[Worker, int] = {}
        self._sources: dict[Worker, list[Worker | None]] = {}
        self._inputs: tuple[object, ...] = ()
        self._masks: dict[tuple[int, int], int] = {}

    def update_workers(self, workers: Collection[Worker]) -> None:
        topology, self._max_stripe_count = self._topology, self._count_stripes(self._context.plan)
        fixed = {worker: self._find_single_source(worker) for worker in workers}
        receivers = [worker for worker, sources in fixed.items() if not sources]
        relays = topology.select_relays(receivers)
        if (fixed, relays) == self._inputs:
            return
        self._inputs = (fixed, relays)
        self._replace_relays(relays)
        count = self._max_stripe_count
        if self._context.plan.keeps_weights or not relays:
            count = max(1, min(count, len(relays)))
        self._stripes = {relay: index % count for index, relay in enumerate(self._relays)}
        columns = [self._assign_stripe(receivers, stripe, count) for stripe in range(count)]
        self._sources = fixed | {w: [column[w] for column in columns] for w in receivers}

    def build_spec(self, worker: Worker) -> WeightSpec:
        find_address = self._topology.find_address
        sources = (find_address(worker, s) if s else None for s in self._sources[worker])
        return WeightSpec(tuple(sources), self._stripes.get(worker))

    def iterate_transfers(
        self, generation: int, published: int
    ) -> Iterator[tuple[Transfer, Backlog]]:
        for worker, sources in self._sources.items():
            report = worker.report
            for stripe, source in enumerate(sources if report.generation == generation else ()):
                mask = self._get_mask(stripe, len(sources))
                held = source.report.held_weights.mask if source else published
                held *= not source or source.report.generation == generation
                missing = report.requested_weights.mask & mask
                backlog = Backlog(missing & held, mask.bit_count(), missing.bit_count())
                yield Transfer("weights", stripe, worker, source), backlog

    def find_source(self, worker: Worker, chunk_index: int) -> Worker | None:
        sources = self._sources.get(worker) or [None]
        return sources[chunk_index % len(sources)]

    def _find_single_source(self, worker: Worker) -> list[Worker | None]:
        """Return the source of all chunks, or nothing if `worker` receives from the trees."""
        topology, context = self._topology, self._context
        is_local = topology.is_beside_peer(worker) and context.config.topology == "auto"
        if is_local or topology.is_direct(worker) or not self._max_stripe_count:
            return [None]
        aggregator = topology.aggregators.get(worker.memory_domain, worker)
        if aggregator is not worker and context.plan.keeps_weights:
            return [aggregator]
        return [None] if topology.is_isolated(worker) else []

    def _replace_relays(self, relays: list[Worker]) -> None:
        """Fill each vacancy with the last relay of its stripe, which keeps that stripe's deltas.

        A new or the last relay takes that one's index, so the other edges stay.
        """
        current, known = set(relays), set(self._relays)
        self._relays += [relay for relay in relays if relay not in known]
        for index in reversed(range(len(self._relays))):
            if self._relays[index] not in current:
                last_index = range(index, len(self._relays), self._max_stripe_count)[-1]
                self._relays[index] = self._relays[last_index]
                self._relays[last_index] = self._relays[-1]
                self._relays.pop()

    def _assign_stripe(
        self, receivers: list[Worker], stripe: int, count: int
    ) -> dict[Worker, Worker | None]:
        relays = self._relays[stripe::count]
        if not relays:
            return dict.fromkeys(receivers)
        fan_out = max(count, math.ceil(len(receivers) / len(relays)))
        sources: dict[Worker, Worker | None] = {
            relay: relays[(index - 1) // count] if index else None
            for index, relay in enumerate(relays)
        }
        loads = Counter(sources.values())
        for worker in receivers:
            previous = self._sources.get(worker, [])
            source = previous[stripe] if len(previous) == count else None
            is_valid = source and self._stripes.get(source) == stripe and loads[source] < fan_out
            if is_valid and worker not in sources:
                sources[worker] = source
                loads[source] += 1
        for worker in receivers:
            if worker not in sources:
                sources[worker] = min(relays, key=loads.__getitem__)
                loads[sources[worker]] += 1
        return sources

    def _get_mask(self, stripe: int, count: int) -> int:
        if (stripe, count) not in self._masks:
            indices = range(stripe, self._chunk_count, count)
            self._masks[stripe, count] = ChunkSet.from_indices(indices).mask
        return self._masks[stripe, count]
