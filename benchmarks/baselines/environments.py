"""Virtual environments for the systems whose dependencies conflict with each other."""

import shutil
import subprocess
import sys
import sysconfig
from pathlib import Path

REQUIREMENTS = {
    # torchft 0.2.0 crashes when a replica is killed.
    "torchft": ["torchft-nightly==2026.10.26", "opentelemetry-sdk==1.39.1"],
    "hivemind": ["hivemind==1.1.12"],
}


def find_python(system: str, directory: Path) -> str:
    """Return the interpreter for `system`, installing it into its own environment if necessary."""
    if system == "ddp":
        return sys.executable
    environment = directory / f"venv-{system}"
    python = environment / "bin/python"
    if not (environment / "installed").exists():
        shutil.rmtree(environment, ignore_errors=True)
        subprocess.run([sys.executable, "-m", "venv", environment], check=True)
        # The environment reuses this one's PyTorch.
        site_directory = next(environment.glob("lib/python*/site-packages"))
        (site_directory / "parent.pth").write_text(sysconfig.get_path("purelib"))
        subprocess.run([python, "-m", "pip", "install", "-q", *REQUIREMENTS[system]], check=True)
        (environment / "installed").touch()
    return str(python)
