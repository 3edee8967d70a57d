"""The memory plans of a run whose context length or batch an amendment changes."""

from collections.abc import Collection

from msgspec.structs import replace

from burstmesh.config.run import Amendment, RunConfig
from burstmesh.errors import InputError
from burstmesh.model.engines import create_engine
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.planner import MIB, plan_memory

_MIN_BOUNDARY_COUNT = 8
"""Every plan holds at least this many float32 arrays of the residual stream's size."""


def plan_step_memory(run: RunConfig, step: int, memory_cap_bytes: int) -> MemoryPlan:
    """Return the plan for the model of `step`, or raise InputError with the cap that is needed."""
    engine_run = run.apply_model_amendments(step)
    if (model := engine_run.model) == run.model:
        return plan_memory(run, create_engine(run), memory_cap_bytes)
    subject = f"model.context_length = {model.context_length} at step {step}"
    # Creating the engine allocates the rotary tables, which must not exhaust this process's memory.
    if _MIN_BOUNDARY_COUNT * 4 * model.context_length * model.width > memory_cap_bytes:
        raise InputError(
            f"{subject}: the worker memory cap of {memory_cap_bytes // MIB}MiB is too small"
        )
    try:
        return plan_memory(engine_run, create_engine(engine_run), memory_cap_bytes)
    except InputError as error:
        raise InputError(f"{subject}: {error}") from None


def check_amended_memory(
    run: RunConfig, committed: Collection[Amendment], memory_cap_bytes: int
) -> None:
    """Refuse a change of `run` that is not in `committed`, and that the cap cannot hold."""
    shard_count = run.get_max_shard_count()
    if shard_count > replace(run, amendments=tuple(committed)).get_max_shard_count():
        try:  # Every start makes this plan, whose widest sum grows with `shard_count`.
            plan_memory(run, create_engine(run), memory_cap_bytes)
        except InputError as error:
            raise InputError(f"with {shard_count} sequences in a step, {error}") from None
    known = {(amendment.from_step, amendment.model) for amendment in committed}
    for amendment in run.amendments:
        if amendment.model and (amendment.from_step, amendment.model) not in known:
            plan_step_memory(run, amendment.from_step, memory_cap_bytes)
