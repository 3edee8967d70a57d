"""The files of a model source: a directory, or a Hugging Face name with an optional `@revision`."""

import json
import logging
import os
import re
import threading
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import Future, wait
from contextlib import contextmanager, suppress
from fnmatch import fnmatch
from pathlib import Path
from typing import Any, Literal

from burstmesh.config.hub_client import configure_hub_client
from burstmesh.config.locations import remove_url_credentials
from burstmesh.durable_files import replace_file
from burstmesh.errors import InputError

LISTING_TIMEOUT_S = 60.0
CONFIG_FILE_NAME = "config.json"
ExportDtype = Literal["float32", "bfloat16"]
WEIGHTS_FILE_NAME = "model.safetensors"
TOKENIZER_FILE_NAME = "tokenizer.json"
TOKENIZER_CONFIG_FILE_NAME = "tokenizer_config.json"
SPECIAL_TOKENS_FILE_NAME = "special_tokens_map.json"
GENERATION_CONFIG_FILE_NAME = "generation_config.json"
CHAT_TEMPLATE_FILE_NAME = "chat_template.jinja"
CHAT_TEMPLATE_DIRECTORY_NAME = "additional_chat_templates"
VOCABULARY_FILE_NAMES = ("tokenizer.model", "vocab.json", "merges.txt", "added_tokens.json")
_ADAPTER_FILE_NAME = "adapter_config.json"
_SETTINGS_FILE_NAMES = (
    TOKENIZER_FILE_NAME,
    TOKENIZER_CONFIG_FILE_NAME,
    SPECIAL_TOKENS_FILE_NAME,
    CHAT_TEMPLATE_FILE_NAME,
    GENERATION_CONFIG_FILE_NAME,
    CONFIG_FILE_NAME,
)
"""The files that an export reads from a source, if the source has them."""
_UNREAD_FILE_NAMES = (".gitattributes", "README.md")
"""No loader reads these, so a cache has them from a download of the whole repository."""

_implicit_pins: set[str] = set()
"""The results of `pin_revision` in this process for which the user did not name a commit."""

logger = logging.getLogger(__name__)


def is_local_source(source: str) -> bool:
    """`resolve_source` has made every path absolute, so the working directory has no effect."""
    return os.path.isabs(source)


def fetch_model_file(source: str, file_name: str) -> Path:
    """Return the local path of the file `file_name` of `source`."""
    if is_local_source(source):
        path = Path(source, file_name)
        if not path.is_file():
            raise InputError(f"{path}: no such file")
        return path
    from huggingface_hub import hf_hub_download

    name, _, revision = source.partition("@")
    with _use_hub_client(source, file_name):
        return Path(hf_hub_download(name, file_name, revision=revision or None))


def list_model_files(source: str, needed_names: Sequence[str] = _SETTINGS_FILE_NAMES) -> set[str]:
    """Return the file names of `source`. A failed download cannot tell whether a file is absent.

    An offline cache may omit any file other than `needed_names`.
    """
    if is_local_source(source):
        return _list_directory(Path(source))
    from huggingface_hub import constants

    if constants.HF_HUB_OFFLINE:
        return _list_cached_files(source, needed_names)
    if _names_commit(source):  # Its files never change.
        with suppress(InputError):
            if names := _read_saved_listing(_find_snapshot(_inspect_cache(source))):
                return names
    with _use_hub_client(source, "list of files"):
        return _request_listing(source)


def _request_listing(source: str) -> set[str]:
    """`list_repo_files` has no timeout, so it runs in a daemon thread."""
    from huggingface_hub import list_repo_files

    def send_request() -> None:
        name, _, revision = source.partition("@")
        try:
            configure_hub_client()
            listing.set_result(set(list_repo_files(name, revision=revision or None)))
        except Exception as error:
            listing.set_exception(error)

    listing: Future[set[str]] = Future()
    threading.Thread(target=send_request, name="hub-listing", daemon=True).start()
    if not wait([listing], LISTING_TIMEOUT_S).done:
        raise TimeoutError(f"no reply within {LISTING_TIMEOUT_S:g} s; set HF_HUB_OFFLINE=1")
    return listing.result()


def _read_saved_listing(snapshot: Path | None) -> set[str] | None:
    if snapshot and (path := _get_listing_path(snapshot)).exists():
        return set(read_model_json(str(path.parent.absolute()), path.name)["file_names"])
    return None


def check_adapter_is_absent(source: str, needs_listing: bool) -> None:
    """With `needs_listing`, also report it if the files of `source` cannot be listed."""
    file_names: set[str] = set()
    try:
        file_names = list_model_files(source, [_ADAPTER_FILE_NAME])
    except InputError as error:
        try:
            file_names = _list_cached_files(source, [_ADAPTER_FILE_NAME])
        except InputError:
            message = f"cannot check model.init_from for an adapter: {error}"
            if needs_listing and not _has_offline_transformers_cache(source):
                raise InputError(
                    f"{message}. To start from the cached weights alone, set model.init_from to "
                    "their directory in the cache's snapshots/"
                ) from error
            if needs_listing:
                logger.warning("%s. The run starts from the cached weights alone", message)
    if _ADAPTER_FILE_NAME in file_names:
        raise InputError(
            f"{source} has {_ADAPTER_FILE_NAME}: merge the adapter into the weights first"
        )


def _has_offline_transformers_cache(source: str) -> bool:
    """Return whether `from_pretrained` has loaded the model and its tokenizer into the cache.

    It requests the generation config after the weights, and caches any adapter that it applies.
    """
    from huggingface_hub import constants

    if not constants.HF_HUB_OFFLINE:
        return False
    entries = _inspect_cache(source)
    has_tokenizer = isinstance(entries[TOKENIZER_FILE_NAME], str)
    return has_tokenizer and entries[GENERATION_CONFIG_FILE_NAME] is not None


def select_chat_templates(file_names: Iterable[str]) -> list[str]:
    patterns = (CHAT_TEMPLATE_FILE_NAME, f"{CHAT_TEMPLATE_DIRECTORY_NAME}/*.jinja")
    return sorted(
        name
        for name in file_names
        if name.count("/") <= 1 and any(fnmatch(name, pattern) for pattern in patterns)
    )


def select_export_files(names: set[str]) -> set[str]:
    return names & {*_SETTINGS_FILE_NAMES, *VOCABULARY_FILE_NAMES, *select_chat_templates(names)}


def cache_export_files(source: str) -> None:
    """Download what an export reads from `source`, so that it needs no network later.

    Training needs none of these files, so a failure is left for the export to report.
    """
    if is_local_source(source):
        return
    from huggingface_hub import constants

    with suppress(InputError):
        snapshot = _find_snapshot(_inspect_cache(source))
        if not snapshot or _get_listing_path(snapshot).exists() or constants.HF_HUB_OFFLINE:
            return
        pinned_source = f"{source.partition('@')[0]}@{snapshot.name}"
        names = list_model_files(pinned_source)
        for name in sorted(select_export_files(names)):
            fetch_model_file(pinned_source, name)
        listing = {"version": 1, "file_names": sorted(names)}
        replace_file(_get_listing_path(snapshot), json.dumps(listing).encode())


def _list_cached_files(source: str, needed_names: Sequence[str]) -> set[str]:
    """A cache holds only what was read, so its content is the list only with further evidence."""
    entries = _inspect_cache(source)
    unknown_names = [name for name in needed_names if entries[name] is None]
    if snapshot := _find_snapshot(entries):
        if names := _read_saved_listing(snapshot):
            return names
        if not unknown_names or any(isinstance(entries[name], str) for name in _UNREAD_FILE_NAMES):
            return _list_directory(snapshot)
    raise InputError(
        f"HF_HUB_OFFLINE is set, and the cache may lack {', '.join(unknown_names)} of "
        f"{source!r}; run `burstmesh plan` or `export` once without it, or download the whole "
        "repository"
    )


def _inspect_cache(source: str) -> dict[str, object]:
    """Map names to a cached path, to None if unknown, or to a marker if known to be absent."""
    from huggingface_hub import try_to_load_from_cache

    name, _, revision = source.partition("@")
    with _use_hub_client(source, "cached files"):
        return {
            file_name: try_to_load_from_cache(name, file_name, revision=revision or None)
            for file_name in (*_SETTINGS_FILE_NAMES, *_UNREAD_FILE_NAMES, _ADAPTER_FILE_NAME)
        }


def _find_snapshot(entries: dict[str, object]) -> Path | None:
    return next((Path(path).parent for path in entries.values() if isinstance(path, str)), None)


def _get_listing_path(snapshot: Path) -> Path:
    """The listing is in the repository's cache, so that it is copied and deleted with that."""
    return snapshot.parents[1] / "burstmesh-listings" / f"{snapshot.name}.json"


def _list_directory(directory: Path) -> set[str]:
    try:
        names = set(os.listdir(directory))
        if (templates := directory / CHAT_TEMPLATE_DIRECTORY_NAME).is_dir():
            names.update(f"{templates.name}/{name}" for name in os.listdir(templates))
    except OSError as error:
        raise InputError(f"{directory}: {error.strerror}") from error
    return names


def read_model_json(source: str, file_name: str) -> dict[str, Any]:
    path = fetch_model_file(source, file_name)
    try:
        settings = json.loads(path.read_bytes())
    except (OSError, ValueError) as error:
        raise InputError(f"{path}: cannot read it as JSON: {error}") from error
    if not isinstance(settings, dict):
        raise InputError(f"{path}: expected a JSON object")
    return settings


def pin_revision(source: str, file_name: str = CONFIG_FILE_NAME) -> str:
    """Return a directory unchanged, and a name as `name@commit` by fetching its `file_name`."""
    if is_local_source(source):
        return source
    # The client's cache holds a repository's files in snapshots/COMMIT/.
    commit = fetch_model_file(source, file_name).parent.name
    cache_export_files(pinned_source := f"{source.partition('@')[0]}@{commit}")
    (_implicit_pins.discard if _names_commit(source) else _implicit_pins.add)(pinned_source)
    return pinned_source


def select_resumed_source(source: str, resumed_source: str | None, is_loaded: bool = False) -> str:
    """Return the commit that a run began with, if `source` names its repository and no commit.

    With `is_loaded`, `source` is from a config that this process has loaded as a new run.
    """
    if not resumed_source or os.path.isabs(source):
        return source
    is_same_repository = source.partition("@")[0] == resumed_source.partition("@")[0]
    is_floating = (is_loaded and source in _implicit_pins) or not _names_commit(source)
    return resumed_source if is_same_repository and is_floating else source


def _names_commit(source: str) -> bool:
    return bool(re.fullmatch("[0-9a-f]{7,40}", source.partition("@")[2]))


@contextmanager
def _use_hub_client(source: str, subject: str) -> Iterator[None]:
    """Configure the client, and convert its errors to InputError."""
    try:
        configure_hub_client()
        yield
    except Exception as error:  # The client raises the errors of its HTTP library as well.
        reason = remove_url_credentials(str(error).strip().partition("\n")[0])
        raise InputError(
            f"{source!r} is not a directory, and Hugging Face did not supply its {subject}: "
            f"{reason}"
        ) from error
