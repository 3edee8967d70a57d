"""Decides when a worker runs a canary, and reports a wrong answer to the peer."""

from collections.abc import Callable

from burstmesh.runtime import Link
from burstmesh.transfer.messages import CanaryMismatch, CanarySpec
from burstmesh.worker.compute import Compute


class CanaryRunner:
    """Each canary runs on the next core, and in the next region of the arena."""

    def __init__(
        self, compute: Compute | None, peer_link: Link, first_index: int, reached_beacon: str | None
    ) -> None:
        self.reached_beacon = reached_beacon
        self.passed_count = 0
        self.cpu_s = 0.0
        self._compute = compute
        self._peer_link = peer_link
        self._first_index = first_index
        self._can_start = True
        """False while a canary runs, and after a mismatch."""
        self._attempt_cpu_s = 0.0
        self._unchecked_shard_count = 0

    @property
    def is_running(self) -> bool:
        return not self._can_start

    def add_attempt(self, cpu_s: float, shard_count: int) -> None:
        self._attempt_cpu_s, self._unchecked_shard_count = self._attempt_cpu_s + cpu_s, shard_count

    def run_if_due(self, spec: CanarySpec | None, on_passed: Callable[[], None]) -> None:
        """Call this while the arena is free. At most one canary follows each shard."""
        is_allowed = self._can_start and self._unchecked_shard_count
        if spec and is_allowed and self.cpu_s < spec.cpu_share * self._attempt_cpu_s:
            self._unchecked_shard_count -= 1
            self.run_canary(spec, on_passed)

    def run_canary(self, spec: CanarySpec | None, on_passed: Callable[[], None]) -> None:
        if not (spec and self._compute):
            on_passed()
            return

        def compare_answer(answer: bytes, cpu_s: float) -> None:
            self.cpu_s += cpu_s
            if answer != spec.answer:
                self._peer_link.send(CanaryMismatch(spec, self.reached_beacon))
                return
            self.passed_count, self._can_start = self.passed_count + 1, True
            on_passed()

        if self._can_start:
            self._can_start = False
            self._compute.run_canary(spec, self._first_index + self.passed_count, compare_answer)
