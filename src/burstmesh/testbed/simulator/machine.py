"""A simulated machine: the cores, the network interface and the memory that its workers share."""

import itertools
from collections import defaultdict
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field

from burstmesh.runtime import Buffer
from burstmesh.testbed.simulator.network import SharedInterface
from burstmesh.transfer.messages import CpuSet, Host
from burstmesh.transfer.shared_memory import LockKind, Segment, get_segment_name


@dataclass(eq=False)
class MachineFile:
    data: bytearray = field(default_factory=bytearray)
    locks: dict["SimulatedFile", range] = field(default_factory=dict)


class SimulatedFile:
    """Implements SharedFile for one process, which locks one range at a time."""

    def __init__(self, file: MachineFile, is_alive: Callable[[], bool]) -> None:
        self._file, self._is_alive = file, is_alive

    def get_size(self) -> int:
        return len(self._file.data)

    def allocate_pages(self, byte_count: int) -> bool:
        self._file.data = self._file.data or bytearray(byte_count)
        return True

    def map_words(self, word_count: int) -> None:
        self._words = memoryview(self._file.data)[: 8 * word_count].cast("Q")

    def copy_words(self) -> bytes:
        return bytes(self._words)

    def compare_exchange(self, word_index: int, expected: int, desired: int) -> int:
        if (word := self._words[word_index]) == expected:
            self._words[word_index] = desired
        return word

    def read_bytes(self, offset: int, byte_count: int) -> Buffer:
        return bytes(self._file.data[offset : offset + byte_count])

    def write_parts(self, offset: int, parts: Sequence[Buffer]) -> None:
        data = b"".join(parts)
        memoryview(self._file.data)[offset : offset + len(data)] = data

    def try_lock_range(self, offset: int, byte_count: int) -> bool:
        others = (r for f, r in self._file.locks.items() if f is not self and f._is_alive())
        if any(r.start < offset + byte_count and offset < r.stop for r in others):
            return False
        self._file.locks[self] = range(offset, offset + byte_count)
        return True

    def unlock_range(self, offset: int, byte_count: int) -> None:
        del self._file.locks[self]


class Machine:
    def __init__(self, name: str, core_count: int, cost_factor: float = 1.0) -> None:
        self.name = name
        self.host = Host(name, name)
        """What its processes report. Machines may be given equal names and boot ids."""
        self.cpu_set = CpuSet(name, core_count)
        self.core_count = core_count
        self.beacons: dict[str, Callable[[], bool]] = {}
        """With whether the owner is alive."""
        self.cost_factor = cost_factor
        """The CPU time of any work here, relative to a typical machine."""
        self.interface = SharedInterface()
        self.demands: dict[str, Callable[[], float]] = {}
        """For each live worker, the cores that it would use now."""
        self.segments: dict[str, tuple[bytearray, Callable[[], bool]]] = {}
        """By name, with whether the owner is alive."""
        self.locks: defaultdict[str, dict[str, LockKind]] = defaultdict(dict)
        """By segment name and beacon."""
        self.segment_ids = itertools.count()
        self.files: dict[str, MachineFile] = {}
        """The segments of totals that the machine's pilot holds, by location."""

    def get_contention(self) -> float:
        return max(1.0, self.get_demand() / self.core_count)

    def get_demand(self) -> float:
        return sum(get_demand() for get_demand in self.demands.values())


class SimulatedMemory:
    """Implements SharedMemory for one process. A location is valid while its process lives."""

    def __init__(
        self, machine: Machine, is_alive: Callable[[], bool], can_map: bool = True
    ) -> None:
        self.host = machine.host
        self.beacon = f"{machine.name}/{len(machine.beacons)}"
        machine.beacons[self.beacon] = is_alive
        self._machine = machine
        self._is_alive = is_alive
        self._can_map = can_map

    def can_reach(self, beacon: str) -> bool:
        return beacon in self._machine.beacons and self._machine.beacons[beacon]()

    def create_segment(self, byte_count: int, prefix: str = "") -> Segment:
        name = f"{prefix}{self._machine.name}-{next(self._machine.segment_ids)}"
        memory = bytearray(byte_count)
        self._machine.segments[name] = (memory, self._is_alive)
        return Segment(f"{self.beacon} {name}", memoryview(memory))

    def open_segment(self, location: str, byte_count: int) -> Segment | None:
        name = get_segment_name(location)
        if not (self._can_map and self.can_reach(location.removesuffix(f" {name}"))):
            return None
        memory, _ = self._machine.segments[name]
        return Segment(f"{self.beacon} {name}", memoryview(memory).toreadonly())

    def open_file(self, location: str) -> SimulatedFile | None:
        file = self._machine.files.get(location) if self._can_map else None
        return SimulatedFile(file, self._is_alive) if file else None

    def try_lock(self, segment: Segment, kind: LockKind) -> bool:
        locks = self._machine.locks[segment.name]
        others = [k for b, k in locks.items() if b != self.beacon and self.can_reach(b)]
        if others and "exclusive" in (kind, *others):
            return False
        locks[self.beacon] = kind
        return True

    def release_lock(self, segment: Segment) -> None:
        self._machine.locks[segment.name].pop(self.beacon, None)

    def unmap_range(self, segment: Segment, start: int, stop: int) -> None:
        pass

    def allocate_range(self, segment: Segment, start: int, stop: int) -> None:
        pass

    def clear_segment(self, segment: Segment) -> None:
        segment.memory[:] = bytes(len(segment.memory))
