"""What a pool tells its mesh node."""

from collections.abc import Collection
from typing import Protocol

from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.partial import CheckedPartial, StepId
from burstmesh.training.shards import ShardSet


class PoolListener(Protocol):
    def handle_pool_sum(self, partial: CheckedPartial) -> None:
        """Receive one gradient chunk's sum over exactly one assignment's shards."""

    def handle_pool_failure(self, step_id: StepId, shards: ShardSet, message: str) -> None:
        """The pool has dropped an assignment: two attempts found a gradient out of range."""

    def handle_pool_quarantine(self, host_names: str, delivered_steps: Collection[int]) -> None:
        """Hosts have been quarantined or excluded. Do not call the pool in the same event.

        The delivered sums of `delivered_steps` have terms of such a host.
        """

    def handle_pool_repetition(
        self, step_id: StepId, shards: ShardSet, result: RepetitionResult
    ) -> None:
        """Receive the result of `Pool.repeat_shards`."""

    def request_repetition(
        self, step_id: StepId, shards: ShardSet, is_required: bool, has_mismatch: bool
    ) -> bool:
        """Ask another lab for `Pool.handle_remote_repetition`. Return False if none can compute."""

    def has_other_lab(self) -> bool:
        """Return whether `request_repetition` would find a lab."""

    def handle_pool_fault(self, description: str) -> None:
        """The peer's machine is faulty. The pool has dropped all work and needs new weights."""

    def handle_pool_canary(self, step: int, answer: bytes, variant: bytes) -> None:
        """Receive the peer's canary answer. Every healthy lab with `variant` has it too."""

    def is_canary_disputed(self) -> bool:
        """Return whether other labs contradict that answer."""
