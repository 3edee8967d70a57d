"""A process's roles in its host's totals: adding its sources' sums, and sending a flushed total.

The sender only reads, and keeps a copy only until it has left. So the peer can give that role to
any process of the host that can verify the total's weights.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass
from functools import partial, reduce
from itertools import islice
from operator import or_

from burstmesh.model.layout import GradientChunk
from burstmesh.runtime import Runtime
from burstmesh.training.partial import Partial, StepId
from burstmesh.training.shards import ShardSet, get_lowest_bit, iterate_bits
from burstmesh.transfer.budget import Priority, SumBudget
from burstmesh.transfer.deferred import DeferredCall
from burstmesh.transfer.host_total import CorruptTotalError, HostTotal, LostClaimError
from burstmesh.transfer.messages import (
    DesiredState,
    NodeSpec,
    TotalFailure,
    TotalFailureCause,
    TotalSpec,
)
from burstmesh.transfer.outbox import Outbox, OutboxSource, RetainedSum
from burstmesh.transfer.sums import SummarizedPartial
from burstmesh.transfer.weight_store import WeightStore

MAX_BATCH_SIZE = 16
"""The most sums that one job adds or reads, and that a sender holds beside its links' queues."""
_POLLS_PER_REPORT = 8
"""Other processes change the segment without a message, so its sender and a writer that lacks
memory look at it this often in each report interval."""


@dataclass(eq=False)
class _Access:
    spec: TotalSpec
    total: HostTotal | None
    """None after a failure."""
    is_full: bool = False
    released: int = 0


class TotalRoles:
    """`on_added` follows each addition, and receives the source's role id."""

    def __init__(
        self,
        runtime: Runtime,
        chunks: Sequence[GradientChunk],
        store: WeightStore,
        outbox: Outbox,
        budget: SumBudget,
        on_added: Callable[[int], None],
        on_failure: Callable[[TotalFailure], None],
    ) -> None:
        self._runtime, self._chunks, self._store = runtime, chunks, store
        self._outbox, self._budget = outbox, budget
        self._on_added, self._on_failure = on_added, on_failure
        self._advancing = DeferredCall(runtime, self._advance_roles)
        self._accesses: dict[int, _Access] = {}
        self._sent_nodes: list[NodeSpec] = []
        self._step_id = StepId(0, b"")
        self._poll_interval_s = 0.0
        self._busy_sources: set[OutboxSource] = set()

    @property
    def has_full_total(self) -> bool:
        return any(access.is_full for access in self._accesses.values())

    def follow_state(self, state: DesiredState) -> None:
        """Call this after the outbox has the state's sources."""
        previous, self._accesses, self._step_id = self._accesses, {}, state.step_id
        self._poll_interval_s = state.report_interval_s / _POLLS_PER_REPORT
        self._sent_nodes = [node for node in state.nodes if node.total]
        routes = (route for source in self._outbox.sources.values() for route in source.spec.routes)
        specs = [*(route.total for route in routes), *(node.total for node in self._sent_nodes)]
        for spec in filter(None, specs):
            access = self._accesses.get(spec.total_id) or previous.get(spec.total_id)
            self._accesses[spec.total_id] = access = access or self._open_total(spec)
            if access.total and access.spec.claim_numbers != spec.claim_numbers:
                access.total.claim_tables(spec.claim_numbers)
            access.spec = spec
        self.schedule_work()

    def schedule_work(self) -> None:
        if self._accesses:
            self._advancing.schedule()

    def resume_senders(self) -> None:
        """Call this after any release of the budget."""
        if self._sent_nodes:
            self._advancing.schedule()

    def close(self) -> None:
        self._advancing.close()

    def _open_total(self, spec: TotalSpec) -> _Access:
        if not (file := self._store.memory.open_file(spec.segment.location)):
            self._on_failure(TotalFailure(spec.total_id, "segment"))
            return _Access(spec, None)
        return _Access(spec, HostTotal(file, spec, self._step_id, self._chunks))

    def _handle_error(self, access: _Access, error: Exception) -> None:
        if not isinstance(error, CorruptTotalError | LostClaimError):
            raise error
        self._fail_total(access, "checksum" if isinstance(error, CorruptTotalError) else "claim")

    def _fail_total(self, access: _Access, cause: TotalFailureCause) -> None:
        if access.total:
            access.total = None
            self._on_failure(TotalFailure(access.spec.total_id, cause))

    def _advance_roles(self) -> None:
        for source in self._outbox.sources.values():
            for route in source.spec.routes:
                if route.total and source not in self._busy_sources:
                    self._add_sums(source, self._accesses[route.node_id])
        for node in self._sent_nodes:
            assert node.total
            access = self._accesses[node.total.total_id]
            try:
                self._follow_total(node, access)
            except (CorruptTotalError, LostClaimError) as error:
                self._handle_error(access, error)

    def _has_weights(self, spec: TotalSpec) -> bool:
        """Return whether this process maps the weights that the total's sender verifies."""
        return bool(spec.weight_location == self._store.get_shared_location() != "")

    def _add_sums(self, source: OutboxSource, access: _Access) -> None:
        stream, total = source.streams[access.spec.total_id], access.total
        due = source.produced & source.spec.missing.mask
        due &= ~(stream.received | source.released | source.verifying)
        if not self._has_weights(access.spec):
            unverified = sum(1 << i for i in iterate_bits(due) if source.sums[i].is_unverified)
            self._outbox.verify_weights(source, unverified)
            due &= ~unverified
        if not (due and total):
            return
        batch = {index: source.sums[index] for index in islice(iterate_bits(due), MAX_BATCH_SIZE)}
        addends = [
            SummarizedPartial(
                Partial(self._step_id, i, s.shards, s.packed), s.terms, s.is_unverified
            )
            for i, s in batch.items()
        ]

        def finish_batch(added_count: int) -> None:
            is_full, mask = added_count < len(batch), sum(1 << i for i in list(batch)[:added_count])
            addends.clear()
            has_filled = is_full and not (access.is_full or total.has_other_total())
            access.is_full |= has_filled
            stream.received |= mask
            self._busy_sources.remove(source)
            self._advancing.schedule(is_full * self._poll_interval_s)
            for retained in batch.values():
                retained.drop_reference()
            if mask or has_filled:
                self._on_added(source.spec.role_id)

        def fail_batch(error: Exception) -> None:
            self._handle_error(access, error)
            finish_batch(0)

        for retained in batch.values():
            retained.reference_count += 1
        self._busy_sources.add(source)
        self._runtime.submit("reduce", partial(total.add_sums, addends), finish_batch, fail_batch)

    def _follow_total(self, node: NodeSpec, access: _Access) -> None:
        """Attempts add their chunks in order, so only the earliest incomplete one is examined."""
        source, missing = self._outbox.sources[node.source.role_id], node.source.missing.mask
        if not (total := access.total):
            return
        delivered = (1 << len(self._chunks)) - 1 & ~missing
        total.release_chunks(delivered & ~access.released)
        access.released |= delivered
        for index in iterate_bits(missing & ~source.produced):
            inputs = (spec.shards for spec in node.inputs if index in spec.chunks)
            if not reduce(or_, inputs, ShardSet()) <= total.read_shards(index):
                break
            source.produced |= 1 << index
            source.unloaded |= 1 << index
        if source not in self._busy_sources:
            self._load_sums(source, access, total)
        if missing & ~source.produced or source.get_requested() & source.unloaded:
            self._advancing.schedule(self._poll_interval_s)

    def _load_sums(self, source: OutboxSource, access: _Access, total: HostTotal) -> None:
        """Read the earliest requested sums, and drop the copies of all others."""
        due = list(islice(iterate_bits(source.get_requested() & source.produced), MAX_BATCH_SIZE))
        for index in source.sums.keys() - due:
            source.unload_sum(index)
        if access.spec.weight_location and len(self._store.buffers) < len(self._store.sizes):
            return
        sizes: dict[int, int] = {}
        for index in (index for index in due if index not in source.sums):
            is_earliest = index == get_lowest_bit(source.spec.missing.mask)
            priority = Priority.RESERVED if is_earliest else Priority.URGENT
            if not self._budget.try_acquire(size := total.get_stored_size(index), priority):
                break
            sizes[index] = size

        def finish_batch(sums: list[SummarizedPartial | None]) -> None:
            self._busy_sources.remove(source)
            is_unverified = any(held and held.is_unverified for held in sums)
            if is_unverified and not self._has_weights(access.spec):
                self._fail_total(access, "weights")
            for (index, size), held in zip(sizes.items(), sums, strict=True):
                free_memory = partial(self._budget.release, size)
                if held and access.total:
                    fields = (held.partial.shards, held.partial.packed, held.terms, free_memory)
                    retained = RetainedSum(*fields, held.is_unverified)
                    self._outbox.add_sum(source.spec.role_id, index, retained)
                else:
                    free_memory()
            self._advancing.schedule(0 if any(sums) else self._poll_interval_s)

        def fail_batch(error: Exception) -> None:
            self._handle_error(access, error)
            finish_batch([None] * len(sizes))

        if sizes:
            self._busy_sources.add(source)
            read_batch = partial(_read_sums, total, list(sizes))
            self._runtime.submit("reduce", read_batch, finish_batch, fail_batch)


def _read_sums(total: HostTotal, gradient_indices: list[int]) -> list[SummarizedPartial | None]:
    return list(map(total.read_sum, gradient_indices))
