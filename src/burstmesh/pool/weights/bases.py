"""Tells the process that fetches a host's weights where that host has the bases of their deltas."""

from collections import defaultdict
from collections.abc import Callable, Iterable

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.transfer.shared_memory import get_segment_name
from burstmesh.transfer.weight_segments import ALL_CHUNKS


class HostBases:
    """What the reports of `workers` say about `generation` and the previous one."""

    def __init__(
        self,
        context: PoolContext,
        generation: int,
        workers: Iterable[Worker],
        can_serve: Callable[[Worker], bool],
    ) -> None:
        self._locations: defaultdict[str, dict[str, str]] = defaultdict(dict)
        """By memory domain and segment name."""
        self._fetching_domains: set[str] = set()
        previous = generation - 1
        follows_oldest = context.open_generations[:1] == (previous,)
        for worker in workers:
            report = worker.report
            for location in report.weight_locations if report.generation >= previous else ():
                self._locations[worker.memory_domain].setdefault(
                    get_segment_name(location), location
                )
            is_owner = worker.registration.is_aggregator and worker.generation == previous
            if follows_oldest and is_owner and _is_fetching(context, worker) and can_serve(worker):
                self._fetching_domains.add(worker.memory_domain)

    def list_locations(self, worker: Worker) -> tuple[str, ...]:
        """Return those of the host's segments that `worker` has not opened."""
        known_names = set(map(get_segment_name, worker.report.weight_locations))
        locations = self._locations[worker.memory_domain]
        return tuple(location for name, location in locations.items() if name not in known_names)

    def is_incomplete(self, worker: Worker) -> bool:
        """Return whether the host is still receiving the previous generation."""
        return worker.memory_domain in self._fetching_domains


def _is_fetching(context: PoolContext, worker: Worker) -> bool:
    """The last chunks are neither requested nor held while they are decoded."""
    report, stripe = worker.report, worker.registration.cached_stripe or ALL_CHUNKS
    if worker.plan.only_verifies_weights or not worker.plan.keeps_weights:
        return False
    chunk_count = len(range(stripe.index, len(context.layout.chunks), stripe.count))
    is_incomplete = bool(report.requested_weights) or 0 < len(report.held_weights) < chunk_count
    return is_incomplete or report.generation != worker.generation
