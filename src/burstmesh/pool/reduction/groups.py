"""Forms reduction groups from the tasks that run together, and keeps their trees complete.

A group sends the peer one sum of each chunk. Its nodes absorb finished work while they wait for a
late task, and the tasks retain it too, so it takes two deaths to lose it. If the wait is long,
the group is divided: the late tasks follow in a sum of their own. The last fallback, direct
routes, needs only the peer.
"""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from statistics import median_low

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.flows import Backlog, Transfer
from burstmesh.pool.reduction.trees import Placement, build_trees
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Assignment, Node, Role, Task
from burstmesh.pool.topology import Topology
from burstmesh.training.shards import ShardSet

_GROUPING_FRACTION = 0.25
"""A group forms when one of its tasks has come this far, shortly before its first sum."""
_MAX_EARLIER_SHARE = 0.25
"""Relative to a round's attempts: how many of earlier rounds may still run when its group forms."""
_MAX_WAIT = 2.0
"""In task durations. journal/late-shards.md compares other values."""


@dataclass(eq=False)
class ReductionGroup:
    nodes: list[Node]
    """Children precede their parents."""
    tasks: list[Task]
    acknowledged_at: float


class ReductionGroups:
    def __init__(
        self, context: PoolContext, topology: Topology, estimator: Estimator, scheduler: Scheduler
    ) -> None:
        self.holders: dict[int, Worker] = {}
        """The worker of every node role of this generation."""
        self._context = context
        self._topology = topology
        self._estimator = estimator
        self._scheduler = scheduler
        self._groups: dict[Node, ReductionGroup] = {}
        """The group of each node."""

    def list_nodes(self) -> list[Node]:
        return list(self._groups)

    def list_sources(self) -> list[Task | Node]:
        """Children precede their parents."""
        return [*self._scheduler.iterate_tasks(), *self._groups]

    def handle_root_sum(self, root: Node, gradient_index: int, shards: ShardSet) -> None:
        group = self._groups[root]
        group.acknowledged_at = self._context.get_time()
        for task in group.tasks:
            if task.indices.start in shards:
                task.acknowledge_chunk(gradient_index)

    def replace_role(self, role_id: int) -> None:
        for node in self._groups:
            if node.role and node.role.role_id == role_id:
                node.role = None

    def update_needs(self) -> None:
        """Drop the roles that are lost or unfit, and find what each source has yet to deliver."""
        self._link_tasks()
        for node in self._groups:
            if node.role and not self._topology.can_hold(node, node.role.worker):
                self._context.record_event("reducer_replaced", node.role.worker)
                node.role = None
        for source in reversed(self.list_sources()):
            if source.role and (report := source.role.find_report()):
                for stream in report.streams:
                    known = source.received.get(stream.node_id, 0)
                    source.received[stream.node_id] = known | stream.received.mask
            source.needed = 0 if source.parents else source.missing
            for parent in source.parents:
                received = source.received.get(parent.role.role_id, 0) if parent.role else 0
                source.needed |= source.missing & parent.needed & ~received
            if isinstance(source, Node) and source.role and source.needed & ~source.role.coverage:
                source.role = None

    def route_tasks(self) -> None:
        self._link_tasks()
        for group in dict.fromkeys(self._groups.values()):
            self._divide_if_late(group)
        for assignment in self._scheduler.assignments:
            self._route_new_tasks(assignment)
        for is_last in (False, True):  # New trees follow what is now known about reachability.
            placement = Placement(self._topology, self.list_nodes(), self._scheduler.running)
            for group in dict.fromkeys(self._groups.values()):
                if not all(self._place_node(node, placement) for node in group.nodes):
                    self._dissolve_group(group, "no_reducer", is_direct=is_last)
                    self._form_group([t for t in group.tasks if t.role and not is_last])

    def iterate_transfers(self) -> Iterator[tuple[Transfer, Backlog]]:
        for source in self.list_sources():
            if not source.role or not (report := source.role.find_report()):
                continue
            role, parents = source.role, {p.role.role_id: p for p in source.parents if p.role}
            for stream in report.streams:
                parent = parents.get(stream.node_id)
                if parent or (source.is_direct and stream.node_id == source.assignment.node_id):
                    chunks = role.chunks & (parent.stripe if parent else -1)
                    needed = source.needed & (parent.needed if parent else -1)
                    counts = max(1, chunks.bit_count()), needed.bit_count()
                    server = self.holders[stream.node_id] if parent else None
                    transfer = Transfer("sums", role.role_id, role.worker, server)
                    backlog = stream.backlog if parent else report.produced
                    yield transfer, Backlog(backlog.mask & needed, *counts)

    def _link_tasks(self) -> None:
        """Follow the tasks that have been split or removed."""
        for node, group in self._groups.items():
            node.children, group.tasks, node.missing = [], [], 0
        for source in self.list_sources():
            for parent in source.parents:
                parent.children.append(source)
                parent.missing |= source.missing & parent.stripe
            if source.parents and isinstance(source, Task):
                self._groups[source.parents[0]].tasks.append(source)
        self._groups = {node: group for node, group in self._groups.items() if group.tasks}

    def _route_new_tasks(self, assignment: Assignment) -> None:
        """Each group costs the peer's link a gradient, so one takes a whole round of attempts.

        While shards are queued and an earlier group is computing, more attempts are about to start.
        The new ones keep their sums meanwhile. The earlier group does not depend on them.
        """
        unrouted, is_due = [], False
        for task in assignment.tasks:
            if task.role and not task.parents and not task.is_direct:
                task.is_direct = self._topology.is_direct(task.role.worker)
                if not task.is_direct:
                    unrouted.append(task)
                    is_due |= task.role.fraction >= _GROUPING_FRACTION or task.role.produced > 0
        queued = [task for task in assignment.tasks if task.needed and not task.role]
        earlier_count = sum(
            bool(t.parents and t.role and t.role.state != "finished") for t in assignment.tasks
        )
        is_round_open = any(not task.lost_workers for task in queued)
        is_round_open &= earlier_count > _MAX_EARLIER_SHARE * len(unrouted)
        if is_due and not is_round_open:
            self._form_group(unrouted + list(filter(self._will_catch_up, queued)))

    def _will_catch_up(self, task: Task) -> bool:
        """Return whether `task` is a retry without a group that can expect several threads."""
        has_cores = any(worker.cpu_set.core_count > 1 for worker in task.lost_workers)
        has_threads = has_cores and self._estimator.max_threads > 1
        return has_threads and not (task.parents or task.is_direct)

    def _form_group(self, tasks: list[Task]) -> None:
        running = self._scheduler.running
        if nodes := build_trees(self._context, self._topology, tasks, running, self._groups):
            members = [task for task in tasks if task.parents]
            group = ReductionGroup(nodes, members, self._context.get_time())
            self._groups |= dict.fromkeys(nodes, group)
            self._context.record_event("group", tasks=len(members), nodes=len(nodes))

    def _divide_if_late(self, group: ReductionGroup) -> None:
        states: defaultdict[str, list[Task]] = defaultdict(list)
        for task in group.tasks:
            state = task.role.state if task.role else "queued"
            if task.role and self._topology.is_direct(task.role.worker):
                state = "bypassing"
            states[state if task.needed or state == "blocked" else "finished"].append(task)
        waiting, median_task_duration_s = (
            states["finished"] + states["blocked"],
            self._estimator.median_task_duration_s,
        )
        idle_s = self._context.get_time() - group.acknowledged_at
        late = states["bypassing"]
        if waiting and not late:
            estimate_s = self._scheduler.estimate_remaining_s
            remaining = {
                task: estimate_s(task) if task.role else median_task_duration_s
                for task in states["queued"] + states["waiting"] + states["computing"]
            }
            start_s = median_low(map(estimate_s, waiting))
            lateness_s = max(remaining.values(), default=-math.inf) - start_s + idle_s
            # The sums that wait for queued tasks may fill every worker that could run them.
            is_stuck = remaining and len(remaining) == len(states["queued"])
            if is_stuck and idle_s > self._estimator.timeout_s:
                late = states["queued"]
            elif lateness_s > self._get_wait_limit_s(group):
                # The tasks that are half as late go too, or each would cause another division.
                middle_s = (start_s + max(remaining.values())) / 2
                late = [t for t, time_s in remaining.items() if time_s >= middle_s or not t.role]
                late = late or list(remaining)
        if late:
            self._dissolve_group(group, "late_tasks", is_direct=False)
            self._form_group([task for task in group.tasks if task.role and task not in late])
            self._form_group([task for task in late if task not in states["bypassing"]])
        elif len(waiting) == len(group.tasks) and idle_s > 3 * max(
            median_task_duration_s, 2 * self._estimator.timeout_s
        ):
            self._dissolve_group(group, "no_progress", is_direct=True)

    def _get_wait_limit_s(self, group: ReductionGroup) -> float:
        """Each group costs the peer's link a gradient, so each further one must save more."""
        roots = [node for node in group.nodes if node.is_direct and node.role]
        if 2 * sum(bool(node.role and node.role.produced & node.missing) for node in roots) > len(
            roots
        ):
            return math.inf  # The group waits for the peer's link, not for a task.
        estimator = self._estimator
        group_count = len(set(self._groups.values()))
        return _MAX_WAIT * estimator.median_task_duration_s * group_count + estimator.timeout_s

    def _dissolve_group(self, group: ReductionGroup, reason: str, is_direct: bool) -> None:
        """The tasks send everything that the peer lacks again, so no partial can overlap."""
        self._context.record_event(
            "group_dissolved" if is_direct else "group_divided", cause=reason
        )
        for node in group.nodes:
            del self._groups[node]
        for task in group.tasks:
            task.parents, task.received, task.needed = [], {}, task.missing
            task.is_direct = is_direct and task.role is not None

    def _place_node(self, node: Node, placement: Placement) -> bool:
        if node.role and not placement.is_reachable(node, node.role.worker):
            self._context.record_event("reducer_replaced", node.role.worker)
            node.role = None
        if node.needed and not node.role:
            if (worker := placement.choose_worker(node)) is None:
                return False
            node.role = Role(self._context.create_id(), worker, node.needed)
            self.holders[node.role.role_id] = worker
        return True
