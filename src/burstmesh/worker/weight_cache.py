"""Decides which weight buffers are resident, within the plan's budget."""

from burstmesh.config.run import Precision
from burstmesh.errors import ProtocolError
from burstmesh.model.layout import Layout
from burstmesh.model.weights import get_largest_stage_bytes, get_weight_bytes
from burstmesh.runtime import Buffer


class WeightCache:
    """Holds the stage in use and as many of the following ones as fit: all, if the budget allows.

    The expected order of stages is one forward pass, then one backward pass. Another order only
    costs further reads. The space of stages that the backward pass has left can be lent to sums.
    """

    def __init__(self, layout: Layout, precision: Precision, budget_bytes: int) -> None:
        self.buffers: dict[int, Buffer] = {}
        self.held_mask = self.missing_mask = 0
        self.missing: dict[int, None] = {}
        """The chunks that should be resident and are not, most urgent first."""
        self.sizes = [get_weight_bytes(chunk, precision) for chunk in layout.chunks]
        self._budget_bytes = budget_bytes
        self._slice: list[int] = []
        self._loads_slice = False
        self._lent_bytes = self._visit_index = 0
        stages = [[chunk.index for chunk in chunks] for chunks in layout.stage_chunks]
        self._visits = stages + stages[-2::-1]
        self._upcoming = [
            list(dict.fromkeys(index for visit in self._visits[start:] for index in visit))
            for start in range(len(self._visits))
        ]
        largest_stage_bytes = get_largest_stage_bytes(layout, precision)
        self._lendable_bytes = [
            max(0, budget_bytes - max(self._count_bytes(indices), largest_stage_bytes))
            for indices in self._upcoming
        ]

    @property
    def lendable_bytes(self) -> int:
        return self._lendable_bytes[self._visit_index]

    def start_epoch(self) -> None:
        # The latest job references the old dict until another job replaces it.
        self.buffers.clear()
        self.buffers, self.held_mask, self._lent_bytes = {}, 0, 0
        self.start_pass()

    def start_pass(self) -> None:
        self._visit_index = 0
        self._select_chunks()

    def set_slice(self, chunk_indices: list[int], is_idle: bool) -> None:
        """Retain `chunk_indices` once they are resident. If `is_idle`, load them instead."""
        loads_slice = is_idle and bool(chunk_indices)
        if (chunk_indices, loads_slice) != (self._slice, self._loads_slice):
            self._slice, self._loads_slice = chunk_indices, loads_slice
            self._select_chunks()

    def use_chunk(self, chunk_index: int) -> bool:
        """Note that the executor needs `chunk_index`. Return whether it begins another stage."""
        if chunk_index in self._visits[self._visit_index]:
            return False
        indices = [index for index, visit in enumerate(self._visits) if chunk_index in visit]
        self._visit_index = next((i for i in indices if i > self._visit_index), indices[0])
        self._select_chunks()
        return True

    def lend_bytes(self, byte_count: int) -> bool:
        """Leave `byte_count` of the budget unused. Return whether that is a change."""
        byte_count = min(byte_count, self._lendable_bytes[-1])
        if byte_count == self._lent_bytes:
            return False
        self._lent_bytes = byte_count
        self._select_chunks()
        return True

    def add_chunk(self, chunk_index: int, buffer: Buffer) -> None:
        """Store one of `missing`."""
        if len(buffer) != self.sizes[chunk_index]:
            raise ProtocolError(f"weight chunk {chunk_index} has a size of {len(buffer)} bytes")
        del self.missing[chunk_index]
        self.buffers[chunk_index] = buffer
        self.held_mask |= 1 << chunk_index
        self.missing_mask &= ~(1 << chunk_index)

    def _count_bytes(self, indices: list[int]) -> int:
        return sum(self.sizes[index] for index in indices)

    def _select_chunks(self) -> None:
        resident = []
        free_bytes = self._budget_bytes - self._lent_bytes
        retained = [index for index in self._slice if index in self.buffers]
        needed = [*self._visits[self._visit_index], *retained, *self._upcoming[self._visit_index]]
        needed = self._slice if self._loads_slice else needed
        for index in dict.fromkeys([*needed, *sorted(self.buffers)]):
            free_bytes -= self.sizes[index]
            if free_bytes < 0:
                break
            resident.append(index)
        for index in self.buffers.keys() - resident:
            del self.buffers[index]
            self.held_mask &= ~(1 << index)
        self.missing = {index: None for index in resident if index not in self.buffers}
        self.missing_mask = sum(1 << index for index in self.missing)
