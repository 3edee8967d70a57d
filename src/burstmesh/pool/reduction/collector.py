"""The root of all reduction: adds the groups' and the direct tasks' sums on the peer."""

from collections.abc import Callable

from burstmesh.errors import check_invariant
from burstmesh.pool.context import StepContext, Worker
from burstmesh.pool.reduction.groups import ReductionGroups
from burstmesh.pool.sources import Assignment, Node, Task
from burstmesh.training.codec import get_max_packed_bytes
from burstmesh.training.shards import ChunkSet, ShardSet
from burstmesh.transfer.budget import SumBudget
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.messages import InputSpec, SumMismatch
from burstmesh.transfer.reducer import Reducer, RequestMode
from burstmesh.transfer.sums import SummarizedPartial
from burstmesh.transfer.weight_verifier import WeightVerifier

_REQUEST_BYTES = 1 << 30


class Collector:
    """Implements ReducerListener."""

    def __init__(
        self,
        step: StepContext,
        groups: ReductionGroups,
        verifier: WeightVerifier,
        on_acknowledged: Callable[[Task | Node], None],
        on_total: Callable[[Assignment, int, SummarizedPartial], None],
        on_mismatch: Callable[[Assignment, SumMismatch], None],
    ) -> None:
        context, runtime = step.pool, step.pool.runtime
        gradient_bytes = sum(get_max_packed_bytes(chunk.size) for chunk in context.chunks)
        requests = DeferredCall(runtime, lambda: self.reducer.request_sums())
        self._budget = SumBudget(2 * gradient_bytes + _REQUEST_BYTES, requests.schedule)
        self.reducer: Reducer = Reducer(runtime, context.chunks, self._budget, self)
        self._step = step
        self._groups = groups
        self._on_acknowledged = on_acknowledged
        self._on_total = on_total
        self._on_mismatch = on_mismatch
        self._verifier = verifier
        self._assignments: dict[int, Assignment] = {}
        self._inputs: dict[int, Task | Node] = {}

    def list_backlogged_workers(self) -> list[Worker]:
        """Return the workers that have reported sums which wait only for the peer."""
        return [
            source.role.worker
            for source in self._inputs.values()
            if source.is_direct and source.role and source.role.produced & source.missing
        ]

    def update_inputs(self, assignments: list[Assignment], mode: RequestMode) -> None:
        """Call this in the same event as any change of the tasks or their groups."""
        self.reducer.request_mode = mode
        nodes = self._groups.list_nodes()
        self._assignments, self._inputs = {a.node_id: a for a in assignments}, {}
        for assignment in assignments:
            sources: list[Task | Node] = [task for task in assignment.tasks if not task.parents]
            sources += [n for n in nodes if not n.parents and n.assignment is assignment]
            self._inputs |= {source.input_id: source for source in sources}
            specs = [InputSpec(s.input_id, s.shards, ChunkSet(s.missing)) for s in sources]
            missing = ChunkSet(assignment.undelivered)
            self.reducer.set_node(assignment.node_id, self._step.step_id, missing, specs)

    def remove_assignment(self, assignment: Assignment) -> None:
        self._assignments.pop(assignment.node_id, None)
        self.reducer.retain_nodes(list(self._assignments))

    def handle_addend(self, input_id: int, gradient_index: int, shards: ShardSet) -> None:
        source = self._inputs[input_id]
        source.acknowledge_chunk(gradient_index)
        if isinstance(source, Node):
            self._groups.handle_root_sum(source, gradient_index, shards)
        self._on_acknowledged(source)

    def handle_total(self, node_id: int, gradient_index: int, total: SummarizedPartial) -> None:
        self._budget.release(len(total.partial.packed))
        assignment = self._assignments[node_id]
        expected = ShardSet.from_range(assignment.indices.start, assignment.indices.stop)
        check_invariant(total.partial.shards == expected, f"a total of {node_id} lacks shards")

        def pass_total() -> None:
            if node_id in self._assignments:
                self._on_total(assignment, gradient_index, total)

        if total.is_unverified:
            self._verifier.verify_sums({gradient_index: total.terms}, pass_total)
        else:
            pass_total()

    def handle_mismatch(self, mismatch: SumMismatch) -> None:
        if assignment := self._assignments.get(mismatch.node_id):
            self._on_mismatch(assignment, mismatch)

    def get_weight_location(self) -> str:
        return self._verifier.store.get_shared_location()
