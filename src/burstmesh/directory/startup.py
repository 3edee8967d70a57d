"""Opens a run's corpus and stored state, for a peer or a reference run."""

import contextlib
import fcntl
import logging
import os
import time
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import get_args

from msgspec.structs import replace

from burstmesh.config.amendments import list_added_streams
from burstmesh.config.fingerprint import describe_differences, get_config_fields
from burstmesh.config.loader import adopt_numerics_version
from burstmesh.config.members import (
    FOUNDERS_FILE_NAME,
    MEMBERS_FILE_NAME,
    load_fork_point,
    load_founders_id,
    load_founders_signature,
    load_members,
)
from burstmesh.config.run import Amendments, NumericsVersion, RunConfig
from burstmesh.data.checks import (
    check_base_words,
    check_configured_tokenizers,
    check_sources,
    hash_configured_tokenizers,
)
from burstmesh.data.corpus import Corpus, find_dropped_splits, open_corpus
from burstmesh.data.manifest import list_splits
from burstmesh.directory.amendments import (
    list_proposed_lists,
    load_amended_run,
    read_committed_amendments,
)
from burstmesh.directory.copied_files import sync_copied_files
from burstmesh.directory.creation import CREATION_ID_FILE_NAME, TOKENIZERS_DIGEST_FILE_NAME
from burstmesh.directory.decisions import load_own_member
from burstmesh.directory.lease import check_lease, hold_lease
from burstmesh.directory.numerics_defects import warn_of_numerics_defects
from burstmesh.durable_files import copy_directory_permissions, replace_file
from burstmesh.errors import InputError, MiscomputationError
from burstmesh.memory import allocate_state_array
from burstmesh.mesh.replication.disk_queue import RETRY_DELAY_S
from burstmesh.mesh.replication.replica import MAX_RESTORE_COUNT
from burstmesh.model.engines import get_layout
from burstmesh.model.factory import describe_factory_change, get_factory_fields
from burstmesh.model.factory_probe import check_factory_is_reproducible, check_initial_weights
from burstmesh.model.huggingface.provenance import PROVENANCE_FILE_NAME, record_provenance
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.layout import Layout
from burstmesh.model.stage import Floats
from burstmesh.storage.files import (
    FILE_MODE,
    DiskDirectory,
    WriteError,
    create_directory,
    is_retryable_error,
)
from burstmesh.storage.identity import RunIdentity, read_log_fingerprint
from burstmesh.storage.initial_weights_file import read_initial_weights, write_initial_weights
from burstmesh.storage.reader import (
    DATA_DIRECTORY_NAME,
    create_initial_state,
    find_data,
    load_initial_state,
)
from burstmesh.storage.reads import ReadError, ResultT
from burstmesh.storage.recovery import LoadCachedState, recover_store
from burstmesh.storage.snapshots import SnapshotFiles
from burstmesh.storage.store import RestoredState, Store
from burstmesh.training.state import TrainingState, hash_arrays

LOCK_FILE_NAME = "lock"

_MAX_CREATION_COUNT = 3

logger = logging.getLogger(__name__)
_disk_error = ""


class DirectoryInUseError(InputError):
    pass


@dataclass(frozen=True)
class OpenRun:
    identity: RunIdentity
    corpus: Corpus
    directory: DiskDirectory
    store: Store
    restored: RestoredState


@contextlib.contextmanager
def lock_directory(path: Path) -> Iterator[None]:
    """Keep other processes from training in `path`, also those on other hosts.

    NFS and Lustre send only the lock of a regular file to their server, and NFS only if the file
    is open for writing. The directory's own lock still holds if that file is deleted. The lease
    covers mounts that send no lock, and servers that have forgotten one.
    """
    targets = [(path, os.O_RDONLY), (path / LOCK_FILE_NAME, os.O_RDWR | os.O_CREAT | os.O_NOFOLLOW)]
    with contextlib.ExitStack() as descriptors:
        for target, flags in targets:
            try:
                descriptor = os.open(target, flags, FILE_MODE)
            except OSError as error:
                raise InputError(f"cannot lock {target}: {error.strerror}") from error
            descriptors.callback(os.close, descriptor)
            if target != path:  # Root may run a command before a service user's first start.
                copy_directory_permissions(descriptor, path.stat())
            try:
                fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                raise DirectoryInUseError(
                    f"{path} is in use by another burstmesh process"
                ) from None
            except OSError as error:
                raise InputError(
                    f"cannot lock {target}: {error.strerror}; its file system must support flock"
                ) from None
        with hold_lease(path):
            yield


def get_last_step(run: RunConfig, until_step: int | None) -> int:
    if until_step is not None and not 0 <= until_step <= run.last_step:
        raise InputError(
            f"--until-step {until_step} is outside the run's steps, 0 to {run.last_step}"
        )
    return run.last_step if until_step is None else until_step


def open_run(
    run: RunConfig,
    layout: Layout,
    path: Path,
    is_new_run: bool = False,
    member_count: int | None = None,
    keep_interval_steps: int | None = None,
    keep_last: int | None = None,
    fork_id: str = "",
    founding_step: int = 0,
    founders_id: str = "",
    load_cached_state: LoadCachedState = lambda verify_state: None,
) -> OpenRun:
    """Claim the data directory under `path` for `run`, and restore its latest state.

    `member_count` is None for a reference run. A peer waits while its disk fails.
    """
    corpus = open_stored_corpus(run, path, is_new_run, may_lag=(member_count or 1) > 1)
    if not fork_id:
        check_edited_tokenizers(run, path)
    weights_hash, create_state = _hash_initial_weights(run, layout, path)
    _check_replaced_base(run, path, weights_hash)
    identity = RunIdentity(
        _get_identity_fields(run, corpus, weights_hash), run, fork_id, founding_step, founders_id
    )
    warn_of_numerics_defects(run)
    must_store_weights = bool(run.model.factory and not run.model.init_from)
    unsynced_paths: set[Path] = set()

    def create_and_store_state() -> TrainingState:
        """The replay changes these weights, and a further call of the factory can give others."""
        nonlocal must_store_weights
        state = create_state()
        if must_store_weights:
            _store_initial_weights(path / DATA_DIRECTORY_NAME, weights_hash, lambda: state.weights)
            must_store_weights = False
        return state

    def open_store() -> OpenRun:
        nonlocal create_state
        directory = create_directory(path / DATA_DIRECTORY_NAME)
        directory.check_access = partial(check_lease, path)
        try:
            store, restored = recover_store(
                directory,
                layout,
                identity,
                create_and_store_state,
                member_count,
                keep_interval_steps,
                load_cached_state,
                keep_last,
            )
        finally:  # This attempt may have replayed steps on the initial weights.
            create_state = partial(load_starting_state, run, layout, path, weights_hash)
        sync_copied_files(path, unsynced_paths)  # After the recovery, which frees a full disk.
        record_provenance(run, path, identity.fingerprint, store.log.head.step > 0, corpus)
        if must_store_weights and not restored.snapshot_step:  # The state came from the cache.
            create_weights = partial(create_initial_weights, run, layout, False)
            _store_initial_weights(directory.path, weights_hash, create_weights)
        return OpenRun(identity, corpus, directory, store, restored)

    if member_count is not None:
        return retry_disk_operation(partial(_retry_miscomputation, open_store))
    try:
        return open_store()
    except (WriteError, ReadError) as error:
        raise InputError(str(error)) from None


def check_edited_tokenizers(run: RunConfig, path: Path, may_search: bool = True) -> bool:
    """Before a founder's first start, check tokenizers that have changed since `init` or `join`.

    Return False if a search of the corpus, or a comparison with the sources of amendments, is
    outstanding, since `may_search` is False. Either can exceed the timeout of a guest's request.
    """
    if not ((run.model.init_from or run.data.tokenizer) and _is_first_start_of_founder(path)):
        return True
    digest, digest_path = hash_configured_tokenizers(run), path / TOKENIZERS_DIGEST_FILE_NAME
    checked_digest = b""
    with contextlib.suppress(OSError):
        checked_digest = digest_path.read_bytes()
    if checked_digest == digest:
        return True
    streams = open_stored_corpus(run, path, may_lag=True).streams
    files = [file for stream in streams for file in stream.files]
    if not may_search and any(list_added_streams(run.amendments)):
        check_configured_tokenizers(replace(run, amendments=()), files)
        return False
    check_configured_tokenizers(run, files)
    if checked_digest.split()[1:] != digest.split()[1:]:  # The hashes of model.init_from.
        if not may_search:
            return False
        check_base_words(run, files)
    with contextlib.suppress(InputError):  # Without the new digest, the check is repeated.
        replace_file(digest_path, digest)
    return True


def _is_first_start_of_founder(path: Path) -> bool:
    """Return whether `path` has never started since the `init` that checked its new run.

    A joiner's or wiped peer's run may have begun, and an earlier release compared fewer rules.
    Such a release wrote no `founders_id`, and a founder that joins again has no creation id.
    """
    data_names = (child.name for child in (path / DATA_DIRECTORY_NAME).glob("*"))
    has_started = (path / PROVENANCE_FILE_NAME).exists() or {*data_names} - {"lost+found"}
    founders_path = path / FOUNDERS_FILE_NAME
    if has_started or not (founders_path.exists() and (path / CREATION_ID_FILE_NAME).exists()):
        return False
    if not load_founders_id(founders_path):
        return False
    if load_founders_signature(founders_path) and not (path / TOKENIZERS_DIGEST_FILE_NAME).exists():
        return False  # `join` writes the digest only for a founder's token.
    certificate = load_own_member(path).certificate
    return any(founder.has_certificate(certificate) for founder in load_members(founders_path))


def _check_replaced_base(run: RunConfig, path: Path, weights_hash: str) -> None:
    """An identity without steps is replaced, but the corpus was compared only with its base."""
    found = find_data(path) if run.model.init_from else None
    is_replaced = found and found[1].fields.get("initial_weights") != weights_hash
    if is_replaced and not find_log_fingerprint(path):
        dropped_splits = find_dropped_splits(run, run.last_step)  # Their files may be gone.
        check_sources(run, [split for split in list_splits(run) if split not in dropped_splits])


def _retry_miscomputation(open_store: Callable[[], OpenRun]) -> OpenRun:
    for _ in range(MAX_RESTORE_COUNT - 1):
        try:
            return open_store()
        except MiscomputationError as error:
            logger.error("this machine is faulty: %s; restoring the state again", str(error))
    return open_store()


def retry_disk_operation(operation: Callable[[], ResultT]) -> ResultT:
    """Repeat a starting peer's `operation` while it raises a retryable error."""
    global _disk_error
    try:
        while True:
            try:
                return operation()
            except (WriteError, InputError) as error:
                if not is_retryable_error(error):
                    raise
                if str(error) != _disk_error:
                    action = "can be read" if isinstance(error, ReadError) else "accepts writes"
                    logger.warning("not starting until the disk %s: %s", action, error)
                _disk_error = str(error)
            time.sleep(RETRY_DELAY_S)
    finally:
        _disk_error = ""


def get_disk_error() -> str:
    """Return the error for which `retry_disk_operation` is repeating an operation, or ""."""
    return _disk_error


def open_stored_corpus(
    run: RunConfig, path: Path, is_new_run: bool = False, may_lag: bool = False
) -> Corpus:
    """Open the corpus of the directory `path`. Files that its log has dropped may be gone.

    With `may_lag`, other members may have committed later steps. So files may also be gone if an
    amendment in the log, in `run` or in any lab's approval drops them at a later step.
    """

    def read_committed() -> tuple[int, Amendments]:
        try:
            return read_committed_amendments(path)
        except (InputError, OSError):  # Recovery reports or repairs that.
            return 0, ()

    def list_known_amendments() -> Iterator[Amendments]:
        if may_lag:
            yield from (run.amendments, read_committed()[1])
            yield from list_proposed_lists(path)

    manifest_path = path / "manifest.bin"
    return open_corpus(run, manifest_path, is_new_run, read_committed, list_known_amendments)


def check_stored_run(run: RunConfig, path: Path, step: int) -> None:
    """Raise InputError, and change nothing, unless `run` can resume in `path` after `step`."""
    corpus = open_stored_corpus(run, path)
    # Files of equal sizes pass for the manifest's until they are read.
    for stream in corpus.streams:
        stream.read_tokens(0, 1)
    if step and find_data(path):
        compute_identity_fields(run, path, corpus, step)


def compute_identity_fields(
    run: RunConfig, path: Path, corpus: Corpus, step: int
) -> dict[str, str]:
    """Raise InputError if they differ from those of the steps up to `step` in `path`."""
    weights_hash = _hash_initial_weights(run, get_layout(run), path)[0]
    fields = _get_identity_fields(run, corpus, weights_hash)
    found = find_data(path) if step else None
    if found and (differences := describe_differences(found[1].fields, fields)):
        raise InputError(f"{path} holds another run: {differences}")
    return fields


def find_log_fingerprint(path: Path) -> bytes | None:
    """Return the fingerprint of the steps under `path`, even if its identity is corrupt."""
    data_path = path / DATA_DIRECTORY_NAME
    return read_log_fingerprint(DiskDirectory(data_path)) if data_path.is_dir() else None


def load_resumed_run(source: Path, path: Path) -> RunConfig:
    """Load `source` with the defaults of the run that is stored under `path`, if there is one.

    Without an intact identity, the log's fingerprint selects the default `numerics_version`.
    """
    if found := find_data(path):
        return load_amended_run(source, found[1].run)
    run = load_amended_run(source)
    if fingerprint := find_log_fingerprint(path):
        corpus, errors = open_stored_corpus(run, path), []
        for version in sorted(get_args(NumericsVersion), reverse=True):
            resumed_run = adopt_numerics_version(run, replace(run, numerics_version=version))
            candidate = load_amended_run(source, resumed_run)
            try:
                weights_hash = _hash_initial_weights(candidate, get_layout(candidate), path)[0]
            except InputError as error:  # An earlier version may accept the model.
                errors.append(error.with_traceback(None))
                continue
            fields = _get_identity_fields(candidate, corpus, weights_hash)
            if RunIdentity(fields, candidate).fingerprint == fingerprint:
                return candidate
        if errors:
            raise errors[0]
    return run


def _get_identity_fields(run: RunConfig, corpus: Corpus, weights_hash: str) -> dict[str, str]:
    digests = {"corpus": corpus.digest.hex(), "initial_weights": weights_hash}
    fields = get_config_fields(run) | digests | get_factory_fields(run)
    has_7_bits = run.numerics_version >= 7 and run.model.engine == "native"
    if has_7_bits and run.precision != "full" and run.model.init_from:
        fields["model.init_from"] = '"set"'  # It selects the bits of int8's forward products.
    return fields


def _hash_initial_weights(
    run: RunConfig, layout: Layout, path: Path
) -> tuple[str, Callable[[], TrainingState]]:
    """Return the hash of the weights of state 0, and a function that returns that state.

    Beside a snapshot the stored hash is used, unless `model.init_from` names another model.
    """
    found = find_data(path)
    stored = found[1] if found and SnapshotFiles(found[0], run, layout).list_all_steps() else None
    # Creating weights takes seconds, and a factory's random numbers can depend on the CPU type.
    if found and (run.model.factory or not run.model.init_from) and find_log_fingerprint(path):
        stored = found[1]
    if stored and stored.run.model.init_from == run.model.init_from:
        return _use_stored_hash(run, layout, path, stored)
    # An identity without steps is replaced, so every start before step 1 is a first start.
    description = None if stored else check_factory_is_reproducible(run)
    try:
        weights, weights_hash = _create_confirmed_weights(run, layout)
    except InputError:
        if stored:  # A relative path changes when the directory moves.
            return _use_stored_hash(run, layout, path, stored)
        if found and _fetches_first_state(path):
            return _use_stored_hash(run, layout, path, found[1])
        # An unchanged model may be refused only for new runs.
        is_factory_changed = found and describe_factory_change(run, found[1].fields)
        if found and found[1].run.model.init_from and not is_factory_changed:
            weights_hash = found[1].fields["initial_weights"]
            with contextlib.suppress(InputError):
                state = create_initial_state(run, layout, weights_hash)
                return weights_hash, partial(_set_initial_hash, state, weights_hash)
        raise
    check_initial_weights(run, layout, weights, description)
    create_state = partial(TrainingState, run, layout, weights)
    return weights_hash, lambda: _set_initial_hash(create_state(), weights_hash)


def _create_confirmed_weights(run: RunConfig, layout: Layout) -> tuple[Floats, str]:
    """Create the weights of state 0 until two results have one hash. Only one is held at a time.

    A factory's first result is final: it may have its own generator, or change a cached tensor.
    """
    is_repeatable = not run.model.factory or bool(run.model.init_from)
    hashes: list[str] = []
    while len(hashes) < _MAX_CREATION_COUNT:
        weights = create_initial_weights(run, layout, is_strict=not hashes)
        if (weights_hash := hash_arrays([weights]).hex()) in hashes or not is_repeatable:
            if len(hashes) > 1:
                logger.error("this machine is faulty: two creations of the initial weights differ")
            return weights, weights_hash
        hashes.append(weights_hash)
        del weights
    raise MiscomputationError(
        f"{len(hashes)} creations of the initial weights gave different values"
    )


def _set_initial_hash(state: TrainingState, weights_hash: str) -> TrainingState:
    state.initial_weights_hash = weights_hash
    return state


def load_starting_state(
    run: RunConfig, layout: Layout, path: Path, weights_hash: str
) -> TrainingState:
    """Return state 0, or zeros in its place if it is unavailable and no step can use it."""
    try:
        return _set_initial_hash(
            _recover_initial_state(run, layout, path, weights_hash), weights_hash
        )
    except InputError as error:
        if not (run.model.init_from and _fetches_first_state(path)):
            raise
        reason = f"{error}; if no member has a snapshot, restore model.init_from and restart"
    (weights := allocate_state_array(layout.size)).fill(0)
    state = TrainingState(run, layout, weights)
    state.placeholder_reason = reason
    return state


def _recover_initial_state(
    run: RunConfig, layout: Layout, path: Path, weights_hash: str
) -> TrainingState:
    """Up to numerics version 5, a run can have begun with its factory's second result."""
    try:
        return load_initial_state(run, layout, path, weights_hash)
    except InputError:
        if not run.model.factory or run.model.init_from or run.numerics_version >= 6:
            raise
    state = create_initial_state(run, layout, weights_hash)
    write_initial_weights(path / DATA_DIRECTORY_NAME, state.weights)
    return state


def _fetches_first_state(path: Path) -> bool:
    """A fork's members hold no gradient up to its step, so none of them replays from state 0."""
    founders_path = path / FOUNDERS_FILE_NAME
    fork_point = load_fork_point(founders_path) if founders_path.exists() else None
    return bool(fork_point and fork_point.step and len(load_members(path / MEMBERS_FILE_NAME)) > 1)


def _store_initial_weights(
    data_path: Path, weights_hash: str, create_weights: Callable[[], Floats]
) -> None:
    if read_initial_weights(data_path, weights_hash) is None:
        weights = create_weights()
        if hash_arrays([weights]).hex() == weights_hash:
            write_initial_weights(data_path, weights)


def _use_stored_hash(
    run: RunConfig, layout: Layout, path: Path, stored: RunIdentity
) -> tuple[str, Callable[[], TrainingState]]:
    weights_hash = stored.fields["initial_weights"]
    return weights_hash, partial(load_starting_state, run, layout, path, weights_hash)
