"""The token that ends a document, for `data.document_masking`."""

import os
from collections.abc import Sequence

from burstmesh.config.run import RunConfig
from burstmesh.data.files import File
from burstmesh.data.prepare_state import TOKEN_FILE_NAME, find_prepared_corpora
from burstmesh.errors import InputError


def find_separator_ids(run: RunConfig, files: Sequence[File]) -> list[int]:
    """Return the separator of each of `files`: the run config's, or else that of `prepare`."""
    if run.data.separator_token_id is not None:
        return [run.data.separator_token_id] * len(files)
    keys = list(map(_get_corpus_key, files))
    representatives = dict(zip(keys, files, strict=True))
    ids = {key: _read_separator_id(file) for key, file in representatives.items()}
    return [ids[key] for key in keys]


def _get_corpus_key(file: File) -> tuple[tuple[str, bool], ...]:
    """Files with equal keys have the same prepare.json, or none."""
    target = file.location if file.filesystem else os.path.realpath(file.location)
    parts = map(os.path.split, (file.location, target))
    return tuple((directory, bool(TOKEN_FILE_NAME.fullmatch(name))) for directory, name in parts)


def _read_separator_id(file: File) -> int:
    for corpus in find_prepared_corpora([file]):
        if (token_id := corpus.tokenizer.token_to_id(corpus.eos_token)) is not None:
            return int(token_id)
    raise InputError(
        f"data.document_masking: {file.location} has no prepare.json and tokenizer.json beside it; "
        "set data.separator_token_id to the id of the token that ends a document"
    )
