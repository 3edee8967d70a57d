"""The copy of a custom model's declared files that `join` puts into a peer's directory."""

import os
import sys
from pathlib import Path

MODEL_CODE_DIRECTORY_NAME = "model-code"


def use_model_code(peer_directory: Path) -> None:
    """Let this process and its children import the copy, unless another user owns it."""
    path = (peer_directory / MODEL_CODE_DIRECTORY_NAME).absolute()
    if (
        str(path) not in sys.path
        and os.path.isdir(path)
        and path.stat().st_uid in (0, os.geteuid())
    ):
        sys.path.insert(0, str(path))
        paths = filter(None, [str(path), os.environ.get("PYTHONPATH")])
        os.environ["PYTHONPATH"] = os.pathsep.join(paths)
