"""The export of a stored run, after comparing the inputs at its locations with its digests."""

from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from burstmesh.config.amendments import list_added_streams, relocate_streams, select_effective
from burstmesh.config.members import FOUNDERS_FILE_NAME, load_fork_point
from burstmesh.config.peer import is_peer_directory
from burstmesh.config.pretrained import ExportDtype
from burstmesh.config.run import Amendments
from burstmesh.data.added_manifests import AddedManifests
from burstmesh.data.files import NoMatchError
from burstmesh.data.manifest import Manifest, Split, list_splits
from burstmesh.data.stream import TokenStream
from burstmesh.directory.amendments import get_trained_run, read_stream_locations
from burstmesh.directory.memory_budget import limit_command_memory
from burstmesh.directory.relocation import relocate_stored_run
from burstmesh.errors import InputError, MiscomputationError, UnavailableError
from burstmesh.memory import check_spill_files
from burstmesh.model.factory import describe_factory_change
from burstmesh.model.factory_probe import check_factory_function
from burstmesh.model.huggingface.directory import write_export
from burstmesh.model.huggingface.provenance import check_stored_function, read_provenance
from burstmesh.model.stage import Floats
from burstmesh.model.tensors import view_segment
from burstmesh.storage.reader import StoredRun
from burstmesh.storage.snapshots import compute_header
from burstmesh.storage.store import RestoredState
from burstmesh.training.state import TrainingState, hash_arrays


class ExportResult(NamedTuple):
    step: int
    token_ids: dict[str, Any] | None
    """None if the export has no tokenizer."""


def export_stored_run(
    path: Path,
    output_directory: Path,
    step: int | None = None,
    *,
    tokenizer: str | None = None,
    eos_token: str | None = None,
    has_tokenizer: bool = True,
    max_context_length: int | None = None,
    dtype: ExportDtype = "float32",
) -> ExportResult:
    """Write the kept `step` of the run under `path`, by default the last committed one."""
    stored = StoredRun(path)
    relocate_stored_run(stored)
    if change := describe_factory_change(stored.identity.run, stored.identity.fields):
        raise InputError(f"{path}: {change}; restore the code that the run was trained with")
    check_factory_function(stored.identity.run)
    check_stored_function(stored.identity.run, stored.path, stored.identity.fingerprint)
    with limit_command_memory(path):
        restored = stored.restore_kept_state(step)
        state, weights = restored.state, restored.state.weights
        weights_hash = _hash_committed_weights(stored, restored)
        _check_weights_are_finite(path, state)
        state.release_arrays()
        if step is None:
            _check_state_is_fetched(stored, state.step)
        amendments = select_effective(state.run.amendments, state.step)
        changes, max_unread_token = (
            _compare_sources(stored, amendments) if has_tokenizer else ({}, None)
        )
        token_ids = write_export(
            get_trained_run(path, state.run.apply_model_amendments(state.step), state.step),
            state.layout,
            weights,
            output_directory,
            tokenizer=tokenizer,
            eos_token=eos_token,
            has_tokenizer=has_tokenizer,
            max_context_length=max_context_length,
            dtype=dtype,
            provenance=read_provenance(path, stored.identity.fingerprint),
            source_changes=changes,
            max_unread_token=max_unread_token,
            check_weights=partial(_check_weights, weights, weights_hash),
        )
    return ExportResult(state.step, token_ids)


def _hash_committed_weights(stored: StoredRun, restored: RestoredState) -> str:
    """No stored hash covers the weights alone, so the state is checked after they are hashed."""
    weights_hash = hash_arrays([restored.state.weights]).hex()
    if not restored.head.step:
        return stored.identity.fields.get("initial_weights", weights_hash)
    if compute_header(restored.state).checksum != restored.head.checksum:
        raise MiscomputationError(f"the state of step {restored.head.step} has changed in memory")
    return weights_hash


def _check_weights(weights: Floats, expected_hash: str) -> None:
    check_spill_files()
    if hash_arrays([weights]).hex() != expected_hash:
        raise MiscomputationError("the weights have changed in memory during the export")


def _check_weights_are_finite(path: Path, state: TrainingState) -> None:
    for chunk in state.layout.chunks:
        for segment in chunk.segments:
            if not np.isfinite(view_segment(state.get_arrays(chunk)[0], segment)).all():
                raise InputError(
                    f"{path}: {segment.tensor.name} is not finite after step {state.step}; "
                    "export an earlier kept step with --step"
                )


def _check_state_is_fetched(stored: StoredRun, restored_step: int) -> None:
    """Raise InputError if `restored_step` precedes a fork's step, or is 0 in a trained run."""
    founders_path = stored.path / FOUNDERS_FILE_NAME
    is_fork = stored.identity.fork_id and founders_path.exists()
    fork_point = load_fork_point(founders_path) if is_fork else None
    fork_step = fork_point.step if fork_point else 0
    if restored_step < max(fork_step, min(stored.step, 1)):
        raise InputError(
            f"{stored.path} has not fetched the state of step {max(fork_step, stored.step)} yet, "
            f"and holds only step {restored_step}; run its peer until it has caught up"
        )


def _compare_sources(
    stored: StoredRun, amendments: Amendments
) -> tuple[dict[str, str], int | None]:
    """Describe, by name, how sources differ from their manifests, in sizes or at either end.

    Absent files are no change: an export may need no corpus. Also return the highest token id in
    the sources that are absent or differ.
    """
    run = stored.identity.run
    path, digest = Path(run.data.manifest or ""), stored.identity.fields["corpus"]
    sources = [(split, path, digest) for split in list_splits(run) if not split.is_held_out]
    if amendments and is_peer_directory(stored.path):
        amendments = relocate_streams(amendments, read_stream_locations(stored.path))
    for added in list_added_streams(amendments):
        if added.digest and not added.is_held_out:
            split = Split(added.name, f"the files of source {added.name!r}", added.files)
            sources.append(
                (split, AddedManifests(stored.path).get_path(added.digest), added.digest)
            )
    changes, unread_tokens = {}, []
    for split, path, digest in sources:
        if not path.exists():
            continue
        max_tokens = []
        try:
            if (manifest := Manifest(path)).digest.hex() != digest:
                raise InputError(
                    f"{path} describes another corpus than the one that the run was trained on"
                )
            max_tokens = [entry.max_token for entry in manifest.entries if split.has_entry(entry)]
            stream = TokenStream(run, manifest, split)
            for start in (0, stream.token_count - 1):
                stream.read_tokens(start, 1)
        except InputError as error:
            unread_tokens += max_tokens
            if not isinstance(error, NoMatchError | UnavailableError):
                changes[split.name] = str(error)
    return changes, max(unread_tokens, default=None)
