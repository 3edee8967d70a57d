"""Lets a lab retract its pool's sums of a step for which no record has been proposed.

The all-reduce of each step has an epoch, and sums of different epochs never merge. A lab retracts
by incrementing it. Heartbeats relay the highest one, and a peer that learns of a higher epoch
discards its sums and finished chunks of that step and computes its shards again.
"""

from collections.abc import Collection, Mapping


class StepEpochs:
    def __init__(self, committed_step: int, is_restarted: bool) -> None:
        """With `is_restarted`, other members may hold sums of this peer's previous process."""
        self.epochs: dict[int, int] = {}
        """Those above 0, of the uncommitted steps."""
        self._committed_step = committed_step
        self._changed_steps: set[int] = set()
        self._retracted_steps: set[int] = set()
        self._inherited_steps = {committed_step + 1, committed_step + 2} if is_restarted else set()
        """The steps whose sums may have a term of any host."""

    def get_epoch(self, step: int) -> int:
        return self.epochs.get(step, 0)

    def set_committed_step(self, step: int) -> None:
        self._committed_step = step
        self.epochs = {s: epoch for s, epoch in self.epochs.items() if s > step}

    def select_doubted_steps(self, delivered_steps: Collection[int]) -> list[int]:
        """Return the uncommitted steps that an accusation of a host puts in doubt.

        `delivered_steps` are those to which the host has contributed in this process.
        """
        steps, self._inherited_steps = self._inherited_steps.union(delivered_steps), set()
        return sorted(step for step in steps if step > self._committed_step)

    def request_retraction(self, step: int) -> None:
        """The epoch changes only in `take_changed_steps`, so no doubted sum gets the new one."""
        self._retracted_steps.add(step)

    def merge_epochs(self, epochs: Mapping[int, int]) -> bool:
        """Return whether an epoch has changed."""
        higher = {
            step: epoch
            for step, epoch in epochs.items()
            if step > self._committed_step and epoch > self.get_epoch(step)
        }
        self.epochs = self.epochs | higher
        self._changed_steps.update(higher)
        return bool(higher)

    def take_changed_steps(self) -> list[int]:
        """Return the steps with a new epoch. The caller drops their sums in the same event."""
        self.merge_epochs({step: self.get_epoch(step) + 1 for step in self._retracted_steps})
        steps, self._changed_steps, self._retracted_steps = self._changed_steps, set(), set()
        return sorted(step for step in steps if step > self._committed_step)
