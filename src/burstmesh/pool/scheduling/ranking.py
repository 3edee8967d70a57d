"""The CPU sets in the order in which they would end one more shard."""

import heapq
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Iterable, Iterator
from typing import NamedTuple

from burstmesh.pool.capacity import Throughput
from burstmesh.pool.scheduling.cpu_sets import CpuSetState
from burstmesh.transfer.messages import CpuSet

_CANDIDATE_COUNT = 16
"""A retry chooses among this many of the best idle sets, busy sets and launches each."""


class _Entry(NamedTuple):
    end_s: float
    set_index: int
    state: CpuSetState


class CpuSetRanking:
    """Belongs to one dispatch. Call `update_state` after each change of a state."""

    def __init__(self, states: list[CpuSetState], launches: dict[int, Throughput]) -> None:
        self.launches = launches
        self._indices = {state.cpu_set: index for index, state in enumerate(states)}
        self._spares: list[_Entry] = []
        self._busy: list[_Entry] = []
        self._underused: list[_Entry] = []
        """The spares with free cores."""
        self._entries: dict[CpuSet, tuple[_Entry, list[list[_Entry]]]] = {}
        """Each with the lists that hold it."""
        self._domain_sets: defaultdict[str, list[CpuSet]] = defaultdict(list)
        for state in states:
            self._domain_sets[state.memory_domain].append(state.cpu_set)
            self.update_state(state)

    @property
    def has_spare(self) -> bool:
        return bool(self._spares)

    def find_state(self, cpu_set: CpuSet) -> CpuSetState | None:
        return self._entries[cpu_set][0].state if cpu_set in self._entries else None

    def update_state(self, state: CpuSetState) -> None:
        self.remove_state(state)
        end_s = state.get_throughput().estimate_end_s(1)
        entry = _Entry(end_s, self._indices[state.cpu_set], state)
        lists = [self._spares if state.idle else self._busy]
        lists += [self._underused] if state.idle and state.has_free_cores else []
        for entries in lists:
            insort(entries, entry)
        self._entries[state.cpu_set] = entry, lists

    def remove_state(self, state: CpuSetState) -> None:
        if state.cpu_set in self._entries:
            entry, lists = self._entries.pop(state.cpu_set)
            for entries in lists:
                del entries[bisect_left(entries, entry[:2])]

    def iterate_spares(self, needs_free_cores: bool = False) -> Iterator[CpuSetState]:
        """Yield the sets with an idle worker, best first."""
        return (entry.state for entry in (self._underused if needs_free_cores else self._spares))

    def list_best(self, memory_domains: Iterable[str]) -> list[CpuSetState]:
        """Return the best sets and those of `memory_domains`, in their original order."""
        entries = {*self._spares[:_CANDIDATE_COUNT], *self._busy[:_CANDIDATE_COUNT]}
        for domain in memory_domains:
            cpu_sets = filter(self._entries.__contains__, self._domain_sets[domain])
            own_entries = (self._entries[cpu_set][0] for cpu_set in cpu_sets)
            entries.update(heapq.nsmallest(_CANDIDATE_COUNT, own_entries))
        return [entry.state for entry in sorted(entries, key=lambda entry: entry.set_index)]

    def list_best_launches(self) -> list[int]:
        return sorted(heapq.nsmallest(_CANDIDATE_COUNT, self.launches, self.launches.__getitem__))
