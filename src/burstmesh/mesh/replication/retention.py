"""When snapshots are written, and which snapshots and gradients a peer keeps.

A peer keeps two snapshots and every gradient after the older one. It prunes just before it writes
a third, and only behind a snapshot that it has verified. Pruned snapshots become checkpoints.
A failed snapshot is skipped, except that of a permanent step, which holds the state until written.
One that found the disk full is repeated, since only a later snapshot lets gradients be pruned.
A change of members gets a snapshot, since the steps before it cannot be trained again afterwards.
"""

import logging
from collections.abc import Callable
from functools import partial

from burstmesh.errors import InputError
from burstmesh.mesh.replication.disk_queue import DiskQueue, is_permission_error
from burstmesh.runtime import Runtime
from burstmesh.storage.files import DiskFullError, WriteError
from burstmesh.storage.snapshots import CorruptSnapshotError, SnapshotHeader
from burstmesh.storage.space import free_space
from burstmesh.storage.store import RestoredState, Store
from burstmesh.training.state import TrainingState

FULL_DISK_RETRY_DELAY_S = 10.0
"""A snapshot for which nothing could be removed is repeated after this long, or one step later."""
SCRUB_INTERVAL_S = 86_400.0
"""The first pruning after this long reads all checkpoints again."""
PIN_DURATION_S = 30.0
OFFER_SUSPENSION_S = 10.0
MAX_PINNED_INTERVALS = 4
"""A lagging peer can delay pruning by at most this many snapshot intervals."""

logger = logging.getLogger(__name__)


class Retention:
    def __init__(
        self, runtime: Runtime, store: Store, restored: RestoredState, interval_steps: int
    ) -> None:
        self.snapshot_steps = [restored.snapshot_step] if restored.snapshot_step else []
        """The verified snapshots, oldest first."""
        self.first_gradient_step = restored.snapshot_step + 1
        stored_steps = set(store.gradients.list_steps()) - set(store.log.list_lost_steps())
        while self.first_gradient_step - 1 in stored_steps:
            self.first_gradient_step -= 1
        self.is_reading_state = False
        """A snapshot is being copied from the state, which therefore must not change."""
        self.is_snapshot_requested = False
        self.download_step = 0
        """The step whose snapshot is being fetched, if any."""
        self._runtime = runtime
        self._store = store
        self._interval_steps = interval_steps
        self._writing_steps: list[int] = []
        self._removal_count = 0
        self._pins: dict[str, tuple[int, float]] = {}
        self._suspended_gradients: set[int] = set()
        self._suspended_snapshots: set[int] = set()
        self._is_snapshot_queued = False
        """A permanent snapshot is waiting in the DiskQueue."""
        self._needed_steps: set[int] = set()
        """A snapshot is needed once the state has reached one of these steps."""
        self._overdue_steps = interval_steps + (interval_steps + 1) // 2
        """A missed snapshot is made up this long after the latest, before gradients pile up."""
        if restored.head.step >= restored.snapshot_step + interval_steps:
            self._request_snapshot(restored.snapshot_step + self._overdue_steps)
        self.handle_member_change(max(store.log.member_changes, default=0))
        self._is_scrubbing = False
        self._is_scrub_requested = False
        self._full_scrub_time = runtime.get_time()
        self._scrub_files()

    @property
    def is_writing(self) -> bool:
        return bool(self._writing_steps)

    @property
    def is_idle(self) -> bool:
        """Whether no snapshot is being written or fetched, and no removal is in progress."""
        return not (self.is_writing or self.download_step or self._removal_count)

    @property
    def first_offered_gradient_step(self) -> int:
        return max([self.first_gradient_step, *(step + 1 for step in self._suspended_gradients)])

    @property
    def offered_snapshot_steps(self) -> tuple[int, ...]:
        return tuple(step for step in self.snapshot_steps if step not in self._suspended_snapshots)

    def suspend_offer(self, step: int, is_gradient: bool, error: InputError) -> None:
        """Offer a newer snapshot instead of a file whose `error`, such as EACCES, is no damage."""
        steps = self._suspended_gradients if is_gradient else self._suspended_snapshots
        if step not in steps:
            logger.warning("not offering step %d for %g s: %s", step, OFFER_SUSPENSION_S, error)
            steps.add(step)
            self._runtime.call_later(OFFER_SUSPENSION_S, partial(steps.discard, step))
            self.is_snapshot_requested |= step > max(self.offered_snapshot_steps, default=0)

    def pin_step(self, name: str, step: int) -> None:
        """Keep snapshot `step` and later gradients for a while, since `name` is fetching them."""
        self._pins[name] = (step, self._runtime.get_time() + PIN_DURATION_S)

    def discard_gradient(self, step: int) -> None:
        """Stop offering a corrupt gradient, and make the state independent of it."""
        if step >= self.first_gradient_step:
            logger.warning("the stored gradient of step %d is corrupt", step)
            self.first_gradient_step = step + 1
            self.is_snapshot_requested |= step > max(self.snapshot_steps, default=0)

    def handle_member_change(self, step: int) -> None:
        """Make the state independent of the gradients and records up to `step`."""
        self._request_snapshot(step)

    def handle_corrupt_records(self) -> None:
        """Stop offering the steps that nobody can replay, since their records are corrupt."""
        log = self._store.log
        steps = set(log.list_damaged_steps()) - set(log.list_lost_steps())  # A start handles those.
        if step := max((step for step in steps if step < log.held_step), default=0):
            self.first_gradient_step = max(self.first_gradient_step, step + 1)
            self._request_snapshot(step)

    def discard_snapshot(self, step: int) -> None:
        if step in self.snapshot_steps:
            logger.warning("the snapshot of step %d is corrupt", step)
            self.snapshot_steps.remove(step)
            self._store.mark_corrupt(step)
            self.is_snapshot_requested = True

    def is_snapshot_needed(self, step: int) -> bool:
        """Return whether the state of `step` should be stored without waiting for the interval."""
        return self.is_snapshot_requested or any(needed <= step for needed in self._needed_steps)

    def is_snapshot_due(self, step: int) -> bool:
        is_due = self.is_snapshot_needed(step) or step % self._interval_steps == 0
        return step > 0 and ((is_due and not self.is_writing) or self.is_permanent_due(step))

    def is_permanent_due(self, step: int) -> bool:
        """Return whether the state of `step` must be stored before it changes."""
        return step > 0 and self._store.is_permanent_step(step) and step not in self.snapshot_steps

    def write_permanent_snapshot(
        self,
        state: TrainingState,
        header: SnapshotHeader,
        disk: DiskQueue,
        on_done: Callable[[str | None], None],
    ) -> None:
        """`disk` repeats a failed write. `on_done` receives the error of a failed verification."""
        self._reserve_state(header.step)
        snapshots, mismatch = self._store.snapshots, None

        def write_file() -> None:
            nonlocal mismatch
            try:
                snapshots.remove_partials()
                snapshots.write_state(state)
                snapshots.finish(header)
            except CorruptSnapshotError as error:
                mismatch = str(error)
            finally:
                snapshots.remove_partial(header.step)

        def release_state(_: None = None) -> None:
            self.is_reading_state = self._is_snapshot_queued = False
            if mismatch:
                self._writing_steps.remove(header.step)
            else:
                self._add_snapshot(header.step)
            on_done(mismatch)

        def repeat_write(error: Exception) -> None:
            if not (isinstance(error, WriteError) or is_permission_error(error)):
                raise error
            self._is_snapshot_queued = True
            disk.submit(write_file, release_state)

        self._runtime.submit("snapshot", write_file, release_state, repeat_write)

    def write_snapshot(
        self, state: TrainingState, header: SnapshotHeader, on_copied: Callable[[], None]
    ) -> None:
        self._reserve_state(header.step)
        snapshots = self._store.snapshots

        def copy_state() -> None:
            snapshots.remove_partials()
            snapshots.write_state(state)

        def release_state() -> None:
            self.is_reading_state = False
            on_copied()

        def finish_copy(_: None) -> None:
            self._runtime.record_event("snapshot_chunk", header.step)
            finish_file = partial(snapshots.finish, header)
            self._runtime.submit("snapshot", finish_file, add_snapshot, abandon_snapshot)
            release_state()

        def abandon_copy(error: Exception) -> None:
            abandon_snapshot(error)
            release_state()

        def add_snapshot(_: None) -> None:
            self._add_snapshot(header.step)

        def abandon_snapshot(error: Exception) -> None:
            is_write_error = isinstance(error, WriteError) or is_permission_error(error)
            if not (is_write_error or isinstance(error, CorruptSnapshotError)):
                raise error
            logger.warning("skipping the snapshot of step %d: %s", header.step, error)
            remove_file = partial(snapshots.remove_partial, header.step)
            self._runtime.submit("snapshot", remove_file, finish_removal, finish_removal)
            if isinstance(error, DiskFullError):
                self._request_snapshot(header.step + 1)  # Before gradients take any freed space.
                self._remove_files(schedule_retry)
            elif change_step := max(dict(self._store.log.member_changes), default=0):
                retry = partial(self.handle_member_change, change_step)
                self._runtime.call_later(FULL_DISK_RETRY_DELAY_S, retry)

        def finish_removal(error: Exception | None) -> None:
            if error:
                _warn_of_disk_error("not removing a partial snapshot yet", error)
            # `is_writing` delays downloads, whose partial file the removal would delete.
            self._writing_steps.remove(header.step)

        def schedule_retry(has_freed_space: bool) -> None:
            delay_s = 0.0 if has_freed_space else FULL_DISK_RETRY_DELAY_S
            self._runtime.call_later(delay_s, partial(self._request_snapshot, header.step))

        self._runtime.submit("snapshot", copy_state, finish_copy, abandon_copy)

    def restart_from(self, snapshot_step: int) -> None:
        """Note that the state now derives from a fetched snapshot."""
        self.snapshot_steps = sorted({*self.snapshot_steps, snapshot_step})
        self._needed_steps = {step for step in self._needed_steps if step > snapshot_step}
        self.prune(snapshot_step)

    def free_space(self) -> None:
        """Make room for a write or a spill file. The caller repeats this until there is enough."""
        if self.is_writing and not self._is_snapshot_queued:
            self.prune()  # That snapshot either lets more be pruned, or fails and frees space.
        else:
            self._remove_files(lambda _: None)

    def _remove_files(self, on_done: Callable[[bool], None]) -> None:
        """Give up the least useful files. `on_done` receives whether there were any."""
        step, writing_steps = self._forget_pruned_files(None), tuple(self._writing_steps)
        remove_files = partial(free_space, self._store, step, writing_steps, self.download_step)

        def finish_removal(has_freed_space: bool) -> None:
            if has_freed_space:  # Or gradients would take it, which only a snapshot frees again.
                self._request_snapshot(self._store.log.held_step - self._overdue_steps + 1)
            on_done(has_freed_space)

        self._submit_removal(remove_files, finish_removal)

    def prune(self, needed_step: int | None = None) -> None:
        """Remove what precedes the latest verified snapshot at or before `needed_step`."""
        if step := self._forget_pruned_files(needed_step):
            self._submit_removal(partial(self._store.prune_behind, step))

    def _forget_pruned_files(self, needed_step: int | None) -> int:
        """Offer nothing before the latest snapshot up to `needed_step`. Return its step, or 0."""
        steps = [s for s in self.snapshot_steps if needed_step is None or s <= needed_step]
        if not steps:
            return 0
        self.snapshot_steps = self.snapshot_steps[len(steps) - 1 :]
        self.first_gradient_step = max(self.first_gradient_step, steps[-1] + 1)
        return steps[-1]

    def _request_snapshot(self, first_step: int) -> None:
        """Request a snapshot unless one of `first_step` or later exists or is being written."""
        latest_step = max([0, *self.snapshot_steps, *self._writing_steps])
        if latest_step < first_step:
            self._needed_steps.add(first_step)

    def _reserve_state(self, step: int) -> None:
        """Keep the state as it is, and prune to make room for the snapshot of `step`."""
        self.is_reading_state = True
        self._writing_steps.append(step)
        self._needed_steps = {needed for needed in self._needed_steps if needed > step}
        self.is_snapshot_requested = False
        now = self._runtime.get_time()
        oldest_pin = step - MAX_PINNED_INTERVALS * self._interval_steps
        pins = [pin for pin, until in self._pins.values() if until > now and pin >= oldest_pin]
        self.prune(min(pins, default=step))

    def _add_snapshot(self, step: int) -> None:
        self._writing_steps.remove(step)
        self.snapshot_steps = sorted({*self.snapshot_steps, step})
        self._runtime.record_event("snapshot", step)

    def _scrub_files(self) -> None:
        def read_files(snapshot_step: int) -> None:
            self._store.scrub_log()
            self._store.scrub_checkpoints(snapshot_step)

        def finish_scrub(error: Exception | None) -> None:
            if error:
                _warn_of_disk_error("not checking the stored files yet", error)
            self._is_scrubbing = False
            self.handle_corrupt_records()
            if self._is_scrub_requested:
                self._scrub_files()

        self._is_scrub_requested = self._is_scrubbing
        if not self._is_scrubbing:
            self._is_scrubbing = True
            if (now := self._runtime.get_time()) - self._full_scrub_time >= SCRUB_INTERVAL_S:
                self._full_scrub_time, self._store.is_full_scrub_due = now, True
            scrub = partial(read_files, min(self.snapshot_steps, default=0))
            self._runtime.submit("scrub", scrub, finish_scrub, finish_scrub)

    def _submit_removal(
        self,
        remove_files: Callable[[], bool | None],
        on_done: Callable[[bool], None] = lambda _: None,
    ) -> None:
        def finish_removal(has_removed_files: bool | None) -> None:
            self._removal_count -= 1
            self._runtime.submit("disk", self._store.archive_log, lambda _: None)
            self._scrub_files()
            on_done(bool(has_removed_files))

        def handle_error(error: Exception) -> None:
            self._removal_count -= 1
            _warn_of_disk_error("not pruning yet", error)
            on_done(False)

        self._removal_count += 1
        self._runtime.submit("snapshot", remove_files, finish_removal, handle_error)


def _warn_of_disk_error(consequence: str, error: Exception) -> None:
    if not isinstance(error, WriteError | InputError):
        raise error
    logger.warning("%s: %s", consequence, error)
