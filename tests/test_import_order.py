import ast
import subprocess
import sys
from graphlib import TopologicalSorter
from pathlib import Path

import burstmesh

IMPORT_ORDER = [
    "errors",
    "version",
    "durable_files",
    "parent_death",
    "runtime",
    "memory",
    "config",
    "data",
    "kernels",
    "model",
    "training",
    "net",
    "storage",
    "transfer",
    "worker",
    "launch",
    "pool",
    "mesh",
    "directory",
    "reference",
    "generation",
    "monitoring",
    "peer",
    "planning",
    "doctor",
    "local",
    "api",
    "testbed",
    "cli",
    "__init__",
    "__main__",
]
PACKAGE_DIRECTORY = Path(burstmesh.__file__).parent


def list_imported_names(source):
    """Return the dotted names that `source` imports, also inside functions."""
    modules = []
    for node in ast.walk(ast.parse(source)):
        if isinstance(node, ast.Import):
            modules += [alias.name for alias in node.names]
        elif isinstance(node, ast.ImportFrom):
            assert node.level == 0, "imports must be absolute"
            modules += [node.module, *(f"{node.module}.{alias.name}" for alias in node.names)]
    return modules


def list_imported_packages(source):
    modules = list_imported_names(source)
    names = {module.split(".")[1] for module in modules if module.startswith("burstmesh.")}
    return sorted(names - {"__version__"})


def test_every_form_of_import_is_found():
    source = "import burstmesh.net.link\nfrom burstmesh import cli\n"
    source += "def run():\n    from burstmesh.pool.pool import Pool"
    assert list_imported_packages(source) == ["cli", "net", "pool"]


def test_packages_import_only_earlier_packages():
    violations = []
    for path in PACKAGE_DIRECTORY.rglob("*.py"):
        relative_path = path.relative_to(PACKAGE_DIRECTORY)
        package = relative_path.parts[0].removesuffix(".py")
        assert package in IMPORT_ORDER, f"add {package} to IMPORT_ORDER and architecture.md"
        allowed = IMPORT_ORDER[: IMPORT_ORDER.index(package) + 1]
        imported = list_imported_packages(path.read_text())
        violations += [f"{relative_path} imports {n}" for n in imported if n not in allowed]
    assert not violations


def test_peers_and_workers_start_without_slow_imports():
    """Each of these takes a second or more, which every restart would pay."""
    source = "import sys, burstmesh.peer.process, burstmesh.worker.__main__; print(*sys.modules)"
    modules = subprocess.check_output([sys.executable, "-c", source], text=True).split()
    assert not {"ml_dtypes", "torch", "transformers"}.intersection(modules)


def test_modules_have_no_import_cycle():
    imports = {}
    for path in PACKAGE_DIRECTORY.rglob("*.py"):
        name = ".".join(path.relative_to(PACKAGE_DIRECTORY.parent).with_suffix("").parts)
        imports[name.removesuffix(".__init__")] = list_imported_names(path.read_text())
    assert "burstmesh.model.pytorch.engine" in imports["burstmesh.model.engines"]
    TopologicalSorter(imports).prepare()  # CycleError lists the modules of a cycle.
