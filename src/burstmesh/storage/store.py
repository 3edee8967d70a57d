"""A data directory as a whole: its identity, and the state that its files reconstruct."""

import logging
from collections.abc import Callable

import msgspec
import numpy as np

from burstmesh.config.fingerprint import describe_differences
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError, check_invariant
from burstmesh.model.layout import Layout
from burstmesh.storage.files import Directory
from burstmesh.storage.frames import read_frame, write_frame
from burstmesh.storage.gradients import GradientFiles
from burstmesh.storage.log import RecordLog, read_entries
from burstmesh.storage.snapshots import SnapshotFiles, SnapshotHeader, compute_header
from burstmesh.storage.votes import VoteFile
from burstmesh.training.record import ChainHead, StepRecord, hash_bytes
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition

FORMAT_VERSION = 1
"""The version of every file in a data directory."""

IDENTITY_NAME = "identity"
DEFAULT_SNAPSHOT_INTERVAL_STEPS = 16

logger = logging.getLogger(__name__)


class RunIdentity(msgspec.Struct, frozen=True):
    """The run that a data directory belongs to."""

    fields: dict[str, str]
    """Everything that determines the run's results, by name."""
    run: RunConfig
    """The config with this machine's paths, for commands that are given only the directory."""

    @property
    def fingerprint(self) -> bytes:
        return hash_bytes(msgspec.json.encode(self.fields, order="sorted"))


class _IdentityFile(msgspec.Struct):
    format_version: int
    identity: msgspec.Raw


def read_identity(directory: Directory) -> RunIdentity | None:
    frame = read_frame(directory, IDENTITY_NAME)
    if frame is None:
        return None
    stored = msgspec.json.decode(frame.payload, type=_IdentityFile)
    if stored.format_version != FORMAT_VERSION:
        raise InputError(
            f"{directory} has format version {stored.format_version}, "
            f"but this burstmesh reads version {FORMAT_VERSION}"
        )
    return msgspec.json.decode(stored.identity, type=RunIdentity)


def claim_directory(directory: Directory, identity: RunIdentity) -> None:
    """Record `identity` in `directory`. Raise InputError if it holds another run's data."""
    # A killed process leaves unsynced writes that this one would read and take for durable.
    for name in directory.list_files():
        directory.sync(name)
    stored = read_identity(directory)
    first_entry = next(read_entries(directory), None)
    fingerprint = first_entry[0].record.fingerprint if first_entry else identity.fingerprint
    # A vote for step 1 binds the directory too. The accepted record holds its run's fingerprint.
    vote_state = VoteFile(directory, None).stored_state or b""
    if stored and not first_entry and stored.fingerprint in vote_state:
        fingerprint = stored.fingerprint
    if fingerprint != identity.fingerprint:
        differences = describe_differences(stored.fields, identity.fields) if stored else ""
        raise InputError(
            f"{directory} holds another run: {differences or 'its fingerprint differs'}"
        )
    if stored != identity:
        contents = _IdentityFile(FORMAT_VERSION, msgspec.Raw(msgspec.json.encode(identity)))
        temporary_name = f"partial-{IDENTITY_NAME}"
        write_frame(directory, temporary_name, 0, msgspec.json.encode(contents))
        directory.sync(temporary_name)
        directory.rename(temporary_name, IDENTITY_NAME)
        directory.sync(IDENTITY_NAME)


class RestoredState(msgspec.Struct):
    state: TrainingState
    head: ChainHead
    snapshot_step: int
    """The step of the verified snapshot that it started from, or 0 for the initial weights."""


class Store:
    def __init__(self, directory: Directory, layout: Layout, fingerprint: bytes) -> None:
        self.fingerprint = fingerprint
        self._layout = layout
        self.log = RecordLog(directory, fingerprint)
        self.gradients = GradientFiles(directory)
        self.snapshots = SnapshotFiles(directory, layout)

    def read_snapshot_header(self, step: int) -> SnapshotHeader | None:
        """Return the header of snapshot `step` if it matches that step's committed record."""
        header, record = self.snapshots.read_header(step), self.log.read_record(step)
        return header if header and record and header.checksum == record.checksum else None

    def restore_state(
        self,
        run: RunConfig,
        create_initial_state: Callable[[], TrainingState],
        last_step: int | None = None,
    ) -> RestoredState:
        """Return the latest state, up to `last_step`, that the intact files reconstruct."""
        last_step = self.log.head.step if last_step is None else min(last_step, self.log.head.step)
        # The state's record is kept, since reading it again fails if it has become corrupt.
        state, state_record = self._load_snapshot(run, last_step) or (create_initial_state(), None)
        snapshot_step = state.step
        while state.step < last_step and (record := self.log.read_record(state.step + 1)):
            gradient = self.gradients.read_gradient(record.step, record.gradient_hashes)
            if gradient is None:
                break
            Transition(state, gradient).apply()
            state_record = record

        head = ChainHead.from_fingerprint(self.fingerprint)
        if state_record:
            is_equal = compute_header(state).checksum == state_record.checksum
            check_invariant(is_equal, f"the replay of step {state.step} gives another checksum")
            head = ChainHead.from_record(state_record)
        return RestoredState(state, head, snapshot_step)

    def _load_snapshot(
        self, run: RunConfig, last_step: int
    ) -> tuple[TrainingState, StepRecord] | None:
        steps = [step for step in self.snapshots.list_steps() if step <= last_step]
        if steps:
            state = TrainingState(run, self._layout, np.zeros(self._layout.size, np.float32))
            for step in reversed(steps):
                record, header = self.log.read_record(step), self.read_snapshot_header(step)
                if record and header and self.snapshots.load(header, state):
                    return state, record
                logger.warning("the snapshot of step %d is corrupt", step)
        return None

    def prune_behind(self, snapshot_step: int) -> None:
        """Remove the snapshots and gradients that the verified snapshot makes unnecessary."""
        for step in self.snapshots.list_steps():
            if step < snapshot_step:
                self.snapshots.remove(step)
        self.gradients.remove_before(snapshot_step + 1)
