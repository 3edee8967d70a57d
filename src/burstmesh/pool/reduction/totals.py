"""Totals: the attempts of a host add their sums in its shared memory, and one process sends them.

While a total is open, new tasks join it, and it sends nothing. All totals of an assignment are
flushed together, as the inputs of one reduction group, so the peer receives one gradient. A task
gives up its worker as soon as it has added its sums.

A task stays with its total for as long as that lasts. A retry skips the chunks that have its
shards, so no shard is added twice. An attempt on another host adds its sums through an inlet: a
node with one input, on the total's sender.
"""

import math
from collections import Counter
from collections.abc import Collection, Sequence

from msgspec.structs import replace

from burstmesh.pool.context import StepContext, TotalSegment, Worker
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.sources import Assignment, Node, Role, Total
from burstmesh.pool.topology import Topology
from burstmesh.transfer.budget import TOTAL_TABLE_COUNT
from burstmesh.transfer.host_total import EPOCH_SHIFT
from burstmesh.transfer.messages import TotalFailure, TotalSegmentSpec, TotalSpec

MAX_TASKS_PER_CORE = 8
"""Bounds the work that is lost with a host."""
_MAX_OPEN_DURATIONS = 2 * MAX_TASKS_PER_CORE
"""In task durations. A lost total does not extend it, so the peer receives sums in any case."""
_MAX_LOST_SHARE = 1 / 2
"""An assignment that has lost this share of its shards with totals gets no further one."""
_FLUSH_COST = 1 / 16
"""In task durations. A flush's transfer overlaps the computation, so this is its CPU time."""
_LOSS_WEIGHT = 7 / 8
"""Each lost total multiplies the weight of the earlier observations by this."""
_SILENT_HOST_TIMEOUTS, _LIVE_HOST_TIMEOUTS = 2, 8
"""How long a total waits for a sender if no process of its host responds, and if one does."""


class TotalPolicy:
    """Decides which tasks of one step join totals, who sends those, and when."""

    def __init__(self, step: StepContext, topology: Topology, estimator: Estimator) -> None:
        self._context, self._step = step.pool, step
        self._topology = topology
        self._estimator = estimator
        self._deadlines: dict[Assignment, float] = {}
        self._lost_shard_counts: Counter[Assignment] = Counter()
        self._lacks_memory = False
        self._updated_at = step.pool.get_time()

    def has_unstarted_tasks(self, assignment: Assignment) -> bool:
        """Without any, the shard sets of the assignment's totals are final."""
        return any(
            task.needed and not (task.role or task.lost_workers or task.parents)
            for task in assignment.tasks
        )

    def can_stay_open(self, assignment: Assignment) -> bool:
        is_allowed = self._allows_totals(assignment) and not self._lacks_memory
        return is_allowed and self.has_unstarted_tasks(assignment)

    def update_segments(self, totals: Collection[Total]) -> None:
        """`totals` are all that this step still has. The others' tables become free."""
        now = self._context.get_time()
        self._context.total_lifetimes.exposure_s += len(totals) * (now - self._updated_at)
        self._updated_at = now
        segments, list_workers = self._context.total_segments, self._topology.list_workers
        for worker in self._topology.dedicated_aggregators:
            if epoch := worker.report.total_epoch:
                spec = TotalSegmentSpec.from_plan(worker.registration.total_location, worker.plan)
                segment = segments.setdefault(
                    spec.location,
                    TotalSegment(spec, worker, [epoch << EPOCH_SHIFT] * TOTAL_TABLE_COUNT),
                )
                segment.epoch, segment.owner = max(epoch, segment.epoch), worker
        kept_ids, generation = {total.input_id for total in totals}, self._step.generation
        for location, segment in list(segments.items()):
            if not list_workers(segment.owner.memory_domain):
                del segments[location]
            for index, (user_generation, total_id) in list(segment.users.items()):
                has_ended = user_generation == generation and total_id not in kept_ids
                if has_ended or user_generation not in self._context.open_generations:
                    del segment.users[index]
                    segment.claim_numbers[index] += 1
        for total in totals:
            known = segments.get(total.spec.segment.location)
            if known and known.users.get(total.spec.table_index) == (generation, total.input_id):
                total.spec = replace(total.spec, claim_numbers=tuple(known.claim_numbers))

    def open_total(self, assignment: Assignment, domain: str) -> Total | None:
        """Return an empty total, if the host has a free table. An idle segment comes first."""
        candidates = (
            (len(s.users), s.owner.link.close_reason is not None, location)
            for location, s in self._context.total_segments.items()
            if s.owner.memory_domain == domain and s.is_usable
        )
        user_count, _, location = min(candidates, default=(TOTAL_TABLE_COUNT, False, ""))
        if user_count == TOTAL_TABLE_COUNT or not self._allows_totals(assignment):
            return None
        segment, total_id = self._context.total_segments[location], self._context.create_id()
        index = min(set(range(TOTAL_TABLE_COUNT)) - segment.users.keys())
        segment.claim_numbers[index] = segment.epoch << EPOCH_SHIFT | total_id
        spec = TotalSpec(total_id, segment.spec, index, tuple(segment.claim_numbers))
        total = Total.create_empty(assignment, domain, spec, self._context.get_time())
        if not self._choose_sender(total, Counter()):  # The host is unfit for the present.
            return None
        segment.users[index] = (self._step.generation, total_id)
        return total

    def update_senders(self, nodes: Collection[Node]) -> None:
        """Give each total a sender and its inlets, or else mark it as lost."""
        node_counts = Counter(role.worker for node in nodes for role in node.list_roles())
        now, topology = self._context.get_time(), self._topology
        for total in (node for node in nodes if isinstance(node, Total) and not node.is_lost):
            sender = self._choose_sender(total, node_counts)
            if sender and sender is not (total.role and total.role.worker):
                if total.role and not total.is_open:
                    self._step.record_event("sender_replaced", total.role.worker)
                total.role = Role(
                    self._context.create_id(), sender, total.assignment.gradient_indices
                )
                node_counts[sender] += 1
            elif total.role and not topology.is_member(total.role.worker):
                total.role = None
            if total.role and self._is_responsive(total.role.worker):
                total.served_at = now
            elif now - total.served_at > self._get_sender_timeout_s(total):
                total.is_lost = True
            if total.role and not total.spec.weight_location:
                location = self._get_weight_location(total.role.worker)
                total.spec = replace(total.spec, weight_location=location)
            self._update_inlets(total, node_counts)

    def handle_failure(self, total: Total, failure: TotalFailure) -> None:
        total.is_lost = True
        if segment := self._context.total_segments.get(total.spec.segment.location):
            segment.is_usable &= failure.cause != "segment"

    def handle_loss(self, total: Total) -> None:
        self._lost_shard_counts[total.assignment] += max(1, total.finished_shard_count)
        lifetimes = self._context.total_lifetimes
        lifetimes.exposure_s *= _LOSS_WEIGHT
        lifetimes.loss_count = _LOSS_WEIGHT * lifetimes.loss_count + 1
        self._step.record_event("total_lost", shards=total.finished_shard_count)

    def handle_flush(self, assignment: Assignment, cause: str) -> None:
        del self._deadlines[assignment]
        self._step.record_event("totals_flushed", cause=cause)

    def find_flush_cause(self, totals: Sequence[Total]) -> str | None:
        """Return why the open `totals` of one assignment can wait no longer, if they cannot."""
        assignment, now, estimator = totals[0].assignment, self._context.get_time(), self._estimator
        deadline = now + _MAX_OPEN_DURATIONS * estimator.median_task_duration_s
        deadline = self._deadlines.setdefault(assignment, deadline + estimator.timeout_s)
        roles = [task.role for total in totals for task in total.list_tasks() if task.role]
        reports = [role.worker.report for role in roles]
        reports += [total.role.worker.report for total in totals if total.role]
        generation = self._step.generation
        self._lacks_memory |= any(r.has_full_total and r.generation == generation for r in reports)
        if any(role.state in ("waiting", "computing") for role in roles):
            totals[0].computing_at = now
        causes = {
            "memory": self._lacks_memory,
            "last_round": not self.can_stay_open(assignment),
            "size": any(map(_has_max_size, totals)),
            "host_lifetime": now - min(total.opened_at for total in totals) > self._get_max_age_s(),
            "idle": now - max(total.computing_at for total in totals) > estimator.timeout_s,
            "deadline": now > deadline,
        }
        return next((cause for cause, is_true in causes.items() if is_true), None)

    def _get_max_age_s(self) -> float:
        """Young's checkpoint interval, less the task duration for which a flushed total lasts."""
        lifetimes, task_s = self._context.total_lifetimes, self._estimator.median_task_duration_s
        if lifetimes.loss_count <= 1:  # One loss is no rate.
            return math.inf
        lifetime_s = lifetimes.exposure_s / (lifetimes.loss_count - 1)
        return max(task_s / 2, math.sqrt(2 * _FLUSH_COST * task_s * lifetime_s) - task_s)

    def _allows_totals(self, assignment: Assignment) -> bool:
        """A total has any number of inputs, so a configured `fan_in` rules it out."""
        max_lost_count = _MAX_LOST_SHARE * len(assignment.indices)
        has_lost_many = self._lost_shard_counts[assignment] >= max_lost_count
        return not (has_lost_many or self._context.config.fan_in)

    def _get_weight_location(self, worker: Worker) -> str:
        is_current = worker.report.generation == self._step.generation
        return worker.report.shared_weight_location * is_current

    def _get_sender_timeout_s(self, total: Total) -> float:
        """A host's other processes may all be in the other step while its aggregator restarts."""
        workers = self._topology.list_workers(total.domain)
        is_live = any(map(self._is_responsive, workers))
        timeout_count = _LIVE_HOST_TIMEOUTS if is_live else _SILENT_HOST_TIMEOUTS
        return timeout_count * self._estimator.timeout_s if workers else -1.0

    def _is_responsive(self, worker: Worker) -> bool:
        return self._estimator.get_delay_s(worker) <= self._estimator.timeout_s

    def _choose_sender(self, total: Total, node_counts: Counter[Worker]) -> Worker | None:
        """A sender that has begun keeps the role. Another would repeat its verification."""
        topology, expected = self._topology, total.spec.weight_location
        current = (
            total.role.worker if total.role and topology.is_member(total.role.worker) else None
        )
        others = (
            worker
            for worker in topology.list_workers(total.domain)
            if worker in topology.servers and node_counts[worker] < worker.plan.max_nodes
        )
        has_begun = bool(total.role and total.role.produced)
        return max(
            filter(None, (current, *others)),
            key=lambda worker: (
                self._is_responsive(worker),
                not expected or self._get_weight_location(worker) == expected,
                worker in topology.servers,
                has_begun and worker is current,
                worker.registration.is_aggregator,
                topology.is_listening(worker),
            ),
            default=None,
        )

    def _update_inlets(self, total: Total, node_counts: Counter[Worker]) -> None:
        sender = total.role.worker if total.role else None
        for attempt in (task.role for task in total.list_tasks() if task.role):
            if attempt.inlet and (attempt.inlet.worker is not sender or not attempt.task.needed):
                attempt.inlet = None
            is_due = attempt.worker.memory_domain != total.domain and attempt.task.needed
            if (
                is_due
                and sender
                and not attempt.inlet
                and node_counts[sender] < sender.plan.max_nodes
            ):
                attempt.inlet = Role(self._context.create_id(), sender, attempt.chunks)
                node_counts[sender] += 1


def _has_max_size(total: Total) -> bool:
    core_counts = (task.role.worker.cpu_set.core_count for task in total.children if task.role)
    return len(total.children) > MAX_TASKS_PER_CORE * max(core_counts, default=len(total.children))
