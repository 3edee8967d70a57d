"""The disk space that a peer's directory needs by the last step."""

import math
from pathlib import Path

import msgspec

from burstmesh.config.peer import StorageConfig
from burstmesh.config.run import RunConfig
from burstmesh.model.layout import Layout
from burstmesh.storage.files import DiskDirectory, list_numbered_files
from burstmesh.storage.snapshots import (
    COMPLETE_PREFIXES,
    MARKER_PREFIX,
    PERMANENT_PREFIX,
    list_chunk_bytes,
)
from burstmesh.storage.store import DEFAULT_SNAPSHOT_INTERVAL_STEPS
from burstmesh.storage.thinning import MAX_CHECKPOINT_COUNT

SNAPSHOT_COUNT = 2
LOG_BYTES_PER_STEP = 220
METRICS_BYTES_PER_STEP = 1000
"""A line of metrics.jsonl and a TensorBoard event, without the entries of the labs."""
METRICS_BYTES_PER_LAB = 290
FIRST_STEP_EXTRA_GRADIENTS = 2
"""The quanta of step 1 follow no second moment, so its gradient is about 3 times as large."""
MUON_CLIPPED_SIZE_RATIO = 1.1
ADAMW_CLIPPED_SIZE_RATIOS = (1.15, 1.7)
"""AdamW's quantum ignores clipping, so a clipped gradient's width grows with its norm."""
_SMALL_PARAMETER_COUNT = 150_000
_RATIO_PER_DOUBLING = 0.05
"""Of the parameter count. It is fitted in journal/bugs/run-stalls-on-planned-disk.md."""


class DiskUse(msgspec.Struct, frozen=True, kw_only=True):
    snapshots_bytes: int
    gradients_bytes: int
    checkpoints_bytes: int
    permanent_bytes: int
    logs_bytes: int
    spill_bytes: int = 0


def predict_disk_use(
    run: RunConfig,
    layout: Layout,
    storage: StorageConfig,
    step_count: int,
    gradient_bytes: int,
    peer_count: int,
    data_path: Path | None = None,
) -> DiskUse:
    """Return the peak of each part. A lagging peer that delays pruning is not included.

    `gradient_bytes` is the size of an unclipped gradient.
    """
    interval_steps = storage.snapshot_interval_steps or DEFAULT_SNAPSHOT_INTERVAL_STEPS
    has_versions = any(settings.optimizer.gradient_delay for settings in run.list_settings())
    state_bytes = sum(list_chunk_bytes(run, layout, has_versions))
    written_count = step_count // interval_steps
    snapshot_count = min(written_count, SNAPSHOT_COUNT)
    permanent_count = _count_permanent_steps(storage, step_count, data_path)
    step_bytes = LOG_BYTES_PER_STEP + METRICS_BYTES_PER_STEP + peer_count * METRICS_BYTES_PER_LAB
    open_count = 1 + has_versions
    gradient_count = min(step_count, SNAPSHOT_COUNT * interval_steps + open_count)
    gradient_count += FIRST_STEP_EXTRA_GRADIENTS
    return DiskUse(
        snapshots_bytes=snapshot_count * state_bytes,
        gradients_bytes=round(
            gradient_count * gradient_bytes * _estimate_clipped_ratio(run, layout)
        ),
        checkpoints_bytes=min(written_count - snapshot_count, MAX_CHECKPOINT_COUNT) * state_bytes,
        permanent_bytes=permanent_count * state_bytes,
        logs_bytes=step_count * step_bytes,
    )


def _estimate_clipped_ratio(run: RunConfig, layout: Layout) -> float:
    """Return the size of a clipped gradient, relative to that of an unclipped one."""
    if run.optimizer.name == "muon":
        return MUON_CLIPPED_SIZE_RATIO
    min_ratio, max_ratio = ADAMW_CLIPPED_SIZE_RATIOS
    doubling_count = math.log2(max(1, layout.size / _SMALL_PARAMETER_COUNT))
    return min(min_ratio + _RATIO_PER_DOUBLING * doubling_count, max_ratio)


def _count_permanent_steps(storage: StorageConfig, last_step: int, data_path: Path | None) -> int:
    """Those of an earlier interval stay, and a multiple that the peer has passed is not stored."""

    def list_steps(*prefixes: str) -> set[int]:
        if not (data_path and data_path.is_dir()):
            return set()
        directory = DiskDirectory(data_path)
        return {step for prefix in prefixes for step in list_numbered_files(directory, prefix)}

    permanent_steps = list_steps(PERMANENT_PREFIX, MARKER_PREFIX)
    if not (interval_steps := storage.keep_interval_steps):
        return len(permanent_steps)
    stored_steps = list_steps(*COMPLETE_PREFIXES)
    permanent_steps |= {step for step in stored_steps if step % interval_steps == 0}
    latest_step = min(last_step, max(stored_steps | permanent_steps, default=0))
    other_count = sum(step % interval_steps > 0 for step in permanent_steps)
    count = len(permanent_steps) - other_count
    count += last_step // interval_steps - latest_step // interval_steps
    return other_count + min(count, storage.keep_last or count)
