"""Forms reduction groups from the tasks that run together, and keeps their trees complete.

A group sends the peer one sum of each chunk. Its nodes absorb finished work while they wait for a
late task, and the tasks retain it too, so it takes two deaths to lose it. If the wait is long,
the group is divided: the late tasks follow in a sum of their own. The last fallback, direct
routes, needs only the peer.

A total (`pool.reduction.totals`) can send its sums again, but its tasks cannot. So it outlasts its
group, and is late as a whole if one of its tasks is.
"""

import math
from collections import defaultdict
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from functools import reduce
from operator import or_
from statistics import median_low

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.flows import Backlog, Transfer
from burstmesh.pool.reduction.totals import TotalPolicy
from burstmesh.pool.reduction.trees import Placement, build_trees
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.scheduling.scheduler import Scheduler
from burstmesh.pool.sources import Assignment, Attempt, Node, Role, Task, Total
from burstmesh.pool.topology import Topology
from burstmesh.training.shards import ShardSet
from burstmesh.transfer.messages import TotalFailure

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
        self._policy = TotalPolicy(scheduler.step, topology, estimator)

    def list_nodes(self) -> list[Node]:
        return list(self._groups)

    def list_sources(self) -> list[Task | Node]:
        """Children precede their parents."""
        return [*self._scheduler.iterate_tasks(), *self._groups]

    def list_totals(self) -> list[Total]:
        return [node for node in self._groups if isinstance(node, Total)]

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
        for task in self._scheduler.iterate_tasks():
            if task.role and task.role.inlet and task.role.inlet.role_id == role_id:
                task.role.inlet = None

    def handle_total_failure(self, failure: TotalFailure) -> bool:
        """Return whether the total was in use until now."""
        for total in self.list_totals():
            if total.input_id == failure.total_id and not total.is_lost:
                self._policy.handle_failure(total, failure)
                return True
        return False

    def update_needs(self) -> None:
        """Drop the roles that are lost or unfit, and find what each source has yet to deliver."""
        self._link_tasks()
        for node in self._groups:
            role = None if isinstance(node, Total) else node.role
            if role and not self._topology.can_hold(node, role.worker):
                fields = self._estimator.describe_worker(role.worker)
                self._step.record_event("reducer_replaced", role.worker, **fields)
                node.role = None
        self._compute_needs()
        self._policy.update_senders(self._groups)
        self._drop_lost_totals()
        for task in self._scheduler.iterate_tasks():
            if task.total and task.role and task.role.state == "finished" and not task.needed:
                task.role = None

    def _compute_needs(self) -> None:
        for source in reversed(self.list_sources()):
            inlet = source.role.inlet if isinstance(source.role, Attempt) else None
            for role in (source.role, inlet):
                for stream in report.streams if role and (report := role.find_report()) else ():
                    known = source.received.get(stream.node_id, 0)
                    source.received[stream.node_id] = known | stream.received.mask
            source.needed = 0 if source.parents else source.missing
            for parent in source.parents:
                if isinstance(parent, Total):  # A worker may have died before its last report.
                    received = source.received.get(parent.input_id, 0)
                    received |= parent.role.produced if parent.role else 0
                    source.received[parent.input_id] = received
                    source.needed = source.missing & ~received
                else:
                    received = source.received.get(parent.role.role_id, 0) if parent.role else 0
                    source.needed |= source.missing & parent.needed & ~received
            if isinstance(source, Node) and source.role and source.needed & ~source.role.coverage:
                source.role = None

    def route_tasks(self, is_paused: bool) -> None:
        """With `is_paused`, the peer requests no sums, so a group's idle time does not count."""
        self._link_tasks()
        for group in self._groups.values() if is_paused else ():
            group.acknowledged_at = self._context.get_time()
        self._policy.update_segments(self.list_totals())
        self._drop_unreachable_totals()
        for assignment in self._scheduler.assignments:
            self._regroup_totals(assignment)
        for group in dict.fromkeys(self._groups.values()):
            if not _is_open(group.nodes[0]):
                self._divide_if_late(group)
        for assignment in self._scheduler.assignments:
            self._route_new_tasks(assignment)
        self._policy.update_senders(self._groups)
        for is_last in (False, True):  # New trees follow what is now known about reachability.
            placement = Placement(self._topology, self.list_nodes(), self._estimator.running)
            for group in dict.fromkeys(self._groups.values()):
                if not all(self._place_node(node, placement) for node in group.nodes):
                    totals = self._dissolve_group(group, "no_reducer", is_direct=is_last)
                    self._form_group([t for t in group.tasks if t.role and not is_last], totals)
        for total in self.list_totals():
            self.holders |= {role.role_id: role.worker for role in total.list_roles()}

    def iterate_transfers(self) -> Iterator[tuple[Transfer, Backlog]]:
        for source in self.list_sources():
            if not source.role or not (report := source.role.find_report()):
                continue
            role, parents = source.role, {p.role.role_id: p for p in source.parents if p.role}
            if isinstance(role, Attempt) and role.inlet:
                parents = {role.inlet.role_id: source.parents[0]}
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
            node.children, group.tasks = [], []
            node.missing = _is_open(node) * node.assignment.incomplete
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
        tasks, unrouted = assignment.tasks, []
        for task in tasks:
            if task.role and not task.parents and not task.is_direct:
                topology, worker = self._topology, task.role.worker
                task.is_direct = topology.is_direct(worker) or topology.is_on_demand(worker)
                if not task.is_direct:
                    unrouted.append(task)
        totals = [t for t in self.list_totals() if t.is_open and t.assignment is assignment]
        can_open = self._policy.can_stay_open(assignment)
        if totals or can_open:
            unrouted = self._add_to_totals(unrouted, totals, min_task_count=1 if can_open else 2)
        queued = [task for task in tasks if task.needed and not task.role]
        retries = list(filter(self._will_catch_up, queued))
        if totals and (cause := self._policy.find_flush_cause(totals)):
            self._policy.handle_flush(assignment, cause)
            self._form_group(unrouted + retries, totals)
            return
        is_due = any(
            task.role and (task.role.fraction >= _GROUPING_FRACTION or task.role.produced)
            for task in unrouted
        )
        earlier_count = sum(
            bool(task.role and task.role.state != "finished")
            for task in tasks
            if task.parents and not _is_open(task.parents[0])
        )
        is_round_open = any(not task.lost_workers for task in queued)
        is_round_open &= earlier_count > _MAX_EARLIER_SHARE * len(unrouted)
        if is_due and not is_round_open:
            self._form_group(unrouted + retries)

    def _add_to_totals(
        self, tasks: list[Task], totals: list[Total], min_task_count: int
    ) -> list[Task]:
        """Add tasks to their hosts' open `totals`, to which new ones are appended. Return the rest.

        A host with a flushed one in `totals` gets no other.
        """
        by_host: defaultdict[str, list[Task]] = defaultdict(list)
        for task in tasks:
            if task.role:
                by_host[task.role.worker.memory_domain].append(task)
        known = {total.domain: total for total in totals}
        for domain, members in by_host.items():
            if not (total := known.get(domain)) and len(members) >= min_task_count:
                total = self._policy.open_total(members[0].assignment, domain)
                totals += [total] if total else []
            if total and total.is_open:
                for task in members:
                    task.parents.append(total)
                    total.children.append(task)
                    total.shards |= task.shards
                self._add_own_group(total)
        return [task for task in tasks if not task.parents]

    def _add_own_group(self, total: Total) -> None:
        self._groups[total] = ReductionGroup([total], total.list_tasks(), self._context.get_time())

    def _regroup_totals(self, assignment: Assignment) -> None:
        """Group the totals that have outlasted a lost one, now that its retries have workers."""
        totals = [
            total
            for total in self.list_totals()
            if total.assignment is assignment
            and not (total.is_open or total.parents or total.is_direct)
        ]
        if totals:
            tasks = [
                task
                for task in assignment.tasks
                if not (task.parents or task.is_direct) and (task.role or task.lost_workers)
                if not (task.role and self._topology.is_direct(task.role.worker))
            ]
            self._form_group(tasks, totals)

    def _drop_unreachable_totals(self) -> None:
        """An attempt that may talk only to the peer cannot use an inlet either."""
        topology, placement = self._topology, Placement(self._topology, (), ())
        for total in self.list_totals():
            if total.role:
                total.accepts_remote_inputs = placement.accepts_all_hosts(total.role.worker)
                total.is_lost |= any(
                    not topology.find_address(worker, total.role.worker)
                    or (topology.is_direct(worker) and not topology.is_beside_peer(worker))
                    for task in total.list_tasks()
                    if task.needed and task.role
                    if (worker := task.role.worker).memory_domain != total.domain
                )
        self._drop_lost_totals()

    def _drop_lost_totals(self) -> None:
        """Their tasks are computed again on any host, so their parents' chunks are dropped too."""
        for total in self.list_totals():
            total.role = None if total.is_lost else total.role
        while lost := [t for t in self.list_totals() if t.is_lost and (t.is_open or t.needed)]:
            group = self._groups[lost[0]]
            totals = self._dissolve_group(group, "lost_total", is_direct=False)
            if totals and self._estimator.max_threads > 1:
                # With threads they catch up sooner than the peer receives a further gradient.
                for task in group.tasks:
                    self._scheduler.mark_as_retry(task)
                for kept in totals:
                    self._add_own_group(kept)
            elif not lost[0].is_open:
                self._form_group([task for task in group.tasks if task.role], totals)
            self._compute_needs()

    def _will_catch_up(self, task: Task) -> bool:
        """Return whether `task` is a retry without a group that can expect several threads."""
        has_cores = any(worker.cpu_set.core_count > 1 for worker in task.lost_workers)
        has_threads = has_cores and self._estimator.max_threads > 1
        return has_threads and not (task.parents or task.is_direct)

    def _form_group(self, tasks: list[Task], earlier_totals: Sequence[Total] = ()) -> None:
        totals, running = list(earlier_totals), self._estimator.running
        tasks = self._add_to_totals(tasks, totals, min_task_count=2)
        for total in totals:
            self._groups.pop(total, None)
            total.is_open = False
            total.missing = reduce(or_, (task.missing for task in total.children))
        if nodes := build_trees(
            self._context, self._topology, tasks, running, self._groups, totals
        ):
            members = [task for task in tasks if task.parents]
            members += [task for total in totals for task in total.list_tasks()]
            group = ReductionGroup(nodes, members, self._context.get_time())
            self._groups |= dict.fromkeys(nodes, group)
            self._step.record_event("group", tasks=len(members), nodes=len(nodes))

    def _divide_if_late(self, group: ReductionGroup) -> None:
        states: defaultdict[str, list[Task]] = defaultdict(list)
        for task in group.tasks:
            state = task.role.state if task.role else "queued"
            if task.role and self._topology.is_direct(task.role.worker) and not task.total:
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
            holding = [task for task in waiting if task.role or not task.total]
            is_stuck = holding and remaining and len(remaining) == len(states["queued"])
            if is_stuck and idle_s > self._estimator.timeout_s:
                late = states["queued"]
                for total in filter(None, (task.total for task in late)):
                    is_full = any(task.needed and task.total is total for task in holding)
                    total.is_lost |= is_full and idle_s > _MAX_WAIT * median_task_duration_s
            elif lateness_s > self._get_wait_limit_s(group):
                # The tasks that are half as late go too, or each would cause another division.
                middle_s = (start_s + max(remaining.values())) / 2
                late = [t for t, time_s in remaining.items() if time_s >= middle_s or not t.role]
                late = late or list(remaining)
        late_totals = list(dict.fromkeys(task.total for task in late if task.total))
        is_prompt = (task not in late and task.total not in late_totals for task in group.tasks)
        if states["bypassing"] or (late and any(is_prompt)):
            totals = self._dissolve_group(group, "late_tasks", is_direct=False)
            prompt = [task for task in group.tasks if task.role and task not in late]
            self._form_group(prompt, [total for total in totals if total not in late_totals])
            late = [task for task in late if not (task.parents or task in states["bypassing"])]
            self._form_group(late, [total for total in totals if total in late_totals])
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

    def _dissolve_group(self, group: ReductionGroup, reason: str, is_direct: bool) -> list[Total]:
        """Its sources send everything that the peer lacks again, so no partial can overlap.

        Return the totals that need a new group. `group.tasks` keeps the tasks outside totals.
        """
        if not _is_open(group.nodes[0]):
            event_name = "group_dissolved" if is_direct else "group_divided"
            self._step.record_event(event_name, cause=reason)
        totals = []
        for node in group.nodes:
            del self._groups[node]
            if isinstance(node, Total) and node.children:
                if node.is_lost or (is_direct and node.is_direct):
                    self._policy.handle_loss(node)
                else:
                    totals.append(node)
        group.tasks = [task for task in group.tasks if task.total not in totals]
        sources: list[Task | Total] = [*group.tasks, *totals]
        for source in sources:
            source.parents, source.received, source.needed = [], {}, source.missing
            source.is_direct = is_direct and (source.role is not None or source in totals)
            if isinstance(source.role, Attempt):
                source.role.inlet = None
        for total in totals if is_direct else ():
            self._add_own_group(total)
        return [] if is_direct else totals

    def _place_node(self, node: Node, placement: Placement) -> bool:
        if isinstance(node, Total):
            return True
        if node.role and not placement.is_reachable(node, node.role.worker):
            self._step.record_event("reducer_replaced", node.role.worker)
            node.role = None
        if node.needed and not node.role:
            if (worker := placement.choose_worker(node)) is None:
                return False
            node.role = Role(self._context.create_id(), worker, node.needed)
            self.holders[node.role.role_id] = worker
        return True


def _is_open(node: Node) -> bool:
    return isinstance(node, Total) and node.is_open
