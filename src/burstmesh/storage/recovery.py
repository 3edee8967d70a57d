"""Prepares a data directory for training, after whatever ended the previous process."""

import contextlib
import logging
from collections.abc import Callable
from functools import partial
from typing import TypeAlias

from burstmesh.data.parallel import map_in_threads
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
    COPY_NAME,
    DISCARDED_NAME,
    UNREADABLE_PREFIX,
    finish_replacements,
    rewrite_last_append,
)
from burstmesh.storage.log_entries import StoredData, get_record_hash, scan_entries
from burstmesh.storage.lone_member import LostStepError, find_voted_entry, has_other_members
from burstmesh.storage.snapshots import CorruptSnapshotError, compute_header
from burstmesh.storage.space import find_verified_snapshot, free_space
from burstmesh.storage.store import RestoredState, Store
from burstmesh.storage.votes import VOTE_FILE_NAMES, read_stored_vote_state
from burstmesh.training.record import ChainHead, hash_record
from burstmesh.training.state import TrainingState

logger = logging.getLogger(__name__)

VerifyState: TypeAlias = Callable[[TrainingState], RestoredState | None]
LoadCachedState: TypeAlias = Callable[[VerifyState], RestoredState | None]
_READ_THREAD_COUNT = 4


def recover_store(
    directory: Directory,
    layout: Layout,
    identity: RunIdentity,
    create_initial_state: Callable[[], TrainingState],
    member_count: int | None,
    keep_interval_steps: int | None = None,
    load_cached_state: LoadCachedState = lambda verify_state: None,
    keep_last: int | None = None,
) -> tuple[Store, RestoredState]:
    """Claim `directory`, make all that it reads as durable, and restore its latest state.

    `member_count` is that of the peer's member list, or None for a reference run. Repeat the call
    after WriteError or ReadError. A peer frees some space before it raises DiskFullError.
    """

    def open_store() -> Store:
        return Store(
            directory,
            identity.run,
            layout,
            identity.fingerprint,
            keep_interval_steps,
            identity.fork_id,
            identity.founding_step,
            keep_last,
        )

    try:
        claim_directory(directory, identity, is_reference=member_count is None)
        finish_replacements(directory)
        rewrite_last_append(directory)
        for name in VOTE_FILE_NAMES:
            rewrite_file(directory, name)
        store = open_store()
        had_corrupt_tail = store.log.has_corrupt_tail()
        if had_corrupt_tail and has_other_members(store.log, member_count or 1):
            store.log.mark_dropped_step()  # No vote shows a step that was only fetched.
        _repair_files(store, directory)
        can_fetch = has_other_members(store.log, member_count or 1)
        _log_snapshot_records(store, directory, can_fetch, had_corrupt_tail)
        restored = _restore_state(
            store,
            directory,
            identity,
            create_initial_state,
            member_count,
            load_cached_state,
            can_fetch,
        )
        if member_count == 1:
            _complete_lone_log(store, directory, restored.head.step)
        elif COPY_NAME in directory.list_files():
            directory.remove(COPY_NAME)
    except DiskFullError:
        if member_count is not None:
            store = open_store()
            free_space(store, find_verified_snapshot(store, directory))
        raise
    _complete_snapshots(store)
    return store, restored


def _repair_files(store: Store, directory: Directory) -> None:
    log = store.log
    if log.has_corrupt_tail():
        logger.warning("the log is torn or corrupt after step %d", log.appended_step)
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
    if log.copied_steps:
        logger.warning("restoring %d records from the file %s", len(log.copied_steps), COPY_NAME)
        log.restore_copied_entries()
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
    load_cached_state: LoadCachedState,
    can_fetch: bool,
) -> RestoredState:
    def restore_state(last_step: int | None = None) -> RestoredState:
        on_replay = partial(_write_missed_checkpoint, store)
        start = load_cached_state(partial(_verify_state, store)) if last_step is None else None
        return store.restore_state(identity.run, create_initial_state, last_step, on_replay, start)

    log, steps = store.log, store.snapshots.list_steps()
    if lost_steps := log.list_lost_steps():
        count, first_step = len(lost_steps), lost_steps[0]
        logger.warning("the corrupt log has lost %d records, from step %d", count, first_step)
    if not can_fetch and len(steps) > 1 and not any(map(log.read_complete_record, steps)):
        raise InputError(
            f"the log of {directory} has lost the records of its snapshots, up to step "
            f"{steps[-1]}; restore the file log from a backup, or move the snapshots away to "
            "train those steps again"
        )
    if can_fetch or member_count:
        return restore_state()  # A peer fetches or recomputes what is lost.
    # A reference run logs a lost record again if it can recompute it from a snapshot.
    last_steps = (step - 1 for step in lost_steps if step > min(steps, default=0))
    return restore_state(next(last_steps, None))


def _verify_state(store: Store, state: TrainingState) -> RestoredState | None:
    """Accept an untrusted `state` if it is committed, and if a replay would reach it.

    So it saves only computation: the files are read as at any start, and damage is repaired alike.
    """
    snapshots, step = store.snapshots, state.step
    record = store.log.read_complete_record(step) if 0 < step <= store.log.head.step else None
    snapshot_step = max(snapshots.list_all_steps(), default=0)
    steps = range(snapshot_step + 1, step + 1)
    if not record or snapshot_step > step or any(map(store.is_permanent_step, steps)):
        return None
    if compute_header(state).checksum != record.checksum:
        return None
    checks: list[Callable[[], object]] = [partial(store.can_replay, later) for later in steps]
    if snapshot_step:
        if not (header := store.read_snapshot_header(snapshot_step)):
            return None
        checks += [partial(store.read_snapshot_record, snapshot_step)]
        checks += [
            partial(snapshots.read_chunk, header, i) for i in range(len(header.chunk_hashes))
        ]
    if not all(map_in_threads(lambda check: bool(check()), checks, _READ_THREAD_COUNT)):
        return None
    state.set_amendments(record.amendments)
    state.derive_exponents()
    return RestoredState(state, ChainHead.from_record(record), snapshot_step)


def _complete_lone_log(store: Store, directory: Directory, restored_step: int) -> None:
    """Give a lone member two logs with all its commits, before it overwrites its last vote."""
    log, vote = store.log, read_stored_vote_state(directory)
    # members.toml has the hash of the latest change of members, by which that is recomputed.
    is_hash_pinned = vote.committed_step == vote.membership_step == log.head.step + 1
    if vote.committed_step > log.last_reported_step and not is_hash_pinned:
        cause = f"step {vote.committed_step} was committed, but the log of {directory} ends at step"
        raise LostStepError(f"{cause} {log.head.step}", restored_step)
    if entry := find_voted_entry(directory, log):
        gradient = store.gradients.read_gradient(entry.record.step, entry.record.gradient_hashes)
        if restored_step < log.head.step or not gradient:  # Otherwise the vote commits it.
            log.add_entries([entry])
    log.write_copy()


def _log_former_entries(store: Store, directory: Directory) -> None:
    """Log what the log lacks and the files that it has replaced hold, if the hashes chain."""
    log, numbers = store.log, list_numbered_files(directory, UNREADABLE_PREFIX)
    names = [f"{UNREADABLE_PREFIX}{number}" for number in numbers]
    for name in names:
        later_entries, parent_hash = [], log.head.record_hash
        for entry, _, _ in scan_entries(directory, name):
            log.fork_tag.check_tag(name, entry.fork_id)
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


def _log_snapshot_records(
    store: Store, directory: Directory, can_fetch: bool, had_corrupt_tail: bool
) -> None:
    """Log the lost records that snapshots and checkpoints have a copy of."""
    snapshots, log = store.snapshots, store.log
    unlogged_steps = [step for step in snapshots.list_all_steps() if not log.read_record(step)]
    if can_fetch:
        snapshot_step = max(unlogged_steps, default=0)
        last_step = _find_last_loggable_step(store, directory, snapshot_step, had_corrupt_tail)
        unlogged_steps = [step for step in unlogged_steps if step <= last_step]
        # A corrupt one may be of steps that an earlier release has discarded.
        unlogged_steps = list(filter(store.is_snapshot_intact, unlogged_steps))
    entries = [
        entry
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


def _find_last_loggable_step(
    store: Store, directory: Directory, snapshot_step: int, had_corrupt_tail: bool
) -> int:
    """Return the last step whose snapshot a member of several may take for committed.

    A backup may have been restored beside later snapshots, up to `snapshot_step`. The mesh may
    decide their steps differently, and perhaps no member has the records before them.
    """
    if snapshot_step <= (head_step := store.log.head.step):
        return head_step
    vote = read_stored_vote_state(directory)
    known_step = snapshot_step if vote.promised is None else max(vote.committed_step, head_step)
    # A vote precedes its step's commit. Beside an undamaged log, that step may still be undecided.
    is_log_damaged = had_corrupt_tail or head_step < vote.committed_step
    entry = store.snapshots.read_log_entry(snapshot_step) if is_log_damaged else None
    if entry and vote.accepted and get_record_hash(entry.record) == hash_record(vote.accepted[1]):
        known_step = max(known_step, snapshot_step)
    has_unpruned_gradient = any(step <= head_step for step in store.gradients.list_steps())
    is_restored = has_unpruned_gradient or snapshot_step > known_step + 1
    return min(known_step, head_step + 1) if is_restored else known_step


def _complete_snapshots(store: Store) -> None:
    """Give each snapshot of the logged history its marker and its copy of the log entry."""
    snapshots = store.snapshots
    snapshot_steps = snapshots.list_steps()
    for step in snapshots.list_all_steps():
        if not (header := store.read_snapshot_header(step)):
            continue
        try:
            if step in snapshot_steps and not snapshots.is_marked_verified(step, header.checksum):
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
