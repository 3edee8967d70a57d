"""The results that a pool has for the shards of one task, and which of them are confirmed."""

from collections import defaultdict
from dataclasses import dataclass, field

from burstmesh.pool.audits.mismatches import Result
from burstmesh.pool.context import Worker
from burstmesh.pool.domains import Level
from burstmesh.pool.sources import Assignment, Attempt, Task


@dataclass(eq=False)
class Audit:
    """Chunk sets are bit masks of positions.

    A result depends only on its shards, so a repetition applies to every attempt at `indices`.
    """

    assignment: Assignment
    indices: range
    attempts: dict[Attempt, int] = field(default_factory=dict)
    """The attempts that compute sums, each with the totals that have its term."""
    originals: dict[int, Result] = field(default_factory=dict)
    """The terms of the totals."""
    repetitions: defaultdict[int, list[Result]] = field(default_factory=lambda: defaultdict(list))
    original_positions: int = 0
    repeated_positions: int = 0
    confirmed_positions: list[int] = field(default_factory=lambda: [0] * len(Level))
    """For each level, the originals that are confirmed at that level or a wider one."""
    disputes: dict[int, tuple[Worker, ...]] = field(default_factory=dict)
    """The workers of each undecided mismatch."""
    mismatch_level: Level = Level.NONE
    """The widest level at which results have differed."""
    failed_attempt: Attempt | None = None
    """A repetition whose gradient was out of range."""
    reason: str | None = None
    """Why the totals require a confirmation."""
    is_outlier: bool = False
    is_overdue: bool = False
    """The totals wait for a confirmation because the turn of a host has passed."""
    deferred_worker: Worker | None = None
    """Its host's turn has passed, but the confirmation follows in the background."""
    background_wait: str | None = None
    """Describes the background audit for which the totals wait."""
    is_sampled: bool = False
    task: Task | None = None

    @property
    def is_binding(self) -> bool:
        return self.is_overdue or self.reason is not None

    @property
    def running_task(self) -> Task | None:
        """The task, unless it has finished or has been dropped. It may be queued."""
        return self.task if self.task in self.assignment.audits else None

    def list_workers(self) -> list[Worker]:
        return list(dict.fromkeys(w for attempt in self.attempts for w in attempt.lineage))

    def list_disputing(self) -> list[Worker]:
        return list(dict.fromkeys(w for workers in self.disputes.values() for w in workers))

    def get_positions(self, attempt: Attempt) -> int:
        """Return the totals that have the attempt's term, or are expected to."""
        is_current = attempt.task.role is attempt or not attempt.task.missing
        return self.attempts[attempt] | (attempt.chunks & self.assignment.incomplete) * is_current

    def get_unconfirmed(self, level: Level) -> int:
        """Return the totals that have an unconfirmed term of these shards, or are expected to."""
        expected = self.original_positions
        if any(self.get_positions(a) & self.assignment.incomplete for a in self.attempts):
            expected |= self.assignment.incomplete
        disputed = sum(1 << position for position in self.disputes)
        return expected & ~self.confirmed_positions[level] | disputed

    def get_unrepeated(self, level: Level) -> int:
        """Omit the positions whose repetition awaits the original."""
        return self.get_unconfirmed(level) & ~(self.repeated_positions & ~self.original_positions)
