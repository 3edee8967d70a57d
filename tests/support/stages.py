"""Runs an engine's stages directly on one shard, with random weights and poisoned memory."""

import numpy as np

from burstmesh.config.run import RunConfig
from burstmesh.model.engines import create_engine, get_layout
from burstmesh.model.weights import ChunkWeights
from tests.support.kernels import create_poisoned, create_workspace, decode_values, encode_values


def create_weights(run: RunConfig) -> list[ChunkWeights]:
    """Return weights with activations of order 1. All precisions hold the same values."""
    generator = np.random.default_rng(0)
    weights = []
    for chunk in get_layout(run).chunks:
        values = generator.uniform(-1, 1, chunk.size)
        matrices = encode_values(values[: chunk.matrix_size] * 1.5 / run.model.width**0.5, True)
        vectors = values[chunk.matrix_size :].astype(np.float32)
        matrices = decode_values(matrices) if run.precision == "full" else matrices
        weights.append(ChunkWeights(matrices, vectors, np.zeros(0, np.int8)))
    return weights


def create_tokens(run: RunConfig) -> np.ndarray:
    shape = run.model.context_length + 1
    return np.random.default_rng(1).integers(0, run.model.vocab_size, shape, np.int32)


def run_stages(
    run: RunConfig, weights: list[ChunkWeights], row: np.ndarray | None = None
) -> list[np.ndarray]:
    """Return the loss, each stage's output and input gradient, and each segment's gradient."""
    engine = create_engine(run)
    tokens = create_tokens(run) if row is None else row
    sizes = [0] + [stage.memory.output_size for stage in engine.stages]
    activations, gradients = ([create_poisoned(size, "f4") for size in sizes] for _ in range(2))
    saved = [create_workspace(stage.memory.saved_bytes) for stage in engine.stages]
    segment_gradients = {}

    def open_stage(index):
        scratch = create_workspace(engine.stages[index].memory.scratch_bytes)
        return engine.stages[index].open(lambda chunk: weights[chunk.index], scratch, run)

    def record_gradient(chunk, compute_gradient):
        gradient = compute_gradient()
        gradient_index = engine.layout.get_gradient_index(index, chunk.index)
        assert gradient_index not in segment_gradients
        parts = [gradient[s.offset : s.offset + s.size].copy() for s in chunk.segments]
        assert np.count_nonzero(gradient) == sum(map(np.count_nonzero, parts)), "non-zero padding"
        segment_gradients[gradient_index] = parts

    for index in range(len(saved)):
        loss = open_stage(index).forward(tokens, *activations[index : index + 2], saved[index])
    for index in reversed(range(len(saved))):
        open_stage(index).backward(
            tokens,
            activations[index],
            saved[index],
            gradients[index + 1],
            gradients[index],
            record_gradient,
        )
    indices = range(1, len(engine.layout.gradient_chunks))
    parts = [part for gradient_index in indices for part in segment_gradients[gradient_index]]
    return [np.array([loss]), *activations, *gradients, *parts]
