"""Decides which weight buffers are resident, within the plan's budget."""

from burstmesh.config.run import Precision
from burstmesh.errors import ProtocolError
from burstmesh.model.layout import Layout
from burstmesh.model.weights import get_weight_bytes
from burstmesh.runtime import Buffer


class WeightCache:
    """Holds the stage in use and as many of the following ones as fit: all, if the budget allows.

    The expected order of stages is one forward pass, then one backward pass. Another order only
    costs further reads.
    """

    def __init__(self, layout: Layout, precision: Precision, budget_bytes: int) -> None:
        self.buffers: dict[int, Buffer] = {}
        self.missing: dict[int, None] = {}
        """The chunks that should be resident and are not, most urgent first."""
        self._sizes = [get_weight_bytes(chunk, precision) for chunk in layout.chunks]
        self._budget_bytes = budget_bytes
        stages = [[chunk.index for chunk in chunks] for chunks in layout.stage_chunks]
        self._visits = stages + stages[-2::-1]
        self._visit_index = 0

    def start_epoch(self) -> None:
        self.buffers = {}
        self._move_to_visit(0)

    def use_chunk(self, chunk_index: int) -> bool:
        """Note that the executor needs `chunk_index`. Return whether `missing` may have grown."""
        if chunk_index in self._visits[self._visit_index] or sum(self._sizes) <= self._budget_bytes:
            return False
        indices = [index for index, visit in enumerate(self._visits) if chunk_index in visit]
        self._move_to_visit(next((i for i in indices if i > self._visit_index), indices[0]))
        return True

    def add_chunk(self, chunk_index: int, buffer: Buffer) -> None:
        """Store one of `missing`."""
        if len(buffer) != self._sizes[chunk_index]:
            raise ProtocolError(f"weight chunk {chunk_index} has a size of {len(buffer)} bytes")
        del self.missing[chunk_index]
        self.buffers[chunk_index] = buffer

    def _move_to_visit(self, visit_index: int) -> None:
        self._visit_index = visit_index
        resident = []
        free_bytes = self._budget_bytes
        for index in dict.fromkeys(i for visit in self._visits[visit_index:] for i in visit):
            free_bytes -= self._sizes[index]
            if free_bytes < 0:
                break
            resident.append(index)
        for index in self.buffers.keys() - resident:
            del self.buffers[index]
        self.missing = {index: None for index in resident if index not in self.buffers}
