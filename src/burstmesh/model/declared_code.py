"""The code and data of a custom model: `model.source_files` and `model.requirements`."""

import base64
import glob
import hashlib
import importlib.metadata
import importlib.util
import os
import sysconfig
from pathlib import Path

from blake3 import blake3

from burstmesh.config.run import ModelConfig
from burstmesh.errors import InputError
from burstmesh.model.imported_modules import is_index_distribution

_EXEMPT_PACKAGES = ("burstmesh", "functorch", "numpy", "safetensors", "torch")
"""Every peer and worker has these, and labs may run different versions of them."""
_STANDARD_LIBRARY = Path(sysconfig.get_path("stdlib")).resolve()


class DeclaredCode:
    """Locates the declaration on this machine, or raises InputError. It imports nothing."""

    def __init__(self, model: ModelConfig) -> None:
        self._factory = model.factory or ""
        package = self._factory.partition(":")[0].partition(".")[0]
        self._files = {
            pattern: _find_source_files(pattern, package)
            for pattern in model.source_files or (package,)
        }
        self.source_paths = {path for files in self._files.values() for _, path in files}
        packages = [*_EXEMPT_PACKAGES, *_list_required_packages(model.requirements or ())]
        self._library_paths = [path.resolve() for name in packages for path in _find_module(name)]

    def list_source_files(self) -> list[tuple[str, Path]]:
        """Return each file's name, relative to an entry of `sys.path`, and its real path."""
        return sorted({entry for files in self._files.values() for entry in files})

    def hash_source_files(self) -> dict[str, str]:
        """Return a digest for each pattern. It omits where the files are installed."""
        digests = {}
        for pattern, files in self._files.items():
            entries = sorted((os.fsencode(name), _hash_file(path)) for name, path in files)
            digests[pattern] = blake3(repr(entries).encode()).hexdigest(16)
        return digests

    def check_module(self, name: str, file_name: str) -> None:
        """Raise InputError unless the model may use the module `name` from `file_name`."""
        path = Path(file_name).resolve()
        if self._contains_file(path):
            return
        advice = "list it in model.source_files, together with the factory's package"
        owners = importlib.metadata.packages_distributions().get(name.partition(".")[0], [])
        if owner := next(filter(is_index_distribution, owners), None):
            advice = f'add "{owner}=={importlib.metadata.version(owner)}" to model.requirements'
        raise InputError(
            f"model.factory = {self._factory!r} uses the undeclared module {name} ({path}); "
            f"{advice}"
        )

    def check_data_file(self, path: Path, caller: Path | None) -> None:
        """Raise InputError unless the module at `caller` may read `path` for the model."""
        if self._contains_file(path) or path.parent.suffix in (".dist-info", ".egg-info"):
            return
        if caller and caller not in self.source_paths and _is_library_resource(path, caller):
            return
        raise InputError(
            f"model.factory = {self._factory!r} reads the undeclared file {path}; "
            "list it in model.source_files, together with the factory's package"
        )

    def _contains_file(self, path: Path) -> bool:
        if path in self.source_paths or is_standard_library(path):
            return True
        return any(map(path.is_relative_to, self._library_paths))


def _is_library_resource(path: Path, caller: Path) -> bool:
    """Libraries read their own package, the source lines of a traceback, and the CPU's features."""
    if path.suffix == ".py" or path.parts[1] in ("proc", "sys"):
        return True
    return any(
        path.is_relative_to(parent) and (parent / "__init__.py").exists()
        for parent in caller.parents
    )


def is_standard_library(path: Path) -> bool:
    is_installed = bool({"site-packages", "dist-packages"} & {*path.parts})
    return path.is_relative_to(_STANDARD_LIBRARY) and not is_installed


def _find_module(name: str) -> list[Path]:
    """Return the directories of the top-level package `name`, or the file of such a module."""
    try:
        spec = importlib.util.find_spec(name) if name and "." not in name else None
    except ValueError:  # A module that was created at run time has no spec.
        return []
    if spec and spec.submodule_search_locations:
        return list(map(Path, spec.submodule_search_locations))
    return [Path(spec.origin)] if spec and spec.has_location and spec.origin else []


def _find_source_files(pattern: str, factory_package: str) -> set[tuple[str, Path]]:
    """Return each file's name and real path. A directory stands for its Python files."""
    first_name = pattern.partition("/")[0].removesuffix(".py")
    files = {
        (name, (location.parent / name).resolve())
        for location in _find_module(first_name) or _find_module(factory_package)
        for variant in (pattern, f"{pattern}.py", f"{pattern}/**/*.py")
        for name in glob.glob(variant, root_dir=location.parent, recursive=True)
        if (location.parent / name).is_file() and "__pycache__" not in name
    }
    if not files:
        raise InputError(
            f"model.source_files: {pattern!r} matches no file; a pattern starts with an "
            f"importable name, or in the directory that contains {factory_package}"
        )
    return files


def _hash_file(path: Path) -> bytes:
    try:
        if path.suffix == ".py":  # A checkout may have converted the line ends.
            return blake3(path.read_bytes().replace(b"\r\n", b"\n")).digest()
        with path.open("rb") as stream:
            return hashlib.file_digest(stream, "sha256").digest()
    except OSError as error:
        raise InputError(f"model.source_files: {path}: {error.strerror}") from None


def _list_required_packages(requirements: tuple[str, ...]) -> list[str]:
    if not (names := {_find_distribution(requirement).name for requirement in requirements}):
        return []
    owners = importlib.metadata.packages_distributions()
    return [package for package in owners if names.intersection(owners[package])]


def _find_distribution(requirement: str) -> importlib.metadata.Distribution:
    """Raise InputError unless the installed code is the release that `requirement` names."""
    name, _, version = requirement.partition("==")
    prefix = f"model.requirements has {requirement}, but"
    try:
        distribution = importlib.metadata.distribution(name)
    except importlib.metadata.PackageNotFoundError:
        raise InputError(f"{prefix} {name} is not installed") from None
    if version not in (distribution.version, distribution.version.partition("+")[0]):
        raise InputError(f"{prefix} version {distribution.version} is installed")
    if not is_index_distribution(name):
        raise InputError(
            f"{prefix} {name} was installed from a directory, a file or a repository, so its "
            "version does not identify its code; install it from an index or use model.source_files"
        )
    if (distribution.read_text("INSTALLER") or "").strip() != "conda":  # It rewrites prefixes.
        for file in filter(_is_edited_module, distribution.files or ()):
            raise InputError(f"{prefix} {file.locate()} was edited; install it again")
    return distribution


def _is_edited_module(file: importlib.metadata.PackagePath) -> bool:
    if file.suffix != ".py" or not file.hash or not os.path.isfile(file.locate()):
        return False
    digest = hashlib.new(file.hash.mode, file.read_binary()).digest()
    return base64.urlsafe_b64encode(digest).decode().rstrip("=") != file.hash.value
