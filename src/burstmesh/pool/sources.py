"""The producers of sums in one generation. Chunk sets are bit masks of gradient indices.

A source is a logical producer that outlives workers. Its role is the process that produces its sums
at present. For every source and chunk that the peer lacks, a live node holds the source's sum, or
the source's role covers the chunk. Otherwise the role is replaced.
"""

from dataclasses import dataclass, field
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.training.partial import CheckedPartial
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.digests import hash_attempt_input
from burstmesh.transfer.messages import AttemptInput, AttemptReport, SourceReport, TotalSpec


@dataclass(eq=False)
class Role:
    role_id: int
    worker: Worker
    chunks: int

    def find_report(self) -> SourceReport | None:
        return next((r for r in self.worker.report.sources if r.role_id == self.role_id), None)

    @property
    def produced(self) -> int:
        return report.produced.mask if (report := self.find_report()) else 0

    @property
    def coverage(self) -> int:
        """The chunks that the role retains or will produce."""
        return self.chunks & ~(report.released.mask if (report := self.find_report()) else 0)


@dataclass(eq=False)
class Attempt(Role):
    """The scheduler assigns the attributes."""

    task: "Task"
    work: float
    """In units of one shard's whole forward and backward pass."""
    started_at: float
    advanced_at: float
    checkpoint_sources: tuple[Worker | None, ...]
    """The holder of earlier attempts' boundary values, if there is one. None is the peer."""
    lineage_id: int
    """The task's when the attempt started."""
    lineage: tuple[Worker, ...]
    """`worker`, and those of the earlier attempts whose boundary values it may have loaded."""
    report: AttemptReport | None = None
    thread_count: int = 1
    inlet: Role | None = None
    """The node that adds its sums to its total on another host. `TotalPolicy` assigns it."""
    cost_s: float = 0.0
    """The time that one thread with a typical CPU share would have needed so far."""
    busy_s: float = 0.0
    """The worker's `Report.busy_s` at the time of `report`."""
    reported_at: float | None = None
    weight_wait_s: float = 0.0
    """The total time for which the attempt has waited for weights that it had requested."""

    @property
    def step(self) -> int:
        return self.task.assignment.step

    @property
    def remaining_work(self) -> float:
        return (1 - self.fraction) * self.work

    @property
    def fraction(self) -> float:
        return self.report.fraction if self.report else 0.0

    @property
    def state(self) -> str:
        return self.report.state if self.report else "waiting"


@dataclass(eq=False, kw_only=True)
class Source:
    """`ReductionGroups` assigns the attributes from `needed` on, and a node's `missing`."""

    input_id: int
    missing: int
    """The chunks of this source that the peer lacks."""
    needed: int
    """Those of them that no live node holds."""
    is_direct: bool = False
    """The sums go to the peer. A source with neither this nor parents has no route yet."""
    parents: list["Node"] = field(default_factory=list)
    received: dict[int, int] = field(default_factory=dict)
    """What each role of a parent has confirmed, or by its input id what a total has."""

    def acknowledge_chunk(self, gradient_index: int) -> None:
        self.missing &= ~(1 << gradient_index)


@dataclass(eq=False, kw_only=True)
class Node(Source):
    assignment: "Assignment"
    shards: ShardSet
    stripe: int
    is_local: bool
    """The node sums the tasks of one host, and belongs on that host."""
    children: list["Task | Node"] = field(default_factory=list)
    role: Role | None = None

    def list_roles(self) -> list[Role]:
        return [self.role] if self.role else []

    def list_tasks(self) -> list["Task"]:
        return [child for child in self.children if isinstance(child, Task)]


@dataclass(eq=False, kw_only=True)
class Total(Node):
    """A host's sum in its shared memory (`pool.reduction.totals`). Its role is only its sender."""

    domain: str
    spec: TotalSpec
    opened_at: float
    served_at: float
    computing_at: float
    """When it last had a responsive sender, and when its assignment's totals had an attempt."""
    is_open: bool = True
    """It takes further tasks, and sends nothing."""
    is_lost: bool = False
    accepts_remote_inputs: bool = True

    @classmethod
    def create_empty(
        cls, assignment: "Assignment", domain: str, spec: TotalSpec, now: float
    ) -> "Total":
        return cls(
            input_id=spec.total_id,
            missing=assignment.incomplete,
            needed=assignment.incomplete,
            assignment=assignment,
            shards=ShardSet(),
            stripe=-1,
            is_local=True,
            domain=domain,
            spec=spec,
            opened_at=now,
            served_at=now,
            computing_at=now,
        )

    @property
    def finished_shard_count(self) -> int:
        return sum(len(task.indices) for task in self.list_tasks() if not task.needed)

    def list_roles(self) -> list[Role]:
        attempts = (task.role for task in self.list_tasks() if task.role)
        return [role for role in (self.role, *(attempt.inlet for attempt in attempts)) if role]


@dataclass(eq=False, kw_only=True)
class Task(Source):
    """Consecutive shards. A task has at most one attempt, and is only ever split.

    Only its methods assign `missing`, `checkpoint_holders` and `checkpoint_stage`.
    """

    assignment: "Assignment"
    indices: range
    lineage_id: int
    """An attempt loads only the boundary values that were saved under this id."""
    role: Attempt | None = None
    lost_workers: tuple[Worker, ...] = ()
    """The workers of the earlier attempts."""
    checkpoint_holders: tuple[Worker | None, ...] = ()
    checkpoint_stage: int | None = None
    """The lowest stage whose input gradient the holder has."""
    is_part: bool = False
    """Another task has the earlier chunks of these shards."""
    is_audit: bool = False
    """It is a repetition, and returns only its terms."""
    is_awaited: bool = True
    """False for a sample, and for a duplicate on a quarantined host."""
    has_failed: bool = False
    """Its gradient was not finite. It gets no further attempt while an audit decides why."""

    @cached_property
    def shards(self) -> ShardSet:
        return ShardSet.from_range(self.indices.start, self.indices.stop)

    @property
    def total(self) -> Total | None:
        return self.parents[0] if self.parents and isinstance(self.parents[0], Total) else None

    @property
    def death_count(self) -> int:
        """The earlier attempts whose workers have left the pool. The others have only moved."""
        return sum(worker.link.close_reason is not None for worker in self.lost_workers)

    def restrict_chunks(self, mask: int) -> None:
        self.missing, self.needed = self.missing & mask, self.needed & mask

    def set_checkpoint_holders(self, holders: tuple[Worker | None, ...]) -> None:
        """A new holder has no boundary values yet."""
        if holders != self.checkpoint_holders:
            self.checkpoint_holders, self.checkpoint_stage = holders, None

    def confirm_checkpoint(self, stage_index: int) -> None:
        self.checkpoint_stage = min(stage_index, self.checkpoint_stage or stage_index)


@dataclass(eq=False)
class Assignment:
    node_id: int
    indices: range
    tokens: NDArray[np.int32]
    undelivered: int
    step: int
    tasks: list[Task] = field(default_factory=list)
    attempts: list[Attempt] = field(default_factory=list)
    """Ended ones included."""
    totals: dict[int, CheckedPartial] = field(default_factory=dict)
    """The undelivered ones, by gradient index."""
    gradient_indices: int = field(init=False)
    """All chunks of the assignment."""
    incomplete: int = field(init=False)
    """The chunks of `undelivered` that `totals` lacks."""
    is_rejected: bool = False
    """Some total may be wrong, so all must be computed again."""

    def __post_init__(self) -> None:
        self.gradient_indices = self.incomplete = self.undelivered

    def create_task(self, input_id: int) -> Task:
        """Return a task with all shards."""
        return Task(
            input_id=input_id,
            lineage_id=self.node_id,
            missing=self.gradient_indices,
            needed=self.gradient_indices,
            assignment=self,
            indices=self.indices,
        )

    def get_tokens(self, indices: range) -> NDArray[np.int32]:
        return self.tokens[indices.start - self.indices.start : indices.stop - self.indices.start]

    def build_input(
        self,
        context: PoolContext,
        indices: range,
        checkpoint_addresses: tuple[str | None, ...],
        lineage_id: int,
    ) -> AttemptInput:
        step, tokens = self.step, self.get_tokens(indices).astype("<i4").tobytes()
        settings = context.run.get_shard_settings(step)
        shards = ShardSet.from_range(indices.start, indices.stop)
        digest = hash_attempt_input(step, settings, shards, tokens)
        return AttemptInput(tokens, checkpoint_addresses, settings, digest, lineage_id)
