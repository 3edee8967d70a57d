"""Builds and repairs the striped reduction trees.

A wave's trees are built when its first task nears the backward pass. By then slow workers have
been detected, so they are not chosen as reducers. A node belongs to a set of shards, not to a
worker: a retried task feeds the same node, and a failed holder is replaced alone.
"""

import itertools
import math
from collections.abc import Callable, Iterator, Sequence
from functools import reduce
from operator import or_
from typing import TypeVar

from burstmesh.pool.lags import LagDetector
from burstmesh.pool.records import Assignment, Node, Task, Wave, WorkerRecord
from burstmesh.pool.speed import SLOW_FACTOR, SpeedModel
from burstmesh.pool.state import PoolState
from burstmesh.training.shards import ChunkSet, ShardSet

ItemT = TypeVar("ItemT")

_ROUTING_FRACTION = 0.2
_MAX_STRIPES = 12
_MIN_STRIPE_CHUNKS = 2
"""In chunks of the largest size. A smaller stripe saves less than its connections cost."""
_SPREAD_EPOCHS = 30
_MAX_REPLACEMENTS_PER_NODE = 2
"""A wave whose reducers fail more often than this, on average, sends directly to the peer."""


class Waves:
    def __init__(self, state: PoolState, speed: SpeedModel) -> None:
        self._state = state
        self._speed = speed
        self._lag_detector = LagDetector(state, speed)
        self._was_late, self._spread_until_epoch = False, 0
        # Each child may always have one sum in flight, and sums are widest in the first step.
        chunk_size = max(chunk.size for chunk in state.layout.chunks)
        self._max_sums = state.plan.reduction_bytes // (4 * chunk_size)
        self._max_stripes = min(
            _MAX_STRIPES, state.layout.size // (_MIN_STRIPE_CHUNKS * chunk_size)
        )
        self._fan_in = max(2, min(state.config.fan_in, self._max_sums - 1))

    def route_tasks(self) -> None:
        """Give routes to the started tasks that have none."""
        state = self._state
        for assignment in state.assignments:
            unrouted = [t for t in state.tasks if t.assignment is assignment and not t.is_routed]
            started = [task for task in unrouted if task.started_at is not None]
            if not state.is_relayed:
                self._set_routes(started, None)
            elif any(self.is_due(task) for task in started):
                self._form_wave(assignment, started + self._take_remainder(unrouted, started))

    def is_due(self, task: Task) -> bool:
        """Return whether `task` has no routes, and will need them soon."""
        return not task.is_routed and any(
            attempt.fraction >= _ROUTING_FRACTION
            or not attempt.is_advancing
            or attempt.worker.needs_acknowledgements
            for attempt in task.attempts
        )

    def observe_completion(self, wave: Wave) -> None:
        """Use more reducers for a while if sums twice arrived long after they were computed."""
        if wave.computed_at:
            tail_s = wave.advanced_at - wave.computed_at
            is_late = tail_s > self._speed.timescale_s / 10 + 0.25
            if is_late and self._was_late:
                self._spread_until_epoch = self._state.epoch + _SPREAD_EPOCHS
            self._was_late = is_late

    def remove_finished_waves(self) -> None:
        for wave in list(self._state.waves):
            if not self._state.get_wave_tasks(wave):
                self._remove_wave(wave)

    def repair_waves(self) -> None:
        self.remove_finished_waves()
        self._lag_detector.mark_lagging_workers()
        for wave in list(self._state.waves):
            tasks = self._state.get_wave_tasks(wave)
            if not self._replace_holders(wave, tasks):
                self._state.record_event("wave_dissolved", reason="no usable reducers")
                self._remove_wave(wave)
                self._set_routes(tasks, None)
            else:
                self._flush_if_stalled(wave, tasks)

    def _take_remainder(self, unrouted: list[Task], started: list[Task]) -> list[Task]:
        """Return the tasks that wait for a worker, if they are too few for their own wave."""
        waiting = [task for task in unrouted if task.started_at is None]
        sizes = [len(task.shards) for task in started]
        if 4 * sum(len(task.shards) for task in waiting) > sum(sizes):
            return []
        for task in list(waiting):
            while len(task.shards) > max(sizes):
                waiting.append(self._state.split_task(task, max(sizes)))
        return waiting

    def _form_wave(self, assignment: Assignment, tasks: list[Task]) -> None:
        state = self._state
        helpers = state.get_helpers()
        if len(tasks) < 2 or not helpers:
            self._set_routes(tasks, None)
            return
        wave = Wave(assignment, state.runtime.get_time())
        chunks = list(tasks[0].missing)
        stripe_count = min(self._choose_stripe_count(len(tasks), helpers), len(chunks))
        holders = self._choose_holders(
            helpers, stripe_count * _count_nodes(len(tasks), self._fan_in)
        )
        tasks = _keep_positions(
            tasks, lambda task: task.attempts[-1].worker.leaf_position if task.attempts else None
        )
        self._set_routes(tasks, wave)
        holder_iterator = itertools.cycle(holders)
        for stripe in range(stripe_count):
            stripe_chunks = ChunkSet.from_indices(chunks[stripe::stripe_count])
            self._build_tree(wave, tasks, stripe_chunks, holder_iterator, None)
        state.waves.append(wave)
        if not all(self._fits_budget(node.holder.nodes) for node in wave.nodes):
            self._remove_wave(wave)
            self._set_routes(tasks, None)
            return
        if 2 * len(tasks) > len(state.tasks):
            self._record_positions(wave, tasks)
        state.record_event("wave", tasks=len(tasks), stripes=stripe_count, nodes=len(wave.nodes))

    def _choose_holders(self, helpers: list[WorkerRecord], node_count: int) -> list[WorkerRecord]:
        """Return up to `node_count` of `helpers`. Earlier holders stay, unless idle workers can
        replace those that compute."""
        helpers = [worker for worker in helpers if not worker.nodes] or helpers
        has_enough_idle = sum(not worker.attempts for worker in helpers) >= node_count
        helpers.sort(
            key=lambda w: w.node_position is None or (has_enough_idle and bool(w.attempts))
        )
        return _keep_positions(helpers[:node_count], lambda worker: worker.node_position)

    def _record_positions(self, wave: Wave, tasks: list[Task]) -> None:
        for worker in self._state.workers:
            worker.leaf_position = worker.node_position = None
        for position, task in enumerate(tasks):
            if task.attempts:
                task.attempts[-1].worker.leaf_position = position
        for position, node in enumerate(wave.nodes):
            node.position = node.holder.node_position = position

    def _choose_stripe_count(self, task_count: int, helpers: list[WorkerRecord]) -> int:
        """Use most idle workers; if they are too few, spread the load over all workers."""
        helpers = [worker for worker in helpers if not worker.nodes]
        node_count = _count_nodes(task_count, self._fan_in)
        if self._state.config.stripes:
            return max(1, min(self._state.config.stripes, len(helpers) // node_count))
        # The rest stay free to replace holders and attempts.
        stripe_count = int(0.85 * sum(not worker.attempts for worker in helpers) / node_count)
        # A reducer receives fan_in / stripe_count gradients, which a busy link has no time for.
        is_congested = self._state.epoch < self._spread_until_epoch or self._speed.waits_for_weights
        if not stripe_count or is_congested:
            stripe_count = int(0.85 * len(helpers) / node_count)
        return max(1, min(stripe_count, self._max_stripes))

    def _build_tree(
        self,
        wave: Wave,
        tasks: Sequence[Task],
        chunks: ChunkSet,
        holders: Iterator[WorkerRecord],
        parent: Node | None,
    ) -> None:
        shards: ShardSet = reduce(or_, (task.shards for task in tasks))
        groups = _divide_children(tasks, self._fan_in)
        node_id = self._state.create_id()
        node = Node(node_id, wave, shards, chunks, next(holders), parent, len(groups))
        self._state.mark_outdated(node.holder)
        node.holder.nodes.append(node)
        wave.nodes.append(node)
        for group in groups:
            if len(group) == 1:
                group[0].parents = [*group[0].parents, node]
            else:
                self._build_tree(wave, group, chunks, holders, node)

    def _fits_budget(self, nodes: list[Node]) -> bool:
        """Return whether one worker can hold one sum from each child of `nodes`, and the totals."""
        return len(nodes) == 1 or sum(node.child_count + 1 for node in nodes) <= self._max_sums

    def _set_routes(self, tasks: list[Task], wave: Wave | None) -> None:
        for task in tasks:
            task.is_routed, task.wave, task.parents = True, wave, []
            self._state.mark_task_outdated(task)

    def _remove_wave(self, wave: Wave) -> None:
        self._state.waves.remove(wave)
        for node in wave.nodes:
            self._state.mark_outdated(node.holder)
            node.holder.nodes.remove(node)

    def _replace_holders(self, wave: Wave, tasks: list[Task]) -> bool:
        """Move nodes off failed workers. Return False if the wave cannot continue."""
        state = self._state
        for node in wave.nodes:
            holder, now = node.holder, state.runtime.get_time()
            is_usable = holder.is_connected and holder.accepts_connections(now)
            # Moving a node costs more than a somewhat slow processor does.
            is_timely = holder.is_responsive and holder.slowdown < SLOW_FACTOR
            if (is_usable and is_timely) or not node.chunks & tasks[0].missing:
                continue
            helpers = [w for w in state.get_helpers() if self._fits_budget([*w.nodes, node])]
            if not helpers and is_usable and holder.is_responsive:
                continue
            wave.replacement_count += 1
            if not helpers or wave.replacement_count > _MAX_REPLACEMENTS_PER_NODE * len(wave.nodes):
                return False
            state.mark_outdated(holder)
            holder.nodes.remove(node)
            node.node_id, node.holder, node.replaced_at = state.create_id(), helpers[0], now
            if node.position is not None:
                holder.node_position, node.holder.node_position = None, node.position
            node.lags.clear()
            state.mark_outdated(node.holder)
            node.holder.nodes.append(node)
            state.record_event("reducer_replaced", holder, replacement=node.holder.worker_id)
            for task in tasks:
                if node in task.parents:
                    state.mark_task_outdated(task)
            for child in wave.nodes:
                if child.parent is node:
                    state.mark_outdated(child.holder)
        return True

    def _flush_if_stalled(self, wave: Wave, tasks: list[Task]) -> None:
        """Separate the late tasks from the others, or fall back to direct fan-in.

        Workers with full retention budgets may all wait for a task that none of them is free to
        run. Any other stall ends too, because the peer always drains.
        """
        state, now = self._state, self._state.runtime.get_time()
        if any(attempt.is_advancing for task in tasks for attempt in task.attempts):
            wave.advanced_at = now
        ready = [task for task in tasks if task.attempts]
        # In the first step the timescale is the elapsed time, so the factor must be below 1.
        if now - wave.advanced_at <= self._speed.timescale_s / 2 + 2.0 or not ready:
            return
        self._remove_wave(wave)
        late = [task for task in tasks if not task.attempts]
        if late:
            state.record_event("wave_split", late_tasks=len(late))
            self._form_wave(wave.assignment, ready)
            self._form_wave(wave.assignment, late)
        else:
            state.record_event("wave_dissolved", reason="stalled")
            self._set_routes(tasks, None)


def _keep_positions(items: list[ItemT], get_position: Callable[[ItemT], int | None]) -> list[ItemT]:
    """Return `items`, each at its earlier position if that exists. The others fill the gaps."""
    kept: dict[int, ItemT] = {}
    others = []
    for item in items:
        position = get_position(item)
        if position is None or position >= len(items) or position in kept:
            others.append(item)
        else:
            kept[position] = item
    return [kept[index] if index in kept else others.pop() for index in range(len(items))]


def _divide_children(items: Sequence[ItemT], fan_in: int) -> list[Sequence[ItemT]]:
    """Divide `items` evenly into the fewest subtrees that give the least depth."""
    subtree_size = 1
    while subtree_size * fan_in < len(items):
        subtree_size *= fan_in
    count = math.ceil(len(items) / subtree_size)
    return [items[len(items) * i // count : len(items) * (i + 1) // count] for i in range(count)]


def _count_nodes(leaf_count: int, fan_in: int) -> int:
    groups = _divide_children(range(leaf_count), fan_in)
    return 1 + sum(_count_nodes(len(group), fan_in) for group in groups if len(group) > 1)
