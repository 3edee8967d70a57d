"""Read-only access to a peer's or a reference run's directory, whether or not it is running."""

from pathlib import Path

import msgspec

from burstmesh.config.peer import is_peer_directory, suggest_peer_directory
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.model.engines import get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.layout import Layout
from burstmesh.storage.files import DiskDirectory
from burstmesh.storage.log import FILE_NAME as LOG_FILE_NAME
from burstmesh.storage.log import LogEntry, RecordLog, read_entries
from burstmesh.storage.store import RunIdentity, Store, read_identity
from burstmesh.training.state import TrainingState

DATA_DIRECTORY_NAME = "data"
READ_ATTEMPTS = 3
"""A running peer can prune a snapshot while it is being read."""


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


def summarize_step(run: RunConfig, entry: LogEntry) -> StepSummary:
    record, sequence_count = entry.record, run.batch.sequences
    return StepSummary(
        step=record.step,
        checksum=record.checksum.hex(),
        loss=record.loss,
        tokens=sequence_count * run.model.context_length,
        shard_count=sequence_count,
        held_out_loss=record.held_out_loss,
        gradient_norm=record.gradient_norm,
        learning_rate=record.learning_rate,
        committed_at=entry.committed_at,
    )


def format_step(summary: StepSummary) -> str:
    held_out = "" if summary.held_out_loss is None else f"  held-out {summary.held_out_loss:.4f}"
    return (
        f"step {summary.step}  loss {summary.loss:.4f}{held_out}  checksum {summary.checksum[:16]}"
    )


def find_data(path: Path) -> tuple[DiskDirectory, RunIdentity] | None:
    """Return the data directory under `path` and its run, or None if it has none yet."""
    try:
        directory = DiskDirectory(path / DATA_DIRECTORY_NAME)
        identity = read_identity(directory)
    except (FileNotFoundError, NotADirectoryError):
        return None
    except OSError as error:
        raise InputError(f"cannot read {path / DATA_DIRECTORY_NAME}: {error.strerror}") from None
    return (directory, identity) if identity else None


def open_data(path: Path) -> tuple[DiskDirectory, RunIdentity]:
    if found := find_data(path):
        return found
    if is_peer_directory(path):
        raise InputError(f"{path} holds no training data yet; start it with `burstmesh peer`")
    hint = suggest_peer_directory(path)
    raise InputError(f"{path} holds no training data of a peer or a reference run{hint}")


class StepReader:
    """Follows the log under `path`, reading each entry once."""

    def __init__(self, path: Path) -> None:
        self._path = path
        self._last_entry: LogEntry | None = None
        self._last_offsets = (0, 0)

    def read_new_steps(self) -> list[StepSummary]:
        """Return the steps logged since the last call, or all of them if the log was replaced."""
        found = find_data(self._path)
        if found is None:
            return []
        directory, identity = found
        start, end = self._last_offsets
        if next(read_entries(directory, start), None) != (self._last_entry, end):
            end = 0
        steps = []
        for entry, next_end in read_entries(directory, end):
            steps.append(summarize_step(identity.run, entry))
            self._last_entry, self._last_offsets, end = entry, (end, next_end), next_end
        return steps


def read_steps(path: Path, first_step: int = 1) -> list[StepSummary]:
    return [step for step in StepReader(path).read_new_steps() if step.step >= first_step]


def check_log(path: Path) -> None:
    """Raise InputError if the log under `path` ends in more than an unfinished append."""
    if not (found := find_data(path)):
        return
    directory, identity = found
    log = RecordLog(directory, identity.fingerprint)
    # An entry that a running peer appends between the two reads looks like a corrupt one.
    if log.is_corrupt() and RecordLog(directory, identity.fingerprint).head == log.head:
        raise InputError(
            f"{path / DATA_DIRECTORY_NAME / LOG_FILE_NAME} is corrupt after step {log.head.step}; "
            "a peer fetches the later steps from the other members when it is restarted"
        )


def create_initial_state(run: RunConfig, layout: Layout) -> TrainingState:
    return TrainingState(run, layout, create_initial_weights(run, layout))


def load_latest_state(path: Path) -> tuple[RunConfig, Layout, TrainingState]:
    """Return the state after the last step in the log under `path`."""
    directory, identity = open_data(path)
    run, layout = identity.run, get_layout(identity.run)
    for _ in range(READ_ATTEMPTS):
        store = Store(directory, layout, identity.fingerprint)
        state = store.restore_state(run, lambda: create_initial_state(run, layout)).state
        if state.step == store.log.head.step:
            return run, layout, state
    raise InputError(
        f"{path} logs step {store.log.head.step}, but its files reconstruct only step "
        f"{state.step}: the peer is catching up, or its disk is corrupt"
    )
