"""The benchmark models, their corpus, and the reference run that every result must equal."""

import json
import shutil
import subprocess
import sys
from collections.abc import Mapping
from pathlib import Path

import numpy as np
import tomli_w
from blake3 import blake3

import burstmesh
from burstmesh.config.loader import format_run_config, load_run_config
from burstmesh.config.run import RunConfig
from burstmesh.data.parallel import get_core_count
from burstmesh.data.sample import write_sample_corpus
from burstmesh.storage.reader import read_steps

MODELS = {
    name: dict(zip(("layers", "width", "heads", "vocab_size", "context_length"), row, strict=True))
    for name, row in {
        "50k": (2, 32, 2, 512, 32),
        "1m": (2, 128, 4, 4096, 128),
        "30m": (8, 512, 8, 8192, 512),
        "46m": (24, 384, 6, 8192, 128),
        "124m": (12, 768, 12, 50257, 1024),
        "355m": (24, 1024, 16, 50257, 1024),
    }.items()
}
MODELS["341m"] = MODELS["355m"] | {"family": "llama", "kv_heads": 4, "ffn_width": 3072}
MODELS["341m"] |= {"tie_embeddings": True}
FILE_BOUNDARIES = (0.62, 0.9, 0.9001, 0.97)
"""The fractions of the corpus at which one file ends and the next begins."""
NUMERIC_PACKAGES = ("data", "kernels", "model", "training")


def prepare_corpus(directory: Path, vocab_size: int) -> Path:
    """Return a directory of uneven token files made of real text, creating it if necessary."""
    corpus_directory = directory / f"corpus-{vocab_size}"
    if not corpus_directory.exists():
        sample_directory = directory / f"sample-{vocab_size}"
        write_sample_corpus(sample_directory, vocab_size)
        paths = sorted(sample_directory.glob("train-*.npy"))
        tokens = np.concatenate([np.load(path) for path in paths]).astype(np.uint16)
        boundaries = [int(fraction * len(tokens)) for fraction in FILE_BOUNDARIES]
        for index, part in enumerate(np.split(tokens, boundaries)):
            part.tofile(sample_directory / f"part-{index}.bin")
        sample_directory.rename(corpus_directory)
    return corpus_directory


def create_run(
    directory: Path,
    shape: Mapping[str, object],
    sequences: int,
    engine: str | None = None,
    precision: str = "mixed",
    optimizer: dict[str, object] | None = None,
    amendments: list[dict[str, object]] | None = None,
) -> RunConfig:
    """Return a run with the product's defaults. Callers stop it long before its last step."""
    corpus_directory = prepare_corpus(directory, shape["vocab_size"])
    table = {
        "steps": 1000,
        "precision": precision,
        "model": {"family": "gpt2", **shape} | ({"engine": engine} if engine else {}),
        "data": {"files": [str(corpus_directory / "part-*.bin")], "dtype": "uint16"},
        "batch": {"sequences": sequences},
        "optimizer": {"warmup_steps": 10} | (optimizer or {}),
    } | ({"amendments": amendments} if amendments else {})
    path = directory / "run.toml"
    path.write_text(tomli_w.dumps(table))
    return load_run_config(path)


def get_reference_checksum(directory: Path, run: RunConfig, step: int) -> str:
    """Return the reference run's checksum at `step`, cached by run config and source code."""
    digest = blake3(format_run_config(run).encode())
    for package in NUMERIC_PACKAGES:
        for path in sorted((Path(burstmesh.__file__).parent / package).rglob("*")):
            if path.suffix in (".py", ".c", ".h"):
                digest.update(path.read_bytes())
    cache_path = directory / f"reference-{digest.hexdigest(8)}.json"
    checksums: list[str] = json.loads(cache_path.read_text()) if cache_path.exists() else []
    if len(checksums) < step:
        checksums = _run_reference(directory / "reference", run, step)
        cache_path.write_text(json.dumps(checksums))
    return checksums[step - 1]


def build_reference_command(directory: Path, run: RunConfig, step: int) -> list[str]:
    """Write `run` beside `directory`, and return the command that trains it there on all cores."""
    run_path = directory.with_suffix(".toml")
    run_path.write_text(format_run_config(run))
    options = [f"--dir={directory}", f"--processes={get_core_count()}", f"--until-step={step}"]
    return [sys.executable, "-m", "burstmesh", "reference", str(run_path), *options]


def _run_reference(directory: Path, run: RunConfig, step: int) -> list[str]:
    shutil.rmtree(directory, ignore_errors=True)
    command = build_reference_command(directory, run, step)
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    checksums = [summary.checksum for summary in read_steps(directory)]
    shutil.rmtree(directory)
    return checksums
