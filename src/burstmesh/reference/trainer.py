"""The same run on one machine, with no pool, network or consensus."""

import time
from collections.abc import Callable
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.amendments import select_effective
from burstmesh.config.peer import is_peer_directory
from burstmesh.config.run import Amendments, RunConfig
from burstmesh.data.corpus import Corpus
from burstmesh.directory.amendments import (
    prepare_amendments,
    read_committed_amendments,
)
from burstmesh.directory.divergence_report import format_fork_advice
from burstmesh.directory.memory_budget import limit_command_memory
from burstmesh.directory.startup import (
    find_log_fingerprint,
    get_last_step,
    lock_directory,
    open_run,
)
from burstmesh.directory.token_socket import ShardReader
from burstmesh.errors import DivergenceError, InputError, check_invariant
from burstmesh.memory import check_spill_files
from burstmesh.model.factory_probe import check_factory_function
from burstmesh.reference.shard_processes import ShardProcesses
from burstmesh.storage.files import WriteError, create_directory
from burstmesh.storage.fork_tag import IDENTITY_NAME
from burstmesh.storage.log import FILE_NAME
from burstmesh.storage.log_entries import LogEntry, get_record_hash
from burstmesh.storage.reader import DATA_DIRECTORY_NAME, StepSummary, find_data, summarize_step
from burstmesh.storage.snapshots import CorruptSnapshotError, SnapshotHeader
from burstmesh.storage.store import DEFAULT_SNAPSHOT_INTERVAL_STEPS, Store
from burstmesh.training.loss_guard import LossGuard
from burstmesh.training.record import ChainHead, StepRecord, hash_bytes, hash_record
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition


class LocalTrainer:
    """Computes steps from the corpus, advancing `state` in place."""

    def __init__(
        self, state: TrainingState, head: ChainHead, corpus: ShardReader, processes: ShardProcesses
    ) -> None:
        self.state, self.head = state, head
        self._corpus = corpus
        self._processes = processes
        processes.set_weights(state.build_weights)

    def train_step(self, fingerprint: bytes) -> tuple[StepRecord, Transition]:
        step_id = self.head.next_step_id
        shards = range(self.state.run.get_shard_count(step_id.step))
        tokens = self._corpus.read_shards(step_id.step, shards, self.state.run.amendments)
        gradient = self._processes.compute_gradient(step_id, tokens)
        transition = Transition(self.state, gradient)
        self._processes.set_weights(transition.preview_chunk)
        digests = tuple(map(hash_bytes, gradient))
        record = transition.build_record(fingerprint, self.head.record_hash, digests)
        transition.apply()
        check_spill_files()
        self.head = ChainHead.from_record(record)
        return record, transition


def run_reference(
    run: RunConfig,
    directory: Path,
    process_count: int,
    until_step: int | None = None,
    on_step: Callable[[StepSummary], None] = lambda _: None,
) -> None:
    """Train in `directory` up to `until_step`, resuming after the steps stored there."""
    last_step = get_last_step(run, until_step)
    if is_peer_directory(directory):
        raise InputError(f"{directory} is a peer's directory; give the reference run its own")
    _check_data_directory(directory / DATA_DIRECTORY_NAME)
    if not directory.is_dir():
        create_directory(directory)
    with (
        ShardProcesses(run, process_count) as processes,
        lock_directory(directory),
        limit_command_memory(directory, processes.memory_bytes),
    ):
        opened = open_run(run, processes.layout, directory, _is_new_run(run, directory))
        check_factory_function(run)
        store, restored = opened.store, opened.restored
        amendments = _accept_amendments(run, directory, opened.corpus)
        trainer = LocalTrainer(restored.state, restored.head, opened.corpus, processes)
        snapshot_step = restored.snapshot_step
        guard, amended_run = LossGuard(store.log.read_record), replace(run, amendments=amendments)
        try:
            while trainer.head.step < last_step:
                if verdict := guard.find_divergence(amended_run, trainer.head.step):
                    raise DivergenceError(str(verdict))
                # An amendment is committed only once it is in effect, so later ones stay editable.
                trainer.state.set_amendments(select_effective(amendments, trainer.head.step + 1))
                entry, header = _train_stored_step(trainer, store)
                on_step(summarize_step(run, entry))
                if entry.record.step % DEFAULT_SNAPSHOT_INTERVAL_STEPS == 0:
                    store.prune_behind(snapshot_step)
                    store.archive_log()
                    store.scrub_checkpoints(snapshot_step)
                    store.snapshots.write_state(trainer.state)
                    store.snapshots.finish(header)
                    snapshot_step = entry.record.step
        except (WriteError, CorruptSnapshotError) as error:
            raise InputError(str(error)) from None
        except DivergenceError as error:
            advice = format_fork_advice(directory, amendments=amendments)
            raise InputError(f"{error}\n{advice}") from None


def _accept_amendments(run: RunConfig, directory: Path, corpus: Corpus) -> Amendments:
    """Committed amendments keep their locations, so that a recomputed record equals its log's."""
    committed = read_committed_amendments(directory)
    amendments = prepare_amendments(run, directory, committed, lambda: corpus)
    effective = select_effective(committed.amendments, committed.step)
    return effective + amendments[len(effective) :]


def _check_data_directory(path: Path) -> None:
    names = {child.name for child in path.glob("*")} - {"lost+found", f"partial-{IDENTITY_NAME}"}
    if names and names.isdisjoint({IDENTITY_NAME, FILE_NAME}):
        raise InputError(f"{path} holds {min(names)} and no run; choose another --dir")


def _is_new_run(run: RunConfig, directory: Path) -> bool:
    """Return False for a resumed run, and for the repetition of a peer's run."""
    is_repetition = run.data.manifest and is_peer_directory(Path(run.data.manifest).parent)
    return not (is_repetition or find_data(directory) or find_log_fingerprint(directory))


def _train_stored_step(trainer: LocalTrainer, store: Store) -> tuple[LogEntry, SnapshotHeader]:
    record, transition = trainer.train_step(store.fingerprint)
    logged = store.log.read_record(record.step)
    is_consistent = logged is None or get_record_hash(logged) == hash_record(record)
    check_invariant(is_consistent, f"step {record.step} differs from its logged record")
    digests = transition.state.layout.convert_from_record_order(record.gradient_hashes)
    for digest, packed in zip(digests, transition.gradient, strict=True):
        store.gradients.append_chunk(record.step, digest, packed)
    store.gradients.sync(record.step)
    check_spill_files()
    entry = LogEntry(record, time.time())
    store.log.append([record], entry.committed_at)
    return entry, SnapshotHeader.from_transition(transition)
