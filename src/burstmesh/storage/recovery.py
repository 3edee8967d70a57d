"""Prepares a data directory for training, after whatever ended the previous process."""

import contextlib
import logging
from collections.abc import Callable
from functools import partial

from burstmesh.errors import InputError
from burstmesh.model.layout import Layout
from burstmesh.storage.files import (
    Directory,
    DiskFullError,
    WriteError,
    list_numbered_files,
    rewrite_file,
)
from burstmesh.storage.identity import RunIdentity, claim_directory
from burstmesh.storage.log import (
    DISCARDED_NAME,
    UNREADABLE_PREFIX,
    RecordLog,
    finish_replacements,
    rewrite_last_append,
)
from burstmesh.storage.log_entries import LogEntry, StoredData, get_record_hash, scan_entries
from burstmesh.storage.snapshots import PREFIX, CorruptSnapshotError, compute_header
from burstmesh.storage.space import find_verified_snapshot, free_space
from burstmesh.storage.store import RestoredState, Store
from burstmesh.storage.votes import VOTE_FILE_NAMES, read_stored_vote_state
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

    `member_count` is that of the peer's member list, or None for a reference run. Repeat the call
    after WriteError or ReadError. A peer frees some space before it raises DiskFullError.
    """

    def open_store() -> Store:
        return Store(directory, layout, identity.fingerprint, keep_interval_steps, identity.fork_id)

    try:
        claim_directory(directory, identity)
        finish_replacements(directory)
        rewrite_last_append(directory)
        for name in VOTE_FILE_NAMES:
            rewrite_file(directory, name)
        store = open_store()
        if member_count == 1 and store.log.has_corrupt_tail():  # The repair removes that evidence.
            _save_voted_amendments(store, directory, None, not _has_other_members(store.log, 1))
        _repair_files(store, directory)
        restored = _restore_state(store, directory, identity, create_initial_state, member_count)
    except DiskFullError:
        if member_count is not None:
            _free_space(open_store(), directory)
        raise
    _complete_snapshots(store)
    return store, restored


def _free_space(store: Store, directory: Directory) -> None:
    snapshot_step = find_verified_snapshot(store)
    if snapshot_step in store.snapshots.list_steps():
        directory.sync(f"{PREFIX}{snapshot_step}")  # Its name may not be durable yet.
    free_space(store, snapshot_step)


def _repair_files(store: Store, directory: Directory) -> None:
    log = store.log
    if log.has_corrupt_tail():
        logger.warning("the log is torn or corrupt after step %d", log.head.step)
    log.replace_unreadable_files()
    store.gradients.rewrite_after(log.held_step)
    for step in store.gradients.list_steps():
        entry = log.read_entry(step)
        if step > log.held_step or (entry and entry.stored_data != StoredData.GRADIENT):
            store.gradients.drop_invalid_tail(step)
    for name in directory.list_files():
        if not name.startswith(("partial-", ".")):
            directory.sync(name)  # A killed process may have left its name unsynced.
    log.drop_invalid_tail()
    _log_former_entries(store, directory)
    store.archive_log()
    store.mark_permanent_steps()
    for step in store.snapshots.list_stale_marker_steps():
        with contextlib.suppress(WriteError):  # Pruning removes it too.
            store.snapshots.remove_verified_markers(step)


def _restore_state(
    store: Store,
    directory: Directory,
    identity: RunIdentity,
    create_initial_state: Callable[[], TrainingState],
    member_count: int | None,
) -> RestoredState:
    def restore_state(last_step: int | None = None) -> RestoredState:
        on_replay = partial(_write_missed_checkpoint, store)
        return store.restore_state(identity.run, create_initial_state, last_step, on_replay)

    log, steps = store.log, store.snapshots.list_steps()
    has_other_members = _has_other_members(log, member_count)
    _log_snapshot_records(store, has_other_members)
    if lost_steps := log.list_lost_steps():
        count, first_step = len(lost_steps), lost_steps[0]
        logger.warning("the corrupt log has lost %d records, from step %d", count, first_step)
    if has_other_members:
        restored = restore_state()  # The peer fetches what is lost.
        if member_count == 1:
            _save_voted_amendments(store, directory, restored.head.step, is_log_lone=False)
        return restored

    if len(steps) > 1 and not any(map(log.read_complete_record, steps)):
        raise InputError(
            f"the log of {directory} has lost the records of its snapshots, up to step "
            f"{steps[-1]}; restore the file log from a backup, or move the snapshots away to "
            "train those steps again"
        )
    if member_count is None:
        # A reference run logs a lost record again if it can recompute it from a snapshot.
        last_steps = (step - 1 for step in lost_steps if step > min(steps, default=0))
        return restore_state(next(last_steps, None))
    restored = restore_state()
    _save_voted_amendments(store, directory, restored.head.step, is_log_lone=True)
    # No member can supply what is missing. Steps up to a change of members must be reproduced.
    if (last_step := max([restored.head.step, *log.member_changes])) < log.head.step:
        _discard_steps(log, last_step)
    return restored


def _has_other_members(log: RecordLog, member_count: int | None) -> bool:
    step = max(log.member_changes, default=0)
    is_latest = step > max(log.list_lost_steps(), default=0)
    return max(member_count or 1, len(log.member_changes[step]) if is_latest else 1) > 1


def _save_voted_amendments(
    store: Store, directory: Directory, restored_step: int | None, is_log_lone: bool
) -> None:
    """Keep the amendments of a lone member's last vote, if the log has lost its end.

    Each of its votes is a commit. Earlier releases stored no `lone_fingerprint`.
    An intact vote for the step after `restored_step` is no sign of a loss.
    """
    state = read_stored_vote_state(directory)
    step, fingerprint = state.committed_step, state.lone_fingerprint
    if state.accepted and (is_log_lone or fingerprint):
        record = state.accepted[1]
        step, fingerprint = record.step, record.fingerprint
        if step - 1 == restored_step and store.gradients.read_gradient(
            step, record.gradient_hashes
        ):
            return  # The vote itself commits that record again.
    if is_log_lone or fingerprint:
        store.log.add_reported_step(step, fingerprint)


def _discard_steps(log: RecordLog, last_step: int) -> None:
    logger.warning(
        "step %d cannot be restored; the entries up to step %d move to the file %s",
        *(last_step + 1, log.head.step, DISCARDED_NAME),
    )
    log.discard_after(last_step)


def _log_former_entries(store: Store, directory: Directory) -> None:
    """Log what the log lacks and the files that it has replaced hold, if the hashes chain."""
    log, numbers = store.log, list_numbered_files(directory, UNREADABLE_PREFIX)
    names = [f"{UNREADABLE_PREFIX}{number}" for number in numbers]
    for name in names:
        later_entries, parent_hash = [], log.head.record_hash
        for entry, _, _ in scan_entries(directory, name):
            if entry.record.parent_hash == parent_hash:
                later_entries.append(entry)
                parent_hash = get_record_hash(entry.record)
        log.add_entries(later_entries)
    needed_steps = {
        s for s in store.snapshots.list_all_steps() if not store.read_snapshot_record(s)
    }
    if needed_steps := needed_steps.union(log.list_lost_steps()):
        scanned = (s for name in (*names, DISCARDED_NAME) for s in scan_entries(directory, name))
        entries = (s.entry for s in scanned if s.entry.record.step in needed_steps)
        log.repair_entries(entries, is_committed=False)


def _log_snapshot_records(store: Store, has_other_members: bool) -> None:
    """Log the lost records that snapshots and checkpoints have a copy of."""
    snapshots, log = store.snapshots, store.log
    unlogged_steps = [step for step in snapshots.list_all_steps() if not log.read_record(step)]
    if has_other_members:  # A corrupt one may be of steps that a lone member has since discarded.
        unlogged_steps = list(filter(store.is_snapshot_intact, unlogged_steps))
    entries = [
        LogEntry(entry.record, entry.committed_at, entry.stored_data)
        for entry in map(snapshots.read_log_entry, unlogged_steps)
        if entry and not store.is_foreign_entry(entry)
    ]
    held_entry = log.read_entry(log.held_step)
    if entries:
        # The last entry in the file names the held step.
        is_held_later = held_entry and held_entry.record.step > entries[-1].record.step
        log.add_entries([*entries, *([held_entry] if held_entry and is_held_later else [])])
    for step in snapshots.list_all_steps():
        if not log.read_record(step) and store.is_foreign_snapshot(step):
            logger.warning(
                "the snapshot of step %d belongs to another run or fork, and is not used; "
                "move it out of the data directory",
                step,
            )


def _complete_snapshots(store: Store) -> None:
    """Give each snapshot of the logged history its marker and its copy of the log entry."""
    snapshots = store.snapshots
    for step in snapshots.list_all_steps():
        if not (header := store.read_snapshot_header(step)):
            continue
        is_marked = snapshots.is_marked_verified(step, header.checksum)
        try:
            if step in snapshots.list_steps() and not is_marked:
                snapshots.mark_verified(step, header.checksum)
            snapshots.restore_log_entry(step)
        except (WriteError, InputError) as error:  # Its owner may have made it read-only.
            logger.warning("not completing the snapshot of step %d: %s", step, error)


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
