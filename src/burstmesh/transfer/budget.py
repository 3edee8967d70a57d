"""A worker's memory plan, and the one account from which all of its sums are allocated."""

import math
import threading
from collections.abc import Callable
from enum import Enum

import msgspec

TOTAL_TABLE_COUNT = 2
"""The totals that one segment holds at once: one may open while another is being sent."""
_MAX_TOTAL_BYTES_PER_VALUE = 4
_MIN_AGGREGATOR_NODES = 4


class MemoryPlan(msgspec.Struct, frozen=True, kw_only=True):
    """Byte budgets whose sum is at most the cap."""

    max_shards: int
    """The most shards in one task."""
    max_shards_without_recomputation: int
    """The most shards in a task that keeps all inner activations; may be 0."""
    max_nodes: int
    """The most reduction nodes for which `reserved_bytes` has room."""
    max_threads: int = 1
    """The most threads of one attempt. Their stacks and workspaces are within the budgets."""
    keeps_weights: bool
    """Whether `weight_bytes` holds every weight buffer at once."""
    only_verifies_weights: bool = False
    """The process maps its host's chunks only while it hashes them, and never receives any."""
    weight_bytes: int
    """Resident weight buffers, shared or not: at least the largest stage and two further chunks."""
    relay_bytes: int
    """What a relay keeps for others: deltas, or a stripe of the weights if not all of them fit."""
    fetch_bytes: int
    """Weights that have been requested and are not decoded yet."""
    checkpoint_bytes: int
    """Boundary values: the running attempt's, and with the rest other workers'."""
    boundary_size: int = 0
    """The bytes of the largest boundary."""
    sum_bytes: int
    """Sums that await a merge or an acknowledgement. Attempts also use their freed activations."""
    reserved_bytes: int
    """The earliest chunk of the running attempt and of each node, at its largest possible size."""
    arena_bytes: int
    """The executor's workspace and activations."""
    accumulation_bytes: int
    """The open stage's packed sums while further shards are added."""
    overhead_bytes: int
    """The idle process, sockets, temporaries of the engine and the codec, and allocator slack."""
    total_bytes: int = 0
    """The segment of the host's totals (`transfer.host_total`)."""
    smaller_plan: "MemoryPlan | None" = None
    """The plan for after a memory kill, since a custom model's measurement can miss a branch."""

    @property
    def attempt_checkpoint_bytes(self) -> int:
        """A retry advances only if it loads a gradient and an activation, and saves a boundary."""
        required_bytes = min(self.checkpoint_bytes, 3 * self.boundary_size)
        return max(self.checkpoint_bytes // 2, required_bytes) if self.max_shards else 0

    @property
    def held_checkpoint_bytes(self) -> int:
        """The budget for other workers' boundary values."""
        return self.checkpoint_bytes - self.attempt_checkpoint_bytes

    @property
    def node_bytes(self) -> int:
        """Each node's part of `reserved_bytes`: two chunks at their largest possible size."""
        return 2 * self.reserved_bytes // (2 * self.max_nodes + 1)

    def get_sum_capacity(self, has_all_weights: bool) -> int:
        """An aggregator that has nothing to fetch uses that budget for sums."""
        idle_bytes = min(self.fetch_bytes, self.weight_bytes // 5)
        is_lent = has_all_weights and self.keeps_weights and not self.max_shards
        return self.sum_bytes + is_lent * idle_bytes

    def get_total_capacity(self) -> int:
        """Return the part of `total_bytes` that the tables' reserves leave."""
        return max(0, self.total_bytes - TOTAL_TABLE_COUNT * self.node_bytes)

    def get_budgets(self) -> dict[str, int]:
        fields = msgspec.structs.asdict(self)
        return {name: value for name, value in fields.items() if name.endswith("_bytes")}

    def convert_for_aggregator(self) -> "MemoryPlan":
        """Return the plan of a process that gives the executor's budgets to other workers."""
        checkpoint_bytes = self.arena_bytes // 12
        # With this, a relay keeps the deltas of all stripes, and can take over any of them.
        missing_delta_bytes = max(0, self.weight_bytes // 3 - self.relay_bytes) * self.keeps_weights
        delta_bytes = min(missing_delta_bytes, self.arena_bytes // 4)
        free_bytes = self.arena_bytes - checkpoint_bytes - delta_bytes + self.accumulation_bytes
        # A relay's requests must cover a round trip through the busy event loop of its peer.
        fetch_bytes = min(7 * self.fetch_bytes, free_bytes // 4)
        free_bytes -= fetch_bytes
        node_bytes = self.node_bytes
        added_nodes = min(3 * self.max_nodes, free_bytes // 4 // node_bytes)
        return msgspec.structs.replace(
            self,
            max_shards=0,
            max_nodes=self.max_nodes + added_nodes,
            reserved_bytes=self.reserved_bytes + added_nodes * node_bytes,
            sum_bytes=self.sum_bytes + free_bytes - added_nodes * node_bytes,
            checkpoint_bytes=self.checkpoint_bytes + checkpoint_bytes,
            relay_bytes=self.relay_bytes + delta_bytes,
            fetch_bytes=self.fetch_bytes + fetch_bytes,
            arena_bytes=0,
            accumulation_bytes=0,
        )

    def add_totals(self, value_count: int) -> "MemoryPlan":
        """Return the plan of an aggregator with a segment of totals, if it has the memory.

        Each table has a node's reserve. That comes from spare nodes, from what the totals leave of
        the sums' budget, and from the boundaries' budget. An eighth of the sums' budget remains.
        """
        spare_count = min(TOTAL_TABLE_COUNT, max(0, self.max_nodes - _MIN_AGGREGATOR_NODES))
        lacking_bytes = (TOTAL_TABLE_COUNT - spare_count) * self.node_bytes
        target_bytes = _MAX_TOTAL_BYTES_PER_VALUE * value_count + self.node_bytes + lacking_bytes
        sum_bytes = min(target_bytes, self.sum_bytes, 7 * self.get_sum_capacity(True) // 8)
        checkpoint_bytes = min(target_bytes - sum_bytes, lacking_bytes, self.checkpoint_bytes)
        if self.max_nodes < 2 or sum_bytes + checkpoint_bytes <= lacking_bytes:
            return self
        return msgspec.structs.replace(
            self,
            max_nodes=self.max_nodes - spare_count,
            reserved_bytes=self.reserved_bytes - spare_count * self.node_bytes,
            checkpoint_bytes=self.checkpoint_bytes - checkpoint_bytes,
            sum_bytes=self.sum_bytes - sum_bytes,
            total_bytes=sum_bytes + checkpoint_bytes + spare_count * self.node_bytes,
        )


class Priority(float, Enum):
    """The share of the capacity that an allocation may fill."""

    NORMAL = 0.75
    NEXT = 0.875
    """For the next chunks that a node can complete, so that sums far ahead cannot throttle them."""
    URGENT = 1.0
    """For the earliest chunks of a node, so that another node's totals cannot throttle them."""
    RESERVED = math.inf
    """Covered by `MemoryPlan.reserved_bytes`."""


class SumBudget:
    """Any thread may acquire. Only the event thread releases."""

    def __init__(self, capacity_bytes: int, on_release: Callable[[], None] = lambda: None) -> None:
        self.capacity_bytes = capacity_bytes
        self.used_bytes = 0
        self._on_release = on_release
        self._lock = threading.Lock()

    def try_acquire(self, byte_count: int, priority: Priority) -> bool:
        with self._lock:
            if self.used_bytes + byte_count > priority * self.capacity_bytes:
                return False
            self.used_bytes += byte_count
            return True

    def release(self, byte_count: int) -> None:
        """A negative `byte_count` accounts for a sum that has grown in a merge."""
        with self._lock:
            self.used_bytes -= byte_count
        self._on_release()
