"""A data directory as a whole: the state that its files reconstruct, and what it keeps."""

import contextlib
import logging
from collections.abc import Callable

import msgspec

from burstmesh.config.amendments import find_past_change
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError, MiscomputationError
from burstmesh.memory import allocate_state_array, check_spill_files, explain_lost_pages
from burstmesh.model.layout import Layout
from burstmesh.storage.files import Directory, DiskFullError, WriteError
from burstmesh.storage.gradients import GradientFiles
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import LogEntry, get_record_hash
from burstmesh.storage.snapshots import (
    CHECKPOINT_PREFIX,
    MARKER_PREFIX,
    PERMANENT_PREFIX,
    PREFIX,
    SnapshotFiles,
    SnapshotHeader,
    compute_header,
)
from burstmesh.storage.thinning import MAX_CHECKPOINT_COUNT, select_checkpoints
from burstmesh.training.record import ChainHead, StepRecord
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition

DEFAULT_SNAPSHOT_INTERVAL_STEPS = 16
MAX_RECENT_LOG_BYTES = 1 << 20
SCRUBBED_RECORD_COUNT = 256

logger = logging.getLogger(__name__)


class RestoredState(msgspec.Struct):
    state: TrainingState
    head: ChainHead
    snapshot_step: int
    """The step of the verified snapshot that it started from, or 0 for the initial weights."""


class Store:
    def __init__(
        self,
        directory: Directory,
        run: RunConfig,
        layout: Layout,
        fingerprint: bytes,
        keep_interval_steps: int | None = None,
        fork_id: str = "",
        founding_step: int = 0,
        keep_last: int | None = None,
    ) -> None:
        self._fork_id = fork_id
        self.fingerprint = fingerprint
        self.log = RecordLog(directory, fingerprint, founding_step)
        self.gradients = GradientFiles(directory)
        self.snapshots = SnapshotFiles(
            directory, run, layout, self.log.read_entry, self.is_permanent_step, fork_id
        )
        self.unverified_steps = set(self.snapshots.list_all_steps())
        """The snapshots that `scrub_checkpoints` reads once they are checkpoints."""
        self.is_full_scrub_due = False
        """Makes the next `scrub_checkpoints` read the verified checkpoints too."""
        self.corrupt_steps: dict[int, int] = {}
        """The snapshots that have failed a check, with `snapshots.finished_count` at the time."""
        self.corrupt_permanent_steps: set[int] = set()
        self.max_recent_log_bytes = MAX_RECENT_LOG_BYTES
        self._layout = layout
        self._keep_interval_steps, self._keep_last = keep_interval_steps, keep_last
        self._marked_steps = set(self.snapshots.list_steps(MARKER_PREFIX))
        """The steps that an earlier process has made permanent, perhaps without storing them."""
        self._scrubbed_step = 0

    def is_permanent_step(self, step: int) -> bool:
        is_multiple = self._keep_interval_steps and step % self._keep_interval_steps == 0
        return bool(is_multiple) or step in self._marked_steps

    def list_expired_steps(self, snapshot_step: int) -> list[int]:
        """Return the permanent checkpoints that `keep_last` later multiples have replaced.

        Multiples count only up to the verified snapshot, and only if they are not known as corrupt.
        """
        if not (self._keep_last and (interval := self._keep_interval_steps)):
            return []
        steps = {
            s for s in self.snapshots.list_all_steps() if s <= snapshot_step and s % interval == 0
        }
        intact_steps = steps - {*self.corrupt_steps} - self.corrupt_permanent_steps
        first_step = min(sorted(intact_steps)[-self._keep_last :], default=0)
        is_full = len(intact_steps) >= self._keep_last
        permanent_steps = self.snapshots.list_steps(PERMANENT_PREFIX) if is_full else []
        return [step for step in permanent_steps if step in steps and step < first_step]

    def is_removable_snapshot(self, step: int) -> bool:
        """Return whether `step` has a snapshot or checkpoint that is not permanent."""
        steps = [*self.snapshots.list_steps(), *self.snapshots.list_steps(CHECKPOINT_PREFIX)]
        return step in steps and not self.is_permanent_step(step)

    def mark_corrupt(self, step: int) -> None:
        self.corrupt_steps.setdefault(step, self.snapshots.finished_count)
        self.unverified_steps.add(step)

    def remove_corrupt_snapshot(self, step: int) -> None:
        logger.warning("removing the corrupt checkpoint of step %d", step)
        self.snapshots.remove_verified_markers(step)
        for prefix in (PREFIX, CHECKPOINT_PREFIX):
            self.snapshots.remove(step, prefix)
        self.corrupt_steps.pop(step, None)
        self.unverified_steps.discard(step)

    def mark_permanent_steps(self) -> None:
        """Make permanent the stored multiples of `keep_interval_steps`, which may be new."""
        snapshots = self.snapshots
        try:
            for step in filter(self.is_permanent_step, snapshots.list_steps()):
                snapshots.mark_permanent(step)
            for step in filter(self.is_permanent_step, snapshots.list_steps(CHECKPOINT_PREFIX)):
                snapshots.convert_to_checkpoint(step, CHECKPOINT_PREFIX)
        except WriteError as error:
            logger.warning("not marking the permanent steps yet: %s", error)

    def read_snapshot_record(self, step: int) -> StepRecord | None:
        """Return the complete record of a snapshot's step, from the log or from the snapshot."""
        if record := self.log.read_complete_record(step):
            return record
        entry = self.snapshots.read_log_entry(step)
        return entry.record if entry and not self.is_foreign_entry(entry) else None

    def is_foreign_entry(self, entry: LogEntry) -> bool:
        """Return whether a snapshot's `entry` is of another history. Forks share a fingerprint."""
        record, log = entry.record, self.log
        if known := log.read_record(record.step):
            return get_record_hash(known) != get_record_hash(record)
        if successor := log.read_record(record.step + 1):
            return successor.parent_hash != get_record_hash(record)
        if record.run_fingerprint != self.fingerprint or log.fork_tag.is_foreign(entry.fork_id):
            return True
        if self._fork_id and entry.fork_id is None and record.step > log.head.step:
            return True  # An earlier release wrote it, perhaps for the parent.
        if parent := log.read_record(record.step - 1):
            return get_record_hash(parent) != record.parent_hash
        if not (latest := log.read_latest_record()):
            return False
        common_step = min(latest.step, record.step)
        return bool(find_past_change(latest.amendments, record.amendments, common_step))

    def is_foreign_snapshot(self, step: int) -> bool:
        entry = self.snapshots.read_log_entry(step)
        return bool(entry and self.is_foreign_entry(entry))

    def read_snapshot_header(self, step: int) -> SnapshotHeader | None:
        """Return the header of snapshot `step` if it matches that step's committed record."""
        header = self.snapshots.read_header(step)
        record = self.log.read_record(step) or self.read_snapshot_record(step)
        return header if header and record and header.checksum == record.checksum else None

    def is_snapshot_intact(self, step: int) -> bool:
        header = self.read_snapshot_header(step)
        return bool(header and not self.snapshots.find_invalid_chunks(header))

    def can_replay(self, step: int) -> bool:
        record = self.log.read_complete_record(step)
        return bool(record and self.gradients.has_gradient(step, record.gradient_hashes))

    @explain_lost_pages()
    def restore_state(
        self,
        run: RunConfig,
        create_initial_state: Callable[[], TrainingState],
        last_step: int | None = None,
        on_replay: Callable[[TrainingState], None] = lambda state: None,
        start: RestoredState | None = None,
    ) -> RestoredState:
        """Return the latest state, up to `last_step`, that the intact files reconstruct.

        Its run has the amendments of its record, whatever those of `run` are. The replay begins
        at `start` if that is given, and otherwise at a snapshot.
        """
        last_step = self.log.head.step if last_step is None else min(last_step, self.log.head.step)
        steps = [step for step in self.snapshots.list_all_steps() if step <= last_step]
        # The state's record is kept, since reading it again fails if it has become corrupt.
        if start:
            state, state_record, snapshot_step = start.state, None, start.snapshot_step
        else:
            state, state_record = self._load_snapshot(run, steps) or (create_initial_state(), None)
            state.set_amendments(state_record.amendments if state_record else ())
            snapshot_step = state.step
        while state.step < last_step and (record := self.log.read_complete_record(state.step + 1)):
            gradient = self.gradients.read_gradient(record.step, record.gradient_hashes)
            if gradient is None:
                break
            state.set_amendments(record.amendments)
            Transition(state, state.layout.convert_from_record_order(gradient)).apply()
            del gradient  # Before the next one is read.
            on_replay(state)
            state_record = record

        head = start.head if start else ChainHead.from_fingerprint(self.fingerprint)
        checksum = compute_header(state).checksum if state_record else None
        check_spill_files()
        if state_record:
            if checksum != state_record.checksum:
                raise MiscomputationError(f"the replay of step {state.step} gives another checksum")
            head = ChainHead.from_record(state_record)
        return RestoredState(state, head, snapshot_step)

    def _load_snapshot(
        self, run: RunConfig, steps: list[int]
    ) -> tuple[TrainingState, StepRecord] | None:
        """Return the state and record of the last of `steps` whose snapshot is intact."""
        if steps:
            state = TrainingState(run, self._layout, allocate_state_array(self._layout.size))
            for step in reversed(steps):
                record, header = self.read_snapshot_record(step), self.read_snapshot_header(step)
                state.set_amendments(record.amendments if record else ())
                if record and header and self.snapshots.load(header, state):
                    return state, record
                logger.warning("the snapshot of step %d or its record is corrupt", step)
                self.mark_corrupt(step)
        return None

    def prune_behind(self, snapshot_step: int) -> None:
        """Turn what precedes the verified snapshot into checkpoints, and remove its gradients."""

        def thin_checkpoints() -> None:
            for step in self.list_expired_steps(snapshot_step):
                self.snapshots.remove(step, PERMANENT_PREFIX)
            self._thin_checkpoints(snapshot_step, lambda _: MAX_CHECKPOINT_COUNT)

        with contextlib.suppress(WriteError, InputError):  # It must not keep the gradients.
            thin_checkpoints()
        old_steps = [step for step in self.snapshots.list_steps() if step < snapshot_step]
        try:
            for step in old_steps:
                self.snapshots.convert_to_checkpoint(step)
        except DiskFullError:  # It can refuse a new name. A later call renames permanent steps.
            for step in old_steps:
                if not self.is_permanent_step(step):
                    self.snapshots.remove_verified_markers(step)
                    self.snapshots.remove(step)
            self.gradients.remove_before(snapshot_step + 1)
            raise
        self.gradients.remove_before(snapshot_step + 1)
        thin_checkpoints()
        for step in self.snapshots.list_verified_markers().values():
            if step < snapshot_step:  # These have no snapshot any more.
                self.snapshots.remove_verified_markers(step)
        for step in self.snapshots.list_steps(MARKER_PREFIX):
            if step < snapshot_step and step not in self.snapshots.list_steps(CHECKPOINT_PREFIX):
                self.snapshots.remove(step, MARKER_PREFIX)

    def remove_one_checkpoint(self, snapshot_step: int) -> bool:
        """Remove the least useful checkpoint before the verified snapshot, if there is one."""
        return self._thin_checkpoints(snapshot_step, lambda count: max(0, count - 1))

    def scrub_checkpoints(self, snapshot_step: int) -> None:
        """Read the unverified checkpoints before the verified snapshot, and remove corrupt ones.

        An unreadable one may be intact, so it stays until the disk has stored a later snapshot.
        """
        snapshots = self.snapshots
        if self.is_full_scrub_due:
            self.unverified_steps.update(snapshots.list_all_steps())
            self.is_full_scrub_due = False
        permanent_steps = snapshots.list_steps(PERMANENT_PREFIX)
        for step in sorted({*snapshots.list_steps(CHECKPOINT_PREFIX), *permanent_steps}):
            is_due = step < snapshot_step and step in self.unverified_steps
            if not (is_due and (record := self.log.read_record(step))):
                continue
            failed_count = self.corrupt_steps.get(step, snapshots.finished_count)
            is_intact = self.is_snapshot_intact(step)
            has_mismatch = not is_intact and snapshots.has_mismatch(step, record.checksum)
            if is_intact or (not has_mismatch and self.is_snapshot_intact(step)):
                self.unverified_steps.discard(step)
                self.corrupt_steps.pop(step, None)
            elif step in snapshots.list_steps(PERMANENT_PREFIX):  # Unless it has just expired.
                logger.warning("the permanent checkpoint of step %d is corrupt", step)
                self.unverified_steps.discard(step)
                self.corrupt_permanent_steps.add(step)
            elif not has_mismatch and failed_count == snapshots.finished_count:
                logger.warning("the checkpoint of step %d is unreadable", step)
                self.mark_corrupt(step)
            elif self.is_removable_snapshot(step) and self.log.read_record(step):
                self.remove_corrupt_snapshot(step)

    def scrub_log(self) -> None:
        """Read the next SCRUBBED_RECORD_COUNT records, so that the log notes the corrupt ones."""
        known_steps, last_step = set(self.log.list_damaged_steps()), self.log.head.step
        for _ in range(min(SCRUBBED_RECORD_COUNT, last_step)):
            step = self._scrubbed_step = self._scrubbed_step % last_step + 1
            if not self.log.read_entry(step) and step not in known_steps:
                logger.warning("the log record of step %d is corrupt", step)

    def archive_log(self) -> None:
        """Abbreviate the records of pruned gradients. Call it on the thread that appends."""
        if self.log.recent_bytes > self.max_recent_log_bytes:
            snapshots = self.snapshots
            recent_steps = [
                self.log.held_step,
                *self.gradients.list_steps(),
                *snapshots.list_steps(),
            ]
            try:
                # The archive keeps an entry for good, so a removable checkpoint needs its own copy.
                complete_steps = set(snapshots.list_steps(PERMANENT_PREFIX))
                for step in snapshots.list_steps(CHECKPOINT_PREFIX):
                    if self.is_permanent_step(step) or not snapshots.read_log_entry(step):
                        complete_steps.add(step)
                self.log.archive_before(min(recent_steps), complete_steps)
            except (WriteError, InputError) as error:
                logger.warning("not archiving the log yet: %s", error)

    def _thin_checkpoints(self, snapshot_step: int, get_max_count: Callable[[int], int]) -> bool:
        """The snapshots before `snapshot_step` count too, since they become checkpoints next."""
        snapshots = self.snapshots
        old_steps = set(snapshots.list_steps()) - set(snapshots.list_steps(MARKER_PREFIX))
        commit_times = {
            step: entry.committed_at if (entry := self.log.read_entry(step)) else 0.0
            for step in old_steps.union(snapshots.list_steps(CHECKPOINT_PREFIX))
            if step < snapshot_step and not self.is_permanent_step(step)
        }
        kept_steps = select_checkpoints(commit_times, get_max_count(len(commit_times)))
        for step in commit_times.keys() - kept_steps:
            if step in old_steps:
                snapshots.remove_verified_markers(step)
                snapshots.remove(step)
            snapshots.remove(step, CHECKPOINT_PREFIX)
        return len(kept_steps) < len(commit_times)
