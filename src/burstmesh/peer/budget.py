"""Holds a peer to one memory budget, for each model that its run has."""

import contextlib
import logging
import math
import os
import shutil
from functools import partial
from pathlib import Path
from typing import NamedTuple

from msgspec.structs import replace

from burstmesh.config.peer import PeerConfig
from burstmesh.config.run import RunConfig
from burstmesh.config.sizes import format_size
from burstmesh.directory import memory_budget
from burstmesh.directory.amendments import read_committed_amendments
from burstmesh.directory.startup import (
    compute_identity_fields,
    find_log_fingerprint,
    open_stored_corpus,
    retry_disk_operation,
)
from burstmesh.errors import InputError
from burstmesh.launch.host_plan import count_versions
from burstmesh.memory import SLAB_BYTES
from burstmesh.model.engines import create_engine
from burstmesh.model.stage import Engine
from burstmesh.peer.memory_use import (
    PeerMemory,
    check_budget,
    estimate_first_start_bytes,
    estimate_peer_memory,
    estimate_worker_bytes,
)
from burstmesh.peer.startup_checks import list_accepted_amendments
from burstmesh.runtime import Runtime
from burstmesh.storage.reader import find_data
from burstmesh.storage.space import free_needed_space
from burstmesh.storage.store import Store
from burstmesh.training.state import TrainingState
from burstmesh.training.versions import STORED_VERSION_COUNT, list_version_offsets
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.amended_plans import plan_step_memory

LOCAL_MESH_VARIABLE = "BURSTMESH_LOCAL_MESH"
"""`local` sets it to its number of peers and its number of local workers, which share one limit."""
_HEADROOM_SHARE = 0.5
"""A running peer keeps this share of the expected spill files free, since their size varies."""

logger = logging.getLogger(__name__)


class ModelSizing(NamedTuple):
    plan: MemoryPlan
    """That of the workers."""
    memory: PeerMemory
    budget_bytes: int
    audit_worker_bytes: int
    """What one local worker would take from the budget, with the weights that it maps."""

    @property
    def spilled_bytes(self) -> int:
        return self.memory.get_spilled_bytes(self.budget_bytes)

    @property
    def limit_bytes(self) -> int:
        return memory_budget.get_allocator_limit(self.budget_bytes, self.memory.process_bytes)


class PeerBudget:
    def __init__(
        self,
        directory: Path,
        config: PeerConfig,
        run: RunConfig,
        engine: Engine,
        plan: MemoryPlan,
        member_count: int,
        requested_bytes: int | None = None,
    ) -> None:
        """`engine` and `plan` are those of `run.model`.

        Raise InputError if a model of `run` does not fit, unless its amendment is accepted. A peer
        must be able to start and to vote, whatever the others have committed.
        """
        self._directory, self._config, self._run = directory, config, run
        self._engine, self._plan, self._member_count = engine, plan, member_count
        self._requested_bytes = requested_bytes
        local_count = config.pool.workers if config.launcher.kind == "local" else 0
        counts = os.environ.get(LOCAL_MESH_VARIABLE, f"1 {local_count}")
        self._peer_count, self._worker_count = map(int, counts.split())
        committed = replace(run, amendments=())
        accepted = committed.amendments
        with contextlib.suppress(InputError, OSError):  # Recovery reports or repairs that.
            committed = replace(run, amendments=read_committed_amendments(directory).amendments)
            accepted = list_accepted_amendments(directory, run)
        known = {(a.from_step, a.model) for a in accepted}
        known_batches = {(a.from_step, a.batch) for a in accepted}
        has_new_batch = any(
            (a.from_step, a.batch) not in known_batches for a in run.amendments if a.batch
        )
        model_amendments = [a for a in run.amendments if a.model]
        steps = [a.from_step for a in model_amendments if (a.from_step, a.model) not in known]
        # The longest context is first, so that an error names a budget that is enough for all.
        steps = sorted([0, *steps], key=lambda step: -run.get_settings(step).model.context_length)
        self._start_bytes = estimate_first_start_bytes(run, engine)
        with contextlib.suppress(InputError, OSError):
            if self._start_bytes and find_log_fingerprint(directory):
                self._start_bytes = 0
        required = run if has_new_batch or len(steps) > 1 else replace(run, amendments=())
        sizings = [self._size_model(required, step) for step in steps]
        for step in (0, *(a.from_step for a in model_amendments if a not in committed.amendments)):
            with contextlib.suppress(InputError):
                sizings.append(self._size_model(run, step))
        for step in (0, *(a.from_step for a in committed.amendments if a.model)):
            with contextlib.suppress(InputError):
                sizings.append(self._size_model(committed, step))
        self.sizing = min(sizings, key=_rank_sizing)
        """That of the known model which leaves the least memory."""
        self.allocator = memory_budget.create_memory_budget(
            directory, self.sizing.budget_bytes, self.sizing.memory.process_bytes
        )

    def admit_model(self, run: RunConfig, step: int) -> MemoryPlan:
        """Make room for the model of `step`, and return its plan. Raise InputError without room."""
        sizing = self._size_model(run, step)
        if not self.allocator.lower_limit(sizing.limit_bytes):
            raise InputError(
                f"{_describe_model(run, step)}: the peer's memory budget of "
                f"{format_size(sizing.budget_bytes)} cannot hold its canary beside the state "
                "that is in memory; restart the peer, which then streams more from its disk"
            )
        self.sizing = min(self.sizing, sizing, key=_rank_sizing)
        return sizing.plan

    def reserve_audit_worker(self) -> None:
        """Raise InputError if the peer would then have to stream its state from the disk."""
        sizing, needed_bytes = self.sizing, self.sizing.audit_worker_bytes
        rest = sizing._replace(budget_bytes=sizing.budget_bytes - needed_bytes)
        if rest.spilled_bytes or not self.allocator.lower_limit(rest.limit_bytes):
            raise InputError(
                f"the peer's memory budget of {format_size(sizing.budget_bytes)} cannot hold "
                f"{format_size(needed_bytes)} for a worker beside its state; add a host, or raise "
                "--peer-memory or the limit of the peer's cgroup"
            )

    def claim_spill_space(self) -> None:
        """Give up checkpoints for the spill files. Raise InputError if that would not be enough."""
        spilled_bytes = self.sizing.spilled_bytes
        if spilled_bytes and self._count_missing_bytes(spilled_bytes):
            logger.warning("the disk lacks room for the spill files; looking for old checkpoints")
            retry_disk_operation(partial(self._remove_files, spilled_bytes))
        if spilled_bytes and (missing_bytes := self._count_missing_bytes(spilled_bytes)):
            raise InputError(
                f"the peer needs {format_size(spilled_bytes)} of spill files beyond its memory "
                f"budget of {format_size(self.sizing.budget_bytes)}, but "
                f"{memory_budget.find_spill_directory(self._directory)} has room for "
                f"{format_size(spilled_bytes - missing_bytes)}; "
                "free space, or raise --peer-memory or the limit of the peer's cgroup"
            )

    def poll_disk_shortage(self) -> bool:
        """Return whether the running peer should give up files for its spill files."""
        if self.allocator.take_disk_refusal():
            return True
        memory, spilled_bytes = self.sizing.memory, self.sizing.spilled_bytes
        # No file can be removed while a snapshot is written, so its space must be free before.
        snapshot_bytes = memory.state_bytes + memory.versions_bytes
        headroom_bytes = round(_HEADROOM_SHARE * spilled_bytes) + 2 * SLAB_BYTES + snapshot_bytes
        return bool(spilled_bytes and self._count_missing_bytes(headroom_bytes))

    def prepare_versions(self, runtime: Runtime, run: RunConfig, state: TrainingState) -> None:
        """A virtual machine's first touch of a page is slow, so do it while the pool fills."""
        if not state.versions and count_versions(run, state.step + 1) > 1:
            byte_count = list_version_offsets(state.layout, run.precision)[-1]
            job = partial(self.allocator.prepare_versions, byte_count, STORED_VERSION_COUNT + 1)
            runtime.submit("versions", job, lambda _: None)

    def _size_model(self, run: RunConfig, step: int) -> ModelSizing:
        """Raise InputError if the workers' cap or the budget is too small at `step`."""
        launcher, engine, plan = self._config.launcher, self._engine, self._plan
        if is_amended := run.get_settings(step).model != self._run.model:
            try:
                plan = plan_step_memory(run, step, launcher.memory_cap_bytes)
            except InputError as error:
                raise InputError(f"{error}; raise launcher.worker_memory in peer.toml") from None
            engine = create_engine(run.apply_model_amendments(step))
        local_count = self._config.pool.workers if launcher.kind == "local" else 0
        memory = estimate_peer_memory(run, engine, self._member_count, local_count > 0)
        subject = _describe_model(run, step) if is_amended else "this model"
        limit_bytes = memory_budget.get_memory_limit_bytes()
        min_bytes = max(memory.min_budget_bytes, self._start_bytes)
        each_worker_bytes = estimate_worker_bytes(run, engine, plan, self._member_count)
        mapped_bytes = estimate_peer_memory(run, engine, self._member_count, True).pool_bytes
        audit_worker_bytes = each_worker_bytes + mapped_bytes - memory.pool_bytes
        if self._requested_bytes is not None:
            check_budget(
                budget_bytes := min(limit_bytes, self._requested_bytes), min_bytes, subject
            )
            return ModelSizing(plan, memory, budget_bytes, audit_worker_bytes)
        # No local worker runs during a peer's start.
        worker_bytes = self._worker_count * each_worker_bytes
        peer_bytes = memory.get_min_running_bytes()
        running_bytes = self._peer_count * peer_bytes + worker_bytes
        start_bytes = max(min_bytes, self._peer_count * self._start_bytes)
        if limit_bytes < (needed_bytes := max(running_bytes, start_bytes)):
            peers = "the peer" if self._peer_count == 1 else f"{self._peer_count} peers"
            settings = "pool.workers" if self._peer_count == 1 else "--peers or --workers"
            raise InputError(
                f"the memory limit of {format_size(limit_bytes)} is too small: for {peers} and "
                f"{self._worker_count} local workers, {subject} needs at least "
                f"{math.ceil(needed_bytes / (1 << 20))}MiB; lower {settings}, or add memory"
            )
        share_bytes = (limit_bytes - worker_bytes) // self._peer_count
        budget_bytes = max(share_bytes, memory.min_budget_bytes)
        return ModelSizing(plan, memory, budget_bytes, audit_worker_bytes)

    def _count_missing_bytes(self, needed_bytes: int) -> int:
        with contextlib.suppress(OSError):  # The next write reports a failing disk.
            path = memory_budget.find_spill_directory(self._directory)
            return max(0, needed_bytes - shutil.disk_usage(path).free)
        return 0

    def _remove_files(self, needed_bytes: int) -> None:
        if found := find_data(self._directory):
            directory, identity = found
            # With the layout of another run, every snapshot would seem corrupt.
            corpus = open_stored_corpus(self._run, self._directory, may_lag=self._member_count > 1)
            compute_identity_fields(self._run, self._directory, corpus, step=1)
            store = Store(
                directory,
                identity.run,
                self._engine.layout,
                identity.fingerprint,
                self._config.storage.keep_interval_steps,
                identity.fork_id,
                identity.founding_step,
                self._config.storage.keep_last,
            )
            free_needed_space(store, directory, partial(self._count_missing_bytes, needed_bytes))


def _rank_sizing(sizing: ModelSizing) -> tuple[int, int]:
    return sizing.limit_bytes, -sizing.spilled_bytes


def _describe_model(run: RunConfig, step: int) -> str:
    return f"model.context_length = {run.get_settings(step).model.context_length} at step {step}"
