"""Tiny runs on a learnable corpus, and the command line in a subprocess."""

import json
import os
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import tomli_w
from numpy.typing import NDArray

from burstmesh.config.loader import load_run_config
from burstmesh.config.run import RunConfig
from burstmesh.storage.reader import read_steps

CLI_COMMAND = (sys.executable, "-m", "burstmesh")
DEFAULT_SETTINGS: dict[str, Any] = {
    "steps": 5,
    "model": {
        "family": "gpt2",
        "layers": 2,
        "width": 32,
        "heads": 2,
        "vocab_size": 101,
        "context_length": 16,
    },
    "data": {"files": ["corpus/train-*.bin"], "dtype": "uint16"},
    "batch": {"sequences": 7},
    "optimizer": {"learning_rate": 1e-2, "warmup_steps": 2},
}


def generate_tokens(token_count: int, vocab_size: int, seed: int = 0) -> NDArray[np.int64]:
    """Return Zipf-distributed tokens in which every second token follows from the previous one."""
    tokens = np.random.default_rng(seed).zipf(1.3, token_count) % vocab_size
    tokens[1::2] = (tokens[: token_count - 1 : 2] * 7 + 3) % vocab_size
    return tokens


def write_run(directory: Path, **overrides: Any) -> Path:
    """Write a corpus and a run.toml into `directory`, and return the path of run.toml.

    A dict in `overrides` is merged into the table of that name, and None removes a key:
    `write_run(tmp_path, steps=3, model={"family": "llama"}, evaluation={"sequences": 2})`.
    """
    settings = {**DEFAULT_SETTINGS, **overrides}
    defaults = {**DEFAULT_SETTINGS, "evaluation": {"files": ["corpus/held-out.bin"]}}
    for name, value in list(settings.items()):
        if value is None:
            del settings[name]
        elif isinstance(value, dict):
            table = defaults.get(name, {}) | value
            settings[name] = {key: item for key, item in table.items() if item is not None}
    if (
        settings["model"].get("factory", "").startswith("tests.")
        and "numerics_version" not in settings
    ):
        settings["model"].setdefault("requirements", [f"pytest=={pytest.__version__}"])
    (directory / "corpus").mkdir(parents=True, exist_ok=True)
    vocab_size = min(settings["model"].get("vocab_size", 101), 2**16)
    token_counts = {"train-0.bin": 40_001, "train-1.bin": 9_002, "held-out.bin": 5_000}
    for seed, (name, token_count) in enumerate(token_counts.items()):
        tokens = generate_tokens(token_count, vocab_size, seed)
        tokens.astype(np.uint16).tofile(directory / "corpus" / name)
    path = directory / "run.toml"
    path.write_text(tomli_w.dumps(settings))
    return path


def create_run(directory: Path, **overrides: Any) -> RunConfig:
    """Call `write_run` and return the loaded config."""
    return load_run_config(write_run(directory, **overrides))


def append_text(path: Path, text: str) -> None:
    path.write_text(f"{path.read_text()}\n{text}")


def list_checksums(directory: Path) -> list[str]:
    return [step.checksum for step in read_steps(directory)]


def run_cli(
    *arguments: object,
    expected_status: int = 0,
    environment: Mapping[str, str] | None = None,
    timeout_s: float = 600,
) -> subprocess.CompletedProcess[str]:
    """Run `burstmesh` and assert its exit status. `environment` is added to the inherited one."""
    result = subprocess.run(
        [*CLI_COMMAND, *map(str, arguments)],
        capture_output=True,
        text=True,
        env={**os.environ, **(environment or {})},
        timeout=timeout_s,
    )
    assert result.returncode == expected_status, (
        f"exit status {result.returncode}\n{result.stdout}\n{result.stderr}"
    )
    return result


def read_log(directory: Path) -> list[dict[str, Any]]:
    """Return the committed steps of a peer's or a reference's directory."""
    return [json.loads(line) for line in run_cli("log", directory, "--json").stdout.splitlines()]
