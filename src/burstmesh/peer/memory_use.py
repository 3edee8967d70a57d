"""A peer's peak memory, for its start, `plan` and `doctor`. See journal/peer-memory.md."""

import math

import msgspec

from burstmesh.config.run import RunConfig
from burstmesh.config.sizes import format_size
from burstmesh.directory import memory_budget
from burstmesh.errors import InputError
from burstmesh.memory import SLAB_BYTES
from burstmesh.mesh.replication.verified_state import DIRECTION_QUEUE_COUNT, QUEUE_COUNT
from burstmesh.model.matrices import list_muon_matrices
from burstmesh.model.stage import Engine
from burstmesh.training.muon import count_direction_bytes
from burstmesh.training.sizes import DELTA_SHARE, estimate_gradient_bytes, estimate_sum_bytes
from burstmesh.training.state import list_state_bytes
from burstmesh.training.versions import STORED_VERSION_COUNT, list_version_offsets
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.arena import ArenaSizes

BASE_BYTES = 150 << 20
"""A peer's modules, connections and threads' chunk buffers, beyond `Engine.base_bytes`."""
_READ_COPY_COUNT = 6
"""Of a step's tokens: three steps of rows, and as many of the pool's arrays."""


class PeerMemory(msgspec.Struct, frozen=True, kw_only=True):
    """The peak of each part in a usual step. Spill files can hold all but the last."""

    state_bytes: int
    versions_bytes: int
    """Those of the committed state, and that of the evaluated gradient."""
    directions_bytes: int
    pool_bytes: int
    """The deltas, and published weights that are no stored version."""
    sums_bytes: int
    process_bytes: int
    """The modules, the threads' workspaces, the canary and the tokens."""

    @property
    def total_bytes(self) -> int:
        return sum(msgspec.structs.astuple(self))

    @property
    def min_budget_bytes(self) -> int:
        return self.process_bytes + 2 * memory_budget.get_window_bytes(self.process_bytes)

    def get_min_running_bytes(self) -> int:
        """Return the used part of the smallest budget. A small model fills no window."""
        data_bytes = self.total_bytes - self.process_bytes
        is_small = data_bytes <= memory_budget.MIN_WINDOW_BYTES // 2
        return self.total_bytes if is_small else self.min_budget_bytes

    def get_spilled_bytes(self, budget_bytes: int) -> int:
        """The allocator also finds `process_bytes` in the heap that it measures."""
        spare_bytes = self.process_bytes + memory_budget.get_window_bytes(budget_bytes)
        excess_bytes = max(0, self.total_bytes + spare_bytes - budget_bytes)
        return min(excess_bytes, self.total_bytes - self.process_bytes)

    def get_spill_disk_bytes(self, budget_bytes: int) -> int:
        """Return the peak of the spill files' blocks, which exceeds their usual content.

        Sums can be twice their usual size, and a slab's blocks are reserved before they are used.
        """
        spilled_bytes = self.get_spilled_bytes(budget_bytes)
        return spilled_bytes and spilled_bytes + self.sums_bytes + 2 * SLAB_BYTES


def check_budget(budget_bytes: int, needed_bytes: int, subject: str = "this model") -> None:
    if budget_bytes < needed_bytes:
        raise InputError(
            f"the peer's memory budget of {format_size(budget_bytes)} is too small: {subject} "
            f"needs at least {math.ceil(needed_bytes / (1 << 20))}MiB; raise "
            "--peer-memory, or the limit of the peer's cgroup"
        )


def estimate_first_start_bytes(run: RunConfig, engine: Engine) -> int:
    """Return the peak of a custom model's check against plain PyTorch, which cannot spill."""
    if not run.model.factory:
        return 0
    # The weights, their perturbed copy and the stages' gradient, beside the modules and theirs.
    array_bytes, logit_bytes = (
        4 * engine.layout.size,
        4 * run.model.context_length * run.model.vocab_size,
    )
    module_bytes = max(2 * array_bytes, sum(s.memory.unplanned_bytes for s in engine.stages))
    # The perturbation and the comparison of a parameter need a temporary array of its size.
    module_bytes += 4 * max(math.prod(tensor.shape) for tensor in engine.layout.tensors.values())
    return BASE_BYTES + engine.base_bytes + 3 * (array_bytes + logit_bytes) + module_bytes


def estimate_peer_memory(
    run: RunConfig,
    engine: Engine,
    member_count: int,
    has_local_workers: bool = False,
) -> PeerMemory:
    """Cover all amendments of `run`."""
    layout, all_settings = engine.layout, run.list_settings()
    has_delay = any(settings.optimizer.gradient_delay for settings in all_settings)
    open_count, version_bytes = 1 + has_delay, list_version_offsets(layout, run.precision)[-1]
    gradient_bytes = max(estimate_gradient_bytes(settings, layout) for settings in all_settings)
    sum_bytes = _estimate_own_sum_bytes(run, engine, member_count)
    exchanged_bytes = 2 * sum_bytes * (member_count - 1) // member_count
    # A lone member evaluates each gradient twice, and publishes the first result.
    copy_count = open_count if has_local_workers or member_count == 1 else not has_delay
    shapes = [matrix.shape for matrix in list_muon_matrices(run, layout)]
    muon_precisions = {settings.optimizer.muon_precision for settings in all_settings}
    value_bytes = 4 if "int8" in muon_precisions else 2  # The unrounded direction is temporary.
    workspace_bytes = max(
        (value_bytes * math.prod(s) + 10 * min(s) ** 2 for s in shapes), default=0
    )
    sizes = ArenaSizes([stage.memory for stage in engine.stages])
    # One lab may get a whole step. The pool copies the tokens of an open step to hash them.
    token_count = max(s.get_max_shard_count() * (s.model.context_length + 2) for s in all_settings)
    return PeerMemory(
        state_bytes=sum(list_state_bytes(run, layout)),
        versions_bytes=has_delay * (STORED_VERSION_COUNT + 1) * version_bytes,
        directions_bytes=max(
            sum(count_direction_bytes(s, p) for s in shapes) for p in muon_precisions
        ),
        pool_bytes=round((copy_count + open_count * DELTA_SHARE[run.precision]) * version_bytes),
        sums_bytes=open_count * (sum_bytes + gradient_bytes) + exchanged_bytes,
        process_bytes=BASE_BYTES
        + engine.base_bytes
        + sizes.shared_bytes
        + 4 * token_count * (2 * open_count + _READ_COPY_COUNT)
        + (QUEUE_COUNT + DIRECTION_QUEUE_COUNT) * workspace_bytes,
    )


def estimate_worker_bytes(
    run: RunConfig, engine: Engine, plan: MemoryPlan, member_count: int
) -> int:
    """Return the usual peak of a local worker, which maps the peer's weights."""
    sum_bytes = _estimate_own_sum_bytes(run, engine, member_count)
    return memory_budget.estimate_task_bytes(engine, plan) + min(plan.sum_bytes, sum_bytes)


def _estimate_own_sum_bytes(run: RunConfig, engine: Engine, member_count: int) -> int:
    return max(
        estimate_sum_bytes(settings, engine.layout, settings.batch.sequences / member_count)
        for settings in run.list_settings()
    )
