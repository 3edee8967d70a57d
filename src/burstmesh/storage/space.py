"""What a directory gives up when its disk is full, the least useful files first."""

import contextlib
import logging
from collections.abc import Callable, Container

from burstmesh.storage import gradients
from burstmesh.storage.files import Directory, DiskFullError
from burstmesh.storage.log_entries import StoredData
from burstmesh.storage.snapshots import CHECKPOINT_PREFIX, PARTIAL_PREFIX, PERMANENT_PREFIX, PREFIX
from burstmesh.storage.store import Store

logger = logging.getLogger(__name__)


def free_space(
    store: Store, snapshot_step: int, writing_steps: Container[int] = (), download_step: int = 0
) -> bool:
    """Remove the least useful kind of file that exists, and return whether there was one.

    The state derives from the verified snapshot of `snapshot_step`, or from state 0. The partial
    snapshots of `writing_steps` and `download_step` are in use.
    """
    snapshots = store.snapshots
    leftover_steps = [
        step
        for step in snapshots.list_steps(PARTIAL_PREFIX)
        if step not in writing_steps and step != download_step
    ]
    for step in leftover_steps:
        snapshots.remove_partial(step)
    return (
        bool(leftover_steps)
        or _prune_files(store, snapshot_step)
        or _remove_corrupt_snapshot(store, snapshot_step, download_step)
        or store.remove_one_checkpoint(snapshot_step)
        or _remove_unusable_gradients(store, snapshot_step, download_step)
    )


def free_needed_space(
    store: Store, directory: Directory, count_missing_bytes: Callable[[], int]
) -> None:
    """Remove files before a start until no byte is missing, but none if too few can be removed."""
    snapshot_step = find_verified_snapshot(store, directory)
    if count_missing_bytes() <= _count_removable_bytes(store, directory, snapshot_step):
        while count_missing_bytes() and free_space(store, snapshot_step):
            pass


def find_verified_snapshot(store: Store, directory: Directory) -> int:
    """Return the latest intact snapshot whose log entry is certain to be durable, or 0."""
    for step in reversed(store.snapshots.list_all_steps()):
        entry = store.log.read_entry(step)
        # Only a fetched snapshot is stored before its entry.
        if entry and (step < store.log.head.step or entry.stored_data == StoredData.GRADIENT):
            if store.read_snapshot_record(step) and store.is_snapshot_intact(step):
                if step in store.snapshots.list_steps():
                    directory.sync(f"{PREFIX}{step}")  # Its name may not be durable yet.
                return step
            store.mark_corrupt(step)
    return 0


def _count_removable_bytes(store: Store, directory: Directory, snapshot_step: int) -> int:
    snapshots = store.snapshots
    names = [f"{PARTIAL_PREFIX}{step}" for step in snapshots.list_steps(PARTIAL_PREFIX)]
    names += [f"{gradients.PREFIX}{s}" for s in store.gradients.list_steps() if s <= snapshot_step]
    names += [
        f"{prefix}{step}"
        for prefix in (PREFIX, CHECKPOINT_PREFIX)
        for step in snapshots.list_steps(prefix)
        if step < snapshot_step and not store.is_permanent_step(step)
    ]
    names += [f"{PERMANENT_PREFIX}{step}" for step in store.list_expired_steps(snapshot_step)]
    return sum(map(directory.get_size, names))


def _prune_files(store: Store, snapshot_step: int) -> bool:
    has_old_gradients = any(step <= snapshot_step for step in store.gradients.list_steps())
    has_expired_steps = bool(store.list_expired_steps(snapshot_step))
    with contextlib.suppress(DiskFullError):  # The next call repeats a refused renaming.
        store.prune_behind(snapshot_step)
    return has_old_gradients or has_expired_steps


def _remove_corrupt_snapshot(store: Store, snapshot_step: int, download_step: int) -> bool:
    """A snapshot that is only unreadable may be intact, so it is removed only if it is replaced."""
    for step in sorted(store.corrupt_steps.copy()):
        is_removable = step != snapshot_step and store.is_removable_snapshot(step)
        record = store.log.read_record(step) if is_removable else None
        if not record or store.is_snapshot_intact(step):
            continue
        if (
            step <= max(snapshot_step, download_step)
            or store.snapshots.has_mismatch(step, record.checksum)
            or (snapshot_step and all(map(store.can_replay, range(snapshot_step + 1, step + 1))))
        ):
            store.remove_corrupt_snapshot(step)
            return True
    return False


def _remove_unusable_gradients(store: Store, snapshot_step: int, download_step: int) -> bool:
    """Remove the committed gradients that follow a missing one, if a download supersedes them."""
    stored_steps, missing_step = set(store.gradients.list_steps()), snapshot_step + 1
    while missing_step in stored_steps:
        missing_step += 1
    last_step = min(download_step, store.log.head.step)
    steps = [
        step
        for step in sorted(stored_steps)
        if missing_step < step <= last_step and not store.gradients.has_writer(step)
    ]
    if steps:
        logger.warning("removing %d gradients that no intact snapshot precedes", len(steps))
    for step in steps:
        store.gradients.remove_step(step)
    return bool(steps)
