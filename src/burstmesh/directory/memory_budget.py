"""The memory budget of a process that holds a run's training state."""

import os
from pathlib import Path

from burstmesh.launch.cgroups import read_enclosing_memory_limit, read_free_memory_bytes
from burstmesh.memory import MemoryBudget, read_resident_bytes
from burstmesh.model.stage import Engine
from burstmesh.storage.reader import DATA_DIRECTORY_NAME
from burstmesh.transfer.budget import MemoryPlan
from burstmesh.worker.arena import ArenaPartition, ArenaSizes

MIN_WINDOW_BYTES = 128 << 20
MAX_WINDOW_BYTES = 768 << 20
FALLBACK_DIRECTORY = Path("/var/tmp")
_WINDOW_DIVISOR = 20
_COMMAND_RESERVE_DIVISOR = 8
"""One part in this many of a command's memory is for its workspaces and temporaries."""


def get_machine_memory_bytes() -> int:
    return os.sysconf("SC_PHYS_PAGES") * os.sysconf("SC_PAGE_SIZE")


def get_memory_limit_bytes() -> int:
    """Return the limit of this process's cgroup, or else the machine's memory."""
    return int(min(get_machine_memory_bytes(), read_enclosing_memory_limit()))


def get_command_memory_bytes() -> int:
    """Return that limit, less what other processes hold in the cgroup, such as a running peer."""
    free_bytes = read_free_memory_bytes() + read_resident_bytes("RssAnon")
    return int(max(0, min(get_memory_limit_bytes(), free_bytes)))


def get_window_bytes(budget_bytes: int) -> int:
    """Return the part of a budget that is left to the page cache and to the sockets."""
    return min(max(budget_bytes // _WINDOW_DIVISOR, MIN_WINDOW_BYTES), MAX_WINDOW_BYTES)


def estimate_task_bytes(engine: Engine, plan: MemoryPlan) -> int:
    """Return the memory of a process that computes one shard, without its weights and sums."""
    sizes = ArenaSizes([stage.memory for stage in engine.stages])
    arena_bytes = sizes.get_arena_bytes(1, ArenaPartition(1, sizes.full_saved_bytes))
    unplanned_bytes = max(stage.unplanned_bytes for stage in sizes.stages)
    return engine.base_bytes + unplanned_bytes + min(plan.arena_bytes, arena_bytes)


def get_allocator_limit(budget_bytes: int, reserved_bytes: int) -> int:
    """`reserved_bytes` of `budget_bytes` are for what no spill file can hold."""
    return budget_bytes - reserved_bytes - get_window_bytes(budget_bytes)


def create_memory_budget(
    path: Path, budget_bytes: int, reserved_bytes: int, fallback_directory: Path | None = None
) -> MemoryBudget:
    window_bytes = get_window_bytes(budget_bytes)
    limit_bytes = get_allocator_limit(budget_bytes, reserved_bytes)
    return MemoryBudget(
        limit_bytes, window_bytes, lambda: find_spill_directory(path), fallback_directory
    )


def find_spill_directory(path: Path) -> Path:
    """Prefer the disk that has the data of the run under `path`."""
    candidates = (path / DATA_DIRECTORY_NAME, path)
    return next((c for c in candidates if os.access(c, os.W_OK)), FALLBACK_DIRECTORY)


def limit_command_memory(path: Path, child_bytes: int = 0) -> MemoryBudget:
    """Return the budget for a command on the run under `path`, beside its child processes."""
    budget_bytes = get_command_memory_bytes()
    reserved_bytes = child_bytes + budget_bytes // _COMMAND_RESERVE_DIVISOR
    return create_memory_budget(path, budget_bytes, reserved_bytes, FALLBACK_DIRECTORY)
