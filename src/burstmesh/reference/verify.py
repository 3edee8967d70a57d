"""Audits stored runs: files against hashes, directories against each other, steps against data."""

from collections.abc import Callable, Sequence
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.corpus_root import has_own_corpus
from burstmesh.config.fingerprint import find_differing_keys
from burstmesh.config.members import FOUNDERS_FILE_NAME, compact_certificate, load_members
from burstmesh.config.peer import is_peer_directory
from burstmesh.data.parallel import get_core_count
from burstmesh.directory.amendments import use_peer_locations
from burstmesh.directory.memory_budget import limit_command_memory
from burstmesh.directory.relocation import relocate_stored_run
from burstmesh.directory.startup import open_stored_corpus
from burstmesh.directory.token_socket import PeerTokens
from burstmesh.errors import InputError, InvariantError
from burstmesh.model.factory import describe_factory_change
from burstmesh.model.factory_probe import check_factory_function
from burstmesh.model.huggingface.provenance import check_stored_function
from burstmesh.reference.shard_processes import ShardProcesses
from burstmesh.reference.trainer import LocalTrainer
from burstmesh.storage.defects import find_file_defects
from burstmesh.storage.frames import has_corrupt_frame
from burstmesh.storage.identity import list_corrupt_identity_files
from burstmesh.storage.log import FILE_NAME as LOG_FILE_NAME
from burstmesh.storage.log import RecordLog
from burstmesh.storage.log_entries import get_record_hash, is_abbreviated
from burstmesh.storage.log_tail import TAIL_NAMES
from burstmesh.storage.reader import (
    StoredRun,
    find_discarded_steps,
    find_log_defect,
)
from burstmesh.training.record import StepRecord, hash_record


def verify_directory(path: Path) -> tuple[StoredRun, int, list[str]]:
    """Return the run under `path`, the step that its files reconstruct, and its defects."""
    stored = StoredRun(path)
    relocate_stored_run(stored)
    store = stored.store
    log_defect = find_log_defect(path, stored.view, store.log, store.is_foreign_snapshot)
    log_defects = filter(None, [log_defect, find_discarded_steps(store.log)])
    defects = [*log_defects, *find_file_defects(stored.store, stored.held_step)]
    corrupt_names = [name for name in TAIL_NAMES if has_corrupt_frame(stored.view, name)]
    corrupt_names += list_corrupt_identity_files(stored.view)
    defects += [f"the file {name} is corrupt" for name in corrupt_names]
    try:
        with limit_command_memory(path):
            restored_step = stored.restore_state(stored.step).head.step
    except InvariantError as error:
        restored_step, defects = 0, [*defects, str(error)]
    else:
        if restored_step < stored.held_step:
            defects.append(
                f"the files reconstruct step {restored_step}, "
                f"but step {stored.held_step} was stored"
            )
    return stored, restored_step, [f"{path}: {defect}" for defect in defects]


def compare_runs(runs: Sequence[StoredRun]) -> list[str]:
    """Return the first difference of each run from the longest one."""
    longest = max(runs, key=lambda stored: stored.step)
    differences = []
    for stored in runs:
        if keys := find_differing_keys(stored.identity.fields, longest.identity.fields):
            differences.append(f"{stored.path} and {longest.path} differ in {', '.join(keys)}")
            continue
        if step := _find_differing_step(stored, longest, lambda record: record.checksum):
            differences.append(f"{stored.path} and {longest.path} differ at step {step}")
            continue
        # The members of one mesh also have equal members, amendments and control entries.
        mesh_runs = (other for other in runs if _is_same_mesh(stored, other))
        expected = max(mesh_runs, key=lambda r: r.store.log.get_last_slot(r.step), default=stored)
        if step := _find_differing_step(stored, expected, get_record_hash):
            differences.append(f"{stored.path} and {expected.path} differ at step {step}")
        elif expected.store.log.is_contradicted(stored.store.log.get_last_slot(stored.step)):
            differences.append(f"{stored.path} and {expected.path} differ after step {stored.step}")
    return differences


def _find_differing_step(
    stored: StoredRun, expected: StoredRun, get_key: Callable[[StepRecord], bytes]
) -> int | None:
    for step in range(1, stored.step + 1) if stored is not expected else ():
        record, other = stored.store.log.read_record(step), expected.store.log.read_record(step)
        if record and other and get_key(record) != get_key(other):
            return step
    return None


def _is_same_mesh(*runs: StoredRun) -> bool:
    if not all((stored.path / FOUNDERS_FILE_NAME).is_file() for stored in runs):
        return False
    founders = (load_members(stored.path / FOUNDERS_FILE_NAME) for stored in runs)
    keys = {frozenset(compact_certificate(m.certificate) for m in members) for members in founders}
    return len(keys) == len({stored.identity.fork_id for stored in runs}) == 1


def recompute_step(runs: Sequence[StoredRun], step: int) -> list[str]:
    """Recompute `step` from the corpus, starting at the latest state before it that is stored."""
    holders = [stored for stored in runs if 1 <= step <= stored.step]
    if not holders:
        raise InputError(f"--recompute {step}: none of the directories has committed that step")

    def get_start_step(stored: StoredRun) -> int:
        return max((s for s in stored.store.snapshots.list_all_steps() if s < step), default=0)

    stored = max(holders, key=get_start_step)
    source = next((r for r in (stored, *runs) if has_own_corpus(r.identity.run)), stored)
    corpus = open_stored_corpus(source.identity.run, source.path)
    if is_peer_directory(source.path):
        use_peer_locations(corpus, source.path)
    latest_record = stored.store.log.read_latest_record()
    run = replace(stored.identity.run, amendments=latest_record.amendments if latest_record else ())
    if corpus.digest.hex() != stored.identity.fields["corpus"]:
        return [f"{source.path}: the corpus differs from the one that the run was trained on"]
    if change := describe_factory_change(stored.identity.run, stored.identity.fields):
        return [f"{stored.path}: {change}"]
    with (
        ShardProcesses(run, get_core_count()) as processes,
        limit_command_memory(stored.path, processes.memory_bytes),
    ):
        check_factory_function(run)
        check_stored_function(run, stored.path, stored.identity.fingerprint)
        restored = stored.restore_state(step - 1)
        for other in runs:  # Recomputing is slow, and meanwhile a running peer needs the space.
            other.view.close_files(lambda name: not name.startswith(LOG_FILE_NAME))
        restored.state.set_amendments(run.amendments)
        reader = corpus if corpus.has_files else PeerTokens(source.path)
        trainer = LocalTrainer(restored.state, restored.head, reader, processes)
        while trainer.head.step < step:
            record = trainer.train_step(stored.identity.fingerprint)[0]
            if not _is_logged(stored.store.log, record, is_required=record.step == step):
                return [f"{stored.path}: recomputing step {record.step} gives another result"]
    return []


def _is_logged(log: RecordLog, record: StepRecord, is_required: bool) -> bool:
    if not (expected := log.read_record(record.step)):
        return not is_required
    # The trainer has no members or control entries and knows later amendments, so hashes differ.
    record = replace(
        record,
        members=expected.members,
        control_entries=expected.control_entries,
        parent_hash=expected.parent_hash,
        fingerprint=expected.fingerprint,
    )
    has_equal_fields = replace(record, gradient_hashes=expected.gradient_hashes) == expected
    if expected.amendments and is_abbreviated(expected):
        return has_equal_fields  # Its hash covers amendments that it no longer holds.
    return has_equal_fields and hash_record(record) == get_record_hash(expected)
