"""One tree of relays for each stripe of the chunks that a set of receivers needs.

A relay forwards only its own stripe, to about as many workers as there are stripes, so it sends
about what it receives. The peer sends each chunk once.
"""

import math
from collections import Counter

from burstmesh.pool.context import Worker


class StripeTrees:
    def __init__(self) -> None:
        self.relays: list[Worker] = []
        """Relay i forwards stripe i % stripe count. Its source in that stripe is an earlier one."""
        self.stripes: dict[Worker, int] = {}
        self.sources: dict[Worker, list[Worker | None]] = {}
        """Each receiver's source for each stripe. None is the peer."""

    def update_workers(
        self, receivers: list[Worker], relays: list[Worker], max_count: int, keeps_weights: bool
    ) -> None:
        """With `keeps_weights`, a relay has the memory for a stripe of any size."""
        self._replace_relays(relays, max_count)
        count = max(1, min(max_count, len(relays))) if keeps_weights or not relays else max_count
        self.stripes = {relay: index % count for index, relay in enumerate(self.relays)}
        columns = [self._assign_stripe(receivers, stripe, count) for stripe in range(count)]
        self.sources = {worker: [column[worker] for column in columns] for worker in receivers}

    def _replace_relays(self, relays: list[Worker], max_count: int) -> None:
        """Fill each vacancy with the last relay of its stripe, which keeps that stripe's deltas.

        A new or the last relay takes that one's index, so the other edges stay.
        """
        current, known = set(relays), set(self.relays)
        self.relays += [relay for relay in relays if relay not in known]
        for index in reversed(range(len(self.relays))):
            if self.relays[index] not in current:
                last_index = range(index, len(self.relays), max_count)[-1]
                self.relays[index] = self.relays[last_index]
                self.relays[last_index] = self.relays[-1]
                self.relays.pop()

    def _assign_stripe(
        self, receivers: list[Worker], stripe: int, count: int
    ) -> dict[Worker, Worker | None]:
        relays = self.relays[stripe::count]
        if not relays:
            return dict.fromkeys(receivers)
        fan_out = max(count, math.ceil(len(receivers) / len(relays)))
        sources: dict[Worker, Worker | None] = {
            relay: relays[(index - 1) // count] if index else None
            for index, relay in enumerate(relays)
        }
        loads = Counter(sources.values())
        for worker in receivers:
            previous = self.sources.get(worker, [])
            source = previous[stripe] if len(previous) == count else None
            is_valid = source and self.stripes.get(source) == stripe and loads[source] < fan_out
            if is_valid and worker not in sources:
                sources[worker] = source
                loads[source] += 1
        for worker in receivers:
            if worker not in sources:
                sources[worker] = min(relays, key=loads.__getitem__)
                loads[sources[worker]] += 1
        return sources
