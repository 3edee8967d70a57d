"""What a joining lab needs of a run, other than its corpus."""

import os
from fnmatch import fnmatchcase
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.corpus_root import find_corpus_root
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.config.model_code import MODEL_CODE_DIRECTORY_NAME
from burstmesh.config.peer import load_peer_config, load_peer_run_config
from burstmesh.config.pretrained import list_model_files, select_export_files
from burstmesh.data.added_manifests import MANIFEST_PATTERN
from burstmesh.directory.amendments import find_amendment_approval, read_committed_amendments
from burstmesh.directory.invitations import accepts_founders
from burstmesh.directory.relocation import (
    INIT_FROM_DIRECTORY_NAME,
    RECEIVED_DIRECTORY_NAMES,
    TOKENIZER_DIRECTORY_NAME,
)
from burstmesh.directory.startup import check_edited_tokenizers
from burstmesh.errors import InputError
from burstmesh.model.declared_code import DeclaredCode
from burstmesh.model.factory_import import has_declared_inputs
from burstmesh.peer.joining.messages import RunOffer

UNCHECKED_BASE_COMMENT = "# unchecked-base\n"
"""Precedes an offered run config if the inviter has deferred a check of its edited tokenizers.

Without it, `join` records the offered tokenizers as checked.
"""
_WEIGHT_SUFFIXES = (".safetensors", ".safetensors.index.json")


def is_run_file(name: str) -> bool:
    """Return whether an inviter may supply the file `name`, relative to a peer's directory."""
    first, *others = name.split("/")
    if not others:
        return name == "manifest.bin" or fnmatchcase(name, MANIFEST_PATTERN)
    return first in RECEIVED_DIRECTORY_NAMES and not {"", ".", ".."} & {*others}


def collect_run_files(
    peer_directory: Path, may_search: bool = False
) -> tuple[RunOffer, dict[str, Path]]:
    """Also return the path of each file. The corpus keeps the locations of run.toml.

    With `may_search`, an edited base can cause a search of the corpus, which exceeds the timeout
    of a guest's request.
    """
    config = load_peer_config(peer_directory)
    run = load_run_config(peer_directory / "run.toml")
    local_run = load_peer_run_config(peer_directory, config)
    is_checked = not accepts_founders(peer_directory) or check_edited_tokenizers(
        local_run, peer_directory, may_search
    )
    paths = {path.name: path for path in peer_directory.glob(MANIFEST_PATTERN)}
    paths["manifest.bin"] = Path(local_run.data.manifest or peer_directory / "manifest.bin")

    def add_source(key: str, source: str | None, directory_name: str) -> str | None:
        """Return the joining lab's location. It downloads a Hugging Face name by itself."""
        if not source or not os.path.isabs(source):
            return source
        if (path := Path(source)).is_file():
            paths[f"{directory_name}/{path.name}"] = path
            return f"./{directory_name}/{path.name}"
        if not path.is_dir():
            raise InputError(
                f"a joining lab needs {source}, which is missing; set data.{key} in "
                f"{peer_directory / 'peer.toml'} to a copy"
            )
        names = list_model_files(source)
        for name in select_export_files(names) | {n for n in names if n.endswith(_WEIGHT_SUFFIXES)}:
            paths[f"{directory_name}/{name}"] = path / name
        return f"./{directory_name}"

    init_from = add_source("init_from", local_run.model.init_from, INIT_FROM_DIRECTORY_NAME)
    tokenizer = run.data.tokenizer
    if tokenizer == run.model.init_from:
        tokenizer = init_from
    elif not f"{tokenizer}/".startswith(find_corpus_root(run)):
        tokenizer = add_source("tokenizer", local_run.data.tokenizer, TOKENIZER_DIRECTORY_NAME)
    if has_declared_inputs(run):
        for name, path in DeclaredCode(run.model).list_source_files():
            paths[f"{MODEL_CODE_DIRECTORY_NAME}/{os.path.normpath(name)}"] = path
    for name, path in paths.items():
        if not is_run_file(name):
            raise InputError(f"cannot send {path}, which is outside the factory's directory")
        if not os.access(path, os.R_OK):
            raise InputError(f"a joining lab needs {path}, which is missing or unreadable")
    committed = read_committed_amendments(peer_directory)
    approval = None if committed.step else find_amendment_approval(peer_directory)
    approved = (approval and approval.amendments) or ()
    run = replace(
        run,
        model=replace(run.model, init_from=init_from),
        data=replace(run.data, manifest=None, tokenizer=tokenizer),
        amendments=committed.amendments or approved,
    )
    storage = replace(config.storage, snapshot_interval_steps=None)
    run_text = ("" if is_checked else UNCHECKED_BASE_COMMENT) + format_run_config(run)
    return RunOffer(run_text, approved, config.relays, storage, sorted(paths)), paths
