"""Chooses each worker's sources of weights.

One process of each host receives the weights from trees of relays, and the host's other workers
read from its shared memory. The weight caches with the same stripe have trees of their own.
"""

import functools
from collections import defaultdict
from collections.abc import Collection, Iterator, Sequence

from msgspec.structs import replace

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.flows import Backlog, Transfer
from burstmesh.pool.topology import Topology
from burstmesh.pool.weights.bases import HostBases
from burstmesh.pool.weights.stripe_trees import StripeTrees
from burstmesh.training.shards import ChunkSet
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.transfer.messages import Stripe, WeightSpec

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
        self._trees: defaultdict[Stripe | None, StripeTrees] = defaultdict(StripeTrees)
        """By the stripe that their receivers cache."""
        self._stripes: dict[Worker, int] = {}
        self._sources: dict[Worker, list[Worker | None]] = {}
        self._bases: dict[int, HostBases] = {}
        self._inputs: tuple[object, ...] = ()
        self._masks: dict[tuple[int, int], int] = {}

    def update_workers(self, workers: Collection[Worker]) -> None:
        topology, self._max_stripe_count = self._topology, self._count_stripes(self._context.plan)
        self._bases = {g: topology.find_bases(g) for g in {w.generation for w in workers}}
        fixed = {worker: self._find_fixed_sources(worker) for worker in workers}
        receivers = [worker for worker, sources in fixed.items() if sources is None]
        relays = topology.select_relays(
            w for w in receivers if w.plan.keeps_weights or not w.registration.maps_caches
        )
        if (fixed, relays) == self._inputs:
            return
        self._inputs, self._stripes = (fixed, relays), {}
        self._sources = {worker: sources or [] for worker, sources in fixed.items()}
        cached_stripes = [*self._trees, *(self._get_stripe(w) for w in receivers)]
        for cached in dict.fromkeys(cached_stripes):
            self._update_trees(
                cached,
                [worker for worker in receivers if self._get_stripe(worker) == cached],
                [worker for worker in relays if self._get_stripe(worker) == cached],
            )

    def build_spec(self, worker: Worker) -> WeightSpec:
        find_address = self._topology.find_address
        sources = (find_address(worker, s) if s else None for s in self._sources[worker])
        spec, report = WeightSpec(tuple(sources), self._stripes.get(worker)), worker.report
        is_complete = report.generation == worker.generation and not report.requested_weights
        is_owner = self._topology.owners.get(worker.memory_domain, worker) is worker
        is_owner |= bool(self._get_stripe(worker))
        is_owner &= not (
            self._topology.maps_peer_weights(worker) or worker.plan.only_verifies_weights
        )
        if not (is_owner and worker.plan.keeps_weights) or (is_complete and report.held_weights):
            return spec
        bases = self._bases[worker.generation]
        return replace(
            spec,
            base_locations=bases.list_locations(worker),
            awaits_bases=bases.is_incomplete(worker),
            is_on_demand=self._topology.is_on_demand(worker),
        )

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

    def _find_fixed_sources(self, worker: Worker) -> list[Worker | None] | None:
        """Return None if `worker` receives from the trees."""
        topology, context = self._topology, self._context
        is_local = topology.is_beside_peer(worker) and context.config.topology == "auto"
        is_direct = is_local or topology.is_direct(worker)
        if self._get_stripe(worker):
            is_used = not is_direct and worker in topology.caches.get(worker.memory_domain, ())
            return [] if not is_used else [None] if topology.is_isolated(worker) else None
        if not is_direct and (caches := topology.caches.get(worker.memory_domain)):
            return [] if worker.registration.is_aggregator else caches
        if is_direct or not self._max_stripe_count:
            return [None]
        owner = topology.owners.get(worker.memory_domain, worker)
        if owner is not worker and context.plan.keeps_weights:
            return [owner]
        if worker.plan.only_verifies_weights:
            return []
        return [None] if topology.is_isolated(worker) or topology.is_on_demand(worker) else None

    def _update_trees(
        self, cached: Stripe | None, receivers: list[Worker], relays: list[Worker]
    ) -> None:
        """The stripes of the trees divide the stripe `cached`."""
        trees, max_count = (
            self._trees[cached],
            _STRIPE_COUNTS[0] if cached else self._max_stripe_count,
        )
        keeps_weights = bool(cached) or self._context.plan.keeps_weights
        trees.update_workers(receivers, relays, max_count, keeps_weights)
        index, count = (cached.index, cached.count) if cached else (0, 1)
        self._stripes |= {relay: index + count * stripe for relay, stripe in trees.stripes.items()}
        for worker, sources in trees.sources.items():
            self._sources[worker] = [source for source in sources for _ in range(count)]

    def _get_stripe(self, worker: Worker) -> Stripe | None:
        """A cache of all weights is in the same trees as the other processes that keep them."""
        return None if self._context.plan.keeps_weights else worker.registration.cached_stripe

    def _get_mask(self, stripe: int, count: int) -> int:
        if (stripe, count) not in self._masks:
            indices = range(stripe, self._chunk_count, count)
            self._masks[stripe, count] = ChunkSet.from_indices(indices).mask
        return self._masks[stripe, count]
