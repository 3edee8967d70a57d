"""Running totals: a host's aggregator adds the sums of several rounds of attempts, and sends one.

A total is a local node. While it is open, new tasks join it, it sends nothing, and each task whose
sums it has received gives up its worker. All totals of an assignment are flushed together, as the
inputs of one reduction group, so the peer receives one gradient.

A live total's task never moves to another node. Its retry has the same input id, from which the
node requests only the chunks that it lacks, so no shard is added twice.
"""

from collections import Counter
from collections.abc import Callable, Collection, Sequence

from burstmesh.pool.context import StepContext, Worker
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.sources import Assignment, Node, Task
from burstmesh.pool.topology import Topology

MAX_TASKS_PER_CORE = 8
"""Bounds the work that is lost with an aggregator."""
_MAX_OPEN_DURATIONS = 2 * MAX_TASKS_PER_CORE
"""In task durations. A lost total does not extend it, so the peer receives sums in any case."""
_MAX_LOST_SHARE = 1 / 2
"""An assignment that has lost this share of its shards with totals opens no further one."""


class TotalPolicy:
    """Decides which hosts of one step keep totals, and when those are flushed."""

    def __init__(
        self,
        step: StepContext,
        topology: Topology,
        estimator: Estimator,
        replace_worker: Callable[[Worker], bool],
    ) -> None:
        self._context, self._step = step.pool, step
        self._topology = topology
        self._estimator = estimator
        self._replace_worker = replace_worker
        self._deadlines: dict[Assignment, float] = {}
        self._computing_at: dict[Assignment, float] = {}
        self._lost_shard_counts: Counter[Assignment] = Counter()
        self._lacks_memory = False
        self._aggregator_domains: set[str] = set()

    def can_open(self, assignment: Assignment) -> bool:
        """A total has any number of inputs, so a configured `fan_in` rules it out."""
        if self._lacks_memory or self._context.config.fan_in:
            return False
        max_lost_count = _MAX_LOST_SHARE * len(assignment.indices)
        return self._lost_shard_counts[assignment] < max_lost_count and any(
            task.needed and not (task.role or task.lost_workers or task.parents)
            for task in assignment.tasks
        )

    def find_holders(self, nodes: Collection[Node]) -> dict[str, Worker]:
        """Return the aggregator processes that can take a total, by memory domain.

        A throttled one is replaced, once a step, since no other worker has the memory.
        """
        node_counts, holders = Counter(node.role.worker for node in nodes if node.role), {}
        for worker in self._topology.dedicated_aggregators:
            domain = worker.memory_domain
            self._aggregator_domains.add(domain)
            if domain not in self._topology.aggregators:
                continue
            if worker in self._topology.servers:
                if node_counts[worker] + 1 < worker.plan.max_nodes:  # One is left for a stripe.
                    holders[domain] = worker
            elif self._estimator.is_throttled(worker) and not (
                node_counts[worker] or domain in self._step.replaced_domains
            ):
                self._step.replaced_domains.add(domain)
                self._replace_worker(worker)
        return holders

    def awaits_holder(self, task: Task, has_totals: bool) -> bool:
        """Return whether `task` keeps its sums, since its host's aggregator may soon be back.

        Otherwise it joins the next group of totals, or forms one when no total remains.
        """
        assert task.role
        can_wait = has_totals or task.role.state in ("waiting", "computing")
        return can_wait and task.role.worker.memory_domain in self._aggregator_domains

    def handle_loss(self, total: Node) -> None:
        self._lost_shard_counts[total.assignment] += total.released_shard_count
        self._step.record_event("total_lost", shards=total.released_shard_count)

    def handle_flush(self, assignment: Assignment, cause: str) -> None:
        del self._deadlines[assignment], self._computing_at[assignment]
        self._step.record_event("totals_flushed", cause=cause)

    def find_flush_cause(self, totals: Sequence[Node]) -> str | None:
        """Return why the open `totals` of one assignment can wait no longer, if they cannot."""
        assignment, now, estimator = totals[0].assignment, self._context.get_time(), self._estimator
        deadline = now + _MAX_OPEN_DURATIONS * estimator.median_task_duration_s
        deadline = self._deadlines.setdefault(assignment, deadline + estimator.timeout_s)
        attempts = [task.role for total in totals for task in total.list_tasks() if task.role]
        is_blocked = any(
            a.state == "blocked" and (a.reported_at or now) - a.advanced_at > estimator.timeout_s
            for a in attempts
        )
        if any(a.state != "finished" for a in attempts) or assignment not in self._computing_at:
            self._computing_at[assignment] = now
        reports = (total.role.worker.report for total in totals if total.role)
        generation = self._step.generation
        self._lacks_memory |= is_blocked or any(
            report.has_full_total and report.generation == generation for report in reports
        )
        causes = {
            "attempt_memory": is_blocked,
            "memory": self._lacks_memory,
            "size": any(map(_has_max_size, totals)),
            "idle": now - self._computing_at[assignment] > estimator.timeout_s,
            "deadline": now > deadline,
        }
        return next((cause for cause, is_true in causes.items() if is_true), None)


def _has_max_size(total: Node) -> bool:
    core_counts = (task.role.worker.cpu_set.core_count for task in total.children if task.role)
    return len(total.children) > MAX_TASKS_PER_CORE * max(core_counts, default=len(total.children))
