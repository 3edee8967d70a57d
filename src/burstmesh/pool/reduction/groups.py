"""Forms reduction groups from the tasks that run together, and keeps their trees complete.

A group sends the peer one sum of each chunk. Its nodes absorb finished work while they wait for a
late task, and the tasks retain it too, so it takes two deaths to lose it. If the wait is long,
the group is divided: the late tasks follow in a sum of their own. The last fallback, direct
routes, needs only the peer.

The tasks of a running total (`pool.reduction.totals`) cannot send their sums again. So a total
outlasts its group, and a late task is detached from it: the task follows after the whole group,
with the chunks that the group's sums did not contain.
"""

import math
from collections import defaultdict
from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass
from functools import reduce
from operator import or_
from statistics import median_low

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.flows import Backlog, Transfer
from burstmesh.pool.reduction.totals import TotalPolicy
from burstmesh.pool.reduction.trees import Placement, build_trees, create_node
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
        self,
        context: PoolContext,
        topology: Topology,
        estimator: Estimator,
        scheduler: Scheduler,
        replace_worker: Callable[[Worker], bool],
    ) -> None:
        self.holders: dict[int, Worker] = {}
        """The worker of every node role of this generation."""
        self._context = context
        self._topology = topology
        self._estimator = estimator
        self._scheduler = scheduler
        self._step = scheduler.step
        self._groups: dict[Node, ReductionGroup] = {}
        """The group of each node. An open total has one of its own."""
        self._policy = TotalPolicy(scheduler.step, topology, estimator, replace_worker)

    def list_nodes(self) -> list[Node]:
        return list(self._groups)

    def list_sources(self) -> list[Task | Node]:
        """Children precede their parents."""
        return [*self._scheduler.iterate_tasks(), *self._groups]

    def handle_root_sum(self, root: Node, gradient_index: int, shards: ShardSet) -> None:
        group = self._groups[root]
        group.acknowledged_at = self._context.get_time()
        has_detached = any(node.detached_shards for node in group.nodes)
        for task in root.assignment.tasks if has_detached else group.tasks:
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
            if node.role and not self._can_keep_role(node, worker := node.role.worker):
                fields = self._estimator.describe_worker(worker)
                self._step.record_event("reducer_replaced", worker, **fields)
                node.role = None
        self._compute_needs()
        self._drop_lost_totals()
        for total in [node for node in self._groups if node.is_open]:
            for task in total.list_tasks():
                if task.role and task.role.state == "finished" and not task.needed:
                    task.role = None
                    total.released_shard_count += len(task.indices)

    def _can_keep_role(self, node: Node, worker: Worker) -> bool:
        if self._topology.can_hold(node, worker):
            return True
        is_usable = worker.link.close_reason is None and not self._topology.is_direct(worker)
        # An aggregator's reports wait behind its sums if the peer reads slowly.
        is_delayed = worker.registration.is_aggregator and not self._estimator.is_slow(worker)
        is_total = node.released_shard_count or (is_delayed and self._has_total(node))
        return bool(is_total) and is_usable and self._estimator.can_keep_total(worker)

    def _has_total(self, node: Node) -> bool:
        return any(other.released_shard_count for other in self._groups[node].nodes)

    def _compute_needs(self) -> None:
        nodes = {node.role.role_id: node for node in self._groups if node.role}
        for source in reversed(self.list_sources()):
            if source.role and (report := source.role.find_report()):
                for stream in report.streams:
                    known = source.received.get(stream.node_id, 0)
                    source.received[stream.node_id] = known | stream.received.mask
            source.needed = 0 if source.parents else source.missing
            for role_id in () if source.parents else source.received.keys() & nodes.keys():
                source.needed &= ~(source.received[role_id] & nodes[role_id].missing)  # Detached.
            for parent in source.parents:
                received = source.received.get(parent.role.role_id, 0) if parent.role else 0
                source.needed |= source.missing & parent.needed & ~received
            if isinstance(source, Node) and source.role and source.needed & ~source.role.coverage:
                source.role = None

    def route_tasks(self, is_paused: bool) -> None:
        """With `is_paused`, the peer requests no sums, so a group's idle time does not count."""
        self._link_tasks()
        for group in self._groups.values() if is_paused else ():
            group.acknowledged_at = self._context.get_time()
        self._drop_unreachable_totals()
        for assignment in self._scheduler.assignments:
            self._regroup_totals(assignment)
        for group in dict.fromkeys(self._groups.values()):
            if not group.nodes[0].is_open:
                self._divide_if_late(group)
        for assignment in self._scheduler.assignments:
            self._route_new_tasks(assignment)
        for is_last in (False, True):  # New trees follow what is now known about reachability.
            placement = Placement(self._topology, self.list_nodes(), self._estimator.running)
            for group in dict.fromkeys(self._groups.values()):
                if not all(self._place_node(node, placement) for node in group.nodes):
                    totals = self._dissolve_group(group, "no_reducer", is_direct=is_last)
                    self._form_group([t for t in group.tasks if t.role and not is_last], totals)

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
            node.children, group.tasks, node.missing = (
                [],
                [],
                node.is_open * node.assignment.incomplete,
            )
        for source in self.list_sources():
            for parent in source.parents:
                parent.children.append(source)
                parent.missing |= source.missing & parent.stripe
            if source.parents and isinstance(source, Task):
                self._groups[source.parents[0]].tasks.append(source)
        self._groups = {node: group for node, group in self._groups.items() if group.tasks}
        for node in self._groups:
            if node.is_host_sum:
                count = sum(
                    len(t.indices)
                    for t in node.list_tasks()
                    if (t.role.releases_sums if t.role else not t.needed)
                )
                node.released_shard_count = max(node.released_shard_count, count)

    def _route_new_tasks(self, assignment: Assignment) -> None:
        """Each group costs the peer's link a gradient, so one takes a whole round of attempts.

        While shards are queued and an earlier group is computing, more attempts are about to start.
        The new ones keep their sums meanwhile. The earlier group does not depend on them.
        """
        tasks, unrouted = self._list_attached_tasks(assignment), []
        for task in tasks:
            if task.role and not task.parents and not task.is_direct:
                topology, worker = self._topology, task.role.worker
                task.is_direct = topology.is_direct(worker) or topology.is_on_demand(worker)
                if not task.is_direct:
                    unrouted.append(task)
        can_open = self._policy.can_open(assignment)
        totals = self._add_to_totals(assignment, unrouted, can_open)
        unrouted = [task for task in unrouted if not task.parents]
        queued = [task for task in tasks if task.needed and not task.role]
        retries = list(filter(self._will_catch_up, queued))
        if totals:
            cause = self._policy.find_flush_cause(totals)
            if cause or not can_open:
                self._policy.handle_flush(assignment, cause or "last_round")
                for total in totals:
                    del self._groups[total]
                self._form_group(unrouted + retries, totals)
                return
        has_totals = any(node.is_open or node.released_shard_count for node in self._groups)
        if can_open and all(self._policy.awaits_holder(task, has_totals) for task in unrouted):
            return
        is_due = any(
            task.role and (task.role.fraction >= _GROUPING_FRACTION or task.role.produced)
            for task in unrouted
        )
        earlier_count = sum(
            bool(task.role and task.role.state != "finished")
            for task in tasks
            if task.parents and not task.parents[0].is_open
        )
        is_round_open = any(not task.lost_workers for task in queued)
        is_round_open &= earlier_count > _MAX_EARLIER_SHARE * len(unrouted)
        if is_due and not is_round_open:
            self._form_group(unrouted + retries)

    def _add_to_totals(
        self, assignment: Assignment, tasks: list[Task], can_open: bool
    ) -> list[Node]:
        """Add each task to the open total of its host, if possible. Return all open totals."""
        totals = {
            node.role.worker.memory_domain: node
            for node in self._groups
            if node.is_open and node.role and node.assignment is assignment
        }
        holders = self._policy.find_holders(self._groups) if can_open and tasks else {}
        for task in tasks:
            assert task.role
            if total := totals.get(domain := task.role.worker.memory_domain):
                task.parents.append(total)
                total.children.append(task)
                total.shards |= task.shards
            elif holder := holders.get(domain):
                total = totals[domain] = create_node(self._context, [task], -1)
                total.is_open = True
                total.missing = total.needed = assignment.incomplete
                self._assign_role(total, holder)
                self._add_own_group(total)
        return list(totals.values())

    def _add_own_group(self, total: Node) -> None:
        self._groups[total] = ReductionGroup([total], total.list_tasks(), self._context.get_time())

    def _regroup_totals(self, assignment: Assignment) -> None:
        """Group the totals that have outlasted a lost one, now that its retries have workers."""
        totals = [
            node
            for node in self._groups
            if node.assignment is assignment
            and not (node.is_open or node.parents or node.is_direct)
        ]
        if totals:
            tasks = [
                task
                for task in self._list_attached_tasks(assignment)
                if not (task.parents or task.is_direct) and (task.role or task.lost_workers)
                if not (task.role and self._topology.is_direct(task.role.worker))
            ]
            for total in totals:
                del self._groups[total]
            self._form_group(tasks, totals)

    def _list_attached_tasks(self, assignment: Assignment) -> list[Task]:
        detached = reduce(or_, (node.detached_shards.mask for node in self._groups), 0)
        return [task for task in assignment.tasks if not task.shards.mask & detached]

    def _drop_unreachable_totals(self) -> None:
        placement = Placement(self._topology, (), ())
        for total in self._groups:
            if total.role and (total.is_open or total.released_shard_count):
                total.accepts_remote_inputs = placement.accepts_all_hosts(total.role.worker)
                if not placement.is_reachable(total, total.role.worker):
                    total.role = None
        self._drop_lost_totals()

    def _drop_lost_totals(self) -> None:
        """Their tasks are computed again on any host, so their parents' chunks are dropped too."""
        while lost := [
            node
            for node in self._groups
            if not node.role and (node.is_open or (node.released_shard_count and node.needed))
        ]:
            total, group = lost[0], self._groups[lost[0]]
            self._policy.handle_loss(total)
            if total.is_open:
                self._remove_group(group, [])
            else:
                totals = self._dissolve_group(group, "lost_total", is_direct=False)
                if totals and self._estimator.max_threads > 1:
                    # With threads they catch up sooner than the peer receives a further gradient.
                    for task in group.tasks:
                        self._scheduler.mark_as_retry(task)
                    for kept in totals:
                        self._add_own_group(kept)
                else:
                    self._form_group([task for task in group.tasks if task.role], totals)
            self._compute_needs()

    def _will_catch_up(self, task: Task) -> bool:
        """Return whether `task` is a retry without a group that can expect several threads."""
        has_cores = any(worker.cpu_set.core_count > 1 for worker in task.lost_workers)
        has_threads = has_cores and self._estimator.max_threads > 1
        return has_threads and not (task.parents or task.is_direct)

    def _form_group(self, tasks: list[Task], totals: Sequence[Node] = ()) -> None:
        running = self._estimator.running
        if nodes := build_trees(
            self._context, self._topology, tasks, running, self._groups, totals
        ):
            members = [task for task in tasks if task.parents]
            for total in totals:
                total.is_open = False
                members += total.list_tasks()
            group = ReductionGroup(nodes, members, self._context.get_time())
            self._groups |= dict.fromkeys(nodes, group)
            self._step.record_event("group", tasks=len(members), nodes=len(nodes))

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
        if late and any(node.released_shard_count for node in group.nodes):
            self._detach_tasks(group, late)
        elif late:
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
        # The estimate follows 64 attempts, which may have had fewer shards than this step's.
        durations = [a.advanced_at - a.started_at for a in self._scheduler.finished.values()]
        task_s = max(estimator.median_task_duration_s, median_low(durations or [0.0]))
        return _MAX_WAIT * task_s * group_count + estimator.timeout_s

    def _detach_tasks(self, group: ReductionGroup, tasks: list[Task]) -> None:
        self._step.record_event("group_divided", cause="detached_tasks")
        group.acknowledged_at = self._context.get_time()
        for task in tasks:
            task.parents[0].detached_shards |= task.shards
            task.parents = []
        self._link_tasks()

    def _dissolve_group(self, group: ReductionGroup, reason: str, is_direct: bool) -> list[Node]:
        """Its sources send everything that the peer lacks again, so no partial can overlap.

        Return the totals that need a new group. `group.tasks` keeps the tasks outside totals.
        """
        self._step.record_event("group_dissolved" if is_direct else "group_divided", cause=reason)
        totals = [
            node
            for node in group.nodes
            if node.released_shard_count
            and node.role
            and node.children
            and not (is_direct and node.is_direct)
        ]
        self._remove_group(group, totals)
        if not is_direct:
            return totals
        for task in group.tasks:
            task.is_direct = task.role is not None
        for total in totals:
            total.is_direct = True
            self._groups[total] = ReductionGroup(
                [total], total.list_tasks(), self._context.get_time()
            )
        return []

    def _remove_group(self, group: ReductionGroup, kept_totals: list[Node]) -> None:
        for node in group.nodes:
            del self._groups[node]
        group.tasks = [task for task in group.tasks if task.parents[0] not in kept_totals]
        for source in (*group.tasks, *kept_totals):
            source.parents, source.received, source.needed = [], {}, source.missing
            source.is_direct = False

    def _assign_role(self, node: Node, worker: Worker) -> None:
        node.role = Role(self._context.create_id(), worker, node.needed)
        self.holders[node.role.role_id] = worker

    def _place_node(self, node: Node, placement: Placement) -> bool:
        if node.role and not placement.is_reachable(node, node.role.worker):
            self._step.record_event("reducer_replaced", node.role.worker)
            node.role = None
        if node.needed and not node.role:
            if (worker := placement.choose_worker(node)) is None:
                return False
            self._assign_role(node, worker)
        return True
