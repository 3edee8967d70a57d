"""Whether a run's finite training loss has diverged (journal/loss-guard.md).

The verdict is a pure function of the committed records and the amendments, so every peer stops at
the same step. It uses the median loss of each block of BLOCK_STEPS steps, which no single batch
moves, and it is made only at the end of a block.
"""

import math
import statistics
from collections.abc import Callable
from typing import NamedTuple

from burstmesh.config.run import RunConfig
from burstmesh.training.record import StepRecord

BLOCK_STEPS = 16
HIGH_BLOCK_COUNT = 6
"""The default checkpoints reach back at least one block further."""
BASELINE_BLOCK_COUNT = 256
DEFAULT_MAX_LOSS_INCREASE = 1.0


class LossDivergence(NamedTuple):
    step: int
    lowest_loss: float
    """The lowest median of the last HIGH_BLOCK_COUNT blocks."""
    baseline_loss: float

    def __str__(self) -> str:
        increase = self.lowest_loss - self.baseline_loss
        return (
            f"the run has diverged. Its median loss has stayed at {self.lowest_loss:.3g} or more "
            f"for the {HIGH_BLOCK_COUNT * BLOCK_STEPS} steps up to step {self.step}, against "
            f"{self.baseline_loss:.3g} before. To accept that, amend the run with from_step = "
            f"{self.step + 1} and max_loss_increase = {math.ceil(2 * increase)}."
        )


class LossGuard:
    def __init__(self, read_record: Callable[[int], StepRecord | None]) -> None:
        self._read_record = read_record
        self._medians: dict[int, float] = {}
        """By block, for those that lacked no record. A lost record may be repaired later."""

    def find_divergence(self, run: RunConfig, step: int) -> LossDivergence | None:
        """Judge the committed steps up to `step`, with the amendments of the step after it."""
        block_count, remainder = divmod(step, BLOCK_STEPS)
        first_high_block = block_count - HIGH_BLOCK_COUNT
        if remainder or first_high_block < 0 or step >= run.last_step:
            return None
        amendments = [a for a in reversed(run.amendments) if a.from_step <= step + 1]
        limits = (a.max_loss_increase for a in amendments if a.max_loss_increase)
        # The losses of different mixtures or context lengths are not comparable.
        mixture_step = next((a.from_step for a in amendments if a.data or a.model), 1)
        first_block = math.ceil((mixture_step - 1) / BLOCK_STEPS)
        first_block = max(first_block, first_high_block - BASELINE_BLOCK_COUNT)
        baseline_losses = self._list_medians(range(first_block, first_high_block))
        # No mixture explains a loss above both a uniform guess's and the initial weights'.
        first_record = self._read_record(1)
        initial_loss = first_record.loss if first_record else 0.0
        untrained_loss = max(math.log(run.model.vocab_size), initial_loss)
        baseline_loss = min([untrained_loss, *baseline_losses])
        lowest_loss = min(self._list_medians(range(first_high_block, block_count)), default=0.0)
        if lowest_loss - baseline_loss <= next(limits, DEFAULT_MAX_LOSS_INCREASE):
            return None
        return LossDivergence(step, lowest_loss, baseline_loss)

    def _list_medians(self, blocks: range) -> list[float]:
        return [median for median in map(self._read_median, blocks) if median is not None]

    def _read_median(self, block: int) -> float | None:
        if block in self._medians:
            return self._medians[block]
        steps = range(block * BLOCK_STEPS + 1, (block + 1) * BLOCK_STEPS + 1)
        records = list(filter(None, map(self._read_record, steps)))
        losses = [record.loss for record in records if record.loss]  # 0: the step has no target.
        if len(records) < BLOCK_STEPS or not losses:
            return statistics.median(losses) if losses else None
        self._medians.pop(block - BASELINE_BLOCK_COUNT - HIGH_BLOCK_COUNT - 1, None)
        return self._medians.setdefault(block, statistics.median(losses))
