"""Measures the error and bias of the vocabulary's gradient rows, by the frequency of their tokens.

    python -m benchmarks.numerics.head_bias CORPUS_DIRECTORY [--fresh] [--sequences N]

The model is GPT-2 124M, and the expected gradient is that of "full". Adam normalizes each row, so
a cell holds means over rows, in percent: the relative error / its part along the expected row.
"""

import argparse
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from pathlib import Path

import numpy as np
import tomli_w
from msgspec.structs import replace

from benchmarks.numerics.gradient_error import compute_gradients
from burstmesh.config.loader import load_run_config
from burstmesh.data.corpus import open_corpus
from burstmesh.model.engines import get_layout
from burstmesh.model.tensors import read_tensor
from burstmesh.storage.reader import create_initial_state

USE_COUNT_BOUNDS = (0, 1, 3, 30, 300, 1 << 30)
FRESH_MODEL = {"family": "gpt2", "layers": 12, "width": 768, "heads": 12, "vocab_size": 50257}


def sum_gradients(state, tokens, thread_count):
    """Return the flat gradient of each of "embedding", "blocks" and "head"."""
    stage_names = {0: "embedding", state.layout.stage_count - 1: "head"}

    def sum_shards(shards):
        sums = defaultdict(lambda: np.zeros(state.layout.size, np.float32))

        def add_gradient(shard, gradient_chunk, gradient):
            total = sums[stage_names.get(gradient_chunk.stage_index, "blocks")]
            total[gradient_chunk.chunk.offset :][: gradient.size] += gradient

        compute_gradients(state, tokens, shards, add_gradient)
        return sums

    with ThreadPoolExecutor(thread_count) as threads:
        parts = list(threads.map(sum_shards, np.array_split(range(len(tokens)), thread_count)))
    return {name: sum(part[name] for part in parts) for name in parts[0]}


def format_errors(actual, expected):
    rows = np.any(expected, axis=1)
    if not rows.any():
        return ""
    expected = expected[rows].astype(np.float64)
    error, squares = actual[rows] - expected, np.square(expected).sum(1)
    relative_errors = np.sqrt(np.square(error).sum(1) / squares)
    biases = (error * expected).sum(1) / squares
    return f"{100 * relative_errors.mean():.2f} / {100 * biases.mean():+.2f}"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--fresh", action="store_true", help="use random initial weights")
    parser.add_argument("--sequences", type=int, default=16)
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    model = FRESH_MODEL if options.fresh else {"init_from": "openai-community/gpt2"}
    table = {
        "steps": 1,
        "model": model | {"context_length": 1024},
        "data": {"files": [f"{options.corpus_directory.resolve()}/train-*.npy"]},
        "batch": {"sequences": options.sequences},
    }
    with tempfile.TemporaryDirectory() as directory:
        Path(directory, "run.toml").write_text(tomli_w.dumps(table))
        run = load_run_config(Path(directory, "run.toml"))
        corpus = open_corpus(run, Path(directory, "manifest.bin"))
        tokens = corpus.read_shards(1, range(options.sequences))
    layout = get_layout(run)
    state = create_initial_state(run, layout)
    use_counts = np.bincount(tokens.reshape(-1), minlength=run.model.vocab_size)
    masks = [(low <= use_counts) & (use_counts < high) for low, high in pairwise(USE_COUNT_BOUNDS)]
    print(f"| Uses in the batch | {' | '.join(f'from {low}' for low in USE_COUNT_BOUNDS[:-1])} |")
    gradients = {}
    for precision in ("full", "mixed", "int8"):
        state.run = replace(run, precision=precision)
        gradients[precision] = sum_gradients(state, tokens, options.threads)
        if precision == "full":
            continue
        for stage in ("head", "embedding"):
            actual, expected = (
                read_tensor(layout, gradients[key][stage], "token_embedding")
                for key in (precision, "full")
            )
            cells = " | ".join(format_errors(actual[mask], expected[mask]) for mask in masks)
            print(f"| {precision}, {stage} | {cells} |")
        actual, expected = (gradients[key]["blocks"][None] for key in (precision, "full"))
        print(f"| {precision}, all blocks | {format_errors(actual, expected)} |", flush=True)


if __name__ == "__main__":
    main()
