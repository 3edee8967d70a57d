"""What a peer has of one step that is not committed: its plan, epoch, all-reduces and repetitions.

Sums of different epochs never merge. A lab retracts its pool's sums by incrementing the epoch.
Heartbeats and chunks carry it, and a peer that learns of a higher epoch discards its sums and
finished chunks of that step. It then sends its own pool's sums again, or computes them again.
"""

from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from typing import TypeAlias

from burstmesh.mesh.all_reduce import AllReduce
from burstmesh.mesh.messages import Heartbeat, Plan, RepetitionKey, ShardRange, StepReport
from burstmesh.training.norm_summary import RepetitionResult
from burstmesh.training.partial import CheckedPartial, StepId

STREAMING_EPOCH_COUNT = 2
"""A pool that fails after its first sums starts a new epoch, so only the first ones stream."""

CreateAllReduce: TypeAlias = Callable[["MeshStep", StepId], AllReduce]


@dataclass
class OwnResults:
    """What this lab's pool has given to one all-reduce. It outlasts the pool's stay at the step."""

    computed: list[ShardRange] = field(default_factory=list)
    abandoned: set[tuple[ShardRange, bool]] = field(default_factory=set)
    """The failed assignments, with whether each is a probe."""
    forwarded_sums: dict[ShardRange, dict[int, CheckedPartial]] = field(default_factory=dict)
    """They are sent again if another lab's retraction interrupts the all-reduce."""
    weights_digest: bytes = b""

    def is_pending(self, shards: ShardRange, is_probe: bool) -> bool:
        return shards not in self.computed and (shards, is_probe) not in self.abandoned


@dataclass
class Repetition:
    """Shards that this lab's pool computes again for other members, or for its own gate."""

    requesters: set[str] = field(default_factory=set)
    expires_at: float | None = None
    """Set while the gate or another lab's sums wait for the result. Each request extends it."""
    result: RepetitionResult | None = None

    @property
    def is_required(self) -> bool:
        return self.result is None and self.expires_at is not None


class MeshStep:
    def __init__(self, number: int, create_all_reduce: CreateAllReduce) -> None:
        self.number = number
        self.plan: Plan | None = None
        self.epoch = 0
        self.has_own_sums = False
        """A sum of this lab's pool has entered this epoch."""
        self.are_own_sums_retracted = False
        """The pool must compute them again, whether or not a new epoch starts."""
        self.is_complete = False
        """Some peer has had every finished chunk of this epoch."""
        self.is_committed = False
        self.own_results: dict[StepId, OwnResults] = {}
        self.repetitions: dict[RepetitionKey, Repetition] = {}
        self._next_epoch = 0
        self._create_all_reduce = create_all_reduce
        self._all_reduces: dict[StepId, AllReduce] = {}
        """Until the previous step commits, labs may work on different candidates of its result."""

    @property
    def is_retracted(self) -> bool:
        return self._next_epoch > self.epoch

    @property
    def allows_streaming(self) -> bool:
        return self.epoch < STREAMING_EPOCH_COUNT

    @property
    def has_required_repetition(self) -> bool:
        """Whether the step waits for this lab's pool, which therefore needs its weights."""
        return any(repetition.is_required for repetition in self.repetitions.values())

    def get_all_reduce(self, step_id: StepId) -> AllReduce:
        if step_id not in self._all_reduces:
            self._all_reduces[step_id] = self._create_all_reduce(self, step_id)
            if self.plan:
                self._all_reduces[step_id].follow_plan(self.plan)
        return self._all_reduces[step_id]

    def set_plan(self, plan: Plan) -> None:
        self.plan = plan
        for all_reduce in self._all_reduces.values():
            all_reduce.follow_plan(plan)

    def request_retraction(self) -> None:
        """The epoch changes only in `start_next_epoch`, so no retracted sum gets the new one."""
        self.request_epoch(self.epoch + 1)

    def request_epoch(self, epoch: int) -> None:
        self._next_epoch = max(self._next_epoch, epoch)

    def start_next_epoch(self) -> None:
        """The caller cancels the pool's work on this step in the same event."""
        self.discard_sums()
        self.epoch = self._next_epoch
        self.has_own_sums = self.are_own_sums_retracted = self.is_complete = False

    def discard_sums(self) -> None:
        for all_reduce in self._all_reduces.values():
            all_reduce.close()
        self._all_reduces, self.own_results, self.repetitions = {}, {}, {}

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        report = heartbeat.get_step_report(self.number)
        self.request_epoch(report.epoch)
        if report.epoch != self.epoch:
            report = StepReport()
        self.is_complete |= report.is_complete
        receipts = {receipt.step_id: receipt for receipt in report.receipts}
        if not self.is_retracted:
            for step_id, all_reduce in self._all_reduces.items():
                all_reduce.handle_receipt(sender, receipts.get(step_id))

    def handle_link_close(self, name: str) -> None:
        for all_reduce in self._all_reduces.values():
            all_reduce.handle_link_close(name)

    def build_report(self, sender: str | None = None) -> StepReport:
        """With `sender`, the receipts omit the sums of other labs."""
        return StepReport(
            plan_version=self.plan.version if self.plan else None,
            epoch=self.epoch,
            receipts=tuple(a.build_receipt(sender) for a in self._all_reduces.values()),
            is_complete=self.is_complete,
        )


class OpenSteps:
    """The steps after the committed one of which this peer knows anything."""

    def __init__(self, committed_step: int, create_all_reduce: CreateAllReduce) -> None:
        self._committed_step = committed_step
        self._committed_plan: Plan | None = None
        self._create_all_reduce = create_all_reduce
        self._steps: dict[int, MeshStep] = {}

    def __iter__(self) -> Iterator[MeshStep]:
        return iter(list(self._steps.values()))

    def get_plans(self) -> dict[int, Plan]:
        """Return the plans by step, including that of the committed step."""
        plans = [self._committed_plan, *(step.plan for step in self._steps.values())]
        return {plan.step: plan for plan in plans if plan}

    def find_step(self, number: int) -> MeshStep | None:
        return self._steps.get(number)

    def get_step(self, number: int) -> MeshStep:
        if number not in self._steps:
            self._steps[number] = MeshStep(number, self._create_all_reduce)
        return self._steps[number]

    def get_all_reduce(self, step_id: StepId) -> AllReduce:
        return self.get_step(step_id.step).get_all_reduce(step_id)

    def close_steps(self, committed_step: int) -> None:
        self._committed_plan = self.get_plans().get(committed_step)
        self._committed_step = committed_step
        for number in [number for number in self._steps if number <= committed_step]:
            self._steps[number].is_committed = True
            self._steps.pop(number).discard_sums()

    def discard_work(self, first_step: int) -> None:
        """Drop the plans and sums from `first_step` on, whose settings have changed."""
        for step in self:
            if step.number >= first_step:
                step.plan = None
                step.discard_sums()

    def list_steps(self, numbers: Collection[int]) -> list[MeshStep]:
        return [self.get_step(n) for n in sorted(numbers) if n > self._committed_step]

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        for number, report in heartbeat.steps.items():
            if report.epoch and number > self._committed_step:
                self.get_step(number)
        for step in self:
            step.handle_heartbeat(sender, heartbeat)
