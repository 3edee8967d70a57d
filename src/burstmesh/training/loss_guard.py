"""Whether a run's finite training loss has diverged (journal/loss-guard.md).

The verdict is a pure function of the committed records and the amendments, so every peer stops at
the same step. It uses the median loss of each block of BLOCK_STEPS steps, which no single batch
moves, and it is made only at the end of a block. With few targets in a step, even those medians
are noisy, so the default limit is at least NOISE_FACTOR of their standard errors.
"""

import math
import statistics
from collections.abc import Callable
from itertools import pairwise
from typing import NamedTuple

from burstmesh.config.run import RunConfig
from burstmesh.training.record import StepRecord

BLOCK_STEPS = 16
HIGH_BLOCK_COUNT = 6
"""The default checkpoints reach back at least one block further."""
BASELINE_BLOCK_COUNT = 256
DEFAULT_MAX_LOSS_INCREASE = 1.0
NOISE_FACTOR = 4.0
"""The lowest of BASELINE_BLOCK_COUNT medians is about three standard errors below their mean."""


class _Block(NamedTuple):
    median: float
    standard_error: float
    """Of the median. It is estimated from successive differences, which a trend hardly changes."""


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
        self._blocks: dict[int, _Block] = {}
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
        baseline_blocks = self._list_blocks(range(first_block, first_high_block))
        # No mixture explains a loss above both a uniform guess's and the initial weights'.
        first_record = self._read_record(1)
        initial_loss = first_record.loss if first_record else 0.0
        untrained_loss = max(math.log(run.model.vocab_size), initial_loss)
        baseline_loss = min([untrained_loss, *(block.median for block in baseline_blocks)])
        high_blocks = self._list_blocks(range(first_high_block, block_count))
        lowest_loss = min((block.median for block in high_blocks), default=0.0)
        error = statistics.median([block.standard_error for block in baseline_blocks] or [0.0])
        noise = min(
            NOISE_FACTOR * error, untrained_loss + DEFAULT_MAX_LOSS_INCREASE - baseline_loss
        )
        if lowest_loss - baseline_loss <= next(limits, max(DEFAULT_MAX_LOSS_INCREASE, noise)):
            return None
        return LossDivergence(step, lowest_loss, baseline_loss)

    def _list_blocks(self, indices: range) -> list[_Block]:
        return list(filter(None, map(self._read_block, indices)))

    def _read_block(self, index: int) -> _Block | None:
        if index in self._blocks:
            return self._blocks[index]
        steps = range(index * BLOCK_STEPS + 1, (index + 1) * BLOCK_STEPS + 1)
        records = list(filter(None, map(self._read_record, steps)))
        losses = [record.loss for record in records if record.loss]  # 0: the step has no target.
        if not losses:
            return None
        # For normal noise, the median difference is 0.95 standard deviations, and the median's
        # standard error is 1.25 times the mean's.
        difference = statistics.median([abs(a - b) for a, b in pairwise(losses)] or [0.0])
        block = _Block(statistics.median(losses), 1.3 * difference / math.sqrt(len(losses)))
        if len(records) == BLOCK_STEPS:
            self._blocks.pop(index - BASELINE_BLOCK_COUNT - HIGH_BLOCK_COUNT - 1, None)
            self._blocks[index] = block
        return block
