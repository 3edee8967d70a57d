"""The present locations of a stored run's inputs. Its identity has those of its last start."""

from contextlib import suppress
from pathlib import Path

from msgspec.structs import replace

from burstmesh.config.fingerprint import get_config_fields
from burstmesh.config.locations import resolve_path
from burstmesh.config.model_code import MODEL_CODE_DIRECTORY_NAME
from burstmesh.config.peer import is_peer_directory, load_run_source
from burstmesh.config.run import RunConfig
from burstmesh.errors import InputError
from burstmesh.storage.reader import StoredRun

INIT_FROM_DIRECTORY_NAME, TOKENIZER_DIRECTORY_NAME = "init-from", "tokenizer"
RECEIVED_DIRECTORY_NAMES = (
    INIT_FROM_DIRECTORY_NAME,
    TOKENIZER_DIRECTORY_NAME,
    MODEL_CODE_DIRECTORY_NAME,
)
"""`join` writes these into a peer's directory, and `fork` copies them."""


def relocate_received_files(run: RunConfig, parent: Path, fork_directory: Path) -> RunConfig:
    """Replace the paths of received files in `parent` by relative paths of their copies."""

    def relocate_source(source: str | None) -> str | None:
        root = resolve_path(".", parent)
        if source and any(
            f"{source}/".startswith(f"{root}/{n}/") for n in RECEIVED_DIRECTORY_NAMES
        ):
            relative_path = f".{source.removeprefix(root)}"
            return relative_path if (fork_directory / relative_path).exists() else source
        return source

    model = replace(run.model, init_from=relocate_source(run.model.init_from))
    data = replace(run.data, tokenizer=relocate_source(run.data.tokenizer))
    return replace(run, model=model, data=data)


def relocate_stored_run(stored: StoredRun) -> None:
    """Give `stored` the locations that a start in its directory would use."""
    stored.identity = replace(stored.identity, run=_relocate_run(stored.identity.run, stored.path))


def _relocate_run(run: RunConfig, path: Path) -> RunConfig:
    if is_peer_directory(path):
        # Readers compare contents with digests, so a damaged config need not stop them.
        with suppress(InputError):
            local = load_run_source(path)
            if get_config_fields(local) == get_config_fields(run):
                model = replace(run.model, init_from=local.model.init_from)
                run = replace(run, data=local.data, evaluation=local.evaluation, model=model)
    own_path = path / "manifest.bin"
    is_external = run.data.manifest and Path(run.data.manifest).exists()
    if is_external and not (is_peer_directory(path) and own_path.exists()):
        return run
    return replace(run, data=replace(run.data, manifest=str(own_path)))
