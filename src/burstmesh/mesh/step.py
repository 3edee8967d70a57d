"""What a peer has of one step that is not committed: its plan, epoch, holds and all-reduces.

Sums of different epochs never merge. A lab retracts its pool's sums by incrementing the epoch.
Heartbeats and chunks carry it, and a peer that learns of a higher epoch discards its sums and
finished chunks of that step. It then sends its own pool's sums again, or computes them again.
"""

import itertools
from collections.abc import Callable, Collection, Iterator
from dataclasses import dataclass, field
from typing import TypeAlias

from burstmesh.mesh.all_reduce import AllReduce
from burstmesh.mesh.holds import UNKNOWN_CONTRIBUTOR, StepHolds
from burstmesh.mesh.messages import Heartbeat, HoldId, HoldSet, Plan, ShardRange, StepReport
from burstmesh.training.partial import CheckedPartial, StepId

STREAMING_EPOCH_COUNT = 2
"""An interrupted stream starts a new epoch, so only the first ones take that risk."""
MAX_EPOCH_INCREMENT = 1 << 40

CreateAllReduce: TypeAlias = Callable[["MeshStep", StepId], AllReduce]


def _get_highest_epoch(epoch: int, holds: HoldSet) -> int:
    """Return `epoch`, or a higher one that a withdrawal in `holds` may have started elsewhere."""
    return max([epoch, *(withdrawal_epoch for _, withdrawal_epoch in holds.withdrawals)])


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


class MeshStep:
    def __init__(
        self, number: int, create_all_reduce: CreateAllReduce, hold_ids: Iterator[HoldId]
    ) -> None:
        self.number = number
        self.plan: Plan | None = None
        self.epoch = 0
        self.holds = StepHolds(hold_ids)
        self.has_own_sums = False
        """A sum of this lab's pool has entered this epoch."""
        self.has_earlier_own_sums = False
        """One has entered an earlier epoch, which the leader may still have."""
        self.are_own_sums_retracted = False
        self.open_stream_count = 0
        """This lab's assignments that have given this epoch some sums, but not their last one."""
        self.is_complete = False
        """Some peer has had every finished chunk of this epoch."""
        self.is_committed = False
        self.own_results: dict[StepId, OwnResults] = {}
        self._next_epoch = 0
        self._fresh_epoch: int | None = None
        """The latest epoch that certainly has no sum of this peer's previous process."""
        self._has_retracted_record_chunks = False
        self._reporting_names: set[str] = set()
        self._hold_ids = hold_ids
        self._create_all_reduce = create_all_reduce
        self._all_reduces: dict[StepId, AllReduce] = {}
        """Until the previous step commits, labs may work on different candidates of its result."""

    @property
    def is_retracted(self) -> bool:
        return self._next_epoch > self.epoch

    @property
    def allows_streaming(self) -> bool:
        return self.epoch < STREAMING_EPOCH_COUNT and not self.is_complete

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
        """The epoch changes only in `start_next_epoch`, so no doubted sum gets the new one."""
        self.request_epoch(self.epoch + 1)

    def retract_inherited_sums(self) -> None:
        """The previous process's epochs are unknown, so a random increment avoids all of them.

        This is repeated if a member's first heartbeat has a still higher epoch. The new epoch
        starts only once some peer finds such a sum, so a restart alone interrupts no all-reduce.
        """
        name, number = next(self._hold_ids)
        increment = 1 + number % MAX_EPOCH_INCREMENT
        self._fresh_epoch = _get_highest_epoch(self._next_epoch, self.holds.known) + increment
        self.holds.merge_withdrawals(frozenset([(name, self._fresh_epoch)]))

    def retract_record_chunks(self) -> bool:
        """Request a new epoch if a record's chunks may have outlasted a retraction. Return if so.

        This happens once, since a member that keeps the record adds its chunks to every epoch.
        """
        has_chunks = (UNKNOWN_CONTRIBUTOR, 0) in self.holds.known.contributor_ids
        if not (self.epoch and has_chunks) or self._has_retracted_record_chunks:
            return False
        self._has_retracted_record_chunks = True
        self.request_retraction()
        return True

    def request_epoch(self, epoch: int) -> None:
        self._next_epoch = max(self._next_epoch, epoch)

    def start_next_epoch(self) -> None:
        """The caller cancels the pool's work on this step in the same event."""
        self.discard_sums()
        withdrawals = self.holds.known.withdrawals
        self.epoch, self.holds = self._next_epoch, StepHolds(self._hold_ids)
        self.holds.merge_withdrawals(withdrawals)
        self.has_earlier_own_sums |= self.has_own_sums
        self.open_stream_count = 0
        self.has_own_sums = self.are_own_sums_retracted = self.is_complete = False

    def discard_sums(self) -> None:
        for all_reduce in self._all_reduces.values():
            all_reduce.close()
        self._all_reduces, self.own_results = {}, {}

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        report = heartbeat.get_step_report(self.number)
        self.request_epoch(report.epoch)
        self.holds.merge_withdrawals(report.holds.withdrawals)
        if sender not in self._reporting_names:
            self._reporting_names.add(sender)
            highest_epoch = _get_highest_epoch(report.epoch, report.holds)
            if self._fresh_epoch and highest_epoch > self._fresh_epoch:
                self.retract_inherited_sums()
        if report.epoch != self.epoch:
            report = StepReport()
        self.holds.merge_holds(report.holds)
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
            holds=self.holds.known,
            own_hold_id=self.holds.own_id,
        )


class OpenSteps:
    """The steps after the committed one of which this peer knows anything."""

    def __init__(
        self,
        committed_step: int,
        is_restarted: bool,
        name: str,
        nonce: int,
        create_all_reduce: CreateAllReduce,
    ) -> None:
        """With `is_restarted`, other members may hold sums of this peer's previous process."""
        self._committed_step = committed_step
        self._committed_plan: Plan | None = None
        self._create_all_reduce = create_all_reduce
        self._hold_ids = zip(itertools.repeat(name), itertools.count(nonce))
        self._steps: dict[int, MeshStep] = {}
        self._inherited_steps = {committed_step + n for n in (1, 2, 3) if is_restarted}
        """The steps whose sums may have a term of any host."""
        self._taken_steps: set[int] = set()
        self._heard_names: set[str] = set()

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
            self._steps[number] = MeshStep(number, self._create_all_reduce, self._hold_ids)
            self._steps[number].has_own_sums = number in self._inherited_steps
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

    def take_inherited_steps(self) -> list[MeshStep]:
        """Return the open steps that may have sums of the previous process, each only once."""
        numbers, self._inherited_steps = self._inherited_steps - self._taken_steps, set()
        self._taken_steps |= numbers
        return self.list_steps(numbers)

    def list_steps(self, numbers: Collection[int]) -> list[MeshStep]:
        return [self.get_step(n) for n in sorted(numbers) if n > self._committed_step]

    def handle_heartbeat(self, sender: str, heartbeat: Heartbeat) -> None:
        """The disk may be old or empty, so each member's first heartbeat adds inherited steps."""
        if sender not in self._heard_names:
            self._heard_names.add(sender)
            if heartbeat.committed_step or any(r.plan_version for r in heartbeat.steps.values()):
                self._inherited_steps |= {heartbeat.committed_step + n for n in (1, 2, 3, 4)}
        for number, report in heartbeat.steps.items():
            if (report.epoch or report.holds.withdrawals) and number > self._committed_step:
                self.get_step(number)
        for step in self:
            step.handle_heartbeat(sender, heartbeat)
