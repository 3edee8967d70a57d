"""The goodput of five labs of which two have the corpus, against that with five copies.

The two meshes run at once on the same cores, so other load affects both. One that waits for tokens
loses its share of the cores. A last round with five copies in both shows the noise.

Usage: python -m benchmarks.mesh_corpus
"""

import json
import tempfile
from pathlib import Path

import numpy as np

from burstmesh.config.loader import load_run_config
from burstmesh.config.run import RunConfig
from burstmesh.local.mesh import LocalMesh, MeshSettings

RUN_CONFIG = """
steps = 1000
data = {files = ["corpus.bin"], dtype = "uint16"}
batch = {sequences = 241}

[model]
family = "gpt2"
layers = 2
width = 128
heads = 4
vocab_size = 4096
context_length = 128
"""
LAB_COUNT, WARMUP_STEP_COUNT, STEP_COUNT = 5, 8, 48


def compare_goodput(run: RunConfig, directory: Path, copy_counts: tuple[int, int]) -> list[int]:
    """Return each mesh's tokens a second, in the period in which both were past their warm-up."""
    settings = MeshSettings(worker_counts=[1] * LAB_COUNT)
    meshes = [LocalMesh(run, directory / name, settings) for name in "ab"]
    for mesh, copy_count in zip(meshes, copy_counts, strict=True):
        for peer in mesh.peers[copy_count:]:
            path = peer.directory / "peer.toml"
            path.write_text(f'corpus = "mesh"\n{path.read_text()}')
    with meshes[0], meshes[1]:
        for mesh in meshes:
            mesh.wait_for_step(STEP_COUNT)
    logs = [mesh.read_steps()[0] for mesh in meshes]
    if len({log[STEP_COUNT - 1].checksum for log in logs}) > 1:
        raise SystemExit(f"the checksums of step {STEP_COUNT} differ")
    start = max(log[WARMUP_STEP_COUNT].committed_at for log in logs)
    end = min(log[-1].committed_at for log in logs)
    rates = []
    for log in logs:
        times, tokens = [s.committed_at for s in log], np.cumsum([s.tokens for s in log])
        rates.append(round(np.ptp(np.interp([start, end], times, tokens)) / (end - start)))
    return rates


def main() -> None:
    with tempfile.TemporaryDirectory() as name:
        tokens = np.random.default_rng(0).zipf(1.3, 10_000_000) % 4096
        tokens.astype(np.uint16).tofile(Path(name, "corpus.bin"))
        Path(name, "run.toml").write_text(RUN_CONFIG)
        run = load_run_config(Path(name, "run.toml"))
        for index, counts in enumerate([(5, 2), (2, 5), (5, 2), (5, 5)]):
            rates = compare_goodput(run, Path(name, str(index)), counts)
            print(json.dumps({"copy_counts": counts, "tokens_per_s": rates}), flush=True)


if __name__ == "__main__":
    main()
