"""Selects the weight chunks that an attempt needs next, if not all of them fit."""

from collections.abc import Collection, Sequence

from burstmesh.model.layout import Layout
from burstmesh.transfer.messages import BoundaryKey


class WeightWindow:
    """Holds the stage in use and as many of the following ones as fit.

    The expected order of stages is one forward pass, then one backward pass. Another order only
    costs further reads.
    """

    def __init__(self, layout: Layout, sizes: Sequence[int], budget_bytes: int) -> None:
        self._sizes = sizes
        self._budget_bytes = budget_bytes
        stages = [[chunk.index for chunk in chunks] for chunks in layout.stage_chunks]
        self._visits = stages + stages[-2::-1]
        self.visit_index = 0

    def start_pass(self) -> None:
        self.visit_index = 0

    def resume_pass(self, checkpoint: Collection[BoundaryKey]) -> None:
        """Start at the first visit that an attempt with the boundaries `checkpoint` needs."""
        indices = (
            stage_index if kind == "activation" else len(self._visits) - stage_index
            for _, kind, stage_index in checkpoint
        )
        self.visit_index = min(max(indices, default=0), len(self._visits) - 1)

    def use_chunk(self, chunk_index: int) -> bool:
        """Note that the executor needs `chunk_index`. Return whether it begins another stage."""
        if chunk_index in self._visits[self.visit_index]:
            return False
        indices = [index for index, visit in enumerate(self._visits) if chunk_index in visit]
        self.visit_index = next((i for i in indices if i > self.visit_index), indices[0])
        return True

    def list_chunks(self) -> list[int]:
        """Return the chunks to hold, most urgent first."""
        chunks, free_bytes = [], self._budget_bytes
        for index in dict.fromkeys(i for visit in self._visits[self.visit_index :] for i in visit):
            free_bytes -= self._sizes[index]
            if free_bytes < 0:
                break
            chunks.append(index)
        return chunks
