"""Builds the trees of one reduction group, and places their nodes on workers.

The tasks of one host are summed there first. Above that, the chunks are divided into stripes, each
with a tree of its own, so that many hosts share the traffic.
"""

import heapq
import math
from collections import Counter, defaultdict
from collections.abc import Collection, Sequence
from functools import cached_property, reduce
from operator import or_

from burstmesh.pool.context import PoolContext, Worker
from burstmesh.pool.sources import Node, Task, Total
from burstmesh.pool.topology import Topology
from burstmesh.training.shards import ChunkSet

_DEFAULT_FAN_IN = 16
_AGGREGATOR_FAN_IN = 64
_MAX_IDLE_LOAD = 4
"""Computing workers reduce too if each idle host would receive more gradients than this."""
_MIN_STRIPE_CHUNKS = 4
_SPARE_NODES = 2
"""For each stripe. A later group without a node would send each task's sums to the peer."""


def build_trees(
    context: PoolContext,
    topology: Topology,
    tasks: Sequence[Task],
    running: Collection[Worker],
    existing_nodes: Collection[Node],
    totals: Sequence[Total],
) -> list[Node]:
    """Return `totals`, and the nodes above them and `tasks`. Children precede their parents."""
    nodes: list[Node] = list(totals)

    def add_level(
        sources: Sequence[Task | Node], stripe: int, fan_in: int, node_limit: float = math.inf
    ) -> list[Task | Node]:
        level: list[Task | Node] = []
        count = math.ceil(len(sources) / fan_in)
        for index in range(count):
            children = list(
                sources[index * len(sources) // count : (index + 1) * len(sources) // count]
            )
            if len(children) > 1 and len(nodes) < node_limit:
                nodes.append(_create_node(context, children, stripe))
                level.append(nodes[-1])
            else:
                level += children
        return level

    by_host: defaultdict[str, list[Task | Node]] = defaultdict(list)
    for task in tasks:
        if task.role:
            by_host[task.role.worker.memory_domain].append(task)
    for total in totals:
        by_host[total.domain].append(total)
    fan_in, chunk_count = context.config.fan_in or _DEFAULT_FAN_IN, len(context.chunks)
    inputs: list[Task | Node] = [task for task in tasks if not task.role]
    for host, members in by_host.items():
        sums = add_level(members, -1, fan_in) if host in topology.aggregators else members
        inputs += () if host in topology.reachability.isolated else sums

    holders = [
        w
        for w in topology.servers
        if (topology.is_listening(w) and topology.can_serve_hosts(w))
        or {w.memory_domain} == by_host.keys()
    ]
    if totals and (aggregators := [w for w in holders if w.registration.is_aggregator]):
        holders, fan_in = aggregators, context.config.fan_in or _AGGREGATOR_FAN_IN
    host_count = len({worker.memory_domain for worker in holders if worker not in running})
    if len(inputs) > _MAX_IDLE_LOAD * host_count:
        host_count = len({worker.memory_domain for worker in holders})
    tree_size = _count_nodes(len(inputs), fan_in)
    stripe_count = host_count // tree_size or host_count
    stripe_count = min(stripe_count, max(1, chunk_count // _MIN_STRIPE_CHUNKS))
    stripe_count = stripe_count and min(chunk_count, context.config.stripes or stripe_count)
    stripe_node_limit = math.inf
    if host_count < tree_size:  # A few aggregators for many workers.
        used_count = sum(node.role.worker in holders for node in existing_nodes if node.role)
        free_count = sum(worker.plan.max_nodes for worker in holders) - used_count - len(nodes)
        if stripe_count * (min(tree_size, len(inputs) - 1) + _SPARE_NODES) > free_count:
            # Under a configured limit, the inputs that get no node send to the peer.
            fan_in = context.config.fan_in or len(inputs)
            stripe_node_limit = max(1, free_count // max(1, stripe_count) - _SPARE_NODES)
    for index in range(stripe_count):
        stripe, level = ChunkSet.from_indices(range(index, chunk_count, stripe_count)).mask, inputs
        node_limit = len(nodes) + stripe_node_limit
        while len(level) > 1 and len(nodes) < node_limit:
            level = add_level(level, stripe, fan_in, node_limit)
    for task in tasks:
        task.is_direct = bool(task.role) and not task.parents
    for node in nodes:
        node.is_direct = not node.parents
    return nodes


class Placement:
    """Chooses workers for nodes, given the nodes that have one."""

    def __init__(
        self, topology: Topology, nodes: Sequence[Node], running: Collection[Worker]
    ) -> None:
        self._topology = topology
        self._running = running
        self._node_counts: Counter[Worker] = Counter()
        self._host_loads: Counter[str] = Counter()
        """The nodes on each host that receive from other hosts."""
        self._servers = list(topology.servers)
        self._heaps: dict[bool, list[tuple[int, ...]]] = {}
        """The servers' ranks by `Node.is_local`. A rank only grows, so it is updated at the top."""
        for node in nodes:
            for role in node.list_roles():
                self._add_node(node, role.worker)

    def accepts_all_hosts(self, holder: Worker) -> bool:
        return self._topology.is_listening(holder) and not self._topology.reachability.isolated

    def is_reachable(self, node: Node, holder: Worker) -> bool:
        return self.accepts_all_hosts(holder) or all(
            self._topology.find_address(child.role.worker, holder)
            for child in node.children
            if child.role
        )

    def choose_worker(self, node: Node) -> Worker | None:
        hosts = Counter(child.role.worker.memory_domain for child in node.children if child.role)
        home = hosts.most_common(1)[0][0] if hosts and node.is_local else None
        worker = self._choose_at_home(node, home) if home else None
        if worker := worker or self._choose_least_loaded(node):
            self._add_node(node, worker)
        return worker

    @cached_property
    def _domain_servers(self) -> defaultdict[str, list[Worker]]:
        servers: defaultdict[str, list[Worker]] = defaultdict(list)
        for worker in self._servers:
            servers[worker.memory_domain].append(worker)
        return servers

    def _choose_at_home(self, node: Node, home: str) -> Worker | None:
        aggregator, workers = self._topology.aggregators.get(home), self._domain_servers[home]
        return min(
            (w for w in workers if self._can_take(node, w) and self.is_reachable(node, w)),
            key=lambda worker: (*self._rank_on_host(node, worker), worker is not aggregator),
            default=None,
        )

    def _choose_least_loaded(self, node: Node) -> Worker | None:
        def rank_server(index: int) -> tuple[int, ...]:
            worker = self._servers[index]
            return self._get_load(worker), *self._rank_on_host(node, worker), index

        if (heap := self._heaps.get(node.is_local)) is None:
            heap = self._heaps[node.is_local] = sorted(map(rank_server, range(len(self._servers))))
        unreachable, chosen = [], None
        while heap and not chosen:
            worker, rank = self._servers[heap[0][-1]], rank_server(heap[0][-1])
            if not self._can_take(node, worker):
                heapq.heappop(heap)
            elif rank != heap[0]:
                heapq.heapreplace(heap, rank)
            elif self.is_reachable(node, worker):
                chosen = worker
            else:
                unreachable.append(heapq.heappop(heap))
        for rank in unreachable:
            heapq.heappush(heap, rank)
        return chosen

    def _can_take(self, node: Node, worker: Worker) -> bool:
        has_room = self._node_counts[worker] < worker.plan.max_nodes
        return has_room and self._topology.can_hold(node, worker)

    def _rank_on_host(self, node: Node, worker: Worker) -> tuple[int, ...]:
        sum_bytes = worker.plan.sum_bytes if node.is_local else 0
        return -sum_bytes, worker in self._running, self._node_counts[worker]

    def _get_load(self, worker: Worker) -> int:
        """An attempt on a lone core counts as a node, since each further node delays it.

        Aggregator processes have more memory, so each takes two nodes before a host's workers do.
        """
        load = self._host_loads[worker.memory_domain]
        if worker.is_lone:
            return load + (worker in self._running)
        is_substitute = (
            self._topology.dedicated_aggregators and not worker.registration.is_aggregator
        )
        return load + 2 * bool(is_substitute)

    def _add_node(self, node: Node, worker: Worker) -> None:
        self._node_counts[worker] += 1
        self._host_loads[worker.memory_domain] += not node.is_local


def _create_node(context: PoolContext, children: list[Task | Node], stripe: int) -> Node:
    """The stripe -1 holds all chunks, and belongs to the node of one host."""
    missing = stripe & reduce(or_, (child.missing for child in children))
    node = Node(
        input_id=context.create_id(),
        missing=missing,
        needed=missing,
        assignment=children[0].assignment,
        shards=reduce(or_, (child.shards for child in children)),
        stripe=stripe,
        is_local=stripe == -1,
        children=children,
    )
    for child in children:
        child.parents.append(node)
    return node


def _count_nodes(input_count: int, fan_in: int) -> int:
    count = math.ceil(input_count / fan_in)
    return 1 if count <= 1 else count + _count_nodes(count, fan_in)
