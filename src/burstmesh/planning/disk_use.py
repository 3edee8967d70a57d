"""The disk space that a peer's directory needs by the last step."""

import msgspec

from burstmesh.config.peer import StorageConfig
from burstmesh.config.run import RunConfig
from burstmesh.model.layout import Layout
from burstmesh.storage.snapshots import list_chunk_bytes
from burstmesh.storage.store import DEFAULT_SNAPSHOT_INTERVAL_STEPS
from burstmesh.storage.thinning import MAX_CHECKPOINT_COUNT

SNAPSHOT_COUNT = 2
LOG_BYTES_PER_STEP = 220
METRICS_BYTES_PER_STEP = 1000
"""A line of metrics.jsonl and a TensorBoard event, without the entries of the labs."""
METRICS_BYTES_PER_LAB = 290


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
) -> DiskUse:
    """Return the peak of each part. A lagging peer that delays pruning is not included."""
    interval_steps = storage.snapshot_interval_steps or DEFAULT_SNAPSHOT_INTERVAL_STEPS
    has_versions = any(settings.optimizer.gradient_delay for settings in run.list_settings())
    state_bytes = sum(list_chunk_bytes(run, layout, has_versions))
    written_count = step_count // interval_steps
    snapshot_count = min(written_count, SNAPSHOT_COUNT)
    permanent_count = (
        step_count // storage.keep_interval_steps if storage.keep_interval_steps else 0
    )
    step_bytes = LOG_BYTES_PER_STEP + METRICS_BYTES_PER_STEP + peer_count * METRICS_BYTES_PER_LAB
    return DiskUse(
        snapshots_bytes=snapshot_count * state_bytes,
        gradients_bytes=min(step_count, SNAPSHOT_COUNT * interval_steps) * gradient_bytes,
        checkpoints_bytes=min(written_count - snapshot_count, MAX_CHECKPOINT_COUNT) * state_bytes,
        permanent_bytes=permanent_count * state_bytes,
        logs_bytes=step_count * step_bytes,
    )
