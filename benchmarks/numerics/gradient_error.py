"""Measures the error, bias and size of a fixed-point gradient of 2,048 shards.

    python -m benchmarks.numerics.gradient_error CORPUS_DIRECTORY [--untied] [--threads N]

The model first learns from small batches, then takes a few steps of 2,048 shards from fresh
moments, so that the quanta belong to that batch size. The step after those is measured.
"""

import argparse
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from benchmarks.numerics.runs import create_run
from burstmesh.config.run import DEFAULT_RESOLUTION, BatchConfig, OptimizerConfig
from burstmesh.data.corpus import open_corpus
from burstmesh.model.engines import create_engine, get_layout
from burstmesh.model.initial_weights import create_initial_weights
from burstmesh.model.layout import BLOCK_SIZE
from burstmesh.model.tensors import write_tensor
from burstmesh.model.weights import view_weights
from burstmesh.training.codec import add_packed, unpack
from burstmesh.training.fixed_point import finish_chunk, get_finish_shift, quantize_gradient
from burstmesh.training.schedule import get_bias_correction
from burstmesh.training.state import TrainingState
from burstmesh.training.transition import Transition
from burstmesh.worker.arena import allocate_arena

SHARD_COUNT = 2048
POOL_SIZE = 128
RESOLUTIONS = (64, 32, 16, 8, 4)


def compute_gradients(state, tokens, shards, consume_gradient):
    """Call `consume_gradient(shard, gradient_chunk, gradient)` for each fp32 gradient."""
    run, layout = state.run, state.layout
    stages = create_engine(run).stages
    weights = [view_weights(state.build_weights(c), c, run.precision) for c in layout.chunks]
    scratch = allocate_arena(max(stage.memory.scratch_bytes for stage in stages))
    saved = [allocate_arena(stage.memory.saved_bytes or 1) for stage in stages]
    sizes = [0, *(stage.memory.output_size for stage in stages)]
    values, gradients = ([np.empty(size, np.float32) for size in sizes] for _ in range(2))
    for shard in shards:
        for index, stage in enumerate(stages):
            opened = stage.open(lambda chunk: weights[chunk.index], scratch, run)
            opened.forward(tokens[shard], values[index], values[index + 1], saved[index])
        for index in reversed(range(len(stages))):

            def emit_gradient(chunk, compute_gradient, shard=shard, index=index):
                gradient_index = layout.get_gradient_index(index, chunk.index)
                consume_gradient(shard, layout.gradient_chunks[gradient_index], compute_gradient())

            if index < len(stages) - 1:
                opened = stages[index].open(lambda chunk: weights[chunk.index], scratch, run)
            arguments = (values[index], saved[index], gradients[index + 1], gradients[index])
            opened.backward(tokens[shard], *arguments, emit_gradient)


def sum_pool(state, tokens, shards, resolutions=(DEFAULT_RESOLUTION,), keeps_floats=False):
    """Return the packed sums by (resolution, gradient index), their terms' sizes, and two flat
    float sums: the exact one, and that of the shards rounded to the nearest quantum."""
    sums, shard_bytes = defaultdict(bytes), defaultdict(int)
    exact, nearest = np.zeros((2, state.layout.size))

    def consume_gradient(shard, gradient_chunk, gradient):
        chunk = gradient_chunk.chunk
        for resolution in resolutions:
            key = resolution, gradient_chunk.index
            exponents = get_exponents(state, chunk, resolution)
            arguments = (state.run, state.step + 1, shard, gradient_chunk, gradient, exponents)
            sums[key] = quantize_gradient(*arguments, sums[key])
            if keeps_floats and shard % 16 == 0:
                shard_bytes[key] += 16 * len(quantize_gradient(*arguments))
        if keeps_floats:
            exact[chunk.offset :][: chunk.size] += gradient
            quanta = np.ldexp(np.float32(1), state.get_exponents(chunk))[:, None]
            rounded = np.rint(gradient.reshape(-1, BLOCK_SIZE) / quanta) * quanta
            nearest[chunk.offset :][: chunk.size] += rounded.reshape(-1)

    compute_gradients(state, tokens, shards, consume_gradient)
    return sums, shard_bytes, exact, nearest


def get_exponents(state, chunk, resolution):
    return state.get_exponents(chunk) + np.int8(np.log2(DEFAULT_RESOLUTION / resolution))


def sum_pools(state, tokens, threads, pool_count, *arguments):
    pools = np.array_split(np.arange(len(tokens)), pool_count)
    return list(threads.map(lambda pool: sum_pool(state, tokens, pool.tolist(), *arguments), pools))


def complete_chunk(state, pools, resolution, gradient_chunk):
    """Return the exact and the finished sum of `gradient_chunk` over `pools`."""
    terms = [pool[0][resolution, gradient_chunk.index] for pool in pools]
    packed = add_packed(terms, gradient_chunk.size)
    return packed, finish_chunk(state.run, state.step + 1, gradient_chunk, packed)


def train_steps(state, corpus, threads, thread_count, step_count):
    layout = state.layout
    for step in range(1, step_count + 1):
        tokens = corpus.read_shards(step, range(state.run.batch.sequences))
        pools = sum_pools(state, tokens, threads, thread_count)
        gradient = [
            complete_chunk(state, pools, DEFAULT_RESOLUTION, c)[1] for c in layout.gradient_chunks
        ]
        Transition(state, gradient).apply()


def create_masks(state, token_counts):
    """Return the groups of parameters to report on, as masks of the flat vector."""
    layout, masks = state.layout, {}
    for name in layout.tensors.keys() & {"token_embedding", "head"}:
        groups = {"0": token_counts == 0, "1-2": (token_counts > 0) & (token_counts <= 2)}
        for label, rows in (groups | {"3+": token_counts > 2}).items():
            mask = masks[f"{name}, {label} uses"] = np.zeros(layout.size, bool)
            write_tensor(layout, mask, name, rows.repeat(state.run.model.width))
    return {"other": ~np.any(list(masks.values()), axis=0)} | dict(sorted(masks.items()))


def print_errors(label, estimate, exact, denominators, masks):
    """Print, in percent: relative error / error over Adam's denominator / bias.

    The bias is the error along `exact`, with its standard error for independent elements.
    """
    cells = []
    for mask in masks.values():
        error, expected = (estimate - exact)[mask], exact[mask]
        square_sum = expected @ expected or np.inf
        figures = [error @ error / square_sum, np.mean(np.square(error / denominators[mask]))]
        bias_terms = error * expected / square_sum
        figures = [*np.sqrt(figures), bias_terms.sum(), np.linalg.norm(bias_terms)]
        cells.append("{:.2f} / {:.2f} / {:+.3f} ± {:.3f}".format(*100 * np.array(figures)))
    print(f"| {label} | {' | '.join(cells)} |")


def report_step(state, tokens, threads):
    run, layout, pool_count = state.run, state.layout, SHARD_COUNT // POOL_SIZE
    pools = sum_pools(state, tokens, threads, pool_count, RESOLUTIONS, True)
    exact, nearest = (sum(pool[index] for pool in pools) for index in (2, 3))
    correction = get_bias_correction(run.optimizer.betas[1], state.step)
    denominators = (np.sqrt(state.second_moment / correction) + 1e-8) / state.clip_factor
    masks = create_masks(state, np.bincount(tokens.reshape(-1), minlength=run.model.vocab_size))
    print(f"| | {' | '.join(masks)} |")
    bits = defaultdict(lambda: np.zeros(5))
    for resolution in RESOLUTIONS:
        estimates = np.zeros((2, layout.size))
        for gradient_chunk in layout.gradient_chunks[1:]:
            chunk, key = gradient_chunk.chunk, (resolution, gradient_chunk.index)
            sums = complete_chunk(state, pools, resolution, gradient_chunk)
            exponents = get_exponents(state, chunk, resolution).repeat(BLOCK_SIZE)
            for estimate, packed, shift in zip(
                estimates, sums, (0, get_finish_shift(run)), strict=True
            ):
                values = unpack(packed, chunk.size).astype(np.float64)
                estimate[chunk.offset :][: chunk.size] += np.ldexp(values, exponents + shift)
            stage = {0: "embedding", layout.stage_count - 1: "head"}.get(gradient_chunk.stage_index)
            shard_bytes = sum(pool[1][key] for pool in pools) / SHARD_COUNT
            pool_bytes = np.mean([len(pool[0][key]) for pool in pools])
            bits[resolution, stage or "blocks"] += [
                shard_bytes,
                pool_bytes,
                *map(len, sums),
                chunk.size,
            ]
        print_errors(f"{resolution}, exact sum", estimates[0], exact, denominators, masks)
        print_errors(f"{resolution}, finished", estimates[1], exact, denominators, masks)
    print_errors(f"{DEFAULT_RESOLUTION}, nearest rounding", nearest, exact, denominators, masks)
    state.run = replace(run, precision="full")
    full = sum(pool[2] for pool in sum_pools(state, tokens, threads, pool_count, (), True))
    print_errors("bf16 against fp32, no fixed point", exact, full, denominators, masks)
    print("| resolution | stage | bits a value: shard | pool | complete | finished |")
    for (resolution, stage), (*byte_counts, size) in bits.items():
        cells = " | ".join(f"{8 * byte_count / size:.2f}" for byte_count in byte_counts)
        print(f"| {resolution} | {stage} | {cells} |")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("corpus_directory", type=Path)
    parser.add_argument("--untied", action="store_true")
    parser.add_argument("--threads", type=int, default=4)
    options = parser.parse_args()
    small_run = create_run(options.corpus_directory, is_tied=not options.untied, steps=200)
    large_run = replace(
        small_run,
        seed=2,
        batch=BatchConfig(sequences=SHARD_COUNT),
        optimizer=OptimizerConfig(warmup_steps=8),
    )
    layout = get_layout(small_run)
    weights = create_initial_weights(small_run, layout)
    with tempfile.TemporaryDirectory() as directory, ThreadPoolExecutor(options.threads) as threads:
        for run, step_count in [(small_run, small_run.steps), (large_run, 8)]:
            corpus = open_corpus(run, Path(directory, "manifest.bin"))
            state = TrainingState(run, layout, weights)
            train_steps(state, corpus, threads, options.threads, step_count)
        report_step(state, corpus.read_shards(state.step + 1, range(SHARD_COUNT)), threads)


if __name__ == "__main__":
    main()
