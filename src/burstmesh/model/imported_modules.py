"""The source code that a custom model's modules import, found without running it.

Only runs of numerics version 4 use this. Its results are in their fingerprints: never change them.
"""

import ast
import functools
import importlib.metadata
import importlib.util
import itertools
import os
import pkgutil
import sys
from collections.abc import Callable, Iterable, Iterator
from contextlib import suppress
from importlib.machinery import ModuleSpec
from pathlib import Path

from blake3 import blake3

from burstmesh.model.referenced_modules import list_namespaces, list_referenced_namespaces

_EXEMPT_PACKAGES = {
    *sys.stdlib_module_names,
    "__main__",
    "burstmesh",
    "numpy",
    "safetensors",
    "torch",
}
"""Every peer and worker has these, and labs may run different versions of them."""
_TYPE_CHECKING_TESTS = ("TYPE_CHECKING", "typing.TYPE_CHECKING")


_FunctionNode = ast.FunctionDef | ast.AsyncFunctionDef


def hash_imported_packages(
    root_names: Iterable[str],
    factory_package: str,
    factory_name: str = "",
    root_objects: Iterable[object] = (),
) -> dict[str, str]:
    """Return a digest for each top-level package of the modules `root_names` and their imports.

    A library is a package in site-packages, other than `factory_package`, that was not installed
    from a directory, a file or a repository: such an installation must equal its checkout.
    Optional libraries differ between machines, so only unconditional imports lead to a library and
    within it. Those include the imports of the functions of `factory_package` that the model may
    call. The dependencies of a library from a package index are not covered.

    `root_objects` are modules and classes of the model. Their global variables reveal modules that
    no import statement names. Those that are loaded by their paths share the key "(by path)".
    """
    sources: dict[str, str] = {}
    own_trees: list[tuple[ast.Module, str]] = []
    lazy_targets: dict[str, set[str]] = {}  # By name, the modules that may supply it on use.
    list_distributions = functools.cache(importlib.metadata.packages_distributions)

    @functools.cache
    def is_from_index(package: str) -> bool:
        return any(map(is_index_distribution, list_distributions().get(package, ())))

    @functools.cache
    def is_library(package: str) -> bool:
        if package == factory_package or not _is_installed(package):
            return False
        return is_from_index(package) or package not in list_distributions()

    def list_used_imports() -> set[str]:
        used_names = {name for tree, _ in own_trees for name in _list_used_names(tree)}
        lazy_imports = (lazy_targets[name] for name in used_names & lazy_targets.keys())
        return _list_called_imports(own_trees, factory_name).union(*lazy_imports)

    loaded_names, path_sources = _find_loaded_modules(root_objects, factory_package, is_library)
    pending, visited = {*root_names, *loaded_names}, set[str]()
    while pending or (pending := list_used_imports() - visited):
        visited.add(name := pending.pop())
        if not (spec := _find_spec(name)):
            continue
        package, parent = name.partition(".")[0], name.rpartition(".")[0]
        imports = {parent}
        if (source := _read_source(spec)) is not None:
            sources[name] = source
            tree = _parse_source(source)
            if package == factory_package:
                own_trees.append((tree, spec.parent or ""))
            else:
                for bound_name, target in _pop_type_checking_imports(tree, spec.parent or ""):
                    if target.partition(".")[0] == package and not is_library(package):
                        lazy_targets.setdefault(bound_name, set()).add(target)
            for target, is_unconditional in _list_imports(tree, spec.parent or ""):
                target_package = target.partition(".")[0]
                if is_library(package):
                    is_covered = is_unconditional and (
                        target_package == package or not is_from_index(package)
                    )
                else:
                    is_covered = is_unconditional or not is_library(target_package)
                if is_covered:
                    imports.add(target)
        pending |= imports - visited
    hashers: dict[str, blake3] = {}
    for name, source in sorted(sources.items()):
        hashers.setdefault(name.partition(".")[0], blake3()).update(f"{name}\0{source}\0".encode())
    for source in path_sources:
        hashers.setdefault("(by path)", blake3()).update(f"{source}\0".encode())
    return {package: hasher.hexdigest(16) for package, hasher in hashers.items()}


def _find_loaded_modules(
    root_objects: Iterable[object], factory_package: str, is_library: Callable[[str], bool]
) -> tuple[set[str], list[str]]:
    """Return the names of those that can be imported, and the sorted sources of the others."""
    names: set[str] = set()
    path_sources: dict[str, str] = {}
    namespaces = [(namespace, True) for namespace in list_namespaces(root_objects)]
    expanded_ids: set[int] = set()
    while namespaces:
        namespace, is_root = namespaces.pop()
        name, path = str(namespace.get("__name__")), str(namespace.get("__file__"))
        if (package := name.partition(".")[0]) in _EXEMPT_PACKAGES or not path.endswith(".py"):
            continue
        if _find_spec(package) and is_library(package):
            continue
        spec = _find_spec(name)
        is_by_path = not (spec and os.path.realpath(spec.origin or "") == os.path.realpath(path))
        if not is_by_path:
            names.add(name)
        elif os.path.isfile(path):
            path_sources[path] = importlib.util.decode_source(Path(path).read_bytes())
        is_own = is_by_path or (is_root and package == factory_package)
        if is_own and id(namespace) not in expanded_ids:
            expanded_ids.add(id(namespace))
            namespaces += [(item, False) for item in list_referenced_namespaces(namespace)]
    return names, sorted(path_sources.values())


def _find_spec(name: str) -> ModuleSpec | None:
    """Unlike `importlib.util.find_spec`, this imports no parent package."""
    if not name or name.partition(".")[0] in _EXEMPT_PACKAGES:
        return None
    if "." not in name:
        with suppress(ValueError):  # A module that was created at run time has no spec.
            return importlib.util.find_spec(name)
        return None
    parent = _find_spec(name.rpartition(".")[0])
    finders = map(pkgutil.get_importer, (parent and parent.submodule_search_locations) or ())
    return next(filter(None, (finder.find_spec(name) for finder in finders if finder)), None)


def _read_source(spec: ModuleSpec) -> str | None:
    """Return None for an extension module, whose bytes depend on the platform."""
    if spec.origin and spec.origin.endswith(".py"):
        return importlib.util.decode_source(spec.loader.get_data(spec.origin))  # type: ignore[union-attr]
    return None


def _is_installed(package: str) -> bool:
    spec = _find_spec(package)
    locations = (spec.submodule_search_locations or [spec.origin or ""]) if spec else []
    return all({"site-packages", "dist-packages"} & {*Path(path).parts} for path in locations)


def is_index_distribution(name: str) -> bool:
    """Installers write direct_url.json (PEP 610) for a directory, a file or a repository."""
    distribution = importlib.metadata.distribution(name)
    # A conda package contains the direct_url.json of its build.
    is_conda = (distribution.read_text("INSTALLER") or "").strip() == "conda"
    return is_conda or distribution.read_text("direct_url.json") is None


def _parse_source(source: str) -> ast.Module:
    try:
        return ast.parse(source)
    except SyntaxError:  # Such a module cannot be imported, so it imports nothing.
        return ast.Module([], [])


def _pop_type_checking_imports(tree: ast.Module, parent: str) -> list[tuple[str, str]]:
    """Remove the `if TYPE_CHECKING` blocks, and return each name that they bind with its modules.

    They never run, but a package that loads its modules lazily lists all of them there.
    """
    imports: list[tuple[str, str]] = []
    for block in tree.body:
        if isinstance(block, ast.If) and ast.unparse(block.test) in _TYPE_CHECKING_TESTS:
            for statement in block.body:
                targets = [name for name, _ in _list_imports(ast.Module([statement], []), parent)]
                aliases = (node for node in ast.walk(statement) if isinstance(node, ast.alias))
                imports += itertools.product((a.asname or a.name for a in aliases), targets)
            block.body = []
    return imports


def _list_used_names(tree: ast.Module) -> set[str]:
    aliases = (node for node in ast.walk(tree) if isinstance(node, ast.alias))
    return _list_identifiers(tree) | {alias.name for alias in aliases if alias.name != "*"}


def _list_called_imports(trees: list[tuple[ast.Module, str]], factory_name: str) -> set[str]:
    """Return the unconditional imports of the functions that the model reaches, matched by name.

    `trees` holds each module's syntax tree and parent package.
    """
    functions: dict[str, list[tuple[_FunctionNode, str]]] = {}
    pending = {factory_name, "__init__", "__call__", "forward"}
    for tree, parent in trees:
        for node in ast.walk(tree):
            if isinstance(node, _FunctionNode):
                functions.setdefault(node.name, []).append((node, parent))
            elif isinstance(node, ast.alias) and node.asname:
                pending.add(node.name)
            elif isinstance(node, ast.Assign | ast.AnnAssign) and node in tree.body:
                pending |= _list_identifiers(node)
    imports: set[str] = set()
    while pending:
        for function, parent in functions.pop(pending.pop(), ()):
            pending |= _list_identifiers(function)
            imports |= {name for name, is_direct in _list_imports(function, parent) if is_direct}
    return imports


def _list_identifiers(tree: ast.AST) -> set[str]:
    nodes = (node for node in ast.walk(tree) if isinstance(node, ast.Name | ast.Attribute))
    return {node.id if isinstance(node, ast.Name) else node.attr for node in nodes}


def _list_imports(tree: ast.Module | _FunctionNode, parent: str) -> Iterator[tuple[str, bool]]:
    """Yield each name that may be an imported module, and whether a top-level statement has it."""
    for node in ast.walk(tree):
        if isinstance(node, ast.Import):
            yield from ((alias.name, node in tree.body) for alias in node.names)
        elif isinstance(node, ast.ImportFrom):
            with suppress(ImportError):  # A relative import outside a package fails when it runs.
                base = importlib.util.resolve_name("." * node.level + (node.module or ""), parent)
                names = (base, *(f"{base}.{alias.name}" for alias in node.names))
                yield from ((name, node in tree.body) for name in names)
