"""The files of an export in its output directory. An export replaces only what an export wrote."""

import fcntl
import hashlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

import msgspec
from blake3 import blake3

from burstmesh.config.pretrained import CONFIG_FILE_NAME, WEIGHTS_FILE_NAME
from burstmesh.data.files import report_errors
from burstmesh.durable_files import create_directories, sync_path
from burstmesh.errors import InputError
from burstmesh.model.huggingface.tokenizer import TOKENIZER_FILE_NAMES

MANIFEST_FILE_NAME = "burstmesh-export.json"

# A directory without its weights does not load, so they leave first and arrive last. The manifest
# leaves last and arrives first, so it lists the files that a killed export leaves.
FILE_NAMES = (WEIGHTS_FILE_NAME, CONFIG_FILE_NAME, *TOKENIZER_FILE_NAMES, MANIFEST_FILE_NAME)
_FOREIGN_PATTERNS = ("*.index.json", "pytorch_model*.bin", "adapter_config.json", "prepare.json")
_STAGING_PREFIX = ".burstmesh-staging-"


class _ExportManifest(msgspec.Struct):
    file_names: list[str]
    weights_digest: str


@contextmanager
def stage_export(output_directory: Path) -> Iterator[Path]:
    """Yield an empty directory, whose files replace the earlier export if the block succeeds."""
    with ExitStack() as cleanup:
        if not output_directory.exists():
            create_directories(output_directory)
            cleanup.callback(_remove_if_empty, output_directory)
        descriptor = os.open(output_directory, os.O_RDONLY)
        cleanup.callback(os.close, descriptor)
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            raise InputError(f"{output_directory} is in use by another burstmesh process") from None
        except OSError as error:
            raise InputError(f"{output_directory}: {error.strerror} (in flock)") from None
        _check_replaced_files(output_directory)
        # The output directory may be a mount point, so stage inside it and not beside it.
        temporary = tempfile.TemporaryDirectory(prefix=_STAGING_PREFIX, dir=output_directory)
        staging_directory = Path(cleanup.enter_context(temporary))
        _remove_stale_staging_directories(staging_directory)
        yield staging_directory
        _publish_files(staging_directory, output_directory)


def _check_replaced_files(directory: Path) -> None:
    for pattern in _FOREIGN_PATTERNS:
        if path := next(directory.glob(pattern), None):
            raise InputError(f"{path} belongs to another model or corpus; choose another --output")
    names, manifest_path = _list_export_files(directory), directory / MANIFEST_FILE_NAME
    if manifest_path.exists():
        with report_errors(str(manifest_path)):
            manifest = msgspec.json.decode(manifest_path.read_bytes(), type=_ExportManifest)
        names -= {*manifest.file_names, MANIFEST_FILE_NAME}
        weights_path = directory / WEIGHTS_FILE_NAME
        if weights_path.exists() and _hash_file(weights_path) != manifest.weights_digest:
            names.add(WEIGHTS_FILE_NAME)
    if names:
        raise InputError(
            f"--output {directory} holds {', '.join(sorted(names))}, which no export has listed in "
            f"{MANIFEST_FILE_NAME}; choose another directory, or remove those files"
        )


def _list_export_files(directory: Path) -> set[str]:
    """Return the relative paths of the files at or beneath the names that an export uses."""
    roots = [directory / name for name in FILE_NAMES if os.path.lexists(directory / name)]
    paths = (path for root in roots for path in (root, *root.rglob("*")))
    return {str(p.relative_to(directory)) for p in paths if p.is_symlink() or not p.is_dir()}


def _remove_stale_staging_directories(staging_directory: Path) -> None:
    for path in staging_directory.parent.glob(f"{_STAGING_PREFIX}*"):
        if path != staging_directory and path.lstat().st_uid == staging_directory.stat().st_uid:
            # The lock of a directory excludes no other host. After the rename, an export that is
            # still running there fails, and cannot publish a subset of its files.
            shutil.rmtree(path.rename(staging_directory / path.name))


def _publish_files(staging_directory: Path, output_directory: Path) -> None:
    weights_path, manifest_path = (
        staging_directory / name for name in (WEIGHTS_FILE_NAME, MANIFEST_FILE_NAME)
    )
    file_names = sorted(_list_export_files(staging_directory))
    manifest = _ExportManifest(file_names, _hash_file(weights_path))
    manifest_path.write_bytes(msgspec.json.encode(manifest) + b"\n")
    shutil.copymode(manifest_path, weights_path)  # safetensors ignores the umask.
    new_names = [name for name in reversed(FILE_NAMES) if (staging_directory / name).exists()]
    for path in staging_directory.rglob("*"):
        sync_path(path)
    moves = [
        (output_directory / name, staging_directory / f"previous-{name}")
        for name in FILE_NAMES
        if os.path.lexists(output_directory / name)
    ]
    moves += [(staging_directory / name, output_directory / name) for name in new_names]
    with ExitStack() as rollback:
        for source, target in moves:
            # A signal can arrive between any two statements, so the rollback is registered first.
            rollback.callback(_undo_move, source, target)
            os.replace(source, target)
        sync_path(output_directory)
        rollback.pop_all()


def _undo_move(source: Path, target: Path) -> None:
    if not os.path.lexists(source):
        os.replace(target, source)


def _hash_file(path: Path) -> str:
    with path.open("rb") as stream:
        return hashlib.file_digest(stream, blake3).hexdigest()  # type: ignore[type-var]


def _remove_if_empty(directory: Path) -> None:
    if not any(directory.iterdir()):
        directory.rmdir()
