"""Read-only access to a peer's or a reference run's directory, whether or not it is running."""

import contextlib
from collections.abc import Callable
from functools import partial
from pathlib import Path

import msgspec

from burstmesh.config.locations import resolve_stored_sources
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    load_fork_id,
    load_members,
)
from burstmesh.config.model_code import use_model_code
from burstmesh.config.peer import is_peer_directory, suggest_peer_directory
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.layout import Layout
from burstmesh.storage.files import Directory, DiskDirectory, list_numbered_files
from burstmesh.storage.fork_tag import IDENTITY_NAME
from burstmesh.storage.frames import has_corrupt_frame
from burstmesh.storage.gradients import GradientFiles
from burstmesh.storage.identity import (
    RunIdentity,
    check_mesh_identity,
    read_format_version,
    read_founders_id,
    read_identity,
)
from burstmesh.storage.initial_weights_file import read_initial_weights
from burstmesh.storage.log import COPY_NAME, RecordLog
from burstmesh.storage.log import FILE_NAME as LOG_FILE_NAME
from burstmesh.storage.log_entries import LogEntry, ScannedEntry, read_entry, scan_entries
from burstmesh.storage.lone_member import find_voted_entry, has_other_members
from burstmesh.storage.snapshots import COMPLETE_PREFIXES, PARTIAL_PREFIX
from burstmesh.storage.snapshots import PREFIX as SNAPSHOT_PREFIX
from burstmesh.storage.store import RestoredState, Store
from burstmesh.storage.view import DirectoryView
from burstmesh.storage.votes import read_committed_step
from burstmesh.training.state import TrainingState, hash_arrays

DATA_DIRECTORY_NAME = "data"
_STEP_FILE_PREFIXES = (LOG_FILE_NAME, *COMPLETE_PREFIXES)


def find_data(path: Path, is_strict: bool = False) -> tuple[DiskDirectory, RunIdentity] | None:
    """Return the data directory under `path` and its run, or None if it has none yet.

    Steps without an intact identity raise InputError with `is_strict`, and otherwise give None.
    Steps of another mesh or fork than that of the peer directory `path` always raise it.
    """
    try:
        directory = DiskDirectory(path / DATA_DIRECTORY_NAME)
        # Before the identity is read, since a starting peer writes that first.
        has_steps = any(name.startswith(_STEP_FILE_PREFIXES) for name in directory.list_files())
        identity = read_identity(directory)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        raise InputError(f"cannot read {path / DATA_DIRECTORY_NAME}: {error.strerror}") from None
    if is_strict and has_steps and not identity:
        raise InputError(
            f"{directory.path / IDENTITY_NAME} is corrupt or missing; "
            "starting its peer or reference run writes it again"
        )
    if not identity:
        return None
    if is_peer_directory(path) and (mesh_ids := _find_mesh_ids(path / FOUNDERS_FILE_NAME)):
        check_mesh_identity(directory, identity, *mesh_ids)
    return directory, msgspec.structs.replace(identity, run=resolve_stored_sources(identity.run))


def _find_mesh_ids(founders_path: Path) -> tuple[str, str] | None:
    """Return `fork_id` and `founders_id`. The steps stay readable if that file is lost."""
    with contextlib.suppress(InputError):
        return load_fork_id(founders_path), read_founders_id(founders_path)
    return None


def open_data(path: Path) -> tuple[DiskDirectory, RunIdentity]:
    if found := find_data(path, is_strict=True):
        return found
    if is_peer_directory(path):
        raise InputError(f"{path} holds no training data yet; start it with `burstmesh peer`")
    hint = suggest_peer_directory(path)
    raise InputError(f"{path} holds no training data of a peer or a reference run{hint}")


def create_initial_state(
    run: RunConfig, layout: Layout, expected_hash: str | None = None
) -> TrainingState:
    """Return state 0. `expected_hash` is the one that a stored run has for its weights."""
    weights = create_initial_weights(run, layout, is_strict=not expected_hash)
    if expected_hash and hash_arrays([weights]).hex() != expected_hash:
        source = f"model.init_from = {run.model.init_from!r}" if run.model.init_from else "model"
        message = f"{source} gives other initial weights than the stored run began with"
        if run.model.factory and not run.model.init_from:
            message += "; use the CPU type and the PyTorch version of its first start"
        raise InputError(message)
    return TrainingState(run, layout, weights)


def load_initial_state(
    run: RunConfig, layout: Layout, path: Path, expected_hash: str | None
) -> TrainingState:
    """Return state 0 of the run under `path`. It is computed only if it is not stored there."""
    weights = read_initial_weights(path / DATA_DIRECTORY_NAME, expected_hash or "")
    if weights is None or weights.size != layout.size:
        return create_initial_state(run, layout, expected_hash)
    return TrainingState(run, layout, weights)


def find_log_defect(
    path: Path, view: Directory, log: RecordLog, is_foreign_snapshot: Callable[[int], bool]
) -> str | None:
    """Describe how `log` differs from what the directory under `path` has logged, if it does."""
    if lost_steps := log.list_lost_steps():
        return (
            f"the file {LOG_FILE_NAME} is corrupt after step {lost_steps[0] - 1}, and lacks "
            f"{len(lost_steps)} of the steps up to {log.head.step}"
        )
    if log.copied_steps or log.has_corrupt_tail():
        step = min(log.copied_steps, default=log.appended_step + 1) - 1
        remedy = f"; the peer's next start repairs it from {COPY_NAME}" if log.copied_steps else ""
        return f"the file {LOG_FILE_NAME} is corrupt after step {step}{remedy}"
    if has_corrupt_frame(view, COPY_NAME):
        return f"the file {COPY_NAME} is corrupt; the peer's next start writes it again"
    return find_log_truncation(path, view, log, is_foreign_snapshot)


def _is_lone_member(view: DirectoryView, log: RecordLog) -> bool:
    with contextlib.suppress(InputError):
        return not has_other_members(log, len(load_members(view.path.parent / MEMBERS_FILE_NAME)))
    return False


def merge_lone_vote(view: DirectoryView, log: RecordLog) -> None:
    """Count a lone member's accepted record as committed, since its vote is a majority."""
    if (entry := find_voted_entry(view, log)) and _is_lone_member(view, log):
        log.merge_voted_entry(entry)


def find_discarded_steps(log: RecordLog) -> str | None:
    """Describe the steps that an earlier release has discarded, until they are trained again."""
    if log.last_reported_step == log.head.step:
        return None
    return (
        f"steps {log.head.step + 1} to {log.last_reported_step} were committed, but their files "
        "are damaged; run the peer with workers until it has trained them again"
    )


def find_log_truncation(
    path: Path, view: Directory, log: RecordLog, is_foreign_snapshot: Callable[[int], bool]
) -> str | None:
    if log.has_corrupt_tail() and log.appended_step == log.head.step:
        return f"the file {LOG_FILE_NAME} is corrupt after step {log.head.step}"
    # A snapshot's predecessor is logged first. So is a gradient's, unless a peer fetches ahead.
    later_steps = [
        step
        for step in list_numbered_files(view, SNAPSHOT_PREFIX)
        if step - 1 > log.head.step and not is_foreign_snapshot(step)
    ]
    if not is_peer_directory(path):
        later_steps += GradientFiles(view).list_steps()
    step = max(read_committed_step(view), max(later_steps, default=0) - 1)
    # A running peer may have written those files after the view's log, so the log is read again.
    if step > log.head.step and step > _read_log_head(path):
        return f"step {step} was committed, but {LOG_FILE_NAME} ends at step {log.head.step}"
    return None


def open_log_view(path: Path) -> DirectoryView:
    prefixes = LOG_FILE_NAME, IDENTITY_NAME
    return DirectoryView(path / DATA_DIRECTORY_NAME, lambda name: name.startswith(prefixes))


def _read_log_head(path: Path) -> int:
    return RecordLog(open_log_view(path), open_data(path)[1].fingerprint).head.step


class StoredRun:
    """What the directory under `path` held when this object was created. It changes no file."""

    def __init__(self, path: Path) -> None:
        self.path = path
        directory, self.identity = open_data(path)
        use_model_code(path)
        self.layout = get_layout(self.identity.run)
        self.view = DirectoryView(directory.path)
        fingerprint, fork_id = self.identity.fingerprint, self.identity.fork_id
        self.store = Store(
            self.view,
            self.identity.run,
            self.layout,
            fingerprint,
            fork_id=fork_id,
            founding_step=self.identity.founding_step,
        )
        merge_lone_vote(self.view, self.store.log)
        self.step = self.store.log.head.step
        """The last logged step."""
        self.held_step = self.store.log.held_step
        """The step that the files must reconstruct. It is below `step` during a catch-up."""
        if 0 < self.held_step < self.step and _is_lone_member(self.view, self.store.log):
            self.held_step = self.step  # It is recomputing steps that it has reported.
        download_step = max(list_numbered_files(directory, PARTIAL_PREFIX), default=0)
        if download_step > self.step and read_format_version(self.view) == 1:
            self.held_step = read_committed_step(self.view)  # Its entries lack `stored_data`.

    def list_kept_steps(self) -> list[int]:
        """Return the steps that `restore_kept_state` accepts, in ascending order."""
        steps = {step for step in self.store.snapshots.list_all_steps() if step <= self.step}
        return sorted(steps | {self.held_step})

    def restore_kept_state(self, step: int | None = None) -> RestoredState:
        """Return the verified state after `step`, by default the last committed one that it holds.

        Raise InputError if that step is not kept or its files are corrupt.
        """
        kept_steps = self.list_kept_steps()
        kept_text = f"the kept steps are {', '.join(map(str, kept_steps))}"
        if step is None:
            log, is_foreign_snapshot = self.store.log, self.store.is_foreign_snapshot
            truncation = find_log_truncation(self.path, self.view, log, is_foreign_snapshot)
            if defect := find_discarded_steps(log) or truncation:
                raise InputError(f"{self.path}: {defect}; {kept_text}")
            last_step, step = self.step, self.held_step
        elif step not in kept_steps and not self._precedes_damage(step):
            raise InputError(f"{self.path} does not keep step {step}; {kept_text}")
        else:
            last_step = step
        restored = self.restore_state(last_step)
        if restored.head.step < step:
            raise InputError(
                f"{self.path} logs step {step}, but its files reconstruct only step "
                f"{restored.head.step}: "
                + ("the peer is catching up" if step > self.held_step else "its disk is corrupt")
                + f"; {kept_text}"
            )
        return restored

    def _precedes_damage(self, step: int) -> bool:
        """Return whether a replay ends at `step`. A fork from there loses the fewest steps."""
        can_replay = self.store.can_replay
        return step < self.held_step and can_replay(step) and not can_replay(step + 1)

    def restore_state(self, last_step: int) -> RestoredState:
        """Return the latest state up to `last_step` that the files reconstruct."""
        run, weights_hash = self.identity.run, self.identity.fields.get("initial_weights")
        return self.store.restore_state(
            run, lambda: load_initial_state(run, self.layout, self.path, weights_hash), last_step
        )


class StepSummary(msgspec.Struct, frozen=True):
    step: int
    checksum: str
    loss: float
    tokens: int
    shard_count: int
    held_out_loss: float | None
    gradient_norm: float
    learning_rate: float
    committed_at: float
    held_out_losses: dict[str, float] = {}
    """By the names of `evaluation.sources`."""


def summarize_step(run: RunConfig, entry: LogEntry) -> StepSummary:
    record = entry.record
    sequence_count = (record.amended_batch or run.batch).sequences
    return StepSummary(
        step=record.step,
        checksum=record.checksum.hex(),
        loss=record.loss,
        tokens=sequence_count * (record.amended_context_length or run.model.context_length),
        shard_count=sequence_count,
        held_out_loss=record.held_out_loss,
        gradient_norm=record.gradient_norm,
        learning_rate=record.learning_rate,
        committed_at=entry.committed_at,
        held_out_losses=record.held_out_losses,
    )


def format_step(summary: StepSummary) -> str:
    held_out = "" if summary.held_out_loss is None else f"  held-out {summary.held_out_loss:.4f}"
    held_out += "".join(f"  {name} {loss:.4f}" for name, loss in summary.held_out_losses.items())
    return (
        f"step {summary.step}  loss {summary.loss:.4f}{held_out}  checksum {summary.checksum[:16]}"
    )


class StepReader:
    """Follows the log under `path`. It skips steps whose entries are corrupt."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._last_step: StepSummary | None = None
        self._last_scanned: ScannedEntry | None = None

    def read_new_steps(self) -> list[StepSummary]:
        """Return the steps logged since the last call, or all of them if the log was replaced."""
        if not (found := find_data(self._path)):
            return []
        view, identity, last = open_log_view(self._path), found[1], self._last_scanned
        if last and read_entry(view, LOG_FILE_NAME, last.offset) == last:
            steps = {s.step: s for s in self._scan_steps(view, identity.run, last.end)}
        else:
            self._scan_steps(view, identity.run, 0)
            entries = RecordLog(view, identity.fingerprint).scan_current_entries()
            steps = {entry.record.step: summarize_step(identity.run, entry) for entry in entries}
            if self._last_step and steps.get(self._last_step.step) != self._last_step:
                self._last_step = None
        last_step = self._last_step.step if self._last_step else 0
        new_steps = [steps[step] for step in sorted(steps) if step > last_step]
        self._last_step = new_steps[-1] if new_steps else self._last_step
        return new_steps

    def _scan_steps(self, view: Directory, run: RunConfig, offset: int) -> list[StepSummary]:
        steps = []
        for scanned in scan_entries(view, LOG_FILE_NAME, offset):
            steps.append(summarize_step(run, scanned.entry))
            self._last_scanned = scanned
        return steps


def read_steps(path: Path) -> list[StepSummary]:
    return StepReader(path).read_new_steps()


def _is_foreign_snapshot(path: Path, step: int) -> bool:
    """Only this needs the layout, for which a custom model has to be built."""
    with contextlib.suppress(InputError):
        return StoredRun(path).store.is_foreign_snapshot(step)
    return False


def find_lost_log_end(path: Path) -> str | None:
    """Describe why the log under `path` may end before the step from which its peer resumes."""
    if not (found := find_data(path, is_strict=True)):
        return None
    view = DirectoryView(found[0].path)
    log = RecordLog(view, found[1].fingerprint, found[1].founding_step)
    merge_lone_vote(view, log)
    # A member of several ignores a later snapshot that is left over beside a restored backup.
    is_lone = _is_lone_member(view, log)
    return find_log_truncation(
        path, view, log, lambda step: not is_lone or _is_foreign_snapshot(path, step)
    )


def check_log(path: Path) -> None:
    """Raise InputError if the log under `path` lacks a step that it has held."""
    if found := find_data(path, is_strict=True):
        view = DirectoryView(found[0].path)
        log = RecordLog(view, found[1].fingerprint, found[1].founding_step)
        if defect := find_log_defect(path, view, log, partial(_is_foreign_snapshot, path)):
            raise InputError(f"{path}: {defect}")
