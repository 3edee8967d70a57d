"""Prepares a data directory for training, after whatever ended the previous process."""

import logging
from collections.abc import Callable
from functools import partial

from burstmesh.errors import InputError
from burstmesh.model.layout import Layout
from burstmesh.storage.files import Directory, WriteError, rewrite_file
from burstmesh.storage.identity import RunIdentity, claim_directory
from burstmesh.storage.log import DISCARDED_NAME, RecordLog, rewrite_last_append
from burstmesh.storage.log_entries import StoredData
from burstmesh.storage.snapshots import CorruptSnapshotError, compute_header
from burstmesh.storage.store import RestoredState, Store
from burstmesh.storage.votes import VOTE_FILE_NAMES
from burstmesh.training.state import TrainingState

logger = logging.getLogger(__name__)


def recover_store(
    directory: Directory,
    layout: Layout,
    identity: RunIdentity,
    create_initial_state: Callable[[], TrainingState],
    member_count: int | None,
    keep_interval_steps: int | None = None,
) -> tuple[Store, RestoredState]:
    """Claim `directory`, make all that it reads as durable, and restore its latest state.

    `member_count` is that of the peer's member list, or None for a reference run.
    """
    claim_directory(directory, identity)
    rewrite_last_append(directory)
    for name in VOTE_FILE_NAMES:
        rewrite_file(directory, name)
    store = Store(directory, layout, identity.fingerprint, keep_interval_steps)
    log = store.log
    store.gradients.rewrite_after(log.held_step)
    for step in store.gradients.list_steps():
        entry = log.read_entry(step)
        if step > log.held_step or (entry and entry.stored_data != StoredData.GRADIENT):
            store.gradients.drop_invalid_tail(step)
    for name in directory.list_files():
        if not name.startswith("partial-"):
            directory.sync(name)  # A killed process may have left its name unsynced.
    if log.has_corrupt_tail():
        logger.warning("the log is torn or corrupt after step %d", log.head.step)
    log.drop_invalid_tail()
    store.archive_log()
    store.mark_permanent_steps()

    def restore_state(last_step: int | None = None) -> RestoredState:
        on_replay = partial(_write_missed_checkpoint, store)
        return store.restore_state(identity.run, create_initial_state, last_step, on_replay)

    if _has_other_members(log, member_count):
        # A lost record may have changed the members, so all from there on are fetched again.
        if lost_steps := log.list_lost_steps():
            _discard_steps(log, lost_steps[0] - 1)
        return store, restore_state()

    _log_snapshot_records(store, directory)
    first_snapshot_step = min(store.snapshots.list_steps(), default=0)
    if lost_steps := log.list_lost_steps():
        logger.warning("the log has lost %d records, from step %d", len(lost_steps), lost_steps[0])
    if member_count is None:
        # A reference run logs a lost record again if it can recompute it from a snapshot.
        last_steps = (step - 1 for step in lost_steps if step > first_snapshot_step)
        return store, restore_state(next(last_steps, None))
    restored = restore_state()
    if restored.head.step < log.head.step:
        _discard_steps(log, restored.head.step)  # No member can supply what is missing.
    return store, restored


def _has_other_members(log: RecordLog, member_count: int | None) -> bool:
    logged_members = log.member_changes.get(max(log.member_changes, default=0), ())
    return max(member_count or 1, len(logged_members)) > 1


def _discard_steps(log: RecordLog, last_step: int) -> None:
    logger.warning(
        "step %d cannot be restored; the entries up to step %d move to the file %s",
        *(last_step + 1, log.head.step, DISCARDED_NAME),
    )
    log.discard_after(last_step)


def _log_snapshot_records(store: Store, directory: Directory) -> None:
    """Log the lost records that snapshots have a copy of, and refuse to train past the rest."""
    snapshots, log = store.snapshots, store.log
    steps = snapshots.list_steps()
    unlogged_steps = [step for step in steps if not log.read_complete_record(step)]
    entries = [snapshots.read_log_entry(s) for s in unlogged_steps if store.read_snapshot_record(s)]
    held_entry = log.read_entry(log.held_step)
    if found_entries := list(filter(None, entries)):
        # The last entry in the file names the held step.
        is_held_later = held_entry and held_entry.record.step > found_entries[-1].record.step
        log.add_entries([*found_entries, *([held_entry] if held_entry and is_held_later else [])])
    if len(steps) > 1 and not any(map(log.read_complete_record, steps)):
        raise InputError(
            f"the log of {directory} has lost the records of its snapshots, up to step "
            f"{steps[-1]}; restore the file log from a backup, or move the snapshots away to "
            "train those steps again"
        )


def _write_missed_checkpoint(store: Store, state: TrainingState) -> None:
    """Store a permanent step whose snapshot the previous process did not finish."""
    if not store.is_permanent_step(state.step):
        return
    header, record = compute_header(state), store.log.read_record(state.step)
    if record and record.checksum == header.checksum:
        try:
            store.snapshots.write_state(state)
            store.snapshots.finish(header)
        except (WriteError, CorruptSnapshotError) as error:
            logger.warning("skipping the snapshot of step %d: %s", state.step, error)
            store.snapshots.remove_partial(state.step)
