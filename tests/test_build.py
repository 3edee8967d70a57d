"""One commit has one version, whatever its checkout has built before."""

import shutil
import subprocess
import sys
from pathlib import Path

ROOT = Path(__file__).parents[1]


def test_build_omits_a_module_of_an_earlier_build(tmp_path):
    shutil.copytree(ROOT / "src", tmp_path / "src", ignore=shutil.ignore_patterns("*.so", "*.pyc"))
    for name in ("setup.py", "pyproject.toml", "README.md"):
        shutil.copy(ROOT / name, tmp_path)
    (package := tmp_path / "build/burstmesh").mkdir(parents=True)
    (package / "deleted.py").touch()
    command = [sys.executable, "setup.py", "--quiet", "build_py", "--build-lib", "build"]
    subprocess.run(command, cwd=tmp_path, check=True)
    assert (package / "version.py").exists()
    assert not (package / "deleted.py").exists()
