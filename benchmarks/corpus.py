"""A peer's start-up time and memory with a sparse 2 TB corpus, and with a small one.

Usage: python -m benchmarks.corpus
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from typing import Any
from unittest import mock

import numpy as np

from benchmarks.harness.accounting import get_peak_resident_bytes
from burstmesh.config.loader import load_run_config
from burstmesh.config.run import RunConfig
from burstmesh.data import manifest
from burstmesh.errors import InputError
from burstmesh.local.mesh import LocalMesh, MeshSettings
from burstmesh.monitoring.status import fetch_status
from burstmesh.storage.reader import read_steps

RUN_CONFIG = """
steps = 300
model = {family = "gpt2", layers = 1, width = 16, heads = 1, vocab_size = 101, context_length = 64}
data = {files = ["corpus/*.bin"], dtype = "uint16", manifest = "manifest.bin"}
batch = {sequences = 32}
"""
START_TARGET_S = 10.0


def create_sparse_run(directory: Path, file_count: int, total_bytes: int) -> RunConfig:
    """Write files of log-normal sizes that are holes after their first tokens, and a manifest."""
    random = np.random.default_rng(0)
    weights = random.lognormal(0, 1.5, file_count)
    (directory / "corpus").mkdir(parents=True)
    for index, token_count in enumerate(weights / weights.sum() * total_bytes / 2):
        with (directory / f"corpus/{index:05d}.bin").open("wb") as stream:
            stream.write(random.integers(101, size=1024, dtype=np.uint16).tobytes())
            stream.truncate(2 * round(token_count))
    (directory / "run.toml").write_text(RUN_CONFIG)
    run = load_run_config(directory / "run.toml")
    # Hashing terabytes of zeros takes minutes, so the hash of a block of zeros is reused. Every
    # block that the peer reads is still verified against this manifest.
    zero_hash = manifest.hash_blocks(
        bytes(2 * manifest.BLOCK_TOKENS), manifest.TokenArray("", 0, "<u2", 0)
    )

    def scan_sparse_files(files: Any, entries: Any, vocab_size: int, cache: Any) -> Any:
        for index, (file, entry) in enumerate(zip(files, entries, strict=True)):
            hashes = [zero_hash] * entry.block_count
            for block in {0, entry.block_count - 1}:
                start = block * manifest.BLOCK_TOKENS
                content = manifest.read_blocks(file, entry.array, start, manifest.BLOCK_TOKENS)
                hashes[block] = manifest.hash_blocks(content, entry.array)
            yield manifest.ScanResult(index, 0, b"".join(hashes), vocab_size - 1, file.size)

    with mock.patch.object(manifest, "scan_files", scan_sparse_files):
        manifest.build_manifest(run, directory / "manifest.bin")
    return run


def measure_peer(run: RunConfig, directory: Path) -> dict[str, Any]:
    mesh = LocalMesh(run, directory / "mesh", MeshSettings(worker_counts=[2]))
    peer_directory = mesh.peers[0].directory
    with (peer_directory / "manifest.bin").open("rb") as stream:
        os.fsync(stream.fileno())
        os.posix_fadvise(stream.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
    start_time, status, peak_mib = time.monotonic(), None, {}
    with mesh:
        while not status and not mesh.peers[0].check_exit():
            with suppress(InputError):
                status = fetch_status(peer_directory)
            time.sleep(0.01)
        start_s = time.monotonic() - start_time
        for step in (10, run.steps):
            mesh.wait_for_step(step)
            peak_mib[step] = get_peak_resident_bytes(status.pid) >> 20
    command = [sys.executable, "-m", "burstmesh", "reference", directory / "run.toml"]
    subprocess.run([*command, "--dir", directory], check=True, capture_output=True)
    if read_steps(directory)[-1].checksum != read_steps(peer_directory)[-1].checksum:
        raise SystemExit("the final checksum differs from the reference run's")
    return {
        "manifest_bytes": (directory / "manifest.bin").stat().st_size,
        "start_s": round(start_s, 2),
        "peak_mib_by_step": peak_mib,
    }


def main() -> None:
    results: dict[str, Any] = {}
    for name, file_count, total_bytes in (("small", 10, 2 * 10**7), ("large", 10_000, 2 * 10**12)):
        with tempfile.TemporaryDirectory() as directory:
            run = create_sparse_run(Path(directory), file_count, total_bytes)
            results[name] = measure_peer(run, Path(directory))
    start_s = results["large"]["start_s"]
    target = {"name": "start_s", "value": start_s, "target": START_TARGET_S}
    print(json.dumps(results | {"targets": [target | {"met": start_s < START_TARGET_S}]}))


if __name__ == "__main__":
    main()
