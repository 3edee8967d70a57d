"""Compares a store's snapshots and gradients with what its log says that it holds."""

from collections.abc import Iterator

from burstmesh.storage.log_entries import StoredData
from burstmesh.storage.store import Store


def find_file_defects(store: Store, held_step: int) -> Iterator[str]:
    """Describe each snapshot and gradient that is corrupt, or missing up to `held_step`."""
    last_step = store.log.head.step
    snapshot_steps = [step for step in store.snapshots.list_all_steps() if step <= last_step]
    for step in snapshot_steps:
        if not store.is_snapshot_intact(step) or store.snapshots.has_corrupt_log_entry(step):
            yield f"the snapshot of step {step} does not match its record"
        elif not store.read_snapshot_record(step):
            yield f"the snapshot of step {step} has lost its complete record"
    for step in store.snapshots.list_all_steps():
        if step > last_step and store.is_foreign_snapshot(step):
            yield f"the snapshot of step {step} belongs to another run or fork"
    marked_steps = set(store.snapshots.list_verified_markers().values())
    for step in sorted(
        marked_steps - {*snapshot_steps, *store.snapshots.list_stale_marker_steps()}
    ):
        record = store.log.read_record(step)
        if record and store.snapshots.is_marked_verified(step, record.checksum):
            yield f"the snapshot of step {step} is missing"
    # Gradients are kept from the older snapshot on, or from the checkpoint that stands in for it.
    held_steps = {step for step in snapshot_steps if step <= held_step}
    base_steps = held_steps & set(store.snapshots.list_steps())
    base_step = min(base_steps, default=max(held_steps, default=0))
    # A permanent snapshot outlasts its gradients if a full disk refuses to rename it.
    required_step = min(
        (step for step in base_steps if not store.is_permanent_step(step)),
        default=max(base_steps, default=base_step),
    )
    for step in range(base_step + 1, last_step + 1):
        if not (entry := store.log.read_entry(step)):
            continue
        if required_step < step <= held_step and entry.stored_data == StoredData.GRADIENT:
            is_intact = store.gradients.has_gradient(step, entry.record.gradient_hashes)
        else:
            is_intact = not store.gradients.has_corrupt_chunk(step)
        if not is_intact:
            yield f"the gradient of step {step} does not match its record"
