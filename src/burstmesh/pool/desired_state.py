"""Derives each worker's desired state from the pool's policies, and sends it when it differs."""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

from msgspec.structs import replace

from burstmesh.pool.audits.canary import CanaryMonitor
from burstmesh.pool.context import PoolContext, StepContext, Worker
from burstmesh.pool.probes import Probes
from burstmesh.pool.scheduling.checkpoints import build_checkpoint_spec
from burstmesh.pool.scheduling.estimates import Estimator
from burstmesh.pool.sources import Attempt, Node, Role, Task, Total
from burstmesh.pool.topology import Topology
from burstmesh.pool.weights.relays import RelayTrees
from burstmesh.training.partial import StepId
from burstmesh.training.shards import ChunkSet
from burstmesh.transfer.messages import (
    AttemptSpec,
    DesiredState,
    InputSpec,
    NodeSpec,
    Route,
    SourceSpec,
    WeightSpec,
)

_INITIAL_STATE = DesiredState(0, 0, StepId(0, b""), 0.0, WeightSpec(), (), ())


@dataclass
class StepRoles:
    """The fields of a worker's DesiredState that its step decides."""

    generation: int
    step_id: StepId
    weights: WeightSpec = _INITIAL_STATE.weights
    attempts: tuple[AttemptSpec, ...] = ()
    nodes: tuple[NodeSpec, ...] = ()


class StateSender:
    def __init__(
        self, context: PoolContext, estimator: Estimator, probes: Probes, canary: CanaryMonitor
    ) -> None:
        self._context = context
        self._estimator = estimator
        self._probes = probes
        self._canary = canary
        self._sent: dict[Worker, DesiredState] = {}

    def is_answer_due(self, worker: Worker) -> bool:
        return worker in self._sent and worker.report.state_sequence < self._sent[worker].sequence

    def send_states(self, workers: Collection[Worker], roles: Mapping[Worker, StepRoles]) -> None:
        """A worker without `roles` is in no step. It keeps its weights, and fetches none."""
        previous, self._sent = self._sent, {}
        interval_s = self._estimator.report_interval_s
        for worker in workers:
            sent = previous.get(worker, _INITIAL_STATE)
            own = roles.get(worker) or StepRoles(sent.generation, sent.step_id)
            others = tuple(g for g in self._context.open_generations if g != own.generation)
            state = DesiredState(
                sent.sequence,
                own.generation,
                own.step_id,
                interval_s,
                own.weights,
                own.attempts,
                own.nodes,
                self._probes.list_specs(worker),
                self._canary.spec,
                others,
            )
            if state != sent:
                state = replace(state, sequence=state.sequence + 1)
                worker.link.send(state)
                self._estimator.handle_state_sent(worker)
            self._sent[worker] = state


class RoleBuilder:
    def __init__(
        self, step: StepContext, topology: Topology, relays: RelayTrees, estimator: Estimator
    ) -> None:
        self._context, self._step = step.pool, step
        self._topology = topology
        self._relays = relays
        self._estimator = estimator

    def build_roles(
        self, members: Iterable[Worker], sources: Iterable[Task | Node], loads_weights: bool
    ) -> dict[Worker, StepRoles]:
        roles = {w: StepRoles(self._step.generation, self._step.step_id) for w in members}
        for source in sources:
            if isinstance(source, Total) and source.role and source.role.worker in roles:
                roles[source.role.worker].nodes += self._build_inlets(source)
                if source.is_open:
                    continue
            if not (source.role and (own := roles.get(source.role.worker))):
                continue
            if isinstance(source, Task):
                own.attempts += (self._build_attempt(source.role),)
            elif source.missing:
                own.nodes += (self._build_node(source, source.role),)
        for worker, own in roles.items():
            if own.attempts or (loads_weights and self._estimator.can_preload(worker)):
                own.weights = self._relays.build_spec(worker)
        return roles

    def _build_attempt(self, attempt: Attempt) -> AttemptSpec:
        task, inputs, checkpoint = attempt.task, None, None
        if attempt.report is None:
            addresses = self._list_addresses(attempt.worker, attempt.checkpoint_sources)
            inputs = task.assignment.build_input(
                self._context, task.indices, addresses, attempt.lineage_id
            )
        for address in self._list_addresses(attempt.worker, task.checkpoint_holders):
            checkpoint = build_checkpoint_spec(
                self._context, self._topology, self._estimator, attempt, address
            )
        if total := task.total:
            source = self._build_addend(attempt, total)
        else:
            source = self._build_source(task, attempt, task.missing & attempt.chunks)
        return AttemptSpec(
            source, task.shards, task.is_audit, checkpoint, inputs, attempt.thread_count
        )

    def _build_addend(self, attempt: Attempt, total: Total) -> SourceSpec:
        """On the total's host, the chunks that it has added stay listed, which saves messages."""
        task, chunks, routes = attempt.task, ChunkSet(attempt.chunks), list[Route]()
        missing = task.needed
        if attempt.worker.memory_domain == total.domain:
            missing |= task.received.get(total.input_id, 0)
            routes.append(Route(total.input_id, None, chunks, total.spec))
        elif inlet := attempt.inlet:
            address = self._topology.find_address(attempt.worker, inlet.worker)
            routes += [Route(inlet.role_id, address, chunks)] if address else []
        missing &= attempt.chunks
        return SourceSpec(attempt.role_id, task.input_id, ChunkSet(missing), tuple(routes))

    def _build_inlets(self, total: Total) -> tuple[NodeSpec, ...]:
        specs = []
        for task in total.list_tasks():
            if task.role and (inlet := task.role.inlet):
                chunks = ChunkSet(task.needed & inlet.chunks)
                route = Route(total.input_id, None, ChunkSet(inlet.chunks), total.spec)
                source = SourceSpec(inlet.role_id, task.input_id, chunks, (route,))
                specs.append(NodeSpec(source, (InputSpec(task.input_id, task.shards, chunks),)))
        return tuple(specs)

    def _build_node(self, node: Node, role: Role) -> NodeSpec:
        inputs = (
            InputSpec(child.input_id, child.shards, ChunkSet(child.missing & node.stripe))
            for child in node.children
        )
        source = self._build_source(node, role, node.missing & role.chunks)
        return NodeSpec(source, tuple(inputs), node.spec if isinstance(node, Total) else None)

    def _build_source(self, source: Task | Node, role: Role, missing: int) -> SourceSpec:
        routes = []
        if source.is_direct:
            routes.append(Route(source.assignment.node_id, None, ChunkSet(role.chunks)))
        for parent in source.parents:
            if parent.role and parent.missing:
                address = self._topology.find_address(role.worker, parent.role.worker)
                routes.append(Route(parent.role.role_id, address, ChunkSet(parent.role.chunks)))
        return SourceSpec(role.role_id, source.input_id, ChunkSet(missing), tuple(routes))

    def _list_addresses(
        self, worker: Worker, holders: Iterable[Worker | None]
    ) -> tuple[str | None, ...]:
        """Omit the holders that `worker` cannot reach."""
        pairs = ((h, self._topology.find_address(worker, h) if h else None) for h in holders)
        return tuple(address for holder, address in pairs if address or not holder)
