"""The export of a stored run, after comparing the inputs at its locations with its digests."""

from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

from burstmesh.config.amendments import (
    list_added_streams,
    list_phases,
    relocate_streams,
    select_effective,
)
from burstmesh.config.members import FOUNDERS_FILE_NAME, load_fork_point
from burstmesh.config.peer import is_peer_directory
from burstmesh.config.pretrained import ExportDtype
from burstmesh.config.run import Amendments
from burstmesh.data.added_manifests import AddedManifests
from burstmesh.data.files import NoMatchError
from burstmesh.data.formats import CHAT_FORMAT
from burstmesh.data.manifest import Manifest, Split, list_splits
from burstmesh.data.prepare_state import find_prepared_corpora
from burstmesh.data.stream import TokenStream
from burstmesh.directory.amendments import get_trained_run, read_stream_locations
from burstmesh.directory.memory_budget import limit_command_memory
from burstmesh.directory.relocation import relocate_stored_run
from burstmesh.errors import InputError, MiscomputationError, UnavailableError
from burstmesh.memory import check_spill_files
from burstmesh.model.factory import describe_factory_change
from burstmesh.model.factory_probe import check_factory_function
from burstmesh.model.huggingface.directory import SourceComparison, write_export
from burstmesh.model.huggingface.provenance import (
    Provenance,
    check_stored_function,
    check_stream_ends,
    read_provenance,
)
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
        provenance = read_provenance(path, stored.identity.fingerprint) or Provenance()
        sources = _compare_sources(stored, amendments, provenance) if has_tokenizer else None
        lengths = (
            phase.settings.model.context_length for phase in list_phases(state.run, state.step)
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
            max_trained_length=max(lengths, default=0),
            provenance=provenance,
            sources=sources,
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
    stored: StoredRun, amendments: Amendments, provenance: Provenance
) -> SourceComparison:
    """Compare the sources with their manifests, in sizes and at either end.

    Absent files are no change: an export may need no corpus.
    """
    run = stored.identity.run
    path, digest = Path(run.data.manifest or ""), stored.identity.fields["corpus"]
    sources = [(split, path, digest) for split in list_splits(run) if not split.is_held_out]
    format_keys = {split.name: split.name for split, *_ in sources}
    if amendments and is_peer_directory(stored.path):
        amendments = relocate_streams(amendments, read_stream_locations(stored.path))
    for added in list_added_streams(amendments):
        if added.digest and not added.is_held_out:
            format_keys[added.name] = added.digest
            split = Split(added.name, f"the files of source {added.name!r}", added.files)
            sources.append(
                (split, AddedManifests(stored.path).get_path(added.digest), added.digest)
            )
    recorded = provenance.source_formats
    formats = {name: recorded[key] for name, key in format_keys.items() if key in recorded}
    changes, unread_tokens, unknown_chats = {}, [], []
    for split, path, digest in sources:
        if not path.exists():
            continue
        entries = []
        try:
            if (manifest := Manifest(path)).digest.hex() != digest:
                raise InputError(
                    f"{path} describes another corpus than the one that the run was trained on"
                )
            entries = list(filter(split.has_entry, manifest.entries))
            check_stream_ends(stream := TokenStream(run, manifest, split, is_added=True))
            if (
                stream.is_packed
                and split.name not in formats
                and not find_prepared_corpora(stream.files)
            ):
                unknown_chats.append(
                    f"no prepare.json and tokenizer.json describe {stream.files[0].location}; copy "
                    "them beside the token files, which need their original names"
                )
        except InputError as error:
            unread_tokens += [entry.max_token for entry in entries]
            if not isinstance(error, NoMatchError | UnavailableError):
                changes[split.name] = str(error)
            if split.name not in formats and any(e.array.format == CHAT_FORMAT for e in entries):
                unknown_chats.append(str(error))
    return SourceComparison(changes, formats, max(unread_tokens, default=None), unknown_chats)
