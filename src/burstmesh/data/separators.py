"""The token that ends a document, for `data.document_masking`.

It is read only when a manifest is made. Steps take it from the manifest, whose digest covers it.
"""

import dataclasses
import os
from collections.abc import Sequence

from burstmesh.config.run import RunConfig
from burstmesh.data.files import File
from burstmesh.data.prepare_batches import hash_to_hex
from burstmesh.data.prepare_state import STATE_FILE_NAME, TOKEN_FILE_NAME, read_prepare_state
from burstmesh.errors import InputError

SEPARATOR_ADVICE = "set data.separator_token_id to the id of the token that ends a document"


def needs_prepared_separators(run: RunConfig) -> bool:
    return run.data.document_masking and run.data.separator_token_id is None


def read_separator_ids(files: Sequence[File]) -> list[int]:
    """Return the separator with which `prepare` has written each of `files`."""
    by_size = sorted(files, key=lambda file: -file.size)
    smallest_files = {_get_corpus_key(file): file for file in by_size}
    ids = {key: _read_separator_id(file) for key, file in smallest_files.items()}
    return [ids[_get_corpus_key(file)] for file in files]


def _list_locations(file: File) -> tuple[str, str]:
    return file.location, file.location if file.filesystem else os.path.realpath(file.location)


def _get_corpus_key(file: File) -> tuple[tuple[str, bool], ...]:
    """Files with equal keys have the same prepare.json, or none."""
    parts = map(os.path.split, _list_locations(file))
    return tuple((directory, bool(TOKEN_FILE_NAME.fullmatch(name))) for directory, name in parts)


def _read_separator_id(file: File) -> int:
    """A prepare.json counts only if it has the hash of `file`."""
    problem = f"{file.location} has no {STATE_FILE_NAME} beside it that names its separator"
    for location in _list_locations(file):
        name = os.path.basename(location)
        state_file = dataclasses.replace(file, location=location).find_sibling(
            STATE_FILE_NAME, name
        )
        if state_file and (state := read_prepare_state(state_file)).eos_id is not None:
            hashes = [part.file_hashes[name] for part in state.parts if name in part.file_hashes]
            if hashes and hash_to_hex(file.read_range(0, file.size)) in hashes:
                return state.eos_id
            problem = f"{state_file.location} describes other tokens than those of {file.location}"
    raise InputError(f"data.document_masking: {problem}; {SEPARATOR_ADVICE}")
