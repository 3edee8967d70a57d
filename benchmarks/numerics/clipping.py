"""Measures the rounding error and the size of sums under each decay of `clip_factor`.

    python -m benchmarks.numerics.clipping [--processes N]

A small byte-level model trains on Python source. A spike multiplies its gradients for some steps.
"""

import argparse
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.numerics.gradient_error import compute_gradients
from benchmarks.numerics.runs import create_run
from burstmesh.config.run import NUMERICS_VERSION, BatchConfig, OptimizerConfig
from burstmesh.model.engines import get_layout
from burstmesh.storage.reader import create_initial_state
from burstmesh.training import optimizer
from burstmesh.training.codec import unpack
from burstmesh.training.fixed_point import finish_chunk, get_finish_shift, quantize_gradient
from burstmesh.training.transition import Transition

DECAYS = (0.5, 0.9, 0.97, 0.99, 1.0)
SPIKE_LENGTHS = (1, 7, 20, 60, 200)
CLIP_NORMS = (1.0, 0.25, 0.01)
SPIKE_START, SPIKE_SIZE, SEQUENCE_COUNT, STEP_COUNT = 30, 100, 16, 600


def train_model(decay, clip_norm, factors):
    """Return each step's gradient norm, relative error, and bits a value of both forms of sums."""
    optimizer.CLIP_FACTOR_DECAYS[NUMERICS_VERSION] = decay
    settings = OptimizerConfig(learning_rate=1e-3, schedule="constant", clip_norm=clip_norm)
    run = create_run(Path(), batch=BatchConfig(sequences=SEQUENCE_COUNT), optimizer=settings)
    shape = {"layers": 2, "width": 64, "ffn_width": 256, "vocab_size": 256, "context_length": 64}
    run = replace(run, model=replace(run.model, **shape))
    state = create_initial_state(run, get_layout(run))
    text = np.fromfile(argparse.__file__, np.uint8).astype(np.int32)
    random = np.random.default_rng(0)
    starts = random.integers(0, text.size - 65, (len(factors), SEQUENCE_COUNT, 1))
    batches = text[starts + np.arange(65)]
    return np.array([measure_step(state, *pair) for pair in zip(batches, factors, strict=True)])


def measure_step(state, tokens, factor):
    run, step, chunks = state.run, state.step + 1, state.layout.gradient_chunks
    sums, (exact, rounded) = [b""] * len(chunks), np.zeros((2, state.layout.size))

    def add_gradient(shard, gradient_chunk, gradient):
        chunk, index, gradient = gradient_chunk.chunk, gradient_chunk.index, gradient * factor
        exact[chunk.offset :][: chunk.size] += gradient
        arguments = gradient_chunk, gradient, state.get_exponents(chunk), sums[index]
        sums[index] = quantize_gradient(run, step, shard, *arguments)

    compute_gradients(state, tokens, range(len(tokens)), add_gradient)
    finished = [finish_chunk(run, step, chunk, sums[chunk.index]) for chunk in chunks]
    for gradient_chunk in chunks[1:]:
        chunk = gradient_chunk.chunk
        quanta = 2.0 ** (state.get_exponents(chunk).astype(int) + get_finish_shift(run))
        values = unpack(finished[gradient_chunk.index], chunk.size).reshape(quanta.size, -1)
        rounded[chunk.offset :][: chunk.size] += (values * quanta[:, None]).ravel()
    Transition(state, finished).apply()
    norm = np.linalg.norm(exact)
    bits = [8 * sum(map(len, parts)) / state.layout.size for parts in (sums, finished)]
    return norm, np.linalg.norm(rounded - exact) / norm, *bits


def measure_spike(decay, length):
    rows = train_model(decay, 1.0, [1] * SPIKE_START + [SPIKE_SIZE] * length + [1])
    return (
        f"decay {decay}, spike of {length}: error {rows[SPIKE_START - 1, 1]:.1%} before, "
        f"{rows[-1, 1]:.1%} after; {rows[SPIKE_START:-1, 3].mean():.2f} finished bits in it"
    )


def measure_training(decay, clip_norm):
    rows = train_model(decay, clip_norm, [1] * STEP_COUNT)
    means = [rows[span].mean(0) for span in (slice(1, 100), slice(-100, None))]
    return f"decay {decay}, clip_norm {clip_norm}, first and last 100 steps: " + "; ".join(
        "norm {:.2f}, error {:.2%}, bits {:.2f} complete, {:.2f} finished".format(*m) for m in means
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--processes", type=int, default=4)
    with ProcessPoolExecutor(parser.parse_args().processes) as pool:
        futures = [pool.submit(measure_spike, *case) for case in product(DECAYS, SPIKE_LENGTHS)]
        futures += [pool.submit(measure_training, *case) for case in product(DECAYS, CLIP_NORMS)]
        for future in futures:
            print(future.result(), flush=True)
